"""Runs a generator in a fork that uses this process's own connections, as a `DataLoader`'s only worker does.

The fork runs only while this process waits for its next item. So no two of them ever talk at once, and none is ended in
the middle of an exchange. If one is all the same, its connections are not lent again.
"""

import contextlib
import fcntl
import os
import ssl
import stat
import termios
import threading
from collections.abc import Callable, Generator, Iterator
from typing import Any

from meshcut.data.forks import POLL_S, Died, Fork
from meshcut.data.kept_generators import reached_from
from meshcut.data.placing import making
from meshcut.errors import DataFault, MeshcutError

_turn = threading.RLock()
_in_an_exchange: set[int] = set()
"""The inodes of the sockets that a fork is using, or was using when it was lost."""
_last_users: dict[int, object] = {}


def on_loan(owner: Any, items: Callable[[], Generator[Any, None, None]]) -> Iterator[Any]:
    """Yields a generator's items from a fork, which may use the connections that `owner` leads to."""

    def in_fork() -> Generator[Any, None, None]:
        with making(None):
            yield from items()

    numbers = [each.fileno() for each in reached_from(owner, _is_connection)]
    lent, user = {number: os.fstat(number).st_ino for number in numbers}, object()
    fork = Fork(in_fork, lent=lent.keys())
    while True:
        with _turn:
            _require_quiet(lent, user)
            _in_an_exchange.update(lent.values())
            fork.ask()
            while not fork.is_ready(POLL_S):
                pass
            try:
                item = fork.take()
            except Exception as error:
                if not isinstance(error, Died):
                    _in_an_exchange.difference_update(lent.values())
                if isinstance(error, StopIteration):
                    return
                raise
            _in_an_exchange.difference_update(lent.values())
        yield item


def _is_connection(thing: Any) -> bool:
    """One with TLS does not count, since it has a state in memory, which the fork would take away with it."""
    with contextlib.suppress(Exception):
        if hasattr(type(thing), "fileno") and not isinstance(thing, ssl.SSLSocket):
            return stat.S_ISSOCK(os.fstat(thing.fileno()).st_mode)
    return False


def _require_quiet(lent: dict[int, int], user: object) -> None:
    """Refuses a connection on which a fork would get the answers to another's requests."""
    if not _in_an_exchange.isdisjoint(lent.values()):
        raise MeshcutError("A reading of the data was cut off while it used the job's connection. Build the job again.")
    for number, inode in lent.items():
        if _last_users.setdefault(inode, user) is not user and _has_input(number):
            raise DataFault(
                "The data leaves answers unread on a connection that the job has opened, so it cannot be read a "
                "second time. Open the connection in `__iter__`."
            )
        _last_users[inode] = user


def _has_input(number: int) -> bool:
    with contextlib.suppress(OSError):  # A listener has none.
        return any(fcntl.ioctl(number, termios.FIONREAD, bytes(4)))
    return False
