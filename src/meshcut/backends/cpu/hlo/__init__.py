"""Rewrites of the StableHLO that JAX produces, before XLA compiles it.

Working here, and not on primitives, catches every product, including those that appear only when JAX lowers
something else.
"""

from jax.extend.mlir import ir

from meshcut.backends.cpu.hlo import bf16, convolution, copies, matmul, ordering, reduction, util


def rewrite(module: ir.Module) -> None:
    with module.context, ir.Location.unknown():
        util.inline_calls(module)
        ordering.fence_barriers(module)
        matmul.replace_dots(module)
        convolution.replace_convolutions(module)
        util.remove_unused(module, "stablehlo.transpose", "stablehlo.reshape", "stablehlo.dynamic_slice")
        copies.replace_transposes(module)
        copies.store_broadcast_sines(module)
        copies.skip_filling_stacks(module)
        reduction.stage_reductions(module)
        ordering.chain_calls(
            module
        )  # Before merging, or a product that is recomputed on purpose would be kept instead.
        util.merge_equal(module)
        bf16.move_as_integers(module)
        ordering.keep_slices_apart(module)
        util.merge_equal(module)
        # Source lines would be shipped and loaded with the code, and nothing reads them.
        util.run_pass(module, "strip-debuginfo")
