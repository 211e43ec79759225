"""Computes a few elements of any array in a graph with NumPy, by following each back through the operations.

The cost does not depend on the arrays' sizes, since a sum runs over only a sample of its positions. What is computed is
thus a miniature of the program, in which those are the only positions.
"""

import math
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np

from meshcut.ir import Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import is_float_cast
from meshcut.rules.rounding import is_float

Indices = Sequence[np.ndarray]
"""One array of positions for each dimension. They broadcast against each other."""

MOST_STATIC_ELEMENTS = 1 << 26
MOST_DEPTH = 120
SAMPLES = 1 << 14

ELEMENTWISE: dict[str, Callable[..., Any]] = {
    **dict.fromkeys(["constrain", "convert_element_type", "materialize"], lambda x: x),
    **dict.fromkeys(["add", "add_any"], np.add),
    "sub": np.subtract,
    "mul": np.multiply,
    "div": lambda a, b: (a - np.fmod(a, b)) // b if a.dtype.kind in "iu" else a / b,
    "rem": np.fmod,
    "pow": np.power,
    "neg": np.negative,
    "abs": np.abs,
    "sign": np.sign,
    "max": np.maximum,
    "min": np.minimum,
    "exp": lambda x: np.exp(np.where(x > 89, np.inf, np.where(x < -104, -np.inf, x))),  # It has float32's range.
    "log": np.log,
    "tanh": np.tanh,
    "sqrt": np.sqrt,
    "rsqrt": lambda x: 1 / np.sqrt(x),
    "square": np.square,
    "one_minus_square": lambda x: 1 - x * x,
    "is_finite": np.isfinite,
    "eq": np.equal,
    "ne": np.not_equal,
    "lt": np.less,
    "le": np.less_equal,
    "gt": np.greater,
    "ge": np.greater_equal,
    "and": np.bitwise_and,
    "or": np.bitwise_or,
    "xor": np.bitwise_xor,
    "not": np.invert,
    "select_n": lambda which, *cases: np.choose(which.astype(int), cases, mode="clip"),
    "integer_pow": np.power,
}
_REDUCTIONS: dict[str, Callable[..., Any]] = {"reduce_sum": np.sum, "reduce_max": np.max}


class Unknown(Exception):
    """An element depends on something that is not known when compiling."""


def apply(op: Op, *operands: np.ndarray) -> np.ndarray:
    """Applies an elementwise operation, and rounds as the program would. Only what is float64 already stays so."""
    is_wide = is_float(op.results[0]) and any(each.dtype == np.float64 for each in operands)
    wide = [each.astype(np.float64) if is_float(each) else each for each in operands]
    with np.errstate(all="ignore"):
        result = ELEMENTWISE[op.name](*wide, *([op.params["y"]] if op.name == "integer_pow" else []))
        return np.asarray(result).astype(np.float64 if is_wide else op.results[0].dtype)


class Sampler:
    """Evaluates what follows from constants and iotas alone. A subclass may supply other arrays, and sums."""

    def __init__(self, index: Index):
        self.index = index
        self._known: dict[Hashable, np.ndarray] = {}
        self._depth = 0

    def given(self, value: Value, at: Indices) -> np.ndarray | None:
        """Returns elements that are to be taken as they are, or None if they are to be computed."""
        return None

    def other(self, value: Value, at: Indices) -> np.ndarray:
        """Returns elements of an argument, or of the result of an operation that this class does not know."""
        raise Unknown

    def positions(self, size: int) -> np.ndarray:
        """Returns the positions over which a sum along a dimension of this size runs."""
        raise Unknown

    def elements(self, value: Value, at: Indices) -> np.ndarray:
        """Returns some elements of an array, in a shape that broadcasts to that of the indices."""
        value = self.index.origin(value)
        at = [each if size > 1 else np.zeros((), int) for each, size in zip(at, value.shape, strict=False)]
        key = value, *((each.shape, each.tobytes()) for each in at)
        if key not in self._known:
            self._depth += 1
            try:
                given = self.given(value, at)
                self._known[key] = np.asarray(self._computed(value, at) if given is None else given)
            finally:
                self._depth -= 1
        return self._known[key]

    def new_axes(self, sizes: Sequence[int], at: Indices) -> list[np.ndarray]:
        """Returns indices for dimensions that are summed over. Each runs along a new axis before those of `at`."""
        used = max((each.ndim for each in at), default=0)
        return [self.positions(size).reshape(-1, *[1] * (used + number)) for number, size in enumerate(sizes)]

    def _computed(self, value: Value, at: Indices) -> Any:
        if value.constant is not None and not value.type.is_key:
            return value.constant[tuple(at)]
        if (op := self.index.producer(value)) is None or self._depth > MOST_DEPTH:
            return self.other(value, at)
        if op.name in ELEMENTWISE:
            return apply(op, *[self.elements(operand, at) for operand in op.operands])
        if is_float_cast(op):
            return self.elements(op.operands[0], at)
        if op.name == "iota":
            return at[op.params["dimension"]].astype(value.dtype)
        if (earlier := _indices_before(op, at)) is not None:
            return self.elements(op.operands[0], earlier)
        if op.name == "concatenate":
            return self._joined(op, at)
        if op.name in _REDUCTIONS and is_float(value):
            dims = op.params["axes"]
            summed = self.new_axes([op.operands[0].shape[dim] for dim in dims], at)
            elements = self.elements(op.operands[0], _placed(dict(zip(dims, summed, strict=True)), at))
            return reduced(elements, summed, _REDUCTIONS[op.name])
        return self._matmul(op, at) if op.name == "dot_general" else self.other(value, at)

    def _joined(self, op: Op, at: Indices) -> np.ndarray:
        dim, start, joined = op.params["dimension"], 0, np.zeros((), op.results[0].dtype)
        for part in (each for each in op.operands if each.shape[dim]):
            inside = [*at[:dim], np.clip(at[dim] - start, 0, part.shape[dim] - 1), *at[dim + 1 :]]
            joined = np.where(at[dim] >= start, self.elements(part, inside), joined)
            start += part.shape[dim]
        return joined

    def _matmul(self, op: Op, at: Indices) -> np.ndarray:
        contracted, batch = op.params["dimension_numbers"]
        summed = self.new_axes([op.operands[0].shape[dim] for dim in contracted[0]], at)
        shared, free, product = [*at[: len(batch[0])], *summed], list(at[len(batch[0]) :]), np.ones(())
        for side, operand in enumerate(op.operands):
            own = [free.pop(0) for _ in range(operand.rank - len(shared))]
            fixed = dict(zip((*batch[side], *contracted[side]), shared, strict=True))
            product = product * self.elements(operand, _placed(fixed, own)).astype(np.float64)
        return reduced(product, summed)


