"""Decides what follows a bad step: one in which the state gained a NaN, or a check of the user's failed.

By the time that the leader hears of it, workers have overwritten the state from before. So the first sight of a bad
step n only ends the generation. The next one replays from the latest commit, commits step n - 1, and runs step n again.
If it is bad again, it is reported and ends the run. If not, a machine computed it wrongly, and the run goes on.

The replay repeats no events, so the history reads as if the run had known when to commit.
"""

from typing import NamedTuple

from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.decisions import Abort, Decision, End
from meshcut.runtime.protocol.coordinator.pacing import StepWindow
from meshcut.runtime.protocol.messages import Cause, Fault

LEAST_PATIENCE_S = 2.0
"""Workers get this long, and twice their usual time, to finish the granted steps. On NaNs a loop may never end."""


class BadStep(NamedTuple):
    """The step with which a generation ends. Nothing later is reported or committed."""

    step: int
    error: str | None
    """The message with which the run ends, or None if the step is to be run again. An inspection's is ""."""
    seen_at: float

    def decide(self, now: float, window: StepWindow, step_s: float) -> Decision | None:
        """Returns what to do, once the earlier saves have settled. Idle workers end a generation with no abort."""
        if self.error is not None:
            return End(self.error or None)
        patience_s = LEAST_PATIENCE_S + 2 * step_s * (window.run_until - self.step)
        if window.finished < window.run_until and now - self.seen_at < patience_s:
            return None
        return Abort(Fault(Cause.MOVE, f"step {self.step} is run again, after a commit of the step before"))


class Doubts:
    """The steps that have been bad once, and have not yet been run again."""

    def __init__(self) -> None:
        self.steps: set[int] = set()
        self._replay = (0, 0)
        """The generation that replays up to the latest of them, and that step."""

    def is_first_sight(self, generation: int, step: int, is_bad: bool) -> bool:
        """Takes a finished step, and returns whether it is bad and has to be run again."""
        if not is_bad:
            self.steps.discard(step)
        elif step not in self.steps:
            self.steps.add(step)
            self._replay = generation + 1, step
            return True
        return False

    def last_reported(self, config: CoordinatorConfig) -> int:
        """Returns the step up to which a stop has to replay, or 0. A caller gives its own orders for that."""
        return 0 if config.has_caller else min(min(self.steps, default=1) - 1, config.last_step)

    def explain_early_stop(self, config: CoordinatorConfig, committed: int) -> str | None:
        """Returns the error of a stop that has not got as far as that."""
        if committed >= (step := self.last_reported(config)):
            return None
        return (
            f"Could not commit step {step} before stopping. It had to be run again because step {step + 1} went wrong, "
            "and its machines or its batches did not come. Run the same command again to resume."
        )

    def is_replayed(self, generation: int, step: int) -> bool:
        """Returns whether a step is reached again only for the sake of a later one."""
        return generation == self._replay[0] and step < self._replay[1]


def explain_failed_check(step: int, text: str) -> str:
    """Returns the message with which a failed check ends a run."""
    return (
        f"A check failed at step {step}: {text}\n"
        "That step is not committed. Fix the step or the data, and run the command again to resume."
    )
