# A loader's workers had other seeds than PyTorch gives them

**Found by** an independent test. It is also the bug of `workers_seed_is_zero_in_every_pass`.

**How it showed.** Workers that shuffle with `seed - id` missed a third of a pass. Over a map-style dataset, the seed was always 0.

**Cause.** Meshcut's own workers filled in `get_worker_info` themselves.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_a_drawn_loader_gives_the_batches_of_its_own_loop` in `tests/data/test_own_loops.py`, with `Iterated`.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