class EvenSampler(Sampler):
    """Evaluates known arrays at evenly spread `places` of a shape, in evenly spread trips of the scans around it."""

    def __init__(self, index: Index, trips: int, shape: Sequence[int]):
        super().__init__(index)
        self._trip, *self.places = _spread((trips, *shape))

    def other(self, value: Value, at: Indices) -> np.ndarray:
        stack = self.index.stack_of_row(value)
        return self.elements(stack, [self._trip % stack.shape[0], *at]) if stack else super().other(value, at)


def _spread(shape: tuple[int, ...]) -> list[np.ndarray]:
    """Returns all the places of a small array, or else those of Roberts' sequence, which has a low discrepancy."""
    if math.prod(shape) <= SAMPLES:
        return [each.ravel() for each in np.indices(shape)]
    root = 2.0
    for _ in range(64):
        root = (1 + root) ** (1 / (len(shape) + 1))
    steps = np.arange(SAMPLES)
    return [((0.5 + steps / root ** (dim + 1)) % 1 * size).astype(int) for dim, size in enumerate(shape)]


def reduced(elements: np.ndarray, summed: Indices, reduce: Callable[..., Any] = np.sum) -> np.ndarray:
    """Reduces elements along the axes that `Sampler.new_axes` added."""
    full = np.broadcast_to(elements, np.broadcast_shapes(elements.shape, *(each.shape for each in summed)))
    return np.asarray(reduce(full.astype(np.float64), axis=tuple(range(len(summed)))))


def static_array(index: Index, value: Value, most: float = math.inf) -> np.ndarray | None:
    """Returns up to `most` positions of each dimension of an array, if it is known when compiling and not huge."""
    shape = [int(min(size, most)) for size in value.shape]
    if math.prod(shape) > MOST_STATIC_ELEMENTS:
        return None
    try:
        Sampler(index).elements(value, [np.zeros((), int)] * value.rank)  # One element is enough to find it unknown.
        return np.broadcast_to(Sampler(index).elements(value, np.indices(shape, sparse=True)), shape)
    except Unknown:
        return None


def _placed(fixed: dict[int, np.ndarray], rest: Indices) -> list[np.ndarray]:
    others = iter(rest)
    return [fixed[dim] if dim in fixed else next(others) for dim in range(len(fixed) + len(rest))]


def _indices_before(op: Op, at: Indices) -> Indices | None:
    """Returns where in its operand an operation finds these elements, or None if it does more than move them."""
    match op.name:
        case "broadcast_in_dim":
            return [at[dim] for dim in op.params["broadcast_dimensions"]]
        case "transpose":
            return _placed(dict(zip(op.params["permutation"], at, strict=True)), ())
        case "pad" if not np.any(op.params["padding_config"]):
            return at
        case "slice":
            parts = zip(at, op.params["start_indices"], op.params["strides"] or [1] * len(at), strict=True)
            return [np.asarray(start + stride * each) for each, start, stride in parts]
        case "reshape" | "squeeze" if op.name == "squeeze" or op.params["dimensions"] is None:
            return _unflattened(at, op.results[0].shape, op.operands[0].shape)
    return None


def _unflattened(at: Indices, shape: Sequence[int], wanted: Sequence[int]) -> Indices:
    """Converts indices to another shape. Each new one reads only the old ones that can affect it, and stays small."""
    strides = [math.prod(shape[dim + 1 :]) for dim in range(len(shape))]
    indices = []
    for dim, size in enumerate(wanted):
        step = math.prod(wanted[dim + 1 :])
        parts = (
            each * stride
            for each, stride, length in zip(at, strides, shape, strict=True)
            if stride % (step * size) and step % (stride * length)
        )
        indices.append(np.asarray(sum(parts) // step % size))
    return indices
