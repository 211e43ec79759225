# Under `jax.grad`, a split NumPy argument was not refused

**How it showed.** An expected failure in `tests/api/test_jit_across_processes.py`. Each of two processes used half of its
own array, where `jax.jit` raises. So it did for a tangent, under `jax.vmap`, and in a call with no tracer inside `jax.grad`.

**Cause.** The check looked for a NumPy array beside a tracer, and not inside one.

**Fix.** Under a transformation, each argument and result that is split between processes goes through an identity primitive
(`api/jitting/host_arrays.py`), which refuses a NumPy array when it is at last applied to one.

**Test.** `test_a_split_numpy_argument_is_refused_even_if_it_is_differentiated` and `…_however_late_it_comes`. Both also have calls that must run.

**Cost.** In several processes, an eager transformation binds one more primitive for each split leaf. Not measured.

**What failed.** Looking inside tracers missed `jax.checkpoint`, `jax.linearize` and cotangents, whose arrays come after the call has been traced.
