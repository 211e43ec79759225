"""The leader's side of slots (see messages/slots.py): which step is kept, and whether a generation begins from it."""

from meshcut.commits import Save
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.pacing import CheckpointInterval
from meshcut.runtime.protocol.messages import Fault, Kept, Status

MOST_RESCUES = 3
"""A step whose rescue has been cut short this often is given up, since the rescue may be the cause."""


class Keeping:
    """Holds the kept step from one generation to the next, and takes it over from a dead leader's agents."""

    def __init__(self, membership: Membership, commits: Commits, interval: CheckpointInterval) -> None:
        self.kept: Kept | None = None
        self.rescues = 0
        """How many generations have begun from that step."""
        self.heard = 0
        """If a caller drives the run, the last step whose results it has. A later one has to be run again."""
        self._membership, self._commits, self._interval = membership, commits, interval
        self.is_news = False
        """Whether the agents have yet to be sent it."""
        self._may_inherit = False

    def take(self, program: str, state: GenerationState, step: int, is_sound: bool) -> None:
        """Takes a step that has just finished. It is kept if nothing was found wrong, and every rank has it."""
        save = Save(state.generation, step)
        if not state.window.keeps.decide(step):
            return
        self._interval.fill_s = state.fill_s
        if is_sound and state.is_in_all_slots(save):
            nans, data = state.nan_tracker.excess_after(step), self._commits.batches.to_commit(step)
            self.kept, self.rescues = Kept(save, program, nans, data, self._interval.step_s), 0
            self.is_news = True

    def forget(self) -> None:
        """Gives up the kept step, so that the next generation begins from the latest commit."""
        self.kept, self._may_inherit = None, False

    def failed(self, fault: Fault) -> None:
        """Takes any of the faults that have ended a generation."""
        if not fault.leaves_state_sound:
            self.forget()

    def committed(self, step: int) -> None:
        """Frees the slots of a step that a commit has overtaken."""
        if self.kept and self.kept.save.step <= step:
            self.forget()

    def took_lead(self, lead: Leadership) -> None:
        """Takes over the last leader's kept step, before any agent has heard of this one."""
        self.kept, self.rescues, self._may_inherit = None, 0, True
        for member in self._membership.members.values():
            self.hear(lead, member.status)

    def hear(self, lead: Leadership, status: Status) -> None:
        """Takes an agent's record if the last leader stood by it. Each leader's assignments renew or end that."""
        if not (self._may_inherit and lead.is_of_predecessor(status.generation)):
            return
        if status.fault and status.joined == status.generation:
            self.failed(status.fault)
        offered = status.slot_offer.kept
        if self._may_inherit and offered and (self.kept is None or self.kept.save < offered.save):
            self.kept = offered
            self._interval.step_s = self._interval.step_s or offered.step_s

    def choose(self, lead: Leadership, has_doubts: bool) -> Kept | None:
        """Returns the step from which the working machines begin a generation, or None for the latest commit."""
        offers = [(member.status.slot_offer, member.ranks) for member in self._membership.working]
        times_s = [offer.fill_s for offer, _ in offers if offer.fill_s is not None]
        self._interval.fill_s = max(times_s) if len(times_s) == len(offers) else None
        kept, self._may_inherit = self.kept, False
        is_held = kept and all(kept.save in offer.steps and set(offer.ranks) == set(ranks) for offer, ranks in offers)
        if kept and is_held and not has_doubts and self.rescues < MOST_RESCUES and self._is_of_use(lead, kept):
            self.rescues += 1
        else:
            self.kept = None
        return self.kept

    def _is_of_use(self, lead: Leadership, kept: Kept) -> bool:
        """Returns whether the run may go on from a step, and gains by that. A slow commit may not pay."""
        config, steps = lead.config, kept.save.step - lead.start_step
        if kept.program != config.program or self._commits.is_going_back or kept.save.step > config.last_step:
            return False
        if config.has_caller and kept.save.step > self.heard:
            return False
        if config.keep_every and (kept.save.step - 1) // config.keep_every > lead.start_step // config.keep_every:
            return False  # It would pass over a step that has to be committed.
        return steps > 0 and (lead.order is not None or self._interval.is_worth_a_commit(steps))
