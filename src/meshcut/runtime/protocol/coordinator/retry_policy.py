"""Tells bad luck, which is worth another try, from a fault that will never go away."""

from meshcut.runtime.protocol.messages import Cause, Fault

ALLOWED = {
    Cause.DAMAGE: 1,
    Cause.DIVERGENCE: 3,
    Cause.ERROR: 3,
    Cause.STORAGE: 3,
    Cause.DEADLINE: 3,
    Cause.CRASH: 10,
    Cause.HANG: 10,
}
"""Failures of one cause, with no progress in between, that end the run."""

OUTAGE_S = 600.0
"""Networks and machines get repaired, so their faults are also waited out for this long."""
OUTAGE_TRIES = 10
STORAGE_BACKOFF_S = 3.0
MAX_BACKOFF_S = 5.0

ADVICE = {
    Cause.DIVERGENCE: "Look for a step that is not a pure function of its inputs, and for a failing processor.",
    Cause.ERROR: "Fix the job, and run the same command again to resume.",
    Cause.STORAGE: "Make room on the disk, and run the same command again to resume.",
    Cause.DEADLINE: "If steps are meant to take this long, raise --step-deadline.",
    Cause.CRASH: "Look for the worker's last words above, and for the out-of-memory killer in the system's log.",
    Cause.HANG: "Look for something in the step that sleeps or waits, and for a machine that is swapping.",
}
NETWORK_ADVICE = "Check that every machine can reach every other on the workers' ports."


class RetryPolicy:
    def __init__(self) -> None:
        self._counts: dict[Cause, int] = {}
        self._first_at = 0.0
        self._furthest = (-1, -1)

    def count(self, cause: Cause) -> int:
        return self._counts.get(cause, 0)

    def backoff_s(self, cause: Cause) -> float:
        """Waiting helps only where someone has to free a disk or mend a network."""
        if cause is Cause.STORAGE:
            return STORAGE_BACKOFF_S
        return 0.0 if cause in ALLOWED else min(max(0.5 * (self.count(cause) - 2), 0.0), MAX_BACKOFF_S)

    def progress(self, committed: int, finished: int) -> None:
        furthest = (max(committed, self._furthest[0]), max(finished, self._furthest[1]))
        if furthest != self._furthest:
            self._furthest = furthest
            self._counts.clear()

    def add(self, now: float, fault: Fault, step: int) -> str | None:
        """The diagnosis, if the run should end."""
        if not self._counts:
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
