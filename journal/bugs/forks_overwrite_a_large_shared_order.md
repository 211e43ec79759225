# Forks overwrote an order in shared memory

**Found by** an independent test of the loops, before their release.

**How it showed.** `set_epoch` wrote a pass's order into a shared tensor of 1.6 MB. 12 of 45 batches were wrong, with exit code 0.

**Cause.** A fork copied only shared memory of up to 1 MiB.

**Fix.** A fork copies blocks of up to 1 GiB. Larger ones usually hold the examples, and a copy in each fork could exhaust the machine, so it closes them to writes. A write ends that fork, and another takes its place with a copy. A higher limit, which was the first fix, only moved the bug. A private mapping would hide `set_epoch`'s writes from persistent workers.

That limit was 16 MiB at first. An independent test then read files straight into a shared cache, and replaced those that raised `OSError`. The kernel's write fails with no signal, so every file was replaced. That is still so for a block above the limit, and is an expected failure. A fork that is lent connections copies all.

**Test.** `test_forks_share_no_memory` and `test_a_fork_copies_only_the_large_block` in `tests/data/test_own_loops.py`.

**Cost.** Each fork takes the time and the memory for its copies. The loop is replayed once for each large size that it writes to, and later forks hold copies of all blocks up to that size.
