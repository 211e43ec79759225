"""Makes the arguments of a function's prints and checks into further results of it, which is functionalization.

    scan { h = ...; print("{}", max(h)) }      ->      maxima = scan { h = ...; yield max(h) }
    return loss                                        return loss, maxima

What remains is an ordinary graph, so every pass keeps a print's values as it keeps a metric's. A branch returns zeros
for the effects of the others, and marks them as not having happened. A `while` loop has no fixed number of trips, so it
carries a buffer. backends/effects.py turns the results into text.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np
from msgspec.structs import replace

from meshcut.backends.effects import Effect
from meshcut.backends.executable import MAX_METRIC_SIZE
from meshcut.errors import BadInput
from meshcut.ir import ArrayType, Cond, Op, Region, Scan, Source, Value, While
from meshcut.ir.build import inline
from meshcut.ir.control_flow import Output
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.tracing import call, instantiate, trace

NOT_HAPPENED = np.int32(-1)
UNCOUNTED_TRIPS = 64
"""A print in a `while` loop that has no counter is reported this often. One more line then says that it went on."""
_WENT_ON = 1 << 30


@dataclass(eq=False, slots=True, kw_only=True)
class EffectOp(Op):
    """A print or a check, until it is lifted. Its operands are those that it returns, and then the effect's arrays."""

    name: str = field(default="effect", init=False)
    effect: Effect

    @property
    def attributes(self) -> dict[str, Any]:
        return {"is_check": self.effect.is_check}


class Lifted(NamedTuple):
    """An effect, and the values of one region that hold its arrays."""

    effect: Effect
    values: list[Value]
    source: Source


def lift_effects(graph: Region) -> tuple[Effect, ...]:
    """Appends the arrays of the graph's effects to its results, and returns the effects in the same order."""
    for region in reversed(list(graph.walk_regions())):
        region.ops = [each for op in region.ops for each in (*_moved_checks(op), op)]
    places = {op: place for place, op in enumerate(graph.walk())}
    if not any(isinstance(op, EffectOp) for op in places):
        return ()
    effects = _append(graph, _Lifter(places, lambda op: not op.results).lift(graph))
    remove_dead_code(graph)  # A check that returns its operands counts only if those are used.
    return effects + _append(graph, _Lifter(places, lambda op: True).lift(graph))


def lift_values(graph: Region, values: Collection[Value]) -> list[Value]:
    """Returns these values as the graph's own region can read them, with a leading dimension for each loop."""
    marks = set()
    for region in graph.walk_regions():
        defined = [*region.params, *(result for op in region.ops for result in op.results)]
        own = [EffectOp([value], [], effect=Effect(False, {}, False)) for value in defined if value in values]
        region.ops += own
        marks.update(own)
    return [each.values[-1] for each in _Lifter(defaultdict(int), marks.__contains__).lift(graph)]


def drop_effects(graph: Region) -> list[Source]:
    """Removes the graph's effects, and returns the lines of those that would have counted."""
    found = [op for op in graph.walk() if isinstance(op, EffectOp)]
    if any(op.results for op in found):
        remove_dead_code(graph)
    kept = set(graph.walk()) if found else set()
    for region in graph.walk_regions() if found else ():
        _take_effects(region, lambda op: True)
    return [op.source for op in found if not op.results or op in kept]


def _moved_checks(loop: Op) -> list[Op]:
    """Moves the checks in a `while` loop's test to the end of its body, and returns those for before the first trip."""
    if not (
        isinstance(loop, While) and any(isinstance(op, EffectOp) and op.effect.is_check for op in loop.test.walk())
    ):
        return []
    for region in loop.test.walk_regions():
        checks = [op for op in _take_effects(region, lambda op: True) if op.effect.is_check]
        region.ops += [
            EffectOp(op.operands[len(op.results) :], [], source=op.source, effect=op.effect) for op in checks
        ]
    inline(loop.test, loop.operands, before := list[Op]())
    inline(loop.test, [*loop.body.params[: loop.num_consts], *loop.body.results], loop.body.ops)
    for region in loop.test.walk_regions():
        _take_effects(region, lambda op: True)
    return before


def _take_effects(region: Region, is_taken: Callable[[EffectOp], bool]) -> list[EffectOp]:
    """Removes some of a region's own effects. Their results' users then read their operands."""
    taken = [op for op in region.ops if isinstance(op, EffectOp) and is_taken(op)]
    bypassed: Renaming = {}
    for op in taken:
        bypassed |= zip(op.results, renamed(op.operands, bypassed), strict=False)
    region.substitute(bypassed)
    gone = set[Op](taken)
    region.ops = [op for op in region.ops if op not in gone]
    return taken


def _append(graph: Region, lifted: list[Lifted]) -> tuple[Effect, ...]:
    for effect, values, source in lifted:
        if (size := max((value.type.size for value in values), default=0)) > MAX_METRIC_SIZE:
            raise BadInput(
                f"{source} prints {size:,} numbers{', over the trips of its loops' * bool(effect.loops)}. Workers "
                f"report at most {MAX_METRIC_SIZE:,}, in a print or as a metric.\nPrint a part, or a summary such as "
                "the largest. To see all of it, name it with checkpoint_name, and use `meshcut replay --save`."
            )
        graph.results += values
    return tuple(replace(effect, arrays=len(values)) for effect, values, _ in lifted)


