"""The leader's side of slots (see messages/slots.py): which step is kept, and whether a generation begins from it."""

from collections.abc import Iterable

from meshcut.commits import Save
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.pacing import CheckpointInterval
from meshcut.runtime.protocol.coordinator.partners import Partners, supply
from meshcut.runtime.protocol.messages import Fault, FetchCopy, Kept, SlotCopy, Status

MOST_RESCUES = 3
"""A step whose rescue has been cut short this often is given up, since the rescue may be the cause."""
FETCH_PATIENCE_S = 2.0
"""A generation waits for a newcomer's copy for this much longer than a partner may take."""


class Keeping:
    """Holds the kept step from one generation to the next, and takes it over from a dead leader's agents."""

    def __init__(self, membership: Membership, commits: Commits, interval: CheckpointInterval) -> None:
        self.kept: Kept | None = None
        self.older: Kept | None = None
        """The step that was kept before, while only that one has all its copies."""
        self.partners = Partners()
        self.rescues = 0
        """How many generations have begun from that step."""
        self.heard = 0
        """If a caller drives the run, the last step whose results it has. A later one has to be run again."""
        self._membership, self._commits, self._interval = membership, commits, interval
        self.is_news = False
        """Whether the agents have yet to be sent it."""
        self.is_drained = False
        """Whether a machine waits to leave. That takes a commit in any case, so a rescue costs nothing more."""
        self._may_inherit = False
        self._doubted = 0
        """The latest generation whose state some agent has doubted, whoever led then. It outlives that agent."""
        self._kept_at = 0.0
        self._awaited_since: float | None = None

    def take(self, now: float, config: CoordinatorConfig, state: GenerationState, step: int, is_sound: bool) -> None:
        """Takes a step that has just finished. It is kept if nothing was found wrong, and every rank has it."""
        save = Save(state.generation, step)
        if not state.window.keeps.decide(step):
            return
        self._interval.fill_s = state.fill_s
        if is_sound and state.is_in_all_slots(save):
            nans, data = state.nan_tracker.excess_after(step), self._commits.batches.to_commit(step)
            commits_s = (
                config.commit_every * self._interval.step_s if config.commit_every else self._interval.interval_s(now)
            )
            self.partners.decide(now, self._membership.working, self._between_keeps_s(now), commits_s)
            self.older = self.kept if self.kept and self.partners.have_copied(self.kept.save) else None
            self.kept, self.rescues = Kept(save, config.program, nans, data, self._interval.step_s), 0
            self.is_news, self._kept_at = True, now

    def review(self, now: float, finished: int) -> None:
        """Frees the older step's slots once the kept one has its copies, or once the steps have left those behind."""
        if not (self.kept and self.older):
            return
        if finished >= self.kept.save.step + 2 and now - self._kept_at > self._copy_patience_s(now):
            self.partners.rest(now)
        if not self.partners.wards or self.partners.have_copied(self.kept.save):
            self.older, self.is_news = None, True

    def orders(self, lead: Leadership) -> dict[Member, FetchCopy]:
        """Returns the copy that each machine is to fetch: of its ward's ranks, its own, or those that it may get."""
        if not self.kept:
            return {}
        if not lead.running:
            return self._supply(lead, ((member, member.ranks) for member in self._membership.working))
        orders = self.partners.orders(self.kept.save) if self.kept.save.generation == lead.generation else {}
        spares = (member for member in self._membership.members.values() if member.likely_ranks)
        return orders | self._supply(lead, ((member, member.likely_ranks) for member in spares))

    def can_rescue(self, lead: Leadership) -> bool:
        """Returns whether the generation has begun from a kept step, or the machines that are here can begin one so."""
        if lead.running:
            return lead.running.start.kept is not None
        needs, holders = [(one, one.ranks) for one in self._membership.working], self._membership.members.values()
        steps = () if self._membership.is_short else self._candidates(lead)
        return any(supply(kept.save, needs, holders) is not None for kept in steps)

    def awaits_copies(self, lead: Leadership) -> bool:
        """Returns whether a generation whose workers are ready should wait for machines that are fetching copies."""
        if not self.orders(lead):
            return False
        self._awaited_since = lead.now if self._awaited_since is None else self._awaited_since
        return lead.now - self._awaited_since < FETCH_PATIENCE_S + self._copy_patience_s(lead.now)

    def _supply(self, lead: Leadership, needs: Iterable[tuple[Member, tuple[int, ...]]]) -> dict[Member, FetchCopy]:
        """Returns the orders that give these machines their ranks of the newest step that all can get."""
        needs, holders = list(needs), self._membership.members.values()
        for kept in self._candidates(lead) if needs else ():
            if (orders := supply(kept.save, needs, holders)) is not None:
                return orders
        return {}

    def _candidates(self, lead: Leadership) -> list[Kept]:
        steps = (self.kept, self.older) if self.rescues < MOST_RESCUES else ()
        return [kept for kept in steps if kept and self._is_of_use(lead, kept)]

    def _between_keeps_s(self, now: float) -> float:
        interval = self._interval
        return interval.step_s * max(interval.steps_between_keeps(now), interval.fewest_between_keeps)

    def _copy_patience_s(self, now: float) -> float:
        return min(max(2 * self._between_keeps_s(now), 1.0), self._interval.interval_s(now) + 2 * self._interval.step_s)

    def forget(self) -> None:
        """Gives up the kept step, so that the next generation begins from the latest commit."""
        self.kept, self.older, self._may_inherit = None, None, False

    def failed(self, fault: Fault) -> None:
        """Takes any of the faults that have ended a generation."""
        if not fault.leaves_state_sound:
            self.forget()

    def committed(self, step: int) -> None:
        """Frees the slots of a step that a commit has overtaken."""
        if self.kept and self.kept.save.step <= step:
            self.forget()
        elif self.older and self.older.save.step <= step:
            self.older, self.is_news = None, True

    def took_lead(self, lead: Leadership) -> None:
        """Takes over the last leader's kept step, before any agent has heard of this one."""
        self.kept, self.older, self.rescues, self._may_inherit = None, None, 0, True
        for member in self._membership.members.values():
            self.hear(lead, member.status)

    def hear(self, lead: Leadership, status: Status) -> None:
        """Takes an agent's record if the last leader stood by it. Each leader's assignments renew or end that."""
        if status.fault and not status.fault.leaves_state_sound:
            self._doubted = max(self._doubted, status.joined)
        offered = status.slot_offer.kept if self._may_inherit and lead.is_of_predecessor(status.generation) else None
        if offered and (self.kept is None or self.kept.save < offered.save):
            self.kept, self.older = offered, status.slot_offer.older
            self._interval.step_s = self._interval.step_s or offered.step_s
        if self.kept and self.kept.save.generation <= self._doubted and not lead.running:
            self.forget()  # So that the agents erase their records, and no later leader finds the step.

    def choose(self, lead: Leadership, has_doubts: bool) -> Kept | None:
        """Returns the step from which the working machines begin a generation, or None for the latest commit."""
        offers = [(member.status.slot_offer, member.ranks) for member in self._membership.working]
        times_s = [offer.fill_s for offer, _ in offers if offer.fill_s is not None]
        self._interval.fill_s = max(times_s) if len(times_s) == len(offers) else None
        steps = [] if has_doubts else self._candidates(lead)
        held = (kept for kept in steps if all(offer.holds(SlotCopy.of(kept.save, ranks)) for offer, ranks in offers))
        self.kept, self.older, self._may_inherit, self._awaited_since = next(held, None), None, False, None
        self.rescues += self.kept is not None
        self.partners.wards = {}
        return self.kept

    def _is_of_use(self, lead: Leadership, kept: Kept) -> bool:
        """Returns whether the run may go on from a step, and gains by that. A slow commit may not pay."""
        config, steps = lead.config, kept.save.step - lead.start_step
        if kept.program != config.program or self._commits.is_going_back or kept.save.step > config.last_step:
            return False
        if kept.save.generation <= self._doubted or (config.has_caller and kept.save.step > self.heard):
            return False
        if config.keep_every and (kept.save.step - 1) // config.keep_every > lead.start_step // config.keep_every:
            return False  # It would pass over a step that has to be committed.
        return steps > 0 and (lead.order is not None or self.is_drained or self._interval.is_worth_a_commit(steps))
