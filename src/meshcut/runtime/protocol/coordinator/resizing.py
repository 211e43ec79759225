"""Chooses each generation's plan: the one for its step, on the run's own mesh or, with --min-workers, a smaller one.

With eight machines, no spare and `--shrink-after 60`:

      0 s   a machine is lost, and the run waits for it
     60 s   the run goes on from its latest commit, on the smallest mesh that is as fast as any that seven can fill
    200 s   the machine returns, as a spare
    260 s   it has stayed for its probation, so the run commits a step and goes on with all eight

A machine that flaps would cause a series of resizes. So the probation becomes twice as long as any recent stay that
did not last, and doubles whenever the run has grown in vain.

Each side of a partition may have a coordinator and enough machines for some mesh. Both must use the commit log, so
that decides between them: while it could have such a rival, a leader keeps writing to the log, and a standby claims the
lead only once the log has stood still. A leader on the smaller side first gives the larger a while to claim it.
"""

from meshcut.commits import Placement
from meshcut.commits.course import Course, Resize
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import RECENT_S, Membership
from meshcut.runtime.protocol.plans import Plan, worst

AS_FAST = 1.02
"""A plan counts as no slower than another if its predicted step is within this factor."""
SETTLE_S = 5.0
"""Once enough machines for a smaller mesh have gathered, the others have this long to follow. They skip probation."""
LONGEST_FIRST_PROBATION_S = 60.0
LONGEST_PROBATION_S = 1800.0
"""This long after the last flap, the probation is also as short again as at first."""
BRIEF_STAY_S = 150.0
IN_VAIN_S = 600.0
"""A run that has to shrink this soon after it has grown has grown in vain."""
SET_ASIDE_S = 600.0
"""A machine that has held up the run gets another try after this long, or once its agent is restarted."""
MINORITY_S = 20.0
"""How long the smaller side of what may be a partition leaves the log to the other."""


class Attendance:
    """Follows how many workers the machines could run, and which of the machines can be relied on."""

    def __init__(self, now: float, membership: Membership, whole: int) -> None:
        self.most_slots = whole
        """The most workers that the run is known to have had machines for."""
        self.probation_s = 0.0
        self._membership = membership
        self._now = self._flapped_at = now
        self._able_since = float("inf")
        self._usable_since: dict[Member, float] = {}
        self._set_aside: dict[Member, tuple[float, int]] = {}
        """When each was set aside, and the last generation that had made a step by then."""
        self._lacks: dict[int, tuple[float, float]] = {}
        """For each size of mesh, how long it has lacked machines since it last had them steadily, and when last."""

    @property
    def slots(self) -> int:
        return sum(member.status.slots for member in self._usable)

    @property
    def steady_slots(self) -> int:
        """The slots of the machines that are working, or have served their probation."""
        latest, since = self._now - self.probation_s, self._usable_since
        return sum(one.status.slots for one in self._usable if one.ranks or since.get(one, self._now) < latest)

    @property
    def is_settled(self) -> bool:
        return self._now - self._able_since >= SETTLE_S

    @property
    def _usable(self) -> list[Member]:
        willing = (one for one in self._membership.members.values() if one.ranks or one.free_slots)
        return [one for one in willing if not (one.status.leaving or one.is_stuck or one.is_set_aside)]

    def lacked_s(self, workers: int) -> float:
        """Returns how long a mesh has lacked machines. A return that does not last only interrupts the count."""
        return self._lacks.get(workers, (0.0, 0.0))[0]

    def watch(self, now: float, config: CoordinatorConfig, sizes: set[int]) -> None:
        """Takes the attendance, once a tick."""
        elapsed_s, self._now = min(now - self._now, config.timing.heartbeat_s), now
        self._pardon()
        slots, before = self.slots, self._usable_since
        self.most_slots = max(self.most_slots, slots)
        self._able_since = min(self._able_since, now) if slots >= self._membership.fewest else float("inf")
        self._usable_since = {one: before.get(one, now if self.is_settled else float("-inf")) for one in self._usable}
        least_s = min(max(config.shrink_after_s, SETTLE_S), LONGEST_FIRST_PROBATION_S)
        self.probation_s = max(self.probation_s * (now - self._flapped_at < LONGEST_PROBATION_S), least_s)
        for member, since in before.items():
            if member not in self._usable_since and now - since < BRIEF_STAY_S:
                self.lengthen_probation(2 * (now - since))
        self._lacks = {size: lack for size, lack in self._lacks.items() if now - lack[1] < self.probation_s}
        heard = sum(one.status.slots for one in self._usable_since if now - one.heard_at < RECENT_S)
        self._lacks |= {size: (self.lacked_s(size) + elapsed_s, now) for size in sizes if heard < size}

    def _pardon(self) -> None:
        """Takes back the machines that were set aside long ago, or that have taken part in a step after all."""
        stepped_in, aside = (
            self._membership.stepped_in,
            (one for one in self._membership.members.values() if one.is_set_aside),
        )
        self._set_aside = {one: self._set_aside.get(one, (self._now, stepped_in)) for one in aside}
        for member, (since, before) in self._set_aside.items():
            member.is_set_aside = self._now - since < SET_ASIDE_S and not (member.ranks and stepped_in > before)

    def lengthen_probation(self, seconds: float) -> None:
        self.probation_s, self._flapped_at = min(max(self.probation_s, seconds), LONGEST_PROBATION_S), self._now


