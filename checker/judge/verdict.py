"""What the judge finds."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Violation:
    promise: str
    """A heading of docs/promises.md."""
    time: float
    detail: str


@dataclass
class Verdict:
    violations: list[Violation] = field(default_factory=list)
    checked: Counter[str] = field(default_factory=Counter)
    """How many observations were held against each promise. A promise with none was not tested."""
    unchecked: Counter[str] = field(default_factory=Counter)
    """Observations that the record gives no way to judge."""
    faults: Counter[str] = field(default_factory=Counter)
    abort_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    """By kind: from each fault to the last running worker's report."""

    def require(self, holds: bool, promise: str, time: float, detail: str) -> None:
        self.checked[promise] += 1
        if not holds:
            self.violations.append(Violation(promise, time, detail))

    def add(self, other: "Verdict") -> None:
        self.violations += other.violations
        self.checked += other.checked
        self.unchecked += other.unchecked
        self.faults += other.faults
        for kind, times in other.abort_s.items():
            self.abort_s[kind] += times
