"""Rewrites of the StableHLO that JAX produces, before XLA compiles it.

Working here, and not on primitives, catches every product, including those that appear only when JAX lowers
something else.
"""

from jax.extend.mlir import ir

from meshcut.engines.native.rewrite import contract, hlo, narrow, order, reduce


def rewrite(module: ir.Module) -> None:
    with module.context, ir.Location.unknown():
        hlo.inline_calls(module)
        contract.replace_products(module)
        order.fence_barriers(module)
        reduce.stage_reductions(module)
        narrow.move_as_integers(module)
        order.chain_calls(module)
