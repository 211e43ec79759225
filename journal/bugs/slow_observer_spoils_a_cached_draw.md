# Under `open`, a slow observer spoilt a draw that `batch` cached (partly open)

**Found by** reading [the fix for a shared lock](open_run_hangs_on_a_lock_that_an_observer_shares.md).

**How it showed.** An observer slept 3 s and then drew from NumPy's global generator. A `batch` that had just seeded it cached the wrong number, and the run ended well. In a loop on one device the two never overlap, so the error is Meshcut's.

**Cause.** After 2 s the batch passed any observer, even one that was working or asleep. Making it again only returned what it had cached.

**Fix.** It passes only an observer that may be waiting for the loop: one that has used no processor time for 2 s, and that the kernel shows at a futex. After a minute it passes any, since a pipe can lead to the loop too.

**Still open.** An observer that another thread releases from a lock, queue or future, or that takes over a minute, can still wake inside such a batch. Nothing says who will release a lock.

**What failed.** Both were built, and run against an observer that waits for a thread pool.

- Raising an error if the observer woke while a global generator changed. It refused a `batch` that seeds NumPy and caches nothing, which is right today, and missed one that restores the generator.
- Holding the woken observer in a profiler's hook until the batch is done. That gave the right draws, but hung when the observer held a lock that `batch` takes too, as `logging` has. It also made an observer that logs seven times as slow.

**Test.** `test_a_slow_observer_spoils_no_draw_that_a_loops_batch_caches`, whose last case is expected to fail.

**Cost.** An observer that works, sleeps or reads holds up the loop for up to a minute, and no longer for 2 s.
