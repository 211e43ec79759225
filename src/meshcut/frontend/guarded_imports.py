"""Keeps a job from importing a module that a stranger has put in its way.

The job's folder comes first on `sys.path`, on every machine. It may be /tmp, or be missing on an agent's machine, where
anyone could then make it. So each module is checked as it is imported, unless it comes from a place that the user had
put on `sys.path` before the job was loaded.
"""

import contextlib
import functools
import logging
import os
import sys
import zipimport
from importlib import machinery
from pathlib import Path
from types import ModuleType
from typing import Any, NoReturn

from meshcut.permissions import TRUSTED_VARIABLE, belongs_to_a_stranger, exposure

logger = logging.getLogger(__name__)

_LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)


def guard_imports(job_file: str) -> None:
    """Checks this process's imports from now on.

    If the job's own path is a stranger's for the taking here, it may be a link into their home, which the job or its
    loader could resolve. No other user's modules are then trusted, wherever they are.
    """
    _GuardedFinder.trusts_colleagues = not exposure(job_file)
    _install_hook()


@functools.cache
def _install_hook() -> None:
    chosen = {os.path.abspath(entry) for entry in sys.path}

    def finder_for(folder: str) -> Any:
        entries = {os.path.abspath(entry) for entry in sys.path}
        place = Path(os.path.abspath(folder))
        if next((str(each) for each in (place, *place.parents) if str(each) in entries), None) in chosen:
            raise ImportError("Python's own finders serve this folder")
        if os.path.isfile(folder) and not _GuardedFinder.objection(folder):
            raise ImportError("This is a trusted archive, or a script that `runpy` asks about")
        with contextlib.suppress(ImportError):
            if not _GuardedFinder.objection((archive := zipimport.zipimporter(folder)).archive):
                return archive
        return _GuardedFinder(folder, *_LOADERS)

    sys.path_hooks.insert(0, finder_for)


class _GuardedFinder(machinery.FileFinder):
    """Passes over a stranger's module. Raising would let any user end a run."""

    trusts_colleagues = True

    @classmethod
    def objection(cls, path: str) -> str | None:
        """Returns why nothing may be imported from a path, or None if it may."""
        if not cls.trusts_colleagues and belongs_to_a_stranger(path):
            return f"it is another user's, and so could the job's folder be. To trust them, set {TRUSTED_VARIABLE}."
        return exposure(path)

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        if (spec := super().find_spec(fullname, target)) is None:
            return None
        for path in [spec.origin] if spec.origin else spec.submodule_search_locations or ():
            if problem := self.objection(path):
                logger.warning("Meshcut does not import %s: %s", path, problem)
                return None
        if spec.cached and isinstance(spec.loader, machinery.SourceFileLoader) and exposure(spec.cached):
            spec.loader.path_stats = _no_bytecode  # type: ignore[method-assign, assignment]
        return spec


def _no_bytecode(path: str) -> NoReturn:
    """Makes a loader compile the source, and neither read nor write a `__pycache__` that could be a stranger's."""
    raise OSError(path)
