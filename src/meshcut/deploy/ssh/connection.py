"""Keeps one command running on one host, by calling again whenever the command or its connection ends."""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from meshcut.deploy.roles import Report
from meshcut.deploy.ssh.hosts import ANSWER_PATIENCE_S, Call, Host
from meshcut.deploy.ssh.remote import SILENCE_S, HostOrders
from meshcut.system.threads import start_helper

FIRST_PAUSE_S = 1.0
LONGEST_PAUSE_S = 30.0
"""The pause doubles up to this while calls end sooner. A command that ended by itself always gets the longest, since
the run is probably ending too."""


class Connection:
    """A command on a host. `on_end` is called, on another thread, each time that it ends."""

    def __init__(
        self, host: Host, orders: HostOrders, on_end: Callable[["Connection", Report], None], is_quiet: bool = False
    ) -> None:
        self.host, self.orders = host, orders
        self.report: Report | None = None
        """How the last call ended, or None while one is under way."""
        self.last_words = ""
        self.has_run = False
        """Whether any call has got as far as starting the command."""
        self._on_end, self._is_quiet = on_end, is_quiet
        self._call: Call | None = None
        self._has_logged_in = False
        self._is_over = threading.Event()
        self._thread = start_helper("ssh", self._keep)

    @property
    def is_lost(self) -> bool:
        """Whether the host has not said how its command has ended."""
        return self.report in (None, Report())

    def hang_up(self) -> None:
        """Has the command stop, and makes no more calls."""
        self._is_over.set()
        if call := self._call:
            call.hang_up()

    def wait(self, hung_up_at: float) -> None:
        """Waits for the command to end. A host that has not reported by the end of its grace is left to itself."""
        patience_s = self.orders.grace_s + SILENCE_S if self._has_logged_in else FIRST_PAUSE_S
        self._thread.join(max(hung_up_at + patience_s - time.monotonic(), 0))
        if call := self._call:
            call.kill()

    def _keep(self) -> None:
        pause_s = 0.0
        while not self._is_over.wait(pause_s):
            began_at, self.report, self._has_logged_in = time.monotonic(), None, False
            with contextlib.suppress(OSError), Call(self.host, self.orders, self._hear) as self._call:
                if self._is_over.is_set():
                    self._call.hang_up()
                self._has_logged_in = bool(self._call.answer(bool, ANSWER_PATIENCE_S))
                self.has_run |= self._has_logged_in
                self.report = self._call.answer(Report)
            self.report = report = self.report or Report()
            self._on_end(self, report)
            if report.is_diagnosis or report.has_ended_well:
                pause_s = LONGEST_PAUSE_S
            elif time.monotonic() - began_at > LONGEST_PAUSE_S:
                pause_s = FIRST_PAUSE_S
            else:
                pause_s = min(max(2 * pause_s, FIRST_PAUSE_S), LONGEST_PAUSE_S)

    def _hear(self, line: str) -> None:
        self.last_words = line
        if not self._is_quiet:
            with contextlib.suppress(OSError):
                print(f"{self.host.name}: {line}\n", end="", file=sys.stderr, flush=True)


@contextlib.contextmanager
def kept(connections: Iterable[Connection]) -> Iterator[list[Connection]]:
    """Stops all these commands together when the block ends, and waits for them."""
    listed = list(connections)
    try:
        yield listed
    finally:
        hung_up_at = time.monotonic()
        for connection in listed:
            connection.hang_up()
        for connection in listed:
            connection.wait(hung_up_at)
