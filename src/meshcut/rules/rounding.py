"""Says what rounding can do to an operation: whether it rounds, and whether the last bit of an operand can flip it.

Two copies of an operation that *rounds* may differ in their last bits, because XLA fuses and vectorises each in its own
way, and each may be sharded differently. That is harmless until a *decision* reads them. A decision is an operation
with a result that jumps, such as a comparison, a sort, or a conversion to an integer. Such a result is an *outcome*.

Dtypes settle most of it, also for a user's own primitives: a float result is taken to be rounded, and any other result
of float operands is an outcome. The tables below list the exceptions. passes/floats/decisions.py builds on this.
"""

import enum
import math
from functools import cache
from typing import Any

import jax
import numpy as np
from jax.extend.core import Jaxpr, jaxprs_in_params

from meshcut.ir import Op, Value
from meshcut.rules.ops.elementwise import ELEMENTWISE_RULES, MATERIALIZE, QUANTIZE, ROUND_TERMS
from meshcut.rules.registry import RULES, has_built_in_rule
from meshcut.sharding import ReduceOp


class Arithmetic(enum.Enum):
    """How an operation's float results come from its operands."""

    EXACT = "Each element is an operand's, perhaps with another sign or a wider type, or is a whole number."
    POLYNOMIAL = "They are sums of products, which are rounded unless the operands are whole numbers."
    ROUNDED = "They are rounded."


_MOVES = (
    "broadcast_in_dim complex concatenate conj dynamic_slice dynamic_update_slice from_stage gather hop imag iota pad "
    "read_row real reshape rev scatter select_n slice split squeeze stack to_stage transpose unless_idle unstack"
)
_SELECTIONS = (
    "abs clamp cummax cummin max min neg reduce_max reduce_min reduce_window_max reduce_window_min scatter-max "
    "scatter-min select_and_gather_add sort top_k"
)
_TO_WHOLE_NUMBERS = {"ceil", "floor", "round", "sign"}
_POLYNOMIALS = "add add_any cumsum dot_general mul reduce_sum scatter-add scatter-sub square sub update_row"
_ARITHMETIC = {
    **dict.fromkeys([*_MOVES.split(), *_SELECTIONS.split(), *_TO_WHOLE_NUMBERS], Arithmetic.EXACT),
    **dict.fromkeys(["bitcast_convert_type", MATERIALIZE], Arithmetic.EXACT),
    **dict.fromkeys(_POLYNOMIALS.split(), Arithmetic.POLYNOMIAL),
}
_PICKS = {name for name in _SELECTIONS.split() if name not in ("abs", "clamp", "max", "min", "neg")}
_COPIES = {*_MOVES.split(), "convert_element_type", MATERIALIZE}
_ZERO_AT_ZERO = (
    "abs asin atan cbrt conv_general_dilated cumprod cumsum dot_general erf expm1 integer_pow "
    "log1p mul neg reduce_max reduce_min reduce_precision reduce_prod reduce_sum sin sinh sqrt square tan tanh"
)
_KEEP_ZEROS = {*_COPIES, *_ZERO_AT_ZERO.split()}
_SINGULAR = frozenset("acos acosh asin atan2 atanh cbrt digamma erf_inv lgamma log log1p pow rsqrt sqrt".split())  # noqa: SIM905
"""Each of these has an infinite slope, or no value, at 0 or 1."""
_GROUPED_MATMULS = {"ragged_dot_general", "routed_dot", "routed_outer"}
_MATMULS = {"attention", "attention_backward", "conv_general_dilated", "dot_general", *_GROUPED_MATMULS}
_WRAPPERS = {"custom_partitioning", "pallas_call", "reduce", "reduce_window"}
_SUMS = ("add", "add_any", "sub")
_CASTS = ("convert_element_type", "reduce_precision")
_FACTORIZATIONS = {"eig", "eigh", "geqp3", "geqrf", "hessenberg", "lu", "qr", "schur", "svd", "tridiagonal"}
"""These choose pivots, signs or an order for their vectors."""
_POOL_GRADIENTS = {"select_and_gather_add": 1, "select_and_scatter_add": 1, "select_and_scatter": 0}
"""The position of the operand whose extremes each of these finds."""
_INEXACT: dict[type, bool] = {}
_FINE_MANTISSA_BITS = 7
"""A step of a float with fewer bits than bfloat16 is so coarse that rounding to it counts as a decision."""


def name_of(op: Op) -> str:
    """Returns an operation's name, or that of the operation which it applies in every pipeline stage."""
    return op.params["per_stage"].name if op.name == "per_stage" else op.name


