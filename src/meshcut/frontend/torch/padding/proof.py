"""Proves that two recordings give the same results, if one gets the other's batch with padding.

The proof holds for any weights and any data, so it needs neither, and comes out the same in every process. The results
can differ only as far as sums round differently, or if the arithmetic on the padding overflows, which gives a NaN.
"""

import contextlib
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Any

import jax
import numpy as np
from jax.extend import core

from meshcut.frontend.torch.padding import bounds
from meshcut.frontend.torch.padding.lengths import Padding
from meshcut.frontend.torch.padding.rules import RULES, SIZES, Pair
from meshcut.frontend.torch.padding.twins import Axis, NotProved, Twins, require
from meshcut.frontend.torch.symbolic.recordings import constant_key, is_input
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value

Calls = tuple[Call, Call]


def are_equal(own: Sequence[Value], padded: Sequence[Value], paddings: Mapping[Calls, Padding]) -> bool:
    """`paddings` has each padded leaf of the batch, by its two placeholders."""
    known: dict[Calls, tuple[Twins, ...]] = {calls: (_of_leaf(*calls, each),) for calls, each in paddings.items()}
    try:
        for values in zip(own, padded, strict=True):
            found = _twins_of(*values, known)
            require(found.agree and not found.is_stretched)
    except NotProved:
        return False
    return True


def _of_leaf(own: Call, padded: Call, padding: Padding) -> Twins:
    unknown = Twins.opaque(_axes(own.arrays[0], padded.arrays[0]), True)
    if padding.filler is None:
        return replace(unknown, repeats=True)
    real = bounds.Bounds(0, padding.filler - 1) if padding.is_above_all else bounds.ANY
    return Twins.of(unknown.axes, True, real, lambda region: bounds.exactly(padding.filler) if region else real)


def _axes(own: Any, padded: Any) -> tuple[Axis, ...]:
    require(own.dtype == padded.dtype and len(own.shape) == len(padded.shape))
    axes = tuple(map(Axis, own.shape, padded.shape))
    require(all(0 < each.own < each.padded for each in axes if each.is_stretched))
    return axes


def _twins_of(own: Value, padded: Value, known: dict[Calls, tuple[Twins, ...]]) -> Twins:
    """Walks what two values need, and adds the results of each pair of calls to what is `known`."""
    own, padded = _source_of(own), _source_of(padded)
    waiting = [(own.call, padded.call)]
    while waiting:
        one, two = calls = waiting[-1]
        if calls in known:
            waiting.pop()
        elif not (one.routine and two.routine):
            require(not (one.routine or two.routine))
            known[calls] = (_of_given(one, two),)
        else:
            ones, twos = ([*map(_source_of, each.operands)] for each in calls)
            require([x.index for x in ones] == [x.index for x in twos])
            operands = [((x.call, y.call), x.index) for x, y in zip(ones, twos, strict=True)]
            if missing := [each for each, _ in operands if each not in known]:
                waiting += missing
            else:
                known[calls] = _of_routines(one.routine, two.routine, tuple(known[x][at] for x, at in operands))
    require(own.index == padded.index)
    return known[own.call, padded.call][own.index]


def _source_of(value: Value) -> Value:
    """Looks through copies and the barriers of checkpoints, which two recordings may place differently."""
    while value.call.routine and (at := _passed_on(value.call.routine.jaxpr.jaxpr, value.index)) is not None:
        value = value.call.operands[at]
    return value


def _passed_on(jaxpr: Any, result: int) -> int | None:
    """Returns the place of the operand that a jaxpr returns as this result, if there is one."""
    atom = jaxpr.outvars[result]
    for each in reversed(jaxpr.eqns):
        if each.primitive.name == "remat2" and atom in each.outvars:
            at = _passed_on(each.params["jaxpr"], each.outvars.index(atom))
            atom = atom if at is None else each.invars[at]
    return next((at for at, each in enumerate(jaxpr.invars) if each is atom), None)


def _of_given(own: Call, padded: Call) -> Twins:
    if is_input(own) or is_input(padded):
        return Twins.opaque(_axes(own.arrays[0], padded.arrays[0]), own is padded)
    return _of_constants(own.arrays[0], padded.arrays[0])


def _of_constants(own: Any, padded: Any) -> Twins:
    axes, agree = _axes(own, padded), own is padded or constant_key(own) == constant_key(padded)
    if padded.size != 1 or jax.dtypes.issubdtype(own.dtype, jax.dtypes.prng_key):
        return Twins.opaque(axes, agree)
    return Twins.of(axes, agree, bounds.exactly(own), lambda _: bounds.exactly(padded))


@lru_cache(4096)
def _of_routines(own: Routine, padded: Routine, operands: tuple[Twins, ...]) -> tuple[Twins, ...]:
    return tuple(_of_jaxprs(own.jaxpr, padded.jaxpr, operands))


def _of_jaxprs(own: Any, padded: Any, operands: Sequence[Twins]) -> list[Twins]:
    """Takes two closed jaxprs, which must have the same equations in the same order."""
    require([x.primitive for x in own.eqns] == [x.primitive for x in padded.eqns])
    require(len(own.consts) == len(padded.consts))
    known: dict[tuple[Any, Any], Twins] = {}

    def write(ones: Sequence[Any], twos: Sequence[Any], found: Sequence[Twins]) -> None:
        known.update(zip(zip(ones, twos, strict=True), found, strict=True))

    def read(ones: Sequence[Any], twos: Sequence[Any]) -> list[Twins]:
        require([type(x) for x in ones] == [type(x) for x in twos])
        pairs = list(zip(ones, twos, strict=True))
        require(all(isinstance(x, core.Literal) or (x, y) in known for x, y in pairs))
        return [_of_literals(x, y) if isinstance(x, core.Literal) else known[x, y] for x, y in pairs]

    write(own.jaxpr.constvars, padded.jaxpr.constvars, list(map(_of_constants, own.consts, padded.consts)))
    write(own.jaxpr.invars, padded.jaxpr.invars, operands)
    for one, two in zip(own.eqns, padded.eqns, strict=True):
        require(len(one.outvars) == len(two.outvars))
        write(one.outvars, two.outvars, _of_equations(one, two, read(one.invars, two.invars)))
    return read(own.jaxpr.outvars, padded.jaxpr.outvars)


def _of_literals(own: Any, padded: Any) -> Twins:
    return _of_constants(*(np.asarray(each.val, each.aval.dtype) for each in (own, padded)))


def _of_equations(own: Any, padded: Any, operands: Sequence[Twins]) -> list[Twins]:
    """With no rule, results agree only if no padding comes near them. Some that do not may yet be left unused."""
    name, results = (
        own.primitive.name,
        [_axes(x.aval, y.aval) for x, y in zip(own.outvars, padded.outvars, strict=True)],
    )
    if name == "jit":
        return _of_jaxprs(own.params["jaxpr"], padded.params["jaxpr"], operands)
    differing = {key for key, value in own.params.items() if not _is_equal(value, padded.params[key])}
    axes = [axis for each in (*results, *(x.axes for x in operands)) for axis in each]
    if name in RULES and differing <= SIZES and all(each.own for each in axes):
        with contextlib.suppress(NotProved):
            return [RULES[name](Pair(own, padded, each), *operands) for each in results]
    agree = not differing and all(x.agree for x in operands) and not any(each.is_stretched for each in axes)
    return [Twins.opaque(each, agree, bounds.unknown(*(x.everywhere for x in operands))) for each in results]


def _is_equal(one: Any, other: Any) -> bool:
    return one is other or (one == other) is True
