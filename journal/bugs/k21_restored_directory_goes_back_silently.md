# A restored directory went back silently

**Found by** a review of the known limits.

**How it showed.** After step 40, the directory was put back from a backup, and `export` gave step 20.

**Cause.** All evidence of the later commit was in that directory.

**Fix.** The leader notes each commit in the user's cache. `export` and `train` warn if the same run in the same place is behind that. They do not refuse, since people restore backups on purpose.
A machine that does not share that cache cannot tell, and no fix is possible. All that it can read is then the same, to the byte, as if the run had stopped at the backup. Times and inodes do not help, since any honest move or copy changes them too.

**Later.** The warning [became a refusal](../restored-directories.md).

**Test.** `test_a_directory_that_is_put_back_from_a_backup_goes_on_only_from_a_named_step` in `tests/commits/test_losses.py`.

**Cost.** One unsynced write of 60 bytes for each commit.
