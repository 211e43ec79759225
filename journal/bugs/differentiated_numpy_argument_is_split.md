# Under `jax.grad`, a split NumPy argument was not refused

**How it showed.** An expected failure in `tests/api/test_jit_across_processes.py`. Each of two processes used half of its
own array, where `jax.jit` raises. So it did for a tangent, under `jax.vmap`, and in a call with no tracer inside `jax.grad`.

**Cause.** The check looked for a NumPy array beside a tracer, and not inside one.

**Fix.** It looks at the values that a tracer carries, in every call that is run at once and not staged.

**Test.** `test_a_split_numpy_argument_is_refused_even_if_it_is_differentiated`, which also has two calls that must run.

**Cost.** None.
