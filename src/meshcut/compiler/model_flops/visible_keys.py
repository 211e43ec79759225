"""Finds attention that is written in plain operations, and measures the share of its scores that the masks allow.

Fusing must prove what some code computes. This only asks whether a matmul's result passes through a softmax
into a second matmul, so it also finds the attention that cannot be fused, such as that with dropout.
"""

import math
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import MatmulDims, is_move, keeps_numbers
from meshcut.passes.attention.sampling import EvenSampler, Indices, apply
from meshcut.rules.rounding import is_elementwise, is_float

MOST_STEPS = 48
"""The most operations that are followed from an exponential, in each direction."""
RESIZING = ("concatenate", "pad", "slice", "split")
_STAND_INS = (1, 0, 1 << 20)
"""The numbers that stand in for the batch. One of them hides no key, be it padding, a document or a length."""
_ORDERINGS = ("lt", "le", "gt", "ge")
"""Two arrays from the batch that are compared thus are taken for positions, which count up along each sequence."""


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
    shares: dict[Op, float] = {}
    for each in attentions:
        shares |= dict.fromkeys([each.scores, *each.mixes], _visible_share(index, each))
    return shares


def _visible_share(index: Index, attention: PlainAttention) -> float:
    """Returns the share of the scores that may have a weight above zero, whatever the batch is.

    It computes the exponential with scores of zero, at evenly spread places and in evenly spread trips of the scans.
    """
    weights, shares = attention.exponential.results[0], []
    for stand_in in _STAND_INS:
        sampler = _MasksAlone(index, attention, stand_in)
        shares.append(float(np.mean(sampler.elements(weights, sampler.places) != 0)))
        if not sampler.has_guessed or shares[-1] == 1:
            break
    hidden = (1 - max(shares)) * weights.type.size / attention.scores.results[0].type.size
    return 1 - hidden if hidden < 1 else 1.0


class _MasksAlone(EvenSampler):
    """The code before an exponential, in which the scores and each row's maximum are zero."""

    def __init__(self, index: Index, attention: PlainAttention, stand_in: int):
        super().__init__(index, attention.trips, attention.exponential.results[0].shape)
        self.has_guessed, self._stand_in, self._counts_up = False, stand_in, False

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        op = self.index.producer(value)
        if op and op.name in _ORDERINGS and all(each.type.size > 1 and not is_float(each) for each in op.operands):
            was_counting, self._counts_up = self._counts_up, True
            operands = [self.elements(each, at) for each in op.operands]
            self._counts_up = was_counting
            return apply(op, *operands)
        is_of_scores = op and is_float(value) and op.name in ("dot_general", "reduce_max", "reduce_sum")
        return np.zeros(()) if is_of_scores else None

    def other(self, value: Value, at: Indices) -> Any:
        if self.index.stack_of_row(value):
            return super().other(value, at)
        self.has_guessed = True
        place = at[int(np.argmax(value.shape[1:])) + 1] if self._counts_up and value.rank > 1 else 0
        return np.asarray(self._stand_in + place).astype(np.float64 if is_float(value) else value.dtype)
