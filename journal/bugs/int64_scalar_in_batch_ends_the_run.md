# A large NumPy scalar in a batch ended the run

**How it showed.** `int64_scalar_in_batch_ends_the_run.py`: a seed over 2**31 ended the run, and `batch` was blamed.

**Cause.** Indexing a 0-d array gives a scalar, and NumPy narrows only arrays.

**Fix.** `block_of` makes it an array again, so it is narrowed as under `jax.jit`.

**Test.** `test_a_large_numpy_scalar_is_narrowed_as_jax_does`.

**Cost.** None.
