"""Turns the experts' biases into routed matmuls of depth one, so that they are added where the experts are.

    y = routed_dot(x, w, e) + bias[e]      ->      y = routed_dot(x, w, e) + routed_dot(ones, bias[:, None], e)

A plain lookup stays outside the expert block (blocks.py). Its rows, which are as large as the matmul's results, would
then travel to the experts, and their gradients back.
"""

from collections.abc import Mapping, Sequence
from typing import Any, TypeGuard

import jax
import jax.numpy as jnp

from meshcut.ir import Op, Region, Value
from meshcut.ir.build import in_dependency_order
from meshcut.ir.graph import Renaming
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.integers import Integers, moves_whole_rows
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.tracing import instantiate, trace
from meshcut.rules.routing.operation import ROUTED, routed_dot_p, routed_outer_p

_FLOATS = ("bfloat16", "float16", "float32")


class RouteBiases(Pass, frozen=True):
    """Looks up each row's bias, and sums its gradient, together with the routed matmul that it belongs to."""

    activity = "routing the experts' biases"

    def apply(self, graph: Region) -> None:
        if not (experts := _experts_of_biases(graph)):
            raise PassDoesNotApply("The program adds no bias of an expert to a routed matmul.")
        for region in (each for each in graph.walk_regions() if not experts.keys().isdisjoint(each.ops)):
            ops, renaming = list[Op](), Renaming()
            for op in region.ops:
                if op not in experts:
                    ops.append(op)
                    continue
                operands = [op.operands[0], experts[op], *op.operands[2:]]
                code = trace(_looked_up if op.name == "gather" else _with_sums, [each.type for each in operands])
                (renaming[op.results[0]],) = instantiate(code, operands, op.source, ops, op.origin)
            region.ops = ops
            region.substitute(renaming)
            region.ops = in_dependency_order(region.ops)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(op.source) for op in _experts_of_biases(graph))
        return f"look up the biases at {', '.join(places)} where their experts are"

    @staticmethod
    def applies_to(graph: Region) -> bool:
        return bool(_experts_of_biases(graph))


def _experts_of_biases(graph: Region) -> dict[Op, Value]:
    """Returns the lookups and the sums to replace, each with the experts of its matmul, which equal its indices."""
    index, found = Index(graph), dict[Op, Value]()
    integers = Integers(index, ())
    for region in (each for each in graph.walk_regions() if any(op.name in ROUTED for op in each.ops)):
        producers, users = region.producers(), region.users()
        for op in filter(_reads_or_adds_rows, region.ops):
            for matmul in _matmuls_beside(op, producers, users):
                own, theirs = integers.of(op.operands[1]), integers.of(matmul.operands[2])
                is_in_range = 0 <= own.low <= own.high < matmul.params["count"] == op.operands[0].shape[0]
                if is_in_range and index.identity(own.source) == index.identity(theirs.source):
                    found.setdefault(op, matmul.operands[2])
    return found


def _reads_or_adds_rows(op: Op) -> bool:
    if op.name == "scatter" or not moves_whole_rows(op):
        return False
    table, indices = op.operands[:2]
    return table.rank == indices.rank == 2 and table.dtype.name in _FLOATS


def _matmuls_beside(op: Op, producers: Mapping[Value, Op], users: Mapping[Value, Sequence[Op | None]]) -> list[Op]:
    """Returns the routed matmuls to which a lookup is added, or which read the rows that a scatter sums.

    A lookup that is widened first would not be joined with its addition, and its rows would then leave the block.
    """
    if op.name == "gather":
        near = list(users.get(op.results[0], ()))
        if len(near) == 1 and _is_cast(cast := near[0]) and cast.results[0].type.bytes <= op.results[0].type.bytes:
            near = list(users.get(cast.results[0], ()))
        sums = [each for each in near if each and each.name == "add" and len(near) == 1]
        near = [producers.get(term) for each in sums for term in each.operands]
    else:
        near = list(users.get(rows := op.operands[2], ()))
        while _is_cast(cast := producers.get(rows)):
            near += users.get(rows := cast.operands[0], ())
    return [each for each in near if each and each.name in ROUTED]


def _is_cast(op: Op | None) -> TypeGuard[Op]:
    return op is not None and op.name == "convert_element_type"


def _looked_up(table: jax.Array, experts: jax.Array) -> Any:
    ones = jnp.ones((len(experts), 1), table.dtype)
    return routed_dot_p.bind(ones, table[:, None], experts, is_transposed=False, **_params(table))


def _with_sums(table: jax.Array, experts: jax.Array, rows: jax.Array) -> Any:
    ones = jnp.ones((len(experts), 1), rows.dtype)
    return table + routed_outer_p.bind(ones, rows, experts, **_params(table)).reshape(table.shape)


def _params(table: jax.Array) -> dict[str, object]:
    return {"count": len(table), "precision": None, "preferred_element_type": table.dtype, "is_bias": True}
