# A stop skips an evaluation for good

**Found by** an independent check of the promises under faults.

**How it showed.** SIGTERM came while an evaluation's batch took 9 s. The resume ended with 0, and that step was never evaluated.

**Cause.** The fix of the hang at such a stop gives the evaluation up, and nothing records that it is owed.

**Fix.** None was tried yet. That fix stays, since the hang lost steps.

**Test.** `test_an_evaluation_that_a_stop_gives_up_is_made_later` is expected to fail.

**Cost.** None.