class Resizing:
    """The coordinator's policy for its plans."""

    def __init__(self, now: float, config: CoordinatorConfig, membership: Membership, effects: list[s.Effect]) -> None:
        self._scheduled = config.plans or (Plan({}, config.rank_order, has_stages=config.has_stages),)
        self.plan = self._scheduled[0]
        """The plan that the machines are to load."""
        self.bounds: dict[str, int] = {}
        """The worst figures of the smaller plans that this coordinator has run."""
        self._config, self._membership, self._effects = config, membership, effects
        self._whole = self._workers = len(config.rank_order)
        """The size of the run's own mesh, and of the one that it goes on with unless there is a reason to change."""
        self._attendance = Attendance(now, membership, self._whole)
        self._smaller = s.SmallerPlans()
        self._too_few = 0
        """The size of the largest of the smaller meshes that could not take some batch."""
        self._reported: tuple[Resize, ...] = ()
        self._reported_batch = self.plan.batch
        self._now = now
        self._growth = (float("-inf"), 0.0)
        """When the run last grew, and the probation then."""
        self.adopt(config)

    def adopt(self, config: CoordinatorConfig, course: Course | None = None) -> None:
        """Takes the settings of a new generation. A new leader also takes the mesh from the log."""
        self._config = config
        fewest = max(config.min_workers or self._whole, config.copies or 1)
        is_pinned = any(plan.workers != self._whole for plan in self._scheduled)
        self._membership.min_workers = fewest if fewest < self._whole and not is_pinned else None
        if course is not None:
            self._workers = course.schema.mesh.size if course.schema else self._whole

    def offer(self, plans: s.SmallerPlans) -> None:
        """Takes the plans for smaller meshes that have been certified so far."""
        self._smaller = plans

    def rule_out_present_size(self) -> None:
        """Gives up the smaller mesh that the run has had last, and all that are smaller still."""
        self._too_few = max(self._too_few, min(self._workers, self._whole - 1))

    def watch(self, now: float) -> None:
        """Looks at the machines. Call it once a tick."""
        self._now = now
        if self._membership.min_workers:
            sizes = {self._whole, self._workers, *(plan.workers for plan in self._smaller.ready)}
            self._attendance.watch(now, self._config, sizes)

    @property
    def slots(self) -> int:
        """How many workers the machines could run now."""
        return self._attendance.slots

    @property
    def lacks_machines(self) -> bool:
        """Whether the run's own mesh has lacked machines for longer than they take to start."""
        return self._attendance.lacked_s(self._whole) >= min(self._config.shrink_after_s, SETTLE_S)

    @property
    def has_machines_to_shrink(self) -> bool:
        """Whether the run may shrink, and the machines that are left are enough for that."""
        if not self._membership.min_workers:
            return False
        sizes = (*self._pending(self.plan.after), *(plan.workers for plan in self._ready(self.plan.after)))
        return min(sizes) <= self.slots and self._membership.can_fill(self.slots)

    @property
    def awaits_plan(self) -> bool:
        """Whether it depends on a plan that is still being made if the machines that are left can go on."""
        return self.has_machines_to_shrink and not self._best(self.plan.after, self.slots)

    @property
    def may_have_rival(self) -> bool:
        """Whether the machines that this coordinator cannot hear could fill a mesh under another."""
        fewest, seen = self._membership.min_workers, self._attendance
        return bool(fewest and self._config.num_coordinators > 1 and seen.most_slots - seen.slots >= fewest)

    @property
    def holds_off_rival(self) -> bool:
        """Whether a leader must keep writing to the log, to show such a rival that its own side can train."""
        return self.may_have_rival and self.has_machines_to_shrink and not self._gives_way

    @property
    def _gives_way(self) -> bool:
        seen = self._attendance
        is_minority = self.may_have_rival and seen.slots < min(seen.most_slots / 2, self._workers)
        return is_minority and seen.lacked_s(self._workers) < MINORITY_S

    def choose(self, step: int, has_steps: bool) -> bool:
        """Sets the plan for the steps after this one, and returns whether a generation may begin with it."""
        whole = self._scheduled_after(step)
        if not self._membership.min_workers:
            self.plan = whole
            return True
        if has_steps and (other := self._larger(step) or self._lesser(step)):
            if other.workers > self._workers:
                self._growth = self._now, self._attendance.probation_s
            elif self._now - self._growth[0] < IN_VAIN_S:
                self._attendance.lengthen_probation(2 * self._growth[1])
            self._workers = other.workers
        self.plan = self._present(step) or whole
        return self.plan is whole or self._attendance.is_settled

    @property
    def would_grow(self) -> bool:
        """Whether the run should commit, in order to go on with a larger mesh."""
        return bool(self._membership.min_workers and self._larger(self.plan.after))

    @property
    def would_shrink(self) -> bool:
        """Whether the next generation would have a smaller mesh."""
        return bool(self._membership.min_workers and self._lesser(self.plan.after))

    def request(self, placement: Placement | None, step: int) -> s.RecordPlacement:
        """Returns what the log must record before a generation goes on from this step."""
        is_smaller = all(self.plan is not each for each in self._scheduled)
        return s.RecordPlacement(placement, self.plan if self._config.plans else None, step, is_smaller)

    def recorded(self, step: int, resizes: tuple[Resize, ...]) -> None:
        """Reports the log's last resize if no commit has followed it, since its own leader may have died first."""
        plan, self._workers = self.plan, self.plan.workers
        self.bounds = worst(self.bounds, plan.bounds) if plan.stored else self.bounds
        if resizes and resizes[-1].step == step and resizes != self._reported:
            self._reported = resizes
            self._effects.append(s.Record("resized", {"step": step, "mesh": plan.mesh, **plan.bounds}))
        if plan.batch != self._reported_batch:
            self._reported_batch = plan.batch
            self._effects.append(s.Record("shapes", {"step": step, "batch": plan.batch}))

    def describe_wait(self, step: int) -> str:
        """Returns what is to be added to the message of a run that lacks machines."""
        fewest, slots = self._membership.min_workers, self._attendance.slots
        if not fewest or slots >= self._whole:
            return ""
        if slots < fewest:
            return f". The {slots} that are left are too few for a smaller mesh, which needs {fewest}"
        if any(workers <= slots for workers in self._pending(step)):
            return ". The plans for smaller meshes are still being made"
        if not self._best(step, slots):
            return ". No smaller mesh that the others can fill has a plan"
        if self.may_have_rival:
            return ". The run goes on without them once the commit log shows that they are not training by themselves"
        return f". After {self._config.shrink_after_s:g} s the run goes on without them"

    def _scheduled_after(self, step: int) -> Plan:
        return next(plan for plan in reversed(self._scheduled) if plan.after <= step)

    def _ready(self, step: int) -> list[Plan]:
        whole = self._scheduled_after(step)
        smaller = (
            plan for plan in self._smaller.ready if plan.workers >= max(self._membership.fewest, self._too_few + 1)
        )
        return [whole, *(plan for plan in smaller if plan.after == whole.after)]

    def _pending(self, step: int) -> list[int]:
        first = self._scheduled_after(step).after
        return [workers for after, workers in self._smaller.pending if after == first and workers > self._too_few]

    def _present(self, step: int) -> Plan | None:
        return next((plan for plan in self._ready(step) if plan.workers == self._workers), None)

    def _best(self, step: int, slots: int) -> Plan | None:
        """Returns the run's own mesh if the slots fill it, or else the smallest that is as fast as any that they do.

        No plan is believed to beat perfect scaling from the run's own. Otherwise links that are described as slower
        than they are would make a run that has lost one machine give up many more.
        """
        filled = [plan for plan in self._ready(step) if plan.workers <= slots]
        if not filled or slots >= self._whole:
            return next(iter(filled), None)
        whole = self._scheduled_after(step)
        work_s = whole.predicted_step_s / whole.share if whole.share else 0.0
        timed = [(max(plan.predicted_step_s, work_s * plan.share), plan) for plan in filled]
        limit_s = AS_FAST * min(step_s for step_s, _ in timed)
        return min((plan for step_s, plan in timed if step_s <= limit_s), key=lambda plan: plan.workers)

    def _larger(self, step: int) -> Plan | None:
        best = self._best(step, self._attendance.steady_slots) if self._workers < self._whole else None
        return best if best and best.workers > self._workers else None

    def _lesser(self, step: int) -> Plan | None:
        """Returns the plan to go on with if the present mesh has lacked machines for long enough, or has no plan."""
        seen = self._attendance
        if (slots := seen.slots) >= self._workers:
            is_due = not (self._present(step) or self._workers in self._pending(step))
        else:
            is_due = seen.lacked_s(self._workers) > self._config.shrink_after_s and not self._gives_way
        if not (is_due and seen.is_settled and self._membership.can_fill(slots)):
            return None
        return self._best(step, slots)
