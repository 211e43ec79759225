"""Shows a graph as if its scans and barriers were not there.

A backward scan reads, in each trip, the row that a forward scan stacked in its own trip of that number. So that row
*is* a value of the forward body, and the two bodies can be read as one piece of code.
"""

from collections import defaultdict
from collections.abc import Hashable
from functools import cached_property

from meshcut.ir import Barrier, Op, Region, Scan, Value
from meshcut.ir.build import in_dependency_order
from meshcut.ir.control_flow import Const, Input, Output
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.floats.copies import number_values


class Index:
    """Says where each value comes from and goes to, across regions. It also collects the operations that are added."""

    def __init__(self, graph: Region):
        self.graph = graph
        self.position = {op: number for number, op in enumerate(graph.walk())}
        self.home: dict[Value, Region] = {}
        """The region that defines each value."""
        self._producers: dict[Value, Op] = {}
        self._origins: dict[Value, Value] = {}
        self._users: dict[Value, list[Op | None]] = defaultdict(list)
        self._stacks: dict[Value, list[Value]] = defaultdict(list)
        self._rows: dict[Value, Value] = {}
        self._around: dict[Region, tuple[Scan, Region]] = {}
        self._depths: dict[Region, int] = {}
        self._added: dict[Region, list[Op]] = defaultdict(list)
        self._visit(graph, 0)
        self._use(graph.results, None)

    def origin(self, value: Value) -> Value:
        """Returns the value of which this one is only another name."""
        return self._origins.get(value, value)

    def producer(self, value: Value) -> Op | None:
        """Returns the operation that computes a value, unless that is a loop or a branch."""
        return self._producers.get(self.origin(value))

    def users(self, value: Value) -> list[Op | None]:
        """Returns the operations that read a value under any name. None stands for a use that cannot be followed."""
        value = self.origin(value)
        return [*self._users.get(value, ()), *(None for stack in self._stacks.get(value, ()) if self.users(stack))]

    def identity(self, value: Value) -> Hashable:
        """Returns what a value has in common with those that are equal to it, recomputed ones included."""
        return self._numbers.get(self.origin(value), self.origin(value))

    def stack_of_row(self, value: Value) -> Value | None:
        """Returns the array of which a value is the row in each trip of its scan."""
        scan, _ = self._around.get(self.home.get(value, self.graph), (None, None))
        return next((stack for stack, row in scan.inputs if row is value), None) if scan else None

    def trips(self, op: Op) -> int:
        """Returns how often the scans around an operation run it."""
        scan, _ = self._around.get(self.home[op.results[0]], (None, None))
        return scan.length * self.trips(scan) if scan else 1

    @cached_property
    def _numbers(self) -> dict[Value, int]:
        return number_values(self.graph)

    def _use(self, values: list[Value], user: Op | None) -> None:
        for value in values:
            self._users[self.origin(value)].append(user)

    def _visit(self, region: Region, depth: int) -> None:
        self._depths[region] = depth
        self.home.update(dict.fromkeys(region.params, region))
        for op in region.ops:
            self.home.update(dict.fromkeys(op.results, region))
            if isinstance(op, Barrier):
                self._origins.update(zip(op.results, map(self.origin, op.operands), strict=True))
            elif isinstance(op, Scan):
                self._visit_scan(op, region, depth)
            else:
                self._use(op.operands, op)
                self._producers.update(dict.fromkeys(() if op.regions else op.results, op))
                for inner in op.regions:
                    self._visit(inner, depth)
                    self._use(inner.results, op)

    def _visit_scan(self, scan: Scan, region: Region, depth: int) -> None:
        self._around[scan.body] = scan, region
        self._origins.update((param, self.origin(operand)) for operand, param in scan.consts)
        for stack, row in scan.inputs:
            # A stack from further out was made in trips that do not correspond to this scan's.
            if (made := self.origin(stack)) in self._rows and self._depths[self.home[made]] == depth:
                self._origins[row] = self._rows[made]
            else:
                self._use([stack], scan)
        self._visit(scan.body, depth + 1)
        self._use([value for carry in scan.carries for value in (carry.initial, carry.update)], scan)
        for row, stack in scan.outputs:
            self._rows[stack] = self.origin(row)
            self._stacks[self.origin(row)].append(stack)

    def add(self, region: Region, ops: list[Op]) -> None:
        """Records new operations, which `replace` will place in a region."""
        self._added[region] += ops
        for op in ops:
            self._producers.update(dict.fromkeys(op.results, op))
            self.home.update(dict.fromkeys(op.results, region))

    def name_in(self, region: Region, value: Value) -> Value:
        """Returns a name that a region has for a value on which it depends, and passes the value in if it has none."""
        value = self.origin(value)
        if value.constant is not None or self.home[value] is region:
            return value
        if known := next((param for param in region.params if self.origin(param) is value), None):
            return known
        (scan, outside), param = self._around[region], Value(value.type)
        if self._depths[self.home[value]] < self._depths[region]:
            scan.rewire(consts=[*scan.consts, Const(self.name_in(outside, value), param)])
        else:
            scan.rewire(inputs=[*scan.inputs, Input(self.name_in(outside, self._stack_of(value)), param)])
        self._origins[param], self.home[param] = value, region
        return param

    def _stack_of(self, value: Value) -> Value:
        scan, outside = self._around[self.home[value]]
        stacks = {row: stack for stack, row in scan.inputs} | dict(scan.outputs)
        if value not in stacks:
            stacks[value] = Value(value.type.stacked(scan.length))
            scan.rewire(outputs=[*scan.outputs, Output(value, stacks[value])])
            self.home[stacks[value]] = outside
        return stacks[value]

    def replace(self, renaming: Renaming) -> None:
        """Replaces values throughout the graph, and puts each added operation just before the first that needs it."""
        for region, added in self._added.items():
            region.substitute(renaming)
            for op in added:
                op.operands = renamed(op.operands, renaming)
            region.ops = in_dependency_order(region.ops, added, region.results)
