"""A worker's right to take part in an epoch. Silence is enough to lose it, and it is never regained."""

from msgspec.structs import replace

from meshcut.runtime.protocol.messages import Abort, Cause, Failed, Fault, Join, Permit, StepDone
from meshcut.runtime.protocol.signals import AgentGone, Effect, Halt, Record, Tell, Tick

LeaseEvent = Join | Permit | Abort | StepDone | Failed | AgentGone | Tick


class WorkerLease:
    def __init__(self) -> None:
        self.permit: Permit | None = None
        """None between epochs."""
        self._rank = 0
        self._finished = 0

    def holds(self, epoch: int) -> bool:
        return self.permit is not None and self.permit.epoch == epoch

    def allows(self, now: float, epoch: int, step: int) -> bool:
        permit = self.permit
        return permit is not None and permit.epoch == epoch and now < permit.lease_until and step <= permit.run_until

    def handle(self, now: float, event: LeaseEvent) -> list[Effect]:
        match event:
            case Join(rank, start, permit):
                self._rank, self._finished, self.permit = rank, start.step, permit
            case Permit() if self.holds(event.epoch):
                self.permit = event
            case StepDone(epoch, step) if self.holds(epoch):
                self._finished = step
                return [Tell(event)]
            case Abort(epoch, fault) if self.holds(epoch):
                return self._abort(epoch, fault)
            case Failed(epoch, fault) if self.holds(epoch):
                return [Tell(Failed(epoch, replace(fault, step=self._finished + 1))), *self._abort(epoch, fault)]
            case AgentGone() if self.permit:
                return self._abort(self.permit.epoch, Fault(Cause.MACHINE, "the agent of this machine is gone"))
            case Tick() if self.permit and now >= self.permit.lease_until:
                fault = Fault(Cause.LINK, "the lease ran out: no word from the agent or the coordinator")
                return self.handle(now, Failed(self.permit.epoch, fault))
        return []

    def _abort(self, epoch: int, fault: Fault) -> list[Effect]:
        self.permit = None
        report = {"rank": self._rank, "step": self._finished + 1, "reason": fault.reason, "suspect": fault.suspect}
        return [Halt(epoch, fault.reason), Record("abort", {**report, "epoch": epoch})]
