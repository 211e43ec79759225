"""Lets long reads and writes be left half way, and shows that they are getting further.

Whoever begins a save, a copy or a restore says for how long it is wanted. The loops that move its bytes call `advance`,
so the layers between the two need know nothing of it:

    with transfers.watched(lambda: lease.holds(generation)):
        shards.restore(...)                                       # It raises CalledOff soon after an abort.

Outside such a block nothing is counted, and nothing is called off.
"""

import contextlib
import contextvars
from collections.abc import Callable, Iterator
from dataclasses import dataclass

CHECK_EVERY_BYTES = 1 << 19
"""A smaller transfer is never cut short, so each writer of a save still finds out whether its own disk works."""


class CalledOff(Exception):
    """A transfer is no longer wanted. It says nothing of any disk or machine, so nothing tries it again."""


@dataclass
class _Watch:
    is_wanted: Callable[[], bool]
    is_awaited: bool
    unchecked_bytes: int = 0


_watch = contextvars.ContextVar[_Watch | None]("transfer", default=None)
_advances = 0


@contextlib.contextmanager
def watched(is_wanted: Callable[[], bool], is_awaited: bool = True) -> Iterator[None]:
    """Watches the transfers of this thread, and of those that it gives a copy of its context.

    Within a block that the run does not wait for, nothing counts as progress.
    """
    outer = _watch.get()
    token = _watch.set(_Watch(is_wanted, is_awaited and (outer is None or outer.is_awaited)))
    try:
        yield
    finally:
        _watch.reset(token)


def advance(moved_bytes: int) -> None:
    """Notes that a transfer has got further, and may raise CalledOff."""
    global _advances
    if watch := _watch.get():
        _advances += watch.is_awaited
        watch.unchecked_bytes += moved_bytes
        if watch.unchecked_bytes >= CHECK_EVERY_BYTES:
            watch.unchecked_bytes = 0
            check()


def check() -> None:
    """Raises CalledOff if the transfer is no longer wanted. One that is waiting calls this now and then."""
    if (watch := _watch.get()) and not watch.is_wanted():
        raise CalledOff


def advances() -> int:
    """Returns a number that changes whenever any watched transfer of this process gets further."""
    return _advances
