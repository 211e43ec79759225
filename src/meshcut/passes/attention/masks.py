"""Turns the steps that mask and bias some scores into the one mask and the one bias of the fused operation.

Libraries pass masks around as booleans, as ones and zeros, or as zeros and -1e9, and combine them by `&`, `*` or
`where`. All of those are arrays with two values. So each is read as a `Choice`, by trying its operation on both values.

Beside a number such as -1e9, the order of two additions decides which terms survive. So the fused operation adds the
arrays that the code adds, in the same order. Steps are split, joined or moved only where that provably changes nothing.
"""

import itertools
import math
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.ir.build import constant
from meshcut.passes.attention.algebra import Biasing, Exponential, Masking, Test
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import KEY, NotAttention, View, has_axis, of_operand, view_of
from meshcut.passes.attention.matching import Axes
from meshcut.passes.attention.ranges import Between, RangeReader
from meshcut.passes.attention.sampling import ELEMENTWISE, apply, static_array
from meshcut.rules.attention.operation import ABSORBING_FILL, HIDING_FILL, VANISHING, Band, Form

MOST_DEPTH = 32
Condition = Band | Between | Test


class Choice(NamedTuple):
    """An array that is `inside` where all the tests hold, and `outside` elsewhere."""

    tests: tuple[Test, ...]
    inside: np.ndarray
    outside: np.ndarray

    def spellings(self) -> list["Choice"]:
        """Returns this and, if there is one, the same array with the two values exchanged.

        There is if at most one test varies with the key: the opposite of `a and b` is `not a, unless not b`.
        """
        if not self.tests:
            return [self]
        last, *others = sorted(self.tests, key=lambda test: not has_axis(test.view.layout, KEY))
        if (others and any(x.unless for x in self.tests)) or any(has_axis(x.view.layout, KEY) for x in others):
            return [self]
        if last.unless:
            return [self, Choice(tuple(each.opposite for each in (last, *last.unless)), self.outside, self.inside)]
        opposite = Test(last.view, not last.holds, tuple(each.opposite for each in others))
        return [self, Choice((opposite,), self.outside, self.inside)]


class Hider(NamedTuple):
    """An array by which the code hides keys, with the element that allows a key and those that hide one."""

    view: View
    allowing: Any
    hiding: tuple[Any, ...]
    spares_a_key: bool
    """Whether every row has a key that this allows, along with all other hiders that have this mark."""

    @property
    def varies_with_key(self) -> bool:
        return has_axis(self.view.layout, KEY)


class Masks(NamedTuple):
    """The fused operation's form, and the arrays from which its extra operands are to be made."""

    form: Form
    bias: Biasing | None
    tests: list[Test]
    ranges: list[Between]
    """The ranges that follow the band, if the form has one."""
    hiders: list[Hider]
    """The arrays that the tests and the ranges stand for."""


class _Mask(NamedTuple):
    conditions: list[Condition]
    fill: float
    hider: Hider


