# A loader with buckets of several sizes ended the run

**Found by** an independent test.

**How it showed.** "Pad examples alike", at the first batch of another size.

**Cause.** Every lazy batch had the first example's shapes.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_so_it_does_if_a_collator_pads` in `tests/data/test_loaders.py`. `test_a_drawn_loader_gives_the_batches_of_its_own_loop` in `tests/data/test_own_loops.py` has batches of uneven sizes.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
