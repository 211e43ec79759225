# A run in a bucket fills the temporary folder with its history

**Found by** an independent test of runs under strain.

**How it showed.** Once `$TMPDIR` was full, the bucket got no more events. Commits went on.

**Cause.** The local `events.jsonl` is never cut.

**Fix.** None yet. Punching holes behind the upload was only designed. The display, the mirrors to standbys and the check for repeated lines follow that file too, from other processes,
and a hole would take lines from whichever is behind. They need to share their places first.

**Test.** `test_events_that_have_reached_the_bucket_leave_the_temporary_folder` in `tests/cloud/test_store.py`, which is expected to fail.

**Cost.** None.
