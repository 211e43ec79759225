# An unstable sort's scratch was not counted

**How it showed.** `unstable_sort_scratch_uncounted.py`: 656 MB against 555 on JAX 0.12.2.

**Cause.** That release copies or indexes each line that it sorts, in up to 12 bytes an element for float32.

**Fix.** From JAX 0.11 on, the bound has a copy of each operand's line and 9 bytes for each element.

**Test.** The case "unstable" of `test_growth_stays_within_the_bound`.

**Cost.** A larger `peak_bytes` for such sorts.
