"""Tells whether saves, copies and restores are moving bytes, which counts as progress for every deadline."""

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m


class Transferring:
    """When bytes last moved on one machine, and on any by the leader's account."""

    def __init__(self, timing: m.Timing) -> None:
        self.anywhere_at = self._here_at = float("-inf")
        self._recent_s = 3 * timing.heartbeat_s
        self._own_transfers = 0

    def advanced(self, now: float) -> None:
        """Notes that a transfer on this machine has got further."""
        self.anywhere_at = self._here_at = now

    def probed(self, now: float, probe: s.MachineProbed) -> None:
        """Takes the count of the agent's own transfers."""
        if probe.transfers != self._own_transfers:
            self._own_transfers = probe.transfers
            self.advanced(now)

    def follow(self, now: float, assignment: m.Assignment) -> None:
        """Takes the leader's news of the other machines."""
        if assignment.is_transferring:
            self.anywhere_at = now

    def is_here(self, now: float) -> bool:
        """Returns the `Status.is_transferring`."""
        return now - self._here_at < self._recent_s
