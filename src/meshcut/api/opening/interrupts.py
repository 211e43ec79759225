"""Handles the signals that reach the caller of an open run. Only the main thread gets any."""

import contextlib
import os
import signal
import sys
import threading
from collections.abc import Iterator


@contextlib.contextmanager
def leaving_on_sigterm() -> Iterator[None]:
    """Makes SIGTERM and SIGHUP raise SystemExit, so that the run commits, unless the program deals with them."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    pid, has_left = os.getpid(), False

    def leave(number: int, _: object) -> None:
        nonlocal has_left
        if os.getpid() != pid:  # A forked child, such as one of a pool that computes rewards, dies as it would have.
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)
        if not has_left:
            has_left = True
            sys.exit(128 + number)

    numbers = [number for number in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(number) is signal.SIG_DFL]
    for number in numbers:
        signal.signal(number, leave)
    try:
        yield
    finally:
        for number in numbers:
            if signal.getsignal(number) is leave:
                with contextlib.suppress(ValueError):  # Another thread has closed the run.
                    signal.signal(number, signal.SIG_DFL)
