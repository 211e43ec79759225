"""Provides the tools with which passes write new code: slicing, inlining, a builder of scans and a topological sort."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from fractions import Fraction
from typing import Any

import numpy as np

from meshcut.ir.control_flow import Carry, Const, Input, Output, Scan
from meshcut.ir.graph import ArrayType, Op, Region, Renaming, Source, Value, renamed
from meshcut.ir.phases import mark_backward


def constant(array: Any) -> Value:
    """Returns a value that holds a NumPy array or scalar."""
    array = np.asarray(array)
    return Value(ArrayType(array.shape, array.dtype), constant=array)


def inline(code: Region, operands: Sequence[Value], ops: list[Op]) -> list[Value]:
    """Appends to `ops` a copy of `code` that reads `operands`, and returns its results."""
    renaming = dict(zip(code.params, operands, strict=True))
    ops += [op.clone(renaming) for op in code.ops]
    return renamed(code.results, renaming)


def slice_for(ops: Sequence[Op], wanted: Iterable[Value], known: Collection[Value] = ()) -> list[Op]:
    """Returns those of `ops` that are needed to compute `wanted`, if the values in `known` are available already."""
    needed, found = set(wanted), []
    for op in reversed(ops):
        if any(result in needed and result not in known for result in op.results):
            needed.update(op.operands)
            found.append(op)
    return found[::-1]


def recomputed(ops: Sequence[Op], renaming: Renaming) -> list[Op]:
    """Returns copies of `ops` that belong to the backward pass. Their results are added to `renaming`."""
    copies = [op.clone(renaming) for op in ops]
    for copy in copies:
        mark_backward(copy, is_recomputed=True)
    return copies


@dataclass
class ScanBuilder:
    """Collects the parts of a new scan. Each method takes a value on one side of the loop, and returns the other's.

    This computes `total = sum(xs[i] * scale)`:

        scan = ScanBuilder(len(xs), source)
        x, factor, before = scan.input(xs), scan.const(scale), Value(zero.type)
        after = call(lambda x, factor, before: before + x * factor, [x, factor, before], source, scan.ops)
        total = scan.carry(zero, before, after)
        ops.append(scan.build())
    """

    length: int
    source: Source
    reverse: bool = False
    ops: list[Op] = field(default_factory=list)
    """The body."""
    consts: list[Const] = field(default_factory=list)
    carries: list[Carry] = field(default_factory=list)
    inputs: list[Input] = field(default_factory=list)
    outputs: list[Output] = field(default_factory=list)
    due_fraction: Fraction | int = 1

    def const(self, outer: Value, param: Value | None = None) -> Value:
        """Returns the parameter by which every trip reads `outer`."""
        self.consts.append(Const(outer, param or Value(outer.type)))
        return self.consts[-1].param

    def input(self, stack: Value, row: Value | None = None) -> Value:
        """Returns the parameter by which each trip reads its row of `stack`."""
        self.inputs.append(Input(stack, row or Value(ArrayType(stack.shape[1:], stack.dtype))))
        return self.inputs[-1].row

    def carry(self, initial: Value, param: Value, update: Value, final: Value | None = None) -> Value:
        """Returns the last trip's `update`."""
        self.carries.append(Carry(initial, param, update, final or Value(param.type)))
        return self.carries[-1].final

    def output(self, row: Value, stack: Value | None = None) -> Value:
        """Returns the stack of every trip's `row`."""
        self.outputs.append(Output(row, stack or Value(row.type.stacked(self.length))))
        return self.outputs[-1].stack

    def build(self) -> Scan:
        scan = Scan([], [], regions=(Region([], self.ops, []),), num_consts=0, num_carry=0, length=self.length)
        scan.rewire(consts=self.consts, carries=self.carries, inputs=self.inputs, outputs=self.outputs)
        scan.source, scan.reverse, scan.due_fraction = self.source, self.reverse, self.due_fraction
        return scan


class DependencyCycle(ValueError):
    """Some operations each need another's result, so they have no order."""


def in_dependency_order(ops: Sequence[Op], on_demand: Sequence[Op] = (), results: Sequence[Value] = ()) -> list[Op]:
    """Keeps `ops` in order, except that an operation moves ahead of the first one that needs it.

    Each of `on_demand` goes just before its first user. It goes last if it is needed only for `results`.
    """
    producers = {result: op for op in (*ops, *on_demand) for result in op.results}
    ordered: dict[Op, None] = {}
    for root in (*ops, Op("end", list(results), [])):
        path = {} if root in ordered else {root: iter(root.operands)}
        while path:
            op, operands = next(reversed(path.items()))
            awaited = (producers[each] for each in operands if each in producers and producers[each] not in ordered)
            if (producer := next(awaited, None)) is None:
                del path[op]
                ordered[op] = None
            elif producer in path:
                raise DependencyCycle(f'"{producer.name}" at {producer.source} depends on its own result')
            else:
                path[producer] = iter(producer.operands)
    return list(ordered)[:-1]
