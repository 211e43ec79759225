# A softmax with floors lost its rows of zeros

**Found by** an independent test of the rewrites.

**How it showed.** Padded queries got the mean of the values, where the code gives zeros.

**Cause.** Any floor below -1e30 under the maximum was taken to be harmless, although the fill was lower still.

**Fix.** [The check of hidden rows](cast_after_the_maximum_changes_padded_rows.md) sees the difference, and the code runs as written.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "floors above the fill".

**Cost.** Such code is not fused.
