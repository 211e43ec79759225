"""The events and effects that all three state machines have."""

from typing import Any

import msgspec

from meshcut.commits import Placement, Retained, Save
from meshcut.runtime.protocol.messages import Room


class Event(msgspec.Struct, frozen=True):
    """The base class of things that have happened to a state machine."""


class Effect(msgspec.Struct, frozen=True):
    """The base class of actions that a state machine asks its service to carry out."""


class Tick(Event, frozen=True):
    """Time has passed.

    It is due several times per heartbeat, after all messages that have arrived have been handled.
    """


class Stop(Event, frozen=True):
    """The user or the scheduler wants this process to exit, once the work so far is committed."""

    hands_over: bool = False
    """Whether a coordinator is to leave the run to its standbys. Otherwise a leader ends it on every machine."""
    reported: int = 0
    """The highest step that the command has seen, which an earlier coordinator may have reported."""
    is_replacement: bool = False
    """Whether this process has taken the place of one that died, and so may be needed before it has found the run."""
    has_led: bool = False
    """Whether the command's coordinator led, or had only just died as the leader, when the signal came."""


class MeasureRoom(Effect, frozen=True):
    """Measure a disk's room, once the deletions that have been asked for are done. The answer is RoomMeasured.

    A local disk that has little first gives up its surplus copies. It replaces any earlier request.
    """

    generation: int
    retained: Retained
    open_steps: tuple[int, ...]
    placement: Placement | None = None
    coordinator: int = 0
    """The coordinator to ask for the kept commits."""

    @property
    def open_saves(self) -> list[Save]:
        return [Save(self.generation, step) for step in self.open_steps]


class RoomMeasured(Event, frozen=True):
    """The answer to MeasureRoom. A second may follow, if room has been made."""

    generation: int
    room: Room


class Record(Effect, frozen=True):
    """Append a line to events.jsonl."""

    event: str
    fields: dict[str, Any]
