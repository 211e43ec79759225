"""Records in the log that a run was stopped or has failed, for a standby that is cut off or still starting."""

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.messages import Outcome

PATIENCE_S = 3.0
"""The log may be the very reason why the run has ended."""


class Ending:
    """A leader's last request to the log. The agents have been told already."""

    def __init__(self, now: float, outcome: Outcome, log_queue: LogWriteQueue) -> None:
        self.outcome = outcome
        self._log_queue, self._deadline, self._has_asked = log_queue, now + PATIENCE_S, False
        log_queue.give_up()

    def is_over(self, now: float, event: object) -> bool:
        """Takes an event, and returns whether the coordinator may now exit."""
        if isinstance(event, s.LogFailed | s.CopiesUnconfirmed):
            self._log_queue.failed(now)
        elif isinstance(event, s.LogAnswer):
            self._log_queue.answered()
        if self._log_queue.idle and not self._has_asked:
            self._has_asked = True
            self._log_queue.ask(s.RecordEnd(self.outcome))
        self._log_queue.send(now)
        return self._log_queue.idle or now >= self._deadline
