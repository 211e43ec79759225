"""Keeps a job's code from reading a file that a stranger has put in its way, and so from training on their data.

Python's audit events show each file that is opened through Python, and permissions.py judges it.
"""

import contextlib
import functools
import os
import posix
import re
import stat
import sys
from collections.abc import Callable, Iterator
from types import FrameType, FunctionType
from typing import Any

from meshcut.errors import BadInput
from meshcut.ir.graph import installed_path
from meshcut.job.followed_links import is_end_of_a_link, link_exposure, note_followed
from meshcut.job.guarded_imports import chosen_folders
from meshcut.permissions import belongs_to_a_stranger, exposure, is_open_to_strangers, is_trusted, refuse_if_exposed

_METADATA = re.compile(r"(.*)/[^/]+\.(dist|egg)-info(?=/|$)")
_OF_THE_KERNEL = re.compile(r"/(proc(?!/[^/]+/(cwd|root|fd/\d+)/)|sys|dev(?!/shm|/fd/\d+/))/")
_LOCK = re.compile(r"(?<![bc])lock|lck|mutex|\.pid$", re.IGNORECASE)
"""The names of files that users share in order to take turns, and whose contents are no data."""
_IMPORTS_BY_NAME = {"_find_and_load", "reload"}
"""These run a module that a finder has found."""

_refusals: dict[object, list[BadInput]] = {}
"""What has been refused during each open block."""


@contextlib.contextmanager
def guarding_reads() -> Iterator[None]:
    """Makes `open` raise BadInput, in any thread, for a file that a stranger controls.

    The block raises it again if the job has caught it, since the job would otherwise go on without that data.
    So does each later block inside an outer one, since a thread of the job's may have been refused in between.
    """
    _listen()
    if not _refusals:
        _judge.cache_clear()
    if earlier := next(filter(None, list(_refusals.values())), None):
        raise earlier[0]
    refused = _refusals.setdefault(block := object(), [])
    for module, name, original, stand_in in _STAND_INS:
        if getattr(module, name) is original:
            setattr(module, name, stand_in)
    try:
        yield
    finally:
        del _refusals[block]
        for module, name, original, stand_in in _STAND_INS:
            if not _refusals and getattr(module, name) is stand_in:
                setattr(module, name, original)
        if refused:
            raise refused[0] from None


def check_read(path: str, flags: int, found: os.stat_result, is_code: bool = False) -> None:
    """Raises BadInput if opening an absolute path with these flags would read what a stranger has chosen.

    `found` is its `lstat`. A stranger's name is refused whatever it leads to, since they can change that at any time.
    """
    if flags & os.O_ACCMODE == os.O_WRONLY or flags & os.O_EXCL:
        return
    if _OF_THE_KERNEL.match(path) and not is_end_of_a_link(path):  # Anyone can write their process's `cmdline`.
        return
    holds_no_data = flags & os.O_TRUNC or stat.S_ISDIR(found.st_mode) or (not found.st_size and _is_a_lock(path))
    problem = not holds_no_data and link_exposure(path, chosen_folders)
    if problem and not _belongs_to_a_library(path, is_code):
        raise BadInput(f"Another user could act as you through {path}: {problem}")
    in_the_open = _is_open(os.path.dirname(path))
    if not found.st_mode & stat.S_IWOTH and not in_the_open:
        return  # Every link has that bit. This spares most of a dataset's files a walk along their path.
    is_empty = stat.S_ISREG(found.st_mode) and not found.st_size
    starts_empty = flags & os.O_TRUNC or (flags & (os.O_CREAT | os.O_RDWR) and is_empty)
    if starts_empty and (not in_the_open or is_trusted(found.st_uid) or _is_a_lock(path)):
        return
    if stat.S_ISDIR(found.st_mode) and not (in_the_open and belongs_to_a_stranger(path)):
        return
    if exposure(path) and not _belongs_to_a_library(path, is_code):
        refuse_if_exposed(path)


def _is_a_lock(path: str) -> bool:
    return bool(_LOCK.search(os.path.basename(path)))


