"""Lets a notebook or a sweep call a job file again, although its code registers a name that a library takes only once.

Each call runs the file and its modules afresh. If that fails and nothing that they read has changed, it would have made
what the last call's run made. So the modules of that run are used again, with their globals put back as they were.
Gin has a switch that allows a second registration, so code that uses it may be edited between calls too.
"""

import contextlib
import functools
import os
import pickle
import sys
import types
from collections.abc import Iterator, Mapping
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.corpus import Stamp, stamp_of
from meshcut.ir.graph import installed_path
from meshcut.job.lookups import Lookups
from meshcut.job.opened_files import OpenedFiles

LARGEST_PICKLED_ARRAY_BYTES = 1 << 26
_CachedFunction: Any = type(functools.cache(int))


class ImportSnapshot:
    """The state of the user's modules that running a job file has made, before any `build` could change it."""

    def __init__(
        self,
        key: object,
        job: types.ModuleType,
        loaded_before: Mapping[str, Any],
        opened: OpenedFiles,
        lookups: Lookups,
    ) -> None:
        self.key = key
        """The text that was run, and the device that it saw."""
        self.job, self.opened = job, opened
        own = {name: module for name, module in list(sys.modules.items()) if _is_users(name, module)}
        self._modules = {name: module for name, module in own.items() if loaded_before.get(name) is not module}
        read = opened.read.keys() | set(filter(os.path.isfile, lookups.measured))
        paths = [*read - opened.written, *(str(module.__file__) for module in own.values())]
        self._files = {path: _stamp_or_listing(path) for path in paths} | opened.code
        lookups.paths |= opened.missing
        self._lookups, self._found = lookups, lookups.found()
        self._surroundings = os.getcwd(), dict(os.environ)
        self._search_path = list(sys.path)
        namespaces = [vars(module) for module in (job, *self._modules.values())]
        self._globals = [value for each in namespaces for name, value in each.items() if not name.startswith("__")]
        containers = [*namespaces, *(value for value in self._globals if type(value) in (dict, list, set))]
        self._contents = [(each, each.copy()) for each in containers]
        caches: list[Any] = []
        self._hashes = [_hash_state(value, caches) for value in self._globals]
        self._empty_caches = [each for each in caches if not each.cache_info().currsize]

    def restore(self) -> bool:
        """Puts the modules back, and returns whether they now are what a fresh import would make."""
        is_edited = any(_stamp_or_listing(path) != before for path, before in self._files.items())
        if is_edited or self._lookups.found() != self._found or self._surroundings != (os.getcwd(), dict(os.environ)):
            return False
        for container, contents in self._contents:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(contents)
        for function in self._empty_caches:
            function.cache_clear()
        if [_hash_state(value, []) for value in self._globals] != self._hashes:
            return False
        jax.clear_caches()  # JAX has kept its traces of these functions, with the last call's globals in them.
        sys.modules.update(self._modules)
        sys.path[:0] = [each for each in self._search_path if each not in sys.path]
        return True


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


def _stamp_or_listing(path: str) -> Stamp | set[str] | None:
    with contextlib.suppress(OSError):
        return set(os.listdir(path)) - {"__pycache__"} if os.path.isdir(path) else stamp_of(path)
    return None


class _StatePickler(pickle.Pickler):
    """Pickles objects only to see whether they have changed, so it takes closures, classes and locks too."""

    def __init__(self, hasher: xxhash.xxh3_64, caches: list[Any]) -> None:
        super().__init__(types.SimpleNamespace(write=hasher.update))
        self._caches = caches

    def persistent_id(self, value: Any) -> int | None:
        """Stands in for a module, for a library's code, and for a large array, whose file is not read if it has one."""
        if isinstance(value, np.ndarray) and value.nbytes > LARGEST_PICKLED_ARRAY_BYTES and not value.dtype.hasobject:
            owner = value.base if isinstance(value.base, np.ndarray) else value
            return xxhash.xxh3_64_intdigest(owner.ravel("K").view(np.uint8).data) if owner.flags.owndata else id(owner)
        if isinstance(value, (type, types.FunctionType, _CachedFunction)):
            name = str(value.__module__)
            is_users = name not in sys.modules or _is_users(name, sys.modules[name])
            return None if is_users else id(value)
        return id(value) if isinstance(value, types.ModuleType) else None

    def reducer_override(self, value: Any) -> Any:
        """Describes what pickle would only name, or refuse."""
        if isinstance(value, type):
            return int, (id(value),), [each for name, each in vars(value).items() if not name.startswith("__")]
        if isinstance(value, types.FunctionType):
            cells = [cell.cell_contents for cell in value.__closure__ or () if cell != types.CellType()]
            return int, (id(value),), [cells, value.__defaults__, value.__kwdefaults__, vars(value)]
        if isinstance(value, staticmethod | classmethod):
            return int, (), value.__func__
        if isinstance(value, _CachedFunction):
            self._caches.append(value)
            return int, (value.cache_info().currsize,), value.__wrapped__
        with contextlib.suppress(Exception):  # An object may refuse in any way.
            if isinstance(reduced := value.__reduce_ex__(pickle.DEFAULT_PROTOCOL), tuple):
                return reduced
        return int, ()


def _hash_state(value: Any, caches: list[Any]) -> int | None:
    """Returns a hash of all that an object holds, or None if that cannot be read. It adds its cached functions."""
    hasher = xxhash.xxh3_64()
    try:
        _StatePickler(hasher, caches).dump(value)
    except Exception:  # An object may refuse in any way.
        return None
    return hasher.intdigest()
