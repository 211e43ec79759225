# A cast to `float8_e4m3fn` gave NaN above its range

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** The run ended with a NaN, where PyTorch gives 448.

**Cause.** XLA's conversion does not saturate.

**Fix.** The value is clamped first. PyTorch saturates none of the other three types of 8 bits that have a mantissa.

**Test.** `test_a_cast_to_float8_saturates`.

**Cost.** None.
