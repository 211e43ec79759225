"""Tells a long operation on an accelerator from a hang. The module cannot report from inside either.

So once its reports have stood still for a while, the driver is asked whether the device is at work. Each yes counts as
one more report. A driver that says no, fails or never answers leaves the call stalled.
"""

from collections.abc import Callable
from concurrent.futures import Future

from meshcut.system.threads import in_background

ASK_AFTER_S = 2.0
"""A driver's figure can be this old. An earlier answer could be about the work before a hang, and put off its abort."""


class LongOperations:
    """Counts how often a device that made no report was found at work."""

    def __init__(self, is_at_work: Callable[[], bool]) -> None:
        self._is_at_work = is_at_work
        self._answer: Future[bool] | None = None
        self._count = 0

    def ask_if_due(self, stalled_s: float) -> None:
        """Asks on another thread, because a driver can hang along with its device."""
        if stalled_s >= ASK_AFTER_S and self._answer is None:
            self._answer = in_background(self._is_at_work, "mc-driver")

    def times_at_work(self) -> int:
        """Returns the count so far. It never waits."""
        if self._answer and self._answer.done():
            self._count += not self._answer.exception() and self._answer.result()
            self._answer = None
        return self._count
