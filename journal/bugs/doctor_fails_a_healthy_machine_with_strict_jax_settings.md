# `doctor` fails a healthy machine under strict promotion

**Found by.** An independent test of the operator's tools.

**How it showed.** `JAX_NUMPY_RANK_PROMOTION=raise` gave `failed workers`.

**Cause.** Its own job broadcasts across ranks.

**Fix.** The jobs of `doctor` and `calibrate` set JAX's default promotions.

**Test.** `test_the_doctor_passes_under_strict_promotion` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
