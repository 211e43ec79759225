"""Moves a table's update to a short list of the rows that were looked up.

    g = zeros(rows).at[ids].add(terms)            touched, slots = distinct(ids)
    new = update(table, g)                  ->    g = zeros(len(ids)).at[slots].add(terms)
                                                  new = table.at[touched].set(update(table[touched], g))

If one of the proof's conditions fails in some step, as when the learning rate is NaN, a loop of one trip then updates
the other rows too. So the result never depends on the conditions, and only the time does.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial, reduce
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Region, Source, Value, While
from meshcut.ir.build import DependencyCycle, constant, in_dependency_order
from meshcut.ir.graph import Renaming, renamed
from meshcut.ir.settings import LONG_DIMENSION
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.row_updates.gradients import RowCode, find_row_code, has_rows, uniform_source
from meshcut.passes.row_updates.idle_rows import Condition, Idle, idle_rows, simplified
from meshcut.passes.simplify import Simplify
from meshcut.passes.tracing import call, instantiate, trace
from meshcut.rules.ops.elementwise import MATERIALIZE

ROWS_PER_LOOKUP = 4
"""A listed row is gathered and scattered, which costs about this many times as much as passing over it."""
_JOINING = {"reduce_max": lax.max, "reduce_min": lax.min, "reduce_or": lax.bitwise_or, "reduce_and": lax.bitwise_and}


class UpdateRows(Pass, frozen=True):
    """Updates only the rows that were looked up, in each table whose other rows are proved to stay as they are."""

    least_bytes: int = 1 << 20
    """A smaller table takes less time to update whole than its lookups take to sort."""

    activity = "updating only the rows that were looked up"

    def apply(self, graph: Region) -> None:
        if not (tables := self._tables_in(graph)):
            raise PassDoesNotApply("The program has no large table whose update leaves the other rows alone.")
        ops: list[Op] = []
        final = {value: new for table in tables for value, new in table.update_touched(ops).items()}
        if any(table.conditions for table in tables):
            final = _catch_up(tables, final, ops)
        for op in Region([], ops, []).walk():
            op.origin = object()  # No two of them compute the same elements of a result.
        graph.results = renamed(graph.results, final)
        totals = {op for table in tables for op in table.code.totals}
        try:
            graph.ops = in_dependency_order([op for op in graph.ops if op not in totals], ops, graph.results)
        except DependencyCycle as error:
            raise PassDoesNotApply(f"A lookup needs the gradient of its own table: {error}.") from None
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        names = dict.fromkeys(str(table.scatters[0].source) for table in self._tables_in(graph))
        return f"update only the rows that are looked up at {', '.join(names)}"

    def applies_to(self, graph: Region) -> bool:
        return bool(self._tables_in(graph))

    def _tables_in(self, graph: Region) -> list["_Table"]:
        def is_worthwhile(code: RowCode) -> bool:
            is_large = max(op.results[0].type.bytes for op in code.scatters) >= self.least_bytes
            return is_large and 0 < ROWS_PER_LOOKUP * code.lookups <= code.rows < LONG_DIMENSION

        found = (_Table.of(graph, code) for code in find_row_code(graph) if is_worthwhile(code))
        return [table for table in found if table.is_proved()]


@dataclass
class _Table:
    """One table's code, with the proof about its idle rows."""

    code: RowCode
    ops: list[Op]
    """The scatters and the operations by row, in order."""
    totals: list[Op]
    results: list[Value]
    """Those arrays that follow from the gradient and that the graph returns."""
    idle: Callable[[Value], Idle]
    touched: Value = field(init=False)

    @staticmethod
    def of(graph: Region, code: RowCode) -> "_Table":
        ops, changed = [op for op in graph.ops if op in code.scatters or op in code.ops], set[Value]()
        for op in ops:
            if op in code.scatters or not changed.isdisjoint(op.operands):
                changed.update(op.results)
        results = [each for each in dict.fromkeys(graph.results) if each in changed]
        return _Table(code, ops, [op for op in graph.ops if op in code.totals], results, idle_rows(graph, code))

    @property
    def source(self) -> Source:
        return self.ops[-1].source

    @property
    def scatters(self) -> list[Op]:
        return [op for op in self.ops if op in self.code.scatters]

    @property
    def conditions(self) -> list[Condition]:
        producers = {op.results[0]: op for op in self.ops}
        needed = (condition for each in self.results for condition in self.idle(each).conditions)
        return list(dict.fromkeys(each for condition in needed for each in simplified(condition, producers, self.idle)))

    def is_proved(self) -> bool:
        """Returns whether each result is an argument of its own in idle rows, and each total knows what those add."""
        kept = [self.idle(each).table for each in self.results]
        if not kept or len(set(kept)) < len(kept):
            return False
        terms = [(op.name, self.idle(op.operands[0])) for op in self.totals]
        return all(old and old.type == new.type for old, new in zip(kept, self.results, strict=True)) and all(
            not term.conditions and (term.number == 0 if name == "reduce_sum" else term.number is not None)
            for name, term in terms
        )

    def update_touched(self, ops: list[Op]) -> Renaming:
        """Appends the code for the touched rows, and returns each result with only those rows updated."""
        rows, scatters = self.code.rows, self.scatters
        indices = [op.operands[1] for op in scatters]
        clips = [op.params["mode"] == lax.GatherScatterMode.CLIP for op in scatters]
        listing = trace(partial(_list_rows, rows, clips), [each.type for each in indices])
        self.touched, *slots = instantiate(listing, indices, scatters[0].source, ops)
        listed: Renaming = {}

        def shortened(value: Value) -> Value:
            if has_rows(value, rows) and value not in listed:
                found = call(lambda x, at: x.at[at].get(mode="clip"), [value, self.touched], self.source, ops)
                # Read inside another leaf's update, these rows would make XLA copy their table before writing to it.
                listed[value] = Value(found.type)
                ops.append(Op(MATERIALIZE, [found], [listed[value]], {}, self.source, lax.optimization_barrier_p))
            return listed.get(value, value)

        for op in self.ops:
            if op in self.code.scatters:
                operands = [shortened(op.operands[0]), slots[scatters.index(op)], op.operands[2]]
                changes = {"indices_are_sorted": False, "mode": lax.GatherScatterMode.FILL_OR_DROP}
            else:
                operands, changes = list(map(shortened, op.operands)), {}
            listed[op.results[0]] = _copy(op, operands, self.code.lookups, ops, changes)
        for op in self.totals:
            total = _copy(op, [listed[op.operands[0]]], None, ops)
            if op.name in _JOINING:  # The list may have no idle row.
                idle = constant(np.array(self.idle(op.operands[0]).number).astype(total.dtype))
                call(_JOINING[op.name], [total, idle], op.source, ops)
            ops[-1].results = op.results

        def write(table: jax.Array, at: jax.Array, new: jax.Array) -> jax.Array:
            return table.at[at].set(new, mode="drop")

        return {
            each: call(write, [self.old(each), self.touched, listed[each]], self.source, ops) for each in self.results
        }

    def old(self, result: Value) -> Value:
        """Returns the argument that a result replaces."""
        table = self.idle(result).table
        assert table
        return table

    def with_no_gradient(self, current: Renaming, ops: list[Op]) -> Renaming:
        """Appends the code for all rows as if all were idle. `current` has the array to read for each result."""
        values = {self.old(each): current[each] for each in self.results}
        for op in self.ops:
            operands = renamed(op.operands, values)
            values[op.results[0]] = operands[0] if op in self.code.scatters else _copy(op, operands, None, ops)
        return values


