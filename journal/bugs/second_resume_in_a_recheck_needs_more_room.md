# A second resume during a recheck needs one more save of room

**Still open.** Found by an independent test. With `--keep 2` and room for four saves, a run that is stopped and resumed during its recheck makes two commits. Every later save fails until the recheck has passed, and a stop before then exits with 1. With the default flags and room for under three saves, which a new run may have, one resume is enough.

**Cause.** The recheck holds the first resumed commit, to go back to, and the latest one, for its hashes. Only the record of the second is needed, but the log cannot keep a commit without its shards.

**Not tried.** The second commit need not be held if a later leader checks against the latest one of the same chain, and a commit that begins a new chain holds the one before it. That would not cure the first resume, whose held commit, latest commit and next save are all needed.

**Test.** `test_a_second_resume_during_a_recheck_needs_no_more_room` in [`tests/known_issues/test_open_storage.py`](../../tests/known_issues/test_open_storage.py).
