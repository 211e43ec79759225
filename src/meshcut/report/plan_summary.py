"""Gathers the facts about a plan as plain data, which text.py and page.py then arrange."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from meshcut.compiler import Compiled
from meshcut.ir import ArrayType, Source, Value
from meshcut.planner import reshard_path
from meshcut.planner.explain.explanation import Explanation
from meshcut.sharding import Kind, Sharding, Transfer, describe_sub_axes
from meshcut.sharding.collective_plan import sent_elements
from meshcut.spmd import Compute, Control
from meshcut.spmd.program import agreement
from meshcut.spmd.traffic import sendings


@dataclass
class Collective:
    """All the transfers of one kind of array that one source line needs. Repeated layers count as more trips."""

    source: Source
    kind: str
    before: str
    after: str
    axes: str
    bytes_each_time: int
    trips: int = 0
    causes: list[str] = field(default_factory=list)
    edge: int | None = None
    """One of the plan's edges that it serves. None where an operation communicates for itself."""

    @property
    def cause(self) -> str:
        """One sentence on why the collective is there."""
        if self.edge is None:
            return "The operation needs this itself, split as it is."
        return f"From {' and '.join(self.causes[:3])}." if self.causes else "The search chose both shardings."

    @property
    def sent_bytes(self) -> int:
        return self.bytes_each_time * self.trips


def collectives_of(compiled: Compiled) -> list[Collective]:
    """Returns the plan's collectives, costliest first."""
    plan, mesh, target = compiled.explanation, compiled.bundle.mesh, compiled.bundle.target
    found: dict[tuple[Source, Transfer, str], Collective] = {}

    def note(source: Source, transfer: Transfer, array: ArrayType, trips: int, kind: str) -> Collective:
        key = (source, transfer, array.dtype_name)
        if key not in found:
            exact = array.describe(transfer.source) == array.describe(transfer.destination)  # Only the order changes.
            before, after = array.describe(transfer.source, exact), array.describe(transfer.destination, exact)
            sent = int(sent_elements(transfer, mesh, target).max()) * array.held_in(transfer.source).dtype.itemsize
            found[key] = Collective(source, kind, before, after, _axes(transfer), sent)
        found[key].trips += trips
        return found[key]

    for number, edge in enumerate(plan.problem.edges):
        producer, consumer = plan.problem.nodes[edge.producer], plan.problem.nodes[edge.consumer]
        array, (old, new) = producer.values[edge.producer_port].type, plan.ends(edge)
        for step in reshard_path(array, old, new, mesh, target) if old != new else ():
            if step.kind is not Kind.SLICE:
                source = consumer.source if consumer.source.file else producer.source
                collective = note(source, step, array, edge.trips, step.kind.value)
                if collective.edge is None:
                    collective.edge, collective.causes = number, plan.causes(edge)
    for each in sendings(compiled.program, target):
        if isinstance(each.instruction, Compute):
            array = ArrayType(each.transfer.shape, each.instruction.transfers[each.position][1])
            note(
                each.source,
                each.transfer,
                array,
                each.trips,
                f"{each.transfer.kind.value} in {each.instruction.op.name}",
            )
        elif isinstance(each.instruction, Control):
            _, dtype = agreement(mesh)
            note(each.source, each.transfer, ArrayType((), dtype), each.trips, "all_reduce to agree on a decision")
    return sorted(found.values(), key=lambda each: -each.sent_bytes)


def sent_by(collectives: list[Collective], attribute: str) -> list[tuple[str, int]]:
    """Adds up the bytes sent for each value of one attribute of the collectives, largest first."""
    totals: Counter[str] = Counter()
    for each in collectives:
        totals[str(getattr(each, attribute))] += each.sent_bytes
    return totals.most_common()


def memory_by_kind(compiled: Compiled) -> list[tuple[str, int]]:
    """Divides the certified peak into the arrays that the planner counts, by kind, and everything else."""
    totals: Counter[str] = Counter()
    for held in compiled.explanation.live_at():
        totals[held.kind] += held.bytes
    if totals["state"] and not compiled.bundle.target.accelerator:
        totals["snapshot for saving"] = totals["state"]
    if (rest := compiled.peak_bytes - totals.total()) < 0:
        # XLA fused more than the planner expected, and only temporaries can be fused away.
        totals["temporary"] = max(totals["temporary"] + rest, 0)
    return [*(+totals).most_common(), *([("scratch, constants and message buffers", rest)] if rest > 0 else [])]


def arrays_of(plan: Explanation) -> Iterator[tuple[Value, Sharding, Source, str]]:
    """Yields each argument with its name, and each operation's results with the operation's name."""
    arguments = set(plan.problem.graph.params)
    for value, (index, port) in plan.problem.producers.items():
        node = plan.problem.nodes[index]
        if value in arguments or node.op:
            yield value, plan.sharding(index, port), node.source, node.op.name if node.op else value.name


def _axes(transfer: Transfer) -> str:
    """Names the mesh axes along which a transfer moves data."""
    moved = set(transfer.reduced)
    for dim, (old, new) in enumerate(zip(transfer.source.dims, transfer.destination.dims, strict=True)):
        is_window = bool(transfer.windows and transfer.windows[dim])
        moved.update(
            sub_axis for index, sub_axis in enumerate(old) if is_window or new[: index + 1] != old[: index + 1]
        )
    sub_axes = sorted(moved or transfer.source.split_sub_axes, reverse=True)
    return ",".join(dict.fromkeys(sub_axis.axis for sub_axis in sub_axes)) or describe_sub_axes(sub_axes)
