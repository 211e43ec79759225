"""Tells a feed or a source that a run is making one of its batches, and notes which sources a plain function calls.

Only the feed that is the job's `batch` follows the run's cursor. Any other call means what Python says.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from meshcut.data.cursor import Called, Cursor, Offset, Reached
from meshcut.errors import DataFault

_FURTHEST = 2**63 - 1
"""A function may call a source with a random number of any size, and a commit must be able to hold where that leads."""
_REMEDY = (
    "Meshcut does not move a source that a function calls, on any thread. Make a meshcut.data.Feed the job's `batch`, "
    "or say where the calls go on: with source.starting(call=K, example=N), source(K) begins at example N."
)
IN_A_LATER_STAGE = (
    "The stage of the Schedule from batch {first} calls a source, and a stage of that Schedule is a function. So the "
    f"source would not go on where an earlier stage has stopped. {_REMEDY}"
)


@dataclass(eq=False)
class Making:
    """One batch that a run is making. Without a number, batches are made only for their shapes."""

    number: int | None = None
    cursor: Cursor = Cursor()
    feed: object = None
    """The job's feed, if it has one."""
    make: Callable[[], Any] | None = None
    """Makes that feed's batch from the cursor."""
    on_progress: Callable[[bool], None] | None = None
    """The `Track.on_progress` of any stream that is read."""
    reading: str = ""
    """The `Reading.key`."""
    settles: bool = False
    """Whether it is the last, which waits until any skip to a place is proved."""
    elsewhere: list[Reached] = field(default_factory=list)
    """What another process has reached, if that makes the batch."""
    stage: int = 0
    """The first batch of the present stage of a Schedule that has functions."""
    called: list[Called] = field(default_factory=list)
    undeclared: list[Called] = field(default_factory=list)
    """Those of the calls for which the user has not said where they begin."""

    def note(self, order: int, batch_size: int, call: int, declared: Offset | None, seed: int = 0) -> Offset:
        """Notes a function's call of a source, and returns where the calls begin. It raises if that is in doubt."""
        of_size = [each for each in self.cursor.offsets if each.batch_size == batch_size]
        staged = (each for each in of_size if each.order == (order + self.stage) % 2**64)
        of_format_2 = (each for each in of_size if each.order == order and each.calls)  # It had no stage of a function.
        stored = next(staged, None) or next(of_format_2, None)
        offset = declared or stored or Offset(order, batch_size)
        called = Called(order, batch_size, min(int(offset.examples(call)[-1]) + 1, _FURTHEST), seed)
        self.called.append(called)
        if not declared:
            if self.stage and not stored:
                raise DataFault(IN_A_LATER_STAGE.format(first=self.stage))
            self.undeclared.append(called)
            sizes = {each.batch_size for each in self.cursor.replaced if each.order == order}
            if sizes and batch_size not in sizes and not self.stage:
                reached = max(each.reached for each in self.cursor.replaced if each.order == order)
                raise DataFault(explain_changed(batch_size, reached))
        return offset


def explain_changed(batch_size: int, reached: int) -> str:
    """Returns the refusal of a function whose source is not one that the run has had."""
    hint = f" The run had come to example {reached}." if reached else ""
    return (
        f"The job's `batch` has a source, with a batch size of {batch_size}, that is not as the run has had it. So its "
        f"calls could repeat or skip examples.{hint} {_REMEDY}"
    )


_own: ContextVar[Making | None] = ContextVar("making")
"""It is not set on the threads that a job starts."""
_open: list[Making] = []


@contextlib.contextmanager
def making(block: Making | None) -> Iterator[None]:
    """Runs a block in which this thread makes a batch. With None, its calls have nothing to do with any run."""
    token = _own.set(block)
    shared = [block] if block and block.number is not None else []
    _open.extend(shared)
    try:
        yield
    finally:
        _own.reset(token)
        for each in shared:
            _open.remove(each)


def for_shapes() -> contextlib.AbstractContextManager[None]:
    """Returns a block in which a stream starts anew at each change of shapes, so that a late batch costs no reading."""
    return making(Making())


def own_block() -> Making | None:
    """Returns the block that this thread has opened."""
    return _own.get(None)


def calling_block() -> Making | None:
    """Returns the run's batch that this thread works for. A thread that a job has started works for the only one."""
    is_jobs = _own.get(False) is False and threading.current_thread() is not threading.main_thread()
    blocks = list(dict.fromkeys(_open.copy())) if is_jobs else [own_block()]
    return blocks[0] if len(blocks) == 1 and blocks[0] and blocks[0].number is not None else None


def tell_progress(is_behind: bool) -> None:
    """Passes on the progress of a stream that a function reads."""
    block = calling_block()
    if block and block.on_progress:
        block.on_progress(is_behind)
