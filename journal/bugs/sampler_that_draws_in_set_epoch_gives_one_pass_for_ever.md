# A sampler that draws in `set_epoch` gave one pass for ever

**Found by** an independent test.

**How it showed.** 16 of 200 examples were ever trained on, with exit code 0.

**Cause.** Each pass had a fresh copy of the sampler, which was probed for memory only after `set_epoch`.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_a_drawn_loader_gives_the_batches_of_its_own_loop` in `tests/data/test_own_loops.py`, with `Drawing`.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
