# A wait with a limit hid that a fork lacks the job's threads

**Found by** an independent test.

**How it showed.** A stream gave a `ThreadPool` a second for each record, and trained only on its fallback, with exit code 0.

**Cause.** A fork counts as stuck only after two seconds.

**Fix, in part.** Any use of an inherited pool of `multiprocessing` moves the loop into the process itself. A thread of the user's own is still noticed only by the wait.

**Test.** `test_a_pool_that_a_fork_lacks` in `tests/data/test_outside_forks.py`, and the expected failure after it.

**Cost.** None.
