"""Finds the backward passes that no front end has declared, from the data flow alone.

A front end declares a backward pass by setting `Source.phase`, as ours does for what `jax.grad` derives. A gradient
that was written by hand, or replayed from another framework's autograd, has only its shape to go by. It reads the
forward pass's values in the reverse of the order in which they were made, so the *waits* between one touch of a value
and the next are nested:

    f1  f2  f3  loss  b3  b2  b1  update
            |---------|
        |-----------------|
    |-------------------------|

A U-Net's skip connections are nested too, but its second half does not read the first half's weights again. Phases only
steer rewrites and reports, so a wrong guess can cost time or memory, but never a right answer.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import takewhile
from typing import NamedTuple

from meshcut.ir.control_flow import Scan
from meshcut.ir.graph import Op, Phase, Region, Value

LEAST_DEPTH = 6
"""The number of nested waits that make a backward pass. Residual connections and gates nest to about 4."""


class _Wait(NamedTuple):
    """The positions of two consecutive operations that touch a value."""

    start: float
    stop: float


def infer_phases(region: Region) -> None:
    """Marks the operations of every undeclared backward pass, in the region and in its loops and branches."""
    for backward in _backward_passes(region, list(_waits(region))):
        for op in region.ops[backward.start : backward.stop]:
            mark_backward(op)
    # What a backward pass reads was made by a forward pass, however the waits inside it are nested.
    saved = {operand for op in region.ops if op.source.is_backward for operand in op.operands}
    for op in region.ops:
        for inner in () if op.source.is_backward or not saved.isdisjoint(op.results) else op.regions:
            infer_phases(inner)


def mark_backward(op: Op, is_recomputed: bool = False) -> None:
    """Puts an operation, and all that is nested in it, in the backward pass."""
    for each in Region([], [op], []).walk():
        each.source = each.source.in_phase(Phase.BACKWARD, is_recomputed or each.source.is_recomputed)


def _waits(region: Region) -> Iterator[_Wait]:
    """Yields the waits of computed arrays, apart from those that a declared backward pass explains."""
    touched: dict[Value, int] = {}
    for position, op in enumerate(region.ops):
        for start in {touched[operand] for operand in op.operands if operand in touched}:
            earlier = region.ops[start]
            if op.source.is_backward or earlier.source.is_backward:
                continue
            is_unwinding = isinstance(op, Scan) and isinstance(earlier, Scan) and op.reverse != earlier.reverse
            # A scan that reads another's stacks from the other end nests one wait for each row.
            for row in range(LEAST_DEPTH if is_unwinding else 1):
                yield _Wait(start + row / (2 * LEAST_DEPTH), position - row / (2 * LEAST_DEPTH))
        touched.update((operand, position) for operand in op.operands if operand in touched)
        touched.update((result, position) for result in op.results if result.rank)


def _backward_passes(region: Region, waits: list[_Wait]) -> list[range]:
    """Returns the positions of each backward pass that these waits show, in program order."""
    nest = _deepest_nest(waits)
    if len(nest) < LEAST_DEPTH:
        return []
    forward = range(round(nest[0].start), round(nest[-1].start) + 1)
    backward = range(round(nest[-1].stop), round(nest[0].stop) + 1)
    if _is_differentiated(region, forward) or not _reads_weights_again(region, forward, backward):
        return []
    backward = _at_whole_layers(region, nest, backward)
    earlier = _backward_passes(region, [wait for wait in waits if wait.stop < backward.start])
    # Gradients wait for the optimizer in a nest of their own, which begins inside the true backward pass.
    is_optimizer = bool(earlier) and earlier[-1].stop > forward.start + len(forward) / 2
    later = _backward_passes(region, [wait for wait in waits if wait.start >= backward.stop])
    return [*earlier, *([] if is_optimizer else [backward]), *later]


def _at_whole_layers(region: Region, nest: list[_Wait], backward: range) -> range:
    """Moves the ends of a backward pass, which a nest gives only to within a layer, out of any repeating code."""
    kinds = [(op.name, [result.type for result in op.results]) for op in region.ops]

    def repeats(position: int, step: int, periods: set[int]) -> int:
        """Counts the operations from `position` on, in one direction, that repeat those a period behind them."""
        ahead = range(position, len(kinds) if step > 0 else -1, step)
        matches = ((kinds[at] == kinds[at - step * period] for at in ahead) for period in periods if period > 0)
        return max((len(list(takewhile(bool, each))) for each in matches), default=0)

    middle = nest[len(nest) // 2]
    forward_periods = {round(middle.start - wait.start) for wait in nest}
    periods = {round(wait.stop - middle.stop) for wait in nest}
    start = min(backward.start + repeats(backward.start, 1, forward_periods), backward.stop - 1)
    start -= repeats(start - 1, -1, {period for period in periods if start + period <= backward.stop})
    return range(start, backward.stop + repeats(backward.stop, 1, periods))


def _deepest_nest(waits: list[_Wait]) -> list[_Wait]:
    """Returns a longest chain of waits that each lie strictly inside the one before, by patience sorting."""
    stops: list[float] = []
    outermost: list[_Wait] = []
    inside: dict[_Wait, _Wait | None] = {}
    for wait in sorted(set(waits), reverse=True):
        depth = bisect_left(stops, wait.stop)
        inside[wait] = outermost[depth - 1] if depth else None
        stops[depth : depth + 1], outermost[depth : depth + 1] = [wait.stop], [wait]
    nest = outermost[-1:]
    while nest and (inner := inside[nest[-1]]):
        nest.append(inner)
    return nest


def _is_differentiated(region: Region, span: range) -> bool:
    """Returns whether a declared backward pass reads what some operations make, so that they have one already."""
    made = {result for op in region.ops[span.start : span.stop] if not op.source.is_backward for result in op.results}
    return any(op.source.is_backward and not made.isdisjoint(op.operands) for op in region.ops)


def _reads_weights_again(region: Region, forward: range, backward: range) -> bool:
    """Returns whether `backward` repeats most of the reads of weights, or of casts and slices of them, in `forward`.

    Any matrix that is made before `forward` counts as a weight.
    """
    origins = {param: param for param in region.params if param.rank > 1}
    for position, op in enumerate(region.ops[: backward.stop]):
        arrays = [operand for operand in op.operands if operand.constant is None]
        if len(arrays) == 1 and arrays[0] in origins:
            origins.update(dict.fromkeys(op.results, origins[arrays[0]]))
        elif position < forward.start:
            origins.update((result, result) for result in op.results if result.rank > 1)

    def reads(span: range) -> Counter[Value]:
        ops = region.ops[span.start : span.stop]
        read = ([pair[0] for pair in (*op.consts, *op.inputs)] if isinstance(op, Scan) else op.operands for op in ops)
        return Counter(origins[operand] for operands in read for operand in operands if operand in origins)

    return 2 * (reads(forward) & reads(backward)).total() > reads(forward).total()
