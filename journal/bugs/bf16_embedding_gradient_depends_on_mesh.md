# The gradient of a bfloat16 table followed the mesh

**How it showed.** `bf16_embedding_gradient_depends_on_mesh`: the commonest token's gradient was 520 on one device, 1,024 on 2 and 1,312 on 4. The true sum is 1,490.

**Cause.** A scatter rounds after every update, so each device's sum stalled by itself.

**Fix.** A scatter that adds, subtracts or multiplies 16-bit floats works in float32, and rounds once (`rules/fallbacks.py`). This holds even where it is not split, or the result would
still follow the mesh. It is now 1,488 on any mesh, and so differs from `jax.jit`'s, which stalls.

**Test.** `test_a_scatter_does_not_stall_where_it_is_not_split`, and the `scatter` cases in `tests/rules/test_partial_sums.py`.

**Cost.** A float32 copy of the table's block and of the updates, which the planner sees. So a 16-bit table is no longer updated in place, and routed updates send twice the bytes. Not timed.
