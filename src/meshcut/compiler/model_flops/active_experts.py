"""Finds the share of each forward matmul that the tokens' choices of experts need.

A grouped matmul does only that work. But plain code may give each expert a fixed number of slots, or run every expert
on every token and weight the results by gates that are mostly zero. So two facts are followed through the graph:

    what an array *holds*     from a one-hot, a scatter or a threshold onwards: outside some places it is one number
    what is *needed* of it    backwards from a gate or a gather: outside some places nothing reads it

Only the share of those places is known, and the dimensions along which they vary. With 2 of 8 experts:

    gates [t, e]: 1/4 along t, e      ->      "te,ted->td" needs 1/4 of [t, e, d]      ->      so does "teh,ehd->ted"
"""

import itertools
import math
from collections.abc import Hashable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import MatmulDims, is_move, keeps_numbers
from meshcut.passes.attention.sampling import ELEMENTWISE, apply
from meshcut.rules.attention.operation import HIDING_FILL
from meshcut.rules.rounding import is_elementwise

_CHOOSING = ("top_k", "argmax")
_SUMS = ("reduce_sum", "reduce_or", "reduce_max")
_SLICES = ("slice", "split")
Labels = Sequence[Hashable]
"""A name for each dimension of an array. In one operation, dimensions with one name run together."""


class _Places(NamedTuple):
    """Some of an array's places."""

    share: float
    dims: frozenset[Hashable] = frozenset()
    """The dimensions along which the places may vary: positions in an array, or labels inside an operation."""
    causes: frozenset[Value] = frozenset()
    """The one-hots and the like that they follow from."""
    fill: float = 0.0
    """What the array holds everywhere else."""

    def labelled(self, labels: Labels) -> "_Places":
        return self._replace(dims=frozenset(label for dim, label in enumerate(labels) if dim in self.dims))

    def onto(self, labels: Labels, sizes: dict[Hashable, int]) -> "_Places":
        """Returns the places of an array that has these labels. A sum over any other label fills more of them."""
        share = min(self.share * math.prod(sizes[label] for label in self.dims if label not in labels), 1)
        return self._replace(share=share, dims=frozenset(at for at, label in enumerate(labels) if label in self.dims))


_ALL, _NONE = _Places(1.0), _Places(0.0)


def _within(parts: Iterable[_Places]) -> _Places:
    """Returns a bound on the places that all the parts have."""
    return min(parts, key=lambda part: part.share, default=_ALL)


def _product(parts: list[_Places]) -> _Places:
    """Returns where a product of these arrays is not zero. Different one-hots choose along different dimensions."""
    zeroed = [part for part in parts if part.share < 1 and part.fill == 0]
    if len(zeroed) != 2 or not zeroed[0].causes.isdisjoint(zeroed[1].causes):
        return _within(zeroed)
    first, second = zeroed
    return _Places(first.share * second.share, first.dims | second.dims, first.causes | second.causes)


def _union(parts: Iterable[_Places]) -> _Places:
    largest = {part.causes: part for part in sorted(parts, key=lambda part: part.share)}.values()
    dims, causes = (frozenset(x for part in largest for x in getattr(part, name)) for name in ("dims", "causes"))
    share = sum(part.share for part in largest)
    return _Places(share, dims, causes) if share < 1 else _ALL


def active_shares(index: Index) -> dict[Op, float]:
    """Returns the needed share of each forward `dot_general`."""
    ops = [op for op in index.position if op.primitive and op.results and not op.source.is_backward]
    ops = [op for op in ops if all(map(_holds_real_numbers, (*op.operands, *op.results)))]
    flow = _Flow(index)
    for op in ops:
        flow.follow_held(op)
    if flow.routed:
        for op in reversed(ops):
            flow.follow_needed(op)
    return flow.shares


def _holds_real_numbers(value: Value) -> bool:
    return value.type.size > 0 and not value.type.is_key and value.dtype.kind != "c"


