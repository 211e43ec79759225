# A decomposition ignored a new parameter

**How it showed.** In `random_streams_internal_error.py`, draws with `mode="highest"` died with a ValueError on JAX 0.12.2.

**Cause.** `random_bits` gained `num_streams`, which its decomposition did not read. Nothing compared a decomposition with
its operation.

**Fix.** The parameters go to JAX's own implementation. Every decomposition that does not pass all its parameters on names
those that it knows, and an operation that sets another is refused. The names were collected from all eight supported
releases.

**Test.** `test_several_streams_of_bits` in `tests/rules/test_random.py`, and
`test_a_decomposition_refuses_a_parameter_that_it_does_not_know` in `tests/rules/test_fallbacks.py`.

**Cost.** An untested JAX that adds a harmless parameter, with a default other than None, has that operation refused until
Meshcut names it.
