"""Makes up rows of scores whose keys are all hidden, in every way that an attention's masks and bias allow.

Random inputs seldom give such a row, and the algebra says nothing of it, since it divides zero by zero there. Each
*trial* has two kinds of key, the first and all the others, and hides each kind by up to two of the masks. So left
padding under a causal mask is the trial in which the padding hides one kind, and the causal mask the other.
"""

import itertools
from collections.abc import Hashable
from typing import NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.ir import Value
from meshcut.passes.attention.algebra import Biasing
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import KEY, Layout, View, of_operand, view_of
from meshcut.passes.attention.masks import Hider, Masks
from meshcut.passes.attention.matching import Match
from meshcut.passes.attention.sampling import ELEMENTWISE, Indices, static_array
from meshcut.rules.attention.operation import ABSORBING_FILL

Hidden = dict[int, int]
"""The hiders that act on one kind of key, each with the position of its number in `Hider.hiding`."""


class _Forced(NamedTuple):
    layout: Layout
    numbers: np.ndarray
    """The array's element for each kind of key, in each trial."""


class Trials:
    """All the trials of one attention. They lie along the last axis of whatever is computed from them."""

    def __init__(self, index: Index, found: Match, masks: Masks):
        self._index, self._hiders = index, [*masks.hiders, *_as_hider(index, masks)]
        trials = [pair for pair in itertools.product(self._ways(), repeat=2) if self._is_possible(*pair)]
        self.count, self._by_kind = len(trials), list(zip(*trials, strict=True))
        self._allowed = np.array(
            [[min(x, default=np.inf) >= len(masks.hiders) for x in each] for each in self._by_kind]
        )
        self._forced: dict[Hashable, _Forced] = {}
        self._sums = {step.view for step in found.results[0].scores.steps if isinstance(step, Biasing)}
        # One array may mask both the queries and the keys, so it is forced where it is used, and not where it is made.
        for value, layout in found.arrays:
            self._force_operands(value, layout)
        if masks.bias and len(self._hiders) > len(masks.hiders):
            self._force(masks.bias.view.value, masks.bias.view.layout, masks.bias.view)

    def allowed(self, key: np.ndarray) -> np.ndarray:
        """Returns whether the masks allow a key."""
        return np.asarray(np.where(key == 0, self._allowed[0], self._allowed[1]))

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        """Returns elements of a mask or the bias, or None for any other array."""
        if (forced := self._forced.get(self._index.identity(value))) is None:
            return None
        is_first = np.asarray(True)
        for position, digits in zip(at, forced.layout, strict=True):
            for digit in reversed(digits):
                position, part = np.divmod(position, digit.size)
                is_first = is_first & (part == 0) if digit.axis == KEY else is_first
        return np.asarray(np.where(is_first, forced.numbers[0], forced.numbers[1]))

    def _ways(self) -> list[Hidden]:
        groups = (each for size in range(3) for each in itertools.combinations(range(len(self._hiders)), size))
        return [
            dict(zip(group, numbers, strict=True))
            for group in groups
            for numbers in itertools.product(*(range(len(self._hiders[each].hiding)) for each in group))
        ]

    def _is_possible(self, first: Hidden, others: Hidden) -> bool:
        of_rows = (number for number, each in enumerate(self._hiders) if not each.varies_with_key)
        spares_a_key = not all(any(self._hiders[number].spares_a_key for number in kind) for kind in (first, others))
        return spares_a_key and all(first.get(x) == others.get(x) for x in (*of_rows, *(first.keys() & others)))

    def _force_operands(self, value: Value, layout: Layout, is_in_sum: bool = False) -> None:
        op = self._index.producer(value)
        for operand in op.operands if op and op.name in (("add", "sub") if is_in_sum else ELEMENTWISE) else ():
            view = view_of(self._index, operand, own := of_operand(operand, layout))
            if not self._force(operand, own, view) and (is_in_sum or view in self._sums):
                self._force_operands(view.value, view.layout, is_in_sum=True)

    def _force(self, value: Value, layout: Layout, view: View) -> bool:
        for number, hider in enumerate(self._hiders):
            if hider.view == view:
                numbers = [
                    [hider.hiding[x[number]] if number in x else hider.allowing for x in y] for y in self._by_kind
                ]
                self._forced[self._index.identity(value)] = _Forced(layout, np.array(numbers))
                return True
        return False


def _as_hider(index: Index, masks: Masks) -> list[Hider]:
    """Describes the bias, which may hold any number that hides a key unless it is known when compiling."""
    if not (bias := masks.bias):
        return []
    view, sign = bias.view, np.sign(bias.factor)
    depths = {np.inf, float(jnp.finfo(view.dtype).max), min(float(jnp.finfo(view.dtype).max), -2 * ABSORBING_FILL)}
    if (array := static_array(index, view.value)) is not None:
        depths = {x for x in [-sign * float(array.min() if sign > 0 else array.max())] if x >= min(depths)}
    return [Hider(view, 0.0, tuple(-sign * each for each in sorted(depths)), False)] if depths else []
