"""What `meshcut eval` and `meshcut replay` ask of workers in the last step of a scratch run, and what they answer."""

from typing import Literal

import msgspec


class Inspection(msgspec.Struct, frozen=True):
    """What workers do when they come to the run's last step."""

    gate_times: int | None = None
    """They search the step for its first NaN, among this many times. With None they only evaluate the state."""
    metrics: tuple[str, ...] = ()
    """The metrics in which a NaN is searched for, if the state gains none."""
    takes_step: Literal["always", "if it has no NaN", "never"] = "never"
    """Whether the step is then run and committed."""


class FirstNan(msgspec.Struct, frozen=True):
    """The result of a search, in the terms of backends/gates.py."""

    time: int | None
    """When it was made, or None if it spreads from one that the state had before."""
    block: int | None = None
    infinity: int | None = None
    """When the infinity was made that it comes from, if it does."""
    metric: str | None = None
    """The metric that it reaches, or None for the state."""
