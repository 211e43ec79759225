# `status` of a fork counts its parent's steps

**Found by.** An independent test of commits.

**How it showed.** A fork of 20 steps had 100 times its real goodput, and "lacked" 2,000 events.

**Cause.** Both figures counted from step 0.

**Fix.** They count from the step at which the fork began.

**Test.** `test_the_status_of_a_fork_counts_only_its_own_steps` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
