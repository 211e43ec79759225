# A streamed dataset hung its loader's workers

**Found by** an independent test.

**How it showed.** About 4 starts of 10 went idle.

**Cause.** A worker was killed while it held tqdm's lock, which all forks shared.

**Fix.** Each fork has its own copy of small shared memory, which includes such locks, and is ended between items.

**Test.** `test_a_fork_that_dies_with_a_shared_lock_spoils_no_later_one` in `tests/data/test_own_loops.py`.

**Cost.** About 4 ms a fork.
