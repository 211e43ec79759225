# A Slurm array trains an edit, and its last task fails

**Found by.** An independent test of the operator's tools.

**How it showed.** With `--sbatch=--array=1-2%1`, an edit while it was queued was trained. Once that was mended, the last task ended as `FAILED`.

**Cause.** A task has a number of its own, so it passed for a script that the user had given to `sbatch`. The last task has the array's number, for which `squeue` lists all tasks.

**Fix.** A task is named `ARRAY_TASK` to Slurm, and belongs to the submission that has the array's number.

**Test.** `test_a_job_can_go_back_and_an_array_trains_the_text_that_was_submitted` in `tests/runtime/test_slurm.py`.

**Cost.** None.
