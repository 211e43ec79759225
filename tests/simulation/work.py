"""Charges a simulated coordinator for its work, by a count and not by the clock, so that a seed still decides all.

The unit is a line of Python that its state machine runs. Each message that it receives or sends costs a fixed number
more, and some for its length. A loop inside one call of a built-in function, such as `min`, goes uncounted.
"""

import sys
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from tests.simulation.kernel import Process

LINE_S = 1e-7
MESSAGE_LINES = 400
BYTES_PER_LINE = 10


class Charge(NamedTuple):
    """What one event cost, and how long it had waited for the coordinator."""

    time: float
    kind: type
    lines: int
    own_lines: int
    """The part of `lines` that the state machine ran."""
    waited_s: float


class Meter:
    """Gives a coordinator its events one at a time, each once it has had the time for the one before."""

    def __init__(
        self, process: Process, handle: Callable[[object], list[s.Effect]], perform: Callable[[list[s.Effect]], None]
    ) -> None:
        self.charges: list[Charge] = []
        self._process, self._handle, self._perform = process, handle, perform
        self._queue: deque[tuple[float, object]] = deque()
        self._lines = 0

    def submit(self, event: object) -> None:
        if isinstance(event, s.Tick) and any(isinstance(queued, s.Tick) for _, queued in self._queue):
            return
        self._queue.append((self._process.kernel.now, event))
        if len(self._queue) == 1:
            self._begin()

    def _begin(self) -> None:
        (came_at, event), now = self._queue[0], self._process.kernel.now
        self._lines, tracer = 0, sys.gettrace()
        sys.settrace(self._count)
        try:
            effects = self._handle(event)
        finally:
            sys.settrace(tracer)
        messages = [event, *(effect.message for effect in effects if isinstance(effect, s.ToAgent))]
        lines = self._lines + sum(_lines_for(message) for message in messages if isinstance(message, m.Message))
        self.charges.append(Charge(now, type(event), lines, self._lines, now - came_at))
        self._process.later(lines * LINE_S, self._end, effects)

    def _end(self, effects: list[s.Effect]) -> None:
        self._perform(effects)
        self._queue.popleft()
        if self._queue:
            self._begin()

    def _count(self, frame: object, event: str, argument: object) -> Callable:
        self._lines += event == "line"
        return self._count


def _lines_for(message: m.Message) -> int:
    if isinstance(message, m.Assignment):  # The service encodes a start once, for all machines.
        message = msgspec.structs.replace(message, start=None)
    return MESSAGE_LINES + len(msgspec.msgpack.encode(message)) // BYTES_PER_LINE