def _is_open(folder: str) -> bool:
    """Judges each folder once. Its name alone does not identify it, since anybody may take that if it is deleted."""
    try:
        found = os.stat(folder)
    except OSError:
        return is_open_to_strangers(folder)
    return _judge(folder, found.st_dev, found.st_ino, found.st_uid, found.st_mode)


@functools.lru_cache(maxsize=4096)
def _judge(folder: str, *_identity: int) -> bool:
    return is_open_to_strangers(folder)


def _may_be_exposed(path: str) -> bool:
    """Spares most of a dataset's files a walk along their path."""
    return _is_open(os.path.dirname(path)) or os.path.islink(path)


class _StandIn:
    """Stands in for a function of `os`. It equals that, for `os.supports_dir_fd` and its like."""

    __call__: Callable[..., Any]

    def __init__(self, function: Callable[..., Any]) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function = function

    def __eq__(self, other: object) -> bool:
        return other == self.function

    def __hash__(self) -> int:
        return hash(self.function)


class _VisibleOpen(_StandIn):
    """Is `os.open`, whose audit event leaves out `dir_fd`, and cannot tell which folder a link will lead to."""

    def __call__(self, path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        descriptor = posix.open(path, flags, mode, dir_fd=dir_fd)
        with contextlib.suppress(OSError, TypeError, ValueError):
            if stat.S_ISDIR(os.fstat(descriptor).st_mode):
                note_followed(_absolute(path, dir_fd), _folder_of(descriptor), _may_be_exposed)
        return descriptor


class _VisibleChdir(_StandIn):
    """Is `os.chdir`. Its audit event comes before the call, and a stranger could change their link in between."""

    def __call__(self, path: Any) -> None:
        named = None
        with contextlib.suppress(OSError, TypeError, ValueError):  # It may be a descriptor.
            named = _absolute(path)
        posix.chdir(path)
        with contextlib.suppress(OSError, ValueError):
            if named:
                note_followed(named, os.getcwd(), _may_be_exposed)


_realpath: Any = os.path.realpath


def _visible_realpath(filename: Any, *, strict: Any = False) -> Any:
    """Lends its code to `os.path.realpath`, which `Path.resolve` calls, and so runs with the globals of `os.path`.

    Another function in its place would miss the modules that have imported it, and only one of the two would pickle.
    """
    return _meshcut_realpath(filename, strict)


def _meshcut_realpath(filename: Any, strict: Any) -> Any:
    end = _plain_realpath(filename, strict=strict)
    with contextlib.suppress(OSError, TypeError, ValueError):
        note_followed(_absolute(filename), os.fsdecode(end), _may_be_exposed)
    return end


_STAND_INS: list[tuple[Any, str, Any, Any]] = [
    (os, "open", posix.open, _VisibleOpen(posix.open)),
    (os, "chdir", posix.chdir, _VisibleChdir(posix.chdir)),
]
if getattr(_realpath, "__globals__", None) is vars(os.path):  # Another library's wrapper is left alone.
    _plain_realpath = FunctionType(_realpath.__code__, vars(os.path))
    vars(os.path).update(_meshcut_realpath=_meshcut_realpath)
    _STAND_INS.append((_realpath, "__code__", _realpath.__code__, _visible_realpath.__code__))


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "os.chdir" and _refusals:  # A module may have imported `chdir` before its stand-in was there.
        with contextlib.suppress(OSError, TypeError, ValueError):
            os.path.realpath(arguments[0])
    if event != "open" or not _refusals or isinstance(arguments[0], int):
        return
    name, mode, flags = arguments
    try:
        caller = sys._getframe(1)
        is_code = bool(importing := set(_import_functions(caller)))
        is_loaded = "exec_module" in importing or caller.f_code.co_name == "get_data"
        if is_code and (not is_loaded or importing & _IMPORTS_BY_NAME):
            return  # See guarded_imports.py.
        if caller.f_globals.get("__name__") == "tempfile":
            return  # It calls `open` on its directory, with an opener that makes a new file.
        is_visible = caller.f_code is _VisibleOpen.__call__.__code__
        path = _absolute(name, caller.f_locals["dir_fd"] if is_visible else None)
    except (OSError, TypeError, ValueError):
        return
    try:
        found = os.lstat(path)
    except OSError:
        # A stranger's could appear before the call goes on. Python's own `os.open` may start at another directory.
        if (mode or is_visible) and not flags & os.O_CREAT and _is_open(os.path.dirname(path)):
            raise
        return
    except ValueError:
        return
    try:
        if mode or not os.path.isdir(path):  # Only `os.open` can open a directory, as `shutil.rmtree` does.
            check_read(path, flags, found, is_code)
    except BadInput as refusal:
        if is_code and path.endswith(".pyc"):
            raise PermissionError(str(refusal)) from None  # Python then compiles the source.
        if is_code and _is_found_by_name(getattr(caller.f_locals.get("self"), "name", None), path):
            return
        for refused in list(_refusals.values()):
            refused[:1] = [refusal]
        raise


def _is_found_by_name(module: object, path: str) -> bool:
    """Returns whether `import` would run this very file, as it does for a colleague's editable installation."""
    if not isinstance(module, str):
        return False
    folders = getattr(sys.modules.get(module.rpartition(".")[0]), "__path__", None)
    specs = (finder.find_spec(module, folders) for finder in list(sys.meta_path) if hasattr(finder, "find_spec"))
    return getattr(next(filter(None, specs), None), "origin", None) == path


def _absolute(name: Any, dir_fd: int | None = None) -> str:
    return os.path.join("/" if os.path.isabs(name) else _folder_of(dir_fd), os.fsdecode(name))


def _folder_of(dir_fd: int | None) -> str:
    return os.getcwd() if dir_fd is None else os.readlink(f"/proc/self/fd/{dir_fd}")


def _import_functions(frame: FrameType | None) -> Iterator[str]:
    """Yields the names of the frames from this one outwards, for as long as they are Python's import machinery."""
    while frame and str(frame.f_globals.get("__name__")).startswith(("importlib", "zipimport")):
        yield frame.f_code.co_name
        frame = frame.f_back


def _belongs_to_a_library(path: str, is_code: bool) -> bool:
    """Returns whether a file is part of code that the user already runs, as from a colleague's folder on PYTHONPATH.

    Neither `..` nor a link may lead out of the user's own code, except into a library.
    """
    named = list(_places_of_libraries(path, is_code))
    # Resolving the path of every module is slow, and few files need that.
    return _stays_among(path, named) or _stays_among(path, [*named, *map(os.path.realpath, named)])


def _stays_among(path: str, files_and_folders: list[str]) -> bool:
    places = {place.removesuffix("/__init__.py") for place in files_and_folders}
    around = _places_around(path, places)
    if any(exposure(place) or installed_path(f"{place}/any") for place in around):
        return True  # Imports follow an installer's links too.
    return bool(around and _places_around(os.path.realpath(path), places))


def _places_of_libraries(path: str, is_code: bool) -> Iterator[str]:
    """Yields their files and folders. A module that is being loaded by its path does not vouch for itself."""
    yield from (folder for folder in chosen_folders() if installed_path(f"{folder}/any"))
    if (metadata := _METADATA.match(path)) and os.path.abspath(metadata[1]) in chosen_folders():
        yield metadata[0]
    if is_code:
        yield from filter(exposure, chosen_folders())
    for each in list(sys.modules.values()):
        try:
            module = object.__getattribute__(each, "__dict__")  # `vars` would run a lazy module.
        except AttributeError:
            continue
        file = module.get("__file__")
        if isinstance(file, str) and os.path.isabs(file) and not (is_code and path in (file, module.get("__cached__"))):
            yield file


def _places_around(path: str, places: set[str]) -> list[str]:
    inner = f"{os.path.normpath(path)}/"
    return [place for place in places if inner.startswith(f"{os.path.normpath(place)}/")]
