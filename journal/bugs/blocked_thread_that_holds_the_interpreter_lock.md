# A worker whose blocked thread held the interpreter lock was never replaced

**How it showed.** The checker's `block-thread` failed once in CI. The other workers aborted after 8.3 s, and then nothing was
committed for over two minutes. The same happens at 43807c4.

**Cause.** The record fits a thread that was caught while it held Python's interpreter lock, and the test below gives the same
events. Heartbeats stop, but the compute thread keeps waking to ask for the lock. The agent's probes took that for work, so it
would have waited until `--step-deadline`.

**Fix.** Once a worker has been told to abort, a probe counts only while its heartbeats arrive. The step has been aborted by then,
so this cannot cause a false abort.

**Test.** `tests/runtime/test_faults.py`: `test_a_worker_whose_blocked_thread_holds_the_interpreter_lock_is_replaced`.

**Cost.** A worker that sends no heartbeat for 5 s while it aborts is replaced, even if it was only starved of a core. This fault
is still found by the leases, after about 8 s, and the worker is replaced some 5 s later.
