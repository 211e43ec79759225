"""Records the files and modules that a job's code looks for, since it may also depend on one that is not there.

Python has no audit event for `os.path.exists`, so the functions of `os` behind it and its like are wrapped for a while.
"""

import contextlib
import functools
import importlib.abc
import importlib.machinery
import os
import stat
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from types import FrameType, ModuleType
from typing import Any

from meshcut.ir.graph import installed_path

_PROBES = ("stat", "lstat", "access")
_RESOLVERS = {"realpath", "resolve"}
"""These call `stat` only to follow links. A job may well resolve the path of a folder that its run then makes."""
_PREDICATES = {"exists", "lexists", "isfile", "isdir", "islink", "is_file", "is_dir", "is_symlink"}
"""These tell only whether a file is there, so it may be a log that grows."""


@dataclass(eq=False)
class Lookups(importlib.abc.MetaPathFinder):
    """What some code has looked for. As the last of Python's finders, it is asked only for what no other has."""

    paths: set[str] = field(default_factory=set)
    measured: set[str] = field(default_factory=set)
    """Those of the paths whose sizes or times it may have read."""
    missing_modules: set[tuple[str, tuple[str, ...]]] = field(default_factory=set)
    """Their names, and the folders that were searched."""

    def find_spec(self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None) -> None:
        """Notes a module that could not be imported."""
        self.missing_modules.add((fullname, tuple(sys.path if path is None else path)))

    def found(self) -> set[object]:
        """Returns those of the paths and modules that exist now, with the type of each file."""
        find = importlib.machinery.PathFinder.find_spec
        found: set[object] = {name for name, folders in self.missing_modules if find(name.split(".")[-1], folders)}
        for path in self.paths:
            with contextlib.suppress(OSError, ValueError):
                found.add((path, stat.S_IFMT(os.stat(path).st_mode)))
        return found


@contextlib.contextmanager
def recording_lookups(lookups: Lookups) -> Iterator[None]:
    """Adds to `lookups` what any thread looks for during the block."""
    probes = {name: _Probe(getattr(os, name), lookups) for name in _PROBES}
    vars(os).update(probes)
    sys.meta_path.append(lookups)
    try:
        yield
    finally:
        sys.meta_path.remove(lookups)
        for name, probe in probes.items():
            probe.lookups = None  # A module may have kept it.
            if getattr(os, name) is probe:
                setattr(os, name, probe.function)


class _Probe:
    """Stands in for a function that takes a path. It equals that, since `os.supports_fd` and its like hold those."""

    def __init__(self, function: Callable[..., Any], lookups: Lookups | None) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function, self.lookups = function, lookups

    def __call__(self, path: Any, *args: Any, **kwargs: Any) -> Any:
        if (lookups := self.lookups) and (callers := _callers(sys._getframe(1))) and not callers & _RESOLVERS:
            with contextlib.suppress(OSError, TypeError):  # It may be a descriptor.
                if not installed_path(absolute := os.path.abspath(os.fsdecode(path))):
                    lookups.paths.add(absolute)
                    if not callers & _PREDICATES:
                        lookups.measured.add(absolute)
        return self.function(path, *args, **kwargs)

    def __eq__(self, other: object) -> bool:
        return other == self.function

    def __hash__(self) -> int:
        return hash(self.function)


def _callers(frame: FrameType | None) -> set[str]:
    """Returns the names of the frames up to the module that is being run, if a fresh import would run them again.

    An installed module runs only once, and what Python looks for in order to import is recorded as a module.
    Nor does the check of a file's owner count.
    """
    names = set()
    while frame:
        names.add((code := frame.f_code).co_name)
        if code.co_filename.startswith("<frozen importlib"):
            return set()
        if code.co_name == "<module>":
            return set() if installed_path(code.co_filename) else names
        frame = frame.f_back
    return names
