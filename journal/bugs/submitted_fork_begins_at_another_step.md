# A submitted fork begins at another step

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** `submit` said that the fork begins at step 20. The parent trained on while the job was queued, and the fork began at 60.

**Cause.** The flag was passed on without the step that the trial had chosen.

**Fix.** The machines get `DIR@STEP`, and the id of that commit among the digests of what was submitted.

**Test.** `test_a_submitted_fork_keeps_the_step_that_was_planned` in `tests/deploy/test_submitted_code.py`.

**Cost.** The job fails if the parent retires that commit while it waits.
