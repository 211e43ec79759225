"""What the leader's policies can decide, each with its reason. Only machine.py changes the phase or sends messages."""

import enum
from typing import NamedTuple

from meshcut.runtime.protocol.messages import Fault


class Tell(enum.Enum):
    """These machines must hear of a change now, and not with their next lease."""

    WORKING = enum.auto()
    ALL = enum.auto()


class Reassign(NamedTuple):
    """A machine has lost its ranks, and others are to have them."""


class Abort(NamedTuple):
    """The running generation ends."""

    fault: Fault


class StepDown(NamedTuple):
    """This coordinator gives way to a standby."""

    reason: str


class EndAfter(NamedTuple):
    """This step becomes the run's last."""

    step: int


class End(NamedTuple):
    """The run ends, on every machine."""

    error: str | None


Decision = Tell | Reassign | Abort | StepDown | EndAfter | End