def _list_rows(rows: int, clips: Sequence[bool], *indices: jax.Array) -> list[jax.Array]:
    """Returns a list in which each touched row appears once, and for each array of indices their places in that list.

    The list has a place for each index. The spare ones hold `rows`, and the terms that are dropped go to none.
    """
    parts = [jnp.clip(each, 0, rows - 1) if clip else each for each, clip in zip(indices, clips, strict=True)]
    ids = jnp.concatenate(
        [jnp.where((each >= 0) & (each < rows), each, rows).astype(np.int32).ravel() for each in parts]
    )
    places = lax.iota(np.int32, len(ids))
    ranked, order = lax.sort([ids, places], num_keys=1)
    is_first = jnp.pad(ranked[1:] != ranked[:-1], (1, 0), constant_values=True)
    firsts = jnp.where(ranked < rows, lax.cummax(jnp.where(is_first, places, 0)), len(ids))
    slots = jnp.split(
        lax.sort([order, firsts], num_keys=1)[1], np.cumsum([each.size for each in indices])[:-1].tolist()
    )
    return [
        jnp.where(is_first, ranked, rows),
        *(part.reshape(each.shape) for part, each in zip(slots, indices, strict=True)),
    ]


def _copy(op: Op, operands: list[Value], rows: int | None, ops: list[Op], changes: Any = ()) -> Value:
    """Appends an operation again for other operands, and with this many rows if that is given."""
    copy = op.clone({})
    copy.operands, (result,) = operands, copy.results
    copy.params.update(changes)
    if rows is not None:
        result.type = result.type._replace(shape=(rows, *result.shape[1:]))
        copy.params.update({name: result.shape for name in ("shape", "new_sizes") if name in op.params})
    ops.append(copy)
    return result


