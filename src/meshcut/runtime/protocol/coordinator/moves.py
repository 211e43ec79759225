"""Moves the ranks of slow machines to spares, once that pays, and without losing a step.

A move pauses the steps for a save and a restart. Its *price* is what those two have taken in this run. Nobody knows for
how long a machine will stay slow, so it moves once being without it would already have saved that much:

     9 s   B is found slow (slow_machines.py); a save has taken 12 s, and a restart 11 s
    10 s   while the steps go on, a spare fetches the bases that B's shards rest on
    35 s   B has cost 23 s, still lags, and the spare is ready: the last granted step is saved, and no other is granted
    47 s   the save is committed, so the generation ends, and the spare restores B's ranks

Whatever can be done ahead is done before the pause: healing, the spare's start and its bases. Earlier saves that are
still open are called off. A pause that takes far longer than its price said is given up, and the steps go on beside
the save. The price is then higher, so the move comes again only if the machine goes on being slow.
"""

import math
from collections import deque
from collections.abc import Iterator

from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.decisions import Abort, Decision, Tell
from meshcut.runtime.protocol.coordinator.domains import choose_partners
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.member import Member, have_room
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.pacing import CheckpointInterval
from meshcut.runtime.protocol.coordinator.planned_ends import Party
from meshcut.runtime.protocol.coordinator.slow_machines import SLOW_AFTER_S, SlowMachines
from meshcut.runtime.protocol.events import Effect, Record
from meshcut.runtime.protocol.messages import Cause, Fault, Preparation

OVERRUN = 2.0
"""A pause is given up once its save has taken this many times as long as expected."""


class Price:
    """Times the saves and the restarts of a run."""

    def __init__(self) -> None:
        self.overrun_s = 0.0
        """How long this generation's last pause had lasted when it was given up."""
        self._saves_s = deque[float](maxlen=2)
        self._longest_save_s = 0.0
        self._usual_save_s: float | None = None
        """How long the median machine took over the last save."""
        self._awaits_most = False
        self._restart_s: float | None = None
        self._oldest: tuple[int, float] | None = None
        """The oldest open save, and since when it has had nothing else to wait for."""
        self._machine_of: dict[int, str] = {}
        self._restarted_at: float | None = None
        self._has_newcomer = False

    def begin(self, state: GenerationState) -> None:
        """Takes a new generation. Only one in which ranks have changed machines shows what a move's restart takes."""
        self._has_newcomer = bool(self._machine_of) and self._machine_of != state.machine_of and not state.start.kept
        self._machine_of, self._restarted_at, self._oldest, self.overrun_s = state.machine_of, None, None, 0.0

    def watch(self, now: float, state: GenerationState, is_healed: bool, step_s: float) -> None:
        """Notes what has begun and ended since the last call."""
        window = state.window
        if self._restarted_at is None:
            self._restarted_at = now
        if self._has_newcomer and window.finished > state.start.step:
            self._restart_s, self._has_newcomer = max(now - self._restarted_at - step_s, 0.0), False
        if self._oldest and self._oldest[0] not in window.saves:
            if window.abandoned != self._oldest[0]:
                self._saves_s.append(now - self._oldest[1])
                self._longest_save_s = max(self._longest_save_s, self._saves_s[-1])
            self._oldest = None
        if not self._oldest and is_healed and window.saves and window.saves[0] <= window.finished:
            self._oldest, self._awaits_most = (window.saves[0], now), True
        if self._oldest and self._awaits_most and state.have_most_saved(self._oldest[0]):
            self._usual_save_s, self._awaits_most = now - self._oldest[1], False

    def save_s(self, now: float) -> float:
        """Returns the time for a save: the quicker of the last two, since one stall says nothing of the next."""
        return max(min(self._saves_s, default=0.0), self.overrun_s, now - self._oldest[1] if self._oldest else 0.0)

    def total_s(self, now: float, needs_reserves: bool) -> float:
        """Returns the price. Until a restart has been timed, it counts as the median machine's part of a save.

        Reserves hold the whole state, as only the longest of the saves may have.
        """
        save_s = max(self.save_s(now), self._longest_save_s * needs_reserves)
        usual_s = save_s if needs_reserves or self._usual_save_s is None else self._usual_save_s
        return max(save_s + (usual_s if self._restart_s is None else self._restart_s), SLOW_AFTER_S)


