"""Works out what is certain about arrays of integers and booleans, at a cost that does not depend on their sizes.

JAX writes `x[order // 2]` as a dozen operations, which round towards minus infinity and wrap negative indices. Bounds
show that none of those corrections applies, so that one division is left.
"""

import math
import operator
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import numpy as np

from meshcut.ir import Identity, Op, Value
from meshcut.passes.attention.index import Index
from meshcut.rules.ops.elementwise import MATERIALIZE

Bounds = tuple[int, int]

_SAME_ELEMENTS = ("convert_element_type", "reshape", "squeeze", MATERIALIZE)
_SOME_ELEMENTS = ("dynamic_slice", "reduce_max", "reduce_min", "rev", "slice", "split", "transpose", "unstack")
_ARITHMETIC: dict[str, Callable[[int, int], int]] = {
    **{name: getattr(operator, name) for name in ("add", "sub", "mul", "lt", "le", "gt", "ge")},
    "max": max,
    "min": min,
}
"""Each of these takes its extremes where both operands take theirs."""


class Digit(NamedTuple):
    """The array whose element number `i`, in row-major order, is `i // stride % base`."""

    stride: int
    base: int


class Known(NamedTuple):
    """What is certain about one array."""

    low: int
    high: int
    source: Value
    """The earliest value that has the same elements in the same order."""
    digit: Digit | None = None

    @property
    def constant(self) -> int | None:
        return self.low if self.low == self.high else None


def is_integer(value: Value) -> bool:
    return not value.type.is_key and value.dtype.kind in "biu"


def keeps_flat_order(op: Op) -> bool:
    """Returns whether an operation changes at most the shape and the type of its operand."""
    if op.name == "broadcast_in_dim":
        dims = list(op.params["broadcast_dimensions"])
        return op.results[0].type.size == op.operands[0].type.size and dims == sorted(dims)
    if op.name == "rev":
        return not op.params["dimensions"]
    is_transposing = op.name == "reshape" and op.params.get("dimensions") is not None
    return (op.name in _SAME_ELEMENTS and not is_transposing) or (isinstance(op, Identity) and len(op.operands) == 1)


def moves_whole_rows(op: Op) -> bool:
    """Returns whether an operation is `table[indices]`, or sets or adds to `table.at[indices]`."""
    if op.name not in ("gather", "scatter", "scatter-add"):
        return False
    table, indices = op.operands[:2]
    rows = op.results[0] if op.name == "gather" else op.operands[2]
    plain = (tuple(range(indices.rank - 1, rows.rank)), (0,), (0,), (), ())
    return tuple(op.params["dimension_numbers"]) == plain and rows.shape == (*indices.shape[:-1], *table.shape[1:])