def _catch_up(tables: list[_Table], current: Renaming, ops: list[Op]) -> Renaming:
    """Appends the loop that updates the idle rows if a condition fails, and returns the arrays that it leaves.

    A branch would make XLA copy the tables. The conditions are checked on the new arrays for the same reason.
    """
    source, failures = tables[0].source, list[Value]()
    for table in tables:
        values = table.with_no_gradient(current, ops)
        producers = {op.results[0]: op for op in ops}
        for value, needs in table.conditions:
            checked = uniform_source(values.get(value, value), producers)
            failures.append(call(partial(_fails, needs), [checked], source, ops))
    is_needed = call(lambda *each: reduce(lax.bitwise_or, each), failures, source, ops)

    body, carried = list[Op](), {result: Value(result.type) for result in current}
    updated = {}
    for table in tables:
        values = table.with_no_gradient(carried, body)
        for each in table.results:
            updated[each] = call(_keep_touched, [table.touched, carried[each], values[each]], source, body)
    consts = _free_values(body, carried.values())
    params = {each: Value(each.type) for each in consts}
    region = Region([*params.values(), Value(is_needed.type), *carried.values()], body, [])
    region.results = [constant(False), *(updated[each] for each in current)]
    region.substitute(params)
    given = [Value(each.type) for each in region.params]
    results = [Value(each.type) for each in region.results]
    ops.append(
        While(
            [*consts, is_needed, *current.values()],
            results,
            source=source,
            regions=(Region(given, [], [given[len(consts)]]), region),
            num_consts=len(consts),
            num_carry=len(results),
            counted_trips=1,
        )
    )
    return dict(zip(current, results[1:], strict=True))


def _fails(needs: str, x: jax.Array) -> jax.Array:
    if needs == "nonzero":
        return ~jnp.all(jnp.abs(x) >= jnp.finfo(x.dtype).tiny)
    return ~jnp.all(jnp.isfinite(x) if needs == "finite" else x >= 0)


def _keep_touched(touched: jax.Array, old: jax.Array, new: jax.Array) -> jax.Array:
    is_touched = jnp.zeros(len(old), np.int32).at[touched].add(1, mode="drop") > 0
    return lax.select(lax.broadcast_in_dim(is_touched, old.shape, [0]), old, new)


def _free_values(ops: Sequence[Op], bound: Iterable[Value]) -> list[Value]:
    """Returns what some operations read from outside."""
    defined = {*bound, *(result for op in ops for result in op.results)}
    return list(dict.fromkeys(x for op in ops for x in op.operands if x not in defined and x.constant is None))
