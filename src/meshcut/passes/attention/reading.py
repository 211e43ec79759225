"""Reads what the arrays in an extent compute, as formulas of algebra.py.

An operation that is not understood becomes an atom of its own. It then spoils the match, unless it cancels.
"""

import math
from dataclasses import replace
from functools import partial

import jax.numpy as jnp
import numpy as np
from jax.typing import DTypeLike

from meshcut.ir import Op, Value
from meshcut.ir.build import constant
from meshcut.passes.attention.algebra import (
    Biasing,
    Exponential,
    Formula,
    Masking,
    OfRow,
    Product,
    Squashed,
    Test,
    Total,
)
from meshcut.passes.attention.extent import Extent
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import (
    FEATURE,
    KEY,
    Layout,
    NotAttention,
    View,
    before_move,
    digits_of,
    has_axis,
    is_float_cast,
    keeps_numbers,
    of_operand,
    operand_layouts,
    view_of,
    whole,
)
from meshcut.passes.attention.sampling import static_array

_SUMS = ("add", "add_any", "sub")


def number_in(index: Index, value: Value) -> float | None:
    """Returns the number that fills an array, if it is a broadcast scalar that is known when compiling."""
    scalar = view_of(index, value, whole(KEY, value.shape)).value
    if scalar.type.size > 1 and (cast := index.producer(scalar)) and is_float_cast(cast):
        number = number_in(index, cast.operands[0])
        return None if number is None else _rounded(number, scalar.dtype)
    array = static_array(index, scalar) if scalar.type.size == 1 else None
    return None if array is None or array.dtype.kind == "c" else float(array.item())


def constant_factor(index: Index, op: Op, side: int) -> float | None:
    """Returns the number by which an operation multiplies one of its operands, if that is all that it does."""
    if (op.name, side) not in [("mul", 0), ("mul", 1), ("div", 0)] or op.operands[side].shape != op.results[0].shape:
        return None
    if not (number := number_in(index, op.operands[1 - side])) or not math.isfinite(number):
        return None
    return number if op.name == "mul" else 1 / number


def _scaled_view(index: Index, value: Value, layout: Layout) -> tuple[float, View]:
    """Returns a matmul's operand as a multiple of the smallest and narrowest array that gives its numbers."""
    view = view_of(index, value, layout)
    op = index.producer(view.value)
    for side, operand in enumerate(op.operands if op else ()):
        if op and operand.shape == view.value.shape:
            before = view_of(index, operand, view.layout)
            if is_float_cast(op) and before.value.type.size < operand.type.size:
                return 1.0, replace(before, rounded_to=view.dtype)
            if before.dtype.itemsize < view.dtype.itemsize and (factor := constant_factor(index, op, side)):
                return factor, before
    return 1.0, view


def _rounded(number: float, dtype: DTypeLike) -> float:
    with np.errstate(over="ignore"):
        return float(np.asarray(number).astype(dtype))


