"""Rewrites of the StableHLO that JAX produces, before XLA compiles it.

Working here, and not on primitives, catches every product, including those that appear only when JAX lowers
something else.
"""

from jax.extend.mlir import ir

from meshcut.engines.native.rewrite import convolutions, copies, dots, hlo, narrow, order, reduce


def rewrite(module: ir.Module) -> None:
    with module.context, ir.Location.unknown():
        hlo.inline_calls(module)
        order.fence_barriers(module)
        dots.replace_dots(module)
        convolutions.replace_convolutions(module)
        hlo.remove_unused(module, "stablehlo.transpose", "stablehlo.reshape", "stablehlo.dynamic_slice")
        copies.replace_transposes(module)
        copies.store_broadcast_sines(module)
        copies.skip_filling_stacks(module)
        reduce.stage_reductions(module)
        order.chain_calls(module)  # Before merging, or a product that is recomputed on purpose would be kept instead.
        hlo.merge_equal(module)
        narrow.move_as_integers(module)
        order.keep_slices_apart(module)
        hlo.merge_equal(module)
        # Source lines would be shipped and loaded with the code, and nothing reads them.
        hlo.run_pass(module, "strip-debuginfo")
