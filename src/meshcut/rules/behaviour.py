"""Traces a user's rule or primitive, to learn what it computes and which types it takes.

A fingerprint covers such a trace, whichever data the code reads. It must not depend on the plan, so a rule is traced
whole, and with each of its factors split in turn. The hash of a plan covers the one split that it really runs.
"""

from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
from jax.extend.core import ClosedJaxpr, jaxpr_as_fun

from meshcut.ir import Op
from meshcut.ir.settings import applied
from meshcut.jax_compat import accelerator_lowerings_of
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, Strategy
from meshcut.sharding import Mesh, Transfer

SHARD_COUNTS = (2, 3, 4, 8)


def behaviour_of_rule(op: Op, rule: Rule | None) -> Any:
    """Returns how a rule splits an operation, and the jaxprs of its `lower`."""
    if rule is None:
        return None
    whole = _unsplit(rule)
    splits = [
        (*whole[:slot], Mesh.of({"shards": count}).sub_axes, *whole[slot + 1 :])
        for slot in range(len(rule.factors))
        for count in SHARD_COUNTS
    ]
    traces = [trace_of_rule(op, rule, strategy) for strategy in (whole, *splits)] if rule.lower else []
    return [(port.dims, port.partial, port.reduce_op) for port in rule.ports], traces


def rejects(wide: Op, op: Op, rule: Rule) -> bool:
    """Returns whether a user's code fails for an operation in wider types, on a platform where its own types work."""
    platforms = ("cpu", "cuda", "rocm", "tpu") if accelerator_lowerings_of(op.primitive) else ("cpu",)
    narrow_code, wide_code = (trace_of_rule(each, rule, _unsplit(rule)) for each in (op, wide))
    if not (narrow_code and wide_code):
        return bool(narrow_code)
    with applied(op.context):
        return any(not _lowers(wide_code[0], each) and _lowers(narrow_code[0], each) for each in platforms)


def _lowers(code: ClosedJaxpr, platform: str) -> bool:
    try:
        jax.jit(jaxpr_as_fun(code)).trace(*code.in_avals).lower(lowering_platforms=(platform,))
    except Exception:  # The lowering is the user's, and may refuse these types in any way.
        return False
    return True


def _unsplit(rule: Rule) -> Strategy:
    return ((),) * (len(rule.factors) + len(rule.linear))


def trace_of_rule(op: Op, rule: Rule, strategy: Strategy) -> Any:
    """Returns the jaxpr of what each device runs under one strategy, and its transfers."""
    transfers: list[Transfer] = []

    def transfer(movement: Transfer, block: jax.Array) -> jax.Array:
        transfers.append(movement)
        return jnp.resize(block, movement.destination_shape)

    def run(device: jax.Array, *blocks: jax.Array) -> list[jax.Array]:
        return ShardContext(op, rule, strategy, device, transfer, kernel=lambda _: None).run(blocks)

    try:
        shapes = (
            port.sharding(strategy).block_shape(x.shape) for port, x in zip(rule.ports, op.operands, strict=False)
        )
        blocks = [jax.ShapeDtypeStruct(shape, x.dtype) for shape, x in zip(shapes, op.operands, strict=True)]
        return jax.make_jaxpr(run)(jax.ShapeDtypeStruct((), jnp.int32), *blocks), transfers
    except Exception:  # The rule is the user's, and may refuse in any way a split that no plan would choose.
        return None


def behaviour_of_primitive(op: Op, platform: str = "cpu") -> str | None:
    """Returns the StableHLO of an operation on a platform, or None if it has none there."""
    try:
        with applied(op.context):
            bind = partial(op.primitive.bind, **op.primitive.get_bind_params(op.params))
            traced = jax.jit(bind).trace(*(jax.ShapeDtypeStruct(*each.type) for each in op.operands))
            return traced.lower(lowering_platforms=(platform,)).as_text()
    except Exception:  # The primitive is the user's, and may lack a lowering, or have one that needs the device.
        return None
