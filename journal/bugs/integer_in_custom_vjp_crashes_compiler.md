# The gradient of an integer crashed the compiler

**How it showed.** Seeds 1000011, 1000014 and 1000016 of the model fuzzer ended in `ValueError: unexpected input: dtype=float0`. Their layers have a `custom_vjp` that calls
`jax.vjp`, and a key in the carry of their scan.

**Cause.** The backward scan then carries the key's gradient, whose dtype is float0. Nothing after the front end knew that dtype.

**Fix.** Such a value is imported as a boolean, as JAX itself lowers it.

**Test.** `test_a_custom_vjp_that_recomputes_may_have_an_integer_in_a_scans_carry` in `tests/passes/test_decisions.py`.

**Cost.** None.
