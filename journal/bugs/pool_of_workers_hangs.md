# `meshcut.jit` on workers and `check` waited for ever on a hang

**How it showed.** An independent review suspected it. A blocked thread and a deadlock did each hang a call of a `LocalPool`.

**Cause.** The pool looked only for stopped processes, and nobody asked the devices for their faults during a call.

**Fix.** A pool's worker sends heartbeats while it connects or calls, and fails the request when its device finds a fault. `HangDetector` applies a run's timeouts to them.

**Test.** `test_a_deadlock_is_found` and `test_a_thread_that_blocks_while_it_waits_for_a_busy_peer_is_found`.

**Cost.** One more thread in each worker. A pool has no `--longest-operation`, so on an accelerator it waits for any operation that may be long.
