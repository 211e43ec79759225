# A resume had to name a dropped check

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** An unchanged job with `GradScaler` and NAdam needed `--drop-leaves`.

**Cause.** A leaf under `checks/` counted as one that may hold training.

**Fix.** It does not. Such a run still needs `--allow-change state`, and [one with a scheduled integer](scheduled_integer_is_rounded.md) `--allow-change data`.

**Test.** `test_a_check_that_the_step_no_longer_makes_is_dropped_unnamed`.

**Cost.** None for a step.