class MaskReader:
    """Reads the masks of attentions that have the same axes. Unrolled layers share theirs, so it keeps its results."""

    def __init__(self, index: Index, axes: Axes):
        self._index, self._axes, self._ranges = index, axes, RangeReader(index, axes)
        # The keys have the values too, because an equal array of another layer may be out of reach.
        self._choices: dict[tuple[Value, View], Choice | None] = {}
        self._conditions: dict[tuple[Value, Test], Condition] = {}

    def read(self, scores: Exponential) -> Masks:
        """Returns the masks of some scores. Raises NotAttention if one fill cannot describe them."""
        steps = [part for step in scores.steps for part in self._parts(step)]
        biases = [step for step in steps if isinstance(step, Biasing)]
        masks = [self._replacing(step) for step in steps if isinstance(step, Masking)]
        form = Form(scores.scale, adds_fill=not masks)
        if scores.squashed:
            form = form._replace(scale=scores.scale * scores.squashed.factor, cap=scores.scale)
        if not masks:
            masks, biases = self._added(biases)
            is_finite = any(math.isfinite(mask.fill) for mask in masks)
            form = form._replace(biases_fill=is_finite and any(bias is steps[-1] for bias in biases))
        elif not self._can_join(masks, are_added=False, has_bias=bool(biases)):
            raise NotAttention("its masks give different scores to the keys that they hide")
        elif biases and np.isfinite(masks[0].fill):
            order = [kind for kind, _ in itertools.groupby(map(type, steps))]
            if len(order) > 2:
                raise NotAttention("it adds a bias between two masks")
            form = form._replace(biases_fill=order[-1] is Biasing)
        if len(biases) > 1:
            raise NotAttention(
                "it adds several biases or masks one by one, which rounds otherwise than adding their sum"
            )
        if not (fill := max((mask.fill for mask in masks), default=-np.inf)) < 1:
            raise NotAttention(f"it gives a score of {fill:g} to the keys that it hides")

        conditions = [condition for mask in masks for condition in mask.conditions]
        tests = [each for each in conditions if isinstance(each, Test)]
        ranges = [each for each in conditions if isinstance(each, Between)]
        band, may_have_empty_rows = _intersection(conditions), self._may_have_empty_rows(conditions)
        additions = self._rounding(steps)
        coarseness = max((step.coarseness for step in additions), default=1.0)
        if biases or may_have_empty_rows:  # Otherwise only zero is added to the scores that count.
            self._check_rounding(additions, coarseness)
        if is_low(fill) and (biases or (form.adds_fill and may_have_empty_rows and fill > ABSORBING_FILL)):
            fill *= coarseness
        form = form._replace(
            has_bias=bool(biases),
            has_mask=bool(tests),
            ranges=len(ranges) + (band is not None),
            fill=fill,
            adds_fill=form.adds_fill and bool(masks),
            band=band,
            density=max(
                float(self._keys_seen(_intersection(list(map(self._ranges.as_if_counting, conditions)))).mean()), 1
            )
            / self._axes.keys.size,
            may_have_empty_rows=may_have_empty_rows,
        )
        bias = biases[0]._replace(coarseness=coarseness) if biases else None
        return Masks(form, bias, tests, ranges, self._hiders(masks))

    def _hiders(self, masks: list[_Mask]) -> list[Hider]:
        hiders, sparing = {}, list[Condition]()
        for mask in masks:
            spares_a_key = not self._may_have_empty_rows([*sparing, *mask.conditions])
            sparing += mask.conditions if spares_a_key else []
            hiders[mask.hider.view] = mask.hider._replace(spares_a_key=spares_a_key)
        if len(hiders) < len({mask.hider for mask in masks}):
            raise NotAttention("it hides the keys on both sides of one mask")
        return list(hiders.values())

    def _parts(self, step: Masking | Biasing, depth: int = 3) -> list[Masking | Biasing]:
        """Takes the masks out of a bias that is a sum, where that is exact, and drops one that is zero."""
        if isinstance(step, Masking):
            return [step]
        if choice := self._choice(step.view):
            return [] if choice.inside == 0 == choice.outside else [step]
        op = self._index.producer(step.view.value)
        if not op or op.name not in ("add", "sub") or not depth:
            return [step]
        factors = step.factor, step.factor if op.name == "add" else -step.factor
        terms = map(Biasing, self._operands(op, step.view), factors, [step.coarseness] * 2)
        parts = [part for term in terms for part in self._parts(term, depth - 1)]
        return parts if self._may_reorder(self._rounding(parts)) else [step]

    def _rounding(self, steps: list[Masking | Biasing]) -> list[Biasing]:
        """Returns the steps that round a score. Adding zero or minus infinity does not."""
        biases = (step for step in steps if isinstance(step, Biasing))
        return [bias for bias in biases if not np.isin(self._numbers(bias), (0, -np.inf)).all()]

    def _numbers(self, bias: Biasing) -> np.ndarray:
        """Returns the two numbers that a step may add to the final scores, or NaN if they are not known."""
        choice = self._choice(bias.view)
        return np.array([float(x) * bias.factor for x in (choice.inside, choice.outside)] if choice else [np.nan])

    def _is_small(self, bias: Biasing) -> bool:
        """Returns whether a bias is known to be no larger than ordinary scores, so that it rounds none away."""
        return bool((abs(self._numbers(bias)) <= VANISHING).all())

    def _may_reorder(self, additions: list[Biasing]) -> bool:
        if len(additions) < 2 or all(map(self._is_small, additions)):
            return True
        masks = [mask for mask in map(self._as_mask, additions) if mask]
        return len(masks) == len(additions) and self._can_join(masks, are_added=True, has_bias=False)

    def _check_rounding(self, additions: list[Biasing], coarseness: float) -> None:
        """Raises NotAttention unless large numbers round the scores as they did, when added after all scaling.

        A power of two changes no rounding, but it does change whether the sum of two such numbers overflows.
        """
        large = [step for step in additions if not self._is_small(step)]
        scales = [abs(step.factor) for step in large if abs(step.factor) != 1]
        if len(scales) > 1 or any(scale > 1 or math.frexp(scale)[0] != 0.5 for scale in scales):
            raise NotAttention("it scales its scores after adding a bias or a mask that may round a whole row away")
        finer = (self._numbers(step) for step in large if step.coarseness < coarseness)
        if any((np.isnan(numbers) | is_low(numbers)).any() for numbers in finer):
            raise NotAttention("it adds its masks and biases in different types")

    def _replacing(self, step: Masking) -> _Mask:
        choice = self._choice(step.test.view)
        fitting = (x for x in (choice.spellings() if choice else ()) if x.inside == step.test.holds)
        hider = Hider(step.test.view, step.test.holds, (not step.test.holds,), False)
        return _Mask(self._described(next((each.tests for each in fitting), (step.test,))), step.fill, hider)

    def _as_mask(self, bias: Biasing) -> _Mask | None:
        """Reads a bias that is zero or one negative number."""
        choice = self._choice(bias.view)
        for tests, inside, outside in choice.spellings() if choice else ():
            if inside == 0 and (fill := float(outside) * bias.factor) < 0:
                return _Mask(self._described(tests), fill, Hider(bias.view, 0.0, (float(outside),), False))
        return None

    def _added(self, biases: list[Biasing]) -> tuple[list[_Mask], list[Biasing]]:
        """Returns as masks the biases that one fill can serve, and then the others."""
        masks = {number: mask for number, bias in enumerate(biases) if (mask := self._as_mask(bias))}
        if not self._can_join(list(masks.values()), are_added=True, has_bias=len(masks) < len(biases)):
            largest = max(masks, key=lambda number: biases[number].view.has(self._axes.queries))
            infinite = {number: mask for number, mask in masks.items() if mask.fill == -np.inf}
            masks = infinite or {largest: masks[largest]}
        return list(masks.values()), [bias for number, bias in enumerate(biases) if number not in masks]

    def _can_join(self, masks: list[_Mask], are_added: bool, has_bias: bool) -> bool:
        """Returns whether the highest fill can serve all the masks. Low ones differ only in rows that see no key."""
        fills = {mask.fill for mask in masks}
        if len(masks) < 2 or fills == {-np.inf} or (len(fills) == 1 and not are_added):
            return True
        conditions = [condition for mask in masks for condition in mask.conditions]
        may_see_no_key = has_bias or self._may_have_empty_rows(conditions)  # A bias may hide keys too.
        return all(fill <= ABSORBING_FILL for fill in fills) and not may_see_no_key

    def _described(self, tests: tuple[Test, ...]) -> list[Condition]:
        for test in tests:
            if (test.view.value, test) not in self._conditions:
                self._conditions[test.view.value, test] = self._ranges.read(test)
        return [self._conditions[test.view.value, test] for test in tests]

    def _keys_seen(self, band: Band | None) -> np.ndarray:
        rows, keys = np.arange(self._axes.queries.size), self._axes.keys.size
        lowest, highest = band or (-len(rows), keys)
        return np.asarray(np.maximum(np.minimum(rows + highest + 1, keys) - np.maximum(rows + lowest, 0), 0))

    def _may_have_empty_rows(self, conditions: list[Condition]) -> bool:
        if all(isinstance(each, Band) for each in conditions):
            return not self._keys_seen(_intersection(conditions)).all()
        return not all(map(self._ranges.allows_diagonal, conditions))

    def _operands(self, op: Op, view: View) -> list[View]:
        return [view_of(self._index, operand, of_operand(operand, view.layout)) for operand in op.operands]

    def _choice(self, view: View, depth: int = MOST_DEPTH) -> Choice | None:
        """Reads an array that has at most two values. A boolean one always does, if only as a test of itself."""
        if (view.value, view) not in self._choices:
            op, found = self._index.producer(view.value), None
            if op and op.name in ELEMENTWISE and depth:
                operands = (self._choice(each, depth - 1) for each in self._operands(op, view))
                known = [each for each in itertools.takewhile(bool, operands) if each]
                found = _combined(op, known) or _selected(op, known) if len(known) == len(op.operands) else None
            if not found and (view.value.dtype != np.bool_ or view.value.type.size == 1):
                found = self._known_choice(view)
            if not found and view.value.dtype == np.bool_:
                found = Choice((Test(view, True),), np.asarray(True), np.asarray(False))
            self._choices[view.value, view] = found
        return self._choices[view.value, view]

    def _known_choice(self, view: View) -> Choice | None:
        corner = static_array(self._index, view.value, most=8)
        if corner is None or len(set(corner.flat)) > 2 or (array := static_array(self._index, view.value)) is None:
            return None
        first = np.asarray(array.flat[0])
        if (is_first := array == first).all():
            return Choice((), first, first)
        second, test = np.asarray(array.flat[is_first.argmin()]), constant(is_first)
        is_either = (is_first | (array == second)).all()
        return Choice((Test(View(test, view.layout, test), True),), first, second) if is_either else None


