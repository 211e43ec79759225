"""Follows the least and the greatest value of an element through elementwise primitives.

An element of which nothing is known is taken to be finite, so its product with zero is zero. Where the bounds do show
an infinity or a NaN, as in a division by a mask, that spreads as it does in the arithmetic.
"""

import math
import operator
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

_LARGEST_EXACT = 2**53


class Bounds(NamedTuple):
    """A boolean counts as 0 or 1."""

    low: float
    high: float

    @property
    def is_exact(self) -> bool:
        return self.low == self.high

    @property
    def is_finite(self) -> bool:
        return self != NAN and not (self.is_exact and math.isinf(self.low))


ANY, NAN = Bounds(-math.inf, math.inf), Bounds(math.inf, -math.inf)
ZERO, ONE, EITHER = Bounds(0, 0), Bounds(1, 1), Bounds(0, 1)


def exactly(number: Any) -> Bounds:
    """Returns the bounds of an array of one element."""
    dtype = np.asarray(number).dtype
    if jnp.issubdtype(dtype, jnp.complexfloating):
        return ANY
    value = float(np.asarray(number).reshape(()))
    if math.isnan(value):
        return NAN
    return ANY if jnp.issubdtype(dtype, jnp.integer) and abs(value) >= _LARGEST_EXACT else Bounds(value, value)


def hull(parts: Iterable[Bounds]) -> Bounds:
    """Returns the bounds of an element that is one of several."""
    parts = list(parts)
    return NAN if NAN in parts else Bounds(min(x.low for x in parts), max(x.high for x in parts))


def unknown(*operands: Bounds) -> Bounds:
    """Returns the bounds of any function of some elements."""
    return ANY if all(each.is_finite for each in operands) else NAN


def product(x: Bounds, y: Bounds) -> Bounds:
    if ZERO in (x, y):
        return ZERO if x.is_finite and y.is_finite else NAN
    return unknown(x, y)


def total(parts: Iterable[Bounds]) -> Bounds:
    """Returns the bounds of a sum with any number of terms from each part."""
    parts = list(parts)
    return ZERO if all(each == ZERO for each in parts) else unknown(*parts)


def _add(x: Bounds, y: Bounds) -> Bounds:
    return next((each for each in (x, y) if not each.is_finite), ANY)


def _divide(x: Bounds, y: Bounds) -> Bounds:
    return NAN if y == ZERO else ZERO if x == ZERO else unknown(x)


def _negated(x: Bounds) -> Bounds:
    return Bounds(-x.high, -x.low)


def _decided(is_true: bool, is_false: bool) -> Bounds:
    return ONE if is_true else ZERO if is_false else EITHER


def _less(x: Bounds, y: Bounds) -> Bounds:
    return _decided(x.high < y.low, x.low >= y.high)


def _at_most(x: Bounds, y: Bounds) -> Bounds:
    return _decided(x.high <= y.low, x.low > y.high)


def _corners(function: Callable[[float, float], float]) -> Callable[[Bounds, Bounds], Bounds]:
    def apply(x: Bounds, y: Bounds) -> Bounds:
        values = [function(one, other) for one in x for other in y]
        return ANY if any(map(math.isnan, values)) else Bounds(min(values), max(values))

    return apply


Rules = dict[str, Callable[..., Bounds]]
_OF_ALL: Rules = {
    "lt": _less,
    "le": _at_most,
    "gt": lambda x, y: _less(y, x),
    "ge": lambda x, y: _at_most(y, x),
    "eq": lambda x, y: _decided(False, x.high < y.low or y.high < x.low),
    "ne": lambda x, y: _decided(x.high < y.low or y.high < x.low, False),
    "max": _corners(max),
    "min": _corners(min),
}
_OF_BOOLEANS: Rules = _OF_ALL | {
    "and": lambda x, y: _decided(False, ZERO in (x, y)),
    "or": lambda x, y: _decided(ONE in (x, y), False),
}
_OF_INTEGERS: Rules = _OF_ALL | {
    "add": _corners(operator.add),
    "sub": _corners(operator.sub),
    "mul": lambda x, y: ZERO if ZERO in (x, y) else _corners(operator.mul)(x, y),
    "convert_element_type": lambda x: x,
}
_OF_FLOATS: Rules = _OF_ALL | {"add": _add, "sub": lambda x, y: _add(x, _negated(y)), "mul": product, "div": _divide}
"""Floats round, so only zeros and infinities are followed."""


def of_elementwise(equation: Any, operands: Sequence[Bounds]) -> Bounds:
    """Returns the bounds of an element of an equation's result."""
    name, result = equation.primitive.name, equation.outvars[0].aval.dtype
    dtypes = tuple(each.aval.dtype for each in equation.invars)
    if name == "select_n":
        which, *cases = operands
        return cases[int(which.low)] if which.is_exact and 0 <= which.low < len(cases) else hull(cases)
    if NAN in operands:
        return EITHER if result == np.bool_ else NAN
    if all(each.is_exact for each in operands):
        return _computed(equation.primitive, tuple(equation.params.items()), dtypes, tuple(x.low for x in operands))
    if not jnp.issubdtype(dtypes[0], jnp.integer):
        return (_OF_BOOLEANS if dtypes[0] == np.bool_ else _OF_FLOATS).get(name, unknown)(*operands)
    found = _OF_INTEGERS.get(name, unknown)(*operands)
    return found if name in _OF_ALL or fits(found, result) else ANY


def fits(bounds: Bounds, dtype: Any) -> bool:
    """Tells whether a dtype is one of integers, and has all that lie within some bounds."""
    if not jnp.issubdtype(dtype, jnp.integer):
        return False
    limits = jnp.iinfo(dtype)
    return bool(max(limits.min, -_LARGEST_EXACT) <= bounds.low and bounds.high <= min(limits.max, _LARGEST_EXACT))


@lru_cache(1024)
def _computed(primitive: Any, params: tuple[Any, ...], dtypes: tuple[Any, ...], operands: tuple[float, ...]) -> Bounds:
    arrays = [np.asarray(value).astype(dtype) for value, dtype in zip(operands, dtypes, strict=True)]
    with jax.core.eval_context(), jax.enable_x64(), jax.default_device("cpu"):
        return exactly(primitive.bind(*arrays, **dict(params)))
