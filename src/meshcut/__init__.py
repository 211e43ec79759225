"""Meshcut runs a JAX training step that was written for one device across many machines. See docs/api.md.

The public names are listed in __init__.pyi, which editors and type checkers read too. Each is imported on first use,
because agents and workers must start quickly and need none of the compiler.
"""

import time as _time

import lazy_loader

from meshcut.support.logs import show_logs_if_asked

__version__ = "0.4.0"
_IMPORTED_AT_NS = _time.time_ns()

__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
__all__.remove("open")  # `from meshcut import *` must not hide Python's own.

show_logs_if_asked()