class Integers:
    """Answers for a graph in which each of the `skipped` sorts returns its operands as they are."""

    def __init__(self, index: Index, skipped: Collection[Op], assumed: Mapping[Value, Known] | None = None):
        self.index, self._skipped, self._may_split_cases = index, skipped, assumed is None
        self._known = dict(assumed or {})
        self.opaque: set[Op] = set()
        """Operations that go on reading the sorts' true results, so that nothing can be said of their own."""

    def of(self, value: Value) -> Known:
        """Returns what is certain about an array of integers or booleans."""
        if (value := self.index.origin(value)) not in self._known:
            limits = np.iinfo(value.dtype) if value.dtype != np.bool_ else None
            anything = Known(int(limits.min), int(limits.max), value) if limits else Known(0, 1, value)
            found = self._derive(value) if value.type.size else None
            cannot_wrap = found and anything.low <= found.low and found.high <= anything.high
            self._known[value] = found if found and cannot_wrap else anything
        return self._known[value]

    def counts_up(self, value: Value) -> bool:
        """Returns whether an array is `arange(size)`, in some shape."""
        return is_integer(value) and self.of(value).digit == (1, value.type.size)

    def takes_each_row_once(self, op: Op) -> bool:
        """Returns whether a gather or a scatter names all the rows of its table, in order."""
        if not moves_whole_rows(op):
            return False
        return self.counts_up(op.operands[1]) and op.operands[1].type.size == op.operands[0].shape[0]

    def _derive(self, value: Value) -> Known | None:
        if value.constant is not None:
            return _of_constant(value)
        if (op := self.index.producer(value)) is None or op in self.opaque:
            return None
        if same := self._same_as(op, value):
            return self.of(same) if is_integer(same) else None
        bounds = self._bounds(op, value)
        return Known(*bounds, value, self._digit(op, value)) if bounds else None

    def _same_as(self, op: Op, value: Value) -> Value | None:
        """Returns an operand that has the same elements as a result, in the same order."""
        found = None
        if keeps_flat_order(op):
            found = op.operands[0]
        elif op.name == "sort" and (op in self._skipped or self.counts_up(op.operands[0])):
            found = op.operands[op.results.index(value)]
        elif op.name in ("gather", "scatter") and self.takes_each_row_once(op):
            found = op.operands[0 if op.name == "gather" else 2]
        elif op.name == "select_n" and (case := self.of(op.operands[0]).constant) is not None:
            found = dict(enumerate(op.operands[1:])).get(case)
        elif op.name in ("max", "min"):
            for lesser, greater in (op.operands, op.operands[::-1]):
                if self.of(lesser).high <= self.of(greater).low:
                    found = greater if op.name == "max" else lesser
        elif op.name == "clamp":
            low, middle, high = map(self.of, op.operands)
            found = op.operands[1] if low.high <= middle.low and middle.high <= high.low else None
        return found if found and found.type.size == value.type.size else None

    def _bounds(self, op: Op, value: Value) -> Bounds | None:
        if op.name == "iota":
            return 0, value.shape[op.params["dimension"]] - 1
        if op.name in ("argmax", "argmin"):
            return 0, op.operands[0].shape[op.params["axes"][0]] - 1
        if op.name == "top_k" and value is op.results[1]:
            return 0, op.operands[0].shape[op.params.get("axis", -1)] - 1
        if op.name == "sort":
            return self.of(op.operands[op.results.index(value)])[:2]
        if not all(map(is_integer, op.operands)):
            return None
        if op.name == "and" and self._never_holds(op):
            return 0, 0
        return _bounds_from(op, list(map(self.of, op.operands)))

    def _never_holds(self, op: Op) -> bool:
        """Returns whether a test of `sign(x)` and `x % k` is false both where x is zero and where it is positive."""
        tests = filter(None, map(self.index.producer, op.operands)) if self._may_split_cases else ()
        makers = (self.index.producer(operand) for test in tests for operand in test.operands)
        sign = next((each for each in makers if each and each.name == "sign" and is_integer(each.operands[0])), None)
        if sign is None or (known := self.of(x := self.index.origin(sign.operands[0]))).low or not known.high:
            return False
        # Each element must depend on one element of x alone, or the two cases could mix.
        if not self._is_elementwise_in(op.results[0], x):
            return False
        cases = (Known(0, 0, x), Known(1, known.high, x))
        return all(Integers(self.index, self._skipped, {x: case}).of(op.results[0]).constant == 0 for case in cases)

    def _is_elementwise_in(self, value: Value, x: Value) -> bool:
        if self.index.origin(value) is x or (is_integer(value) and not value.rank and self._is_fixed(value)):
            return True
        op = self.index.producer(value)
        is_plain = op is not None and op.name in ("and", "ne", "rem", "sign") and value.shape == x.shape
        return bool(op and is_plain and all(self._is_elementwise_in(operand, x) for operand in op.operands))

    def _is_fixed(self, value: Value) -> bool:
        return self.of(value).constant is not None

    def _digit(self, op: Op, value: Value) -> Digit | None:
        if op.name == "iota":
            return _along(value, op.params["dimension"])
        if op.name == "broadcast_in_dim" and self.counts_up(x := op.operands[0]) and x.type.size in x.shape:
            dim = op.params["broadcast_dimensions"][x.shape.index(x.type.size)]
            return _along(value, dim) if x.type.size > 1 else None
        if op.name in ("div", "rem"):
            digit, divisor = self.of(op.operands[0]).digit, self.of(op.operands[1]).constant or 0
            if digit and divisor > 0 and digit.base % divisor == 0 and op.operands[0].shape == value.shape:
                quotient = Digit(digit.stride * divisor, digit.base // divisor)
                return quotient if op.name == "div" else Digit(digit.stride, divisor)
        return None


def _along(value: Value, dim: int) -> Digit:
    return Digit(math.prod(value.shape[dim + 1 :]), value.shape[dim])


def _of_constant(value: Value) -> Known:
    flat = np.ravel(value.constant)
    low, high = int(flat.min()), int(flat.max())
    digit = Digit(max(int(np.argmax(flat == 1)), 1), high + 1)
    fits = low == 0 and flat.size % (digit.stride * digit.base) == 0
    is_digit = fits and (flat.reshape(-1, digit.base, digit.stride) == np.arange(digit.base)[:, None]).all()
    return Known(low, high, value, digit if is_digit else None)


def _bounds_from(op: Op, operands: list[Known]) -> Bounds | None:
    """Returns the bounds of a result as if its type had no limits."""
    if op.name in (*_SOME_ELEMENTS, "broadcast_in_dim") or (op.name == "gather" and _stays_inside(op, operands[1])):
        return operands[0][:2]
    if op.name in ("concatenate", "select_n"):
        cases = operands[op.name == "select_n" :]
        return min(each.low for each in cases), max(each.high for each in cases)
    if op.name == "cumsum":
        count = op.operands[0].shape[op.params["axis"]]
        return min(operands[0].low * count, operands[0].low), max(operands[0].high * count, operands[0].high)
    if op.name == "sign":
        return max(min(operands[0].low, 1), -1), max(min(operands[0].high, 1), -1)
    if op.name == "not" and op.results[0].dtype == np.bool_:
        return 1 - operands[0].high, 1 - operands[0].low
    return _bounds_of_pair(op, *operands) if len(operands) == 2 else None


def _bounds_of_pair(op: Op, a: Known, b: Known) -> Bounds | None:
    name = {"and": "min", "or": "max"}.get(op.name, op.name) if op.results[0].dtype == np.bool_ else op.name
    if name in _ARITHMETIC:
        corners = [int(_ARITHMETIC[name](one, other)) for one in a[:2] for other in b[:2]]
        return min(corners), max(corners)
    if name in ("eq", "ne"):
        are_one = a.source is b.source and op.operands[0].shape == op.operands[1].shape
        are_equal, differ = are_one or a.low == a.high == b.low == b.high, a.high < b.low or b.high < a.low
        return (int(are_equal), int(not differ)) if name == "eq" else (int(differ), int(not are_equal))
    if name in ("div", "rem") and a.low >= 0 and b.low > 0:
        return (a.low // b.high, a.high // b.low) if name == "div" else (0, min(a.high, b.high - 1))
    if name in ("div", "rem") and b.low > 0:
        return (a.low, max(a.high, 0)) if name == "div" else (1 - b.high, b.high - 1)
    return None


def _stays_inside(gather: Op, indices: Known) -> bool:
    shape, sizes = gather.operands[0].shape, gather.params["slice_sizes"]
    dims = gather.params["dimension_numbers"].start_index_map
    return indices.low >= 0 and all(indices.high + sizes[dim] <= shape[dim] for dim in dims)
