# `meshcut.jit` dropped half of each process's batch

**How it showed.** Two processes each passed their own NumPy batch for `in_shardings=P("data")`. `jax.jit` refuses that. Meshcut
summed 22221111 for 33333333. Script: `jit_drops_half_of_each_process_batch`.

**Cause.** Meshcut lowers from shapes and calls the executable, which skips JAX's check.

**Fix.** It is refused, inside the comparison between processes, so that all of them raise.

**Test.** `tests/api/test_jit_across_processes.py`, case `rows`. That test passed equal NumPy arrays in this way, which `jax.jit`
refuses too. It now makes global arrays, and asserts all that it did.

**Cost.** Equal NumPy arrays must be given to `jax.device_put` first, as under `jax.jit`.
