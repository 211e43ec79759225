# `meshcut.jit` crashed on int4 arguments

**How it showed.** On JAX 0.10.2, an int4, int2 or float4 array on the mesh raised an error about layouts. Script:
`jit_crashes_on_int4_arguments`.

**Cause.** An executable that was compiled ahead of time compares layouts, and on CPUs that release reports two different ones for
packed types. `jax.jit` makes no such comparison.

**Fix.** `accept_packed_arguments` drops that comparison for packed types on CPUs.

**Test.** `tests/api/test_jit_like_jax.py`: `test_arguments_on_the_mesh_may_be_narrower_than_a_byte`.

**Cost.** One more private attribute of JAX's is used, in `jax_compat.py`.
