# An agent on a slow file system was killed for ever

**How it showed.** An independent test made each import take 20 ms on one machine. Its agent was killed and started again every 5.5 s, and the run waited for ever.

**Cause.** The command's clock for a silent service ran from its start, and a process that waits for a file server is not runnable.

**Fix.** Until its first heartbeat a service counts as stuck only while it is paused. The command says after 30 s that it is waiting, and replaces it after 15 minutes. Later, each read of its main thread starts the clock again, for up to a minute, which covers late imports. Each replacement prints a line.

**Test.** `test_a_service_that_is_still_starting` and `test_a_silent_service_that_imports` in tests/runtime/test_services.py.

**Cost.** A service that deadlocks in its imports is replaced after 15 minutes, and not 5.5 s. None has been seen to.
