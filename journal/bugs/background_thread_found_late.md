# A background thread that blocked during long arithmetic was found late

**How it showed.** In an independent review, a native worker's background thread was blocked in a transfer while the worker had minutes to compute. Nothing was aborted until the arithmetic needed that transfer.

**Cause.** A worker counted as hung only if none of its threads used the processor. There was a second fault behind it. After an abort, the computing thread waited for the blocked one by polling, so it looked busy, and would have kept its rank until `--step-deadline`. And if the thread had blocked while it was idle, the worker never reported its abort, because glibc's condition variables may wait for a sleeper when they notify.

**Fix.** That thread wakes four times a second while it has transfers to run. With each heartbeat the worker looks whether it has done so or waits for a core, and after 5 s of neither it aborts and names itself. Leases rest on that time too. The wait after an abort sleeps on the lock again, and the transport notifies through a plain futex.

**Test.** `test_a_background_thread_that_blocks_while_its_worker_computes_is_found`, and the two tests `test_an_abort_returns_although_…`.

**Cost.** Up to two small reads from `/proc` for each heartbeat.
