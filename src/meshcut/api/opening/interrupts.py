"""Handles the signals that reach the caller of an open run. Only the main thread gets any."""

import contextlib
import os
import signal
import sys
import threading
from collections.abc import Iterator
from types import FrameType


@contextlib.contextmanager
def deferring_ctrl_c() -> Iterator[None]:
    """Delivers Ctrl-C after the block. A second one is delivered at once, since the block may be stuck."""
    handler = signal.getsignal(signal.SIGINT)
    if threading.current_thread() is not threading.main_thread() or not callable(handler):
        yield
        return
    has_come = is_due = is_over = False

    def take(number: int, frame: FrameType | None) -> None:
        nonlocal has_come, is_due
        is_due, has_come = is_over or not has_come, True
        if not is_due:
            handler(number, frame)

    signal.signal(signal.SIGINT, take)
    try:
        yield
    finally:
        is_over = True
        if signal.getsignal(signal.SIGINT) is take:
            signal.signal(signal.SIGINT, handler)
        if is_due:
            handler(signal.SIGINT, None)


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
