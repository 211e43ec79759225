# A `custom_vjp` that recomputes gave a wrong gradient, with no cap or flag

**How it showed.** `custom_vjp_wrong_gradient_as_written`: a step with two gradients through a layer whose backward rule calls `jax.vjp` was 83% off, on one device.

**Cause.** That of [the gradient penalty](gradient_penalty_wrong_under_cap.md). Here the two copies that were classed differently were the layer and its
recomputation by hand, and `DecideOnce`, which always runs, made the replacement.

**Fix.** The same.

**Test.** `test_two_gradients_through_a_custom_vjp_that_recomputes_keep_their_own_values` in `tests/passes/test_decisions.py`.

**Cost.** Not measured.
