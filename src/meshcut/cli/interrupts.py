"""Holds Ctrl-C back while a compiled module is being imported. An exception there crashes jaxlib's.

One that lands in a destructor or a collector's callback, where Python drops it, is sent again.
"""

import signal
import sys
import threading
from collections.abc import Callable
from functools import partial
from importlib.machinery import ExtensionFileLoader
from types import FrameType
from typing import Any

_INITIALISING = (ExtensionFileLoader.create_module.__code__, ExtensionFileLoader.exec_module.__code__)
_RETRY_S = 0.02


def interrupt_safely() -> None:
    """Has Ctrl-C raise KeyboardInterrupt as usual, but only once such an import has ended."""
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, _on_interrupt)
        sys.unraisablehook = partial(_on_unraisable, sys.unraisablehook)


def _on_interrupt(number: int, frame: FrameType | None) -> None:
    while frame and frame.f_code not in (*_INITIALISING, _on_unraisable.__code__):
        frame = frame.f_back
    if not frame:
        raise KeyboardInterrupt
    _press_again()


def _on_unraisable(otherwise: Callable[[Any], object], unraisable: Any) -> None:
    if isinstance(unraisable.exc_value, KeyboardInterrupt):
        _press_again()
    else:
        otherwise(unraisable)


def _press_again() -> None:
    threading.Timer(_RETRY_S, signal.pthread_kill, (threading.get_ident(), signal.SIGINT)).start()
