"""What the leader's policies can decide, each with its reason. machine.py carries the decisions out."""

import enum
from typing import NamedTuple

from meshcut.runtime.protocol.events import RecordPlacement
from meshcut.runtime.protocol.messages import Fault, Outcome


class Tell(enum.Enum):
    """These machines must hear of a change now, and not with their next lease."""

    WORKING = enum.auto()
    ALL = enum.auto()


class Assign(NamedTuple):
    """The ranks that nobody has go to machines with room, and only those hear of it."""


class Reassign(NamedTuple):
    """A machine has lost its ranks, and others are to have them."""


class Place(NamedTuple):
    """The generation starts once the log has accepted this request."""

    request: RecordPlacement


class ReviewAgain(NamedTuple):
    """What this review has read is out of date, so another is to follow at once."""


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
    unverified: str | None = None
    """The `Outcome.unverified`."""


class Leave(NamedTuple):
    """This coordinator exits. The agents hear nothing of that, unless it names a generation of its own to end."""

    outcome: Outcome
    ends_generation: int | None = None


Decision = Tell | Assign | Reassign | Place | ReviewAgain | Abort | StepDown | EndAfter | End | Leave
