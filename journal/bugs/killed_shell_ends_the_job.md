# A Slurm job ended for good if its script's shell was killed

**How it showed.** An independent review sent SIGKILL to the shell, and the job was `FAILED` at its first commit.

**Cause.** The job steps requeued only a job that was running or had timed out.

**Fix.** They also requeue one whose script a signal has killed. Slurm gives that a reason of its own, which a cancelled job never has.
That is `JobLaunchFailure` in 22.05. Later versions' `RaisedSignal` is accepted too, but has not been tried.

**Test.** `the_scripts_shell_is_killed` in `tests/runtime/test_slurm_faults.py`.

**Cost.** `scancel --batch --signal=...` no longer ends a job for good. A plain `scancel` does, with `--signal=KILL` too.
