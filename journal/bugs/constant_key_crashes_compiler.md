# A constant PRNG key crashed the compiler

**How it showed.** `constant_key_crashes_compiler`: a step that closes over `jax.random.key(0)` and has a ReLU ended in a `TypeError`.

**Cause.** The analysis of floats gave a constant's dtype to `np.issubdtype`. A comparison with such a key crashed too, in `np.isfinite`.

**Fix.** The first asks JAX, which knows keys, and the second looks only at floats.

**Test.** `test_a_step_with_a_decision_may_close_over_a_key` in `tests/passes/test_decisions.py`.

**Cost.** None.
