# A slow store deposed the leader

**Found by** a review of the known limits.

**How it showed.** With seconds for each request, a commit outlasted the stall limit.

**Cause.** The limit applied to a whole commit, which takes a dozen requests in turn.

**Fix.** The clock starts again at each stage of a commit, and at each answer of the store. The first fix left out the answers, and the note that follows a commit, so a stop still gave up on a store that took 4 s for each.

**Test.** `test_a_commit_that_gets_further_on_a_slow_store_does_not_count_as_unanswered` in `tests/commits/test_losses.py`, and `test_each_answer_of_a_slow_store_counts_as_a_commits_progress` in `tests/cloud/test_late_requests.py`.

**Cost.** None.