def is_float(value: Any) -> bool:
    """Returns whether the elements of a value are floats or complex numbers."""
    dtype = value.type.dtype if type(value) is Value else value.dtype
    try:
        return _INEXACT[type(dtype)]  # A dtype takes several times as long to hash as its class.
    except KeyError:
        is_inexact = bool(jax.dtypes.issubdtype(dtype, np.inexact))
        _INEXACT.update({type(dtype): is_inexact} if isinstance(dtype, np.dtype) else {})
        return is_inexact


def arithmetic_of(op: Op) -> Arithmetic:
    """Returns how an operation that applies a primitive computes its float results."""
    name = name_of(op)
    if name in _CASTS:
        is_exact = not (is_float(op.operands[0]) and is_float(op.results[0]) and _drops_bits(op))
        return Arithmetic.EXACT if is_exact else Arithmetic.POLYNOMIAL
    if name == "update_row" and op.params["reduce_op"] not in (ReduceOp.SUM, ReduceOp.PROD):
        return Arithmetic.EXACT
    if name in _WRAPPERS and not any(map(_rounds, jaxprs_in_params(op.params))):
        return Arithmetic.EXACT
    return _ARITHMETIC.get(name, Arithmetic.ROUNDED)


def is_elementwise(op: Op) -> bool:
    """Returns whether each element of an operation's result depends only on the operands' elements in its place."""
    return RULES.get(name_of(op)) in ELEMENTWISE_RULES


def wraps_code(op: Op) -> bool:
    """Returns whether an operation runs code of the user's own, such as a Pallas kernel."""
    return name_of(op) in _WRAPPERS


def is_opaque(op: Op) -> bool:
    """Returns whether an operation has a rule of the user's own, so that nothing is known of what it does inside."""
    return name_of(op) in RULES and not has_built_in_rule(name_of(op))


def gives_whole_numbers(op: Op) -> bool:
    """Returns whether an operation's results are whole numbers, whatever its float operands are."""
    return name_of(op) in _TO_WHOLE_NUMBERS


def only_moves(op: Op) -> bool:
    """Returns whether an operation copies elements to places that do not depend on their own values."""
    return name_of(op) in _COPIES and arithmetic_of(op) is Arithmetic.EXACT


def is_in_place(op: Op) -> bool:
    """Returns whether each element of an operation's result is made from at most one element of each operand."""
    return is_elementwise(op) or only_moves(op)


def picks_elements(op: Op) -> bool:
    """Returns whether an operation takes elements from an array by their order, or by indices that are computed."""
    return name_of(op) in _PICKS or name_of(op) in ("dynamic_slice", "gather")


def is_cut(op: Op) -> bool:
    """Returns whether an operation takes parts of an array at fixed places."""
    return name_of(op) in ("slice", "split", "unstack")


def is_product(op: Op) -> bool:
    """Returns whether XLA may fuse an operation into a sum that reads it, and so leave its result unrounded."""
    return name_of(op) in ("div", "integer_pow", "mul", "square")


def may_end_in_product(op: Op) -> bool:
    """Returns whether the last step of an operation may be a multiplication, in whatever way XLA writes it out.

    That holds for any elementwise function that rounds, other than a sum or a cast: `log2(x)` is `log(x) * c`.
    """
    name = name_of(op)
    if name == "dot_general":
        (contracted, _), _ = op.params["dimension_numbers"]
        stage_dim = op.params["per_stage"].stage_dims[0] if op.name == "per_stage" else None
        shape = [size for dim, size in enumerate(op.operands[0].shape) if dim != stage_dim]
        return math.prod(shape[dim] for dim in contracted) == 1
    if is_elementwise(op):
        return arithmetic_of(op) is not Arithmetic.EXACT and name not in (*_SUMS, *_CASTS, QUANTIZE, ROUND_TERMS)
    return name in ("cumprod", "reduce", "reduce_prod", "scatter-mul") and arithmetic_of(op) is not Arithmetic.EXACT


def zeros_kept_from(op: Op) -> list[Value]:
    """Returns the operands of which a row of zeros can make part of the result exactly zero, in any arithmetic."""
    name = name_of(op)
    if name in ("div", "pow"):
        return op.operands[:1]
    return op.operands if name in _KEEP_ZEROS else []


def is_inner_product(matmul: Op) -> bool:
    """Returns whether a "dot_general" is only `(a * b).sum(axes)` of two different arrays."""
    (contracted, _), (batch, _) = matmul.params["dimension_numbers"]
    first, second = matmul.operands
    rank = len(contracted) + len(batch) + (matmul.name == "per_stage")
    return first is not second and max(first.rank, second.rank) <= rank


