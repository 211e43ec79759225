"""Names the heirs of the machines that are leaving a run on local disks: those that stay, and can take their copies.

A machine hears of its heirs only when no commit can put new copies on it any more, and when the commit log has their
addresses. An export then finds the copies, even if no heir ever gets a rank. agent/departure.py has the other side.
An agent in the directory of one that is leaving is no heir, since its copies would go with that directory.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from meshcut.commits import Machine, Placement
from meshcut.runtime.protocol.coordinator.domains import choose_partners
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.events import RecordHeirs
from meshcut.runtime.protocol.messages import Heirs


class Departures:
    """The leader's policy for machines that hand their copies over."""

    def __init__(self, membership: Membership, log_queue: LogWriteQueue) -> None:
        self._membership, self._log_queue = membership, log_queue
        self.is_awaited = False
        """Whether some machine has yet to finish its hand-over, as of the last `review`."""
        self._heirs: Heirs | None = None
        """The latest that have been sent to the log."""
        self._is_recorded = False
        self._named: tuple[int, set[Machine]] | None = None
        """Their generation, and their machines without the ranks."""
        self._directories_of_heirs: set[str] = set()
        self.twins: dict[str, str] = {}
        """For each directory of a machine that is leaving, a machine that may still put commits there."""
        self._serial = 0

    def review(self, generation: int, has_last_commit: bool) -> None:
        """Has the heirs logged if they have changed. `has_last_commit` says that the generation commits no more."""
        leaving = [member for member in self._membership.members.values() if member.status.is_handing_over]
        self.is_awaited = bool(leaving)
        if not any(has_last_commit or not member.ranks for member in leaving) or not self._log_queue.idle:
            return
        statuses = [member.status for member in self._membership.members.values()]
        doomed = {status.directory for status in statuses if status.leaving} - {""}
        committing = () if has_last_commit else (member.status for member in self._membership.working)
        users = (*(status for status in statuses if not status.leaving), *committing)
        self.twins = {status.directory: status.machine for status in users if status.directory in doomed}
        staying = self._membership.staying()
        heirs = {one: machine for one, machine in staying.items() if one.status.directory not in doomed}
        if (named := (generation, {replace(machine, ranks=()) for machine in heirs.values()})) != self._named:
            self._named, self._serial, self._is_recorded = named, self._serial + 1, False
            self._directories_of_heirs = {member.status.directory for member in heirs} - {""}
            self._heirs = Heirs((generation, self._serial), self._arrange(list(heirs.values())))
            self._log_queue.ask(RecordHeirs(self._heirs))

    def recorded(self, heirs: Heirs) -> None:
        """Notes that the log has these heirs."""
        self._is_recorded |= heirs == self._heirs

    def heirs_for(self, member: Member, generation: int, has_last_commit: bool) -> Heirs | None:
        """Returns the heirs that a member is to be told of, if it may hand over and has not heard of them."""
        heirs, status = self._heirs if self._is_recorded else None, member.status
        if heirs is None or heirs.serial[0] != generation or (member.ranks and not has_last_commit):
            return None
        is_news = status.is_handing_over and status.heirs_serial != heirs.serial
        return heirs if is_news and status.directory not in self._directories_of_heirs else None

    def _arrange(self, staying: Sequence[Machine]) -> Placement:
        """Returns the placement that the run will probably go on with, so that the copies need not move again.

        If the mesh is not whole, its other ranks are dealt out in turn, so that no one heir gets all their shards.
        """
        working, spares = [one for one in staying if one.ranks], [one for one in staying if not one.ranks]
        taken = {rank for machine in working for rank in machine.ranks}
        if (free := tuple(rank for rank in self._membership.rank_order if rank not in taken)) and staying:
            turns = enumerate([*spares, *working])
            working = [replace(one, ranks=one.ranks + free[turn :: len(staying)]) for turn, one in turns]
            spares = []
        working.sort(key=lambda machine: min(machine.ranks, default=len(self._membership.rank_order)))
        placement = choose_partners(working, self._membership.copies, self._membership.last_placement)
        return replace(placement, machines=(*placement.machines, *spares))
