"""Has Python ask a project's copy about each file that it opens or imports.

`open` is replaced, so that it can give the copy's text, and `os.stat`, so that no cache stores that text under the
edited file's time. Python announces every other way of opening a file, and one that would read a change is refused.
"""

import builtins
import contextlib
import functools
import io
import os
import sys
import tokenize
from collections.abc import Callable, Iterator, Sequence
from importlib import machinery, util
from stat import S_ISREG
from types import ModuleType
from typing import Any

from meshcut.project import missing
from meshcut.project.code import Stamp, is_within
from meshcut.project.copy import IGNORE_FILE, Copy
from meshcut.project.own_code import is_users_code
from meshcut.system.descriptors import memory_file

WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

_pythons_open, _pythons_stat, _path_stats = io.open, os.stat, machinery.SourceFileLoader.path_stats
_active: list["Opening"] = []


class Opening:
    """One process's reads, writes and imports. It stands first on `sys.meta_path`."""

    def __init__(self, copy: Copy, is_jobs_turn: Callable[[], bool]) -> None:
        """Unless it `is_jobs_turn`, only Python source concerns the copy."""
        self._copy, self._is_jobs_turn = copy, is_jobs_turn
        self.listeners: list[Callable[[str, tuple[Any, ...]], None]] = []
        """These get the job's audit events, and an "open" for each text that the copy gives."""

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        """Runs a block in which Python asks the copy."""
        _replace_functions()
        if not all(self._copy.at_start.values()):
            missing.replace_other_looks(_status_if_missing)
        folders = map(self._copy.here, self._copy.code.search_path)
        sys.path += [each for each in folders if each not in map(os.path.realpath, sys.path)]
        sys.meta_path.insert(0, self)
        _active.append(self)
        try:
            yield
        finally:
            _active.remove(self)
            sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not self]

    def real_path(self, name: Any, is_write: bool = False) -> str:
        """Returns the real path for an argument of `open`, or "" if that cannot concern the copy."""
        with contextlib.suppress(TypeError, ValueError, OSError):  # It is a descriptor, or the call itself reports it.
            path = os.fsdecode(name)
            is_wanted = "/site-packages/" not in path and (path.endswith(".py") or self._is_jobs_turn())
            if is_wanted and (is_write or os.path.basename(path) in self._copy.names or os.path.islink(path)):
                return self._copy.resolved(path)
        return ""

    def text_for(self, name: Any) -> bytes | None:
        """Returns the copy's text, unless the disk's will do."""
        text = self._copy.text_for(self.real_path(name))
        if text is not None:
            self._tell("open", (name, "r", os.O_RDONLY))
        return text

    def stamp_for(self, name: Any) -> Stamp | None:
        """Returns the copy's stamp, unless the disk's will do."""
        return self._copy.stamp_for(self.real_path(name))

    def status_if_missing(self, name: Any) -> os.stat_result | None:
        """Returns the status of a settings file that only the copy has, or None for any other name."""
        return missing.status_of(self._copy, lambda: self.real_path(name))

    def is_copied(self, name: str) -> bool:
        """Tells whether the copy has a file."""
        return self.real_path(name) in self._copy.files

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Takes one of Python's audit events."""
        if event == "open" and arguments[2] & os.O_NONBLOCK:  # This is Meshcut's own look.
            return
        if event == "open" and not arguments[2] & WRITING:
            self._note_read(arguments[0])
        elif event in ("open", "os.truncate"):
            self._note_write(arguments[0])
        elif event == "os.remove":
            self._note_write(*arguments)
        elif event in LISTING_EVENTS and self._is_jobs_turn():
            missing.refuse_listing(self._copy, arguments[0])
        elif event == "os.rename":
            self._note_write(arguments[0], arguments[2], is_moved=True)
            self._note_write(arguments[1], arguments[3], is_moved=True)
        self._tell(event, arguments)

    def _tell(self, event: str, arguments: tuple[Any, ...]) -> None:
        for listener in self.listeners if self._is_jobs_turn() else ():
            listener(event, arguments)

    def _note_read(self, name: Any) -> None:
        if path := self.real_path(name):
            self._copy.note_read(path)
            self._copy.refuse_if_relinked({os.path.realpath(os.fsdecode(name))} - {path})

    def _note_write(self, name: Any, folder: int = -1, is_moved: bool = False) -> None:
        if self._is_jobs_turn() and not isinstance(name, int):
            path = name if folder < 0 else os.path.join(f"/proc/self/fd/{folder}", os.fsdecode(name))
            self._copy.note_write(self.real_path(path, is_write=True), is_moved)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> machinery.ModuleSpec | None:
        """Finds the module that the command has had, or else the disk's, or else one that only the copy still has."""
        copy, spec = self._copy, self._find_on_disk(name, path)
        file = spec.origin if spec and spec.has_location else None
        if name in copy.code.modules:
            own = copy.here(copy.code.modules[name])
            return spec if file and copy.resolved(file) == own else util.spec_from_file_location(name, own)
        if file and file.endswith(".py") and is_users_code(name, file):
            self._refuse_if_new(copy.resolved(file))
        if spec and spec.origin:
            return spec
        stems = [os.path.join(os.path.abspath(x), name.rpartition(".")[2]) for x in path or map(str, sys.path)]
        for file in (stem + suffix for stem in stems for suffix in ("/__init__.py", ".py")):
            if copy.holds(file):
                return util.spec_from_file_location(name, file)
        if not spec and not copy.folders.isdisjoint(stems):
            spec = machinery.ModuleSpec(name, None)
            spec.submodule_search_locations = [stem for stem in stems if stem in copy.folders]
        return spec

    def _find_on_disk(self, name: str, path: Sequence[str] | None) -> machinery.ModuleSpec | None:
        """Asks the later finders. The earlier ones have been asked, and may be asking this one."""
        later = sys.meta_path[sys.meta_path.index(self) + 1 :] if self in sys.meta_path else []
        return next(filter(None, (each.find_spec(name, path) for each in later if hasattr(each, "find_spec"))), None)

    def _refuse_if_new(self, file: str) -> None:
        """Refuses a module that is younger than the copy, in a folder that the copy has or had no room for."""
        copy, code = self._copy, self._copy.code
        if file in copy.files or not self._is_jobs_turn():
            return
        is_cut = any(is_within(file, copy.here(folder)) for folder in code.cut)
        is_new = code.is_complete and os.path.dirname(file) in copy.folders
        if (is_cut or is_new) and os.stat(file).st_ctime > code.frozen_at and not copy.is_written(file):
            from meshcut.project.packing import Ignored

            if file not in Ignored():
                copy.refuse(
                    f"{file} has been edited since the command began, and the project's copy does not have it.\nRun "
                    f"the command again. If the copy is full, list what the job does not need in {IGNORE_FILE}."
                )


