# Two fuzzed models raised an error

**Found by** the model fuzzer.

**How it showed.** Seeds 2100155 and 2200106 ended with a TypeError before their first case.

**Cause.** It is raised by plain `jax.jit` of the reference, with no part of Meshcut involved. Under a second derivative through nested scans, JAX 0.10.2 hands a `custom_vjp`'s rule residuals of the wrong shapes if they are the very arguments.

**Fix.** Those models save copies of their arguments, and then trace.

**Test.** `test_second_derivatives_through_nested_custom_rules_can_be_traced` in `tests/fuzz/models/test_models.py`.

**Cost.** None.