@dataclass
class _Lifter:
    """Brings the effects for which `is_lifted` holds out of their loops and branches."""

    places: dict[Op, int]
    is_lifted: Callable[[EffectOp], bool]

    def lift(self, region: Region) -> list[Lifted]:
        """Removes the effects of a region and of those inside it, and returns them with values of this region."""
        found = [
            Lifted(replace(op.effect, place=self.places[op]), op.operands[len(op.results) :], op.source)
            for op in _take_effects(region, self.is_lifted)
        ]
        own, region.ops = region.ops, []
        for op in own:
            if isinstance(op, Scan):
                found += [self._out_of_scan(op, each) for each in self.lift(op.body)]
            elif isinstance(op, While):
                drop_effects(op.test)
                found += [self._out_of_while(op, each, region.ops) for each in self.lift(op.body)]
            elif isinstance(op, Cond):
                found += [_out_of_branch(op, branch, each) for branch in op.regions for each in self.lift(branch)]
            region.ops.append(op)
        return found

    def _out_of_scan(self, scan: Scan, inner: Lifted) -> Lifted:
        effect, rows, source = inner if inner.values else _conditional(inner, scan.body)
        stacks = [Value(row.type.stacked(scan.length)) for row in rows]
        scan.rewire(outputs=[*scan.outputs, *map(Output, rows, stacks)])
        return Lifted(replace(effect, loops=((self.places[scan], scan.reverse), *effect.loops)), stacks, source)

    def _out_of_while(self, loop: While, inner: Lifted, before: list[Op]) -> Lifted:
        """Has the loop carry the arrays of the first trips in which the effect happens, and how many there were."""
        effect, rows, source = _conditional(inner, loop.body)
        length = 1 if effect.is_check else (loop.counted_trips or UNCOUNTED_TRIPS) + 1
        types = [ArrayType((), np.dtype(np.int32)), *(row.type.stacked(length) for row in rows)]
        loop.operands += [filled(types[0], 0, source, before), *_not_happened(types[1:], source, before)]
        for region in loop.regions:
            region.params += map(Value, types)
        operands = [*loop.body.params[-len(types) :], *rows]
        code = trace(partial(_with_row, not effect.is_check), [each.type for each in operands])
        loop.body.results += instantiate(code, operands, source, loop.body.ops)
        loop.results += map(Value, types)
        loop.num_carry += len(types)
        templates = effect.templates | {_WENT_ON: f"(a loop went on after {length - 1} prints, which are all it keeps)"}
        effect = replace(effect, templates=templates, loops=((self.places[loop], False), *effect.loops))
        return Lifted(effect, loop.results[-len(rows) :], source)


def _with_row(marks_last: bool, count: Any, *arrays: Any) -> list[Any]:
    """Takes buffers and then a row for each, and writes those at `count`. It moves on if the effect has happened."""
    buffers, (choice, *arguments) = arrays[: len(arrays) // 2], arrays[len(arrays) // 2 :]
    if marks_last:
        choice = jnp.where((count == len(buffers[0]) - 1) & (choice >= 0), np.int32(_WENT_ON), choice)
    is_written = jnp.arange(len(buffers[0]), dtype=np.int32) == count
    pairs = zip(buffers, [choice, *arguments], strict=True)
    written = [jnp.where(is_written.reshape(-1, *[1] * row.ndim), row[None], buffer) for buffer, row in pairs]
    return [count + (choice >= 0).any().astype(np.int32), *written]


def _out_of_branch(cond: Cond, own: Region, inner: Lifted) -> Lifted:
    effect, values, source = _conditional(inner, own)
    types = [value.type for value in values]
    for branch in cond.regions:
        branch.results += values if branch is own else _not_happened(types, source, branch.ops)
    cond.results += map(Value, types)
    return Lifted(effect, cond.results[-len(types) :], source)


def _conditional(lifted: Lifted, region: Region) -> Lifted:
    """Returns an effect with an array that says whether it has happened."""
    effect, values, source = lifted
    if effect.is_conditional:
        return lifted
    trips = values[0].shape[: len(effect.loops)] if values else ()
    choice = filled(ArrayType(trips, np.dtype(np.int32)), 0, source, region.ops)
    return Lifted(replace(effect, is_conditional=True), [choice, *values], source)


def _not_happened(types: Sequence[ArrayType], source: Source, ops: list[Op]) -> list[Value]:
    return [filled(each, 0 if position else NOT_HAPPENED, source, ops) for position, each in enumerate(types)]


def filled(type: ArrayType, element: Any, source: Source, ops: list[Op]) -> Value:
    """Appends to `ops` the code for an array whose elements are all the same."""
    return call(lambda: jnp.full(type.shape, element, type.dtype), [], source, ops)
