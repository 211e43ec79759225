# With no watcher, a Slurm job idles if it loses its first node as it starts

**Found by.** A reading of the known limits.

**How it showed.** The job kept its other nodes and did nothing. The window was a few seconds, or 35 s after a requeue.

**Cause.** With `--no-kill`, only a request sends the job back, and no job step was running yet. [Starting the real steps earlier](coordinators_port_is_taken_as_a_job_starts.md) had failed.

**Fix.** The script first starts `deploy/slurm/sentinel.py` on the second node. It requeues the job if need be, and leaves once another step runs. The window is now that one `srun`, which no code in the job can precede.

**Still open.** A job that is pending has no process at all, so its other two cases still need the watcher. [Three kinds of second job](waiting_job_needs_a_lost_node.md) were tried in its place.

**Test.** `test_with_no_watcher_a_job_that_loses_its_first_node_at_once_is_requeued` in `tests/runtime/test_slurm_faults.py`. As an expected failure it asked only for a process on another node. It now demands the requeue.

**Cost.** One more job step for a few seconds, which asks Slurm three questions every 2 s.
