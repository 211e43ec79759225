"""Decides, from the workers' counts, at which steps the state gains a NaN.

After each step a worker reports how the number of NaNs in its share of each leaf has changed. Every element is in
exactly one worker's share, so the sum over all workers is the same on any mesh. Counting changes, and not NaNs, lets
a job use NaN as a placeholder:

    step               0     1     2     3     4     5     6
    NaNs in the leaf   8     7     6     9    40     0     2
    reported                             yes               yes

The NaNs that `init` made are not reported, and neither are those that spread through the leaf after the first.
"""

from collections import Counter
from collections.abc import Iterable

from meshcut.commits.records import NanCounts
from meshcut.runtime.protocol.messages import NanChanges


def add_changes(changes: Iterable[NanChanges]) -> NanChanges:
    """Sums the changes of several workers or machines, leaf by leaf."""
    total: Counter[str] = Counter()
    for change in changes:
        total.update(change)
    return dict(total)


class NanTracker:
    """Follows the whole state's NaNs through one generation, which begins at `step` with this `excess`.

    A leaf's excess is how many more NaNs it has than the fewest that it has had. Each commit records it.
    """

    def __init__(self, step: int, excess: NanCounts) -> None:
        self._history = {step: excess}
        """The excess after each step that changed it, oldest first."""

    def gaining_leaves(self, step: int, changes: NanChanges) -> list[str]:
        """Takes the next step's changes, and returns the sorted names of the leaves that gained a NaN in it."""
        if not changes:
            return []
        before = dict(self.excess_after(step))
        self._history[step] = tuple(
            sorted((leaf, count) for leaf, count in add_changes([before, changes]).items() if count > 0)
        )
        return sorted(leaf for leaf, change in changes.items() if change > 0 and leaf not in before)

    def excess_after(self, step: int) -> NanCounts:
        """Returns the excess in the state of a step, which must not have been forgotten."""
        return next(excess for changed_at, excess in reversed(self._history.items()) if changed_at <= step)

    def forget_before(self, step: int) -> None:
        """Drops what is known of earlier steps."""
        later = {changed_at: excess for changed_at, excess in self._history.items() if changed_at > step}
        self._history = {step: self.excess_after(step), **later}


def find_failed_check(changes: NanChanges) -> str | None:
    """Returns an error that eager PyTorch would have raised. Each has a leaf, named by a sentence, which turns NaN."""
    failed = (leaf for leaf, change in changes.items() if change > 0 and leaf.startswith("checks/") and " " in leaf)
    return min((leaf.removeprefix("checks/") for leaf in failed), default=None)


def explain_stop(step: int, leaf: str, committed: int | None) -> str:
    """Returns the message with which `--on-nan stop` ends a run."""
    kept = "No step was committed before it." if committed is None else f"Step {committed} is committed, and is kept."
    return (
        f'The state gained a NaN at step {step}, in the leaf "{leaf}". {kept}\n'
        "To find the line that made it, run `meshcut replay JOB --run-dir DIR` with this job and this directory.\n"
        "Fix the step or the data, and run the command again to resume. If the NaN is meant, add --on-nan continue."
    )
