"""A worker's lease, which is its time-limited permission to take part in a generation.

A worker aborts when its lease expires, so silence is enough to stop it and no abort message has to arrive. A lease ends
once the leader has been silent to the agent for 5 s, or the agent to the worker, or at its limit if that comes first.

The limit keeps the promise to abort within 10 s. It is 9 s after the oldest sign of life in the mesh, counted from when
the agent *sent* the Status that earned it. It therefore needs no common clock, and neither a delayed answer nor a pause
can lengthen it. The 5 s only make the usual recovery quick, so they leave out a brief pause of the listener's own. In
this example, times are on the agent's clock:

    100.0  the agent sends a Status
    100.2  the leader answers with a limit of 108.5, and the agent's lease lasts until 105.2
    100.3  the machine is cut off, so no later Status is answered
    105.1  the leader, which has heard nothing for 5 s, ends the generation for the other machines
    105.2  the agent tells its workers to abort; had it been paused meanwhile, they would by 108.5 by themselves

A worker that has aborted never regains a lease in the same generation.
"""

from msgspec.structs import replace

from meshcut.commits import Save
from meshcut.runtime.protocol.events import AgentGone, Effect, Halt, Record, Tell, Tick
from meshcut.runtime.protocol.messages import (
    Abort,
    Cause,
    Confirm,
    Failed,
    Fault,
    Join,
    Lease,
    Returned,
    StepDone,
    Timing,
)
from meshcut.runtime.protocol.repeats import Repeats

LeaseEvent = Join | Lease | Abort | StepDone | Returned | Failed | AgentGone | Tick


class WorkerLease:
    """The worker's state machine. It holds the current lease, and aborts the generation when it must."""

    def __init__(self, timing: Timing) -> None:
        self.current: Lease | None = None
        """The latest lease, or None between generations."""
        self._timing = timing
        self._awake_at = float("inf")
        self._rank = 0
        self._finished = self._returned = 0
        self._last_save: tuple[int, int, int] | None = None
        self._last_confirmation = (0, 0)

    @property
    def repeats(self) -> Repeats:
        """The steps that the lease asks to have repeated, and that the leader has not passed yet."""
        lease = self.current
        return lease.repeats if lease else Repeats()

    def holds(self, generation: int) -> bool:
        """Returns whether the worker has joined this generation and has not aborted it."""
        return self.current is not None and self.current.generation == generation

    def allows(self, now: float, generation: int, step: int) -> bool:
        """Returns whether the lease is for this generation, is unexpired, and grants this step."""
        lease = self.current
        return (
            lease is not None and lease.generation == generation and now < lease.lease_until and step <= lease.run_until
        )

    def due_call(self, now: float, generation: int) -> int:
        """Returns the number of a call that the worker is to make now, or 0."""
        lease = self.current
        return lease.call if lease and lease.call > self._returned and self.allows(now, generation, 0) else 0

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

    def is_held(self, save: Save) -> bool:
        """Returns whether a save has yet to be given its room on the disks."""
        return (lease := self.current) is not None and self.holds(save.generation) and save.step in lease.held_saves

    def wants(self, save: Save) -> bool:
        """Returns whether a save that is being written can still be committed."""
        lease = self.current
        return lease is not None and lease.generation == save.generation and save.step not in lease.failed_saves

    def may_try_again(self, save: Save) -> bool:
        """Returns whether a save could be asked for again, which only that of the last granted step can."""
        return self.current is not None and (self.current.generation, self.current.run_until) == save

    def begin_confirmation(self, now: float, generation: int, step: int) -> Confirm | None:
        """Returns a request to confirm this step's commit, unless it has returned that one before."""
        request = self.current.confirm if self.current and self.allows(now, generation, step) else None
        if request is None or request.step != step or self._last_confirmation == (generation, request.serial):
            return None
        self._last_confirmation = generation, request.serial
        return request

    def slot_for(self, generation: int, step: int) -> int | None:
        """Returns the index of the slot into which the state after this step is to be copied, if there is one."""
        lease = self.current
        return dict(lease.keeps).get(step) if lease and lease.generation == generation else None

    def awaits_commit(self, save: Save) -> bool:
        """Returns whether a save of the current generation has been neither committed nor given up."""
        return self.current is not None and self.holds(save.generation) and save.step in self.current.saves

    def may_be_base(self, save: Save) -> bool:
        """Returns whether a save is committed, and the next may leave out what that one holds."""
        return self.current is not None and self.current.new_base == save

    def handle(self, now: float, event: LeaseEvent) -> list[Effect]:
        """Applies one event or message, and returns the effects that the caller must carry out in order."""
        self._discount_own_pause(now)
        match event:
            case Join(rank, start, lease):
                self._rank, self._finished, self._returned, self.current = rank, start.step, 0, lease
            case Lease() if self.current and self.holds(event.generation):
                self.current = replace(event, lease_until=max(event.lease_until, self.current.lease_until))
            case StepDone(generation, step) if self.holds(generation):
                self._finished = step
                return [Tell(event)]
            case Returned(generation, call) if self.holds(generation):
                self._returned = call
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

    def _discount_own_pause(self, now: float) -> None:
        """Puts the lease's end off by a brief pause of the worker's, in which it could hear no renewal."""
        paused_s, self._awake_at = self._timing.brief_pause_s(now - self._awake_at), now
        if paused_s and (lease := self.current) and lease.limit > lease.lease_until:
            self.current = replace(lease, lease_until=min(lease.lease_until + paused_s, lease.limit))

    def _abort(self, generation: int, fault: Fault) -> list[Effect]:
        self.current = None
        if fault.cause is Cause.MOVE:
            return [Halt(generation, fault.reason)]  # Every step has been committed, so none is aborted.
        report = {"rank": self._rank, "step": self._finished + 1, "reason": fault.reason, "suspect": fault.suspect}
        return [Halt(generation, fault.reason), Record("abort", {**report, "generation": generation})]
