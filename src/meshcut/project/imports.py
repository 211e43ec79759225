"""Has a process import from the copy, whether an absolute path, PYTHONPATH or an editable install names a module."""

import contextlib
import hashlib
import importlib
import os
import sys
from collections.abc import Iterator, Sequence
from importlib import machinery, util
from types import ModuleType
from typing import Any

from meshcut.project.mirror import Mirror, is_within
from meshcut.project.own_code import is_users_code


class CopyFinder:
    """Stands first on `sys.meta_path`, and first among the hooks that give a folder on a path its finder."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self.from_outside: dict[str, bytes] = {}
        """A hash of each of the user's modules that has been imported from outside the copy, by its real path."""

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        """Runs a block in which imports go to the copy."""
        added = [each for each in self._mirror.search_path if each not in map(os.path.realpath, sys.path)]
        sys.path += [self._mirror.inner(each) for each in added]
        sys.meta_path.insert(0, self)
        sys.path_hooks.insert(0, self.finder_for)
        self._forget_folders()
        try:
            yield
        finally:
            sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not self]
            sys.path_hooks[:] = [hook for hook in sys.path_hooks if hook != self.finder_for]
            sys.path[:] = [each for each in sys.path if not self._mirror.holds(str(each))]
            self._forget_folders()
            importlib.invalidate_caches()  # A namespace package keeps the folders that it has found in the copy.

    def finder_for(self, folder: str) -> Any:
        """Returns the finder that the other hooks have for a folder's copy."""
        if not self._mirror.holds(folder) and (inner := self._mirror.copy_of(folder)):
            for hook in sys.path_hooks:
                with contextlib.suppress(ImportError):
                    return hook(inner)
        raise ImportError("The copy does not have this folder")

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> machinery.ModuleSpec | None:
        """Returns what the other finders find, or its copy. A module that the command has had is that one."""
        if name in self._mirror.modules and (inner := self._mirror.copy_of(self._mirror.modules[name])):
            spec = find_elsewhere(name, path)
            is_same = spec and spec.origin and os.path.realpath(spec.origin) == inner
            return spec if is_same else util.spec_from_file_location(name, inner)
        spec = find_elsewhere(name, path)
        if not spec or not spec.has_location or not spec.origin or not is_users_code(name, spec.origin):
            return spec
        if self._mirror.holds(real := os.path.realpath(spec.origin)) or not real.endswith(".py"):
            return spec
        if inner := self._mirror.copy_of(real):
            return util.spec_from_file_location(name, inner)
        self._note_outside(real)
        return spec

    def _note_outside(self, file: str) -> None:
        mirror = self._mirror
        with contextlib.suppress(OSError), open(os.open(file, os.O_RDONLY | os.O_NONBLOCK), "rb") as source:
            self.from_outside.setdefault(file, hashlib.sha256(source.read()).digest())
            is_edited = os.fstat(source.fileno()).st_mtime > mirror.frozen_at and file not in mirror.all_written()
            if is_edited and any(is_within(file, mirror.here(folder)) for folder in mirror.cut):
                raise RuntimeError(
                    f"{file} has been edited since the command began, and the project's copy had no room for it. "
                    "Run the command again. To make room, list what the job does not need in .meshcutignore."
                )

    def _forget_folders(self) -> None:
        for folder in list(sys.path_importer_cache):
            if is_users_code("module", os.path.join(os.path.abspath(folder), "module.py")):
                del sys.path_importer_cache[folder]


def find_elsewhere(name: str, path: Sequence[str] | None) -> machinery.ModuleSpec | None:
    """Finds a module by the finders after the copy's. Those before it have been asked, and may be asking it."""
    own = [at for at, finder in enumerate(sys.meta_path) if isinstance(finder, CopyFinder)]
    finders = [finder for finder in sys.meta_path[own[-1] + 1 if own else 0 :] if hasattr(finder, "find_spec")]
    return next(filter(None, (finder.find_spec(name, path) for finder in finders)), None)
