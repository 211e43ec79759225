# `doctor` fails a healthy machine with 64-bit types

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** With `JAX_ENABLE_X64=1` its own job did not trace.

**Cause.** Its sums and first weights took the default types.

**Fix.** They name their types.

**Test.** `test_it_names_a_save_that_fails_and_minds_no_64_bit_types` in `tests/runtime/test_doctor.py`.

**Cost.** None.
