"""Names the machines that hold up a save. A machine is late only beside the others, so only the leader can tell.

     0 s   step 40 has ended on all 64 machines
    20 s   most have saved it
    40 s   B has taken twice as long, and is still at it: a `slow` event names B

That holds whether or not the steps wait, since a late commit is paid for at the next failure. If they do wait, every
machine that has not finished says so. Where that is most of them, none is named, and one `waiting` event tells of it.
"""

import math

from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.events import Effect, Record
from meshcut.runtime.protocol.messages import Timing

LEAST_WAIT_S = Timing().slow_s + 2 * Timing().heartbeat_s
"""A disk that is stuck has been reported as such by then."""
LEAST_LATE_S = 10.0
"""While the steps go on, a machine is named only once it is this far behind most."""


class LateSaves:
    """The leader's watch on the oldest open save."""

    def __init__(self, membership: Membership, effects: list[Effect]) -> None:
        self._membership, self._effects = membership, effects
        self._save: tuple[int, int, int] | None = None
        """Its generation, its step and its try."""
        self._began_at = self._most_saved_at = 0.0
        self._has_said_so = False
        self._named: set[str] = set()
        """The machines that have been named for this save."""
        self._named_before: set[str] = set()
        """Those that were late with the one before. They are not named again while that goes on."""
        self._excused: set[Member] = set()
        """Those that have had to heal during this save, or have been stuck and so are named for that."""

    def watch(self, now: float, state: GenerationState) -> None:
        """Records the events that are due. Call it at every tick of a running generation."""
        window, working = state.window, self._membership.working
        if not window.saves or (step := window.saves[0]) > window.finished:
            return
        if self._save != (save := (state.generation, step, window.save_retries)):
            self._save, self._began_at, self._most_saved_at, self._has_said_so = save, now, math.inf, False
            self._named_before, self._named = self._named, set()
            self._excused = set()
        saving = [one for one in working if all(report.step != step for report in one.status.saves)]
        self._excused |= {one for one in saving if one.is_stuck or (state.start.placement and not one.status.is_healed)}
        waits = {one: wait for one in saving if (wait := one.status.slowdown) and wait.is_save}
        if len(saving) > max(len(working) / 2, 1):
            if waits and not self._has_said_so:
                self._has_said_so, where = True, f"on {len(saving)} of {len(working)} machines"
                self._effects.append(Record("waiting", {"reason": f"{where}, {next(iter(waits.values()))}"}))
            return
        self._most_saved_at = min(self._most_saved_at, now)
        usual_s, late_s = self._most_saved_at - self._began_at, now - self._most_saved_at
        for member in saving:
            if member in waits and waits[member].lasted_s >= LEAST_WAIT_S and late_s >= min(usual_s, Timing().slow_s):
                self._name(member, str(waits[member]))
            elif late_s >= max(usual_s, LEAST_LATE_S) and len(working) > 1 and member not in self._excused:
                lasted_s = now - self._began_at
                self._name(member, f"saving step {step} has taken {lasted_s:.0f} s so far, against {usual_s:.0f} s")

    def _name(self, member: Member, reason: str) -> None:
        sender, receiver = member.status.machine, member.status.late_receiver
        name = receiver or sender
        if name not in self._named | self._named_before:
            reason = f"it is slow to take copies, so on {sender} {reason}" if receiver else reason
            self._effects.append(Record("slow", {"host": name, "reason": reason}))
        self._named.add(name)
