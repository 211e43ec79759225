# The Slurm watcher changed another job, and took a booting one for broken

**How it showed.** An independent review, under a real Slurm, found four things.

- The controller lost its state and gave the number to another job, which needed a node that was down. The watcher erased that job's `--nodelist`.
- With `--sbatch=--batch=FEATURE` and nodes that were powering up, the job read as having lost its script. The watcher requeues such a job after 10 s.
- The watcher kept `submit`'s working directory busy.
- `submit` did not say that it had left a process.

**Cause.** It knew its job by the number alone. And Slurm names no node for the script until such nodes are up.

**Fix.** A job with another script counts as the end of its own. A script with no node yet is not lost. The watcher moves to `/`, and `submit` announces it on standard error.

**Test.** `slurm_forgets_the_job_and_gives_its_number_to_another` and `the_watcher_is_announced_and_holds_no_directory` in
`tests/runtime/test_slurm_faults.py`, and `test_a_job_whose_nodes_are_still_booting_has_not_lost_its_script` in `tests/runtime/test_slurm.py`.

**Cost.** Where a site's own `sbatch` submits a copy of the script, the watcher leaves at once.

The review also weighed the watcher against [clean-stop](../../docs/promises.md#clean-stop). That is about a command that is stopped or killed while it runs a job,
and holds. But read by itself, "No process outlives its command" is not true of `submit`: the watcher lasts as long as the job that it queued, and up to 10 s more.
So it is a known issue, and `test_no_process_outlives_submit` is expected to fail.
It stays because without it `scancel` can leave a job queued, and a run can wait for ever.
