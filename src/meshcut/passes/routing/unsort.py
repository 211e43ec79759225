"""Takes the sort out of a mixture of experts, wherever no result is changed by that."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Region, Source, Value
from meshcut.ir.graph import Renaming
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.integers import Digit, Integers, is_integer, moves_whole_rows
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.routing.counts import are_counts
from meshcut.passes.routing.orders import RAGGED_DOT, DependsOnOrder, Order
from meshcut.passes.simplify import sink_broadcasts
from meshcut.passes.tracing import instantiate, trace
from meshcut.rules.routing.operation import routed_dot_p, routed_outer_p


class RouteExperts(Pass, frozen=True):
    """Multiplies each token by its experts' matrices where it is, in place of sorting the whole batch by expert."""

    activity = "routing tokens to experts"

    def apply(self, graph: Region) -> None:
        orders, _ = _find_orders(graph)
        if not orders:
            raise PassDoesNotApply("The program has no grouped matmul whose sort can be left out.")
        renaming, before = Renaming(), dict[Op, list[Op]]()
        for writer in map(_Writer, orders):
            renaming |= writer.renaming
            before |= writer.before
        # A weight's gradient must not wait for its first user, or its operands would be held until the optimizer.
        for region in graph.walk_regions():
            region.ops = [each for op in region.ops for each in (*before.get(op, ()), op)]
        for old in renaming:
            while renaming[old] in renaming:
                renaming[old] = renaming[renaming[old]]
        orders[0].index.replace(renaming)
        remove_dead_code(graph)
        sink_broadcasts(graph)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(order.sorts[0].source) for order in _find_orders(graph)[0])
        return f"route each token to its experts, without the sort over the whole batch at {', '.join(places)}"


def still_sorted(graph: Region) -> dict[Source, str]:
    """Returns the lines of the sorts that `RouteExperts` must leave, each with the reason."""
    return _find_orders(graph)[1]


def _find_orders(graph: Region) -> tuple[list[Order], dict[Source, str]]:
    """Returns the proofs for the sorts that can be left out, and the reasons why others cannot."""
    if not (matmuls := [op for op in graph.walk() if op.name == RAGGED_DOT]):
        return [], {}
    shapes = {(size,) for op in matmuls for size in op.operands[0].shape if size > 1}
    index, alike = Index(graph), defaultdict(list)
    integers = Integers(index, ())
    for op in graph.walk():
        if op.name == "sort" and op.operands[0].shape in shapes and is_integer(op.operands[0]):
            # Equal keys give one permutation, unless further keys break the ties.
            alike[index.identity(integers.of(op.operands[0]).source), op.params["num_keys"] > 1 and op].append(op)
    orders, reasons, taken = [], {}, set[Op]()
    for sorts in (each for each in alike.values() if taken.isdisjoint(each)):
        try:
            order = Order(index, sorts)
        except RecursionError:
            reasons[sorts[0].source] = "its rows depend on too long a chain of operations"
            continue
        except DependsOnOrder as refusal:
            maker = index.producer(integers.of(sorts[0].operands[0]).source)
            if not (maker and maker.name == "sort" and maker.operands[0].shape in shapes):
                reasons[sorts[0].source] = str(refusal)
            continue
        if order.matmuls and taken.isdisjoint(touched := [*sorts, *order.ops, *order.other_readers]):
            taken.update(touched)
            orders.append(order)
    return orders, {} if taken.issuperset(matmuls) else reasons


