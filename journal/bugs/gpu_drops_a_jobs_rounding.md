# XLA could drop a job's rounding on GPUs

**Found by** a review of what the code assumes of other systems.

**How it showed.** It was found by reading. In a module for H100s, `x.astype(bfloat16).astype(float32)` became `x`, so a compensated sum would do nothing.

**Cause.** `xla_allow_excess_precision` is on by default.

**Fix.** GPU workers pin it off.

**Test.** `tests/accelerators/test_rounding.py`.

**Cost.** Conversions that XLA used to remove now run inside its fusions. That was not timed.
