"""Generates elementwise operations and casts."""

import math
from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.extend.core import primitives

from tests.fuzz.draws import (
    ANY,
    BOOL,
    COMPLEX,
    FLOATS,
    INTEGERS,
    KEY,
    NUMBERS,
    REALS,
    SIGNED,
    WIDE_FLOATS,
    Draws,
    Var,
    generator,
)


def partner(d: Draws, x: Var, rounded_ok: bool = False) -> Var:
    """Draws a second operand, which has the same shape, has some dimensions of size 1, or is a scalar."""
    shapes = [x.shape] * 3 + [(), tuple(d.choice([size, 1]) for size in x.shape)]
    return d.array(x.dtype, d.choice(shapes), rounded_ok=rounded_ok)


def simple(primitive: str, function: Callable[..., Any], dtypes: Any, arity: int, **arithmetic: Any) -> None:
    """Registers a generator for an elementwise primitive. `arithmetic` is passed on to `Draws.apply`."""

    @generator(primitive, name=primitive, weight=0.1, differentiable=primitive not in NO_DERIVATIVE)
    def draw(d: Draws) -> None:
        x = d.array(dtypes)
        d.apply(function, *d.shuffled([x, *(partner(d, x) for _ in range(arity - 1))]), **arithmetic)


def positive(x: Any) -> Any:
    """Maps whole numbers into [1, 5]."""
    return jnp.minimum(jnp.abs(x), 4) + 1


def fraction(x: Any) -> Any:
    """Maps whole numbers into (0, 1)."""
    return positive(x) / 8


def mapped(function: Callable[..., Any], *domains: Callable[..., Any]) -> Callable[..., Any]:
    """Returns `function` with each operand first mapped into its domain."""

    def inside_domain(*operands: Any) -> Any:
        return function(*jnp.broadcast_arrays(*(domain(x) for domain, x in zip(domains, operands, strict=True))))

    return inside_domain


NO_DERIVATIVE = {"nextafter", "igamma_grad_a", "regularized_incomplete_beta", "polygamma", "zeta"}
ON_FRACTIONS = "acos asin atanh erf_inv tan"
ON_POSITIVES = "asinh atan bessel_i0e bessel_i1e cbrt cos cosh digamma erf erfc exp exp2 expm1 lgamma log log1p"

for name in ON_FRACTIONS.split():
    simple(name, mapped(getattr(lax, name), fraction), FLOATS, 1, rounds=True, bound=2)
for name in f"{ON_POSITIVES} logistic rsqrt sinh sqrt".split():
    simple(name, mapped(getattr(lax, name), positive), FLOATS, 1, rounds=True, bound=150)
for name in ("atan2", "igamma", "igammac", "igamma_grad_a", "pow"):
    simple(name, mapped(getattr(lax, name), positive, positive), WIDE_FLOATS, 2, rounds=True, bound=4000)
simple("acosh", mapped(lax.acosh, lambda x: positive(x) + 1), FLOATS, 1, rounds=True, bound=3)
simple("polygamma", mapped(lax.polygamma, positive, positive), WIDE_FLOATS, 2, rounds=True, bound=150)
simple("zeta", mapped(lax.zeta, lambda x: positive(x) + 1, positive), WIDE_FLOATS, 2, rounds=True, bound=2)
simple("regularized_incomplete_beta", mapped(lax.betainc, positive, positive, fraction), WIDE_FLOATS, 3, rounds=True)
simple("nextafter", mapped(lax.nextafter, positive, positive), WIDE_FLOATS, 2, rounds=True)
for name in ("ceil", "floor", "round"):
    simple(name, mapped(getattr(lax, name), lambda x: x / 4), FLOATS, 1)
for name in ("eq", "ne", "lt", "le", "gt", "ge", "max", "min"):
    simple(name, getattr(lax, name), REALS + BOOL, 2)
for name in ("and", "or", "xor"):
    simple(name, getattr(lax, f"bitwise_{name}"), INTEGERS + BOOL * 4, 2)
for name in ("shift_left", "shift_right_arithmetic", "shift_right_logical", "mulhi"):
    simple(name, getattr(lax, name), INTEGERS, 2)
for name in ("real", "imag", "conj"):
    simple(name, getattr(lax, name), COMPLEX, 1)
simple("not", lax.bitwise_not, INTEGERS + BOOL * 4, 1)
simple("clz", lax.clz, INTEGERS, 1)
simple("population_count", lax.population_count, INTEGERS, 1)
simple("abs", lax.abs, FLOATS + SIGNED, 1)
simple("sign", lax.sign, REALS, 1)
simple("is_finite", lax.is_finite, FLOATS, 1)
simple("complex", lax.complex, WIDE_FLOATS, 2)
simple("rem", lambda x, y: lax.rem(x, positive(y % 8)), REALS, 2)
simple("clamp", lambda *xs: lax.clamp(*jnp.broadcast_arrays(*xs)), REALS, 3)
simple("reduce_precision", lambda x: lax.reduce_precision(x, 8, 2), FLOATS, 1, terms=2)
simple("square", lambda x: lax.square(x % 8), REALS, 1, bound=64)
simple("integer_pow", lambda x: lax.integer_pow(x % 4, 3), REALS, 1, bound=64)
for name in ("acospi", "asinpi", "atanpi", "cospi", "exp2m1", "log2", "log2p1", "one_minus_square", "sinpi"):
    if hasattr(lax, f"{name}_p"):
        simple(name, mapped(getattr(lax, name), fraction), FLOATS, 1, rounds=True, bound=4)
