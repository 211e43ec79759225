"""The choices that a run remembers in its commit log, where every command and every leader finds them."""

from collections.abc import Mapping
from typing import Any, Literal

import msgspec

from meshcut.commits import Run
from meshcut.commits.log.retention import OLDER_COMMITS, RECENT_COMMITS
from meshcut.commits.records import Bar
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, STEP_DEADLINE_S, Timing
from meshcut.runtime.protocol.plans import SHRINK_AFTER_S
from meshcut.runtime.protocol.repeats import DEFAULT_SHARE


class Policy(msgspec.Struct, frozen=True):
    """The remembered choices, with their defaults. `Training` and `Cluster` describe each field."""

    commit_every: int | None = None
    keep: int | Literal["auto"] | None = "auto"
    keep_every: int | None = None
    eval_every: int | None = None
    on_nan: str = "stop"
    step_deadline_s: float = STEP_DEADLINE_S
    stall_limit_s: float = STALL_LIMIT_S
    longest_operation_s: float = Timing().deadlock_s
    copies: int = 2
    survive: int = 1
    audit: float = DEFAULT_SHARE
    min_workers: int | None = None
    shrink_after_s: float = SHRINK_AFTER_S
    lifted_bars: tuple[Bar, ...] = ()
    """The bars that `--readmit` has lifted. Each names its generation, so a later bar on that machine still holds."""

    @staticmethod
    def of(run: Run | None) -> "Policy":
        """Returns the policy in a run's record, or the defaults if there is no run yet."""
        return msgspec.convert(run.invocation.policy, Policy) if run else Policy()

    def choosing(self, given: Mapping[str, Any]) -> "Policy":
        """Returns the policy with a command's choices. A new `survive` brings the copies that it needs, by default."""
        survive, implied = given.get("survive", self.survive), {}
        if survive != self.survive:
            implied["copies"] = max(self.copies, survive + 1) if survive else 1
        return msgspec.structs.replace(self, **implied | dict(given))

    @property
    def kept_commits(self) -> tuple[int | None, int]:
        """How many recent commits the run keeps, with None for all, and how many older ones."""
        return (RECENT_COMMITS, OLDER_COMMITS) if self.keep == "auto" else (self.keep, 0)

    @property
    def fewest_kept(self) -> int | None:
        """How many recent commits stay even if no save fits beside them, with None for all."""
        return 1 if self.keep == "auto" else self.keep

    def describe(self, field: str) -> str:
        """Returns a field as the flag that would set it, such as "--keep 0"."""
        value = getattr(self, field)
        shown = {"commit_every": "auto", "keep": 0}.get(field, "never") if value is None else value
        return f"--{field.removesuffix('_s').replace('_', '-')} {shown}"
