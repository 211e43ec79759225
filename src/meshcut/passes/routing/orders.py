"""Follows the permutation that a sort makes through the graph, and proves that none of the results depends on it.

Let p be the permutation, and call what a value would be if the sort moved nothing its *twin*. Then each value that
depends on p is its twin with the rows permuted by some power of p:

    order = argsort(experts)        arange[p]               power 1
    x = tokens[order // 2]          repeat(tokens, 2)[p]    1
    y = silu(ragged_dot(x, w))                              1
    back = argsort(order)           arange[inverse of p]    -1
    y[back]                                                 0, so it is its own twin

A sum over the rows also has power 0. Any other use of permuted rows ends the proof.
"""

import heapq
import math
from typing import NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.integers import Integers, is_integer, keeps_flat_order
from meshcut.passes.tiling.tiles import dims_sharing
from meshcut.rules import rule_for
from meshcut.rules.rounding import is_elementwise, is_in_place, picks_elements

RAGGED_DOT = "ragged_dot_general"
_ANY_ORDER = "dot_general reduce_and reduce_max reduce_min reduce_or reduce_sum scatter-add scatter-max scatter-min"
"""These may combine the rows, since the order changes at most the rounding."""


class DependsOnOrder(Exception):
    """The proof failed. The message says why, in words that follow "because"."""


class Permuted(NamedTuple):
    """Says how a value differs from its twin."""

    power: int
    row_size: int
    """The number of adjacent elements that move together. A reshape does not change it."""
    keys: Value
    """What was sorted."""


