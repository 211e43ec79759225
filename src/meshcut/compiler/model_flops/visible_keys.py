"""Finds attention that is written in plain operations, and measures the share of its scores that the masks allow.

Fusing must prove what some code computes. This only asks whether a matmul's result passes through a softmax
into a second matmul, so it also finds the attention that cannot be fused, such as that with a sink.
"""

import math
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from meshcut.ir import Op, Scan, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import MatmulDims, is_move, keeps_numbers
from meshcut.passes.attention.sampling import Indices, Sampler
from meshcut.rules.rounding import is_elementwise, is_float

MOST_STEPS = 48
"""The most operations that are followed from an exponential, in each direction."""
SAMPLES = 1 << 14
RESIZING = ("concatenate", "pad", "slice", "split")
_STAND_INS = (1, 0, 1 << 20)
"""The numbers that stand in for the batch. One of them hides no key, be it padding, a document or a length."""


class PlainAttention(NamedTuple):
    """The forward pass of one attention."""

    scores: Op
    exponential: Op
    mixes: list[Op]
    """The matmuls that multiply the weights by the values."""
    resizing: Op | None
    """An operation before the exponential that adds to the scores' columns, or takes from them."""
    trips: int


def find_attentions(index: Index) -> list[PlainAttention]:
    """Returns the attentions of a graph's forward pass, in program order."""
    found: dict[Op, PlainAttention] = {}
    for op in index.position:
        if op.name in ("exp", "exp2") and not op.source.is_backward and op.results[0].type.size * index.trips(op):
            for attention in _attentions_through(index, op):
                found.setdefault(attention.scores, attention)
    return list(found.values())


def _attentions_through(index: Index, exponential: Op) -> Iterable[PlainAttention]:
    size = exponential.results[0].type.size

    def is_like_scores(value: Value) -> bool:
        return is_float(value) and size <= 2 * value.type.size

    earlier = _reached(exponential, lambda op: map(index.producer, filter(is_like_scores, op.operands)))
    later = _reached(exponential, lambda op: (x for y in filter(is_like_scores, op.results) for x in index.users(y)))
    weights = {result for op in (exponential, *later) if op.name != "dot_general" for result in op.results}
    before = (result for op in earlier for result in op.results)
    if not (_is_reduced(index, exponential.results, "reduce_sum") or _is_reduced(index, before, "reduce_max")):
        return  # It is no softmax, but an activation such as ELU.
    for scores in (op for op in earlier if op.name == "dot_general"):
        sides = {_size(scores, side, MatmulDims.of(scores, side).free) for side in (0, 1)}
        mixes = [
            op
            for op in later
            for side, operand in enumerate(op.operands if op.name == "dot_general" else ())
            if index.origin(operand) in weights and operand.type.size == scores.results[0].type.size
            if _size(op, side, MatmulDims.of(op, side).summed) in sides - {1} and MatmulDims.of(op, side).free
        ]
        if mixes:
            resizing = next((op for op in earlier if op.name in RESIZING and not is_move(op)), None)
            yield PlainAttention(scores, exponential, mixes, resizing, index.trips(scores))
            return  # A further matmul makes a bias, as relative positions do.


def _is_reduced(index: Index, values: Iterable[Value], name: str) -> bool:
    users = [op for value in values for op in index.users(value) if op and not op.source.is_backward]
    casts = [op.results[0] for op in users if keeps_numbers(op)]
    return any(op.name == name for op in users) or bool(casts and _is_reduced(index, casts, name))


def _size(matmul: Op, side: int, dims: Iterable[int]) -> int:
    return math.prod(matmul.operands[side].shape[dim] for dim in dims)


