"""Records calls of JAX code as a graph, which is handed to JAX only when somebody reads a result.

Waiting has three uses. A call whose results are dropped, such as the initialiser of a parameter that is then bound to
the state, costs JAX nothing. A value that no input feeds is *known*, and can be computed on the spot if Python wants to
branch on it. And a known value can be read again in a later JAX trace.
"""

import itertools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend import core, source_info_util

from meshcut.frontend.torch.symbolic.dtypes import WIDE, Array
from meshcut.jax_compat import to_plain_jaxpr
from meshcut.jax_compat.releases import INLINE_WHEN_TRACED

_serial_numbers = itertools.count()


class Routine:
    """JAX code that is traced once for its operands' types, and then inlined wherever it is called."""

    is_sum = False
    """Whether it adds or subtracts two terms. If it has one operand, the other term is a number."""
    is_quotient = False
    """Whether it divides one tensor by another."""

    def __init__(self, function: Callable[..., Sequence[Any]], types: Iterable[Any], is_wide: bool = False) -> None:
        """`types` has each operand's shape and dtype. `is_wide` says that a result has 64 bits."""
        types = [jax.ShapeDtypeStruct(each.shape, each.dtype) for each in types]
        with jax.enable_x64(is_wide or any(each.dtype in WIDE for each in types)), source_info_util.reset_name_stack():
            # JAX would expand `nonzero` and its like only when it compiles, and then in 32 bits.
            jaxpr = to_plain_jaxpr(jax.make_jaxpr(lambda *operands: function(*operands))(*types))
        self.results = jaxpr.out_avals
        atoms = [*jaxpr.jaxpr.outvars, *(atom for equation in jaxpr.eqns for atom in equation.invars)]
        read = set(map(id, atoms))
        self.used = [position for position, each in enumerate(jaxpr.jaxpr.invars) if id(each) in read]
        """The operands that it reads, which are all that `run` takes. So `zeros_like(x)` does not depend on `x`."""
        with jax.enable_x64():
            self.jaxpr = jaxpr if len(self.used) == len(types) else _without_unused(jaxpr, self.used)
        self.run = jax.jit(core.jaxpr_as_fun(self.jaxpr), inline=INLINE_WHEN_TRACED)


def _without_unused(closed: Any, used: Sequence[int]) -> Any:
    def run(*operands: Any) -> Any:
        by_position = dict(zip(used, operands, strict=True))
        return core.jaxpr_as_fun(closed)(*(by_position.get(position) for position in range(len(closed.in_avals))))

    with source_info_util.reset_name_stack():
        return jax.make_jaxpr(run)(*(closed.in_avals[position] for position in used))


class Origin(NamedTuple):
    """Where a call was made: the Python stack, and the names that mark a backward pass or a recomputation."""

    traceback: Any = None
    names: Any = source_info_util.new_name_stack()


@dataclass(slots=True, eq=False, weakref_slot=True)
class Call:
    """One call of a routine. `arrays` are its results in the JAX trace `emitted_in`."""

    routine: Routine | None
    operands: Sequence["Value"]
    origin: Origin
    serial: int
    is_known: bool
    trace: Any
    """The JAX trace that the inputs of this call belong to, or None if it can be emitted in any."""
    arrays: Sequence[Any] = ()
    emitted_in: Any = None
    contents: Sequence[Array] | None = None


@dataclass(slots=True, eq=False)
class Value:
    """An immutable array: one result of a call. An input or a constant is the result of a call with no routine."""

    call: Call
    index: int
    shape: tuple[int, ...]
    dtype: Any
    bounds: tuple[float, float] | None = None
    """The least and the greatest that an element can be, where a random draw says so."""

    @property
    def is_known(self) -> bool:
        return self.call.is_known


def next_serial() -> int:
    """Returns a number that is above the serial numbers of all calls so far, and below those of all later ones."""
    return next(_serial_numbers)


def current_trace() -> Any:
    return core.get_opaque_trace_state()


def given(array: Any) -> Value:
    """Returns the value of an input, whose elements Python may not look at."""
    trace = current_trace() if isinstance(array, jax.core.Tracer) else None
    return Value(Call(None, (), Origin(), -1, False, trace, [array]), 0, tuple(array.shape), array.dtype)


