# An observer that polls for the loop stalls an open run

**Still open.** No answer is wrong.

**Found by** an independent test of the latest fixes against older builds, once. It is a regression of [the fix for slow observers](slow_observer_spoils_a_cached_draw.md).

**How it showed.** An observer waited for the loop by calling `queue.put(timeout=0.5)` again and again. Ten steps took 65 s, against 3 s in 1bebcaf0.

**Cause.** A job object's `batch` passes an observer that has lain still at a lock for 2 s. One that wakes meanwhile is waited for, for up to a minute.

**Failed attempts.** Taking a wake of under a millisecond for stillness ended the stall. But an observer that drew a random number at each wake then spoilt the draw of a `batch` that caches it, which is worse.

**Test.** `test_an_observer_that_polls_for_the_loop_does_not_hold_up_its_batch`, which is expected to fail.
