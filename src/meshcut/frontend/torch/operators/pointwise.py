"""Translates the operators that compute each element by itself.

The operands are promoted by PyTorch's rules before a function here sees them, and narrow floats are widened to float32.
"""

import math
import operator
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import jax.scipy.special as special
import numpy as np
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, real_only, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import cast, category, default_float, is_inexact, promoted, working
from meshcut.frontend.torch.symbolic.registry import (
    SHAPE_RULES,
    Function,
    entry,
    expected,
    operand_type,
    require,
    translation,
)

_ONE_ROUNDING = "abs add div eq ge gt le lt maximum minimum mul ne neg relu sub threshold_backward".split()  # noqa: SIM905
"""Each of these is one operation of XLA's, which rounds as PyTorch does, so tensors need not be widened for it."""


def pointwise(names: str, arity: int = 1, is_float: bool = False) -> Callable[[Function], Function]:
    """Registers a function of `arity` promoted operands. With `is_float`, integers become floats first."""
    rounds_once = names.split()[0].partition(".")[0] in _ONE_ROUNDING

    def register(function: Function) -> Function:
        def translate(*args: Any, **kwargs: Any) -> Any:
            dtype = promoted(*args[:arity])
            dtype = default_float() if is_float and not is_inexact(dtype) else dtype
            dtype = jax.dtypes.canonicalize_dtype(dtype)  # A mask compared with an integer needs no 64 bits.
            is_comparison = expected().dtype == bool  # It rounds a Python number to the tensor's dtype.
            is_plain = rounds_once and not kwargs and all(getattr(x, "dtype", None) == dtype for x in args[:arity])

            def operand(x: Any) -> Any:
                is_rounded = is_comparison or not is_inexact(dtype)
                return x if is_plain else cast(cast(x, dtype) if is_rounded else x, working(dtype))

            return function(*map(operand, args[:arity]), *args[arity:], **kwargs)

        translation(names)(translate)
        return function

    return register


_OF_FLOATS = {
    **{name: getattr(jnp, name) for name in ("acos", "acosh", "asin", "asinh", "atan", "atanh", "cos", "cosh", "exp")},
    **{name: getattr(jnp, name) for name in ("exp2", "expm1", "log", "log10", "log1p", "log2", "sin", "sinh", "sqrt")},
    **{name: getattr(jnp, name) for name in ("tan", "tanh", "reciprocal")},
    **{name: getattr(lax, name) for name in ("erf", "erfc", "lgamma", "rsqrt")},
    "erfinv": lax.erf_inv,
    "sigmoid": lax.logistic,
    "digamma": lambda x: jnp.where(x == 0, -1 / x, lax.digamma(x)),
    "i0": special.i0,
    "special_i0e": special.i0e,
    "special_i1": special.i1,
    "special_i1e": special.i1e,
    "special_log_ndtr": lambda x: special.log_ndtr(x, series_order=8),
    "special_ndtri": special.ndtri,
    "angle": lambda x: jnp.angle(x) if category(x.dtype) == 3 else jnp.where(jnp.isnan(x), x, (x < 0) * np.pi),
    "frexp": jnp.frexp,
    "silu": lambda x: x * lax.logistic(x),
}
_UNARY = {
    **{name: getattr(jnp, name) for name in ("abs", "bitwise_not", "ceil", "floor", "isinf", "isnan", "signbit")},
    **{name: getattr(jnp, name) for name in ("logical_not", "trunc")},
    "neg": jnp.negative,
    "conj_physical _conj_physical": jnp.conj,
    "sign": lambda x: x if x.dtype == bool else jnp.where(jnp.isnan(x), 0, jnp.sign(x)),
    "relu": lambda x: jnp.maximum(x, 0),
}
_BINARY = {
    **{name: getattr(operator, name) for name in ("eq", "ge", "gt", "le", "lt", "ne", "mul")},
    **{name: getattr(jnp, name) for name in ("bitwise_and", "bitwise_or", "bitwise_xor", "fmax", "fmin", "gcd")},
    **{name: getattr(jnp, name) for name in ("logical_and", "logical_or", "logical_xor")},
    "maximum clamp_min": jnp.maximum,
    "minimum clamp_max": jnp.minimum,
    "bitwise_left_shift __lshift__ __ilshift__": jnp.left_shift,
    "bitwise_right_shift __rshift__ __irshift__": jnp.right_shift,
    "complex": lambda real, imaginary: lax.complex(*jnp.broadcast_arrays(real, imaginary)),
    "polar": lambda size, angle: lax.complex(size * jnp.cos(angle), size * jnp.sin(angle)),
    "tanh_backward": lambda gradient, y: gradient * jnp.conj(1 - y * y),
    "sigmoid_backward": lambda gradient, y: gradient * jnp.conj((1 - y) * y),
}
_BINARY_OF_FLOATS = {
    **{name: getattr(jnp, name) for name in ("atan2", "copysign", "hypot")},
    "logaddexp": lambda x, y: jnp.logaddexp(real_only(x), y),
    "logaddexp2": lambda x, y: jnp.logaddexp2(real_only(x), y),
    "igamma": lambda a, x: jnp.where((a == np.inf) & (x >= 0) & (x < a), 0, special.gammainc(a, x)),
    "igammac": lambda a, x: jnp.where((a == np.inf) & (x >= 0) & (x < a), 1, special.gammaincc(a, x)),
}
for _table, _arity, _is_float in (
    (_OF_FLOATS, 1, True),
    (_UNARY, 1, False),
    (_BINARY, 2, False),
    (_BINARY_OF_FLOATS, 2, True),
):
    for _names, _function in _table.items():
        pointwise(_names, _arity, _is_float)(_function)