for name, arity in (("atan2pi", 2), ("fma", 3), ("fmuladd", 3)):
    if hasattr(lax, f"{name}_p"):
        simple(name, mapped(getattr(lax, name), *[positive] * arity), WIDE_FLOATS, arity, rounds=True, bound=30)
if hasattr(lax, "tanpi_p"):
    simple("tanpi", mapped(lax.tanpi, lambda x: fraction(x) / 2), FLOATS, 1, rounds=True, bound=2)
if hasattr(lax, "polynomial_p"):
    horner = mapped(lambda x, *coefficients: lax.polynomial(x, coefficients), *[positive] * 4)
    simple("polynomial", horner, WIDE_FLOATS, 4, rounds=True, bound=155)
for name in ("eq_to", "le_to", "lt_to"):
    # The total order tells the two zeros apart, and a sum's order decides between them.
    simple(name, mapped(getattr(primitives, f"{name}_p").bind, positive, positive), FLOATS, 2)


@generator("add", "sub", "neg", weight=3)
def additive(d: Draws) -> None:
    x = d.array(NUMBERS, rounded_ok=True)
    function = d.choice([lax.add, lax.sub, lambda x, y: lax.neg(x) + y])
    d.apply(function, *d.shuffled([x, partner(d, x, rounded_ok=True)]), terms=2)


@generator("mul", weight=2)
def multiply(d: Draws) -> None:
    x = d.array(NUMBERS, rounded_ok=True)
    d.apply(
        lax.mul, *d.shuffled([x, d.new(x.shape, x.dtype) if x.epsilon else partner(d, x)]), multiplies=True, terms=2
    )


@generator("div")
def divide(d: Draws) -> None:
    x = d.array(REALS, rounded_ok=True)
    d.apply(lambda x, y: lax.div(x, positive(y % 8)), x, partner(d, x), rounds=True)


@generator(weight=1.5, differentiable=False)
def extreme_scaling(d: Draws) -> None:
    """Multiplies or divides a sum by a number that does not distribute over its terms: zero, infinite, huge or tiny."""
    x = d.array(WIDE_FLOATS, rank=(1, 3))
    limits, scale = jnp.finfo(x.dtype), d.choice([lax.mul, lax.div])
    extremes = np.array([0, np.inf, -np.inf, 2.0 ** (limits.maxexp - 2), limits.tiny, 0.5, -2], x.dtype)
    factors = d.numpy().choice(extremes, d.choice([x.shape[1:], ()]))

    def function(x: Any, factors: Any = factors) -> Any:
        total = lax.reduce_sum(x, [0])
        scaled = scale(total, factors)
        return jnp.where(jnp.isfinite(scaled), total, scaled)

    given = [Var(factors.shape, x.dtype, 1)] if d.flag() else []
    d.inputs.update(dict.fromkeys(given, np.asarray(factors)))
    # No bound is known for the result, which keeps later steps from using it.
    d.record(function, [x, *given], [Var(x.shape[1:], x.dtype, math.inf, x.summed(x.shape[0]).epsilon)])


@generator("tanh", "sin")
def smooth(d: Draws) -> None:
    d.apply(d.choice([lax.tanh, lax.sin]), d.array(WIDE_FLOATS, rounded_ok=True), rounds=True, bound=1)


@generator("select_n")
def select(d: Draws) -> None:
    x, count = d.array(ANY + KEY, rounded_ok=True), d.integer(2, 3)
    shape = d.choice([x.shape, ()])
    which = d.array(BOOL, shape) if count == 2 else d.new(shape, np.int32, 0, count - 1)
    d.apply(lax.select_n, which, x, *(d.array(x.dtype, x.shape, rounded_ok=True) for _ in range(count - 1)))


@generator("convert_element_type", weight=3)
def convert(d: Draws) -> None:
    x, dtype = d.array(REALS + BOOL), d.choice(ANY)
    if jnp.issubdtype(x.dtype, jnp.floating) or not jnp.issubdtype(dtype, jnp.inexact):
        # Out of range, a float converts to an integer in no defined way. In between, it passes through a wide one.
        via = np.int64 if jnp.issubdtype(dtype, jnp.integer) else x.dtype
        d.apply(lambda x: x.astype(via).astype(dtype), x)
    else:
        d.apply(lambda x: (x.astype(np.int64) % 7).astype(dtype), x, bound=7)


@generator("bitcast_convert_type", weight=0.5, differentiable=False)
def bitcast(d: Draws) -> None:
    x = d.array(INTEGERS)
    widths = {x.dtype.itemsize, 1, *(x.dtype.itemsize * size for size in x.shape[-1:])}
    dtype = d.choice(dtype for dtype in map(jax.dtypes.canonicalize_dtype, INTEGERS) if dtype.itemsize in widths)
    d.apply(lambda x: lax.bitcast_convert_type(x, dtype), x)
