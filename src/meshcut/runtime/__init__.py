"""Runs compiled programs on worker processes, on one machine or many. See docs/internals/protocol.md.

The names in __init__.pyi are imported on first use, because every process of a run starts by importing this package.
"""

import lazy_loader

__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