class Moves:
    """The leader's policy for moves. It lasts from one generation to the next, as its measurements do."""

    def __init__(
        self,
        membership: Membership,
        config: CoordinatorConfig,
        commits: Commits,
        interval: CheckpointInterval,
        effects: list[Effect],
    ) -> None:
        self.is_near = False
        """Whether a move may be asked for within a few periods."""
        self._membership, self._commits, self._interval, self._effects = membership, commits, interval, effects
        self._slow_machines, self._price = SlowMachines(membership, config, effects), Price()
        self._leaving: list[Member] = []
        """The machines that give way when the pause ends."""
        self._paused_at = math.inf
        self._longest_pause_s = 0.0
        self._preparation: Preparation | None = None
        self._successors: dict[Member, tuple[int, ...]] = {}
        """The spares that are to carry that out, with the ranks that they are expected to get."""
        self._preparations = 0

    def adopt(self, config: CoordinatorConfig) -> None:
        """Takes the settings of a new generation."""
        self._slow_machines.program, self._slow_machines.has_stages = config.program, config.has_stages

    def begin(self, state: GenerationState) -> None:
        """Takes a generation that is about to run."""
        self.is_near, self._leaving, self._preparation, self._successors = False, [], None, {}
        self._slow_machines.placement = state.start.placement
        self._slow_machines.skip_step()
        self._price.begin(state)

    def preparation_for(self, member: Member) -> Preparation | None:
        """Returns what a spare has yet to do before a move can begin."""
        preparation = self._preparation if member in self._successors else None
        return preparation if preparation and member.status.prepared != preparation.serial else None

    def review(self, now: float, state: GenerationState, is_healed: bool) -> Iterator[Decision]:
        """Prepares a move, begins its pause, or ends that."""
        is_healed |= state.start.placement is None
        self._price.watch(now, state, is_healed, self._interval.step_s)
        if not self._leaving:
            yield from self._consider(now, state, is_healed)
        if self._leaving:
            yield from self._follow_pause(now, state)

    def _consider(self, now: float, state: GenerationState, is_healed: bool) -> Iterator[Decision]:
        committed = self._commits.step or 0
        price_s = self._price.total_s(now, needs_reserves=self._commits.has_bases and not state.start.placement)
        if not (verdict := self._slow_machines.judge(now, state.window, committed, price_s)):
            return
        self.is_near = is_healed and verdict.lacking_s <= SLOW_AFTER_S
        if not verdict.leaving:
            return
        spares = self._slow_machines.spares_for(now, verdict.leaving, committed)
        if state.start.placement and self._commits.has_bases:
            yield from self._prepare(state, verdict.leaving, spares)
        is_prepared = not any(map(self.preparation_for, spares))
        self.is_near &= is_prepared and have_room([one for one in spares if one.is_available], verdict.leaving)
        if self.is_near and verdict.lacking_s <= 0:
            self._leaving, self._paused_at = verdict.leaving, math.inf
            self._longest_pause_s = max(OVERRUN * self._price.save_s(now), SLOW_AFTER_S)
            state.ends.ask(Party.MOVE)
            yield Tell.WORKING

    def _prepare(self, state: GenerationState, leaving: list[Member], spares: list[Member]) -> Iterator[Decision]:
        """Has the spares that would take over fetch the bases, which no move's save writes again."""
        machines = self._membership.machines_after(leaving, spares)
        successors = {one: machine.ranks for one, machine in machines.items() if not one.ranks}
        if successors != self._successors:
            placement = choose_partners(list(machines.values()), self._membership.copies, state.start.placement)
            self._successors, self._preparations = successors, self._preparations + 1
            serial = state.generation, self._preparations
            self._preparation = Preparation(serial, placement, tuple(one.as_machine() for one in leaving))
            yield Tell.ALL

    def _follow_pause(self, now: float, state: GenerationState) -> Iterator[Decision]:
        committed, step = self._commits.step or 0, state.ends.step_of(Party.MOVE)
        if state.window.finished >= step:
            self._paused_at = min(self._paused_at, now)
        is_settled, paused_s = state.ends.is_settled(Party.MOVE), now - self._paused_at
        if not is_settled and (committed >= step or paused_s <= self._longest_pause_s):
            return
        leaving, self._leaving, self.is_near = self._leaving, [], False
        state.ends.withdraw(Party.MOVE)
        self._slow_machines.skip_step()
        if not is_settled:
            self._price.overrun_s = paused_s
            names = ", ".join(member.status.machine for member in leaving)
            reason = f"the move of {names} is put off, since step {step} has not been saved in {paused_s:.0f} s"
            self._effects.append(Record("waiting", {"reason": reason}))
        # If the save has failed or the spare has gone, training goes on where it is.
        is_saved = is_settled and committed == step and not state.confirming.has_given_up
        if is_saved and self._slow_machines.carry_out(now, leaving, committed):
            yield Abort(Fault(Cause.MOVE, "the ranks of a slow machine move to a spare"))
