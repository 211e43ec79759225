# On the jax engine, a starved thread hid a hang

**How it showed.** In `jax_starved_thread_hides_hang.py` XLA's threads blocked while Gloo's had no core. Nothing aborted in 25 s.

**Cause.** The hang was found only as a lack of progress, which any starved thread excused.

**Fix.** A thread that blocks in a collective is now [found directly](jax_blocked_thread_found_late.md), whatever the others do. Outside a collective, Gloo's thread cannot be what a call waits for, so only XLA's threads excuse it. Inside one, a starved Gloo still does, since it may have bytes to read and overload must not abort.

**Test.** `test_outside_a_collective_only_xlas_threads_are_waited_for`, and the test of a blocked thread.

**Cost.** None.
