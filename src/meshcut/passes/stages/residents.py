"""Finds the leaves of the state that can stay on their stages from step to step.

A leaf of shape [48, ...] that is annotated as split along its other dimensions has a part of every layer on every
machine. Each step would bring a stage's layers together, and deal their gradients out again. If the leaf is split by
layer instead, along with its optimizer state, neither leaves the stage.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator

from meshcut.ir import Op, Region, Scan, Value, While
from meshcut.ir.control_flow import Input, Output
from meshcut.passes.stages.layers import Layers, stacked_weights
from meshcut.passes.stages.lifting import Lifter
from meshcut.passes.stages.schedule import Schedule
from meshcut.passes.tiling import Split
from meshcut.passes.tracing import call
from meshcut.rules import rule_for


def find_residents(graph: Region, leaves: int, batch: Split, found: list[Layers]) -> tuple[int, ...]:
    """Returns the positions of the stacks of weights among the first `leaves` parameters, and of what goes with them.

    That is each leaf that operations join to such a stack through arrays which all have a row for each layer. A wrong
    guess costs only time.
    """
    inside = {op for layers in found for op in (layers.scan, *layers.scan.body.walk())}
    meetings: dict[Value, list[list[Value]]] = defaultdict(list)
    for op in (op for op in graph.walk() if op not in inside):
        alike: dict[Hashable, list[Value]] = defaultdict(list)
        for value, rows in _rows_of(op):
            if not batch.made.get(value):
                alike[rows].append(value)
                meetings[value].append(alike[rows])
    reached: set[Value] = set()
    waiting = [stack for layers in found for stack in stacked_weights(layers.scan, batch)]
    while waiting:
        reached.add(value := waiting.pop())
        for others in meetings.pop(value, ()):
            waiting += others
            others.clear()
    return tuple(position for position, leaf in enumerate(graph.params[:leaves]) if leaf in reached)


def _rows_of(op: Op) -> Iterator[tuple[Value, Hashable]]:
    """Yields an operation's arrays, each with a key that is equal for those whose rows correspond."""
    values = [*op.operands, *op.results, *(each for region in op.regions for each in (*region.params, *region.results))]
    if op.primitive and (rule := rule_for(op)):
        pairs = zip(values, rule.ports, strict=True)
        yield from ((value, (value.shape[0], port.dims[0])) for value, port in pairs if value.rank and port.dims[0])
    else:
        yield from ((value, value.shape) for value in values)


def on_stages(op: Op, schedule: Schedule, lifter: Lifter) -> list[Op]:
    """Returns code in which each stage runs a scan over its own layers, if the scan treats every layer by itself.

    What a layer does to its summed gradients, such as transposing them, is left in such a scan after the pipeline.
    A scan cannot be split along its trips, so as it stands it would draw the gradients away from their stages.
    """
    if not isinstance(op, Scan) or op.carries or any(isinstance(each, While) for each in op.body.walk()):
        return [op]
    varying = {row for _, row in op.inputs}
    for each in (each for each in op.body.ops if not varying.isdisjoint(each.operands)):
        varying.update(each.results)
    if not varying.issuperset(op.body.results):
        return [op]
    ops, outputs = list[Op](), op.outputs
    op.length = schedule.rows
    op.rewire(
        inputs=[Input(lifter.declare(call(schedule.by_stage, [old], op.source, ops)), row) for old, row in op.inputs],
        outputs=[Output(row, Value(row.type.stacked(schedule.rows))) for row, _ in outputs],
    )
    ops += lifter.lift([op])
    for (_, whole), staged in zip(outputs, op.results, strict=True):
        call(schedule.by_layer, [lifter.moved(staged, 0, op.source, ops)], op.source, ops)
        ops[-1].results = [whole]
    return ops
