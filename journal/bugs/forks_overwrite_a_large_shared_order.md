# Forks overwrote an order in shared memory

**Found by** an independent test of the loops, before their release.

**How it showed.** `set_epoch` wrote a pass's order into a shared tensor of 1.6 MB. 12 of 45 batches were wrong, with exit code 0.

**Cause.** A fork copied only shared memory of up to 1 MiB.

**Fix, in part.** It copies up to 64 MiB, which is the order of 8 million examples. Larger blocks usually hold the examples themselves, and a copy in each fork could exhaust the machine. So the bug is open for those.

**Test.** `test_forks_share_no_memory` in `tests/data/test_own_loops.py`, whose larger case is an expected failure.

**Cost.** Each fork holds such a copy.
