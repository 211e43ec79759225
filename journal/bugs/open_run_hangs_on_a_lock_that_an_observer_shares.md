# An open run hung on a lock that its observer shared

**Found by** an independent test of the fixes to the feed.

**How it showed.** `with lock: run.step()` never returned.

**Cause.** The fix for observers beside a batch made the step wait for an observer that waited for the loop.

**Fix.** The step waits 2 s, and then passes an observer that is blocked. If that thread gets any processor time meanwhile, the batch is made again. A `batch` that caches its result [would keep the disturbed one](slow_observer_spoils_a_cached_draw.md).

**Test.** `test_a_loops_batch_passes_an_observer_that_waits_for_the_loop_but_is_made_again_if_that_wakes`.

**Cost.** Such a loop waits 2 s once, and then up to 50 ms a step.
