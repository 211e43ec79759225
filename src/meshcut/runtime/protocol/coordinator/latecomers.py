"""The deadline of the GATHERING phase: a machine whose workers do not become ready gives way to a spare whose are.

Its agent may answer every heartbeat while it cannot fetch the program, or while its workers hang as they start. With
the default stall limit:

     0 s   machine B has ranks in a new generation, and no idle workers for them
    15 s   a `waiting` event names B
    60 s   a `slow` event names B, and its ranks go to a spare

Only spares that have loaded the program take over, and only if they can replace every late machine. The generation then
starts at once, so ranks never go back and forth between machines that all need long to load.
"""

from meshcut.runtime.protocol.coordinator.member import Member, have_room
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.events import Effect, Record

ROUTINE_S = 15.0
"""Workers may need this long to start and load the program before the run says that it waits for them."""
MOST_NAMED = 8


class Latecomers:
    """The leader's policy for working machines that keep a generation from starting."""

    def __init__(self, membership: Membership, effects: list[Effect]) -> None:
        self._membership = membership
        self._effects = effects
        self._late_since: dict[Member, float] = {}

    def watch(self, now: float, late: list[Member]) -> None:
        """Notes which machines the generation is waiting for now."""
        self._late_since = {member: self._late_since.get(member, now) for member in late}

    def describe(self, now: float) -> str | None:
        """Returns a message that names the machines which have been late for longer than is routine, if any have."""
        names = sorted(one.status.machine for one, since in self._late_since.items() if now - since >= ROUTINE_S)
        if not names:
            return None
        where = ", ".join(names) if len(names) <= MOST_NAMED else f"{len(names)} machines"
        return f"the workers on {where} are not ready; if that lasts, see the agent's output there, or start a spare"

    def replace(self, now: float, limit_s: float, committed: int) -> bool:
        """Takes the late machines' ranks once all have been late for `limit_s`, and returns whether it did."""
        late = list(self._late_since)
        if not late or now - max(self._late_since.values()) < limit_s:
            return False
        # A machine that was replaced itself needs no later commit to qualify, since it is known to be ready.
        spares = [one for one in self._membership.spares_for(late, committed + 1) if one.is_available]
        if not have_room(spares, late):
            for member in late if self._membership.min_workers and len(late) < len(self._membership.working) else ():
                member.is_set_aside = True
            return False
        for member, since in self._late_since.items():
            reason = f"its workers have not become ready in {now - since:.0f} s, so a spare takes over"
            self._effects.append(Record("slow", {"host": member.status.machine, "reason": reason}))
        # One that was left out for a fault stays behind the other spares, and still comes before the late machines.
        unblamed = [one for one in spares if not self._membership.was_left_out(one)]
        self._membership.reassign(late, unblamed, committed - 1)
        self._late_since = {}
        return True
