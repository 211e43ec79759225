# An evaluation could stand still with no fault

**Found by.** An independent test of clients and data.

**How it showed.** A run with `--eval-every` waited until `--step-deadline`, and SIGTERM did not end it.

**Cause.** The loader polled with a timed `SimpleQueue.get`. In Python 3.11 a timeout that has just run out can become an endless wait.

**Fix.** Every timed wait is on a `queue.Queue`: the loader's, the thread that saves, `open`'s replies, the recount and the SSH launcher. The loader no longer polls at all. See [the design](../one-feed.md).

**Test.** `tests/runtime/test_child_programs.py::test_no_process_waits_on_a_simple_queue_with_a_timeout`.

**Cost.** None.
