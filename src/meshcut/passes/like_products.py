"""Finds the products that cancel in a sum or a difference wherever two parts of an array tie.

`t[1:] * m[1:] - t[:-1] * m[:-1]` is 0 for equal neighbours, unless a fused multiply-add leaves one product unrounded.
Two products are *alike* if each factor of either has a match in the other. A rotation by `cos(a)` and `sin(a)` has
none, and nor has a blend such as `0.7 * x + 0.3 * roll(x, 1)`.
"""

from collections import defaultdict
from collections.abc import Hashable
from functools import cached_property

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.copies import number_values
from meshcut.passes.float_flow import FloatFlow
from meshcut.rules.rounding import is_elementwise, is_float, is_product, name_of, only_moves

_KEEP_MAGNITUDES = ("broadcast_in_dim", "convert_element_type", "neg", "reshape", "squeeze")
_DEEPEST_FACTOR = 4
"""How many steps of a function, such as the root in `t[1:] * sqrt(m[1:])`, are compared."""


def find_like_products(flow: FloatFlow) -> set[Value]:
    """Returns the rounded products that are added to, or subtracted from, one that is alike."""
    return _Products(flow).alike()


class _Products:
    def __init__(self, flow: FloatFlow):
        self.flow = flow
        self._arrays: dict[Value, set[Hashable]] = {}

    def alike(self) -> set[Value]:
        found, squares = set[Value](), list[Value]()
        compared = defaultdict[tuple[Value, str], set[Value]](set)
        for op in self.flow.nests:
            if (name := name_of(op)) not in ("add", "sub") or not is_float(op.results[0]):
                continue
            if name == "add" and all(map(self._is_real_square, op.operands)):
                squares += filter(self.flow.is_rounded, op.operands)
                continue
            first, second = map(self._products_in, op.operands)
            for one in first:
                others = second - compared[one, name]
                compared[one, name] |= others
                for other in others - found if one in found else others:
                    if self._are_alike(one, other, is_difference=name == "sub"):
                        found |= {one, other}
        # `x * x + y * y` must be rounded like `x * x2 + y * y2`, which it equals at a tie.
        arrays = {array for each in found for array in self._arrays_in(each)}
        return found | {each for each in squares if arrays and not arrays.isdisjoint(self._arrays_in(each))}

    def _arrays_in(self, product: Value) -> set[Hashable]:
        factors = map(self._bare, self.flow.producers[product].operands)
        return {array for factor in factors for array in self._arrays_behind(factor)}

    def _is_real_square(self, value: Value) -> bool:
        """A sum of these, such as a squared distance, cannot cancel."""
        if not (op := self.flow.producers.get(value)) or value.dtype.kind == "c":
            return False
        is_power = name_of(op) == "square" or (op.name == "integer_pow" and op.params["y"] == 2)
        return is_power or (name_of(op) == "mul" and op.operands[0] is op.operands[1])

    def _products_in(self, value: Value) -> set[Value]:
        rounded = filter(self.flow.is_rounded, self._rearranged_by(value))
        return {each for each in rounded if is_product(self.flow.producers[each])}

    def _are_alike(self, one: Value, other: Value, is_difference: bool) -> bool:
        first, second = ({*map(self._bare, self.flow.producers[each].operands)} for each in (one, other))
        if is_difference and any(each.rank for each in first):  # Unlike a blend's, these scalars are likely equal.
            first, second = ({each for each in factors if each.rank} for factors in (first, second))
        matches = [(a, b) for a in first for b in second if self._match(a, b, _DEEPEST_FACTOR)]
        return {a for a, _ in matches} == first and {b for _, b in matches} == second

    def _match(self, first: Value, second: Value, depth: int) -> bool:
        """Returns whether two factors are parts of one array, one function of such parts, or like constants."""
        if all(each.constant is not None and not each.type.is_key for each in (first, second)):
            return first is second or _share_a_magnitude(np.asarray(first.constant), np.asarray(second.constant))
        if not self._arrays_behind(first).isdisjoint(self._arrays_behind(second)):
            return True
        one, other = map(self.flow.producers.get, (first, second))
        if not (depth and one and other and is_elementwise(one) and name_of(one) == name_of(other)):
            return False
        pairs = zip(one.operands, other.operands, strict=False)
        return all(self._match(self._bare(a), self._bare(b), depth - 1) for a, b in pairs)

    def _bare(self, value: Value) -> Value:
        """Returns a factor as it was before it was broadcast, converted, negated or passed into a region."""
        while True:
            if (op := self.flow.producers.get(value)) and name_of(op) in _KEEP_MAGNITUDES:
                value = op.operands[0]
            elif len(sources := self.flow.links.get(value, [])) == 1 and value not in self.flow.updates:
                value = sources[0]
            else:
                return value

    def _arrays_behind(self, value: Value) -> set[Hashable]:
        """Unlike `views_of`, this counts constants and whole numbers, whose products are rounded too."""
        if value not in self._arrays:
            found = [each for each in self._rearranged_by(value) if not _is_literal(self._bare(each))]
            origins = (op.origin for op in map(self.flow.producers.get, found) if op and op.origin is not None)
            self._arrays[value] = {*(self._numbers.get(each, each) for each in found), *((each,) for each in origins)}
        return self._arrays[value]

    @cached_property
    def _numbers(self) -> dict[Value, int]:
        """What the user wrote twice is the same array."""
        return number_values(self.flow.graph)

    def _rearranged_by(self, value: Value) -> set[Value]:
        """Returns a value and those whose elements it holds, perhaps with another sign or from an earlier trip."""
        flow, found, waiting = self.flow, set[Value](), [value]
        while waiting:
            if (value := waiting.pop()) in found:
                continue
            found.add(value)
            if op := flow.producers.get(value):
                waiting += _moved_operands(op)
            else:
                waiting += [*flow.links.get(value, ()), flow.updates.get(value, value)]
        return found


def _is_literal(value: Value) -> bool:
    return value.constant is not None and not value.rank


def _moved_operands(op: Op) -> list[Value]:
    """Returns the operands whose elements an operation copies or negates, and not its indices or conditions."""
    if not (only_moves(op) or name_of(op) == "neg"):
        return []
    if name_of(op) in ("dynamic_slice", "gather", "read_row") or len(op.operands) == 1:
        return op.operands[:1]
    return [each for each in op.operands if is_float(each) or each.dtype == op.results[0].dtype]


def _share_a_magnitude(first: np.ndarray, second: np.ndarray) -> bool:
    """Returns whether two constants are equal somewhere but for their signs. Zeros make no rounded products."""
    if first.shape != second.shape:
        return bool(first.ndim and second.ndim)
    return bool(np.any((np.abs(first) == np.abs(second)) & (first != 0)))
