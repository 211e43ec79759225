"""A worker's lease, which is its time-limited permission to take part in a generation.

A worker aborts when its lease expires, so silence is enough to stop it and no abort message has to arrive. The lease is
counted from when the agent *sent* the Status that earned it. It therefore needs no common clock, and a delayed answer
cannot lengthen it. In this example, times are on the agent's clock:

    100.0  the agent sends a Status
    100.2  the leader answers with lease_until = 100.0 + 5, and the agent passes that on to its workers
    100.3  the machine is cut off, so no later Status is answered
    105.0  its workers abort by themselves
    105.1  the leader, which has heard nothing for 5 s, ends the generation for the other machines

A worker that has aborted never regains a lease in the same generation.
"""

from msgspec.structs import replace

from meshcut.runtime.protocol.events import AgentGone, Effect, Halt, Record, Tell, Tick
from meshcut.runtime.protocol.messages import Abort, Cause, Failed, Fault, Join, Lease, StepDone

LeaseEvent = Join | Lease | Abort | StepDone | Failed | AgentGone | Tick


class WorkerLease:
    """The worker's state machine. It holds the current lease, and aborts the generation when it must."""

    def __init__(self) -> None:
        self.current: Lease | None = None
        """The latest lease, or None between generations."""
        self._rank = 0
        self._finished = 0
        self._last_save: tuple[int, int, int] | None = None

    def holds(self, generation: int) -> bool:
        """Returns whether the worker has joined this generation and has not aborted it."""
        return self.current is not None and self.current.generation == generation

    def allows(self, now: float, generation: int, step: int) -> bool:
        """Returns whether the lease is for this generation, is unexpired, and grants this step."""
        lease = self.current
        return (
            lease is not None and lease.generation == generation and now < lease.lease_until and step <= lease.run_until
        )

    def begin_save(self, now: float, generation: int, step: int) -> bool:
        """Returns whether the worker may now begin the save that `owes_save`, and if so notes that it has."""
        lease = self.current
        if lease is None or not self.allows(now, generation, step):
            return False
        self._last_save = generation, step, lease.save_retries
        return True

    def owes_save(self, step: int) -> bool:
        """Returns whether the lease asks for a save of this step, or for another try at it, that has not been begun."""
        lease = self.current
        if lease is None or step not in lease.saves:
            return False
        return self._last_save != (lease.generation, step, lease.save_retries)

    def handle(self, now: float, event: LeaseEvent) -> list[Effect]:
        """Applies one event or message, and returns the effects that the caller must carry out in order."""
        match event:
            case Join(rank, start, lease):
                self._rank, self._finished, self.current = rank, start.step, lease
            case Lease() if self.holds(event.generation):
                self.current = event
            case StepDone(generation, step) if self.holds(generation):
                self._finished = step
                return [Tell(event)]
            case Abort(generation, fault) if self.holds(generation):
                return self._abort(generation, fault)
            case Failed(generation, fault) if self.holds(generation):
                return [
                    Tell(Failed(generation, replace(fault, step=self._finished + 1, found_by=self._rank))),
                    *self._abort(generation, fault),
                ]
            case AgentGone() if self.current:
                return self._abort(self.current.generation, Fault(Cause.MACHINE, "the agent of this machine is gone"))
            case Tick() if self.current and now >= self.current.lease_until:
                fault = Fault(Cause.LINK, "the lease ran out: no word from the agent or the coordinator")
                return self.handle(now, Failed(self.current.generation, fault))
        return []

    def _abort(self, generation: int, fault: Fault) -> list[Effect]:
        self.current = None
        if fault.cause is Cause.MOVE:
            return [Halt(generation, fault.reason)]  # Every step has been committed, so none is aborted.
        report = {"rank": self._rank, "step": self._finished + 1, "reason": fault.reason, "suspect": fault.suspect}
        return [Halt(generation, fault.reason), Record("abort", {**report, "generation": generation})]
