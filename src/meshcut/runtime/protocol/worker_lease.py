"""A worker's right to take part in a generation. Silence is enough to lose it, and it is never regained."""

from msgspec.structs import replace

from meshcut.runtime.protocol.events import AgentGone, Effect, Halt, Record, Tell, Tick
from meshcut.runtime.protocol.messages import Abort, Cause, Failed, Fault, Join, Lease, StepDone

LeaseEvent = Join | Lease | Abort | StepDone | Failed | AgentGone | Tick


class WorkerLease:
    def __init__(self) -> None:
        self.current: Lease | None = None
        """None between generations."""
        self._rank = 0
        self._finished = 0

    def holds(self, generation: int) -> bool:
        return self.current is not None and self.current.generation == generation

    def allows(self, now: float, generation: int, step: int) -> bool:
        lease = self.current
        return (
            lease is not None and lease.generation == generation and now < lease.lease_until and step <= lease.run_until
        )

    def handle(self, now: float, event: LeaseEvent) -> list[Effect]:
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
                    Tell(Failed(generation, replace(fault, step=self._finished + 1))),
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
        report = {"rank": self._rank, "step": self._finished + 1, "reason": fault.reason, "suspect": fault.suspect}
        return [Halt(generation, fault.reason), Record("abort", {**report, "generation": generation})]
