"""Defines the rules for operations that treat every position alike, and says which of them a partial sum may pass."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op, Value
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Rule, parallel
from meshcut.rules.registry import decomposition, rule

_ARITHMETIC = (
    "abs cbrt ceil clamp complex floor integer_pow max min nextafter pow reduce_precision rem round rsqrt sign"
)
_TRANSCENDENTAL = (
    "acos acosh asin asinh atan atan2 atanh bessel_i0e bessel_i1e cos cosh digamma erf erf_inv erfc exp exp2 expm1 "
    "lgamma log log1p logistic polygamma sin sinh sqrt square tan tanh zeta"
)
_LOGIC = (
    "and clz eq eq_to ge gt is_finite le le_to lt lt_to ne not or population_count shift_left "
    "shift_right_arithmetic shift_right_logical xor"
)
_AFTER_JAX_0_10 = (
    "acospi asinpi atan2pi atanpi cospi exp2m1 fma fmuladd log2 log2p1 one_minus_square polynomial sinpi tanpi"
)
ROUND_TERMS = "round_terms"
"""The name of a narrowing cast that a pass has added after a sum, and that can wait until the sum is complete."""
QUANTIZE = "quantize"
"""The name of a cast to an 8-bit float that only matmuls read (passes/float8.py)."""
MATERIALIZE = "materialize"
"""The name of the operation that stores a complete array, so that all its users read the same bits."""
_LARGEST_SCALE = 2
"""The most by which the terms of a partial float sum may be scaled. Adding two partial sums grows them as much."""


@rule(*_ARITHMETIC.split(), *_TRANSCENDENTAL.split(), *_LOGIC.split(), *_AFTER_JAX_0_10.split(), QUANTIZE)
def elementwise(op: Op, linear: Sequence[Sequence[int]] = ()) -> Rule:
    """Splits all arrays alike. An operand that is a scalar, or has size 1 in some dimension, is broadcast there."""
    shape = op.results[0].shape
    dims = parallel(shape)

    def broadcasting(operand_shape: tuple[int, ...]) -> list[Dim]:
        return [dims[dim] if size == shape[dim] else None for dim, size in enumerate(operand_shape)]

    return Rule([broadcasting(value.shape) for value in op.operands], [dims] * len(op.results), linear=linear)


@rule("igamma", "igamma_grad_a", "igammac", "regularized_incomplete_beta")
def iterative(op: Op) -> Rule:
    """Splits a function that iterates over a whole block until every element has converged.

    Padding could prolong that, and so change how the real elements are rounded. Zeros converge at once.
    """

    def lower(context: ShardContext, *blocks: jax.Array) -> jax.Array:
        return context.apply(*context.with_zero_padding(blocks))

    return replace(elementwise(op), lower=lower)


@rule("add", "add_any", "sub", "neg", "real", "imag", "conj")
def additive(op: Op) -> Rule:
    """Splits an operation that is linear in all its operands together, so that it can act on partial sums."""
    return elementwise(op, [range(len(op.operands))])


@rule("mul")
def multiply(op: Op) -> Rule:
    """Splits a multiplication, and lets a partial sum through only where `(a + b) * c` is `a * c + b * c`.

    That always holds for integers. For floats it fails if c is infinite (`0 * inf` is NaN), or if c is so large that
    the terms overflow though their sum does not. So c must be a constant of at most `_LARGEST_SCALE`.
    """
    if op.results[0].dtype != op.operands[0].dtype:
        return elementwise(op)  # A term that has wrapped in the narrow type would be wrong in the wide one.
    is_integer = jnp.issubdtype(op.results[0].dtype, jnp.integer)
    sides = [side for side in (0, 1) if is_integer or _magnitude(op.operands[1 - side]) <= _LARGEST_SCALE]
    return elementwise(op, [[side] for side in sides])


@rule("div")
def divide(op: Op) -> Rule:
    """Splits a division, and lets a partial sum through if the divisor is a constant that is not small, as in a mean.

    `multiply` explains why. A divisor of zero would also turn a term of zero into NaN.
    """
    return elementwise(op, [[0]] if _magnitude(op.operands[1]) >= 1 / _LARGEST_SCALE else [])


def _magnitude(value: Value) -> float:
    """Returns the absolute value of a constant float scalar. For anything else it is NaN, which fails every test."""
    is_known = value.constant is not None and value.rank == 0 and jnp.issubdtype(value.dtype, jnp.floating)
    return abs(float(value.constant)) if is_known else math.nan


@rule("select_n")
def select(op: Op) -> Rule:
    """Splits `select_n`, which can choose among partial sums if the predicate is complete."""
    return elementwise(op, [range(1, len(op.operands))])


@rule("convert_element_type")
def convert(op: Op) -> Rule:
    """Splits a cast, and lets a partial sum through if it adds precision but not range, as bfloat16 to float32 does.

    Terms that are rounded or have wrapped no longer add up to the converted sum. With a wider range, a sum that
    overflows on one device would stay finite.
    """
    old, new = op.operands[0].dtype, op.results[0].dtype
    floats = jnp.issubdtype(old, jnp.floating) and jnp.issubdtype(new, jnp.floating)
    adds_precision = floats and new.itemsize > old.itemsize and jnp.finfo(new).maxexp == jnp.finfo(old).maxexp
    return elementwise(op, [[0]] if old == new or adds_precision else [])


@rule(ROUND_TERMS)
def round_terms(op: Op) -> Rule:
    """Splits the cast that narrows the float32 accumulator of a tiled loop (passes/tiling/loops.py).

    Had there been no loop, the sum could have stayed partial beyond this point. So it may here too, if no range is
    lost. Like any partial sum it then stays in float32, and is rounded once it is complete.
    """
    keeps_range = jnp.finfo(op.results[0].dtype).maxexp == jnp.finfo(op.operands[0].dtype).maxexp
    return elementwise(op, [[0]] if keeps_range else [])


@rule(MATERIALIZE)
def materialize(op: Op) -> Rule:
    """Splits an identity that lets no partial sum through. It is an optimization barrier, or the backend's kernel."""
    return elementwise(op)


ELEMENTWISE_RULES = (elementwise, iterative, additive, multiply, divide, select, convert, round_terms, materialize)


@rule("bitcast_convert_type")
def bitcast(op: Op) -> Rule:
    """Splits a bitcast. The side with the narrower type has an extra last dimension, which must stay whole."""
    operand, result = op.operands[0], op.results[0]
    dims = parallel(min(operand.shape, result.shape, key=len))
    return Rule([[*dims, None][: operand.rank]], [[*dims, None][: result.rank]])


def multiply_high(x: jax.Array, y: jax.Array) -> jax.Array:
    """Returns the high word of the double-width product of two integers, by long multiplication on half words.

    XLA has an operation for this, but cannot compile it in a `shard_map`, or in every fusion.
    """
    half = jnp.asarray(4 * x.dtype.itemsize, x.dtype)
    low = (1 << half) - 1
    first = (x >> half) * (y & low) + lax.shift_right_logical((x & low) * (y & low), half)
    second = (x & low) * (y >> half) + (first & low)
    return (x >> half) * (y >> half) + (first >> half) + (second >> half)


@decomposition("mulhi", params="")
def spell_out_mulhi(op: Op) -> Callable[..., jax.Array]:
    """Replaces `mulhi` by `multiply_high`."""
    return multiply_high
