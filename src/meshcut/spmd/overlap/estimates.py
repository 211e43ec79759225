"""Estimates times and sizes roughly. They decide only whether overlapping a transfer is worthwhile."""

from collections.abc import Iterable
from dataclasses import dataclass

from meshcut.planner.cost import transfer_seconds
from meshcut.sharding import Mesh, collective_plan
from meshcut.spmd.memory import block_bytes
from meshcut.spmd.program import Compute, Control, Instruction, Reshard
from meshcut.target import Target

ROUND_TRIPS_TO_GAIN = 4
"""A transfer that leaves its bucket pays for round trips of its own, so overlap must hide at least this many."""


@dataclass(frozen=True)
class Estimates:
    """Answers questions about the cost of instructions on one mesh and target."""

    mesh: Mesh
    target: Target
    room_bytes: float
    """The most memory that overlap may add."""

    @property
    def least_work_s(self) -> float:
        """The shortest stretch of arithmetic that is worth overlapping with a transfer."""
        return ROUND_TRIPS_TO_GAIN * self.target.between.latency_s

    def is_slow(self, instruction: Instruction | None) -> bool:
        """Returns whether an instruction is a synchronous reshard that crosses between machines."""
        # AsyncStart is a subclass of Reshard, and is overlapped already.
        if type(instruction) is not Reshard or instruction.is_local:
            return False
        inside = self.target.inside_sub_axes(self.mesh)
        return any(
            sub_axis not in inside
            for transfer, _ in instruction.transfers
            for sub_axis in collective_plan.active_sub_axes(transfer)
        )

    def bulk_s(self, reshard: Reshard) -> float:
        """Returns the time that a reshard's bytes take, leaving out latency."""
        return max(block_bytes(reshard.operands), block_bytes(reshard.results)) / self.target.between.bytes_per_s

    def travel_s(self, instructions: Iterable[Instruction]) -> float:
        """Returns the total time of the reshards among some instructions."""
        moves = (move for each in instructions if isinstance(each, Reshard) for move in each.transfers)
        return sum(transfer_seconds(transfer, dtype.itemsize, self.mesh, self.target) for transfer, dtype in moves)

    def work_s(self, instruction: Instruction) -> float:
        """Returns the time of an instruction's arithmetic, including all that is nested inside it."""
        if isinstance(instruction, Control):
            return instruction.trips * sum(
                self.work_s(each) for body in instruction.bodies for each in body.instructions
            )
        return instruction.work_s if isinstance(instruction, Compute) else 0.0
