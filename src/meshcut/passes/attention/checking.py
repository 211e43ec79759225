"""Checks that the fused operations give what they replace, by computing a few elements of both on random inputs.

With the program's own masks, this shares nothing with the proof but the list of inputs. It runs on the graph as it will
be, so it also covers the code that rearranges the operands and the results. A second part forces the masks (hiding.py).
"""

import math
from collections.abc import Collection, Hashable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from meshcut.ir import Op, Value
from meshcut.ir.graph import Renaming
from meshcut.passes.attention.extent import Extent
from meshcut.passes.attention.hiding import Trials
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.sampling import Indices, Sampler, reduced
from meshcut.rules.attention.operation import VANISHING, Extras, Form, attention_backward_p, attention_p
from meshcut.rules.rounding import is_float

ELEMENTS = 24
TOLERANCE = 1e-4
SIZES, OFFSETS = np.repeat([1, 30, 1], ELEMENTS), np.repeat([0, 0, 300], ELEMENTS)
"""The inputs are ordinary, or saturate the softmax, or have keys that share an offset. With either of the last two, a
softmax overflows or vanishes unless it subtracts its row's maximum."""


class Check(NamedTuple):
    """Compares each old value with its new one. `inputs` has the identities of the arrays to draw."""

    graph: Index
    renaming: Renaming
    inputs: Collection[Hashable]
    forward: Op
    widths: tuple[int, ...]
    """As in `Match`."""

    def on_random_inputs(self, keys: Hashable) -> bool:
        return self._agrees(_Miniature(self, SIZES, {keys: OFFSETS}))

    def on_hidden_rows(self, trials: Trials, extent: Extent) -> bool:
        return trials.count == 1 or self._agrees(_WithHiddenRows(self, trials, extent))

    def _agrees(self, miniature: "_Miniature") -> bool:
        generator = np.random.RandomState(0)  # Unlike the newer generators, its numbers are the same in every NumPy.
        for old, new in self.renaming.items():
            at = [generator.choice(miniature.positions(size), len(miniature.sizes)) for size in old.shape]
            with np.errstate(all="ignore"):
                before, after = (miniature.elements(each, at).astype(np.float64) for each in (old, new))
            if not np.allclose(after / miniature.sizes, before / miniature.sizes, TOLERANCE, TOLERANCE, equal_nan=True):
                return False
        return True


