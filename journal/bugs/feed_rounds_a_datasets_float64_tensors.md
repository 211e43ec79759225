# A feed rounded a dataset's float64 tensors

**Found by** an independent test.

**How it showed.** An interval of 30 s reached the step as 0.

**Cause.** Lazy leaves are NumPy's, and are narrowed.

**Fix.** In a PyTorch job, such a column carries the bits, as a lone dataset's does.

**Test.** `test_a_feed_gives_a_pytorch_step_all_the_digits` in `tests/data/test_stacking.py`.

**Cost.** None.
