"""Decides after which commit the workers may give up their state, when a generation is to end on purpose.

A drain, a leader's hand-over, a move and a larger mesh all wait for the same two things:

- The commit has every step that has been reported. During the silent replay of bad_steps.py, those lie ahead.
  A drain waits for them only up to a limit.
- It has been seen whole since they asked, and has reserves if it uses a base (see confirming.py). Otherwise a base that
  was lost before the new workers had read it would take all commits at once.

Reserves can take far longer than the commit, and a machine that is being drained may have little time. So the commit
comes first.
"""

import enum

from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.confirming import Confirming
from meshcut.runtime.protocol.coordinator.pacing import StepWindow


class Party(enum.Enum):
    """Who wants a generation to end. An agent that is leaving goes by its name instead."""

    LEADER = enum.auto()
    MOVE = enum.auto()
    GROWTH = enum.auto()


class PlannedEnds:
    """The step that each party waits for who wants one generation to end. `reported` was reached before it began."""

    def __init__(self, window: StepWindow, confirming: Confirming, reported: int = 0) -> None:
        self.program_until: int | None = None
        """The step after which the workers are to load another program."""
        self._window, self._confirming, self._reported = window, confirming, reported
        self._steps: dict[Party | str, int] = {}
        self._is_stopping = False
        self._lacks_batch_since: float | None = None

    def __contains__(self, party: Party | str) -> bool:
        return party in self._steps

    @property
    def owes_steps(self) -> bool:
        """Whether a step that an earlier generation has reported has yet to be run again."""
        return self._window.finished < self._reported

    def replay_until(self, reported: int) -> None:
        """Has a stop and every party wait for a step that an earlier generation has reported."""
        if (step := min(reported, self._window.last_step)) > self._window.finished:
            self._reported = max(self._reported, step)
            self._steps = {party: max(each, step) for party, each in self._steps.items()}
            self._window.save_at(step)

    def ask(self, party: Party | str) -> None:
        """Asks for the commit after which a party may end the generation.

        An agent asks only once stopping.py has held it for undone steps as long as a drain may be held.
        """
        self._steps[party] = max(self._window.save_soon(), self._reported if isinstance(party, Party) else 0)
        self._confirming.doubt()

    def stop(self) -> None:
        """Ends the whole run as soon as no reported step is lost by that. No new workers follow, so bases will do."""
        self._is_stopping, self._window.last_step = True, max(self._window.save_soon(), self._reported)
        self._confirming.doubt()

    def withdraw(self, party: Party | str) -> int | None:
        """Lets training go on, and returns the step that the party was waiting for."""
        return self._steps.pop(party, None)

    def step_of(self, party: Party | str) -> int:
        """Returns the step that a party is waiting for."""
        return self._steps[party]

    def is_settled(self, party: Party | str) -> bool:
        """Returns whether the party's save has been committed and confirmed, or either has been given up."""
        is_saved = party in self and self._window.settled >= self._steps[party]
        return is_saved and (self._confirming.allows(self.restarts) or self._confirming.has_given_up)

    @property
    def restarts(self) -> bool:
        """Whether new workers are to go on from the last granted step."""
        return not self._is_stopping and (self.is_reached or self.program_until == self._window.run_until)

    @property
    def is_reached(self) -> bool:
        """Whether the last granted step is one that a party waits for. No step beyond it could be kept."""
        return any(map(self._window.ends_with, self._steps.values()))

    @property
    def has_uncommitted_steps(self) -> bool:
        """Whether a step has been reported since the last save that has settled."""
        return max(self._window.finished, self._reported) > self._window.settled

    @property
    def has_leavers(self) -> bool:
        """Whether an agent or the leader is waiting to leave."""
        return bool(self._leavers_steps)

    def is_left_after(self, step: int) -> bool:
        """Returns whether one of those leaves after this step's save, however that ends."""
        return step in self._leavers_steps

    @property
    def _leavers_steps(self) -> list[int]:
        return [step for party, step in self._steps.items() if party not in (Party.MOVE, Party.GROWTH)]

    def give_up_if_stuck(self, now: float, config: CoordinatorConfig, batches_until: int) -> bool:
        """Settles for the steps so far if a later one is awaited whose batch does not come. Returns whether it did."""
        window = self._window
        awaited = max([window.last_step * self._is_stopping, *self._steps.values()])
        if not window.finished == batches_until < awaited:
            self._lacks_batch_since = None
            return False
        if self._lacks_batch_since is None:
            self._lacks_batch_since = now
        patience_s = config.stall_limit_s if self.owes_steps else config.timing.slow_s
        if is_due := now - self._lacks_batch_since >= patience_s:
            self.settle_for_granted()
        return is_due

    def settle_for_granted(self) -> None:
        """Saves the last granted step, and has nobody wait for a later one."""
        step = self._window.save_soon()
        self._reported = min(self._reported, step)
        self._steps = {party: min(each, step) for party, each in self._steps.items()}
        if self._is_stopping:
            self._window.last_step = step
