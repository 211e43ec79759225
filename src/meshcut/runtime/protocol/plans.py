"""Describes the plans of a run to its coordinator. Each generation runs one of them.

Most runs have one. A job whose batches change their shapes has one for each range of steps, and a run that may shrink
has more of each, for smaller meshes:

                   steps 1 to 1,000      steps 1,001 on
    data=8         the run's own plan    scheduled           certified before the run starts
    data=7         smaller               smaller             certified while it trains
    data=6         smaller               smaller

To agents, another plan is another program. So each plan gets new workers, which hold nothing of the last one.
"""

import msgspec

from meshcut.backends.executable import BOUNDS
from meshcut.commits import Schema
from meshcut.commits.course import StoredPlan

SHRINK_AFTER_S = 60.0
"""The default for how long a run waits for missing machines before it goes on without them."""


class Plan(msgspec.Struct, frozen=True):
    """One certified plan, without its code."""

    mesh: dict[str, int]
    rank_order: tuple[int, ...]
    after: int = 0
    until: int | None = None
    """It is for the steps after `after`, up to this one."""
    predicted_step_s: float = 0.0
    share: float = 0.0
    """The part of a step's work that falls to each worker, counting the padding of an uneven batch."""
    bounds: dict[str, int] = {}
    batch: dict[str, tuple[int, ...]] = {}
    """The shape of each leaf of its batches."""
    has_stages: bool = False
    stored: StoredPlan | None = None
    schema: Schema | None = None
    """These two are None for the run's own plan."""

    @property
    def workers(self) -> int:
        return len(self.rank_order)

    @property
    def name(self) -> str:
        """What tells it from the run's other plans. The run's own has none."""
        return f"{self.after}.{self.workers}.{self.stored.plan_hash[:12]}" if self.stored else ""

    def program(self, other: str) -> str:
        """Returns the id of this plan's program, given that of any other plan of the run."""
        return f"{job_of(other)}@{self.name}" if self.name else job_of(other)


def job_of(program: str | None) -> str:
    """Returns the part of a program's id that all plans of a run share."""
    return (program or "").partition("@")[0]


def plan_of(program: str | None) -> str:
    """Returns the `Plan.name` in a program's id."""
    return (program or "").partition("@")[2]


def worst(*bounds: dict[str, int]) -> dict[str, int]:
    """Returns the largest value of each figure."""
    return {name: max((each.get(name, 0) for each in bounds), default=0) for name in BOUNDS}
