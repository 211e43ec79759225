"""The result that `train` returns and `meshcut train --json` prints, and the exit code of a stop."""

import re
from collections import Counter
from dataclasses import dataclass

from meshcut.errors import MeshcutError


@dataclass(frozen=True)
class TrainResult:
    """The figures of a run that finished or was stopped. docs/commands.md defines each one.

    Byte figures are for one step on the worst device. A measured figure is None if too few steps were run.
    """

    fits: bool
    mesh: dict[str, int]
    plan_hash: str
    peak_bytes: int
    process_bytes: int
    sent_bytes: int
    machine_sent_bytes: int
    collectives: int
    predicted_step_s: float | None
    rewrites: tuple[str, ...]
    committed_step: int | None
    state_digest: str | None
    metrics: dict[str, object] | None
    """The metrics of the last step that this command ran."""
    first_step_s: float | None
    median_step_s: float | None
    worst_step_s: float | None
    measured_sent_bytes: int | None
    measured_process_bytes: int | None
    failures: int
    """How many times the run had to recover."""
    stopped_by: int | None
    """The signal that ended the run early, if one did."""
    evaluation: dict[str, object] | None = None
    """The metrics of the last evaluation that this command ran."""
    slot_bytes: int = 0


class UnsavedSteps(MeshcutError):
    """A stop or a hand-over has ended without a commit of a step that had been reported."""


def exit_code_of_stop(signal_number: int, reported: int, committed: int | None) -> int:
    """Returns the exit code of a command that a signal has ended, or raises UnsavedSteps, whose code is 1.

    Every launcher and every hand-over asks this. `reported` is the furthest step that any leader has reported, however
    far the run has gone back since, and `committed` is the step of the log's latest commit.
    """
    if reported > (committed or 0):
        raise UnsavedSteps(
            f"The run has stopped, but its last steps could not be saved: it had reached step {reported}, and no step "
            f"after {committed or 0} is committed. The output above says why. Run the same command to repeat them."
        )
    return 128 + signal_number


def describe_result(result: TrainResult, run_dir: str, from_step: int | None) -> str:
    """Returns the sentence with which a command ends."""
    if result.committed_step is None:
        return "Stopped before any step was committed."
    digest = f", with digest {result.state_digest}" if result.state_digest else ""
    text = f"Step {result.committed_step} is committed in {run_dir}{digest}."
    if not result.stopped_by:
        return text
    text = f"Stopped. {text} Run the same command again to resume."
    return text if from_step is None or result.first_step_s is None else advise_after_going_back(text)


def advise_after_going_back(message: str) -> str:
    """Corrects a message's advice to repeat the command, which would go back again and give up the new commits."""
    return re.sub(r"the (same )?command again", "the command again without --from-step", message)


class StepTimes:
    """Statistics of the times between step ends.

    It keeps a histogram of times rounded to four digits, so that it stays small however long the run is.
    """

    def __init__(self, started_at: float) -> None:
        self.first_s: float | None = None
        """The time from the command's start to the end of its first step."""
        self._previous_at = started_at
        self._histogram: Counter[float] = Counter()

    def add(self, ended_at: float) -> None:
        """Counts a step that ended at this time."""
        took_s, self._previous_at = ended_at - self._previous_at, ended_at
        if self.first_s is None:
            self.first_s = took_s
        else:
            self._histogram[float(f"{took_s:.4g}")] += 1

    @property
    def median_s(self) -> float | None:
        """The median time of the steps after the first."""
        count = self._histogram.total()
        return (self._nth_shortest_s((count - 1) // 2) + self._nth_shortest_s(count // 2)) / 2 if count else None

    @property
    def worst_s(self) -> float | None:
        """The longest time of any step after the first."""
        return max(self._histogram, default=None)

    def _nth_shortest_s(self, position: int) -> float:
        for took_s, count in sorted(self._histogram.items()):
            position -= count
            if position < 0:
                return took_s
        raise IndexError(position)
