# A slow observer made `train` ignore SIGTERM

**Found by** an independent test of stress and hangs.

**How it showed.** With an observer of 50 ms, the run took 6,000 more steps after the signal.

**Cause.** The loop that supervised also called the observers, and never caught up with the events.

**Fix.** Supervision has a thread of its own, which calls no observer. The observers stay on the caller's thread. That thread of its own lives until the services are closed, since the kernel kills a service when the thread that started it ends. Each observer still sees every event, so after the commit the call returns only once they have caught up.

**Test.** `test_a_stop_is_committed_while_an_observer_blocks`.

**Cost.** One thread.
