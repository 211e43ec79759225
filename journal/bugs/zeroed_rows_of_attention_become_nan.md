# Rows that the code sets to zero became NaN

**Found by** an independent test of the rewrites.

**How it showed.** With one array that masks the queries and, inverted, the keys, the loss was NaN. In two other programs the code's NaNs vanished.

**Cause.** One way for a row to be empty was tried, and its result was taken for all the ways.

**Fix.** [The check of hidden rows](cast_after_the_maximum_changes_padded_rows.md) sees the difference, and the code runs as written.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "one array in two masks", "zeros for one of two masks", "a fill that overflows".

**Cost.** Such code is not fused.
