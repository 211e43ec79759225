"""Decides when an agent that was told to stop, or that cannot go on, may leave the mesh and then end."""

from msgspec.structs import replace

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.departure import Departure
from meshcut.runtime.protocol.agent.uplink import Uplink

LEFT_UNSAFE = "had to leave before the latest commit was safe"


class Leaving:
    """How far one agent has come in leaving: wanting to, being released from the mesh, and handing its copies over."""

    def __init__(
        self, machine: str, uplink: Uplink, timing: m.Timing, has_copies: bool, effects: list[s.Effect]
    ) -> None:
        self.is_wanted = False
        self.is_released = False
        """Whether its workers are no longer needed for a save."""
        self.may_hold_copies = has_copies
        self.departure: Departure | None = None
        """The hand-over of its copies, once it was told to stop on a local disk."""
        self.quit = s.Quit()
        """How the agent ends once it may leave. It has an error if the machine cannot go on."""
        self._unconfirmed = ""
        self._machine, self._uplink, self._timing, self._effects = machine, uplink, timing, effects

    @property
    def reason(self) -> str:
        """Why the machine's workers abort."""
        why = f"cannot go on: {self.quit.error}" if self.quit.error else "was told to stop"
        return f"the agent on {self._machine} {why}"

    def stop(self, now: float, order: s.Stop) -> None:
        """Takes the order to stop."""
        self.is_wanted = True
        if order.is_replacement and not self._uplink.assignment:
            self._uplink.lost_at = now
        if self.may_hold_copies and not self.departure:
            self.departure = Departure(self._machine, self._effects)

    def follow(self, assignment: m.Assignment) -> None:
        """Takes the heirs that the leader has named."""
        if self.departure and assignment.heirs:
            self.departure.heirs, self.departure.twin = assignment.heirs, assignment.twin

    def lose_leader(self) -> None:
        """Forgets the heirs, since the next leader names its own."""
        if self.departure:
            self.departure.heirs = None

    def release_if_due(self, now: float, finished: int) -> None:
        """Leaves the mesh once the leader allows that or is gone. `finished` is the machine's last step."""
        uplink = self._uplink
        is_orphaned = uplink.leader is None and not uplink.awaits_successor(now, finished)
        if self.departure and uplink.leader is None:
            self.departure.awaits_leader(now)
        if not self.is_released and uplink.assignment and uplink.assignment.may_leave:
            self._unconfirmed = uplink.assignment.unconfirmed
        self.is_released |= is_orphaned or bool(uplink.assignment and uplink.assignment.may_leave)

    def hand_over(self, now: float, is_disk_stuck: bool) -> bool:
        """Goes on with any hand-over of the copies, and returns whether the agent may end."""
        assignment, departure = self._uplink.assignment, self.departure
        if departure and (self.is_released or departure.heirs):
            if assignment and assignment.is_restoring and self._uplink.leader is not None and departure.put_off(now):
                return False
            wait_s = self._timing.drain_s
            if assignment and assignment.is_stopping:
                wait_s = 0.0
            elif not (assignment or self._uplink.coordinators):  # It has never found the run.
                wait_s = min(wait_s, self._timing.silence_s)
            departure.advance(now, self._uplink.leader, wait_s, is_disk_stuck)
        may_end = self.is_released and (departure is None or departure.is_over)
        if may_end and self._unconfirmed and not self.quit.error:
            self.quit = s.Quit(error=f"{self._machine} {LEFT_UNSAFE}: {self._unconfirmed}", exit_code=1)
        return may_end

    def add_to(self, status: m.Status) -> m.Status:
        """Returns a status with the fields about leaving."""
        departure = self.departure
        return replace(
            status,
            leaving=self.is_wanted,
            is_released=self.is_released or bool(departure and departure.has_begun),
            is_handing_over=bool(departure and not departure.is_over),
            heirs_serial=departure.heirs.serial if departure and departure.heirs else None,
        )
