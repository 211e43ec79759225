"""Finds the events that charts lack, since the command that saw them was killed, or drew none."""

from array import array
from collections.abc import Callable, Iterator

from meshcut.runtime.history.events import Event, decode_events
from meshcut.runtime.history.location import History


def position(step: int, is_evaluation: bool) -> int:
    """Numbers the charted events in their order, in which a step's evaluation follows the step."""
    return 2 * step + is_evaluation


def events_between(history: History, after: int, before: int, on_progress: Callable[[], None]) -> Iterator[Event]:
    """Yields the steps and evaluations between two positions, in order.

    Those that the run has since gone back over do not count. It reads the history twice, so as not to hold it.
    """

    def charted() -> Iterator[tuple[int, Event]]:
        for lines in history.blocks():
            on_progress()
            for event in decode_events(lines):
                if event["event"] in ("step", "eval"):
                    yield position(event["step"], event["event"] == "eval"), event

    positions, numbers = array("q"), array("q")
    for number, (at, _) in enumerate(charted()):
        while positions and positions[-1] >= at:
            del positions[-1], numbers[-1]
        if after < at < before:
            positions.append(at)
            numbers.append(number)
    numbers.reverse()
    for number, (_, event) in enumerate(charted() if numbers else ()):
        if numbers and number == numbers[-1]:
            del numbers[-1]
            yield event
