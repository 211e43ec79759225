"""Moves the work that no other stage waits for into a pipeline's bubbles, by fission of the loop over a slot's layers.

A backward slot recomputes its activations (R), passes the gradient on (B), and computes its weights' gradients (W).
Only B lies between one hop and the next. If R goes before the receive and W after the send, each stage starts one B
after its neighbour, and not one whole slot after it. This is known as a zero-bubble schedule. With two microbatches:

    stage 2   RBWRBW                      RBWRBW
    stage 1      RBWRBW          ->       R BWRBW
    stage 0         RBWRBW                R  BWRBW

The price is memory for what one part hands to the next, for all the layers of one slot.
"""

import enum
import math
from collections.abc import Iterable, Mapping
from dataclasses import replace

from meshcut.ir import Value
from meshcut.spmd.memory import block_bytes
from meshcut.spmd.overlap.dependences import with_ancestors, with_descendants
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.program import (
    Array,
    Body,
    Compute,
    Constant,
    Instruction,
    OptimizationBarrier,
    Program,
    Reshard,
    ScanLoop,
    communicates,
    is_light,
)
from meshcut.spmd.split_hops import splits_of

_VIEWS = ("read_row", "broadcast_in_dim", "reshape", "squeeze", "transpose", "iota")
"""The operations that only move elements. Each part repeats those that it needs, since the copies cannot differ."""
PASSES_OVER_HANDED = 3
"""How many more times an array is written or read because it goes from one part to another."""


class Part(enum.IntEnum):
    """The loops into which a slot is cut, in the order in which they run."""

    EARLY = enum.auto()
    URGENT = enum.auto()
    LATE = enum.auto()


def early_bytes(program: Program) -> int:
    """Returns the most that the early part of any slot hands on. A frugal program does without that."""
    loops = (each for each in program.main.walk() if isinstance(each, ScanLoop) and each.fills_bubbles and each.handed)
    return max((block_bytes(each.results[-each.handed :]) for each in loops), default=0)


def split_slots(ticks: ScanLoop, estimates: Estimates, is_frugal: bool) -> None:
    """Cuts up the slot of a loop over ticks in the way that saves most time, if any way does and fits in memory.

    If `is_frugal` is set, no work goes early. The late part has most of the gain, for about half of the memory.
    """
    (tick,), splits = ticks.bodies, splits_of(ticks)
    loops = [each for each in tick.instructions if isinstance(each, ScanLoop) and each.only_if]
    if not splits or len(loops) != 1:
        return
    (layers,), busy = loops, splits[0].busy_fraction
    position = tick.instructions.index(layers)
    before, after = tick.instructions[:position], tick.instructions[position + 1 :]
    sending = with_ancestors((each.hop for each in splits), after)
    receiving = with_descendants((each.reader for each in splits), before)
    slot = _Slot(layers, set(_results(receiving)), set(_operands(sending)))

    def gain_s(cut: dict[Part, ScanLoop]) -> float:
        handed_bytes = block_bytes(set(_results(cut.values())) - set(layers.results))
        moved_s = math.fsum(estimates.work_s(loop) for part, loop in cut.items() if part is not Part.URGENT)
        copying_s = PASSES_OVER_HANDED * handed_bytes / estimates.costs.target.memory_bytes_per_s
        return (1 - busy) * moved_s - busy * copying_s if handed_bytes <= estimates.room_bytes else 0

    ways = [{Part.LATE}] if is_frugal else [{Part.LATE}, {Part.EARLY}, {Part.EARLY, Part.LATE}]
    cuts = filter(None, map(slot.cut, ways))
    if (best := max(cuts, key=gain_s, default=None)) and gain_s(best) > 0:
        early, urgent, late = ([best[part]] if part in best else [] for part in Part)
        first, last = ([each for each in side if each not in (*receiving, *sending)] for side in (before, after))
        tick.instructions = [*first, *early, *receiving, *urgent, *sending, *late, *last]


