# A stream that counts its epochs repeated its first pass

**Found by** an independent test. It is also the bug of `persistent_workers_forget_their_dataset_after_each_pass`.

**How it showed.** Three of four shards were never read, with exit code 0. Persistent workers forgot their dataset in the same way.

**Cause.** Each pass read a fresh copy, in fresh workers.

**Fix.** All passes are one loop, in one fork. A dataset that never starts over by itself is set back to its first state only once it gives an empty pass.

**Test.** `test_a_drawn_loader_gives_the_batches_of_its_own_loop` in `tests/data/test_own_loops.py`, with `Iterated` and `WithState`.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
