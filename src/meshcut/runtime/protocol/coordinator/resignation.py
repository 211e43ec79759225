"""Decides when a coordinator whose machine is being drained may exit and leave the run to a standby.

It tells the agents nothing. They lose their connection, and a standby takes over as after a crash. So all that a leader
has to do first is to commit the steps that would otherwise be run again. It waits for whatever is only slow.
"""

from meshcut.runtime.protocol.coordinator.gathering import Gathering
from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.planned_ends import Party
from meshcut.runtime.protocol.coordinator.storage_stalls import StorageStalls


class Resignation:
    """A coordinator's wait for its last commit, under `--on-sigterm hand-over`."""

    def __init__(self, lead: Leadership, membership: Membership, gathering: Gathering, stalls: StorageStalls) -> None:
        self._lead, self._membership, self._gathering, self._stalls = lead, membership, gathering, stalls
        self._since = lead.now
        self.ask()

    def ask(self) -> None:
        """Asks the running generation for that commit, if one is needed."""
        lead = self._lead
        if not (state := lead.running):
            return
        state.ends.replay_until(self._gathering.last_reported)
        if state.ends.has_uncommitted_steps or lead.commits.has_bases or state.window.run_until == lead.commits.step:
            state.ends.ask(Party.LEADER)

    @property
    def is_due(self) -> bool:
        """Whether that save is settled, cannot be had, or has been stuck for the stall limit."""
        lead, limit_s = self._lead, self._lead.config.stall_limit_s
        if state := lead.running:
            is_awaited = Party.LEADER in state.ends and not state.ends.is_settled(Party.LEADER)
        else:
            is_awaited = self._gathering.owes_replay
        if not is_awaited:
            return True
        slowdowns = (member.status.slowdown for member in self._membership.working)
        is_stuck = any(one and one.is_stuck and one.lasted_s >= limit_s for one in slowdowns)
        return (is_stuck and lead.now - self._since >= limit_s) or self._stalls.has_lasted(limit_s, self._since)
