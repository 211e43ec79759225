# A tie was lost after the same function on both sides

**How it showed.** `tie_after_the_same_function_is_lost`: `(gelu(h) == gelu(h.max(0))).sum()` was 60, and 64 on one device.

**Cause.** A product inside `gelu` was stored on the maximum's side only, so only the other side got a fused multiply-add.

**Fix.** Where a comparison, a difference or a ratio has the same function on both sides, of arguments that may hold the same element, every step of
that function is stored on both, however long it is. And since a primitive with a user's rule may hide a comparison, its operands are stored if XLA could fuse them into it.
A product that both a sum and a matmul or a mean read is stored too: `sqrt(h - h @ identity)` with `h = y * 1.7` was NaN, as it is under `jax.jit`.

**Test.** `test_a_tie_survives_the_same_function_on_both_sides`, `test_a_product_is_rounded_alike_for_a_difference_and_for_a_matmul` and
`test_the_operand_of_a_users_primitive_is_computed_once` in `tests/passes/test_meetings.py`.

**Cost.** Such a function is no longer fused. The U-Net's predicted time rose by 0.02%. Speed was not measured.
