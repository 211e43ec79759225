"""Overlap across the trips of a scan, by cutting its body into three that run one trip apart.

    ahead     (consts, stacked) -> fed                      the next trip's slow reshards, and what leads to them
    main      (consts, carries, stacked, fed) -> (carries, stacked, passed)
    behind    (passed) -> stacked                           the last trip's slow reshards, and what follows them

A reshard of a whole stack, just before or after the scan, is first moved into it, one layer at a time.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial

from meshcut.spmd.bucketing import block_bytes, is_light
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.prefetch import in_background, skip_barriers
from meshcut.spmd.overlap.stacks import sink_inputs, sink_outputs
from meshcut.spmd.program import Array, Body, Constant, Control, Instruction, Reshard

FEWEST_TRIPS = 3


def suits_pipeline(scan: Control, estimates: Estimates) -> bool:
    """Whether it has slow reshards of its own, and its trips are long enough to hide them."""
    (body,), trips = scan.bodies, scan.op.params["length"]
    is_long = trips >= FEWEST_TRIPS and estimates.work_s(scan) / trips >= estimates.least_work_s
    return is_long and any(map(estimates.is_slow, body.instructions))


def pipeline(body: Body, scan: Control, estimates: Estimates) -> float:
    """Returns the seconds that it should save."""
    trips, work_s = scan.op.params["length"], estimates.work_s(scan)
    slow_ones = partial(_through_last_slow, estimates=estimates)
    sink_inputs(body, scan, slow_ones)
    sink_outputs(body, scan, slow_ones)
    return (trips - 1) * min(work_s / trips, _cut(scan, estimates))


def _cut(scan: Control, estimates: Estimates) -> float:
    """Turns the scan into a pipeline if it has anything to overlap. Returns the seconds of travel in each trip."""
    (body,), consts, carries = scan.bodies, scan.op.params["num_consts"], scan.op.params["num_carry"]
    skip_barriers(body, estimates)
    inputs = [*body.params[:consts], *body.params[consts + carries :]]
    early = _early(body, inputs, estimates)
    late = _late(body, carries, early, estimates)
    rest = [
        each for each in body.instructions if isinstance(each, Constant) or (each not in early and each not in late)
    ]
    made_late = _results(late)
    kept = [position for position, result in enumerate(body.results) if result not in made_late]
    moved = [position for position, result in enumerate(body.results) if result in made_late]
    passed = [array for array in _operands(late) if array not in made_late]
    results = [*(body.results[position] for position in kept), *passed]
    made_early = _results(each for each in early if not isinstance(each, Constant))
    fed = [array for array in dict.fromkeys([*_operands(rest), *results]) if array in made_early]
    if not (early or late) or block_bytes([*fed, *passed]) > estimates.room_bytes:
        return 0.0
    ahead = _side_body(inputs, early, fed, estimates)
    behind = _side_body(passed, late, [body.results[position] for position in moved], estimates)
    scan.op = replace(scan.op, name="pipeline")
    scan.bodies = [ahead, Body([*body.params, *fed], rest, results), behind]
    scan.results = [scan.results[position] for position in (*kept, *moved)]
    return estimates.travel_s(filter(estimates.is_slow, [*early, *late]))


def _early(body: Body, inputs: list[Array], estimates: Estimates) -> dict[Instruction, None]:
    """The slow reshards that need no carry and no real work, with all that they do need."""
    available, free = set(inputs), []
    for instruction in body.instructions:
        if is_light(instruction) and available.issuperset(instruction.operands):
            available.update(instruction.results)
            free.append(instruction)
    needed: set[Array] = set()
    chosen = []
    for instruction in reversed(free):
        if estimates.is_slow(instruction) or needed.intersection(instruction.results):
            needed.update(instruction.operands)
            chosen.append(instruction)
    return dict.fromkeys(reversed(chosen))


def _late(body: Body, carries: int, early: dict[Instruction, None], estimates: Estimates) -> dict[Instruction, None]:
    """The slow reshards that no carry and no real work needs, with all that does need them."""
    urgent, free = set(body.results[:carries]), []
    for instruction in reversed(body.instructions):
        if is_light(instruction) and instruction not in early and urgent.isdisjoint(instruction.results):
            free.append(instruction)
        else:
            urgent.update(instruction.operands)
    delayed: set[Array] = set()
    chosen = []
    for instruction in reversed(free):
        if estimates.is_slow(instruction) or delayed.intersection(instruction.operands):
            delayed.update(instruction.results)
            chosen.append(instruction)
    return dict.fromkeys(chosen)


def _side_body(
    params: list[Array], instructions: Iterable[Instruction], results: list[Array], estimates: Estimates
) -> Body:
    """A copy with arrays of its own, in which slow reshards that do not depend on each other travel together."""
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
            elif isinstance(instruction, Reshard) and estimates.is_slow(instruction):
                bucket.append(instruction)
            else:
                ordered.append(instruction)
                made.update(instruction.results)
        ordered += in_background(bucket) if bucket else ()
        made.update(_results(bucket))
        waiting = blocked
    return Body(copied(params), ordered, copied(results))


def _through_last_slow(chain: list[Reshard], estimates: Estimates) -> list[Reshard]:
    return chain[: max((index + 1 for index, hop in enumerate(chain) if estimates.is_slow(hop)), default=0)]


def _operands(instructions: Iterable[Instruction]) -> list[Array]:
    return list(dict.fromkeys(operand for each in instructions for operand in each.operands))


def _results(instructions: Iterable[Instruction]) -> set[Array]:
    return {result for each in instructions for result in each.results}
