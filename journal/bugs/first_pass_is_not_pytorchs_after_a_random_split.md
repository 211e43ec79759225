# A used generator did not give PyTorch's first pass

**Found by** an independent test.

**How it showed.** The order differed after `random_split` with the same generator.

**Cause.** Its copy began at `initial_seed()`, and not at its state.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_a_seeded_generator_gives_pytorchs_epochs` in `tests/data/test_loaders.py`.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