def _scaled(x: Array, factor: Any) -> Array:
    return x if factor == 1 else x * cast(factor, x.dtype)


@pointwise("add", 2)
def add(x: Array, y: Array, alpha: Any = 1) -> Array:
    return x + _scaled(y, alpha)


@pointwise("sub", 2)
def subtract(x: Array, y: Array, alpha: Any = 1) -> Array:
    return x - _scaled(y, alpha)


@pointwise("rsub", 2)
def subtract_from(x: Array, y: Array, alpha: Any = 1) -> Array:
    return y - _scaled(x, alpha)


@pointwise("addcmul", 3)
def add_product(x: Array, y: Array, z: Array, value: Any = 1) -> Array:
    return x + _scaled(y, value) * z


@pointwise("addcdiv", 3)
def add_quotient(x: Array, y: Array, z: Array, value: Any = 1) -> Array:
    return x + _scaled(y, value) / z


def _divisor(y: Array) -> Array:
    if not is_inexact(y.dtype) and expected().size:
        require(y != 0, "an integer is divided by zero")
    return y


@pointwise("div.Tensor div.Scalar div.out div_.Tensor div_.Scalar", 2, is_float=True)
def divide(x: Array, y: Array) -> Array:
    is_count = not is_inexact(operand_type(0)) or (x.dtype == np.float64 and not x.ndim)
    return _exact_quotient(x, y) if is_count and category(x.dtype) == 2 else x / y


def _exact_quotient(x: Array, y: Array) -> Array:
    """Gives a whole quotient exactly. XLA may multiply by a reciprocal, and 41 / 41 would then be truncated to 0."""
    whole = jnp.round(quotient := x / y)
    return jnp.where(whole * y == x, whole, quotient)


@pointwise("div", 2)
def divide_and_round(x: Array, y: Array, rounding_mode: str | None = None) -> Array:
    if rounding_mode is None:
        return x / y if is_inexact(x.dtype) else _exact_quotient(cast(x, default_float()), cast(y, default_float()))
    if rounding_mode == "floor":
        return floor_divide(x, y)
    return jnp.trunc(_exact_quotient(x, y)) if is_inexact(x.dtype) else lax.div(*jnp.broadcast_arrays(x, _divisor(y)))


