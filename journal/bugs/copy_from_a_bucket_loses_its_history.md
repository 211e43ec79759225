# A copy from a bucket lost its history

**Found by** an independent test of backup, restore and Slurm.

**How it showed.** `status` lacked most steps of a run that had been copied to a directory.

**Cause.** Only a bucket's reader knew the segments under `events/`.

**Fix.** A directory's reader reads them too.

**Test.** `test_a_history_that_is_copied_from_a_bucket_is_whole` in `tests/commits/test_losses.py`.

**Cost.** None.
