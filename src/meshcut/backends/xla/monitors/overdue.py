"""Infers that a call on an accelerator is stalled, from how long the same function has taken before.

Nothing on the host shows whether an accelerator is making progress. A kernel that waits in a collective spins, the
host's threads are idle either way, and the bytes bypass the kernel's sockets. But a step does the same work every time.
So a call counts as stalled for as long as it is overdue, and the coordinator declares a deadlock once every worker's
call has been overdue for `Timing.deadlock_s`.

The inference is wrong for a step whose loops sometimes run far longer. That costs a replay and not the run, because the
coordinator waits four times as long each time that the same step is aborted.
"""

from collections import defaultdict, deque
from typing import NamedTuple

REMEMBERED_CALLS = 20
SLACK = 1.25
"""A call is overdue after this many times the longest of the function's remembered calls."""
FIRST_CALL_S = 300.0
"""A function's first call is overdue only after this long. It sets up NCCL's connections, so it is not remembered."""


class Call(NamedTuple):
    """One piece of work on the device."""

    number: int
    function: str


class OverdueCalls:
    """Learns how long each function takes, and measures by how much a call has overrun that."""

    def __init__(self) -> None:
        self._durations_s: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=REMEMBERED_CALLS))
        self._called: set[str] = set()
        self._sampled: Call | None = None
        self._running_s = 0.0

    def finished(self, call: Call, duration_s: float) -> None:
        """Notes how long a call took."""
        if call.function in self._called:
            self._durations_s[call.function].append(duration_s)
        self._called.add(call.function)

    def stalled_s(self, elapsed_s: float, call: Call | None) -> float:
        """Takes a sample, `elapsed_s` after the last, and returns for how long the running call has been overdue."""
        self._running_s = self._running_s + elapsed_s if call and call == self._sampled else 0.0
        self._sampled = call
        if call is None:
            return 0.0
        durations_s = list(self._durations_s[call.function])
        return max(self._running_s - (SLACK * max(durations_s) if durations_s else FIRST_CALL_S), 0.0)

    def sent_bytes(self) -> int:
        """Returns 0, because the host cannot see what an accelerator sends."""
        return 0
