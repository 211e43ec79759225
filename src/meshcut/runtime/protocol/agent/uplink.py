"""An agent's tie to the coordinators: which one leads, how long its lease lasts, and who is due a Status."""

import msgspec

from meshcut.commits import Retained
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent import reports
from meshcut.runtime.protocol.agent.progress import MachineProgress


class Uplink:
    """What an agent has last heard from its leader, and what it has last told the coordinators."""

    def __init__(self, status: m.Status, timing: m.Timing, effects: list[s.Effect]) -> None:
        self.coordinators: set[int] = set()
        """Those that are connected."""
        self.leader: int | None = None
        self.assignment: m.Assignment | None = None
        """The latest, which is kept after its sender is lost."""
        self.assigned_at = 0.0
        self.lost_at = float("-inf")
        """When it last lost a leader, or began to look for the one that its dead predecessor had."""
        self.lease_until = self._lease_limit = float("-inf")
        """When the leader will have been silent for too long, and the latest that this may be. See worker_lease.py."""
        self.status = self._leaders_status = status
        """The last that was sent, and the last that was sent to a leader."""
        self._timing, self._effects = timing, effects
        self._heartbeat_at = float("-inf")

    @property
    def retained(self) -> Retained | None:
        """The saves that must be kept, if a leader has said so."""
        return self.assignment.retained if self.assignment else None

    @property
    def committed(self) -> int:
        """The step of the latest commit that it has heard of, or 0."""
        return self.retained.latest.step if self.retained and self.retained.latest else 0

    def awaits_successor(self, now: float, finished: int) -> bool:
        """Returns whether the leader has only just been lost, with steps that its successor may have to commit."""
        last = self.assignment
        may_be_needed = last is None or max(last.reported, last.granted, finished) > self.committed
        return may_be_needed and now - self.lost_at < self._timing.successor_s

    def reached(self, coordinator: int) -> None:
        """Notes a new connection, which gets a status at once."""
        self.coordinators.add(coordinator)
        self._heartbeat_at = float("-inf")

    def follow(self, now: float, coordinator: int, assignment: m.Assignment, unconfirmed_s: float) -> None:
        """Takes an assignment's sender as the leader, and renews the lease.

        The leader answers for the other machines' signs of life. `unconfirmed_s` is the age of this one's oldest.
        """
        if coordinator != self.leader:
            self._lease_limit = float("-inf")
            self._heartbeat_at = float("-inf")  # The standbys must hear at once, or the next in line takes over.
        self.assignment, self.assigned_at, self.leader = assignment, now, coordinator
        own_limit = now - unconfirmed_s + self._timing.abort_by_s
        self._lease_limit = max(self._lease_limit, min(assignment.lease_until, own_limit))
        self.lease_until = min(now + self._timing.silence_s, self._lease_limit)

    def lose_leader(self, now: float) -> None:
        """Ends the lease."""
        self.lost_at = now
        self.leader, self.lease_until, self._lease_limit = None, float("-inf"), float("-inf")
        self._heartbeat_at = float("-inf")  # The standbys should hear of it at once.

    def discount_own_pause(self, now: float, gap_s: float) -> None:
        """Puts off the end of the lease after a brief gap between the agent's ticks, in which it could hear nothing."""
        put_off_until = self.lease_until + self._timing.brief_pause_s(gap_s)
        self.lease_until = min(put_off_until, now + self._timing.silence_s, self._lease_limit)

    def workers_lease(self, now: float, progress: MachineProgress) -> m.Lease:
        """Returns the lease for the workers, which counts this agent's silence and not the leader's.

        The agent judges the leader itself. Otherwise a brief pause of the leader and one of the agent would add up.
        """
        until = now + self._timing.silence_s if now < self.lease_until else self.lease_until
        new_base = self.retained.new_base if self.retained else None
        return progress.lease(min(until, self._lease_limit), self._lease_limit, new_base)

    def due_listeners(self, now: float, status: m.Status, progress: MachineProgress | None) -> list[int]:
        """Returns the coordinators that are to get a status now. Each gets heartbeats, and the leader each change."""
        listeners, is_urgent = set[int](), self._heartbeat_at == float("-inf")
        if now - self._heartbeat_at >= self._timing.heartbeat_s:
            self._heartbeat_at, listeners = now, set(self.coordinators)
        if self.leader is None or self.assignment is None:
            return sorted(listeners)
        is_due = self.leader in listeners
        if self.assignment.is_crowded and not is_urgent:
            is_due = now - self._leaders_status.sent_at >= self._timing.heartbeat_s
        if is_due or (self._is_awaited(progress) and reports.has_news(self._leaders_status, status, progress)):
            return sorted(listeners | {self.leader})
        return sorted(listeners - {self.leader})

    def _is_awaited(self, progress: MachineProgress | None) -> bool:
        """Returns whether the leader has a use for news now. Otherwise a crowded one gets it with the next status.

        It has none while it writes the next generation into the log, or until the machine has that one's first batch.
        """
        if not (progress and progress.is_crowded and self.assignment):
            return True
        if self.assignment.generation != progress.generation:
            return True
        if progress.fault:
            return self.assignment.grant is not None
        return not (progress.awaits_batch and progress.finished == progress.start.step and not progress.saves)

    def send(self, now: float, status: m.Status, listeners: list[int], running: MachineProgress | None) -> None:
        """Numbers a status and sends it. The leader also gets the metrics that are too large for it."""
        self.status = msgspec.structs.replace(status, serial=status.serial + 1, sent_at=now)
        self._effects += [s.ToCoordinator(listener, self.status) for listener in listeners]
        if self.leader is not None and self.leader in listeners:
            self._leaders_status = self.status
            for metrics in running.take_large_metrics(now) if running else ():
                self._effects.append(s.ToCoordinator(self.leader, m.LargeMetrics(status.agent, status.joined, metrics)))
