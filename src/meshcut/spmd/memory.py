"""Estimates the memory of a per-device program, with the same liveness analysis that the planner uses on graphs."""

from collections.abc import Iterable, Sequence

from meshcut.ir import Loop
from meshcut.ir.liveness import Liveness, Storage
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    Body,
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


def peak_bytes(body: Body) -> int:
    """Returns roughly the most that one device holds at once while it runs `body`."""
    return int(Liveness(body, _ProgramDialect()).profile(lambda array: array.block_type.bytes).max())


def block_bytes(arrays: Iterable[Array]) -> int:
    """Returns the total size of one device's blocks of some arrays."""
    return sum(array.block_type.bytes for array in arrays)
