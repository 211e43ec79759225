"""Reads what a run has recorded of its steps, and compares a replay with that."""

from collections.abc import Iterable
from typing import Any

from meshcut.commits import Commit, Reader
from meshcut.errors import BadInput
from meshcut.runtime.history.events import Event
from meshcut.weights.selection import Selection

OTHER_PLAN_TOLERANCE = 0.05
"""By how much of its largest value in the run a metric may differ under another plan, which rounds differently."""


class Record:
    """The events of the steps that count. A step that is run again replaces itself and all later ones."""

    def __init__(self, events: Iterable[Event]) -> None:
        self.metrics: dict[int, dict[str, Any]] = {}
        self.digests: dict[int, str] = {}
        self.nans: dict[int, str] = {}
        """The leaf that gained a NaN in each step in which one did."""
        self.failed_check: tuple[int, str] | None = None
        """The step and the text of a check that has ended the run, unless it has taken a step since."""
        self._largest: dict[str, float] = {}
        for event in events:
            match event["event"]:
                case "step":
                    self._take_step(event["step"], event["metrics"])
                case "commit":
                    self.digests[event["step"]] = event.get("digest", "")
                case "nan":
                    self.nans[event["step"]] = event["leaf"]
                case "check_failed":
                    self.failed_check = event["step"], event["text"]

    def _take_step(self, step: int, metrics: dict[str, Any]) -> None:
        for table in (self.metrics, self.digests, self.nans):
            while table and next(reversed(table)) >= step:
                table.popitem()
        self.metrics[step], self.failed_check = metrics, None

    def step_to_replay(self, commits: Iterable[Commit]) -> int:
        """Returns the first step with a NaN or a failed check that the run has not got over, or its latest commit."""
        steps = {commit.step: bool(commit.nans) for commit in commits}
        clean = max((step for step, has_nans in steps.items() if not has_nans), default=0)
        bad = [*self.nans, *(self.failed_check[:1] if self.failed_check else ())]
        if not (step := min((step for step in bad if step > clean), default=max(steps, default=0))):
            raise BadInput("The run has met no NaN, and committed no step. Name one with --step.")
        return step

    def metrics_that_turned_nan(self, step: int) -> tuple[str, ...]:
        """Returns a step's NaN metrics, any loss first. One that is so in every step is taken to be meant."""
        spoilt = [name for name, value in self.metrics.get(step, {}).items() if _has_nan(value)]
        if len(self.metrics) > 1 or step not in self.nans:
            spoilt = [name for name in spoilt if not all(_has_nan(each.get(name)) for each in self.metrics.values())]
        return tuple(sorted(spoilt, key=lambda name: "loss" not in name))

    def other_metric_in(self, replayed: "Record", is_exact: bool = True) -> tuple[int, str] | None:
        """Returns the first step in which a metric differs, and its name."""
        for step, metrics in replayed.metrics.items():
            recorded = self.metrics.get(step, {})
            for name, value in metrics.items():
                if recorded.get(name, value) != value and (is_exact or self._is_far(name, step, value)):
                    return step, name
        return None

    def _is_far(self, name: str, step: int, value: Any) -> bool:
        """Returns whether a value differs from the record by more than rounding could explain."""
        if name not in self._largest:
            self._largest[name] = max(_size(each[name]) for each in self.metrics.values() if name in each)
        return abs(_size(value) - _size(self.metrics[step][name])) > OTHER_PLAN_TOLERANCE * self._largest[name] + 1e-5


def _size(value: Any) -> float:
    """Returns the sum of the magnitudes of a metric's finite numbers."""
    if isinstance(value, list):
        return sum(map(_size, value))
    return abs(value) if isinstance(value, int | float) else 0.0


def _has_nan(value: Any) -> bool:
    return any(map(_has_nan, value)) if isinstance(value, list) else value == "nan"


def differing_leaves(one: Reader, other: Reader) -> list[str]:
    """Returns the leaves of two commits whose bits differ. It holds only a window of each at a time."""
    sides = Selection(one), Selection(other)

    def differs(leaf: Any) -> bool:
        windows = zip(*(side.windows(leaf) for side in sides), strict=True)
        return any(ours.tobytes() != theirs.tobytes() for (_, ours), (_, theirs) in windows)

    return [leaf.name for leaf in sides[0].leaves if leaf.name not in other.schema.by_name or differs(leaf)]