class _Flow:
    def __init__(self, index: Index):
        self._index = index
        self._held: dict[Value, _Places] = {}
        self._needed: dict[tuple[Op, Value], _Places] = {}
        self._numbers_from: dict[Value, Value] = {}
        for op in index.position:
            if is_move(op) or op.name in ("convert_element_type", "reduce_min", *_SLICES):
                self._numbers_from |= dict.fromkeys(op.results, self._unmoved(op.operands[0]))
        self.routed: set[Value] = set()
        """The values that depend on a choice. Only they make work unneeded, and not a one-hot of the labels."""
        self.shares: dict[Op, float] = {}

    def follow_held(self, op: Op) -> None:
        """Works out what an operation's results hold, after all the operations before it."""
        origins = [self._index.origin(each) for each in op.operands]
        if op.name in _CHOOSING or not self.routed.isdisjoint(origins):
            self.routed.update(op.results)
        if found := self._first_cause(op):
            self._held[op.results[0]] = found._replace(causes=frozenset(op.results))
        elif any(each in self._held for each in origins) and (labelling := _labelling(op)):
            operands, result, sizes = labelling
            inside = self._combined(op, self._held_by(op, operands))
            if op.name == "dot_general":
                self.shares[op] = inside.share
            if (outside := inside.onto(result, sizes)).share < 1:
                self._held |= dict.fromkeys(op.results, outside)

    def follow_needed(self, op: Op) -> None:
        """Works out what an operation needs of its operands, after all the operations that follow it."""
        needed = _union(part for result in op.results for part in self._needs_of(result))
        if op.name == "dot_general" and not needed.share:  # Only its gradient is wanted.
            needed = _ALL
        if op.name == "gather" and self._index.origin(op.operands[1]) in self.routed and needed.share:
            table, numbers = op.operands[0], op.params["dimension_numbers"]
            dims = frozenset((*numbers.start_index_map, *numbers.operand_batching_dims))
            share = min(op.results[0].type.size / max(table.type.size, 1), 1)
            self._needed[op, self._index.origin(table)] = _Places(share, dims, frozenset(op.results))
        elif labelling := _labelling(op):
            operands, result, sizes = labelling
            inside = needed.labelled(result)
            gates = [each if self.routed & each.causes else _ALL for each in self._held_by(op, operands)]
            if op.name == "dot_general":
                self.shares[op] = min(self.shares.get(op, 1.0), inside.share)
            for position, (operand, labels) in enumerate(zip(op.operands, operands, strict=True)):
                own = _within([inside, *_gates_on(op, position, gates)]).onto(labels, sizes)
                key = op, self._index.origin(operand)
                self._needed[key] = _union([own, self._needed.get(key, _NONE)])

    def _needs_of(self, value: Value) -> list[_Places]:
        users = (user for user in self._index.users(value) if not (user and user.source.is_backward))
        return [self._needed.get((user, value), _ALL) if user else _ALL for user in users]

    def _held_by(self, op: Op, operands: list[Labels]) -> list[_Places]:
        found = (self._held.get(self._index.origin(each)) or self._constant(each) for each in op.operands)
        return [places.labelled(labels) for places, labels in zip(found, operands, strict=True)]

    def _combined(self, op: Op, parts: list[_Places]) -> _Places:
        """Returns what an operation makes of its operands' places, before any sum."""
        first = parts[0]
        if is_move(op) or keeps_numbers(op) or op.name in _SLICES:
            return first
        if op.name in ("mul", "and", "dot_general") and (product := _product(parts)).share < 1:
            return product
        if op.name in (*_SUMS, "div", "tanh"):
            return first if first.fill == 0 else _ALL
        if op.name == "select_n" and first.share < 1 and first.fill in (0, 1) and len(parts) > 2:
            case = parts[1 + int(first.fill)]
            return _union([first, case])._replace(fill=case.fill)
        if op.name in ("add", "sub") and first.fill <= HIDING_FILL:
            return first
        if op.name in ELEMENTWISE and all(part.share < 1 for part in parts):
            with np.errstate(all="ignore"):
                fills = [np.asarray(x.fill).astype(y.dtype) for x, y in zip(parts, op.operands, strict=True)]
                return _union(parts)._replace(fill=float(apply(op, *fills)))
        return _ALL

    def _first_cause(self, op: Op) -> _Places | None:
        """Returns the places of a one-hot, of the values above a threshold, or of a scatter's updates."""
        result, everywhere = op.results[0], frozenset(range(op.results[0].rank))
        if op.name.startswith("scatter") and not (base := self._constant(op.operands[0])).share:
            numbers, share = op.params["dimension_numbers"], op.operands[2].type.size / max(result.type.size, 1)
            dims = frozenset((*numbers.scatter_dims_to_operand_dims, *numbers.operand_batching_dims))
            return _Places(share, dims, fill=base.fill) if share < 1 else None
        if op.name not in ("eq", "ge", "lt"):
            return None
        made = [self._unmoved(each) for each in op.operands]
        makers = [self._index.producer(each) for each in made]
        if op.name == "eq":
            counts = [_alternatives(maker, value) for maker, value in zip(makers, made, strict=True)]
            is_of_positions = all(maker and maker.name == "iota" for maker in makers)
            return _Places(1 / max(counts), everywhere) if max(counts) > 1 and not is_of_positions else None
        if (top := makers[1]) and top.name == "top_k" and made[1] is top.results[0]:
            return _Places(made[1].type.size / top.operands[0].type.size, everywhere, fill=float(op.name == "lt"))
        return None

    def _unmoved(self, value: Value) -> Value:
        """Returns the array from which a value takes its numbers."""
        origin = self._index.origin(value)
        return self._numbers_from.get(origin, origin)

    def _constant(self, value: Value) -> _Places:
        """Returns no places for an array that is one real number throughout, and all places for any other."""
        source = self._unmoved(value)
        if (op := self._index.producer(source)) and op.name == "select_n":  # As JAX writes a differentiated scatter.
            first = self._constant(op.operands[1])
            return _ALL if first.share or any(self._constant(each) != first for each in op.operands[2:]) else first
        if source.constant is None or source.type.size != 1 or not _holds_real_numbers(source):
            return _ALL
        return _NONE._replace(fill=float(np.ravel(source.constant)[0]))


