"""Overlap of a scan with the reshards of its stacks, which travel in slabs of several layers.

Unlike a pipeline, a stream does not keep step with the loop. The link never waits for a trip to end, a slow machine
still passes data on, and a slab can be large enough to be worth its rounds when one layer is not.
"""

import itertools
from functools import partial

from meshcut.spmd.bucketing import live_bytes
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.prefetch import in_background
from meshcut.spmd.overlap.stacks import input_chains, output_chains, sink_inputs, sink_outputs
from meshcut.spmd.program import AsyncDone, AsyncStart, Body, Control, Reshard, Stream

MOST_SLABS = 16
"""One slab cannot overlap. Beyond this many that no longer matters, and messages only get smaller."""


def stream_stacks(body: Body, scan: Control, estimates: Estimates) -> float:
    """Returns the seconds that it should save."""
    quick_ones = partial(_before_bulky, estimates=estimates)
    sink_inputs(body, scan, quick_ones)
    sink_outputs(body, scan, quick_ones)
    work_s, saved_s = estimates.work_s(scan), 0.0
    for leaves, chains in ((False, input_chains), (True, output_chains)):
        hops = [chain[0] for chain in chains(body, scan).values() if chain and _is_bulky(chain[0], estimates)]
        bulk_s = sum(map(estimates.bulk_s, hops))
        count = min(scan.op.params["length"], MOST_SLABS)
        while count > 1 and bulk_s / count < estimates.least_work_s:
            count -= 1
        if hops and count > 1 and estimates.work_s(scan) >= estimates.least_work_s:
            hidden_s = min(work_s, estimates.travel_s(hops))
            _stream(body, scan, hops, _slabs(scan, count), leaves)
            saved_s += hidden_s * (1 - 1 / count)
            work_s -= hidden_s
    return saved_s


def start_early(body: Body) -> None:
    """Lets incoming streams begin ahead of the work before their loop, if that does not raise the body's peak."""
    for stream in [each for each in body.instructions if isinstance(each, Stream) and not each.leaves]:
        position = first = body.instructions.index(stream)
        # Background transfers go in order, so one that is needed sooner must not be overtaken.
        while first and not isinstance(before := body.instructions[first - 1], AsyncStart | AsyncDone | Control):
            if not set(before.results).isdisjoint(stream.operands):
                break
            first -= 1
        moved = body.instructions.copy()
        moved.insert(first, moved.pop(position))
        if live_bytes(Body(body.params, moved, body.results)) <= live_bytes(body):
            body.instructions = moved


def _stream(body: Body, scan: Control, hops: list[Reshard], slabs: tuple[range, ...], leaves: bool) -> None:
    begin, finish = in_background(hops)
    stream = Stream(begin.operands, begin.results, begin.sources, slabs, leaves)
    body.instructions = [each for each in body.instructions if each not in hops]
    position = body.instructions.index(scan)
    if leaves:
        scan.outflow = stream
        body.instructions[position : position + 1] = [scan, stream, finish]
    else:
        arriving = dict(zip(finish.results, stream.results, strict=True))
        scan.operands = [arriving.get(operand, operand) for operand in scan.operands]
        body.instructions[position : position + 1] = [stream, scan, finish]


def _slabs(scan: Control, count: int) -> tuple[range, ...]:
    edges = [scan.op.params["length"] * index // count for index in range(count + 1)]
    slabs = tuple(itertools.starmap(range, itertools.pairwise(edges)))
    return slabs[::-1] if scan.op.params["reverse"] else slabs


def _is_bulky(hop: Reshard, estimates: Estimates) -> bool:
    """A small reshard would add its rounds to every slab."""
    is_plain = not (hop.operands[0].type.is_key or hop.operands[0].type.is_packed)
    return is_plain and estimates.is_slow(hop) and estimates.bulk_s(hop) > estimates.least_work_s


def _before_bulky(chain: list[Reshard], estimates: Estimates) -> list[Reshard]:
    """Reshards within machines that stand between the scan and a bulky one. They can be done layer by layer."""
    quick = list(itertools.takewhile(lambda hop: not estimates.is_slow(hop), chain))
    return quick if len(quick) < len(chain) and _is_bulky(chain[len(quick)], estimates) else []
