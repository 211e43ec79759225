"""Checks that a graph is well formed. It runs after every pass, so a faulty pass is named before it can do harm."""

from collections.abc import Iterable

from meshcut.errors import MeshcutError
from meshcut.ir.control_flow import Cond, Identity, Loop, Scan, While
from meshcut.ir.graph import ArrayType, Op, Region, Value


class InvalidGraph(MeshcutError):
    """A pass or the front end made a graph that breaks the rules of the IR."""


def verify_graph(graph: Region, made_by: str) -> None:
    """Raises InvalidGraph unless `graph` is in SSA form and the types agree across all its control flow."""
    _Verifier(made_by).region(graph, None)


def _types(values: Iterable[Value]) -> list[ArrayType]:
    return [value.type for value in values]


class _Verifier:
    def __init__(self, made_by: str):
        self.made_by = made_by
        self.defined: set[Value] = set()

    def require(self, holds: bool, problem: str, op: Op | None) -> None:
        if not holds:
            place = f'"{op.name}" at {op.source}' if op else "the function itself"
            raise InvalidGraph(
                f"After {self.made_by}, the graph is wrong in {place}: {problem}.\n"
                "This is a fault in Meshcut; please report it."
            )

    def region(self, region: Region, parent: Op | None) -> None:
        visible: set[Value] = set()
        self.define(region.params, visible, parent)
        for op in region.ops:
            self.use(op.operands, visible, op)
            for inner in op.regions:
                self.region(inner, op)
            self.signature(op)
            self.define(op.results, visible, op)
        self.use(region.results, visible, parent)

    def define(self, values: list[Value], visible: set[Value], op: Op | None) -> None:
        for value in values:
            self.require(value not in self.defined and value.constant is None, "a value is defined twice", op)
            self.defined.add(value)
            visible.add(value)

    def use(self, values: list[Value], visible: set[Value], op: Op | None) -> None:
        are_visible = all(value in visible or value.constant is not None for value in values)
        self.require(are_visible, "a value is used before its definition, or outside its region", op)

    def same(self, one: list[ArrayType], other: list[ArrayType], what: str, op: Op) -> None:
        if one != other:
            self.require(False, f"{what} have types {', '.join(map(str, one))} and {', '.join(map(str, other))}", op)

    def signature(self, op: Op) -> None:
        match op:
            case Loop():
                self.loop(op)
            case Cond():
                self.require(op.operands[0].rank == 0, "the branch index is not a scalar", op)
                for branch in op.regions:
                    self.same(_types(op.operands[1:]), _types(branch.params), "operands and parameters", op)
                    self.same(_types(op.results), _types(branch.results), "the results and a branch's", op)
            case Identity():
                self.same(_types(op.operands), _types(op.results), "operands and results", op)
            case _:
                self.require(op.primitive is not None and not op.regions, "it applies no primitive", op)

    def loop(self, loop: Loop) -> None:
        consts, initial, inputs = loop.split_operands(_types(loop.operands))
        const_params, carry_params, input_rows = loop.split_operands(_types(loop.body.params))
        updates, output_rows = loop.split_results(_types(loop.body.results))
        final, outputs = loop.split_results(_types(loop.results))
        self.same(consts, const_params, "consts outside and inside the loop", loop)
        for carries in (carry_params, updates, final):
            self.same(initial, carries, "carries", loop)
        if isinstance(loop, Scan):
            self.same(inputs, [row.stacked(loop.length) for row in input_rows], "inputs and their stacked rows", loop)
            self.same(outputs, [row.stacked(loop.length) for row in output_rows], "outputs and stacked rows", loop)
        if isinstance(loop, While):
            self.require(not (inputs or input_rows or outputs or output_rows), "a while loop stacks arrays", loop)
            self.same(_types(loop.operands), _types(loop.test.params), "operands and the test's parameters", loop)
            self.require([each.shape for each in loop.test.results] == [()], "the test is not one scalar", loop)