class _Open:
    """Stands in for `open`. Unlike a function, it does not become a method when a class keeps it."""

    def __call__(self, file: Any, mode: str = "r", *given: Any, **options: Any) -> Any:
        is_plain_read = isinstance(mode, str) and set(mode) <= set("rbt") and not options.get("opener")
        text = _active[-1].text_for(file) if _active and is_plain_read else None
        if text is None:
            return _pythons_open(file, mode, *given, **options)
        with _pythons_open(descriptor := memory_file("copy"), "wb", closefd=False) as stream:
            stream.write(text)
            stream.seek(0)
        opened = _pythons_open(descriptor, mode, *given, **options)
        buffered: Any = getattr(opened, "buffer", opened)
        getattr(buffered, "raw", buffered).name = os.fspath(file)
        return opened

    def __reduce__(self) -> str:
        return "open"


def _status_if_missing(name: Any) -> os.stat_result | None:
    return _active[-1].status_if_missing(name) if _active else None


def stat(path: Any, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> os.stat_result:
    """Stands in for `os.stat`."""
    try:
        found = _pythons_stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    except FileNotFoundError:
        if dir_fd is None and (copied := _status_if_missing(path)):
            return copied
        raise
    stamp = _active[-1].stamp_for(path) if _active and dir_fd is None and S_ISREG(found.st_mode) else None
    if not stamp:
        return found
    size, modified_ns, _ = stamp
    fields = (*found[:6], size, found[7], modified_ns // 10**9, found[9])
    others: Any = found.__reduce__()[1][1]
    return os.stat_result(fields, others | {"st_mtime": modified_ns / 1e9, "st_mtime_ns": modified_ns})


def _stats_for_bytecode(loader: machinery.SourceFileLoader, path: str) -> Any:
    """Keeps a loader from reading or writing the bytecode of a copied module, which goes by the disk's text."""
    if _active and _active[-1].is_copied(path):
        raise OSError(path)
    return _path_stats(loader, path)


@functools.cache
def _replace_functions() -> None:
    stand_in = functools.update_wrapper(_Open(), _pythons_open)
    # Imports read through `_io`, and tracebacks through `tokenize`.
    for module, name in ((builtins, "open"), (io, "open"), (sys.modules["_io"], "open"), (tokenize, "_builtin_open")):
        setattr(module, name, stand_in)
    os.stat = stat
    for abilities in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
        abilities.add(stat)
    machinery.SourceFileLoader.path_stats = _stats_for_bytecode  # type: ignore[method-assign, assignment]
    sys.addaudithook(_on_event)


PROGRAM_EVENTS = ("subprocess.Popen", "os.system", "os.posix_spawn", "os.fork")
LISTING_EVENTS = ("os.listdir", "os.scandir")
_EVENTS = frozenset(("open", "os.truncate", "os.remove", "os.rename", *PROGRAM_EVENTS, *LISTING_EVENTS))


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _EVENTS and _active:
        _active[-1].on_event(event, arguments)