class Reader:
    """Reads the arrays of one extent."""

    def __init__(self, index: Index, extent: Extent):
        self._index, self._extent = index, extent
        scores = digits_of(extent.layouts[extent.seed.results[0]])
        self._keys = math.prod(digit.size for digit in scores if digit.axis == KEY)
        self._formulas: dict[tuple[Value, Layout], Formula] = {}
        self.takes_logarithm = False
        self.mixtures: dict[View, tuple[Formula, View]] = {}
        """The weights and the values of each known matmul that sums over the keys."""

    @property
    def arrays(self) -> list[tuple[Value, Layout]]:
        """The arrays that have been read."""
        return list(self._formulas)

    def read(self, value: Value, layout: Layout) -> Formula:
        """Returns what an array's element is, at the indices that its layout names."""
        key = self._index.origin(value), layout
        if key not in self._formulas:
            op = self._index.producer(value)
            if (number := self._number(value)) is not None and math.isfinite(number):
                self._formulas[key] = Formula.of(times=number)
            elif op and self._is_inside(value) and (formula := self._computed(op, layout)) is not None:
                self._formulas[key] = formula
            else:
                view = view_of(self._index, value, layout)
                self._formulas[key] = Formula.of(view if has_axis(view.layout, KEY) else OfRow("array", view))
        return self._formulas[key]

    def _depends_on_scores(self, value: Value) -> bool:
        return self._index.origin(value) in self._extent.values

    def _number(self, value: Value) -> float | None:
        return None if self._depends_on_scores(value) else number_in(self._index, value)

    def _is_inside(self, value: Value, steps: int = 8) -> bool:
        """Returns whether an array follows from the scores, or closely from another matmul that is as large."""
        if self._depends_on_scores(value):
            return True
        op = self._index.producer(value)
        if not op or not steps or value.type.size != self._extent.seed.results[0].type.size:
            return False
        return op.name == "dot_general" or any(self._is_inside(operand, steps - 1) for operand in op.operands)

    def _computed(self, op: Op, layout: Layout) -> Formula | None:
        def operand(position: int) -> Formula:
            return self.read(op.operands[position], of_operand(op.operands[position], layout))

        if (earlier := _unchanged_from(op, layout)) is not None:
            return self.read(op.operands[0], earlier)
        match op.name:
            case "add" | "add_any":
                return operand(0) + operand(1)
            case "sub":
                return operand(0) - operand(1)
            case "neg":
                return Formula() - operand(0)
            case "mul" | "square":
                return operand(0) * operand(-1)
            case "one_minus_square":
                return Formula.of() - operand(0) * operand(0)
            case "div" if not operand(0).terms:  # The gradient of a maximum is divided among its ties.
                return Formula()
            case "div" if operand(1).is_positive:
                return operand(0) * operand(1).power(-1)
            case "integer_pow" | "abs" if operand(0).is_positive:
                return operand(0).power(op.params.get("y", 1))
            case "log" if operand(0).is_positive and operand(0).is_of_row:
                self.takes_logarithm = True
                return Formula.of(OfRow("log", operand(0)))
            case "max" if operand(0).is_positive and operand(0).is_of_row and self._is_floor_of_total(op):
                return operand(0)
            case "exp" if self._is_scores(op.operands[0]):
                exponential, shift = self._scores(op.operands[0], layout)
                if not shift.terms:
                    raise NotAttention("its softmax does not subtract the largest score, and so may overflow")
                return Formula.of(exponential) * shift.exponential()
            case "exp" if operand(0).is_of_row:
                return self._of_sink(operand(0))
            case "tanh" if self._is_scores(op.results[0]) and (
                squashed := self._scores(op.results[0], layout)[0].squashed
            ):
                return Formula.of(squashed)
            case "select_n" if not (operand(1).terms or operand(-1).terms) and len(op.operands) == 3:
                return Formula()  # The gradient of a maximum goes to the first of its ties.
            case "select_n" if op.operands[0].dtype == np.bool_ and not self._depends_on_scores(op.operands[0]):
                view = view_of(self._index, op.operands[0], of_operand(op.operands[0], layout))
                return Formula.of(Test(view, False)) * operand(1) + Formula.of(Test(view, True)) * operand(-1)
            case "select_n" if self._is_sign_of_positive(op.operands[0], layout):
                return operand(-1)
            case "reduce_sum":
                return self._sum(op, layout)
            case "dot_general":
                return self._product(op, layout)
        return None

    def _of_sink(self, exponent: Formula) -> Formula | None:
        """Reads `exp(sink - shift)`, where the shift follows from the scores and the sink is a number or an array."""
        shift, sinks = Formula(), []
        for term, times in exponent.terms:
            match list(term):
                case []:
                    number = constant(np.float32(times))
                    sinks.append(Biasing(View(float(times), (), number), 1.0))
                case [(OfRow("array", View() as view), 1)] if not self._depends_on_scores(view.value):
                    sinks.append(Biasing(view, float(times)))
                case _:
                    shift += Formula.sum([(term, times)])
        makers = filter(None, map(self._index.producer, self._extent.layouts))
        softmax = next((op for op in makers if op.name == "exp"), None)
        if len(sinks) > 1 or not softmax or not shift.terms:
            return None
        scores, _ = self._scores(softmax.operands[0], self._extent.layouts[softmax.results[0]])
        sink = sinks[0] if sinks else Biasing(View(0.0, (), constant(np.float32(0))), 1.0)
        return Total(scores, sink).of_sink * shift.exponential()

    def _product(self, matmul: Op, layout: Layout) -> Formula | None:
        (ours, first), (theirs, second) = map(self.factors, matmul.operands, operand_layouts(matmul, layout))
        views = sorted([*first, *second], key=lambda view: has_axis(view.layout, KEY))
        if len(first) != 1 or len(second) != 1 or has_axis(views[0].layout, KEY):
            return None
        return Formula.of(Product(*views)) * ours * theirs

    def factors(self, value: Value, layout: Layout) -> tuple[Formula, list[View]]:
        """Reads an array of features as a product of arrays, and of a formula that is the same for all features."""
        op = self._index.producer(value)
        if not op or not self._depends_on_scores(value):
            number, view = _scaled_view(self._index, value, layout)
            return Formula.of(times=number), [view]
        if not has_axis(layout, FEATURE):
            return self.read(value, layout), []
        if (earlier := _unchanged_from(op, layout)) is not None:
            return self.factors(op.operands[0], earlier)
        if op.name == "neg":
            ours, first = self.factors(op.operands[0], layout)
            return Formula() - ours, first
        if op.name in ("mul", "div"):
            (ours, first), (theirs, second) = (self.factors(each, of_operand(each, layout)) for each in op.operands)
            if op.name == "mul" or (theirs.is_positive and not second):
                return ours * (theirs if op.name == "mul" else theirs.power(-1)), [*first, *second]
        return Formula.of(), [view_of(self._index, value, layout)]

    def _sum(self, op: Op, layout: Layout) -> Formula | None:
        (array,), dims = op.operands, sorted(op.params["axes"])
        sizes = [array.shape[dim] for dim in dims]
        axis = KEY if self._is_scores(array) or not self._extent.normalizations else FEATURE
        if has_axis(layout, KEY) or (axis == KEY and math.prod(sizes) != self._keys):
            return None
        summed, others = iter(whole(axis, sizes)), iter(layout)
        before = tuple(next(summed if dim in dims else others) for dim in range(array.rank))
        if axis == KEY:
            return self.read(array, before).summed_over_keys()
        outside, views = self.factors(array, before)
        for mixed, other in (views, views[::-1]) if len(views) == 2 else ():
            if mixed in self.mixtures:  # The sum over the features and that over the keys change places.
                weights, values = self.mixtures[mixed]
                return outside * (weights * Formula.of(Product(other, values))).summed_over_keys()
        return None

    def _is_floor_of_total(self, maximum: Op) -> bool:
        """Recognises `max(sum(exp(x - max(x))), c)` with `0 < c <= 1`, which acts only on rows that have no key."""
        total = self._source_of(maximum.operands[0])
        if not (total and total.name == "reduce_sum" and 0 < (self._number(maximum.operands[1]) or 0) <= 1):
            return False
        exponential = self._source_of(total.operands[0])
        shifted = exponential and exponential.name == "exp" and self._source_of(exponential.operands[0])
        top = shifted and shifted.name == "sub" and self._source_of(shifted.operands[1])
        while top and top.name == "max" and any((self._number(each) or 0) < -1e30 for each in top.operands):
            top = self._source_of(max(top.operands, key=self._depends_on_scores))
        return bool(shifted and top and top.name == "reduce_max" and top.operands[0] is shifted.operands[0])

    def _source_of(self, value: Value) -> Op | None:
        return self._index.producer(view_of(self._index, value, whole(KEY, value.shape)).value)

    def _is_sign_of_positive(self, test: Value, layout: Layout) -> bool:
        """Recognises the `total >= 0` in the gradient of the absolute value that JAX's log-sum-exp takes."""
        op = self._index.producer(test)
        if not op or op.name != "ge" or self._number(op.operands[1]) != 0:
            return False
        return self.read(op.operands[0], of_operand(op.operands[0], layout)).is_positive

    def _is_scores(self, value: Value) -> bool:
        return self._index.origin(value) in self._extent.layouts

    def _scores(self, value: Value, layout: Layout) -> tuple[Exponential, Formula]:
        """Reads the argument of an exponential as scores, plus a shift that is the same for all keys."""
        op = self._index.producer(value)
        assert op
        if op is self._extent.seed:
            if layout != self._extent.layouts[op.results[0]]:
                raise NotAttention("its softmax is not over the keys")
            (ours, q), (theirs, k) = map(partial(_scaled_view, self._index), op.operands, operand_layouts(op, layout))
            return Exponential(Product(k, q) if has_axis(q.layout, KEY) else Product(q, k), ours * theirs), Formula()
        if (earlier := _unchanged_from(op, layout)) is not None:
            scores, shift = self._scores(op.operands[0], earlier)
            if value.dtype.itemsize > op.operands[0].dtype.itemsize:  # XLA may leave out the rounding before this.
                steps = (step._replace(coarseness=1.0) if isinstance(step, Biasing) else step for step in scores.steps)
                scores = replace(scores, steps=tuple(steps))
            return scores if shift.terms else _scaled(scores, 1.0, value.dtype), shift
        sides = [side for side, operand in enumerate(op.operands) if self._is_scores(operand)]
        if len(sides) == 1 and (
            found := self._step(op, sides[0], layout, *self._scores(op.operands[sides[0]], layout))
        ):
            return found
        raise NotAttention(f'the "{op.name}" at {op.source} does more to its scores than scale, cap, bias or mask them')

    def _step(
        self, op: Op, side: int, layout: Layout, scores: Exponential, shift: Formula
    ) -> tuple[Exponential, Formula] | None:
        """Applies one elementwise operation to the scores, which are its operand number `side`."""
        is_bare = not (shift.terms or scores.steps or scores.squashed or scores.second)
        if op.name == "tanh" and is_bare:
            return Exponential(scores.product, squashed=Squashed(scores.product, scores.scale)), shift
        other = op.operands[-1 if side < len(op.operands) - 1 else side - 1]
        number, other_layout = self._number(other), of_operand(other, layout)
        if factor := constant_factor(self._index, op, side):
            dtype = np.float32 if shift.terms else op.results[0].dtype  # The shift has taken the large numbers out.
            return _scaled(scores, factor, dtype), shift * Formula.of(times=factor)
        if op.name in _SUMS and (op.name, side) != ("sub", 1):
            sign = -1 if op.name == "sub" else 1
            if not self._depends_on_scores(other):
                if shift.terms:
                    raise NotAttention("it adds a bias after subtracting the largest score, and so may overflow")
                added = self.read(other, other_layout) if is_bare and sign > 0 and self._is_inside(other) else Formula()
                second = next((atom for atom in added.atoms if isinstance(atom, Product)), None)
                if second and added.ratio_to(Formula.of(second)) == scores.scale:
                    return replace(scores, second=second), shift
                bias = Biasing(view_of(self._index, other, other_layout), sign)
                return _scaled(replace(scores, steps=(*scores.steps, bias)), 1.0, op.results[0].dtype), shift
            if not (added := self.read(other, other_layout)).is_of_row:
                raise NotAttention("its softmax is not over the keys")
            return scores, shift + added * Formula.of(times=sign)
        test = op.operands[0]
        if op.name == "select_n" and test.dtype == np.bool_ and number is not None and not shift.terms:
            if self._depends_on_scores(test):
                raise NotAttention("its mask depends on its scores")
            mask = Masking(Test(view_of(self._index, test, of_operand(test, layout)), side == 2), number)
            return replace(scores, steps=(*scores.steps, mask)), shift
        return None


def _unchanged_from(op: Op, layout: Layout) -> Layout | None:
    """Returns the operand's layout if an operation only moves, rounds or stores its elements."""
    return layout if keeps_numbers(op) else before_move(op, layout)


def _scaled(scores: Exponential, factor: float, dtype: DTypeLike) -> Exponential:
    """Multiplies scores, with the biases and the fills in them. A fill is rounded, and may overflow, as written."""
    coarseness = float(jnp.finfo(dtype).eps) / float(np.finfo(np.float32).eps)
    steps = (
        step._replace(fill=_rounded(step.fill * factor, dtype))
        if isinstance(step, Masking)
        else Biasing(step.view, step.factor * factor, max(step.coarseness, coarseness))
        for step in scores.steps
    )
    return replace(scores, scale=scores.scale * factor, steps=tuple(steps))
