"""The choices that a run remembers in its commit log, where every command and every leader finds them."""

import msgspec

from meshcut.checkpoint import Run
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, STEP_DEADLINE_S, Timing


class Policy(msgspec.Struct, frozen=True):
    """The remembered choices, with their defaults. `Training` and `Cluster` describe each field."""

    commit_every: int | None = None
    keep: int | None = 2
    eval_every: int | None = None
    on_nan: str = "stop"
    step_deadline_s: float = STEP_DEADLINE_S
    stall_limit_s: float = STALL_LIMIT_S
    longest_operation_s: float = Timing().deadlock_s
    copies: int = 2

    @staticmethod
    def of(run: Run | None) -> "Policy":
        """Returns the policy in a run's record, or the defaults if there is no run yet."""
        return msgspec.convert(run.invocation.policy, Policy) if run else Policy()

    def describe(self, field: str) -> str:
        """Returns a field as the flag that would set it, such as "--keep 0"."""
        value = getattr(self, field)
        shown = {"commit_every": "auto", "keep": 0, "eval_every": "never"}.get(field) if value is None else value
        return f"--{field.removesuffix('_s').replace('_', '-')} {shown}"
