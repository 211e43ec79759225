# A stranger's cache folder overwrote a file of the user's

**Found by** an independent test.

**How it showed.** A link in the cache had a commit overwrite another run's shard, and a forged note blocked `train`. A link could also mark an export's proof as passed.

**Cause.** Each caller had to check the folder, and two did not.

**Fix.** `cache_folder` creates and checks it, and raises OSError otherwise. Files are written by rename, but for a locked file of blocks and a list that is appended to.

**Test.** `test_no_note_is_read_from_a_folder_that_others_control`.

**Cost.** None.
