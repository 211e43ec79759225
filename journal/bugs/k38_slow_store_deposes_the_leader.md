# A slow store deposed the leader

**Found by** a review of the known limits.

**How it showed.** With seconds for each request, a commit outlasted the stall limit.

**Cause.** The limit applied to a whole commit, which takes a dozen requests in turn.

**Fix.** The clock starts again at each stage of a commit, and at each answer about the log.

**Test.** `test_a_commit_that_gets_further_on_a_slow_store_does_not_count_as_unanswered` in `tests/checkpoint/test_losses.py`.

**Cost.** None.
