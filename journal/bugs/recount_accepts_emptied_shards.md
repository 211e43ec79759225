# Shards that had been cut short were committed

**How it showed.** `recount_accepts_emptied_shards.py`: empty files counted as copies, and on a shared disk half a shard was
committed and retired the last good step.

**Cause.** The recount asked only whether a file existed, and the check on a shared disk read only the header.

**Fix.** Both now open the file as a reader does, which checks the header against the commit and the length against the header.

**Test.** `test_neither_a_silent_machine_nor_a_short_file_counts_as_a_copy`.

**Cost.** Each header is parsed before each commit. Not measured.
