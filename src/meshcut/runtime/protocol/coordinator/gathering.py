"""Decides when a generation may start, on which plan, and which machines keep the copies of its shards."""

from collections.abc import Generator, Iterator

import msgspec

from meshcut.checkpoint import Machine, Placement
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.decisions import Assign, Decision, End, Place, Reassign, ReviewAgain
from meshcut.runtime.protocol.coordinator.domains import choose_partners
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.latecomers import Latecomers
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Phase
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.training import Training
from meshcut.runtime.protocol.messages import Cause, Status

VERIFY_PATIENCE_S = 20.0
"""A command that has nothing left to do waits this long for the machines whose disks hold the last commit."""
DRAIN_PATIENCE_S = 3.0
"""A machine that has to hand its copies over is kept for a replay only if the workers are ready within this time.
Commits matter more than steps that a resume can repeat."""
STOP_SKEW_S = 2.0
"""A signal to all machines may reach an agent this much sooner than the leader, and until then looks like a drain."""


class Gathering:
    """The leader's policy in the GATHERING and PLACING phases."""

    def __init__(
        self, lead: Leadership, membership: Membership, training: Training, failures: Failures, effects: list[s.Effect]
    ) -> None:
        self._latecomers = Latecomers(membership, effects)
        self._lead, self._membership, self._training, self._failures = lead, membership, training, failures
        self._resizing = training.resizing
        self._machines: tuple[Machine, ...] = ()
        self._placement: Placement | None = None
        """The working machines as of the last `Place`, and which of them keep which shards."""
        self._had_machines_at = self._ran_at = lead.now
        self._has_given_up_replay = self._holds_up_drain = False
        self._leaving_since: dict[str, float] = {}

    @property
    def lacks_machines(self) -> bool:
        """Whether no generation runs, and there are too few machines for one."""
        return self._lead.phase is not Phase.RUNNING and self._membership.is_short

    @property
    def last_reported(self) -> int:
        """The step up to which a stop has to replay, or 0. A caller gives its own orders for that."""
        lead, doubts = self._lead, self._training.doubts
        if doubts.steps or lead.config.has_caller:
            return doubts.last_reported(lead.config)
        return min(lead.lost_until, lead.config.last_step)

    @property
    def owes_replay(self) -> bool:
        """Whether a stop or a hand-over has yet to commit that step. Agents that leave with it must stay."""
        lead = self._lead
        is_open = (lead.is_stopping or lead.is_resigning) and not (lead.has_last_commit or self._has_given_up_replay)
        return is_open and lead.generation > 0 and lead.start_step < self.last_reported

    def keep_for_replay(self, status: Status) -> Status:
        """Returns an agent's status without its wish to leave, for as long as that replay is owed or soon may be."""
        if not status.leaving or status.is_released:
            return status
        if self.owes_replay:
            self._holds_up_drain = bool(self._lead.config.copies)
        elif not self._may_precede_stop(status):
            return status
        return msgspec.structs.replace(status, leaving=False)

    def _may_precede_stop(self, status: Status) -> bool:
        """Returns whether an agent has only just asked to leave, at a time when a stop would need it for a replay."""
        lead = self._lead
        is_new = lead.now - self._leaving_since.setdefault(status.agent, lead.now) < STOP_SKEW_S
        is_ending = lead.is_stopping or lead.is_resigning or lead.has_last_commit
        if is_ending or not (is_new and lead.generation and status.ranks):
            return False
        return (lead.running.window.finished if lead.running else lead.start_step) < self.last_reported

    def _must_stop(self) -> bool:
        """Returns whether the run was told to stop, and either needs no such replay or cannot have it."""
        lead = self._lead
        if self.owes_replay:
            has_waited = lead.now - max(lead.stopped_at, self._ran_at) >= lead.config.stall_limit_s
            has_waited |= self._holds_up_drain and lead.now - self._ran_at >= DRAIN_PATIENCE_S
            self._has_given_up_replay = has_waited or self._failures.keep_coming or self._membership.is_short
        return lead.is_stopping and not self.owes_replay

    def adopt_policy(self, begun: s.GenerationBegun, own_program: str) -> Iterator[Decision]:
        """Takes the policy from the log, where a command that started after this coordinator may have changed it."""
        lead = self._lead
        config = lead.config.under(begun.policy) if begun.policy else lead.config
        lead.config = msgspec.structs.replace(config, program=begun.program or own_program)
        self._membership.copies = config.copies or 1
        self._resizing.adopt(lead.config, begun.course)
        yield from self._choose_plan()
        self._use_plan()

    def review(self, may_end: bool) -> Iterator[Decision]:
        """Asks for a placement once every rank has an idle worker and the last failure has been handled."""
        lead = self._lead
        is_done = lead.is_trained and not lead.commits.awaits_healing
        if self._must_stop() or (is_done and not lead.config.verifies_last_commit):
            if may_end:
                yield End(lead.config.damage or self._training.doubts.explain_early_stop(lead.config, lead.start_step))
            return
        may_begin = yield from self._choose_plan()
        if end := self._end_for_lack_of_machines(is_done):
            yield end
            return
        yield Assign()
        if lead.now < self._failures.not_before or not self._membership.endpoints(lead.generation, lead.config.program):
            return
        # By now every surviving worker has reported what it saw, so the root cause of the last failure is known.
        if failure := self._failures.take_unhandled(lead.state, lead.generation):
            lead.state = None
            self._training.interval.failures += failure[0].cause is not Cause.MOVE
            yield from self._failures.judge(lead.now, *failure, lead.config.last_step)
            yield ReviewAgain()
            return
        if lead.config.copies and self._membership.may_hold_stale_duplicate(lead.config.timing.silence_s):
            return
        if may_begin:
            yield self._place()

    def begin(self, placed: s.Placed) -> GenerationState | None:
        """Returns the generation that is to run, unless the mesh has changed while the placement was being logged."""
        lead = self._lead
        self._resizing.recorded(lead.start_step, placed.resizes)
        endpoints = self._membership.endpoints(lead.generation, lead.config.program)
        if not endpoints or self._must_stop() or self._machines != self._membership.machines():
            return None
        state = self._training.begin(
            lead.config, lead.generation, placed.checkpoint, self._placement, endpoints, self._failures.save_before
        )
        if lead.is_stopping:
            state.ends.replay_until(self.last_reported)
            state.ends.stop()
        return state

    def watch(self) -> Iterator[Decision]:
        """Replaces the machines that keep a generation from starting. Call it at every tick, in any phase."""
        lead = self._lead
        working = self._membership.working if lead.phase is Phase.GATHERING else []
        late = [member for member in working if not member.is_ready_for(lead.generation, lead.config.program)]
        self._latecomers.watch(lead.now, late)
        if self._latecomers.replace(lead.now, lead.config.stall_limit_s, lead.commits.step or 0):
            yield Reassign()
        if not self.lacks_machines:
            self._had_machines_at = lead.now
        if lead.running:
            self._ran_at = lead.now

    def describe_wait(self) -> str | None:
        """Returns which machines or replay the run is waiting for, if the user should hear of that."""
        if self.lacks_machines and (self._lead.generation or not self._membership.has_leader):
            outlook = self._resizing.describe_wait(self._lead.start_step)
            return self._membership.describe_shortage() + outlook
        replay = f"the steps up to {self.last_reported} are run again, so that they can be committed before stopping"
        return self._latecomers.describe(self._lead.now) or (replay if self.owes_replay else None)

    def _choose_plan(self) -> Generator[Decision, None, bool]:
        """Takes the plan that the next generation should have, and returns whether that may begin."""
        before = self._resizing.plan
        may_begin = self._resizing.choose(self._lead.start_step, has_steps=not self._lead.is_trained)
        if self._resizing.plan.name != before.name:
            self._use_plan()
            yield Reassign()
        return may_begin

    def _use_plan(self) -> None:
        lead, plan = self._lead, self._resizing.plan
        lead.config = lead.config.with_plan(plan)
        self._membership.use(plan)
        self._training.adopt(lead.config)

    def _end_for_lack_of_machines(self, is_done: bool) -> End | None:
        """Ends a run that has no spare for a barred machine, or that only waits to verify its last commit."""
        lead, is_short = self._lead, self._membership.is_short
        is_stranded = is_short and not self._resizing.has_machines_to_shrink
        bars = self._training.corruption.bars
        if not self._resizing.awaits_plan and (error := bars.lack_of_spare(lead.now, lead.config, is_stranded)):
            return End(error)
        has_waited = is_short and lead.now - self._had_machines_at >= VERIFY_PATIENCE_S
        if is_done and has_waited and not lead.commits.is_going_back:
            damage = lead.fault.reason if lead.fault and lead.fault.cause is Cause.DAMAGE else None
            return End(damage, unverified=self._membership.describe_shortage())
        return None

    def _place(self) -> Place | End:
        self._machines = self._membership.machines()
        if copies := self._lead.config.copies:
            if problem := self._membership.cannot_keep_copies(copies):
                return End(problem)
            self._placement = choose_partners(self._machines, copies, self._membership.last_placement)
        return Place(self._resizing.request(self._placement, self._lead.start_step))
