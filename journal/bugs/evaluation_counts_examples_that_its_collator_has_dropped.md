# An evaluation counted examples that its collator had dropped

**Found by** an independent test.

**How it showed.** The mean was 2.0, and not 2.6.

**Cause.** A batch weighed as much as its indices.

**Fix.** A count holds only if an array has that size: that of the examples which are not None, or of all. Otherwise a plain metric of uneven batches is refused.

**Test.** `test_an_evaluation_does_not_count` in `tests/torch/test_datasets.py`.

**Cost.** A collator that joins its examples into one row needs a `Mean`.
