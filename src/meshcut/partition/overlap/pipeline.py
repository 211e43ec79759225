"""Overlap across the trips of a scan, by cutting its body into three that run one trip apart.

    ahead     (consts, stacked) -> fed                      the next trip's slow reshards, and what leads to them
    main      (consts, carries, stacked, fed) -> (carries, stacked, passed)
    behind    (passed) -> stacked                           the last trip's slow reshards, and what follows them

A reshard of a whole stack, just before or after the scan, is first moved into it, one layer at a time.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace

from meshcut.ir import ArrayType, Value
from meshcut.partition.overlap.estimates import Estimates
from meshcut.partition.overlap.prefetch import in_background, skip_barriers
from meshcut.partition.program import Array, Body, Constant, Control, Instruction, Reshard
from meshcut.partition.schedule import block_bytes, is_light

FEWEST_TRIPS = 3


def pipeline_scans(body: Body, estimates: Estimates) -> float:
    """Returns the seconds that it should save."""
    saved_s = 0.0
    for scan in [each for each in body.instructions if isinstance(each, Control) and each.op.name == "scan"]:
        trips = scan.op.params["length"]
        if trips >= FEWEST_TRIPS and (work_s := estimates.work_s(scan) / trips) >= estimates.least_work_s:
            _sink_inputs(body, scan, estimates)
            _sink_outputs(body, scan, estimates)
            saved_s += (trips - 1) * min(work_s, _cut(scan, estimates))
    return saved_s


def _sink_inputs(body: Body, scan: Control, estimates: Estimates) -> None:
    """If later code uses the resharded stack too, the scan now makes it."""
    (inner,), first_stacked = scan.bodies, scan.op.params["num_consts"] + scan.op.params["num_carry"]
    makers, users = {result: each for each in body.instructions for result in each.results}, _users(body)
    later = {None, *body.instructions[body.instructions.index(scan) + 1 :]}
    for position in range(first_stacked, len(scan.operands)):
        chain: list[Reshard] = []
        array = scan.operands[position]
        while _acts_on_layers(hop := makers.get(array)) and sum(user not in later for user in users[array]) == 1:
            assert isinstance(hop, Reshard)
            chain.append(hop)
            array = hop.operands[0]
        layer, hops = inner.params[position], list[Instruction]()
        for hop in _through_last_slow(chain, estimates):
            if len(users[hop.results[0]]) > 1:
                inner.results.append(layer)
                scan.results.append(hop.results[0])
            hops.insert(0, Reshard([layer_before := _layer_of(hop.operands[0])], [layer], hop.sources))
            scan.operands[position], inner.params[position], layer = hop.operands[0], layer_before, layer_before
            users[hop.operands[0]] = [scan if user is hop else user for user in users[hop.operands[0]]]
            body.instructions.remove(hop)
        inner.instructions[:0] = hops
        makers = {array: maker for array, maker in makers.items() if array not in scan.results}


def _sink_outputs(body: Body, scan: Control, estimates: Estimates) -> None:
    (inner,), users = scan.bodies, _users(body)
    for position in range(scan.op.params["num_carry"], len(scan.results)):
        chain: list[Reshard] = []
        array = scan.results[position]
        while len(users[array]) == 1 and _acts_on_layers(hop := users[array][0]):
            assert isinstance(hop, Reshard)
            chain.append(hop)
            array = hop.results[0]
        for hop in _through_last_slow(chain, estimates):
            inner.instructions.append(
                Reshard([inner.results[position]], [layer := _layer_of(hop.results[0])], hop.sources)
            )
            scan.results[position], inner.results[position] = hop.results[0], layer
            body.instructions.remove(hop)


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
        return [copies.setdefault(array, Array(array.value, array.layout)) for array in arrays]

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


def _acts_on_layers(instruction: Instruction | None) -> bool:
    if type(instruction) is not Reshard:
        return False
    return not any(array.layout.dims[0] for array in (*instruction.operands, *instruction.results))


def _through_last_slow(chain: list[Reshard], estimates: Estimates) -> list[Reshard]:
    return chain[: max((index + 1 for index, hop in enumerate(chain) if estimates.is_slow(hop)), default=0)]


def _layer_of(stack: Array) -> Array:
    value = Value(ArrayType(stack.type.shape[1:], stack.type.dtype), stack.value.name)
    return Array(value, replace(stack.layout, dims=stack.layout.dims[1:]))


def _users(body: Body) -> dict[Array, list[Instruction | None]]:
    """One entry for each use. None stands for the body's results."""
    users: dict[Array, list[Instruction | None]] = defaultdict(list)
    for instruction in body.instructions:
        for operand in instruction.operands:
            users[operand].append(instruction)
    for result in body.results:
        users[result].append(None)
    return users


def _operands(instructions: Iterable[Instruction]) -> list[Array]:
    return list(dict.fromkeys(operand for each in instructions for operand in each.operands))


def _results(instructions: Iterable[Instruction]) -> set[Array]:
    return {result for each in instructions for result in each.results}
