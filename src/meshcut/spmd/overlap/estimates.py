"""Rough times and sizes, which decide only whether overlapping is worth it."""

from collections.abc import Iterable
from dataclasses import dataclass

from meshcut.planner.cost import transfer_seconds
from meshcut.sharding import Mesh, collective_plan
from meshcut.spmd.bucketing import block_bytes
from meshcut.spmd.program import Compute, Control, Instruction, Reshard
from meshcut.spmd.traffic import trips_of
from meshcut.target import Target

ROUND_TRIPS_TO_GAIN = 4
"""A transfer that travels apart from its bucket costs round trips of its own. Less work than this hides nothing."""


@dataclass(frozen=True)
class Estimates:
    mesh: Mesh
    target: Target
    room_bytes: float

    @property
    def least_work_s(self) -> float:
        return ROUND_TRIPS_TO_GAIN * self.target.between.latency_s

    def is_slow(self, instruction: Instruction | None) -> bool:
        """Whether it is a reshard that crosses between machines."""
        if type(instruction) is not Reshard or instruction.is_local:
            return False
        inside = self.target.inside_sub_axes(self.mesh)
        return any(
            sub_axis not in inside
            for transfer, _ in instruction.transfers
            for sub_axis in collective_plan.active_sub_axes(transfer)
        )

    def bulk_s(self, reshard: Reshard) -> float:
        """The time that its bytes take, without its round trips."""
        return max(block_bytes(reshard.operands), block_bytes(reshard.results)) / self.target.between.bytes_per_s

    def travel_s(self, instructions: Iterable[Instruction]) -> float:
        moves = (move for each in instructions if isinstance(each, Reshard) for move in each.transfers)
        return sum(transfer_seconds(transfer, dtype.itemsize, self.mesh, self.target) for transfer, dtype in moves)

    def work_s(self, instruction: Instruction) -> float:
        if isinstance(instruction, Control):
            return trips_of(instruction) * sum(
                self.work_s(each) for body in instruction.bodies for each in body.instructions
            )
        flops = instruction.rule.flops if isinstance(instruction, Compute) else 0
        return flops / self.mesh.size / self.target.flops_per_s
