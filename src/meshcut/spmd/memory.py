"""Estimates the memory of a per-device program, with the same liveness analysis that the planner uses on graphs."""

from collections.abc import Iterable, Sequence

from meshcut.ir import Loop
from meshcut.ir.liveness import Liveness, Storage
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    Body,
    Compute,
    Instruction,
    OptimizationBarrier,
    ScanLoop,
    WhileLoop,
    bodies_of,
)


class _ProgramDialect:
    """Tells the liveness analysis how to read a program. Moving instructions changes what fuses, so it assumes none."""

    def operations(self, code: Body) -> Sequence[Instruction]:
        return code.instructions

    def nested(self, op: Instruction) -> Sequence[Body]:
        return bodies_of(op)

    def loop(self, op: Instruction) -> Loop | None:
        return op.op if isinstance(op, ScanLoop | WhileLoop) else None

    def storage(self, op: Instruction) -> Storage:
        return Storage.OPERAND if isinstance(op, OptimizationBarrier | AsyncDone) else Storage.OWN


class _FusingDialect(_ProgramDialect):
    """Reads a program whose order is final, so that what XLA will fuse is known."""

    def storage(self, op: Instruction) -> Storage:
        if isinstance(op, Compute) and not op.rule.is_heavy and not op.transfers:
            return Storage.FUSIBLE
        return super().storage(op)


def stored_arrays(body: Body) -> set[Array]:
    """Returns the arrays that reach memory. The others only pass from one operation to the next inside a kernel."""
    liveness = Liveness(body, _FusingDialect())
    params = (param for each in body.walk() for inner in bodies_of(each) for param in inner.params)
    return {*liveness.buffers, *liveness.aliases, *params}


def peak_bytes(body: Body) -> int:
    """Returns roughly the most that one device holds at once while it runs `body`."""
    return int(Liveness(body, _ProgramDialect()).profile(lambda array: array.block_type.bytes).max())


def block_bytes(arrays: Iterable[Array]) -> int:
    """Returns the total size of one device's blocks of some arrays."""
    return sum(array.block_type.bytes for array in arrays)
