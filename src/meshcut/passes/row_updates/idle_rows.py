"""Works out what a table's code computes in an idle row, which is one that no lookup has touched.

For Adagrad, with the table p, the sum of squares s, and the gradient g:

    g                              0
    t = s + g * g                  s
    d = sqrt(t) + 1e-10            anything
    u = g / d                      0, if d is neither zero nor NaN
    p - rate * u                   p, if that holds and the rate is finite

The conditions are left for the step to check. As when XLA drops the addition of a zero, the row then keeps its bits
even if one is -0.0, or is subnormal and would have been flushed.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any, Literal, NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.ir import Op, Region, Value
from meshcut.passes.row_updates.gradients import REDUCTIONS, RowCode, is_real, uniform_source
from meshcut.rules.ops.elementwise import MATERIALIZE


class Condition(NamedTuple):
    """What every element of a value must be for a zero to stay zero. A NaN is none of these."""

    value: Value
    needs: Literal["finite", "nonzero", "not negative"]


class Idle(NamedTuple):
    """What every element of an idle row equals, if the conditions hold. With neither field, nothing is known."""

    number: float | None = None
    table: Value | None = None
    """The argument of the graph whose own element it equals."""
    conditions: tuple[Condition, ...] = ()


_EXACT: dict[str, Callable[..., Any]] = {
    **{name: getattr(operator, name) for name in ("abs", "neg", "eq", "ne", "lt", "le", "gt", "ge")},
    "and": np.logical_and,
    "or": np.logical_or,
    "not": np.logical_not,
    "is_finite": np.isfinite,
    "sign": np.sign,
    "max": max,
    "min": min,
    "clamp": lambda low, x, high: min(max(x, low), high),
}
"""The operations that never round, so that Python's answer is the device's."""
_KEEPS_ZERO = (*REDUCTIONS, "sqrt", "square", "tanh", "convert_element_type", "reduce_precision")
_KEEPS_NUMBER = ("broadcast_in_dim", "reshape", "squeeze", MATERIALIZE)


def idle_rows(graph: Region, code: RowCode) -> Callable[[Value], Idle]:
    """Returns a function that says what any array of the code, or any of its operands, holds in an idle row."""
    producers = graph.producers()
    known = {each: Idle(table=each) for each in graph.params if each.shape[:1] == (code.rows,) and is_real(each)}

    def of(value: Value) -> Idle:
        return known.get(value) or Idle(_number_in(value, producers))

    for op in graph.ops:
        if op in code.scatters:
            known[op.results[0]] = of(op.operands[0])
        elif op in code.ops:
            known[op.results[0]] = _after(op, list(map(of, op.operands)))
    return of


def simplified(condition: Condition, producers: dict[Value, Op], idle: Callable[[Value], Idle]) -> list[Condition]:
    """Returns conditions that imply one and are cheaper to check, as `s >= 0` implies that `sqrt(s) + 1` is nonzero."""
    value, needs = condition
    if (number := idle(value).number) is not None and not idle(value).conditions and needs == "finite":
        return [] if np.isfinite(number) else [condition]
    if (op := producers.get(value)) is None:
        return [condition]
    others = [each for each in op.operands if not (idle(each).number or 0) > 0 or idle(each).conditions]
    if op.name == "select_n":
        implying = [Condition(each, needs) for each in op.operands[1:]]
    elif op.name in ("add", "add_any") and needs != "finite" and len(others) == 1:
        implying = [Condition(others[0], "not negative")]
    elif (op.name, needs) == ("sqrt", "not negative") or (op.name == "reduce_precision" and _keeps_value(op, value)):
        implying = [Condition(op.operands[0], needs)]
    elif op.name == "rsqrt" and needs == "finite":
        implying = simplified(Condition(op.operands[0], "nonzero"), producers, idle)
        return implying if all(each.needs == "not negative" for each in implying) else [condition]
    else:
        return [condition]
    return [simpler for each in implying for simpler in simplified(each, producers, idle)]


def _number_in(value: Value, producers: dict[Value, Op]) -> float | None:
    """Returns the constant that fills an array, unless it is NaN or so small that a processor may take it for zero."""
    source = uniform_source(value, producers)
    if (cast := producers.get(source)) and cast.name == "convert_element_type":
        source = cast.operands[0]
    if source.constant is None or source.rank or not (is_real(value) or value.dtype == np.bool_):
        return None
    number = float(np.asarray(source.constant).real.astype(value.dtype))
    return number if not is_real(value) or number == 0 or abs(number) >= jnp.finfo(value.dtype).tiny else None


def _after(op: Op, operands: list[Idle]) -> Idle:
    first, numbers = operands[0], [each.number for each in operands]
    if not (is_real(op.results[0]) or op.results[0].dtype == np.bool_) or op.results[0].type.is_quantised:
        return Idle()
    if op.name in _EXACT and None not in numbers:
        return Idle(float(_EXACT[op.name](*numbers)), conditions=_conditions_of(operands))
    if op.name in _KEEPS_NUMBER and first.table is None:
        return first
    if first.number == 0 and (op.name in _KEEPS_ZERO or (op.name == "integer_pow" and op.params["y"] > 0)):
        return first
    if first.table and _keeps_value(op, first.table):
        return first
    if op.name == "select_n":
        chosen = operands[1:] if first.number is None else [operands[1 + int(first.number)]]
        if len({each[:2] for each in chosen}) == 1:
            return chosen[0]._replace(conditions=_conditions_of([first, *chosen]))
    return _after_arithmetic(op, operands) if 0 in numbers else Idle()


def _after_arithmetic(op: Op, operands: list[Idle]) -> Idle:
    """Is `_after` for an operation that has a zero among its operands."""
    conditions = _conditions_of(operands)
    other = int(operands[0].number == 0)
    if op.name in ("add", "add_any") or (op.name == "sub" and operands[1].number == 0):
        return operands[other]._replace(conditions=conditions)
    if op.name == "mul" or (op.name == "div" and other == 1):
        number = operands[other].number
        if number is None:
            needed = Condition(op.operands[other], "finite" if op.name == "mul" else "nonzero")
            return Idle(0.0, conditions=(*conditions, needed))
        if np.isfinite(number) and (op.name == "mul" or number != 0):
            return Idle(0.0, conditions=conditions)
    return Idle()


def _keeps_value(op: Op, table: Value) -> bool:
    """Returns whether an operation leaves an element of a table as it is, as a cast to a wider type does."""
    if op.name == "reduce_precision":
        kind = jnp.finfo(table.dtype)
        return bool(op.params["exponent_bits"] >= kind.nexp and op.params["mantissa_bits"] >= kind.nmant)
    old, new = table.dtype, op.results[0].dtype
    is_wider = min(old.itemsize, new.itemsize) > 1 and jnp.promote_types(old, new) == new  # Float8 has no promotion.
    return op.name in ("convert_element_type", MATERIALIZE) and (old == new or is_wider)


def _conditions_of(operands: Sequence[Idle]) -> tuple[Condition, ...]:
    return tuple(dict.fromkeys(condition for each in operands for condition in each.conditions))
