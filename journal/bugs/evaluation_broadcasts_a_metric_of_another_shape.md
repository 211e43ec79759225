# An evaluation broadcast a metric of another shape

**Found by** an independent test.

**How it showed.** 17 examples were counted as 24.

**Cause.** NumPy broadcast the last batch's metric.

**Fix.** Each element is combined over the batches that have it.

**Test.** `test_each_element_of_a_metric` in `tests/data/test_stacking.py`.

**Cost.** None.
