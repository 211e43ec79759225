"""Has each `torch.autocast` remember whether it was asked to be on, without importing PyTorch for that.

Where there is no GPU, PyTorch turns an autocast for one off as it is made, and keeps no trace of what was asked.
Decorators are made while a job is imported, long before frontend/torch/tracing/devices.py can stand in for the GPU.
"""

import functools
import importlib.util
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

_MODULE = "torch.amp.autocast_mode"


@functools.cache
def note_autocasts() -> None:
    """Gives every autocast that this process makes from now on the attribute `is_asked_for`."""
    if _MODULE in sys.modules:
        _patch(sys.modules[_MODULE])
    else:
        sys.meta_path.insert(0, _Finder())


def _patch(module: ModuleType) -> None:
    create = module.autocast.__init__

    @functools.wraps(create)
    def noting(self: Any, device_type: str, dtype: Any = None, enabled: bool = True, *args: Any, **kwargs: Any) -> None:
        create(self, device_type, dtype, enabled, *args, **kwargs)
        self.is_asked_for = enabled

    module.autocast.__init__ = noting


class _Finder:
    """Patches PyTorch's module as soon as it has been imported."""

    _is_looking = False

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name != _MODULE or self._is_looking:
            return None
        self._is_looking = True
        spec = importlib.util.find_spec(name)
        assert spec and spec.loader
        execute = spec.loader.exec_module

        def execute_and_patch(module: ModuleType) -> None:
            execute(module)
            _patch(module)

        spec.loader.exec_module = execute_and_patch  # type: ignore[method-assign]
        return spec
