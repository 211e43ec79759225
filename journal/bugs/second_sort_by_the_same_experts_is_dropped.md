# A second sort by the same experts was dropped

**Found by** an independent test of the rewrites.

**How it showed.** The result had an error of 1.4, with no warning.

**Cause.** All sorts of equal keys were marked as seen before the proof began, so their operands were never examined.

**Fix.** The proof fails if one of those sorts reads permuted rows, and the code runs as written.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "sorted again".

**Cost.** None.
