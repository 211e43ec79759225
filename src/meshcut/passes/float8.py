"""Lets the other passes treat a matmul's 8-bit operands as the rounded values that they are.

A step of an 8-bit float is so coarse that a cast to one counts as a decision (floats/decisions.py), which the backward
pass may not make again. It would have to save every such operand of every layer, and the step would not fit.

But if the result is only ever scaled and multiplied into sums, no later choice rests on it. A last bit then moves one
term of a sum to the neighbouring step, as another order of the sums before it would on any mesh. So such a cast is
renamed to "quantize", which rounds and decides nothing. Projections of one input also share their 8-bit copy.

The weights of all layers are quantized ahead of their loop, where each device has only its own part. The passes and
microbatches then share that copy, and a loop fetches the next layer's weights in 8 bits.
"""

from collections.abc import Hashable
from functools import partial

import jax
import jax.numpy as jnp

from meshcut.ir import Op, Region, Scan, Value
from meshcut.ir.control_flow import Input
from meshcut.ir.evaluate import evaluate
from meshcut.ir.fingerprint import constant_key, operation_key
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import bypass_unchanged_stacks, remove_dead_code
from meshcut.passes.floats.float_flow import FloatFlow
from meshcut.passes.simplify import Simplify
from meshcut.passes.tracing import instantiate, trace
from meshcut.rules.ops.elementwise import QUANTIZE
from meshcut.rules.rounding import is_float, multiplies_matrices, only_moves, outcomes_of

MOST_PLACES = 3


class MultiplyInFloat8(Pass, frozen=True):
    """Renames each cast to an 8-bit float that only matmuls read, and merges equal ones."""

    activity = "sharing 8-bit operands"

    def apply(self, graph: Region) -> None:
        if not (casts := _casts_for_matmuls(graph)):
            raise PassDoesNotApply("The program has no 8-bit floats that only matmuls read.")
        hoisted = _quantize_weights_ahead(graph, set(casts))
        for cast in _casts_for_matmuls(graph):
            cast.name = QUANTIZE
        for region in graph.walk_regions():
            _merge_equal_quantizers(region, hoisted)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        places = ", ".join(list(dict.fromkeys(str(op.source) for op in _casts_for_matmuls(graph)))[:MOST_PLACES])
        return f"share the 8-bit operands that {places} makes among their matmuls, and let them be recomputed"

    @staticmethod
    def applies_to(graph: Region) -> bool:
        return bool(_casts_for_matmuls(graph))


def _casts_for_matmuls(graph: Region) -> list[Op]:
    casts = [op for op in graph.walk() if op.name == "convert_element_type" and _is_float8(op.results[0])]
    if not casts:
        return []
    flow, returned = FloatFlow(graph), set(graph.results)
    return [op for op in casts if outcomes_of(op) and _ends_in_matmuls(op.results[0], flow, returned)]


def _is_float8(value: Value) -> bool:
    return value.dtype.itemsize == 1 and value.type.is_quantised and jnp.issubdtype(value.dtype, jnp.floating)


def _ends_in_matmuls(start: Value, flow: FloatFlow, returned: set[Value]) -> bool:
    """Returns whether every path from a value leads through moves and scales alone to a dense matmul."""
    seen, waiting = {start}, [start]
    while waiting:
        value = waiting.pop()
        if value in returned:
            return False
        for user in flow.users[value]:
            if isinstance(user, Op) and multiplies_matrices(user) and not flow.masks(user):
                continue
            if isinstance(user, Op) and not _passes_on(user, value):
                return False
            following = {user} if isinstance(user, Value) else set(user.results)
            waiting += following - seen
            seen |= following
    return True


def _passes_on(op: Op, value: Value) -> bool:
    is_scaled = op.name == "mul" or (op.name == "div" and op.operands[1] is not value)
    is_rounded = op.name == "convert_element_type" and not outcomes_of(op)
    return (is_scaled or is_rounded or only_moves(op)) and all(map(is_float, op.results))


def _quantize_weights_ahead(graph: Region, casts: set[Op]) -> set[Op]:
    """Moves out of each scan the casts of arguments' rows, with all that leads to them. Returns the new operations."""
    weights, hoisted = set(graph.params), set[Op]()
    for op in list(graph.ops):
        if isinstance(op, Scan) and (ahead := _hoist(op, weights, casts)):
            position = graph.ops.index(op)
            graph.ops[position:position] = ahead
            hoisted.update(ahead)
            weights.update(value for each in ahead for value in each.results)
            bypass_unchanged_stacks(graph)
        elif _is_light(op) and weights.issuperset(_variables(op)):
            weights.update(op.results)
    remove_dead_code(graph)
    return hoisted


def _is_light(op: Op) -> bool:
    return op.primitive is not None and not multiplies_matrices(op)


def _variables(op: Op) -> list[Value]:
    return [each for each in op.operands if each.constant is None]


def _hoist(scan: Scan, weights: set[Value], casts: set[Op]) -> list[Op]:
    """Returns the operations that do for all rows at once what the body did to its weights on the way to the casts."""
    stacks = {row: stack for stack, row in scan.inputs if stack in weights}
    scalars = {param: operand for operand, param in scan.consts if operand in weights and not operand.rank}
    own, needed, moved = {*stacks, *scalars}, set[Value](), list[Op]()
    for op in scan.body.ops:
        if _is_light(op) and own.issuperset(_variables(op)):
            own.update(op.results)
    for op in reversed(scan.body.ops):
        if own.issuperset(op.results) and (op in casts or not needed.isdisjoint(op.results)):
            moved.insert(0, op)
            needed.update(op.operands)
    if not (rows := [row for row in stacks if row in needed]):
        return []
    users, gone = scan.body.users(), set(moved)
    read = [value for op in moved for value in op.results if not gone.issuperset(users.get(value, ()))]
    operands, ahead = [*(stacks[row] for row in rows), *scalars.values()], list[Op]()
    axes = (0,) * len(rows) + (None,) * len(scalars)
    for_all_rows = jax.vmap(partial(evaluate, Region([*rows, *scalars], moved, read)), axes)
    with jax.enable_x64():  # The types are settled, and torchao's scales have 64 bits.
        code = trace(for_all_rows, [each.type for each in operands])
    results = instantiate(code, operands, moved[-1].source, ahead, origin=object())
    scan.body.ops = [op for op in scan.body.ops if op not in gone]
    scan.rewire(inputs=[*scan.inputs, *map(Input, results, read)])
    return ahead


def _merge_equal_quantizers(region: Region, hoisted: set[Op]) -> None:
    """Eliminates common subexpressions on the way to the quantizers, back to the last matmul.

    Only the weights' copies are shared between phases, as an activation's would have to be stored.
    """
    needed, on_the_way = set[Value](), set[Op]()
    for op in reversed(region.ops):
        if op.name == QUANTIZE or (_is_light(op) and not needed.isdisjoint(op.results)):
            on_the_way.add(op)
            needed.update(op.operands)
    earliest: dict[Hashable, Op] = {}
    merged: Renaming = {}
    for op in filter(on_the_way.__contains__, region.ops):
        operands = (each if each.constant is None else constant_key(each) for each in renamed(op.operands, merged))
        phase = None if op in hoisted else (op.phase, op.source.is_recomputed)
        first = earliest.setdefault((operation_key(op), phase, *operands), op)
        merged.update(zip(op.results, first.results, strict=True))
    region.substitute(merged)
