# One failed save before a NaN lost the good steps

**Found by** an independent test of the core.

**How it showed.** Step 25 made a NaN, and the disk was full for a moment as step 24 was saved. The run ended with step 15.

**Cause.** Only the saves that a stop or a drain waited for were tried again. Any other was left to the next, although none follows a bad step.

**Fix.** Every save that the leader has asked for by its step gets the same four tries. That covers failed checks and batches that raise.

**Test.** `test_the_save_before_a_step_that_ends_the_run_is_tried_again` in `tests/simulation/test_stops.py`.

**Cost.** On a disk that stays full, such a run ends 6 s later.
