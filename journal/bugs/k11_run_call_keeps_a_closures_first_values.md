# `run.call` kept a JAX function's first values

**Found by.** A review of the known limits.

**How it showed.** A sampler ignored its new temperature.

**Cause.** It followed `jax.jit`'s rule.

**Fix.** Each call hashes what the function can reach, and traces it again after a change. Tracing at every call was rejected, since it takes seconds for a large model. Files, the environment and installed packages' globals are still read only at a trace.

**Test.** `tests/api/test_open_data.py`: `test_a_called_function_sees_its_variables_as_they_are_now`, and `tests/api/test_open_readings.py`.

**Cost.** A walk at each call, which reads any NumPy array that the function names. See [the figures](../one-feed.md#costs).
