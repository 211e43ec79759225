# On the jax engine, a thread that blocked inside a collective was found late

**How it showed.** In `jax_blocked_thread_found_late.py` a worker's threads blocked while its peer computed for another 25 s. The abort took 31 s, and named nobody.

**Cause.** Gloo waits for its peers without ever waking, so a blocked thread looked like a waiting one.

**Fix.** jaxlib's import of `pthread_cond_timedwait` is rebound, and Gloo's wait returns every 0.25 s, which a condition variable may always do. Before that sleep, and before `epoll_wait` on Gloo's own thread, a thread notes when it is due to wake (`native/gloo/waits.h`). One that is overdue and not runnable counts as paused, so a lack of cores is no fault. Also, a call of a function that has run before counts as computing until its first report.

**Test.** `test_a_thread_that_blocks_while_it_waits_for_a_busy_peer_is_found`, for the thread in the collective and for Gloo's own. The script can no longer show the bug, and exits with 2: it slows one machine by giving it another batch, which the comparison of batches now refuses. The test sets up the same wait on a pool of workers, where nothing compares arguments, by giving one rank another count of trips. [The promise check](../promise-checks.md) has since struck a whole run in the same way.

**Cost.** Four wake-ups a second while a collective waits, and nothing is sent. It needs glibc 2.30, since older ones can wait only by the wall clock.

**What failed.** Meeting the peers before each collective was not built, since it would double their number. A thread that blocks in the moments of a collective that it spends outside these waits is still found only as a deadlock. One that blocked while Gloo first connected was too, until [the workers came to connect at once](gloo_gives_up_on_a_late_peer.md).
