# Every worker read the whole of a DataPipe

**Found by** an independent test.

**How it showed.** Each batch came twice, with exit code 0.

**Cause.** PyTorch shares out a pipe in the iterator that Meshcut replaced.

**Fix.** The loader's own loop gives the batches, in a fork.

**Test.** `test_each_worker_has_its_share_of_a_datapipe` in `tests/data/test_own_loops.py`.

**Cost.** None of its own. [The decision](../own-loop.md) has those of the loop.
