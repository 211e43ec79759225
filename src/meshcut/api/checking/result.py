"""The result of a check: a verdict on every leaf, and a summary of them."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass
from typing import Any

from meshcut.api.checking.comparison import Comparison
from meshcut.backends.executable import Bundle


@dataclass(frozen=True, repr=False)
class CheckResult:
    """What `meshcut.check` found. It is true if the check passed, and printing it gives a summary."""

    bundle: Bundle
    """The compiled job that was checked."""
    comparisons: list[Comparison]
    """One comparison for each leaf of the state and each metric, after each call."""
    warnings: Sequence[str] = ()
    """What passes at this size, but will be refused at a larger one."""

    @property
    def failures(self) -> list[Comparison]:
        """The comparisons that did not pass."""
        return [comparison for comparison in self.comparisons if not comparison.passed]

    @property
    def passed(self) -> bool:
        """Whether every leaf agrees with one device."""
        return not self.failures

    def __bool__(self) -> bool:
        return self.passed

    def __repr__(self) -> str:
        total, mesh = len(self.comparisons), self.bundle.mesh
        lines = [f"Passed: on {mesh}, all {total} comparisons agree with one device."]
        if not self.passed:
            lines = [
                f"Failed: on {mesh}, {len(self.failures)} of {total} comparisons disagree with one device.",
                "docs/tolerances.md says what is allowed, and how to find the cause.",
            ]
        return "\n".join([*lines, *self._notes(), *(f"Warning: {each}" for each in self.warnings)])

    def _notes(self) -> Iterator[str]:
        """Yields a sentence for each thing that makes the verdict weaker than it sounds."""
        passed = [each for each in self.comparisons if each.passed]
        if noisy := [each for each in passed if each.noise and not each.inconclusive]:
            yield f"Note: {_name_leaves(noisy)} missed the tolerance, but rounding alone moves them about as far."
        judged = {each.leaf for each in self.comparisons if each.stage != "init" and not each.inconclusive}
        if inconclusive := [each for each in passed if each.inconclusive and each.leaf not in judged]:
            yield f"Note: {_name_leaves(inconclusive)} changed only by rounding, so a fault would not be seen."
        if non_finite := next((each for each in self.comparisons if each.not_finite), None):
            yield f'Note: "{non_finite.leaf}" holds NaN or infinity after {non_finite.stage}, on one device too.'

    @property
    def figures(self) -> dict[str, Any]:
        """The object that `--json` prints. JSON has no infinity, so an infinite error is null."""
        leaves = [
            asdict(each)
            | {"error": each.error if math.isfinite(each.error) else None}
            | {"allowed": each.allowed, "passed": each.passed}
            for each in self.comparisons
        ]
        return self.bundle.figures | {"passed": self.passed, "leaves": leaves, "warnings": list(self.warnings)}


def _name_leaves(comparisons: list[Comparison]) -> str:
    first, *others = dict.fromkeys(each.leaf for each in comparisons)
    return f'"{first}"' + (f" and {len(others)} more" if others else "")
