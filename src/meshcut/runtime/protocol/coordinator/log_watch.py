"""Decides what a coordinator does about a commit log that fails, is slow, or may have another leader's entries."""

from collections.abc import Iterator

from meshcut.commits import LogExtent
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.decisions import Decision, End, StepDown
from meshcut.runtime.protocol.coordinator.election import LOG_HEARTBEAT_S
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Phase
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.stragglers import Stragglers
from meshcut.runtime.protocol.messages import Cause

LOG_PATIENCE_S = 60.0
"""A lone coordinator waits this long for a log that is not the run's, or whose disk has just refused the last step."""
CONFIRM_LEAD_EVERY_S = 10.0
"""A leader that waits for machines writes nothing, so it asks the log this often whether a standby has replaced it."""


class LogWatch:
    """The coordinator's policy for its log."""

    def __init__(self, now: float, log_queue: LogWriteQueue, effects: list[s.Effect]) -> None:
        self.seen = self._checked = LogExtent()
        """How far the log has come by the agents' account, and how much of that the log has been asked about."""
        self._log_queue, self._effects = log_queue, effects
        self._is_slow = False
        self._confirmed_lead_at = now

    def hear(self, extent: LogExtent) -> bool:
        """Takes an agent's account of the log, and returns whether it is news."""
        if is_news := extent.exceeds(self.seen):
            self.seen |= extent
        return is_news

    def compare(self, log: s.LogState | None) -> None:
        """Asks the log if an agent knows more of it than this leader, which is then either replaced or misled."""
        if log and self.seen.exceeds(log.retained.extent | self._checked):
            self._checked = self.seen
            self._log_queue.ask(s.CheckLog(self.seen))

    def confirm_lead(self, now: float, is_needed: bool, is_beating: bool) -> None:
        """Uses a log that has long been idle: to find out about a successor, or to show a rival that it is alive."""
        period_s, request = (LOG_HEARTBEAT_S, s.RecordHeartbeat) if is_beating else (CONFIRM_LEAD_EVERY_S, s.CheckLog)
        if not (is_needed and self._log_queue.idle):
            self._confirmed_lead_at = now
        elif now - self._confirmed_lead_at >= period_s:
            self._confirmed_lead_at = now
            self._log_queue.ask(request())

    def failed(
        self, lead: Leadership, failure: s.LogFailed, has_lost_race: bool, owes_commit: bool
    ) -> Iterator[Decision]:
        """Waits for a log that is away or full as for a machine, with no limit, unless another coordinator may do.

        A leader that is to leave and `owes_commit` keeps trying too, until storage_stalls.py has it give up.
        """
        config, last_fault = lead.config, lead.fault
        failing_s, silence_s = self._log_queue.failed(lead.now), config.timing.silence_s
        if owes_commit and not failure.is_wrong_directory:
            return
        has_refused_a_save = not config.copies and last_fault is not None and last_fault.cause is Cause.STORAGE
        is_limited = failure.is_wrong_directory or has_refused_a_save
        if _may_give_way(lead) and (has_lost_race or failing_s > 2 * silence_s):
            yield StepDown("this coordinator cannot reach the log, and another might")
        elif (is_limited and failing_s > LOG_PATIENCE_S) or (lead.is_stopping and failing_s > silence_s):
            yield End(f"Cannot write to the commit log: {failure.reason}\nRun the same command again to resume.")

    def watch(self, lead: Leadership, stragglers: Stragglers) -> Iterator[Decision]:
        """Reports a commit log that does not answer, and lets a standby try once that has lasted the stall limit."""
        config = lead.config
        waited_s = 0.0 if lead.phase is Phase.STANDBY else self._log_queue.unanswered_s(lead.now)
        reason = f"the coordinator has waited for the commit log for {waited_s:.0f} s"
        was_slow, self._is_slow = self._is_slow, waited_s >= config.timing.slow_s
        if self._is_slow and not was_slow:
            self._effects.append(s.Record("slow", {"host": config.machine, "reason": reason}))
        if self._is_slow and stragglers.is_past_limit(waited_s) and _may_give_way(lead):
            yield StepDown(reason)


def _may_give_way(lead: Leadership) -> bool:
    """A leader that was told to stop does not, since its successor would know nothing of that and train on."""
    return lead.config.num_coordinators > 1 and not (lead.is_stopping and lead.generation)