def is_low(bias: Any) -> Any:
    """Returns whether a bias or a fill hides a key, and is far enough from overflowing to be made coarser.

    All of these are multiplied by the same `coarseness`, which keeps their order. In a row that sees no key, float32
    then rounds the scores as the 16 bits of the code did.
    """
    return (bias > -1e33) & (bias <= HIDING_FILL)


def _combined(op: Op, operands: list[Choice]) -> Choice | None:
    """Applies an operation to choices, if it gives one value where all their tests hold and another everywhere else."""
    for spelling in itertools.product(*(each.spellings() for each in operands)):
        cases = itertools.product(*([x.inside, x.outside] if x.tests else [x.inside] for x in spelling))
        inside, *others = (apply(op, *case) for case in cases)
        if all(other == inside for other in others):
            return Choice((), inside, inside)
        if all(other == others[0] for other in others):
            return Choice(tuple(dict.fromkeys(test for each in spelling for test in each.tests)), inside, others[0])
    return None


def _selected(op: Op, operands: list[Choice]) -> Choice | None:
    """Reads a choice between two masks by a test that is the same for all keys, such as the kind of the layer."""
    if op.name != "select_n" or len(operands) != 3 or len(operands[0].tests) != 1:
        return None
    ((test,), inside, _), *cases = operands
    if test.unless or has_axis(test.view.layout, KEY):
        return None
    chosen, other = cases[::-1] if inside else cases
    for first, second in itertools.product(chosen.spellings(), other.spellings()):
        if first.inside == second.inside and (first.outside == second.outside or not (first.tests and second.tests)):
            pairs = (first, second, test.opposite), (second, first, test)
            tests = (
                x if x in b.tests else replace(x, unless=(*x.unless, unless)) for a, b, unless in pairs for x in a.tests
            )
            return Choice(tuple(dict.fromkeys(tests)), first.inside, (first if first.tests else second).outside)
    return None


def _intersection(conditions: list[Condition]) -> Band | None:
    bands = [each for each in conditions if isinstance(each, Band)]
    return Band(max(band.lowest for band in bands), min(band.highest for band in bands)) if bands else None
