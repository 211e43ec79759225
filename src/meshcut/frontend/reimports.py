"""Lets a notebook or a sweep call a job file again, although its code registers a name that a library takes only once.

Each call runs the file and its modules afresh. If that fails and nothing that they read has changed, it would have made
what the last call's run made. So the modules of that run are used again, with their globals put back as they were.
Gin has a switch that allows a second registration, so code that uses it may be edited between calls too.
"""

import contextlib
import os
import pickle
import sys
import types
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import xxhash

from meshcut.corpus import Stamp, stamp_of
from meshcut.frontend.opened_files import OpenedFiles
from meshcut.ir.graph import installed_path

LARGEST_COMPARED_ARRAY_BYTES = 1 << 26


class ImportSnapshot:
    """The state of the user's modules that running a job file has made, before any `build` could change it."""

    def __init__(
        self, key: object, job: types.ModuleType, loaded_before: Mapping[str, Any], opened: OpenedFiles
    ) -> None:
        self.key = key
        """The text that was run, and the device that it saw."""
        self.job, self.opened = job, opened
        own = {name: module for name, module in list(sys.modules.items()) if _is_users(name, module)}
        self._modules = {name: module for name, module in own.items() if loaded_before.get(name) is not module}
        self._files = [*opened.read.keys() - opened.written, *(str(module.__file__) for module in own.values())]
        self._inputs = self._read_inputs()
        self._search_path = list(sys.path)
        namespaces = [vars(module) for module in (job, *self._modules.values())]
        self._globals = [value for each in namespaces for name, value in each.items() if not name.startswith("__")]
        containers = [*namespaces, *(value for value in self._globals if type(value) in (dict, list, set))]
        self._contents = [(each, each.copy()) for each in containers]
        self._hashes = list(map(_hash_state, self._globals))

    def restore(self) -> bool:
        """Puts the modules back, and returns whether they now are what a fresh import would make."""
        if self._read_inputs() != self._inputs:
            return False
        for container, contents in self._contents:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(contents)
        if list(map(_hash_state, self._globals)) != self._hashes:
            return False
        sys.modules.update(self._modules)
        sys.path[:0] = [each for each in self._search_path if each not in sys.path]
        return True

    def _read_inputs(self) -> tuple[str, dict[str, str], list[Stamp | None]]:
        files = (path for path in self._files if not os.path.isdir(path))
        return os.getcwd(), dict(os.environ), [stamp_of(path) if os.path.exists(path) else None for path in files]


@contextlib.contextmanager
def gin_allowing_reimports() -> Iterator[None]:
    """Lets Gin's configurables be defined again inside the block, if Gin is in use."""
    gin = sys.modules.get("gin.config")
    with gin.interactive_mode() if gin and not getattr(gin, "_INTERACTIVE_MODE", True) else contextlib.nullcontext():
        yield


def _is_users(name: str, module: Any) -> bool:
    file = vars(module).get("__file__") if isinstance(module, types.ModuleType) else None
    is_known = name.partition(".")[0] in ("meshcut", "__main__") or name.partition(".")[0] in sys.stdlib_module_names
    return isinstance(file, str) and not is_known and not installed_path(file)


class _StatePickler(pickle.Pickler):
    """Pickles an object only to see whether it has changed, so code and large arrays count by their identity."""

    def persistent_id(self, value: Any) -> int | None:
        is_large = isinstance(value, np.ndarray) and value.nbytes > LARGEST_COMPARED_ARRAY_BYTES
        return id(value) if is_large or isinstance(value, type | types.ModuleType | types.FunctionType) else None


def _hash_state(value: Any) -> int | None:
    """Returns a hash of all that an object holds, or None if that cannot be read."""
    if isinstance(value, type):
        value = {
            name: each
            for name, each in vars(value).items()
            if not name.startswith("_") and not hasattr(each, "__get__")
        }
    hasher = xxhash.xxh3_64()
    try:
        _StatePickler(types.SimpleNamespace(write=hasher.update)).dump(value)
    except Exception:  # An object may refuse in any way.
        return None
    return hasher.intdigest()
