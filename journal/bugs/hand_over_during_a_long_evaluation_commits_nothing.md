# A hand-over during a long evaluation commits nothing

**Found by** an independent check of the promises under faults. Its control was not run.

**How it showed.** The leader left with step 59 reported and 30 committed.

**Cause.** The hand-over has a fixed deadline.

**Fix.** None was tried yet. Progress should renew the deadline.

**Test.** `test_a_hand_over_waits_for_a_long_evaluation` is expected to fail.

**Cost.** None.
