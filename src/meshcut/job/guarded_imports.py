"""Keeps a job from importing a module that a stranger has put in its way.

The job's folder comes first on `sys.path`, on every machine. It may be /tmp, or be missing on an agent's machine, where
anyone could then make it. So each module is checked as it is imported, unless it comes from a place that the user had
put on `sys.path` before the job was loaded. Packages' metadata is not looked for in such a folder either, since
an entry point there names a module for JAX to import, and a version there would hide the true one.
"""

import contextlib
import functools
import logging
import os
import sys
import zipimport
from collections.abc import Iterator
from importlib import machinery, metadata, util
from pathlib import Path
from types import ModuleType
from typing import Any, NoReturn

from meshcut.project.entering import real_path
from meshcut.storage.permissions import (
    TRUSTED_VARIABLE,
    belongs_to_a_stranger,
    exposure,
    is_open_to_strangers,
    is_public,
)

logger = logging.getLogger(__name__)

_LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)
_chosen: set[str] = set()
"""The folders that the user, and no job, has put on `sys.path`, other than public ones."""


def guard_imports(job_file: str) -> None:
    """Checks this process's imports from now on.

    If the job's own path is a stranger's for the taking here, it may be a link into their home, which the job or its
    loader could resolve. No other user's modules are then trusted, wherever they are.
    """
    _GuardedFinder.trusts_colleagues = not exposure(job_file)
    _install_hook()
    # An earlier look may have left Python's own finder.
    sys.path_importer_cache.pop(os.path.dirname(real_path(job_file)), None)


def is_in_chosen_folder(path: str) -> bool:
    """Returns whether a file is in a folder from which the user runs code, with no public directory in between."""
    chosen = _chosen or set(map(os.path.abspath, sys.path))
    for folder in Path(os.path.abspath(path)).parents:
        if not folder.is_dir() or is_public(folder):
            return False
        if str(folder) in chosen:
            return True
    return False


@functools.cache
def _install_hook() -> None:
    for entry in sys.path:
        if os.path.isdir(folder := os.path.abspath(entry)) and is_public(Path(folder)):
            for name in (entry, folder):
                sys.path_importer_cache.pop(name, None)
        else:
            _chosen.add(folder)

    def finder_for(folder: str) -> Any:
        entries = set(map(os.path.abspath, sys.path))
        place = Path(os.path.abspath(folder))
        if next((str(each) for each in (place, *place.parents) if str(each) in entries), None) in _chosen:
            raise ImportError("Python's own finders serve this folder")
        if os.path.isfile(folder) and not _GuardedFinder.objection(folder):
            raise ImportError("This is a trusted archive, or a script that `runpy` asks about")
        archive = next(filter(os.path.isfile, place.parents), None)
        if archive and not _GuardedFinder.objection(str(archive)):
            with contextlib.suppress(ImportError):
                return zipimport.zipimporter(folder)
        return _GuardedFinder(folder, *_LOADERS)

    def is_safe(entry: str) -> bool:
        return os.path.abspath(entry) in _chosen or not (
            is_open_to_strangers(os.path.abspath(entry)) or _GuardedFinder.objection(entry)
        )

    def discover(cls: type, /, **query: Any) -> Any:
        if not query.get("context") and "path" not in query:
            query["path"] = list(filter(is_safe, sys.path))
        return discover_anywhere(**query)

    sys.path_hooks.insert(0, finder_for)
    discover_anywhere = metadata.Distribution.discover
    metadata.Distribution.discover = classmethod(discover)  # type: ignore[method-assign, assignment]


class _GuardedFinder(machinery.FileFinder):
    """Passes over a stranger's module. Raising would let any user end a run."""

    trusts_colleagues = True

    @classmethod
    def objection(cls, path: str) -> str | None:
        """Returns why nothing may be imported from a path, or None if it may."""
        if not cls.trusts_colleagues and any(map(belongs_to_a_stranger, (path, os.path.realpath(path)))):
            return f"it is another user's, and so could the job's folder be. To trust them, set {TRUSTED_VARIABLE}."
        return exposure(path)

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        if (first := super().find_spec(fullname, target)) is None:
            return None
        if not (problem := self.objection(_place_of(first))):
            spec: machinery.ModuleSpec | None = first
        else:
            logger.warning("Meshcut does not import %s: %s", _place_of(first), problem)
            spec = next((each for each in self._hidden(fullname) if not self.objection(_place_of(each))), None)
        if spec and spec.cached and isinstance(spec.loader, machinery.SourceFileLoader) and exposure(spec.cached):
            spec.loader.path_stats = _no_bytecode  # type: ignore[method-assign]
        return spec

    def _hidden(self, fullname: str) -> Iterator[machinery.ModuleSpec]:
        """Yields what Python would choose after a package of this name: each kind of file, then a plain folder."""
        stem = os.path.join(self.path, fullname.rpartition(".")[2])
        for loader, suffixes in _LOADERS:
            for file in filter(os.path.isfile, (stem + suffix for suffix in suffixes)):
                if spec := util.spec_from_file_location(fullname, file, loader=loader(fullname, file)):
                    yield spec
        if os.path.isdir(stem):
            spec = machinery.ModuleSpec(fullname, None)
            spec.submodule_search_locations = [stem]
            yield spec


def _place_of(spec: machinery.ModuleSpec) -> str:
    return spec.origin or next(iter(spec.submodule_search_locations or ()))


def _no_bytecode(path: str) -> NoReturn:
    """Makes a loader compile the source, and neither read nor write a `__pycache__` that could be a stranger's."""
    raise OSError(path)
