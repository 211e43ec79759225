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

from meshcut.runtime.protocol.messages import NanChanges


def add_changes(changes: Iterable[NanChanges]) -> NanChanges:
    """Sums the changes of several workers or machines, leaf by leaf."""
    total: Counter[str] = Counter()
    for change in changes:
        total.update(change)
    return dict(total)


class NanTracker:
    """Follows the whole state's NaNs through one generation."""

    def __init__(self) -> None:
        self._excess: dict[str, int] = {}
        """For each leaf, how many more NaNs it has now than the fewest that it has had."""

    def gaining_leaves(self, changes: NanChanges) -> list[str]:
        """Takes the next step's changes, and returns the sorted names of the leaves that gained a NaN in it."""
        gaining = sorted(leaf for leaf, change in changes.items() if change > 0 and not self._excess.get(leaf))
        for leaf, change in changes.items():
            self._excess[leaf] = max(self._excess.get(leaf, 0) + change, 0)
        return gaining


def explain_stop(step: int, leaf: str, committed: int | None) -> str:
    """Returns the message with which `--on-nan stop` ends a run."""
    kept = "No step was committed before it." if committed is None else f"Step {committed} is committed, and is kept."
    return (
        f'The state gained a NaN at step {step}, in the leaf "{leaf}". {kept}\n'
        "Fix the step or the data, and run the command again to resume. If the NaN is meant, add --on-nan continue."
    )
