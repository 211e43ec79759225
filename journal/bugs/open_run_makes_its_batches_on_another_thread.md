# An open run made its batches without the caller's settings and locks

**Found by** an independent test of the earlier fixes.

**How it showed.** Under `jax.default_prng_impl` or `torch.autocast`, `run.step()` trained other data than `batch(n)` gave there. It hung if the loop held an `RLock` that `batch` takes.

**Cause.** [The fix for Ctrl-C](interrupted_batch_of_an_open_run_is_made_again.md) had moved the batch to a thread of its own.

**Fix.** It is made on the caller's thread again, and Ctrl-C is deferred instead (`api/opening/interrupts.py`).

**Still open.** The audit after a resume has its own thread, as in 1bebcaf0, and so hangs on such a lock. No fix was tried: its batches would have to be handed to the caller's thread while that waits.

**Test.** `test_a_loops_batch_has_the_settings_and_the_locks_of_its_thread`, and the expected failure after it.

**Cost.** `KeyboardInterrupt` is raised only once the batch has finished, or at a second Ctrl-C.
