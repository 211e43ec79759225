"""The agents that a coordinator can hear, and which of them has which ranks."""

import re
from dataclasses import dataclass

from meshcut.checkpoint import Machine
from meshcut.rpc import Address
from meshcut.runtime.protocol.messages import Endpoint, Status


@dataclass
class Member:
    status: Status
    heard_at: float
    arrived_at: float
    all_alive_at: float = float("-inf")
    """The latest that it has reported. How long a status took to arrive is unknown, so `heard_at` will not do."""
    answered_up_to: float = float("-inf")
    """On the agent's clock. Statuses that were held up arrive together, and only the last earns a full lease."""
    ranks: tuple[int, ...] = ()
    deprioritized: bool = False
    """It is given ranks only if no other machine can take them."""
    replaced_at_commit: int = -1
    """The latest commit when it last had to hand its ranks to a spare."""
    leaves_after: int | None = None
    """The save that an agent which was told to stop is waiting for."""

    @property
    def machine(self) -> Machine:
        return Machine(self.status.machine, self.status.copy_address or Address(), self.ranks)

    @property
    def is_stuck(self) -> bool:
        """Whether its agent reports a disk call or a batch that makes no progress."""
        return self.status.slowdown is not None and self.status.slowdown.is_stuck

    @property
    def free_slots(self) -> int:
        return 0 if self.status.leaving else self.status.slots - len(self.ranks)


class Membership:
    def __init__(self, rank_order: tuple[int, ...]) -> None:
        """Ranks that should share a machine are adjacent in `rank_order`."""
        self.members: dict[str, Member] = {}
        self.last_ranks: dict[str, tuple[int, ...]] = {}
        """The ranks that each machine had last, by the log."""
        self._rank_order = rank_order
        self._last_suspect: Member | None = None

    @property
    def working(self) -> list[Member]:
        return [member for member in self.members.values() if member.ranks]

    @property
    def missing_slots(self) -> int:
        slots = sum(len(member.ranks) + member.free_slots for member in self.members.values())
        return max(len(self._rank_order) - slots, 0)

    @property
    def log_length(self) -> int:
        return max((member.status.log_length for member in self.members.values()), default=0)

    @property
    def has_leader(self) -> bool:
        return any(member.status.led for member in self.members.values())

    @property
    def is_mostly_leaderless(self) -> bool:
        """Spares count too, since they could do the work, but not while a leader has the whole mesh."""
        statuses = [member.status for member in self.members.values()]
        led_ranks = sum(len(status.ranks) for status in statuses if status.led)
        slots = sum(status.slots for status in statuses if not status.led)
        return led_ranks < len(self._rank_order) < 2 * slots

    def hear(self, now: float, status: Status) -> Member | None:
        """None for a status that has been overtaken."""
        member = self.members.setdefault(status.agent, Member(status, now, now))
        if status.serial < member.status.serial:
            return None
        member.status, member.heard_at = status, now
        return member

    def discount_own_pause(self, now: float, seconds: float) -> None:
        """The coordinator itself was not running for this long, so it cannot say that others were silent."""
        for member in self.members.values():
            member.heard_at = min(member.heard_at + seconds, now)

    def suspect(self, rank: int | None, is_recurring: bool) -> bool:
        """A machine that is blamed twice running for a recurring fault loses its ranks. Returns whether it did."""
        member = next((member for member in self.working if rank in member.ranks), None)
        blamed_before, self._last_suspect = member is self._last_suspect, member
        if member is None or not (blamed_before and is_recurring):
            return False
        member.deprioritized, member.ranks = True, ()
        return True

    def can_hand_over(self, member: Member, committed: int) -> bool:
        """Returns whether healthy machines have enough free slots for all the member's ranks."""
        return sum(spare.free_slots for spare in self._spares_for(member, committed)) >= len(member.ranks)

    def hand_over(self, member: Member, committed: int) -> None:
        """Takes away the member's ranks, so that the next `assign` gives them to spares. The member becomes a spare."""
        for spare in self._spares_for(member, committed):
            spare.deprioritized = False
        member.deprioritized, member.ranks, member.replaced_at_commit = True, (), committed

    def _spares_for(self, member: Member, committed: int) -> list[Member]:
        """A machine that was relieved counts again only after a later commit, so swapping cannot replace progress."""
        others = (other for other in self.members.values() if other is not member and other.free_slots)
        return [other for other in others if not other.is_stuck and other.replaced_at_commit < committed]

    def assign(self) -> list[Member]:
        """Ranks stay where they are loaded, or go where they were saved, or else to spares. Returns who gained."""
        taken = {rank for member in self.working for rank in member.ranks}
        if len(taken) == len(self._rank_order):
            return []
        free = dict.fromkeys(rank for rank in self._rank_order if rank not in taken)
        members = sorted(self.members.values(), key=_preference)
        trusted = [member for member in members if not member.deprioritized and not member.is_stuck]
        candidates = [(member, member.status.ranks) for member in trusted]
        if not self.missing_slots:
            candidates += [(member, self.last_ranks.get(member.status.machine, ())) for member in trusted]
            candidates += [(member, self._rank_order) for member in members]
        gained = {}
        for member, ranks in candidates:
            granted = [rank for rank in ranks if rank in free][: member.free_slots] if member.free_slots else []
            for rank in granted:
                del free[rank]
                member.ranks += (rank,)
                gained[member.status.agent] = member
        return list(gained.values())

    def endpoints(self, generation: int, program: str) -> tuple[Endpoint, ...] | None:
        """By rank, if every rank has an idle worker whose agent has heard of `generation`."""
        endpoints: dict[int, Endpoint] = {}
        for member in self.working:
            status = member.status
            if (status.generation, status.program) != (generation, program) or status.endpoints.keys() != set(
                member.ranks
            ):
                return None
            endpoints |= status.endpoints
        if len(endpoints) < len(self._rank_order):
            return None
        return tuple(endpoints[rank] for rank in range(len(endpoints)))

    def machines(self) -> tuple[Machine, ...]:
        working = sorted(self.working, key=lambda member: min(member.ranks))
        return tuple(member.machine for member in working)

    def spares(self) -> tuple[Machine, ...]:
        return tuple(one.machine for one in self.members.values() if not one.ranks and one.status.copy_address)

    def describe_shortage(self) -> str:
        absent = sorted(self.last_ranks.keys() - {member.status.machine for member in self.members.values()})
        where = f"{', '.join(absent)} or on another machine" if absent else "more machines"
        return f"{self.missing_slots} of {len(self._rank_order)} workers have no machine; start an agent on {where}"

    def may_hold_stale_duplicate(self, silence_s: float) -> bool:
        """A machine can be back from a power cut before its last agent is given up. Twins outlast that wait."""
        working = self.working
        if len({member.status.machine for member in working}) == len(working):
            return False
        return min(one.heard_at for one in working) < max(one.arrived_at for one in working) + silence_s

    def cannot_keep_copies(self, copies: int) -> str | None:
        names = [member.status.machine for member in self.working]
        if len(set(names)) < len(names):
            return "Two agents have the same name, so their disks cannot be told apart. Give each its own --machine."
        if len(names) < copies:
            return f"The mesh is on {len(names)} machines, too few for {copies} copies of each shard. Lower --copies."
        return None


def _preference(member: Member) -> tuple:
    # Numbers in names count as numbers, so that host2 comes before host10.
    name = re.sub(r"\d+", lambda digits: digits[0].zfill(12), member.status.machine)
    return member.deprioritized, member.is_stuck, member.status.program is None, name, member.status.agent
