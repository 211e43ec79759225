# A machine that `restore --step` had done without ended the restored run

**Found by** an independent test.

**How it showed.** It rejoined before the next commit, and `train` exited with 1, as did the next one.

**Cause.** The restored log's `committed` stayed where it was, and that machine's note was higher.

**Fix.** The restoration's entry counts as a rollback, through `Head.restored_at`.

**Test.** "a restoration is no rollback" among the mistakes of tests/simulation/test_log_copies.py.

**Cost.** None.
