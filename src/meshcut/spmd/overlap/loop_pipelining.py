"""Overlaps a scan's slow reshards with its arithmetic by software pipelining. This is not pipeline parallelism.

The body is cut into three. While `main` computes trip i, `prefetch` gathers for trip i + 1 and `drain` sends the
results of trip i - 1:

    prefetch   (consts, rows) -> prefetched                  slow reshards that need no carry, such as weight gathers
    main       (consts, carries, rows, prefetched) -> (carries, output rows, to_drain)
    drain      (to_drain) -> output rows                     slow reshards that no carry needs, such as gradient sums

A reshard of a whole stack just before or after the scan is first moved inside it, where it moves one row a trip.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial

from meshcut.planner.exposure import FEWEST_TRIPS
from meshcut.spmd.overlap.async_reshards import async_pair, skip_barriers
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.stacks import sink_inputs, sink_outputs
from meshcut.spmd.program import (
    Array,
    Body,
    Constant,
    Instruction,
    PipelinedScan,
    Reshard,
    ScanLoop,
    is_light,
)


def suits_pipelining(scan: ScanLoop, estimates: Estimates, movable: Sequence[Reshard] = ()) -> bool:
    """Returns whether a scan has slow reshards or could take some in, and its trips are long enough to hide them.

    On GPUs only the innermost such scan is pipelined. XLA would compile the loops inside another four times, and hold
    the stacks of two of its trips at once.
    """
    inner = (each for each in scan.bodies[0].walk() if isinstance(each, ScanLoop))
    if estimates.costs.target.platform == "cuda" and any(suits_pipelining(each, estimates) for each in inner):
        return False
    is_long = scan.trips >= FEWEST_TRIPS and estimates.work_s(scan) / scan.trips >= estimates.least_work_s
    return is_long and any(map(estimates.is_pipelined, (*scan.bodies[0].instructions, *movable)))


def pipeline_scan(body: Body, scan: ScanLoop, estimates: Estimates) -> None:
    """Replaces a scan in `body` by a pipelined one, if memory allows."""
    slow_ones = partial(_through_last_slow, estimates=estimates)
    sink_inputs(body, scan, slow_ones)
    sink_outputs(body, scan, slow_ones)
    if pipelined := _pipelined(scan, estimates):
        body.instructions[body.instructions.index(scan)] = pipelined


def _pipelined(scan: ScanLoop, estimates: Estimates) -> PipelinedScan | None:
    """Cuts the scan's body into three, unless there is nothing to overlap or that would hold too much."""
    (body,) = scan.bodies
    skip_barriers(body, estimates)
    consts, _, rows = scan.op.split_operands(body.params)
    early = _early(body, [*consts, *rows], estimates)
    late = _late(body, scan.op.split_results(body.results)[0], early, estimates)
    rest = [
        each for each in body.instructions if isinstance(each, Constant) or (each not in early and each not in late)
    ]
    made_late = _results(late)
    kept = [position for position, result in enumerate(body.results) if result not in made_late]
    drained = [position for position, result in enumerate(body.results) if result in made_late]
    to_drain = [array for array in _operands(late) if array not in made_late]
    results = [*(body.results[position] for position in kept), *to_drain]
    made_early = _results(each for each in early if not isinstance(each, Constant))
    prefetched = [array for array in dict.fromkeys([*_operands(rest), *results]) if array in made_early]
    if not (early or late) or estimates.carried_bytes(prefetched, to_drain) > estimates.room_bytes:
        return None
    bodies = [
        _side_body([*consts, *rows], early, prefetched, estimates),
        Body([*body.params, *prefetched], rest, results),
        _side_body(to_drain, late, [body.results[position] for position in drained], estimates),
    ]
    reordered = [scan.results[position] for position in (*kept, *drained)]
    return PipelinedScan(scan.operands, reordered, scan.source, scan.op, bodies)


def _early(body: Body, inputs: list[Array], estimates: Estimates) -> dict[Instruction, None]:
    """Returns the slow reshards that depend on no carry and no heavy work, with all that they do depend on."""
    available, free = set(inputs), []
    for instruction in body.instructions:
        if is_light(instruction) and available.issuperset(instruction.operands):
            available.update(instruction.results)
            free.append(instruction)
    needed: set[Array] = set()
    chosen = []
    for instruction in reversed(free):
        if estimates.is_pipelined(instruction) or needed.intersection(instruction.results):
            needed.update(instruction.operands)
            chosen.append(instruction)
    return dict.fromkeys(reversed(chosen))


def _late(
    body: Body, carries: list[Array], early: dict[Instruction, None], estimates: Estimates
) -> dict[Instruction, None]:
    """Returns the slow reshards that no carry and no heavy work depends on, with all that does depend on them."""
    urgent, free = set(carries), []
    for instruction in reversed(body.instructions):
        if is_light(instruction) and instruction not in early and urgent.isdisjoint(instruction.results):
            free.append(instruction)
        else:
            urgent.update(instruction.operands)
    delayed: set[Array] = set()
    chosen = []
    for instruction in reversed(free):
        if estimates.is_pipelined(instruction) or delayed.intersection(instruction.operands):
            delayed.update(instruction.results)
            chosen.append(instruction)
    return dict.fromkeys(chosen)


def _side_body(
    params: list[Array], instructions: Iterable[Instruction], results: list[Array], estimates: Estimates
) -> Body:
    """Copies instructions into a body of their own, in which independent slow reshards travel together."""
    copies: dict[Array, Array] = {}

    def copied(arrays: Sequence[Array]) -> list[Array]:
        return [copies.setdefault(array, Array(array.value, array.sharding)) for array in arrays]

    waiting = [replace(each, operands=copied(each.operands), results=copied(each.results)) for each in instructions]
    ordered: list[Instruction] = []
    made = set(copied(params))
    while waiting:
        bucket, blocked = [], []
        for instruction in waiting:
            if not made.issuperset(instruction.operands):
                blocked.append(instruction)
            elif isinstance(instruction, Reshard) and estimates.is_pipelined(instruction):
                bucket.append(instruction)
            else:
                ordered.append(instruction)
                made.update(instruction.results)
        ordered += async_pair(bucket) if bucket else ()
        made.update(_results(bucket))
        waiting = blocked
    return Body(copied(params), ordered, copied(results))


def _through_last_slow(chain: list[Reshard], estimates: Estimates) -> list[Reshard]:
    return chain[: max((index + 1 for index, hop in enumerate(chain) if estimates.is_slow(hop)), default=0)]


def _operands(instructions: Iterable[Instruction]) -> list[Array]:
    return list(dict.fromkeys(operand for each in instructions for operand in each.operands))


def _results(instructions: Iterable[Instruction]) -> set[Array]:
    return {result for each in instructions for result in each.results}