class _Slot:
    """The loop over a slot's layers, with the arrays that come to it from a receive and those that go on to a send."""

    def __init__(self, layers: ScanLoop, received: set[Array], sent: set[Array]):
        self.layers, (self.body,) = layers, layers.bodies
        self.instructions = [single for each in self.body.instructions for single in _apart(each)]
        self.consts, self.carries, self.rows = layers.op.split_operands(self.body.params)
        self.outer = dict(zip(self.body.params, layers.operands, strict=True))
        self.received = {param for param, operand in self.outer.items() if operand in received}
        self.sent = {inner for inner, outer in zip(self.body.results, layers.results, strict=True) if outer in sent}

    def cut(self, wanted: set[Part]) -> dict[Part, ScanLoop] | None:
        """Returns a loop for each part that has work, or None if a carry would have to go from one part to another."""
        parts = self._assign(wanted)
        made_in = {result: part for each, part in parts.items() for result in each.results}
        homes = [made_in.get(result, Part.URGENT) for result in self.body.results]
        carried_in = dict(zip(self.carries, homes, strict=False))
        if any(carried_in.get(param) is Part.EARLY for param in self.received):
            return None
        codes, reads = {}, {}
        for part in sorted({Part.URGENT, *parts.values()}):
            returned = [result for result, home in zip(self.body.results, homes, strict=True) if home is part]
            own = {each for each in parts if parts[each] is part and not _is_view(each)}
            codes[part], reads[part] = self._code(own, returned)
            if any(carried_in.get(array, part) is not part for array in reads[part]):
                return None
        handed = {array: _stack_of(array, self.layers.trips) for each in reads.values() for array in each}
        handed = {array: stack for array, stack in handed.items() if array in made_in}
        loops = {}
        for part, code in codes.items():
            given = {array: stack for array, stack in handed.items() if made_in[array] is part}
            taken = {array: handed.get(array) or self.outer[array] for array in reads[part]}
            loops[part] = self._loop(code, taken, given, [n for n, home in enumerate(homes) if home is part])
            loops[part].fills_bubbles = part is not Part.URGENT
        return loops

    def _assign(self, wanted: set[Part]) -> dict[Instruction, Part]:
        """Returns the part of each instruction. Light work leaves the urgent part only if it must."""
        order, unknown = self.instructions, {*self.carries, *self.received}
        heavy = [each for each in order if not is_light(each) and not _is_view(each)]
        waiting = with_descendants((each for each in order if unknown.intersection(each.operands)), order)
        awaited = with_ancestors((each for each in order if self.sent.intersection(each.results)), order)
        parts = dict.fromkeys(order, Part.URGENT)
        if Part.LATE in wanted:
            parts |= dict.fromkeys(with_descendants((each for each in heavy if each not in awaited), order), Part.LATE)
        # A plan gathers weights layer by layer to save memory, which handing on a whole slot's would undo.
        weights = {*self.consts, *(row for row in self.rows if row.type.rank == 1)}  # These rows pick a layer.
        for each in order:
            weights.update(each.results if is_light(each) and weights.issuperset(each.operands) else ())
        if Part.EARLY in wanted and not any(communicates(each) and each.results[0] in weights for each in order):
            parts |= dict.fromkeys(with_ancestors((each for each in heavy if each not in waiting), order), Part.EARLY)
        return parts

    def _code(self, own: set[Instruction], returned: list[Array]) -> tuple[list[Instruction], list[Array]]:
        """Returns a part's instructions with the views that they need, and the arrays that it reads from outside."""
        needed, code = dict.fromkeys(returned), []
        for each in reversed(self.instructions):
            if each in own or (_is_view(each) and each.results[0] in needed):
                code.append(each)
                needed |= dict.fromkeys(each.operands)
        made = set(_results(code))
        return code[::-1], [array for array in needed if array not in made]

    def _loop(
        self, code: list[Instruction], taken: Mapping[Array, Array], given: Mapping[Array, Array], positions: list[int]
    ) -> ScanLoop:
        """Returns a part's loop. It makes the old loop's results at `positions`, and the stacks that it hands on."""
        old = self.layers
        assert old.only_if
        consts = [self.body.params[old.only_if.position], *(each for each in self.consts if each in taken)]
        consts = list(dict.fromkeys(consts))
        carries = [self.carries[position] for position in positions if position < len(self.carries)]
        params = list(dict.fromkeys([*consts, *carries, *taken]))
        body = _copy_of(Body(params, code, [*(self.body.results[position] for position in positions), *given]))
        operands = [taken.get(param) or self.outer[param] for param in params]
        results = [*(old.results[position] for position in positions), *given.values()]
        op = replace(old.op, num_consts=len(consts), num_carry=len(carries))
        only_if = old.only_if._replace(position=0)
        return ScanLoop(operands, results, old.source, op, [body], only_if=only_if, handed=len(given))


def _apart(instruction: Instruction) -> list[Instruction]:
    """Gives each array of a barrier its own. A checkpoint's barrier would make recomputation wait for the gradient."""
    if not isinstance(instruction, OptimizationBarrier):
        return [instruction]
    pairs = zip(instruction.operands, instruction.results, strict=True)
    return [replace(instruction, operands=[operand], results=[result]) for operand, result in pairs]


def _is_view(instruction: Instruction) -> bool:
    if isinstance(instruction, Compute):
        op = instruction.op
        return (op.params["per_stage"] if op.name == "per_stage" else op).name in _VIEWS and not instruction.transfers
    is_slice = type(instruction) is Reshard and instruction.is_local
    return is_slice or isinstance(instruction, Constant | OptimizationBarrier)


def _stack_of(row: Array, length: int) -> Array:
    return Array(Value(row.value.type.stacked(length)), replace(row.sharding, dims=((), *row.sharding.dims)))


def _copy_of(body: Body) -> Body:
    """Returns the body with arrays of its own. Bodies that are nested in it are shared."""
    copies: dict[Array, Array] = {}

    def copied(arrays: list[Array]) -> list[Array]:
        return [copies.setdefault(array, Array(array.value, array.sharding)) for array in arrays]

    code = [replace(each, operands=copied(each.operands), results=copied(each.results)) for each in body.instructions]
    return Body(copied(body.params), code, copied(body.results))


def _operands(instructions: Iterable[Instruction]) -> list[Array]:
    return [array for each in instructions for array in each.operands]


def _results(instructions: Iterable[Instruction]) -> list[Array]:
    return [array for each in instructions for array in each.results]
