"""Reads what the arrays in an extent compute, as formulas of algebra.py.

An operation that is not understood becomes an atom of its own. It then spoils the match, unless it cancels.
"""

import math
from dataclasses import replace

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.algebra import Biasing, Exponential, Formula, Masking, OfRow, Product, Test
from meshcut.passes.attention.extent import Extent
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import (
    KEY,
    Layout,
    NotAttention,
    before_move,
    digits_of,
    factors_of,
    has_axis,
    is_float_cast,
    of_operand,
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
        return None if number is None else _rounded(number, scalar)
    array = static_array(index, scalar) if scalar.type.size == 1 else None
    return None if array is None or array.dtype.kind == "c" else float(array.item())


def _rounded(number: float, value: Value) -> float:
    with np.errstate(over="ignore"):
        return float(np.asarray(number).astype(value.dtype))


class Reader:
    """Reads the arrays of one extent."""

    def __init__(self, index: Index, extent: Extent):
        self._index, self._extent = index, extent
        scores = digits_of(extent.layouts[extent.seed.results[0]])
        self._keys = math.prod(digit.size for digit in scores if digit.axis == KEY)
        self._formulas: dict[tuple[Value, Layout], Formula] = {}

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
            case "div" if not operand(0).terms:  # The gradient of a maximum is divided among its ties.
                return Formula()
            case "div" if operand(1).is_positive:
                return operand(0) * operand(1).power(-1)
            case "integer_pow" | "abs" if operand(0).is_positive:
                return operand(0).power(op.params.get("y", 1))
            case "log" if operand(0).is_positive and operand(0).is_of_row:
                return Formula.of(OfRow("log", operand(0)))
            case "max" if operand(0).is_positive and operand(0).is_of_row and self._is_floor_of_total(op):
                return operand(0)
            case "exp" if self._is_scores(op.operands[0]):
                exponential, shift = self._scores(op.operands[0], layout)
                if not shift.terms:
                    raise NotAttention("its softmax does not subtract the largest score, and so may overflow")
                return Formula.of(exponential) * shift.exponential()
            case "select_n" if op.operands[0].dtype == np.bool_ and not self._depends_on_scores(op.operands[0]):
                view = view_of(self._index, op.operands[0], of_operand(op.operands[0], layout))
                return Formula.of(Test(view, False)) * operand(1) + Formula.of(Test(view, True)) * operand(-1)
            case "select_n" if self._is_sign_of_positive(op.operands[0], layout):
                return operand(-1)
            case "reduce_sum":
                return self._sum(op, layout)
            case "dot_general":
                first, second = sorted(factors_of(self._index, op, layout), key=lambda x: has_axis(x.layout, KEY))
                return None if has_axis(first.layout, KEY) else Formula.of(Product(first, second))
        return None

    def _sum(self, op: Op, layout: Layout) -> Formula | None:
        (array,), dims = op.operands, sorted(op.params["axes"])
        sizes = [array.shape[dim] for dim in dims]
        if math.prod(sizes) != self._keys or has_axis(layout, KEY):
            return None
        keys, others = iter(whole(KEY, sizes)), iter(layout)
        before = tuple(next(keys if dim in dims else others) for dim in range(array.rank))
        return self.read(array, before).summed_over_keys()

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
            q, k = sorted(factors_of(self._index, op, layout), key=lambda view: has_axis(view.layout, KEY))
            if layout != self._extent.layouts[op.results[0]]:
                raise NotAttention("its softmax is not over the keys")
            return Exponential(Product(q, k)), Formula()
        if (earlier := _unchanged_from(op, layout)) is not None:
            scores, shift = self._scores(op.operands[0], earlier)
            return _scaled(scores, 1.0, value), shift
        sides = [side for side, operand in enumerate(op.operands) if self._is_scores(operand)]
        if len(sides) == 1 and (
            found := self._step(op, sides[0], layout, *self._scores(op.operands[sides[0]], layout))
        ):
            return found
        raise NotAttention(f'the "{op.name}" at {op.source} does more to its scores than scale, bias or mask them')

    def _step(
        self, op: Op, side: int, layout: Layout, scores: Exponential, shift: Formula
    ) -> tuple[Exponential, Formula] | None:
        """Applies one elementwise operation to the scores, which are its operand number `side`."""
        other = op.operands[-1 if side < len(op.operands) - 1 else side - 1]
        number, other_layout = self._number(other), of_operand(other, layout)
        if op.name in ("mul", "div") and (op.name, side) != ("div", 1) and number and math.isfinite(number):
            factor = number if op.name == "mul" else 1 / number
            return _scaled(scores, factor, op.results[0]), shift * Formula.of(times=factor)
        if op.name in _SUMS and (op.name, side) != ("sub", 1):
            sign = -1 if op.name == "sub" else 1
            if not self._depends_on_scores(other):
                bias = Biasing(view_of(self._index, other, other_layout), sign)
                return replace(scores, steps=(*scores.steps, bias)), shift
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
    return layout if is_float_cast(op) or op.name in ("constrain", "materialize") else before_move(op, layout)


def _scaled(scores: Exponential, factor: float, result: Value) -> Exponential:
    """Multiplies scores, with the biases and the fills in them. A fill is rounded, and may overflow, as written."""
    steps = (
        step._replace(fill=_rounded(step.fill * factor, result))
        if isinstance(step, Masking)
        else step._replace(factor=step.factor * factor)
        for step in scores.steps
    )
    return Exponential(scores.product, scores.scale * factor, tuple(steps))
