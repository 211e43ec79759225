"""The result of a check: a verdict on every leaf, and a summary of them."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import Any

from meshcut.api.checking.comparison import Comparison
from meshcut.backends.executable import Bundle


@dataclass(frozen=True)
class ForcedRun:
    """A repetition of the last step, with rewrites that the job could get at a larger size."""

    kinds: Sequence[str]
    """The kinds of rewrite that were forced, such as "recomputation"."""
    rewrites: Sequence[str]
    """What each rewrite of the plan does, as `meshcut plan` would say it."""
    comparisons: list[Comparison]

    @property
    def passed(self) -> bool:
        return all(each.passed for each in self.comparisons)


@dataclass(frozen=True, repr=False)
class CheckResult:
    """What `meshcut.check` found. It is true if the check passed, and printing it gives a summary."""

    bundle: Bundle
    """The compiled job that was checked."""
    comparisons: list[Comparison]
    """One comparison for each leaf of the state and each metric, after each call."""
    warnings: Sequence[str] = ()
    """What passes at this size, but will be refused at a larger one."""
    forced: Sequence[ForcedRun] = ()
    not_covered: Mapping[str, str] = field(default_factory=dict)
    """The reason why each other kind of rewrite could not be forced."""

    @property
    def covered(self) -> list[str]:
        """The kinds of rewrite that were forced."""
        return list(dict.fromkeys(kind for run in self.forced for kind in run.kinds))

    @property
    def all_comparisons(self) -> list[Comparison]:
        """The comparisons of the job's own plan, and then those with forced rewrites."""
        return [*self.comparisons, *(each for run in self.forced for each in run.comparisons)]

    @property
    def failures(self) -> list[Comparison]:
        """The comparisons that did not pass."""
        return [comparison for comparison in self.all_comparisons if not comparison.passed]

    @property
    def passed(self) -> bool:
        """Whether every leaf agrees with one device."""
        return not self.failures

    def __bool__(self) -> bool:
        return self.passed

    def __repr__(self) -> str:
        total, mesh = len(self.all_comparisons), self.bundle.mesh
        originals = dict.fromkeys(each.stage.partition(" against ")[2] for each in self.comparisons)
        references = ["one device", *filter(None, originals)]
        either = " or ".join(references)
        lines = [f"Passed: on {mesh}, all {total} comparisons agree with {' and '.join(references)}."]
        if not self.passed:
            lines = [
                f"Failed: on {mesh}, {len(self.failures)} of {total} comparisons disagree with {either}.",
                "docs/tolerances.md says what is allowed, and how to find the cause.",
            ]
        return "\n".join([*lines, *self._coverage(), *self._notes(), *(f"Warning: {each}" for each in self.warnings)])

    def _coverage(self) -> Iterator[str]:
        """Yields sentences that say which rewrites were tested, and why the others were not."""
        if self.covered:
            yield f"Also covered, as a larger size may need them: {', '.join(self.covered)}."
        for run in self.forced:
            if not run.passed:
                yield f"It disagrees only once it is made to {'; '.join(run.rewrites)}. --as-written forbids that."
        for reason in dict.fromkeys(self.not_covered.values()):
            kinds = (kind for kind, its_reason in self.not_covered.items() if its_reason == reason)
            yield f"Not covered: {', '.join(kinds)}, because {reason}."

    def _notes(self) -> Iterator[str]:
        """Yields a sentence for each thing that makes the verdict weaker than it sounds."""
        passed = [each for each in self.comparisons if each.passed]
        if noisy := [each for each in passed if each.noise and not each.inconclusive]:
            yield f"Note: {_name_leaves(noisy)} missed the tolerance, but rounding alone moves them about as far."
        judged = {each.leaf for each in self.comparisons if not each.stage.startswith("init") and not each.inconclusive}
        if inconclusive := [each for each in passed if each.inconclusive and each.leaf not in judged]:
            yield f"Note: {_name_leaves(inconclusive)} changed only by rounding, so a fault would not be seen."
        if non_finite := next((each for each in self.comparisons if each.not_finite), None):
            yield f'Note: "{non_finite.leaf}" holds NaN or infinity after {non_finite.stage}, on one device too.'

    @property
    def figures(self) -> dict[str, Any]:
        """The object that `--json` prints. JSON has no infinity, so an infinite error is null."""
        forced = [
            {"kinds": run.kinds, "rewrites": run.rewrites, "passed": run.passed, "leaves": _leaves(run.comparisons)}
            for run in self.forced
        ]
        return self.bundle.figures | {
            "passed": self.passed,
            "leaves": _leaves(self.comparisons),
            "warnings": list(self.warnings),
            "covered": self.covered,
            "not_covered": dict(self.not_covered),
            "forced": forced,
        }


def _leaves(comparisons: list[Comparison]) -> list[dict[str, Any]]:
    return [
        asdict(each)
        | {"error": each.error if math.isfinite(each.error) else None}
        | {"allowed": each.allowed, "passed": each.passed}
        for each in comparisons
    ]


def _name_leaves(comparisons: list[Comparison]) -> str:
    first, *others = dict.fromkeys(each.leaf for each in comparisons)
    return f'"{first}"' + (f" and {len(others)} more" if others else "")
