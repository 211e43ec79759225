# A job whose last commit outlasted the warning was not requeued

**How it showed.** It ended as TIMEOUT. Script: `time_limit_during_last_commit_is_not_requeued`.

**Cause.** The script waited for its steps without limit, and Slurm never requeues a job that has timed out.

**Fix.** On SIGTERM the script and every node ask Slurm why, and requeue a job that has timed out, during `KillWait`.

**Test.** `tests/runtime/test_slurm_faults.py`: `the_time_limit_comes_during_a_step`.

**Cost.** The steps since the last commit are run again. It needs a `KillWait` that is long enough for two of Slurm's
commands.
