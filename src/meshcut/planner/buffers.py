"""Works out when each value of a planning problem, and each resharded copy of one, occupies memory.

Live ranges do not depend on shardings, so they are found once. The solver then only has to multiply them by the sizes
of the blocks that it chooses.
"""

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from typing import TypeVar
from weakref import WeakKeyDictionary

from meshcut.hardware.target import Target
from meshcut.ir import Identity, Loop, Op, Region, ReshardPoint, Scan, Value
from meshcut.ir.control_flow import Carry
from meshcut.ir.liveness import NEVER, Liveness, LiveRange, Storage
from meshcut.planner.exposure import prefetched_values
from meshcut.planner.problem import Node, Problem
from meshcut.rules.ops.elementwise import MATERIALIZE

T = TypeVar("T")

FUSED_FRACTION = 0.25
"""The cost on a CPU of touching an array that never reaches memory, as a fraction of the cost of one that does."""
ACCELERATOR_FUSED_FRACTION = 0.005
"""The same on an accelerator, where it is free. The solver pays just enough to prefer not to repeat such work."""


def fused_fraction(target: Target) -> float:
    """Returns what the solver charges for touching an array that is fused away, relative to one that is stored."""
    return ACCELERATOR_FUSED_FRACTION if target.accelerator else FUSED_FRACTION


class GraphDialect:
    """Tells the liveness analysis how to read a single-device graph."""

    def __init__(self, fusible: Iterable[Op]):
        self._fusible = set(fusible)

    def operations(self, code: Region) -> Sequence[Op]:
        return code.ops

    def nested(self, op: Op) -> Sequence[Region]:
        return op.regions

    def loop(self, op: Op) -> Loop | None:
        return op if isinstance(op, Loop) else None

    def storage(self, op: Op) -> Storage:
        if op in self._fusible:
            return Storage.FUSIBLE
        return Storage.OPERAND if isinstance(op, Identity) else Storage.OWN


def _once_for_each_problem(function: Callable[[Problem], T]) -> Callable[[Problem], T]:
    known = WeakKeyDictionary[Problem, T]()
    return lambda problem: known[problem] if problem in known else known.setdefault(problem, function(problem))


@_once_for_each_problem
def liveness_of(problem: Problem) -> Liveness:
    """Returns the live ranges of the problem's values."""
    dialect = GraphDialect(op for op in _light_operations(problem) if op.name != MATERIALIZE)
    liveness = Liveness(problem.graph, dialect, donated=problem.boundary.carried)
    if in_place := {node.op for node in problem.nodes if node.op and node.rule.is_in_place}:
        for loop in (op for op in problem.graph.walk() if isinstance(op, Scan)):
            for value in (each for carry in loop.carries for each in _updates_in_place(loop, carry, in_place)):
                liveness.buffers.pop(value, None)
    return liveness


def _light_operations(problem: Problem) -> list[Op]:
    return [node.op for node in problem.nodes if node.op and not node.rule.is_heavy]


@_once_for_each_problem
def _stored_by_timeline(problem: Problem) -> set[Value]:
    """Returns the values that the timeline takes to reach memory. It sees no reshard point that reshards nothing."""
    points = [op for op in problem.graph.walk() if isinstance(op, ReshardPoint)]
    liveness = Liveness(problem.graph, GraphDialect([*_light_operations(problem), *points]))
    stored = {*liveness.buffers, *liveness.aliases, *(each for r in problem.graph.walk_regions() for each in r.params)}
    for point in (*reversed(points), *points):
        if not stored.isdisjoint(names := (*point.operands, *point.results)):
            stored.update(names)
    return stored


def _updates_in_place(scan: Scan, carry: Carry, in_place: set[Op]) -> list[Value]:
    """Returns the values on the way from a carry to its update, if they all live in the carry's own buffer."""
    producers, path, is_updated = scan.body.producers(), [carry.update], False
    while op := producers.get(path[-1]):
        position = op.results.index(path[-1])
        if isinstance(op, Identity) or op in in_place:
            path.append(op.operands[position])
        elif isinstance(op, Scan) and position < op.num_carry and _updates_in_place(op, op.carries[position], in_place):
            path.append(op.carries[position].initial)
        else:
            return []
        is_updated |= not isinstance(op, Identity)
    return path[:-1] if is_updated and path[-1] is carry.param else []


def copy_ranges(problem: Problem, liveness: Liveness, target: Target) -> list[tuple[int, LiveRange]]:
    """Returns each copy that a reshard would make, as the number of its edge and how long it would live.

    A loop that prefetches has two for an edge: the one that this trip has been handed, and the next trip's.
    """

    def while_needed_by(node: Node) -> LiveRange:
        if node.op:
            return liveness.operations[node.op]
        defined = node.values[node.num_operands :]
        return next((liveness.aliases[value] for value in defined if value in liveness.aliases), NEVER)

    prefetching, copies = prefetched_values(problem, target), []
    for number, edge in enumerate(problem.edges):
        consumer = problem.nodes[edge.consumer]
        live = while_needed_by(consumer)
        if scan := prefetching.get(consumer.values[edge.consumer_port]):
            copies.append((number, liveness.operations[scan]))
            live = live if live == NEVER else live._replace(first=liveness.operations[scan].first)
        copies.append((number, live))
    return copies


def scratch_ranges(problem: Problem, liveness: Liveness, target: Target) -> list[tuple[int, int, LiveRange]]:
    """Returns each block that an operation holds only while it runs, as a node, a port of that size, and a range."""
    nodes = enumerate(problem.nodes if target.accelerator else ())
    return [
        (index, port, liveness.operations[node.op]) for index, node in nodes if node.op for port in node.rule.scratch
    ]


def touches(problem: Problem, liveness: Liveness, target: Target) -> Iterator[tuple[int, int, float]]:
    """Yields a node, a port, and how many times in a call the block at that port is read or written.

    It must count what the timeline does (spmd/timeline.py), or the search would not minimise the time it reports.
    """
    stored: Container[Value] = _stored_by_timeline(problem) if target.accelerator else liveness.buffers
    arguments, fused = set(problem.graph.params), fused_fraction(target)
    for index, node in enumerate(problem.nodes):
        for port, value in enumerate(node.values):
            if node.op or value in arguments:
                fraction = node.rule.touched.get(port, 1 if value in stored else fused)
                yield index, port, node.trips * fraction


def snapshot_of(problem: Problem, target: Target) -> list[Value]:
    """Returns the state's arrays that a device holds twice while saving. An accelerator's host holds the copy."""
    return [] if target.accelerator else problem.graph.params[: problem.boundary.carried]
