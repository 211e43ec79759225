# A loader that cannot run in a fork could not resume after its first epoch

**Found by** an independent test of the loops, before their release.

**How it showed.** The resume was refused as changed data.

**Cause.** There, earlier passes were always skipped, and a generator that the dataset keeps lost their draws.

**Fix.** The last resort is a replay there too.

**Test.** `test_a_dataset_with_an_open_connection` in `tests/data/test_own_loops.py`.

**Cost.** None.
