"""Finds the gradients of lookups, which are zero in most rows, and the code that treats each of their rows alike."""

from dataclasses import dataclass, field

import jax.numpy as jnp

from meshcut.ir import Op, Region, Value
from meshcut.rules.helpers.addressing import Addressing
from meshcut.rules.rounding import is_elementwise

REDUCTIONS = ("reduce_sum", "reduce_max", "reduce_min", "reduce_and", "reduce_or")


@dataclass(eq=False)
class RowCode:
    """Some gradients of one table, and the operations that follow from them. Rows are the first dimension."""

    rows: int
    scatters: set[Op] = field(default_factory=set)
    """The operations that add the gradients of lookups into rows."""
    ops: set[Op] = field(default_factory=set)
    """The operations whose results have a row for each of the table's, which follows from that row of the operands."""
    totals: set[Op] = field(default_factory=set)
    """The reductions over the rows, such as that of a norm."""
    escapes: bool = False
    """Whether any other operation reads one of the arrays."""

    @property
    def lookups(self) -> int:
        return sum(op.operands[1].type.size for op in self.scatters)


def find_row_code(graph: Region) -> list[RowCode]:
    """Returns the code of each table whose arrays nothing else needs whole, in the order of the graph."""
    producers, owners = graph.producers(), dict[Value, RowCode]()
    for op in graph.ops:
        reached = list(dict.fromkeys(owners[each] for each in op.operands if each in owners))
        if _adds_rows(op) and owners.keys().isdisjoint(op.operands[1:]):
            if reached or uniform_source(op.operands[0], producers).constant is not None:
                code = owners[op.results[0]] = reached[0] if reached else RowCode(op.results[0].shape[0])
                code.scatters.add(op)
        elif reached and op.name in REDUCTIONS and 0 in op.params["axes"]:
            reached[0].totals.add(op)
        elif reached and is_by_row(op, reached[0].rows):
            owners[op.results[0]] = code = _joined(reached, owners)
            code.ops.add(op)
        else:
            for code in reached:
                code.escapes = True
    found = [code for code in dict.fromkeys(owners.values()) if not code.escapes]
    for code in found:
        _add_row_operands(code, producers)
    return found


def _adds_rows(op: Op) -> bool:
    """Returns whether an operation adds whole rows of floats into an array, at one index each."""
    if op.name != "scatter-add" or not is_real(op.results[0]) or op.operands[1].dtype.itemsize < 4:
        return False
    addressing = Addressing.of(op)
    return addressing.indexed == (0,) == tuple(addressing.looked_up) and not (
        addressing.batching or 0 in addressing.windows
    )


def is_by_row(op: Op, rows: int) -> bool:
    """Returns whether each row of an operation's result depends on no other row of any operand."""
    if len(op.results) != 1 or op.results[0].shape[:1] != (rows,) or op.primitive is None:
        return False
    if op.name == "broadcast_in_dim":
        return not has_rows(op.operands[0], rows) or op.params["broadcast_dimensions"][0] == 0
    if op.name in REDUCTIONS:
        return 0 not in op.params["axes"]
    if op.name in ("reshape", "squeeze"):
        return has_rows(op.operands[0], rows) and (op.name == "squeeze" or op.params["dimensions"] is None)
    return is_elementwise(op)


def is_real(value: Value) -> bool:
    return bool(jnp.issubdtype(value.dtype, jnp.floating))


def has_rows(value: Value, rows: int) -> bool:
    return value.shape[:1] == (rows,)


def uniform_source(value: Value, producers: dict[Value, Op]) -> Value:
    """Returns the array that a value is a broadcast of, or else the value itself."""
    while (op := producers.get(value)) and op.name == "broadcast_in_dim":
        value = op.operands[0]
    return value


def _joined(parts: list[RowCode], owners: dict[Value, RowCode]) -> RowCode:
    first, *others = parts
    for other in others:
        first.scatters |= other.scatters
        first.ops |= other.ops
        first.totals |= other.totals
        first.escapes |= other.escapes
        owners.update({op.results[0]: first for op in other.scatters | other.ops})
    return first


def _add_row_operands(code: RowCode, producers: dict[Value, Op]) -> None:
    """Adds the operations that prepare the other operands row by row, such as a broadcast or a cast of the table."""
    waiting = [op.operands[0] for op in code.scatters] + [each for op in code.ops for each in op.operands]
    while waiting:
        op = producers.get(waiting.pop())
        if op and op not in code.ops and op not in code.scatters and is_by_row(op, code.rows):
            code.ops.add(op)
            waiting += op.operands
