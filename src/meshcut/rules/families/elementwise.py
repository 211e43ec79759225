"""Operations that treat each position alike. Operands may be scalars, or have dimensions of size 1."""

from collections.abc import Callable, Sequence

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.factors import Dim, Rule, parallel
from meshcut.rules.registry import expansion, rule

_ARITHMETIC = (
    "abs cbrt ceil clamp complex floor integer_pow max min nextafter pow reduce_precision rem round rsqrt sign"
)
_TRANSCENDENTAL = (
    "acos acosh asin asinh atan atan2 atanh bessel_i0e bessel_i1e cos cosh digamma erf erf_inv erfc exp exp2 expm1 "
    "igamma igamma_grad_a igammac lgamma log log1p logistic polygamma regularized_incomplete_beta sin sinh sqrt "
    "square tan tanh zeta"
)
_LOGIC = (
    "and clz eq eq_to ge gt is_finite le le_to lt lt_to ne not or population_count shift_left "
    "shift_right_arithmetic shift_right_logical xor"
)


@rule(*_ARITHMETIC.split(), *_TRANSCENDENTAL.split(), *_LOGIC.split())
def elementwise(op: Op, linear: Sequence[Sequence[int]] = ()) -> Rule:
    shape = op.results[0].shape
    dims = parallel(shape)

    def broadcasting(operand_shape: tuple[int, ...]) -> list[Dim]:
        return [dims[dim] if size == shape[dim] else None for dim, size in enumerate(operand_shape)]

    return Rule([broadcasting(value.shape) for value in op.operands], [dims] * len(op.results), linear=linear)


@rule("add", "add_any", "sub", "neg", "real", "imag", "conj")
def additive(op: Op) -> Rule:
    return elementwise(op, [range(len(op.operands))])


@rule("mul")
def multiply(op: Op) -> Rule:
    widens = op.results[0].dtype != op.operands[0].dtype
    return elementwise(op, [] if widens else [[0], [1]])


@rule("div")
def divide(op: Op) -> Rule:
    return elementwise(op, [[0]] if jnp.issubdtype(op.results[0].dtype, jnp.inexact) else [])


@rule("select_n")
def select(op: Op) -> Rule:
    return elementwise(op, [range(1, len(op.operands))])


@rule("convert_element_type")
def convert(op: Op) -> Rule:
    # Terms that are rounded, or integers that have wrapped, no longer add up to the converted sum.
    old, new = op.operands[0].dtype, op.results[0].dtype
    floats = jnp.issubdtype(old, jnp.floating) and jnp.issubdtype(new, jnp.floating)
    return elementwise(op, [[0]] if old == new or (floats and new.itemsize > old.itemsize) else [])


@rule("bitcast_convert_type")
def bitcast(op: Op) -> Rule:
    """The side with the narrower dtype has one more dimension, which spells out each wider element."""
    operand, result = op.operands[0], op.results[0]
    dims = parallel(min(operand.shape, result.shape, key=len))
    return Rule([[*dims, None][: operand.rank]], [[*dims, None][: result.rank]])


def multiply_high(x: jax.Array, y: jax.Array) -> jax.Array:
    """Long multiplication on half words. XLA cannot compile its own `mulhi` in a `shard_map`, or in every fusion."""
    half = jnp.asarray(4 * x.dtype.itemsize, x.dtype)
    low = (1 << half) - 1
    first = (x >> half) * (y & low) + lax.shift_right_logical((x & low) * (y & low), half)
    second = (x & low) * (y >> half) + (first & low)
    return (x >> half) * (y >> half) + (first >> half) + (second >> half)


@expansion("mulhi")
def spell_out_mulhi(op: Op) -> Callable[..., jax.Array]:
    return multiply_high
