# A Slurm job completes on an empty mount point

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** A job was requeued on a node that lacked the shared mount. It trained from step 0 there, and completed.

**Cause.** An allocation began a run wherever it found none.

**Fix.** [A run is known by its id](reboot_before_the_mount_starts_the_run_over.md). The job fails before it writes anything.

**Test.** `test_a_queued_job_trains_the_text_and_the_run_that_were_submitted` in `tests/runtime/test_slurm.py`.

**Cost.** None.
