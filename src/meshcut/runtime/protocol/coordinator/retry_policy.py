"""Decides whether a run should try again after a failure, or has met a fault that will not go away."""

from meshcut.runtime.protocol.messages import Cause, Fault

ALLOWED = {
    Cause.DAMAGE: 1,
    Cause.DATA: 1,
    Cause.DIVERGENCE: 3,
    Cause.ERROR: 3,
    Cause.STORAGE: 3,
    Cause.DEADLINE: 3,
    Cause.CRASH: 10,
    Cause.HANG: 10,
}
"""For each cause, the number of failures without progress in between that ends the run."""

OUTAGE_S = 600.0
"""Networks and machines get repaired, so any other cause ends the run only after this long and OUTAGE_TRIES failures.
"""
OUTAGE_TRIES = 10
STORAGE_BACKOFF_S = 3.0
MAX_BACKOFF_S = 5.0

ADVICE = {
    Cause.DIVERGENCE: "Look for a step that is not a pure function of its inputs, and for a failing processor.",
    Cause.ERROR: "Fix the job, and run the same command again to resume.",
    Cause.STORAGE: "Make room on the disk, and run the same command again to resume.",
    Cause.DEADLINE: "If steps are meant to take this long, raise --step-deadline.",
    Cause.CRASH: "Look for the worker's last output above, and for the out-of-memory killer in the system's log.",
    Cause.HANG: "Look for something in the step that sleeps or waits, for a machine that is swapping, and for devices "
    "or links that are over 25 times slower than --target says.",
}
NETWORK_ADVICE = "Check that every machine can reach every other on the workers' ports."


class RetryPolicy:
    """Counts the failures of each cause since the run last got further than ever before."""

    def __init__(self) -> None:
        self._counts: dict[Cause, int] = {}
        self._first_at = 0.0
        self._furthest = (-1, -1, 0)

    @property
    def keeps_failing(self) -> bool:
        """Whether the run has failed three times or more since the last progress."""
        return sum(self._counts.values()) >= 3

    def count(self, cause: Cause) -> int:
        """Returns the number of failures with this cause since the last progress."""
        return self._counts.get(cause, 0)

    def backoff_s(self, cause: Cause) -> float:
        """Returns how long to wait before the next try. Waiting helps only if someone has to free a disk or repair a
        network.
        """
        if cause is Cause.STORAGE:
            return STORAGE_BACKOFF_S
        return 0.0 if cause in ALLOWED else min(max(0.5 * (self.count(cause) - 2), 0.0), MAX_BACKOFF_S)

    def progress(self, committed: int, finished: int, call: int = 0) -> None:
        """Resets the counts if the run has committed or finished a step, or begun a call, that it had never reached.
        Replay does not count.
        """
        furthest = (max(committed, self._furthest[0]), max(finished, self._furthest[1]), max(call, self._furthest[2]))
        if furthest != self._furthest:
            self._furthest = furthest
            self._counts.clear()

    def add(self, now: float, fault: Fault, step: int) -> str | None:
        """Counts a failure. Returns the message with which the run should end, or None if it should try again."""
        if not self._counts or fault.awaits_shards:
            self._first_at = now
        count = self._counts[fault.cause] = self.count(fault.cause) + 1
        if fault.cause in ALLOWED:
            hopeless = count >= ALLOWED[fault.cause]
        else:
            hopeless = count >= OUTAGE_TRIES and now - self._first_at >= OUTAGE_S
        if not hopeless:
            return None
        if count == 1:
            return fault.reason
        advice = ADVICE.get(fault.cause, NETWORK_ADVICE)
        return (
            f"The run failed {count} times without getting any further, last at step {step}:\n{fault.reason}\n{advice}"
        )
