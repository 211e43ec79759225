# The sources of a feed drew the same noise

**Found by** an independent test.

**How it showed.** 16 rows from four datasets had 4 different draws.

**Cause.** No seed had the source in it.

**Fix.** Each source has a salt, which its `Standing` keeps. Those of older runs are 0. It leaves alone the generators that the user has seeded.

**Test.** `test_numpy_and_pytorch_draw_other_numbers_and_so_does_each_source` in `tests/data/test_loaders.py`.

**Cost.** None.
