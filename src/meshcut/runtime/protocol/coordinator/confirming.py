"""Has the workers confirm that the latest commit is whole, before they give up their state or a caller relies on it.

A commit is seen whole as it is written. But its files may be lost while the workers wait, and no step can be committed
twice. So whoever comes later casts doubt on it. Each worker then checks its files, and writes a reserve in place of one
that is lost (see commits/shards/confirmation.py). That takes no step and no batch.
"""

from meshcut.runtime.protocol.coordinator.pacing import MAX_TRIES_OF_A_SAVE, RETRY_SAVE_AFTER_S, StepWindow
from meshcut.runtime.protocol.events import LogState
from meshcut.runtime.protocol.messages import Confirm, Status


class Confirming:
    """What one generation's leader knows of the files of its latest commit."""

    def __init__(self, window: StepWindow, machines: int) -> None:
        self.error = ""
        """Why the last try has failed."""
        self._window, self._machines = window, machines
        self._latest: LogState | None = None
        self._request: Confirm | None = None
        self._answers: dict[str, str] = {}
        self._is_in_doubt = self._lacks_reserves = self._awaits_restore = False
        self._restored: set[str] = set()
        self._serial = self._failures = 0
        self._retry_at = float("-inf")

    @property
    def request(self) -> Confirm | None:
        """What the workers have yet to answer."""
        return self._request if self._is_possible else None

    @property
    def is_answered(self) -> bool:
        """Whether every machine has answered the request, which is then to be judged."""
        return self._request is not None and len(self._answers) == self._machines

    @property
    def has_given_up(self) -> bool:
        """Whether it has failed so often that those who cannot wait should not."""
        return self._failures >= MAX_TRIES_OF_A_SAVE

    @property
    def _is_possible(self) -> bool:
        """Whether the workers' state is the latest commit's. Those who are still restoring it have none to lose."""
        has_state = self._awaits_restore or len(self._restored) == self._machines
        return has_state and self._latest is not None and self._latest.step == self._window.run_until

    def allows(self, restarts: bool) -> bool:
        """Returns whether the workers can do no more for the commit. `restarts` says that others will go on from it."""
        return not (self._is_possible and (self._is_in_doubt or (restarts and self._lacks_reserves)))

    def committed(self, log: LogState, has_copies: bool) -> None:
        """Takes a commit that has just been written, or that the workers are about to read."""
        self._latest, self._lacks_reserves = log, bool(log.retained.latest_bases) and not has_copies
        self.waive()

    def doubt(self, awaits_restore: bool = False) -> None:
        """Asks for a look at the files that begins after now."""
        self._is_in_doubt, self._request, self._failures = True, None, 0
        self._awaits_restore |= awaits_restore

    def waive(self) -> None:
        """Does without that look."""
        self._is_in_doubt, self._request, self._failures = False, None, 0

    def hear(self, status: Status, first_step: int) -> bool:
        """Takes a status, and returns whether every machine has now answered."""
        if status.finished > first_step or (status.stall and status.stall.is_idle):
            self._restored.add(status.agent)
        if self._request and status.confirmed and status.confirmed[0] == self._request.serial:
            self._answers[status.agent] = status.confirmed[1]
        return self.is_answered

    def judge(self, now: float) -> str:
        """Ends a request that every machine has answered, and returns its error if it has failed."""
        request = self._request
        assert request
        self._request, self.error = None, next(filter(None, self._answers.values()), "")
        if self.error:
            self._is_in_doubt, self._failures, self._retry_at = True, self._failures + 1, now + RETRY_SAVE_AFTER_S
        else:
            self._lacks_reserves &= not request.restarts
            self.waive()
        return self.error

    def ask(self, now: float, restarts: bool) -> bool:
        """Makes a request if one is due, and returns whether it did."""
        if self._request or self.allows(restarts) or now < self._retry_at or not self._latest:
            return False
        self._serial, self._answers, digest = self._serial + 1, {}, self._latest.digest or ""
        self._request = Confirm(self._serial, self._window.run_until, digest, restarts and self._lacks_reserves)
        return True
