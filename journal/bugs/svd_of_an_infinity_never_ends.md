# The singular vectors of a matrix with an infinity were never found

**Found by** running PyTorch's operator samples with `--edge inf`. The sweep stood still.

**How it showed.** The process spins in LAPACK for ever, as it does under `jax.jit`. An optimizer that factorizes an overflowed gradient would meet it.

**Cause.** LAPACK refuses a NaN before it iterates, but makes NaNs of an infinity only after that check.

**Fix.** The rule for `svd` turns infinities into NaNs first, for both front ends. In a PyTorch job a NaN fails the step, as it does in eager PyTorch. `eig`, `eigh`, `schur` and `qr` all end.

**Test.** `test_the_singular_vectors_of_an_infinity_…` in `tests/rules/test_special_values.py`.

**Cost.** One more pass over the matrix.