class Order:
    """The proof for some sorts of equal keys, such as one in the forward pass and its recomputation."""

    def __init__(self, index: Index, sorts: list[Op]):
        self.index, self.sorts, self.integers = index, sorts, Integers(index, sorts)
        self.rows = sorts[0].operands[0].type.size
        self.ops: list[Op] = []
        """The operations that read permuted rows, and may read their twins instead."""
        self.other_readers: list[Op] = []
        """Those that need the sorts' own results as they are, such as a binary search of the keys."""
        self.matmuls: dict[Op, Value] = {}
        """The keys of each grouped matmul."""
        self._permuted: dict[Value, Permuted] = {}
        self._waiting: list[tuple[int, Op]] = []
        self._seen = set[Op]()
        results = {result: sort.operands[0] for sort in sorts for result in sort.results}
        for result, keys in results.items():
            self._record(result, Permuted(1, 1, keys))
        while self._waiting:
            _, op = heapq.heappop(self._waiting)
            if (found := self._through(op)) is not None:
                self.ops.append(op)
                for result, permuted in zip(op.results, found, strict=True):
                    self._record(result, permuted)
            elif all(index.origin(each) in results for each in op.operands if self._of(each)):
                self.other_readers.append(op)
                self.integers.opaque.add(op)
            else:
                raise DependsOnOrder(f'the "{op.name}" at {op.source} may depend on the order of the sorted rows')

    def _of(self, value: Value) -> Permuted | None:
        return self._permuted.get(self.index.origin(value))

    def _power(self, value: Value) -> int:
        return found.power if (found := self._of(value)) else 0

    def _record(self, value: Value, permuted: Permuted) -> None:
        if not permuted.power or (is_integer(value) and self.integers.of(value).constant is not None):
            return
        self._permuted[value] = permuted
        for user in self.index.users(value):
            if user is None or user.regions:
                raise DependsOnOrder("its sorted rows are returned, carried by a loop, or passed through a branch")
            if user in self.sorts:
                raise DependsOnOrder(f"the sort at {user.source} moves rows that are sorted already")
            if user not in self._seen:
                self._seen.add(user)
                heapq.heappush(self._waiting, (self.index.position[user], user))

    def _dim(self, value: Value) -> int | None:
        """Returns the dimension along which a value is permuted, if there is one."""
        found, shape = self._of(value), value.shape
        dims = (dim for dim, size in enumerate(shape) if size == self.rows)
        return next((dim for dim in dims if found and math.prod(shape[dim + 1 :]) == found.row_size), None)

    def _through(self, op: Op) -> list[Permuted] | None:
        """Returns how each of an operation's results is permuted, or None if it may differ in other ways."""
        first = next(filter(None, map(self._of, op.operands)))
        if keeps_flat_order(op) or (is_elementwise(op) and self._are_alike(op, first)):
            return [first]
        if op.name == RAGGED_DOT:
            return self._through_matmul(op, first)
        if op.name == "sort" and op.operands[0].shape == (self.rows,) and self.integers.counts_up(op.operands[0]):
            return [Permuted(self._power(each) - self._power(op.operands[0]), 1, first.keys) for each in op.operands]
        if self.integers.takes_each_row_once(op) and op.operands[0].shape[0] == self.rows:
            return self._through_permutation(op, first)
        return self._row_by_row(op, first)

    def _are_alike(self, op: Op, first: Permuted) -> bool:
        shape = op.results[0].shape
        return all(
            (found[:2], each.shape) == (first[:2], shape) if (found := self._of(each)) else self._is_constant(each)
            for each in op.operands
        )

    def _through_matmul(self, op: Op, first: Permuted) -> list[Permuted] | None:
        numbers, (x, other, sizes) = op.params["ragged_dot_dimension_numbers"], op.operands
        (summed, other_summed), (batch, _) = numbers.dot_dimension_numbers
        (row_dim,) = numbers.lhs_ragged_dimensions
        is_plain = x.rank == 2 and len(summed) == 1 and not batch and op.params.get("group_offset") is None
        if not is_plain or self._of(sizes) or (self._dim(x), self._power(x)) != (row_dim, 1):
            return None
        if row_dim in summed:
            fits = other.rank == 2 and (self._dim(other), self._power(other)) == (other_summed[0], 1)
        else:
            fits = other.rank == 3 and not self._of(other)
        if not fits:
            return None
        self.matmuls[op] = first.keys
        return [Permuted(int(row_dim not in summed), op.results[0].shape[-1], first.keys)]

    def _through_permutation(self, op: Op, first: Permuted) -> list[Permuted] | None:
        """Handles a gather or a scatter whose indices are themselves a power of the permutation."""
        table, indices, *updates = op.operands
        row_size = table.type.size // self.rows
        if any(found and found.row_size != row_size for found in map(self._of, (table, *updates))):
            return None
        if not updates:
            return [Permuted(self._power(table) + self._power(indices), row_size, first.keys)]
        power = self._power(updates[0]) - self._power(indices)
        fits = op.name == "scatter" or self._power(table) == power or self._is_uniform(table, 0)
        return [Permuted(power, row_size, first.keys)] if fits else None

    def _row_by_row(self, op: Op, first: Permuted) -> list[Permuted] | None:
        """Handles an operation whose rule shows that the rows never meet, or only in a sum."""
        may_combine = op.name in _ANY_ORDER.split()
        if not (may_combine or is_in_place(op) or picks_elements(op)) or not (rule := rule_for(op)):
            return None
        port = next(number for number, each in enumerate(op.operands) if self._of(each))
        if (dim := self._dim(op.operands[port])) is None or not (dims := dims_sharing(op, rule, port, dim)):
            return None
        for operand, dim in zip(op.operands, dims, strict=False):
            if self._of(operand):
                if dim is None or (self._dim(operand), self._power(operand)) != (dim, first.power):
                    return None
            elif dim is not None and not self._is_uniform(operand, dim):
                return None
        result_dims = dims[len(op.operands) :]
        if None in result_dims and not may_combine:
            return None
        return [
            first._replace(power=0) if dim is None else first._replace(row_size=math.prod(result.shape[dim + 1 :]))
            for result, dim in zip(op.results, result_dims, strict=True)
        ]

    def _is_constant(self, value: Value) -> bool:
        return all(self._is_uniform(value, dim) for dim in range(value.rank))

    def _is_uniform(self, value: Value, dim: int) -> bool:
        """Returns whether a value is not permuted, and is the same at every position along a dimension."""
        value = self.index.origin(value)
        if self._of(value):
            return False
        if not value.rank or value.shape[dim] == 1:
            return True
        if is_integer(value) and self.integers.of(value).constant is not None:
            return True
        if value.constant is not None:
            return not value.type.is_key and bool((value.constant == np.take(value.constant, [0], dim)).all())
        if (op := self.index.producer(value)) is None:
            return False
        if op.name == "broadcast_in_dim":
            dims = list(op.params["broadcast_dimensions"])
            return dim not in dims or self._is_uniform(op.operands[0], dims.index(dim))
        if op.name == "iota":
            return bool(dim != op.params["dimension"])
        return is_elementwise(op) and all(self._is_uniform(each, dim) for each in op.operands)