def constant(array: Array) -> Value:
    return Value(Call(None, (), Origin(), -1, True, None, [array], contents=[array]), 0, array.shape, array.dtype)


def apply(routine: Routine, operands: Sequence[Value], origin: Origin) -> list[Value]:
    """Records a call, and returns its results."""
    is_known, trace, operands = True, None, [operands[position] for position in routine.used]
    for operand in operands:
        is_known, trace = is_known and operand.call.is_known, trace or operand.call.trace
    call = Call(routine, operands, origin, next(_serial_numbers), is_known, trace)
    return [Value(call, index, each.shape, each.dtype) for index, each in enumerate(routine.results)]


def emit(calls: Iterable[Call]) -> None:
    """Adds these calls, and those that they need, to the current JAX trace in the order in which they were made."""
    trace = current_trace()
    with jax.enable_x64():  # The routines' types are fixed already, so this only stops JAX narrowing a constant.
        outer = source_info_util.current_name_stack()
        for call in _needed(calls, lambda call: call.emitted_in is not None and call.emitted_in == trace):
            assert call.routine
            with source_info_util.user_context(call.origin.traceback, name_stack=outer + call.origin.names):
                call.arrays = run(call, [operand.call.arrays[operand.index] for operand in call.operands])
            call.emitted_in = trace


def run(call: Call, operands: Sequence[Any]) -> Any:
    """Adds one call to the current JAX trace.

    XLA would turn `1 - p + 1e-8` into `(1 + 1e-8) - p`. So a computed term is rounded before a constant is added to it.
    That changes no value, and XLA fuses it, but does not see through it. It would flush float16's subnormal numbers.
    The same keeps `a / b / b`, which is in the gradient of a quotient, from becoming `a / (b * b)`.
    """
    assert call.routine
    arrays = list(operands)
    unknown = [at for at, operand in enumerate(call.operands) if not operand.is_known]
    for at in unknown:
        term = call.operands[at]
        if not term.call.routine or term.dtype not in (np.float32, np.float64, jnp.bfloat16):
            continue
        if (call.routine.is_sum and len(unknown) == 1) or (call.routine.is_quotient and term.call.routine.is_quotient):
            arrays[at] = jax.lax.reduce_precision(arrays[at], jnp.finfo(term.dtype).nexp, jnp.finfo(term.dtype).nmant)
    return call.routine.run(*arrays)


def contents(value: Value) -> Array:
    """Computes a known value now, outside any JAX trace."""
    if value.call.contents is None:
        calls = _needed([value.call], lambda call: call.contents is not None)
        done = {each.call: each.call.contents for call in calls for each in call.operands if each.call.contents}
        positions = {call: position for position, call in enumerate([*done, *calls])}
        steps = tuple((call.routine, tuple((positions[x.call], x.index) for x in call.operands)) for call in calls)
        with jax.core.eval_context(), jax.enable_x64(), jax.default_device("cpu"):
            results = _compiled(steps)([[each[index] for index in range(len(each))] for each in done.values()])
            value.call.contents = [np.asarray(each) for each in results]
    return value.call.contents[value.index]


@cache
def _compiled(steps: tuple[tuple[Routine, tuple[tuple[int, int], ...]], ...]) -> Callable[..., Any]:
    """Returns a chain of calls as one function, because compiling costs about as much for one call as for twenty."""

    def run(results: list[Any]) -> Any:
        for routine, operands in steps:
            results = [*results, routine.run(*(results[call][index] for call, index in operands))]
        return results[-1]

    return jax.jit(run, compiler_options={"xla_allow_excess_precision": False, "xla_backend_optimization_level": 0})


def _needed(calls: Iterable[Call], is_done: Callable[[Call], bool]) -> list[Call]:
    needed, waiting = set[Call](), list(calls)
    while waiting:
        call = waiting.pop()
        if call.routine and call not in needed and not is_done(call):
            needed.add(call)
            waiting += [operand.call for operand in call.operands]
    return sorted(needed, key=lambda call: call.serial)
