"""The signals that ask a run to commit and stop."""

import signal
import threading

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def signals_to_take() -> list[signal.Signals]:
    """Returns those that this thread should handle. SIGHUP is left to `nohup`, or to a program's own handler."""
    if threading.current_thread() is not threading.main_thread():
        return []
    return [each for each in STOP_SIGNALS if each != signal.SIGHUP or signal.getsignal(each) is signal.SIG_DFL]
