"""Defines the rule for fused attention (rules/attention), which splits it by batch, heads and queries.

Splitting the queries leaves the keys whole, and makes their gradients partial sums. Under a causal mask, the device
with the last queries would do twice the average work. So each device first trades the second half of its queries with
the device at the mirrored place, which gives all the same. With 4 devices, and so 8 halves:

    before    0 1 | 2 3 | 4 5 | 6 7        after    0 7 | 2 5 | 4 3 | 6 1
"""

import math
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
from jax.interpreters import mlir

from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Op
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.choice import Case
from meshcut.rules.attention.operation import Form, attention_backward_p, attention_p
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule, parallel
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp

_TOTAL = 5
"""The position of `total` among the backward primitive's operands."""
_BY_PLAIN_OPERATIONS: dict[Any, Any] = {attention_p: blockwise.forward, attention_backward_p: blockwise.backward}

for _primitive, _code in _BY_PLAIN_OPERATIONS.items():
    _primitive.def_impl(_code)
    mlir.register_lowering(_primitive, mlir.lower_fun(_code))


@rule(attention_p, attention_backward_p)
def attention(op: Op) -> Rule:
    """Splits the batch, the heads of the keys, the heads of queries that share one, and the queries."""
    form: Form = op.params["form"]
    q, k, v = op.operands[:3]
    is_backward = op.primitive is attention_backward_p
    is_uneven = form.band is not None and _is_uneven(form, q.shape[-4], k.shape[-3])

    *batch, heads, group = parallel((*q.shape[:-4], *q.shape[-3:-1]))
    # Half of q and of out is traded in the forward pass, and half of q, out, dout and dq in the backward pass.
    queries = Factor(q.shape[-4], (lambda shards: 2 / 3 if is_backward else 1.0) if is_uneven else None)
    like_q: list[Dim] = [*batch, queries, heads, group, None]
    like_k: list[Dim] = [*batch, None, heads, None]
    rows: list[Dim] = [*batch, heads, group, queries]
    inputs, outputs = [like_q, like_k, like_k], [like_q, rows, rows]
    gradients = [*inputs, *[rows] * form.has_sink]
    operands, results = ([*inputs, *outputs, like_q], gradients) if is_backward else (list(inputs), outputs)
    for extra in op.operands[len(operands) :]:
        operands.append([dim if size > 1 else None for dim, size in zip((*rows, None), extra.shape, strict=True)])

    def lower(context: ShardContext, *given: jax.Array) -> list[jax.Array]:
        blocks, params = context.mask_reduced(given), dict(context.op.params)
        if is_backward:
            blocks[_TOTAL] = context.operand(_TOTAL).mask(given[_TOTAL], range(len(rows) - 2, len(rows)), 1)
            params["out_dtype"] = context.op.results[1].dtype
        devices = DeviceGroup(context, context.sub_axes(queries))
        if devices.size > 1:
            # Nothing is known of the rows that pad an uneven split.
            may_have_empty_rows = form.may_have_empty_rows or context.operand().is_padded(len(batch))
            params["form"] = form._replace(band=None, may_have_empty_rows=may_have_empty_rows)
        trade = partial(_traded, devices if is_uneven else DeviceGroup(context, ()), queries)
        kernel = context.kernel(op.name) or _BY_PLAIN_OPERATIONS[op.primitive]
        made = kernel(*map(trade, operands, blocks), **params)
        typed = (block.astype(value.dtype) for block, value in zip(made, context.op.results, strict=True))
        return list(map(trade, results, typed))

    scores = math.prod(q.shape[:-1]) * k.shape[-3] * form.density
    features = 3 * q.shape[-1] + 2 * v.shape[-1] if is_backward else q.shape[-1] + v.shape[-1]
    case = Case.of((q, k, v), op.operands[7 if is_backward else 3 :], form)
    work = Work(2 * scores * features, WorkKind.ATTENTION, case)
    reduce_op = ReduceOp.SUM if is_backward else None
    return Rule(operands, results, reduce_op, work=work, lower=lower, keeps_operands_narrow=True)


def _is_uneven(form: Form, queries: int, keys: int) -> bool:
    """Returns whether a band lets the first or the last query see many more keys than the average one."""
    assert form.band
    lowest, highest = form.band
    seen = (min(row + highest, keys - 1) - max(row + lowest, 0) + 1 for row in (0, queries - 1))
    return max(seen) > 1.25 * form.density * keys


def _traded(devices: DeviceGroup, queries: Factor, dims: list[Dim], block: jax.Array) -> jax.Array:
    """Trades the second half of a block's queries with the mirrored device. Doing so twice restores the block."""
    if devices.size == 1 or queries not in dims or block.shape[dim := dims.index(queries)] < 2:
        return block
    kept, given = jnp.split(block, [block.shape[dim] // 2], dim)
    return jnp.concatenate([kept, devices.receive(given, range(devices.size)[::-1])], dim)
