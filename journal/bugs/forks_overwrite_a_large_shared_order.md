# Forks overwrote an order in shared memory

**Found by** an independent test of the loops, before their release.

**How it showed.** `set_epoch` wrote a pass's order into a shared tensor of 1.6 MB. 12 of 45 batches were wrong, with exit code 0.

**Cause.** A fork copied only shared memory of up to 1 MiB.

**Fix.** A fork copies blocks of up to 16 MiB. Larger ones usually hold the examples, and a copy in each fork could exhaust the machine, so it closes them to writes. A write ends that fork, and another takes its place with a copy. A higher limit, which was the first fix, only moved the bug. A private mapping would hide `set_epoch`'s writes from persistent workers.

**Test.** `test_forks_share_no_memory` and `test_a_fork_copies_only_the_large_block` in `tests/data/test_own_loops.py`.

**Cost.** The loop is replayed once for each large size that it writes to, and later forks hold copies of all blocks up to that size.
