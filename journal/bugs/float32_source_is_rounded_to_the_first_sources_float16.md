# A source was rounded to the first source's dtype

**Found by** an independent test.

**How it showed.** 1000.25 arrived as 1000, with exit code 0.

**Cause.** Only casts to integers were checked.

**Fix.** A row that loses digits is refused, for a mixture before the run starts.

**Test.** `test_a_row_that_would_lose_digits` in `tests/data/test_stacking.py`.

**Cost.** One comparison for each row of another dtype.
