# A dataset never heard of its sampler's epoch

**Found by** an independent test.

**How it showed.** Every step had one epoch, with exit code 0.

**Cause.** Workers were forked once, and a copy of the sampler was told the epoch.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_a_drawn_loader_gives_the_batches_of_its_own_loop` in `tests/data/test_own_loops.py`, with the memories "epoch" and "shared epoch".

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