class _Writer:
    """Writes the operations that take the place of one order's, and collects the values to replace."""

    def __init__(self, order: Order):
        self._order, self._index = order, order.index
        self._experts: dict[tuple[Region, Value, Value], Value] = {}
        self._are_counts: dict[Hashable, bool] = {}
        self.renaming: Renaming = {}
        self.before: dict[Op, list[Op]] = defaultdict(list)
        """The new operations, by the old one whose place they take."""
        self._keep_for_other_readers()
        for op in (*order.sorts, *order.ops):
            self._index.add(self._region(op), [])
            if op.params.get("indices_are_sorted"):
                op.params = op.params | {"indices_are_sorted": False}
            self.renaming.update(zip(op.results, self._simpler(op), strict=False))

    def _region(self, op: Op) -> Region:
        return self._index.home[op.results[0]]

    def _keep_for_other_readers(self) -> None:
        kept: Renaming = {}
        for sort in self._order.sorts:
            self._index.add(self._region(sort), [sort.clone(kept)])
        for op in self._order.other_readers:
            for port, operand in enumerate(map(self._index.origin, op.operands)):
                if operand in kept:
                    op.operands[port] = self._index.name_in(self._region(op), kept[operand])

    def _simpler(self, op: Op) -> list[Value]:
        """Returns the values that replace an operation's results now that no row moves, or none if it stays."""
        integers = self._order.integers
        if op in self._order.matmuls:
            arrays, permutations = zip(*(self._untransposed(each) for each in op.operands[:2]), strict=True)
            return self._write(op, partial(_routed, op, *permutations), [*arrays, self._experts_of(op)])
        if op.name == "sort" and (op in self._order.sorts or integers.counts_up(op.operands[0])):
            return op.operands
        if op.name == "select_n" and (case := integers.of(op.operands[0]).constant) is not None and case >= 0:
            return op.operands[1 + case : 2 + case]
        digit = integers.of(op.operands[1]).digit if moves_whole_rows(op) else None
        if digit and digit.base == op.operands[0].shape[0]:
            return self._write(op, partial(_without_indices, op, digit), op.operands)
        return []

    def _untransposed(self, operand: Value) -> tuple[Value, Sequence[int]]:
        """Returns what an operand is a transpose of, and which dimension of that each of the operand's own is."""
        if (maker := self._index.producer(operand)) and maker.name == "transpose" and operand in maker.results:
            source, dims = self._untransposed(maker.operands[0])
            return source, [dims[dim] for dim in maker.params["permutation"]]
        return operand, range(operand.rank)

    def _experts_of(self, matmul: Op) -> Value:
        """Returns the group of each row of a grouped matmul."""
        region, keys, sizes = self._region(matmul), self._order.matmuls[matmul], matmul.operands[2]
        if (place := (region, keys, sizes)) not in self._experts:
            if (alike := self._index.identity(sizes)) not in self._are_counts:
                self._are_counts[alike] = are_counts(self._order.integers, sizes, keys)
            code = _as_experts if self._are_counts[alike] else _by_place
            sort = next(each for each in self._order.sorts if each.operands[0] is keys)
            all_keys = [self._index.name_in(region, each) for each in sort.operands[: sort.params["num_keys"]]]
            (self._experts[place],) = self._write(matmul, code, [sizes, *all_keys], (sort.origin, alike))
        return self._experts[place]

    def _write(self, op: Op, code: Callable[..., Any], operands: list[Value], origin: Hashable = None) -> list[Value]:
        ops: list[Op] = []
        traced = trace(code, [operand.type for operand in operands])
        results = instantiate(traced, operands, op.source, ops, origin or op.origin)
        self._index.add(self._region(op), ops)
        self.before[op] += ops
        return results


def _as_experts(sizes: jax.Array, *keys: jax.Array) -> jax.Array:
    return keys[0].astype(np.int32)


def _by_place(sizes: jax.Array, *keys: jax.Array) -> jax.Array:
    """Finds each row's group from its place in the sorted order. That holds for any sizes, and moves no rows."""
    rows = lax.iota(np.int32, len(keys[0]))
    places = jnp.argsort(lax.sort([*keys, rows], num_keys=len(keys))[-1])
    ends = jnp.cumsum(sizes.astype(np.int32))
    return jnp.sum(places[:, None] >= ends, axis=1, dtype=np.int32)


def _routed(
    op: Op, x_dims: Sequence[int], other_dims: Sequence[int], x: jax.Array, other: jax.Array, experts: jax.Array
) -> Any:
    numbers, count = op.params["ragged_dot_dimension_numbers"], op.operands[2].type.size
    params = {"count": count, "precision": op.params["precision"], "preferred_element_type": op.results[0].dtype}
    x = jnp.moveaxis(x, x_dims[numbers.lhs_ragged_dimensions[0]], 0)
    summed = other_dims[numbers.dot_dimension_numbers[0][1][0]]
    if other.ndim == 2:
        return routed_outer_p.bind(x, jnp.moveaxis(other, summed, 0), experts, **params)
    group_dim = other_dims[numbers.rhs_group_dimensions[0]]
    is_transposed = bool(summed + (summed < group_dim) == 2)
    return routed_dot_p.bind(x, jnp.moveaxis(other, group_dim, 0), experts, is_transposed=is_transposed, **params)


def _without_indices(op: Op, digit: Digit, table: jax.Array, indices: jax.Array, *updates: jax.Array) -> jax.Array:
    """Writes a gather of rows in a regular pattern as a broadcast, and such a scatter as a sum."""
    shape = (indices.size // (digit.base * digit.stride), digit.base, digit.stride, *table.shape[1:])
    repeated = [dim for dim in (0, 2) if shape[dim] > 1]
    kept = [dim for dim in range(len(shape)) if dim not in (0, 2) or dim in repeated]
    spread = [shape[dim] for dim in kept]
    if not updates:
        dims = [number for number, dim in enumerate(kept) if dim not in repeated]
        return lax.broadcast_in_dim(table, spread, dims).reshape(op.results[0].shape)
    if op.name == "scatter":
        return updates[0].reshape(shape)[-1, :, -1] if repeated else updates[0].reshape(spread)
    terms = updates[0].reshape(spread)
    return table + (lax.reduce_sum(terms, [kept.index(dim) for dim in repeated]) if repeated else terms)
