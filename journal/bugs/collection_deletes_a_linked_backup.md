# Collection emptied a linked backup

**Found by** an independent test of backup, restore and Slurm.

**How it showed.** A step's folder was restored by a link, and retiring the step deleted the backup's files.

**Cause.** The folder was emptied through the link.

**Fix.** Only the link is deleted.

**Test.** `test_a_save_that_is_restored_by_a_link_leaves_its_backup_alone` in `tests/commits/test_losses.py`.

**Cost.** None.
