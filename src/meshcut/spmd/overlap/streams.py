"""Overlaps a scan with the reshards of its stacked inputs and outputs, which travel in slabs of several rows.

Unlike a pipelined scan, a stream does not keep step with the loop. The link never waits for a trip to end, a slow
machine still passes data on, and a slab can be large enough to be worth its rounds when one row is not.
"""

import itertools
from functools import partial

from meshcut.spmd.memory import peak_bytes
from meshcut.spmd.overlap.async_reshards import async_pair
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.stacks import input_chains, output_chains, sink_inputs, sink_outputs
from meshcut.spmd.program import AsyncDone, AsyncStart, Body, Control, Reshard, ScanLoop, Stream

MOST_SLABS = 16
"""The first slab in, or the last out, overlaps nothing. With this many that is negligible, and more only add rounds."""


def stream_stacks(body: Body, scan: ScanLoop, estimates: Estimates) -> None:
    """Turns the large reshards around a scan into streams."""
    quick_ones = partial(_before_bulky, estimates=estimates)
    sink_inputs(body, scan, quick_ones)
    sink_outputs(body, scan, quick_ones)
    for is_outgoing, chains in ((False, input_chains), (True, output_chains)):
        steps = [chain[0] for chain in chains(body, scan).values() if chain and _is_bulky(chain[0], estimates)]
        # A scan reads the rows of a stream as they arrive, so a sum that is still to be rounded cannot be one.
        steps = [step for step in steps if is_outgoing or step.operands[0].type == step.results[0].type]
        bulk_s = sum(map(estimates.bulk_s, steps))
        count = min(scan.op.length, MOST_SLABS)
        while count > 1 and bulk_s / count < estimates.least_work_s:
            count -= 1
        if steps and count > 1 and estimates.work_s(scan) >= estimates.least_work_s:
            _stream(body, scan, steps, _slabs(scan, count), is_outgoing)


def start_streams_early(body: Body) -> None:
    """Moves incoming streams ahead of the work before their scan, if that does not raise the body's peak memory."""
    for stream in [each for each in body.instructions if isinstance(each, Stream) and not each.is_outgoing]:
        position = first = body.instructions.index(stream)
        # Background transfers go in order, so one that is needed sooner must not be overtaken.
        while first and not isinstance(before := body.instructions[first - 1], AsyncStart | AsyncDone | Control):
            if not set(before.results).isdisjoint(stream.operands):
                break
            first -= 1
        moved = body.instructions.copy()
        moved.insert(first, moved.pop(position))
        if peak_bytes(Body(body.params, moved, body.results)) <= peak_bytes(body):
            body.instructions = moved


def _stream(body: Body, scan: ScanLoop, steps: list[Reshard], slabs: tuple[range, ...], is_outgoing: bool) -> None:
    start, done = async_pair(steps)
    stream = Stream(start.operands, start.results, start.sources, slabs, is_outgoing)
    body.instructions = [each for each in body.instructions if each not in steps]
    position = body.instructions.index(scan)
    if is_outgoing:
        scan.outflow = stream
        body.instructions[position : position + 1] = [scan, stream, done]
    else:
        arriving = dict(zip(done.results, stream.results, strict=True))
        scan.operands = [arriving.get(operand, operand) for operand in scan.operands]
        body.instructions[position : position + 1] = [stream, scan, done]


def _slabs(scan: ScanLoop, count: int) -> tuple[range, ...]:
    edges = [scan.op.length * index // count for index in range(count + 1)]
    slabs = tuple(itertools.starmap(range, itertools.pairwise(edges)))
    return slabs[::-1] if scan.op.reverse else slabs


def _is_bulky(step: Reshard, estimates: Estimates) -> bool:
    """Returns whether a reshard is worth streaming. A small one would only add its rounds to every slab."""
    is_plain = not (step.operands[0].type.is_key or step.operands[0].type.is_packed)
    return is_plain and estimates.is_slow(step) and estimates.bulk_s(step) > estimates.least_work_s


def _before_bulky(chain: list[Reshard], estimates: Estimates) -> list[Reshard]:
    """Returns the reshards within machines that stand between the scan and a bulky one. They can act row by row."""
    quick = list(itertools.takewhile(lambda step: not estimates.is_slow(step), chain))
    return quick if len(quick) < len(chain) and _is_bulky(chain[len(quick)], estimates) else []
