"""Rewrites the StableHLO that JAX produces, before XLA compiles it for the CPU backend.

Working on StableHLO, and not on JAX's primitives, catches every matmul, including those that appear only when JAX
lowers something else. `postconditions` checks the result, so a rewrite cannot silently stop matching.
"""

from jax.extend.mlir import ir

from meshcut.backends import lowering, mlir
from meshcut.backends.kernels_version import revision
from meshcut.backends.native.hlo import (
    bf16,
    bf16_arithmetic,
    convolution,
    copies,
    matmul,
    ordering,
    pooling,
    postconditions,
    reduction,
)


def rewrite(module: ir.Module) -> None:
    """Applies all the rewrites in place, and checks their postconditions."""
    with module.context, ir.Location.unknown():
        mlir.inline_calls(module)
        ordering.fence_barriers(module)
        postconditions.check_no_barriers(module)
        if revision.get() >= 1:
            copies.wait_for_transposes(module)
            pooling.replace_pool_gradients(module)
        copies.skip_filling_stacks(module)
        matmul.replace_dots(module)
        convolution.replace_convolutions(module)
        mlir.remove_unused(module, "stablehlo.transpose", "stablehlo.reshape", "stablehlo.dynamic_slice")
        copies.replace_transposes(module)
        copies.join_padded_parts(module)
        copies.store_broadcast_sines(module)
        copies.unstack_results(module)
        copies.store_much_sliced(module)
        copies.store_slices_before_joins(module)
        if revision.get() >= 1:
            copies.store_rows_before_cuts(module)
            copies.store_long_chains(module)
        if revision.get() >= 2:
            copies.store_results_that_are_read(module)
        reduction.stage_reductions(module)
        # Chaining comes before merging, or a matmul that is recomputed on purpose would be merged with the first.
        ordering.chain_calls(module)
        mlir.merge_equal(module)
        bf16_arithmetic.compute_in_f32(module)
        bf16.move_as_integers(module)
        lowering.keep_slices_apart(module)
        mlir.merge_equal(module)
        postconditions.check(module)
