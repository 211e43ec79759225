"""Checks that the fused operations give what they replace, by computing a few elements of both on random inputs.

This shares nothing with the proof but the list of inputs: no layouts, no algebra, and no analysis of masks. It runs on
the graph as it will be, so it also covers the code that rearranges the operands and the results.
"""

import math
from collections.abc import Collection, Hashable, Iterable

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.sampling import Indices, Sampler, reduced
from meshcut.rules.attention.operation import Form, attention_backward_p, attention_p
from meshcut.rules.rounding import is_float

ELEMENTS = 24
TOLERANCE = 1e-4
LARGE_INPUTS = 30
"""With inputs of this size, a softmax overflows unless it subtracts its row's maximum."""


def agree(index: Index, pairs: Iterable[tuple[Value, Value]], inputs: Collection[Hashable], forward: Op) -> bool:
    """Returns whether each old value equals its new one. `inputs` has the identities of the arrays to draw."""
    ordinary, large = (_Miniature(index, inputs, forward, size) for size in (1, LARGE_INPUTS))
    generator = np.random.RandomState(0)  # Unlike the newer generators, its numbers are the same in every NumPy.
    for number, (old, new) in enumerate(pairs):
        at = [generator.choice(ordinary.positions(size), ELEMENTS) for size in old.shape]
        for miniature in (ordinary,) if number else (ordinary, large):
            with np.errstate(all="ignore"):
                before, after = (miniature.elements(each, at).astype(np.float64) for each in (old, new))
            if not np.allclose(after, before, TOLERANCE, TOLERANCE * miniature.size, equal_nan=True):
                return False
    return True


class _Miniature(Sampler):
    """The program on random inputs, with sums over a few positions. Those include both sides of a band's edges."""

    def __init__(self, index: Index, inputs: Collection[Hashable], forward: Op, size: float):
        super().__init__(index)
        self.size, self._inputs = size, inputs
        self._queries, self._band = forward.operands[0].shape[-4], forward.params["form"].band or (0, 0)
        self._seeds: dict[Hashable, int] = {}

    def positions(self, size: int) -> np.ndarray:
        if size > self._queries and size % self._queries == 0:  # It may hold the queries of several heads.
            heads, queries = self.positions(size // self._queries), self.positions(self._queries)
            return np.ravel(heads[:, None] * self._queries + queries)
        row, (lowest, highest) = self._queries - 2, self._band
        edges = [row, row + lowest - 1, row + lowest, row + highest, row + highest + 1]
        return np.unique(np.clip([0, size // 3, size - 1, *edges], 0, size - 1))

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        return self._drawn(value, at) if self.index.identity(value) in self._inputs else None

    def other(self, value: Value, at: Indices) -> np.ndarray:
        op = self.index.producer(value)
        if op and op.primitive is attention_p:
            return self._forward(op, op.results.index(value), at)
        if op and op.primitive is attention_backward_p:
            return self._backward(op, op.results.index(value), at)
        return self._drawn(value, at)

    def _drawn(self, value: Value, at: Indices) -> np.ndarray:
        """Returns elements of a random array, by hashing their positions."""
        seed = self._seeds.setdefault(self.index.identity(value), len(self._seeds))
        bits = np.asarray(seed + 1, np.uint64)
        for each in (*at, np.zeros((), int)):
            bits = (bits + each.astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
            bits = bits ^ (bits >> np.uint64(29))
        uniform = np.asarray(bits / 2.0**64)
        if is_float(value):
            return np.asarray((uniform - 0.5) * math.sqrt(12) * self.size)
        return np.digitize(uniform, [0.15, 0.8]).astype(value.dtype)

    def _scores(self, op: Op, at: Indices) -> tuple[np.ndarray, np.ndarray]:
        """Returns the scores at indices [*B, H, G, S, T], and whether each passes a gradient."""
        form: Form = op.params["form"]
        *batch, head, member, query, key = at
        bias, mask, ranges = form.extras(op.operands[3 if op.primitive is attention_p else 7 :])
        product = self._product(op.operands[0], op.operands[1], [*batch, query, head, member], [*batch, key, head])
        added = 0.0 if bias is None else self.elements(bias, at).astype(np.float64)
        allowed = np.asarray(True) if mask is None else self.elements(mask, at)
        for each in ranges:
            low, high, position = (self.elements(part, at) for part in each)
            allowed = allowed & (low <= position) & (position <= high)
        scores = form.scale * product + added
        before, after = (form.scale * product, added) if form.biases_fill else (scores, 0.0)
        masked = (before if form.adds_fill else 0.0) + form.fill + after
        return np.where(allowed, scores, masked), allowed | form.adds_fill

    def _product(self, first: Value, second: Value, at_first: Indices, at_second: Indices) -> np.ndarray:
        features = self.new_axes(first.shape[-1:], [*at_first, *at_second])
        ours, theirs = self.elements(first, [*at_first, *features]), self.elements(second, [*at_second, *features])
        return reduced(ours.astype(np.float64) * theirs.astype(np.float64), features)

    def _forward(self, op: Op, result: int, at: Indices) -> np.ndarray:
        row = list(at) if result else [*at[:-4], at[-3], at[-2], at[-4]]
        keys = self.new_axes(op.operands[1].shape[-3:-2], at)
        scores, _ = self._scores(op, [*row, *keys])
        is_empty = (top := reduced(scores, keys, np.max)) == -np.inf
        shift = np.where(is_empty, 0, top)
        total = reduced(np.exp(scores - shift), keys) + (is_empty & op.params["form"].zeroes_empty_rows)
        if result:
            return np.asarray((shift, total)[result - 1])
        v = self.elements(op.operands[2], [*at[:-4], *keys, at[-3], at[-1]]).astype(np.float64)
        return reduced(np.exp(scores - shift) / total * v, keys)

    def _backward(self, op: Op, result: int, at: Indices) -> np.ndarray:
        q, k, v, out, shift, total, dout = op.operands[:7]
        if result:
            *batch, key, head, feature = at
            summed = query, member = self.new_axes([q.shape[-4], q.shape[-2]], at)
        else:
            *batch, query, head, member, feature = at
            summed = (key,) = self.new_axes([k.shape[-3]], at)
        row, by_query, by_key = [*batch, head, member, query], [*batch, query, head, member], [*batch, key, head]
        scores, passes = self._scores(op, [*row, key])
        factor = np.exp(scores - self.elements(shift, row)) / self.elements(total, row)
        if result < 2:
            centred = self._product(dout, v, by_query, by_key) - self._product(dout, out, by_query, by_query)
            factor = np.where(passes, factor * centred * op.params["form"].scale, 0)
        other, place = [(k, by_key), (q, by_query), (dout, by_query)][result]
        return reduced(factor * self.elements(other, [*place, feature]).astype(np.float64), summed)
