"""Holds Ctrl-C back while a compiled module is being imported. An exception there crashes jaxlib's."""

import signal
import threading
from importlib.machinery import ExtensionFileLoader
from types import FrameType

_INITIALISING = (ExtensionFileLoader.create_module.__code__, ExtensionFileLoader.exec_module.__code__)
_RETRY_S = 0.02


def interrupt_safely() -> None:
    """Has Ctrl-C raise KeyboardInterrupt as usual, but only once such an import has ended."""
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, _on_interrupt)


def _on_interrupt(number: int, frame: FrameType | None) -> None:
    while frame and frame.f_code not in _INITIALISING:
        frame = frame.f_back
    if not frame:
        raise KeyboardInterrupt
    threading.Timer(_RETRY_S, signal.pthread_kill, (threading.get_ident(), number)).start()