def _alternatives(maker: Op | None, value: Value) -> int:
    """Returns how many different numbers an array counts through, or was chosen from. It is 1 for any other array."""
    if value.constant is not None and value.dtype.kind in "iu":
        return value.type.size if np.array_equal(np.ravel(value.constant), np.arange(value.type.size)) else 1
    if maker and maker.name == "iota":
        return int(value.shape[maker.params["dimension"]])
    if maker and maker.name == "argmax":
        return int(maker.operands[0].shape[maker.params["axes"][0]])
    if maker and maker.name == "top_k" and value is maker.results[1]:
        return int(maker.operands[0].shape[maker.params.get("axis", -1)])
    return 1


def _gates_on(op: Op, position: int, held: list[_Places]) -> list[_Places]:
    """Returns the places outside which the other operands make this one irrelevant."""
    if op.name in ("mul", "dot_general"):
        return [held[1 - position]] if held[1 - position].fill == 0 else []
    return [held[0]] if op.name == "select_n" and position not in (0, 1 + held[0].fill) else []


def _labelling(op: Op) -> tuple[list[Labels], Labels, dict[Hashable, int]] | None:
    """Returns the labels of each operand and of the result, and each label's size, if the operation is understood."""
    result = op.results[0]
    labels: list[Labels] = [range(each.rank) for each in (*op.operands, result)]
    if op.name == "dot_general":
        sides = [MatmulDims.of(op, side) for side in (0, 1)]
        for side, dims in enumerate(sides):
            parts = {"batch": dims.batch, "summed": dims.summed, side: dims.free}
            named = {dim: (kind, number) for kind, part in parts.items() for number, dim in enumerate(part)}
            labels[side] = [named[dim] for dim in sorted(named)]
        kept = [(0, sides[0].batch), (0, sides[0].free), (1, sides[1].free)]
        labels[-1] = [labels[side][dim] for side, dims in kept for dim in dims]
    elif op.name in _SUMS:
        labels[-1] = [dim for dim in range(op.operands[0].rank) if dim not in op.params["axes"]]
    elif op.name == "transpose":
        labels[-1] = op.params["permutation"]
    elif op.name == "broadcast_in_dim":
        labels[0] = op.params["broadcast_dimensions"]
    elif op.name in ("reshape", "squeeze") and is_move(op):
        labels = _reshaped_labels(op.operands[0].shape, result.shape)
    elif not (is_elementwise(op) or keeps_numbers(op) or op.name in _SLICES):
        return None
    shapes = [each.shape for each in (*op.operands, result)]
    arrays = [list(zip(names, shape, strict=True)) for names, shape in zip(labels, shapes, strict=True)]
    *operands, own = ([label if size > 1 else None for label, size in array] for array in arrays)
    sizes = {label: size for array in arrays for label, size in array if size > 1}
    return list[Labels](operands), own, sizes | {None: 1}


def _reshaped_labels(*shapes: Sequence[int]) -> list[Labels]:
    """Gives one label to all the dimensions that a reshape merges or cuts apart."""
    ends = [list(itertools.accumulate(shape, lambda a, b: a * b)) for shape in shapes]
    shared = set(ends[0]) & set(ends[1])
    return [[min((edge for edge in shared if edge >= end), default=0) for end in each] for each in ends]