def _reached(start: Op, neighbours: Callable[[Op], Iterable[Op | None]]) -> list[Op]:
    """Returns the forward operations that keep the scores in their places, and the matmuls at which those end."""
    reached, front = dict[Op, None](), [start]
    for _ in range(MOST_STEPS):
        near = (op for each in front for op in neighbours(each) if op and not op.source.is_backward)
        new = [op for op in dict.fromkeys(near) if op not in reached and _is_followed(op)]
        reached |= dict.fromkeys(new)
        front = [op for op in new if op.name != "dot_general"]
    return list(reached)


def _is_followed(op: Op) -> bool:
    return is_elementwise(op) or is_move(op) or keeps_numbers(op) or op.name in (*RESIZING, "dot_general")


def visible_shares(index: Index, attentions: list[PlainAttention]) -> dict[Op, float]:
    """Returns the needed share of each of these attentions' matmuls."""
    stacks = {row: stack for op in index.position if isinstance(op, Scan) for stack, row in op.inputs}
    shares: dict[Op, float] = {}
    for each in attentions:
        shares |= dict.fromkeys([each.scores, *each.mixes], _visible_share(index, each, stacks))
    return shares


def _visible_share(index: Index, attention: PlainAttention, stacks: dict[Value, Value]) -> float:
    """Returns the share of the scores that may have a weight above zero, whatever the batch is.

    It computes the exponential with scores of zero, at evenly spread places and in evenly spread trips of the scans.
    """
    weights, shares = attention.exponential.results[0], []
    for stand_in in _STAND_INS:
        sampler = _MasksAlone(index, attention, stacks, stand_in)
        shares.append(float(np.mean(sampler.elements(weights, sampler.places) != 0)))
        if not sampler.has_guessed or shares[-1] == 1:
            break
    hidden = (1 - max(shares)) * weights.type.size / attention.scores.results[0].type.size
    return 1 - hidden if hidden < 1 else 1.0


def _spread(shape: tuple[int, ...]) -> list[np.ndarray]:
    """Returns all the places of a small array, or else those of Roberts' sequence, which has a low discrepancy."""
    if math.prod(shape) <= SAMPLES:
        return [each.ravel() for each in np.indices(shape)]
    root = 2.0
    for _ in range(64):
        root = (1 + root) ** (1 / (len(shape) + 1))
    steps = np.arange(SAMPLES)
    return [((0.5 + steps / root ** (dim + 1)) % 1 * size).astype(int) for dim, size in enumerate(shape)]


class _MasksAlone(Sampler):
    """The code before an exponential, in which the scores and each row's maximum are zero."""

    def __init__(self, index: Index, attention: PlainAttention, stacks: dict[Value, Value], stand_in: int):
        """`stacks` has the array from which each of the scans' rows comes."""
        super().__init__(index)
        self.has_guessed = False
        self._stacks, self._stand_in = stacks, stand_in
        self._trip, *self.places = _spread((attention.trips, *attention.exponential.results[0].shape))

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        op = self.index.producer(value)
        is_of_scores = op and is_float(value) and op.name in ("dot_general", "reduce_max", "reduce_sum")
        return np.zeros(()) if is_of_scores else None

    def other(self, value: Value, at: Indices) -> Any:
        op = self.index.producer(value)
        if stack := self._stacks.get(value):
            return self.elements(stack, [self._trip % stack.shape[0], *at])
        if op and op.name == "tanh":
            return np.tanh(self.elements(op.operands[0], at))
        if op and op.name == "concatenate":
            return self._joined(op, at)
        self.has_guessed = True
        return np.asarray(self._stand_in).astype(np.float64 if is_float(value) else value.dtype)

    def _joined(self, op: Op, at: Indices) -> np.ndarray:
        dim, start, joined = op.params["dimension"], 0, np.zeros((), op.results[0].dtype)
        for part in (each for each in op.operands if each.shape[dim]):
            inside = [*at[:dim], np.clip(at[dim] - start, 0, part.shape[dim] - 1), *at[dim + 1 :]]
            joined = np.where(at[dim] >= start, self.elements(part, inside), joined)
            start += part.shape[dim]
        return joined
