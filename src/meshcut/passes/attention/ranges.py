"""Reads one test of a mask as a band or a range (rules/attention/operation.py), which need no array of all the pairs.

The test is taken apart into terms that vary with the query or with the key, but not with both. So `i - j < 128` and
`j > i - 128` are the same band, and `document[i] == document[j]` is a range whose bounds come from the batch.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from meshcut.ir import Op, Value
from meshcut.ir.build import constant
from meshcut.passes.attention.algebra import Test
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.integers import Integers, is_integer
from meshcut.passes.attention.layouts import Digit, View, digits_of, of_operand, view_of
from meshcut.passes.attention.matching import Axes
from meshcut.passes.attention.sampling import static_array
from meshcut.rules.attention.operation import Band

Terms = Sequence[tuple[int, View]]
"""A sum of arrays, each with a sign."""

_LIMITS = {"eq": (0, 0), "ge": (0, np.inf), "gt": (1, np.inf), "le": (-np.inf, 0), "lt": (-np.inf, -1)}
"""The values of the whole number `a - b` for which each comparison of `a` with `b` holds."""
_OPPOSITES = {"ne": "eq", "ge": "lt", "gt": "le", "le": "gt", "lt": "ge"}
_EXACT_IN_FLOAT32 = 1 << 22


class Between(NamedTuple):
    """The test `lowest <= position - sum(base) <= highest`. An absent position is 0. A limit may be infinite."""

    position: View | None
    base: Terms
    lowest: float
    highest: float
    unless: tuple[Test, ...] = ()
    """As in `Test`."""


class RangeReader:
    """Reads the tests of one attention."""

    def __init__(self, index: Index, axes: Axes):
        self._index, self._queries, self._keys = index, axes.queries, axes.keys
        self._integers = Integers(index, ())

    def read(self, test: Test) -> Band | Between | Test:
        """Returns the simplest description of a test, which may be the test itself."""
        if test.unless:
            found = self.read(replace(test, unless=()))
            found = self._as_between(found) if isinstance(found, Band) else found
            return test if isinstance(found, Test) else found._replace(unless=test.unless)
        view, wanted = self._unbroadcast(test.view), int(test.holds)
        if not view.has(self._queries):
            return Between(view, (), wanted, wanted)
        if not view.has(self._keys):
            return Between(None, [(1, view)], -wanted, -wanted)
        return self._comparison(test) or self._known_band(test) or test

    def _as_between(self, band: Band) -> Between:
        def counting(digit: Digit) -> View:
            return View(("iota", np.dtype(np.int32)), ((digit,),), constant(np.arange(digit.size, dtype=np.int32)))

        return Between(counting(self._keys), [(1, counting(self._queries))], *band)

    def allows_diagonal(self, found: Band | Between | Test) -> bool:
        """Returns whether it is certain that each query may see the key at its own position."""
        if isinstance(found, Test) or self._queries.size != self._keys.size or not found.lowest <= 0 <= found.highest:
            return False
        if isinstance(found, Band):
            return True
        if found.position is None:
            return False
        dims = (tuple(self._queries if each == self._keys else each for each in dim) for dim in found.position.layout)
        return list(found.base) == [(1, View(found.position.identity, tuple(dims), found.position.value))]

    def as_if_counting(self, found: Band | Between | Test) -> Band | Between | Test:
        """Returns the band that an ordering of positions from the batch would be if they counted up, for its price."""
        if not (isinstance(found, Between) and found.lowest < found.highest and self.allows_diagonal(found)):
            return found
        is_known = found.unless or not found.position or static_array(self._index, found.position.value) is not None
        return found if is_known else self._band(found.lowest, found.highest)

    def _operands(self, op: Op, view: View) -> list[View]:
        return [view_of(self._index, operand, of_operand(operand, view.layout)) for operand in op.operands]

    def _unbroadcast(self, view: View) -> View:
        """Turns `broadcast(padding) != 0` into `padding != 0`, by adding that operation where the padding is made."""
        op = self._index.producer(view.value) if view.has(self._queries) and view.has(self._keys) else None
        if not op or op.name not in (*_LIMITS, "ne", "convert_element_type"):
            return view
        array, *others = self._operands(op, view)
        numbers = [static_array(self._index, each.value) if each.value.type.size == 1 else None for each in others]
        scalars = [constant(number.reshape(()).astype(array.dtype)) for number in numbers if number is not None]
        has_pairs = array.has(self._queries) and array.has(self._keys)
        is_widened = array.dtype != op.operands[0].dtype
        if has_pairs or is_widened or len(scalars) < len(others) or array.value not in self._index.home:
            return view
        result = Value(array.value.type._replace(dtype=view.dtype))
        self._index.add(
            self._index.home[array.value],
            [replace(op, operands=[array.value, *scalars], results=[result], origin=object())],
        )
        return View(result, array.layout, result)

    def _comparison(self, test: Test) -> Band | Between | None:
        op = self._index.producer(test.view.value)
        if not op or (name := op.name if test.holds else _OPPOSITES.get(op.name, "")) not in _LIMITS:
            return None
        (first, second), (lowest, highest) = self._operands(op, test.view), _LIMITS[name]
        inner = self._index.producer(first.value)
        if inner and inner.name == "abs" and lowest == -np.inf and (line := self._line([(1, second)], None)):
            reach = line[1] + highest
            terms, lowest, highest = self._terms(1, *self._operands(inner, first)), -reach, reach
        else:
            terms = [*self._terms(1, first), *self._terms(-1, second)]

        by_key = [term for term in terms if term[1].has(self._keys)]
        numbers = [term for term in terms if self._line([term], None)]
        by_query = [term for term in terms if term not in by_key and term not in numbers]
        if any(view.has(self._queries) for _, view in by_key):
            return None
        _, offset = self._line(numbers, None) or (0, 0)
        keys, queries = self._line(by_key, self._keys), self._line(by_query, self._queries)
        if keys and queries and keys[0] * queries[0] == -1:
            limits = sorted(keys[0] * (limit - offset - keys[1] - queries[1]) for limit in (lowest, highest))
            return self._band(*limits) if lowest <= highest else None
        if len(by_key) == 1 and lowest <= highest and all(self._is_below(2**31, x.value) for _, x in by_key + by_query):
            ((sign, position),) = by_key
            lowest, highest = sorted(sign * (limit - offset) for limit in (lowest, highest))
            return Between(position, [(-sign * each, view) for each, view in by_query], lowest, highest)
        return None

    def _terms(self, sign: int, view: View) -> Terms:
        """Takes apart a sum that varies with the query and the key, or a shift in 64 bits, if it cannot wrap."""
        op, dtype = self._index.producer(view.value), view.value.dtype
        if not op or dtype.kind not in "if" or dtype.itemsize < 4:
            return [(sign, view)]
        is_exact_cast = op.name == "convert_element_type" and np.can_cast(op.operands[0].dtype, dtype)
        signs = (1,) if is_exact_cast else {"add": (1, 1), "sub": (1, -1), "neg": (-1,)}.get(op.name)
        is_shift = dtype == np.int64 and any(each.type.size == 1 for each in op.operands)
        if not signs or not (is_shift or (view.has(self._queries) and view.has(self._keys))):
            return [(sign, view)]
        parts = zip(signs, self._operands(op, view), strict=True)
        terms = [term for each, operand in parts for term in self._terms(sign * each, operand)]
        fits = partial(self._is_below, 2**31) if dtype == np.int64 else self._is_small
        return terms if all(fits(term.value) for _, term in terms) else [(sign, view)]

    def _is_below(self, size: int, value: Value) -> bool:
        """Returns whether an array is certain to hold whole numbers from `-size` to `size - 1`."""
        if not is_integer(value):
            return False
        known = self._integers.of(value)
        return (-size <= known.low and known.high < size) or (value.dtype.itemsize > 4 and self._is_known_small(value))

    def _is_small(self, value: Value) -> bool:
        return self._is_below(_EXACT_IN_FLOAT32, value) or self._is_known_small(value)

    def _is_known_small(self, value: Value) -> bool:
        array = static_array(self._index, value)
        return array is not None and bool((abs(array.astype(np.float64)) < _EXACT_IN_FLOAT32).all())

    def _line(self, terms: Terms, along: Digit | None) -> tuple[int, int] | None:
        """Returns the slope and the first value of a sum of known whole numbers, if it is linear in one digit."""
        total = np.zeros(along.size if along else 2)
        for sign, view in terms:
            is_along = digits_of(view.layout) in ([], [along])
            if (array := static_array(self._index, view.value) if is_along else None) is None:
                return None
            numbers = array.astype(np.float64).ravel()
            if not (abs(numbers) < _EXACT_IN_FLOAT32).all() or (numbers % 1).any():
                return None
            total += sign * numbers
        slopes = np.unique(np.diff(total))
        return (int(slopes[0]), int(total[0])) if len(slopes) == 1 else None

    def _known_band(self, test: Test) -> Band | None:
        """Looks at every element of a mask that is known when compiling, however it was made."""
        digits = digits_of(test.view.layout)
        if set(digits) != {self._queries, self._keys} or (array := static_array(self._index, test.view.value)) is None:
            return None
        allowed = array.reshape([digit.size for digit in digits]) == test.holds
        allowed = allowed if digits[0] == self._queries else allowed.T
        offsets = np.flatnonzero(np.concatenate([allowed[:0:-1, 0], allowed[0]])) + 1 - self._queries.size
        is_band = offsets.size and (np.diff(offsets) == 1).all() and (allowed[1:, 1:] == allowed[:-1, :-1]).all()
        return self._band(offsets[0], offsets[-1]) if is_band else None

    def _band(self, lowest: float, highest: float) -> Band:
        return Band(int(max(lowest, 1 - self._queries.size)), int(min(highest, self._keys.size - 1)))
