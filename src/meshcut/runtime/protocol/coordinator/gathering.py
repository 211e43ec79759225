"""Decides when a generation may start, on which plan, and which machines keep the copies of its shards."""

from collections.abc import Generator, Iterator

import msgspec

from meshcut.commits import Machine, Placement
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.decisions import Assign, Decision, End, Place, Reassign, ReviewAgain
from meshcut.runtime.protocol.coordinator.domains import choose_partners
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.latecomers import Latecomers
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Phase
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.room import find_lack
from meshcut.runtime.protocol.coordinator.stopping import Stopping
from meshcut.runtime.protocol.coordinator.training import Training
from meshcut.runtime.protocol.messages import Cause

VERIFY_PATIENCE_S = 20.0
"""A command that has nothing left to do waits this long for the machines whose disks hold the last commit."""


class Gathering:
    """The leader's policy in the GATHERING and PLACING phases."""

    def __init__(
        self,
        lead: Leadership,
        membership: Membership,
        training: Training,
        failures: Failures,
        stopping: Stopping,
        effects: list[s.Effect],
    ) -> None:
        self._latecomers = Latecomers(membership, effects)
        self._lead, self._membership, self._training, self._failures = lead, membership, training, failures
        self._resizing, self._stopping = training.resizing, stopping
        self._machines: tuple[Machine, ...] = ()
        self._placement: Placement | None = None
        """The working machines as of the last `Place`, and which of them keep which shards."""
        self._had_machines_at = lead.now

    @property
    def lacks_machines(self) -> bool:
        """Whether no generation runs, and there are too few machines for one."""
        return self._lead.phase is not Phase.RUNNING and self._membership.is_short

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
        if self._stopping.ends_run_now or (is_done and not lead.config.verifies_last_commit):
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
            ran_on, lead.state = lead.state.machine_of if lead.state else {}, None
            self._training.interval.failures += failure[0].cause not in (Cause.MOVE, Cause.MESH)
            if failure[0].cause is Cause.MESH:
                self._training.resizing.rule_out_present_size()
            yield from self._failures.judge(lead.now, *failure, lead.config.last_step, ran_on)
            yield ReviewAgain()
            return
        if lead.config.copies and self._membership.may_hold_stale_duplicate(lead.config.timing.silence_s):
            return
        if may_begin and not self._training.keeping.awaits_copies(lead):
            yield self._place()

    def begin(self, placed: s.Placed) -> GenerationState | None:
        """Returns the generation that is to run, unless the mesh has changed while the placement was being logged."""
        lead = self._lead
        self._resizing.recorded(lead.start_step, placed.resizes)
        endpoints = self._membership.endpoints(lead.generation, lead.config.program)
        if not endpoints or self._stopping.ends_run_now or self._machines != self._membership.machines():
            return None
        kept = self._training.keeping.choose(lead, has_doubts=bool(self._training.doubts.steps))
        where = placed.checkpoint, self._placement, endpoints
        state = self._training.begin(lead.config, lead.generation, *where, self._failures.save_before, kept)
        self._stopping.begin(state)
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

    def describe_wait(self) -> str | None:
        """Returns which machines or replay the run is waiting for, if the user should hear of that."""
        if self.lacks_machines and (self._lead.generation or not self._membership.has_leader):
            outlook = self._resizing.describe_wait(self._lead.start_step)
            return self._membership.describe_shortage() + outlook
        return self._latecomers.describe(self._lead.now) or self._stopping.describe_wait()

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
            is_new = self._lead.commits.step is None and not self._membership.stepped_in
            free = {one.status.machine: one.status.free_bytes for one in self._membership.members.values()}
            if is_new and (lack := find_lack(self._placement, self._lead.config.needed_bytes, free)):
                return End(lack)
        return Place(self._resizing.request(self._placement, self._lead.start_step))