class _Miniature(Sampler):
    """The program on random inputs, with sums over a few positions. Those include both sides of a band's edges.

    The elements that are compared lie along the last axis, and each has its own size of inputs.
    """

    def __init__(self, check: Check, sizes: np.ndarray, offsets: dict[Hashable, np.ndarray]):
        super().__init__(check.graph)
        self.sizes, self._offsets, self._inputs = sizes, offsets, check.inputs
        self._queries, self._band = check.forward.operands[0].shape[-4], check.forward.params["form"].band or (0, 0)
        self._widths = check.widths
        self._seeds: dict[Hashable, int] = {}

    def new_axes(self, sizes: Sequence[int], at: Indices) -> list[np.ndarray]:
        return super().new_axes(sizes, [*at, self.sizes])

    def positions(self, size: int) -> np.ndarray:
        if size == sum(self._widths) > self._widths[0]:
            first, second = map(self.positions, self._widths)
            return np.concatenate([first, self._widths[0] + second])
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
        seed = self._seeds.setdefault(identity := self.index.identity(value), len(self._seeds))
        bits = np.asarray(seed + 1, np.uint64)
        for each in (*at, np.zeros((), int)):
            bits = (bits + each.astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
            bits = bits ^ (bits >> np.uint64(29))
        uniform = np.asarray(bits / 2.0**64)
        if is_float(value):
            return np.asarray((uniform - 0.5) * math.sqrt(12) * self.sizes + self._offsets.get(identity, 0))
        return np.digitize(uniform, [0.15, 0.8]).astype(value.dtype)

    def _scores(self, op: Op, at: Indices) -> tuple[np.ndarray, np.ndarray, Any]:
        """Returns the scores at indices [*B, H, G, S, T], whether each passes a gradient, and the factor for that."""
        form: Form = op.params["form"]
        (q, k, *_), (*batch, head, member, query, key) = op.operands, at
        extras = form.extras(op.operands[3 if op.primitive is attention_p else 7 :])
        scaled = form.scale * self._product(q, k, [*batch, query, head, member], [*batch, key, head])
        slope = form.scale * (1 - np.tanh(scaled / form.cap) ** 2 if form.cap else 1)
        scaled = form.cap * np.tanh(scaled / form.cap) if form.cap else scaled
        added = 0.0 if extras.bias is None else self.elements(extras.bias, at).astype(np.float64)
        before, after = (0.0, added) if form.biases_fill else (added, 0.0)
        scores, allowed = self._rounded(scaled + before, np.float32), self._allowed(extras, at)
        masked = self._rounded((scores if form.adds_fill else 0.0) + form.fill, np.float32)
        return self._rounded(np.where(allowed, scores, masked) + after, np.float32), allowed | form.adds_fill, slope

    def _allowed(self, extras: Extras[Value], at: Indices) -> np.ndarray:
        allowed = np.asarray(True) if extras.mask is None else self.elements(extras.mask, at)
        for each in extras.ranges:
            low, high, position = (self.elements(part, at) for part in each)
            allowed = allowed & (low <= position) & (position <= high)
        return allowed

    def _rounded(self, scores: Any, dtype: DTypeLike) -> np.ndarray:
        return np.asarray(scores)

    def _product(self, first: Value, second: Value, at_first: Indices, at_second: Indices) -> np.ndarray:
        features = self.new_axes(first.shape[-1:], [*at_first, *at_second])
        ours, theirs = self.elements(first, [*at_first, *features]), self.elements(second, [*at_second, *features])
        return reduced(ours.astype(np.float64) * theirs.astype(np.float64), features)

    def _forward(self, op: Op, result: int, at: Indices) -> np.ndarray:
        row = list(at) if result else [*at[:-4], at[-3], at[-2], at[-4]]
        keys = self.new_axes(op.operands[1].shape[-3:-2], at)
        scores, *_ = self._scores(op, [*row, *keys])
        form: Form = op.params["form"]
        sink = self.elements(op.operands[-1], [*row, row[-1]]).astype(np.float64) if form.has_sink else -np.inf
        top = np.maximum(reduced(scores, keys, np.max), sink)
        shift, is_zeroed = np.where(top == -np.inf, 0, top), (top == -np.inf) & form.zeroes_empty_rows
        total = reduced(np.exp(scores - shift), keys) + np.exp(sink - shift) + is_zeroed
        if result:
            return np.asarray((shift, total)[result - 1])
        v = self.elements(op.operands[2], [*at[:-4], *keys, at[-3], at[-1]]).astype(np.float64)
        return reduced(np.exp(scores - shift) / total * v, keys)

    def _backward(self, op: Op, result: int, at: Indices) -> np.ndarray:
        q, k, v, out, shift, total, dout = op.operands[:7]
        if result == 3:
            by_query = [*at[:-3], at[-1], *at[-3:-1]]
            return self._product(dout, out, by_query, by_query)
        if result:
            *batch, key, head, feature = at
            summed = query, member = self.new_axes([q.shape[-4], q.shape[-2]], at)
        else:
            *batch, query, head, member, feature = at
            summed = (key,) = self.new_axes([k.shape[-3]], at)
        row, by_query, by_key = [*batch, head, member, query], [*batch, query, head, member], [*batch, key, head]
        scores, passes, slope = self._scores(op, [*row, key])
        factor = np.exp(scores - self.elements(shift, row)) / self.elements(total, row)
        if result < 2:
            centred = self._product(dout, v, by_query, by_key) - self._product(dout, out, by_query, by_query)
            factor = np.where(passes, factor * centred * slope, 0)
        other, place = [(k, by_key), (q, by_query), (dout, by_query)][result]
        return reduced(factor * self.elements(other, [*place, feature]).astype(np.float64), summed)


class _WithHiddenRows(_Miniature):
    """The same with forced masks. A huge number rounds the scores beside it away, or overflows, as it really would."""

    def __init__(self, check: Check, trials: Trials, extent: Extent):
        super().__init__(check, np.full(trials.count, max(abs(check.forward.params["form"].scale), 2) ** -0.5), {})
        self._trials, self._before_exponential = trials, {extent.seed.results[0]}
        for op in sorted(filter(None, map(self.index.producer, extent.values)), key=self.index.position.__getitem__):
            if op.name != "exp" and not self._before_exponential.isdisjoint(map(self.index.origin, op.operands)):
                self._before_exponential.add(op.results[0])

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        return super().given(value, at) if (forced := self._trials.given(value, at)) is None else forced

    def _computed(self, value: Value, at: Indices) -> Any:
        elements = super()._computed(value, at)
        return (
            self._rounded(elements, value.dtype) if value in self._before_exponential and is_float(value) else elements
        )

    def _allowed(self, extras: Extras[Value], at: Indices) -> np.ndarray:
        return self._trials.allowed(at[-1])

    def _rounded(self, scores: Any, dtype: DTypeLike) -> np.ndarray:
        return np.where(np.abs(scores) > VANISHING, np.asarray(scores).astype(dtype).astype(np.float64), scores)
