# Three faults came when no process of a Slurm job was there to act

**How it showed.** With local disks, a queued job waited for ever for a holder that had failed, although another node had a copy.
`scancel` left `meshcut-nodes-for-JOB` queued. And a job whose first node was lost before any step had started kept its other nodes, idle.

**Cause.** Only the job's own processes talked to Slurm, and at those moments there are none.

**Fix.** `submit` leaves a process on its own machine, `slurm_watcher.py`, until the job ends. It changes the required nodes only while
one of them is down, so the job cannot start in between and shrink. It only adds to what the job does for itself.

**Test.** The group "watcher" in `tests/runtime/test_slurm_faults.py`. Most other scenarios kill the watcher, so that it cannot hide a fault of the job's own.

**Cost.** One Python process of about 50 MB on the login node for each job of several nodes, and one `squeue` every 10 s, with
one `sinfo` while the job waits for holders. It can outlast the job by 10 s.

**What failed.** Without the watcher all three remain, and are known issues. We tried to have Slurm itself do it, on 22.05 and with no privileges:

| attempt | what happened |
|---|---|
| `--prefer=NODE` | refused: it takes only features, which an administrator defines |
| `--nodelist` with more nodes than `--nodes` | refused |
| a second job with `afterok:JOB` and `--kill-on-invalid-dep` | `scancel JOB` removes it, but it cannot run while the job is pending |
| one with `after:JOB` or `afternotok:JOB` | it cannot run while the job is pending, and stays after `scancel` |
| one with `--begin`, or `afterok:JOB?afterany:TIMER` | it may run, but stays after `scancel`: Slurm forgets the dependencies once one is met |

So a periodic second job would have cured the first fault, and made the second happen at every `scancel` of a waiting job.

A first node that restarts seconds into a job had also been seen to leave it running. That was the test cluster, whose boot time never changes.
With a new boot time, from a time namespace, Slurm marks the node down as "unexpectedly rebooted", and the job is requeued and completes.
