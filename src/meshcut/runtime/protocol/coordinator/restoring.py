"""Gives the links and the disks to the workers that are getting their state, since every step waits for the last one.

With local disks, a recovery also moves many times those bytes that no step needs: healing checks and fetches the
copies of all kept commits, and a drained machine hands its own over. Both wait for the generation's first step:

     0 s   a machine is lost, and a spare's workers begin to read their shards from its partner
    11 s   they have them, and the steps go on
    15 s   the first step has ended, so the spare fetches the copies that it is to keep
    57 s   it has them all, and so can finish a save

Until then the kept commits lack a copy, so the wait lasts only while a restore is getting somewhere.
"""

from collections.abc import Iterator

from meshcut.runtime.protocol.coordinator.decisions import Decision, Tell
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.storage_stalls import StorageStalls

LEAST_SHARD_BYTES = 1 << 20
"""The copies of smaller shards are made too soon to hold up a restore."""
PATIENCE_S = 5.0
"""How long the others wait while no bytes move, as when workers connect or run a long first step."""


class Restoring:
    """The leader's policy for `Assignment.is_restoring`."""

    def __init__(self, lead: Leadership, membership: Membership, failures: Failures, stalls: StorageStalls) -> None:
        self._lead, self._membership, self._failures, self._stalls = lead, membership, failures, stalls
        self._stage: tuple[int, bool] | None = None
        """The generation as of the last review, and whether it was running."""
        self._moved_at = 0.0
        self._is_over = self._is_short = False

    @property
    def comes_first(self) -> bool:
        """Whether other copying has to wait."""
        lead = self._lead
        if not self._matters or (self._is_over and self._stage == (lead.generation, bool(lead.running))):
            return False
        if lead.is_stopping or lead.is_trained or lead.commits.step is None or self._failures.keep_coming:
            return False
        if state := lead.running:
            # A rescue has nothing to read, and reports no step until it has committed, which needs the healing.
            return state.window.finished == state.start.step and not state.start.kept and not state.ends.is_reached
        return not self._is_short

    @property
    def _matters(self) -> bool:
        return bool(self._lead.config.copies) and self._lead.config.shard_bytes >= LEAST_SHARD_BYTES

    def review(self) -> Iterator[Decision]:
        """Tells the agents when the wait is over."""
        lead = self._lead
        if self._stage != (stage := (lead.generation, bool(lead.running))):
            self._stage, self._moved_at, self._is_over = stage, lead.now, False
        if self._is_over or not (lead.generation and self._matters):
            return
        self._is_short = not lead.running and self._membership.is_short
        if lead.running and self._stalls.is_transferring:
            self._moved_at = lead.now
        if lead.now - self._moved_at >= PATIENCE_S or (lead.running and not self.comes_first):
            self._is_over = True
            yield Tell.ALL
