# Two Slurm jobs ran on one directory

**How it showed.** With a `--job-name` of the user's, a second submission was accepted. Script:
`two_slurm_jobs_share_one_run`.

**Cause.** Only Meshcut's own job name was looked for.

**Fix.** A job is also known by its script's path. `submit` looks again after planning, and fails if Slurm cannot be asked.
If two jobs start all the same, the earlier ends.

**Test.** `tests/runtime/test_slurm_faults.py`: `a_second_job_is_refused_or_else_replaces_the_first`.

**Cost.** `submit` and `status` list the whole queue. `submit --dry-run` no longer asks whether the run is queued.