def constant_gain(op: Op) -> float | None:
    """Returns the size of the constant that an operation multiplies by, if that is what it does."""
    factors = {"mul": op.operands, "div": op.operands[1:]}.get(name_of(op), [])
    for size in (abs(complex(each.constant)) for each in factors if each.constant is not None and not each.rank):
        return size if name_of(op) == "mul" else 1 / size if size else np.inf
    return None


def multiplies_matrices(op: Op) -> bool:
    """Returns whether an operation is a matmul, a convolution or attention, or a kernel that has one."""
    name = name_of(op)
    return name in _MATMULS or (name in _WRAPPERS and any(map(_has_matmul, jaxprs_in_params(op.params))))


def _has_matmul(code: Jaxpr) -> bool:
    return any(
        equation.primitive.name in _MATMULS or any(map(_has_matmul, jaxprs_in_params(equation.params)))
        for equation in code.eqns
    )


def singular_operands(op: Op) -> list[Value]:
    """Returns the operands in which an operation magnifies an error without bound, if they are exactly 0 or 1."""
    name = name_of(op)
    if name == "div":
        return op.operands[1:]
    is_reciprocal = name == "integer_pow" and op.params["y"] < 0
    return op.operands if is_reciprocal or name in _SINGULAR else []


def examined_by(op: Op) -> list[Value]:
    """Returns the operands whose last bits can flip an operation's outcomes, or nothing if it is no decision."""
    if not outcomes_of(op):
        return []
    name = name_of(op)
    if name == "sort":
        examined = op.operands[: op.params["num_keys"]]
    elif name in _POOL_GRADIENTS:
        examined = [op.operands[_POOL_GRADIENTS[name]]]
    else:
        examined = op.operands
    return [value for value in examined if value.constant is None and is_float(value)]


def outcomes_of(op: Op) -> list[Value]:
    """Returns the results that would jump if a float operand crossed some threshold."""
    name = name_of(op)
    if name in _TO_WHOLE_NUMBERS or name in _FACTORIZATIONS or name in _POOL_GRADIENTS or name == "rem":
        return op.results
    if name == "sort":
        return op.results[1:]  # The first key, once sorted, changes no more than it did before.
    if name in _CASTS and is_float(op.results[0]):
        return op.results if _mantissa_bits(op) < _FINE_MANTISSA_BITS and _drops_bits(op) else []
    if name in _WRAPPERS and any(map(_decides, jaxprs_in_params(op.params))):
        return op.results
    outcomes = [result for result in op.results if not is_float(result)]
    return [] if outcomes and _tests_for_special_values(op) else outcomes


def _tests_for_special_values(op: Op) -> bool:
    """No last bit makes a number infinite or NaN, unless it is about to overflow anyway."""
    if op.results[0].dtype != np.bool_ or len(op.operands) != 2:
        return name_of(op) == "is_finite"
    scalars = (each.constant for each in filter(is_float, op.operands) if each.constant is not None and not each.rank)
    return op.operands[0] is op.operands[1] or not all(map(np.isfinite, scalars))


def _decides(code: Jaxpr) -> bool:
    """Returns whether code that stays wrapped in an operation computes anything discrete from floats."""
    for equation in code.eqns:
        reads, writes = ([is_float(var.aval) for var in each] for each in (equation.invars, equation.outvars))
        jumps = not all(writes) or equation.primitive.name in _TO_WHOLE_NUMBERS
        if (any(reads) and jumps) or any(map(_decides, jaxprs_in_params(equation.params))):
            return True
    return False


def _rounds(code: Jaxpr) -> bool:
    """Returns whether code that stays wrapped in an operation does more to floats than select them."""
    for equation in code.eqns:
        name, inner = equation.primitive.name, list(jaxprs_in_params(equation.params))
        is_exact = name in ("get", "swap") or _ARITHMETIC.get(name) is Arithmetic.EXACT
        if any(map(_rounds, inner)) if inner else not is_exact and any(is_float(var.aval) for var in equation.outvars):
            return True
    return False


def _mantissa_bits(cast: Op) -> int:
    return cast.params.get("mantissa_bits", _mantissa_bits_of(cast.results[0].dtype))


def _drops_bits(cast: Op) -> bool:
    return is_float(cast.operands[0]) and _mantissa_bits(cast) < _mantissa_bits_of(cast.operands[0].dtype)


@cache
def _mantissa_bits_of(dtype: Any) -> int:
    return int(jax.dtypes.finfo(dtype).nmant)
