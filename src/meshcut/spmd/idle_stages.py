"""Finds the loops over layers that an idle pipeline stage may skip.

This is the one place where devices do not all issue the same collectives. It is safe only if the devices that skip a
loop together never exchange anything in it with those that run it, and if nobody reads what they would have made.
Skipping saves no time on equal machines, where an idle stage has to wait anyway. But a slow machine then holds the
pipeline up only in the ticks in which it has work.
"""

from collections.abc import Iterable
from fractions import Fraction
from itertools import compress

from meshcut.rules.factors import StageFactor
from meshcut.sharding import Kind, SubAxes, Transfer, num_shards
from meshcut.spmd.program import (
    Array,
    AsyncStart,
    Body,
    BusyFlag,
    Compute,
    Control,
    Instruction,
    OptimizationBarrier,
    Program,
    Reshard,
    ScanLoop,
    applies,
    needs_agreement,
)


def mark_idle_loops(program: Program) -> None:
    """Sets `ScanLoop.only_if` wherever that is safe."""
    streamed = {array for each in program.main.walk() if isinstance(each, AsyncStart) for array in each.results}
    for loop in program.main.walk():
        if isinstance(loop, ScanLoop) and not loop.outflow and streamed.isdisjoint(loop.operands):
            loop.only_if = loop.only_if or _busy_flag(loop)


def _busy_flag(loop: ScanLoop) -> BusyFlag | None:
    (body,) = loop.bodies
    marks = (each for each in body.instructions if applies(each, "unless_idle"))
    if not (mark := next(marks, None)) or mark.operands[1] not in body.params:
        return None
    stages = mark.strategy[0]
    if num_shards(stages) != mark.op.results[0].shape[0]:
        return None  # A device serves several stages.
    if not all(stays_in_stage(each, stages) for each in body.walk()):
        return None
    if not _of_one_stage(body, (), stages).issuperset(body.results):
        return None
    return BusyFlag(body.params.index(mark.operands[1]), Fraction(*mark.op.params["busy_ticks_of"]))


def stays_in_stage(instruction: Instruction, stages: SubAxes) -> bool:
    """Returns whether an instruction involves only devices of one stage, and only the foreground."""
    if isinstance(instruction, AsyncStart) or needs_agreement(instruction):
        return False
    moves = instruction.transfers if isinstance(instruction, Compute | Reshard) else []
    return all(_is_within(transfer, stages) for transfer, _ in moves)


def _is_within(transfer: Transfer, stages: SubAxes) -> bool:
    if not set(stages).isdisjoint(transfer.source.partial):
        return False
    for dim, (old, new) in enumerate(zip(transfer.source.dims, transfer.destination.dims, strict=True)):
        is_moved = old != new or bool(transfer.windows and transfer.windows[dim])
        # Slicing a stage's own part out of a replicated array, as for a constant, moves nothing between stages.
        if is_moved and not set(stages).isdisjoint((*old, *new)) and transfer.kind is not Kind.SLICE:
            return False
    return True


def _of_one_stage(body: Body, params: Iterable[Array], stages: SubAxes) -> set[Array]:
    """Returns the arrays of which each stage holds only its own part, so that an idle one can spoil no other's."""
    found = set(params)
    for instruction in body.instructions:
        given = [operand in found for operand in instruction.operands]
        if isinstance(instruction, ScanLoop):
            (inner,) = instruction.bodies
            inside = _of_one_stage(inner, compress(inner.params, given), stages)
            found.update(compress(instruction.results, (result in inside for result in inner.results)))
        elif isinstance(instruction, Reshard | OptimizationBarrier):
            found.update(compress(instruction.results, given))
        elif not isinstance(instruction, Control) and (any(given) or _runs_per_stage(instruction, stages)):
            found.update(instruction.results)
    return found


def _runs_per_stage(instruction: Instruction, stages: SubAxes) -> bool:
    if not (isinstance(instruction, Compute) and instruction.rule.factors):
        return False
    return isinstance(instruction.rule.factors[0], StageFactor) and instruction.strategy[0] == stages
