# A long reduction that was no plain sum ran one term after another

**How it showed.** `long_reduction_runs_serially`: `lax.reduce` of 2^24 floats with `hypot` or `logaddexp` was off by 14% and 7.7%.

**Cause.** The CPU backend switches XLA's tree reductions off, and put stages back only for sums with one operand. A split `lax.reduce` always has several.

**Fix.** Every reduction whose function computes floats is taken in windows of 32, as XLA's own pass would, however many operands it has (`backends/native/hlo/reduction.py`).
The postcondition now covers any reduction with float arithmetic.

**Test.** `test_long_reductions_by_any_function_are_accurate` in `tests/backends/test_cpu_rewrites.py`.

**Cost.** Products and the user's own reductions no longer fuse with what they read. Sums, maxima and `argmax` are as they were. Not measured. The bits change.
