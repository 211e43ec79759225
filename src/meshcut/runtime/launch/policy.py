"""The choices that a run remembers, so that a resume which leaves out a flag goes on as the run was started."""

import msgspec
from msgspec import UNSET

from meshcut import checkpoint
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, STEP_DEADLINE_S, Timing


class Policy(msgspec.Struct, frozen=True):
    """The remembered choices, with their defaults. `Training` and `Cluster` describe each field."""

    commit_every: int | None = None
    keep: int | None = 2
    eval_every: int | None = None
    on_nan: str = "stop"
    init_from: str | None = None
    step_deadline_s: float = STEP_DEADLINE_S
    stall_limit_s: float = STALL_LIMIT_S
    longest_operation_s: float = Timing().deadlock_s
    copies: int = 2

    def describe(self, field: str) -> str:
        """Returns a field as the flag that would set it, such as "--keep 0"."""
        value = getattr(self, field)
        shown = {"commit_every": "auto", "keep": 0, "eval_every": "never"}.get(field) if value is None else value
        return f"--{field.removesuffix('_s').replace('_', '-')} {shown}"


def choose_policy(training: Training, cluster: Cluster, log: checkpoint.CommitLog) -> tuple[Policy, list[str]]:
    """Returns the policy, and the flags that were left out and are taken from the run and not from the defaults."""
    asked = {field: getattr(cluster if field == "copies" else training, field) for field in Policy.__struct_fields__}
    given = {field: value for field, value in asked.items() if value is not UNSET}
    remembered, default = _remembered(log), Policy()
    inherited = [name for name in asked if name not in given and getattr(remembered, name) != getattr(default, name)]
    if not starts_afresh(training, log):  # The weights matter only until a commit has them.
        given.pop("init_from", None)
        inherited = [name for name in inherited if name != "init_from"]
    return msgspec.structs.replace(remembered, **given), [remembered.describe(field) for field in inherited]


def starts_afresh(training: Training, log: checkpoint.CommitLog) -> bool:
    """Returns whether training begins with the job's `init`, and not from a commit."""
    return log.latest is None or training.from_step == 0


def _remembered(log: checkpoint.CommitLog) -> Policy:
    if log.run and log.run.invocation:
        return msgspec.convert(log.run.invocation.policy, Policy)
    # Meshcut 0.1 recorded no policy. A run that holds more commits than the default was told to keep them.
    return Policy(keep=None) if len(log.commits) > 2 else Policy()
