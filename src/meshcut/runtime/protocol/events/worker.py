"""The worker's events and effects. Messages from its agent, and its own Failed, are events as they are."""

from meshcut.runtime.protocol.events.common import Effect, Event
from meshcut.runtime.protocol.messages import (
    FromChild,
)


class AgentGone(Event, frozen=True):
    """The worker's connection to its agent has closed."""


class Tell(Effect, frozen=True):
    """Send a message from the worker to its agent."""

    message: FromChild


class Halt(Effect, frozen=True):
    """Make the worker's backend send nothing more in this generation, and wake any thread that waits in
    a collective.
    """

    generation: int
    reason: str
