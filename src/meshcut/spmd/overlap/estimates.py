"""Says whether overlapping a transfer is worthwhile, by the costs that the timeline charges."""

from dataclasses import dataclass

from meshcut.spmd.memory import block_bytes
from meshcut.spmd.program import Array, Instruction, Reshard
from meshcut.spmd.timeline import Costs, Lane

ROUND_TRIPS_TO_GAIN = 4
"""A transfer that leaves its bucket pays for round trips of its own, so overlap must hide at least this many."""


@dataclass(frozen=True)
class Estimates:
    """Answers questions about the instructions of one program."""

    costs: Costs
    room_bytes: float
    """The most memory that overlap may add."""

    @property
    def least_work_s(self) -> float:
        """The shortest stretch of arithmetic that is worth overlapping with a transfer."""
        return ROUND_TRIPS_TO_GAIN * self.costs.target.between.latency_s

    def is_slow(self, instruction: Instruction | None) -> bool:
        """Returns whether an instruction is a synchronous reshard that crosses between machines."""
        # AsyncStart is a subclass of Reshard, and is overlapped already.
        return type(instruction) is Reshard and self.costs.lane(instruction.transfers) is Lane.BETWEEN

    def is_pipelined(self, instruction: Instruction) -> bool:
        """Returns whether a pipelined loop runs a reshard a trip apart, if it can.

        On GPUs those inside a machine go too. XLA would otherwise join this layer's gathers with the next layer's,
        and wait for both.
        """
        is_on_gpus = self.costs.target.platform == "cuda"
        return self.is_slow(instruction) or (is_on_gpus and type(instruction) is Reshard and not instruction.is_local)

    def carried_bytes(self, prefetched: list[Array], to_drain: list[Array]) -> float:
        """Returns what a pipelined loop holds between its trips. GPUs first sum their gradients inside the machine."""
        target = self.costs.target
        shrinks = target.platform == "cuda" and all(each.sharding.partial for each in to_drain)
        return block_bytes(prefetched) + block_bytes(to_drain) / (target.devices_per_machine if shrinks else 1)

    def bulk_s(self, reshard: Reshard) -> float:
        """Returns the time that a reshard's bytes take, leaving out latency."""
        return max(block_bytes(reshard.operands), block_bytes(reshard.results)) / self.costs.target.between.bytes_per_s

    def travel_s(self, reshard: Reshard) -> float:
        return sum(self.costs.travel_s(reshard.transfers))

    def work_s(self, instruction: Instruction) -> float:
        """Returns the time of an instruction's heavy arithmetic, including all that is nested inside it.

        Light work is left out, because it moves along with the reshards.
        """
        return self.costs.compute_s(instruction, only_heavy=True)
