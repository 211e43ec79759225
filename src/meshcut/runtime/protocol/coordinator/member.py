"""What a coordinator knows of one agent, and how fit that makes its machine to take ranks."""

import re
from dataclasses import dataclass
from typing import Any

from meshcut.commits import Machine
from meshcut.rpc import Address
from meshcut.runtime.protocol.coordinator import domains
from meshcut.runtime.protocol.messages import Status

FIRST_BAR_S = 2.0
LONGEST_BAR_S = 60.0
"""A spare that raises an error in its first step gets no ranks for a time, which doubles from the one to the other."""


@dataclass(eq=False)
class Member:
    """What a coordinator knows of one agent. A member with ranks is working, and one without is a spare."""

    status: Status
    heard_at: float
    arrived_at: float
    all_alive_at: float = float("-inf")
    """The latest `Status.all_alive_at` that it has reported. `heard_at` cannot stand in for it, because a status may
    have been delayed for any length of time.
    """
    answered_up_to: float = float("-inf")
    """The `sent_at` of the last status that was answered. It is on the agent's clock, because delayed statuses arrive
    together and the last of them must be answered too.
    """
    ranks: tuple[int, ...] = ()
    likely_ranks: tuple[int, ...] = ()
    """The `Assignment.likely_ranks`."""
    deprioritized: int = 0
    """If this is above 0, it gets ranks only if no machine with a lower number can take them. The machine that was
    blamed last has the highest."""
    has_stepped: bool = False
    """Whether it has finished a step of this run, which shows that it has the job's data and libraries."""
    replaced_at_commit: int = -1
    """The step of the latest commit when a spare last took over from it."""
    rests_until: float = float("-inf")
    """Until then it does not take over from a slow machine, because it was slow itself."""
    judged_slowness: float | None = None
    """This leader's finding for `slowness`, until the agent has repeated it."""
    leaving_since: float = float("inf")
    barred_until: float | None = None
    """While this is set it gets no ranks, because it raised an error before it had finished any step."""
    next_bar_s: float = FIRST_BAR_S
    computes_wrongly: bool = False
    """Whether the commit log bars it for that."""
    waited_s: float = 0.0
    """How long its workers had waited for others when it last ran. If a step is late, its culprit has waited least."""
    is_set_aside: bool = False
    """Whether it keeps the run from going on although it is here, so that a smaller mesh should do without it."""

    @property
    def site(self) -> domains.Site:
        """Where it keeps its shards."""
        return domains.Site(self.status.machine, self.status.failure_domain, self.status.directory)

    def as_machine(self, domain: str = "") -> Machine:
        """Returns the member as the commit log describes it."""
        return Machine(self.status.machine, self.status.copy_address or Address(), self.ranks, domain)

    @property
    def slowness(self) -> float:
        """How many times as long it made the steps when it was replaced for that, or 1 if it has kept up since."""
        return self.status.slowness if self.judged_slowness is None else self.judged_slowness

    @property
    def expected_delay(self) -> float:
        """The share of a usual step that it would add to each, as far as is known."""
        return max(self.slowness / self.status.speedup - 1, 0.0) if self.slowness > 1 else 0.0

    @property
    def is_stuck(self) -> bool:
        """Whether its agent reports a disk call or a batch that makes no progress, or saves that keep failing."""
        return self.status.slowdown is not None and self.status.slowdown.is_stuck

    @property
    def can_take_copies(self) -> bool:
        """Whether it serves shards, and reports no disk call that is stuck and no saves that keep failing."""
        slowdown = self.status.slowdown
        has_bad_disk = self.status.disk_stall or (slowdown and slowdown.is_stuck and not slowdown.is_batch)
        return bool(self.status.copy_address and not has_bad_disk)

    @property
    def is_trusted(self) -> bool:
        """Whether it has a claim to the ranks that it had before."""
        return not (self.deprioritized or self.is_stuck or self.is_set_aside)

    @property
    def is_available(self) -> bool:
        """Whether it hears a leader and has loaded workers, so that it could take ranks without delay."""
        return self.status.led and self.status.is_loaded

    def is_ready_for(self, generation: int, program: str) -> bool:
        """Returns whether it has heard of this generation, and has an idle worker for each of its ranks."""
        status = self.status
        is_informed = (status.generation, status.program) == (generation, program)
        return is_informed and status.endpoints.keys() == set(self.ranks)

    @property
    def free_slots(self) -> int:
        """How many more ranks it can take."""
        is_barred = self.computes_wrongly or self.barred_until is not None
        return 0 if self.status.leaving or is_barred else self.status.slots - len(self.ranks)


def have_room(spares: list[Member], members: list[Member]) -> bool:
    """Returns whether the spares have free slots for all the members' ranks."""
    return sum(spare.free_slots for spare in spares) >= sum(len(member.ranks) for member in members)


def standing(member: Member) -> tuple[float, ...]:
    """Returns how unfit a member is to take ranks."""
    is_useless = member.is_stuck or member.is_set_aside
    is_loading = member.status.program is None
    return member.deprioritized, is_useless, member.expected_delay, is_loading, not member.is_available


def preference(member: Member) -> tuple[Any, ...]:
    """Returns the key by which members are sorted when ranks are given out. The most suitable comes first."""
    # Numbers in names count as numbers, so that host2 comes before host10.
    name = re.sub(r"\d+", lambda digits: digits[0].zfill(12), member.status.machine)
    return standing(member), name, member.status.agent
