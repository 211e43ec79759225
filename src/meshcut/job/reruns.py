"""Runs a job's file again for each `meshcut.open`, since what it reads at its top may have changed.

That will not do if the file registers something that cannot be registered twice, or if the caller uses the module that
it made. That module then serves again, unless something that the file may have read has changed, which is refused.
"""

import contextlib
import functools
import os
import sys
import traceback
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from types import ModuleType
from typing import Any
from unittest import mock

from meshcut.errors import BadInput
from meshcut.job import load
from meshcut.job.callers_use import Snapshot, caches_in, changed_global, held_as, snapshot
from meshcut.job.earlier_jobs import modules_of_jobs
from meshcut.job.frozen import loaded_imports_of
from meshcut.job.guarded_reads import noting_reads
from meshcut.own_code import is_users_file
from meshcut.target import Accelerator

_MOST_BYTES = 1 << 20
"""A larger file is known by its size and time."""


@dataclass
class _Run:
    """The module that running a job's file has made, and what it may depend on."""

    module: ModuleType
    source: bytes
    files: dict[str, object]
    variables: set[str] | None
    """The variables of the environment that it asked for, or None if it listed them all."""
    first: Snapshot
    surroundings: dict[str, object] = field(default_factory=dict)
    imports: dict[str, tuple[ModuleType, Snapshot]] = field(default_factory=dict)
    values: Snapshot | None = None
    is_assigned_to: bool = False

    def settle(self, path: Path, read: set[str]) -> None:
        """Notes how an `open` leaves things, so that what the job does to them itself is no change."""
        memos = [each for each in vars(self.module).values() if type(each) is functools._lru_cache_wrapper]
        has_memo = any(each.__module__ == self.module.__name__ and each.cache_info().currsize for each in memos)
        if has_memo or changed_global(self.module, self.first, but=self.first.keys() - self.caches()):
            self.files, self.variables = _stamps(read) | self.files, None  # It may keep what `build` has read too.
        self.surroundings, self.values = _surroundings(self.variables), snapshot(self.module)
        modules = {name: sys.modules[name] for name in loaded_imports_of(str(path), self.source)}
        self.imports = {name: (each, snapshot(each)) for name, each in modules.items()}

    def caches(self) -> set[str]:
        return caches_in(self.source, self.first)

    def change(self) -> str | None:
        """Returns something that has changed since then."""
        now = _surroundings(self.variables)
        changes = [name for name in now | self.surroundings if now.get(name) != self.surroundings.get(name)]
        changes += [file for file, stamp in self.files.items() if _stamp(file) != stamp]
        for name, (module, values) in self.imports.items():
            if found := name if sys.modules.get(name) is not module else changed_global(module, values):
                changes.append(found)
        return next(iter(changes), None)


_runs: dict[tuple[Path, Accelerator | None], _Run] = {}


@contextlib.contextmanager
def running_again(job_file: str) -> Iterator[None]:
    """Runs a block in which `load_job` takes no earlier run of a file for granted."""
    job, used = Path(job_file).resolve(), list[_Run]()

    def run_file(path: Path, source: bytes, accelerator: Accelerator | None) -> ModuleType:
        if path != job:
            return load.run_file(path, source, accelerator)
        run = _runs[path, accelerator] = _next_run(path, source, accelerator)
        used.append(run)
        return run.module

    with noting_reads() as read, load.running_anew(job, run_file):
        try:
            yield
        finally:
            for run in used:
                run.settle(job, set(read))


def is_assigned_to(job_file: str) -> bool:
    """Tells whether a job's module has other values here than a fresh process would give it."""
    job = Path(job_file).resolve()
    return any(run.is_assigned_to or _assignment(run) for (path, _), run in _runs.items() if path == job)


def _next_run(path: Path, source: bytes, accelerator: Accelerator | None) -> _Run:
    last = _runs.get((path, accelerator))
    if last is None:
        return _run(path, source, accelerator)
    is_edited = last.source != source
    last.is_assigned_to |= bool(_assignment(last))
    if is_edited:
        is_in_use = last.is_assigned_to and bool(changed_global(last.module, last.first, but=last.caches()))
    else:
        is_in_use = last.is_assigned_to or bool(held_as(last.module, modules_of_jobs()))
    if is_in_use:
        if change := path.name if is_edited else last.change():
            use = "has changed the values of" if last.is_assigned_to else "holds"
            raise BadInput(
                f"{change} has changed since an earlier `open` ran {path.name}. Running it again would replace the "
                f"module {path.stem}, which this process {use}.\n"
                "Give what varies in `settings`, or start a new process."
            )
    else:
        try:
            return _run(path, source, accelerator)
        except BadInput as failure:
            if is_edited:
                raise
            if change := last.change():
                raise BadInput(
                    f"{change} has changed since an earlier `open` ran {path.name}, so it was run again.\n{failure}\n"
                    "If that line cannot be repeated, move it into a module, or give what varies in `settings`."
                ) from failure
            if getattr(sys.modules.get(path.stem), "__file__", None) == str(path):
                del sys.modules[path.stem]
    sys.modules.setdefault(path.stem, last.module)
    return last


def _run(path: Path, source: bytes, accelerator: Accelerator | None) -> _Run:
    with noting_reads() as read, _noting_keys("encodekey") as asked, _noting_keys("decodekey") as listed:
        module = load.run_file(path, source, accelerator)
    return _Run(module, source, _stamps(read), None if listed else asked, snapshot(module))


@contextlib.contextmanager
def _noting_keys(converter: str) -> Iterator[set[str]]:
    """Collects the keys that `os.environ` converts, other than in a library's import: PyTorch's lists all."""
    keys, convert = set[str](), getattr(os.environ, converter)

    def noting(key: Any) -> Any:
        converted = convert(key)
        codes = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
        if is_users_file(next((code.co_filename for code in codes if code.co_name == "<module>"), None)):
            keys.add(os.fsdecode(key))
        return converted

    with mock.patch.object(os.environ, converter, noting):
        yield keys


def _stamps(read: set[str]) -> dict[str, object]:
    own = (file for file in read if is_users_file(file) and not file.endswith(".pyc"))
    return {file: _stamp(file) for file in own if not file.startswith(("/proc/", "/sys/", "/dev/"))}


def _assignment(run: _Run) -> str | None:
    return None if run.values is None else changed_global(run.module, run.values)


def _surroundings(names: set[str] | None) -> dict[str, object]:
    variables = {f"The variable {name}": value for name, value in os.environ.items() if names is None or name in names}
    return {**variables, "The working directory": os.getcwd(), "sys.argv": list(sys.argv)}


def _stamp(file: str) -> object:
    try:
        found = os.stat(file)
        if os.path.isfile(file) and found.st_size <= _MOST_BYTES:
            return zlib.crc32(Path(file).read_bytes())
    except (OSError, ValueError):
        return None
    return found.st_size, found.st_mtime_ns
