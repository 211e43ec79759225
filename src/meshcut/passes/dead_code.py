"""Removes operations whose results are never used, and the unused operands and results of control flow."""

from meshcut.ir import Barrier, Loop, Op, Region, Scan, Value


def remove_dead_code(region: Region) -> None:
    """Keeps only what the region's results depend on. A loop keeps all its carries."""
    live, kept = set(region.results), []
    for op in reversed(region.ops):
        if live.isdisjoint(op.results):
            continue
        if isinstance(op, Barrier):
            pairs = [pair for pair in zip(op.operands, op.results, strict=True) if pair[1] in live]
            op.operands, op.results = [operand for operand, _ in pairs], [result for _, result in pairs]
        elif op.regions:
            _remove_unused_results(op, live)
            for inner in op.regions:
                remove_dead_code(inner)
            _remove_unused_operands(op)
        live.update(op.operands)
        kept.append(op)
    region.ops = kept[::-1]


def bypass_unchanged_stacks(graph: Region) -> None:
    """Uses a scan's input in place of any output that only stacks that input's rows again, which leaves it dead."""
    for region in graph.walk_regions():
        for scan in (op for op in region.ops if isinstance(op, Scan)):
            inputs = {row: stack for stack, row in scan.inputs}
            if unchanged := {stack: inputs[row] for row, stack in scan.outputs if row in inputs}:
                region.substitute(unchanged)


def _remove_unused_results(op: Op, live: set[Value]) -> None:
    positions = range(len(op.results))
    for position in reversed(op.split_results(positions)[1] if isinstance(op, Loop) else positions):
        if op.results[position] not in live:
            del op.results[position]
            for inner in op.regions:
                del inner.results[position]


def _remove_unused_operands(op: Op) -> None:
    used = {value for inner in op.regions for value in inner.used()}
    positions = range(len(op.regions[0].params))
    consts, _, inputs = op.split_operands(positions) if isinstance(op, Loop) else (positions, [], [])
    for position in reversed([*consts, *inputs]):
        if used.isdisjoint(inner.params[position] for inner in op.regions):
            del op.operands[position if isinstance(op, Loop) else position + 1]  # A branch's index comes first.
            for inner in op.regions:
                del inner.params[position]
            if isinstance(op, Loop):
                op.num_consts -= position < op.num_consts
