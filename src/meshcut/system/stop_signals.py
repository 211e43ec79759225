"""The signals that ask a run to commit and stop."""

import contextlib
import signal
import threading
from collections.abc import Iterator
from types import FrameType

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def signals_to_take() -> list[signal.Signals]:
    """Returns those that this thread should handle. SIGHUP is left to `nohup`, or to a program's own handler."""
    if threading.current_thread() is not threading.main_thread():
        return []
    return [each for each in STOP_SIGNALS if each != signal.SIGHUP or signal.getsignal(each) is signal.SIG_DFL]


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