@pointwise("floor_divide", 2)
def floor_divide(x: Array, y: Array) -> Array:
    return jnp.where(y == 0, x / y, x // y) if is_inexact(x.dtype) else x // _divisor(y)


@pointwise("remainder", 2)
def remainder(x: Array, y: Array) -> Array:
    return x % _divisor(y)


@pointwise("fmod", 2)
def fmod(x: Array, y: Array) -> Array:
    return jnp.fmod(x, _divisor(y))


@translation("pow")
def power(x: Any, y: Any) -> Any:
    dtype = working(promoted(x, y))
    x = cast(x, dtype)
    if not isinstance(y, Array | complex) and y in range(-2 if is_inexact(dtype) else 0, 4):
        return x if y == 1 else lax.integer_pow(x, int(y)) if dtype != np.bool_ else x | (not y)
    if not isinstance(y, Array) and y in (0.5, -0.5):
        return jnp.sqrt(x) if y > 0 else lax.rsqrt(x)
    x, y = jnp.broadcast_arrays(x, cast(y, dtype))
    if is_inexact(dtype):
        return lax.pow(x, y)
    # By squaring, because JAX reads only six bits of the exponent. A negative one gives 0, but for bases 1 and -1.
    result, square = jnp.ones_like(x), x
    for bit in range(8 * dtype.itemsize):
        result, square = jnp.where((y >> bit) & 1, result * square, result), square * square
    return jnp.where((y < 0) & (jnp.abs(x) != 1), 0, result)


@pointwise("round")
def round_(x: Array, decimals: int = 0) -> Array:
    if not is_inexact(x.dtype) or not decimals:
        return jnp.round(x)
    scale = 10.0 ** abs(decimals)
    return jnp.round(x * scale) / scale if decimals > 0 else jnp.round(x / scale) * scale


@translation("clamp")
def clamp(x: Array, min: Any = None, max: Any = None) -> Array:
    dtype = promoted(x, min, max)
    x = cast(x, dtype) if min is None else jnp.maximum(cast(x, dtype), cast(min, dtype))
    return x if max is None else jnp.minimum(x, cast(max, dtype))


@pointwise("lerp.Scalar lerp_.Scalar lerp.Scalar_out", 2)
def lerp_by_number(start: Array, end: Array, weight: float) -> Array:
    """Goes from the nearer end, as PyTorch does, so that both ends are exact."""
    return start + weight * (end - start) if abs(weight) < 0.5 else end + (weight - 1) * (end - start)


@pointwise("lerp", 3)
def lerp(start: Array, end: Array, weight: Array) -> Array:
    is_near_start = jnp.abs(weight) < 0.5
    return jnp.where(is_near_start, start, end) + jnp.where(is_near_start, weight, weight - 1) * (end - start)


@translation("where.self where.self_out")
def where(condition: Array, x: Array, y: Array) -> Array:
    return jnp.where(condition, cast(x, promoted(x, y)), cast(y, promoted(x, y)))


@translation("masked_fill")
def masked_fill(x: Array, mask: Array, value: Any) -> Array:
    return jnp.where(mask, cast(value, x.dtype), x)


@pointwise("threshold_backward", 2)
def threshold_backward(gradient: Array, x: Array, threshold: float) -> Array:
    return jnp.where(x <= threshold, 0, gradient)


@pointwise("softshrink_backward hardshrink_backward", 2)
def shrink_backward(gradient: Array, x: Array, threshold: float) -> Array:
    return jnp.where(jnp.abs(x) <= threshold, 0, gradient)


@pointwise("smooth_l1_loss_backward", 3)
def smooth_l1_backward(gradient: Array, x: Array, target: Array, reduction: int, beta: float) -> Array:
    error = x - target
    slope = jnp.where(jnp.abs(error) < beta, error / beta, jnp.sign(error))
    return gradient * slope / (x.size if reduction == 1 else 1)


@pointwise("silu_backward", 2)
def silu_backward(gradient: Array, x: Array) -> Array:
    sigmoid = lax.logistic(x)
    return gradient * sigmoid * (1 + x * (1 - sigmoid))


@pointwise("gelu")
def gelu(x: Array, approximate: str = "none") -> Array:
    if approximate == "tanh":
        return 0.5 * x * (1 + jnp.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x**3)))
    return 0.5 * x * (1 + lax.erf(x * math.sqrt(0.5)))


@translation("polygamma.out polygamma.default")
def polygamma(order: int, x: Array) -> Array:
    """Uses the reflection formula for the first derivative, which is the one that gradients of `digamma` need."""
    unsupported_if(order > 1, "only the orders 0 and 1 are supported")
    x = cast(x, working(expected().dtype))
    if not order:
        return _OF_FLOATS["digamma"](x)  # type: ignore[no-any-return]
    trigamma = partial(lax.polygamma, jnp.ones_like(x))
    reflected = (np.pi / jnp.sin(np.pi * x)) ** 2 - trigamma(1 - x)
    return jnp.where(x < 0.5, reflected, jnp.where(x == np.inf, 0, trigamma(x)))


@translation("fake_quantize_per_tensor_affine_cachemask")
def fake_quantize(x: Array, scale: float, zero: int, low: int, high: int) -> tuple[Array, Array]:
    """Returns the rounded elements, and a mask of those that were not clamped, which the gradient passes through."""
    levels = jnp.round(cast(x, working(x.dtype)) * (np.float32(1) / np.float32(scale))) + zero
    return (jnp.clip(levels, low, high) - zero) * scale, (levels >= low) & (levels <= high)


@entry(SHAPE_RULES, "fake_quantize_per_tensor_affine_cachemask")
def fake_quantize_shapes(x: Any, *_: Any) -> tuple[Any, Any]:
    return x.clone(), x > 0


@translation("nextafter")
def nextafter(x: Array, y: Array) -> Array:
    return jnp.nextafter(cast(x, promoted(x, y)), cast(y, promoted(x, y)))


@translation("_assert_async")
def assert_true(holds: Array, message: str = "an assertion failed", *_: Any) -> tuple[()]:
    require(holds != 0, message)
    return ()


translation("_assert_tensor_metadata")(lambda *_, **__: ())
