# A native worker that had blocked in a collective wrote no abort

**How it showed.** An independent review saw it, and suspected `Generation::stop`. That was right.

**Cause.** The control thread halts the device before it reports. The halt waited for the queue's lock, which the blocked thread held.

**Fix.** `Generation::abort` waits half a second at most. The thread in the collective still waits for both queues before any buffer is freed.

**Test.** `test_an_abort_returns_although_a_thread_has_blocked_inside_a_collective`.

**Cost.** A thread that was frozen just before a send may finish that send when it wakes, as it could after its lease. The peers have aborted by then, and the next generation has new connections.
