"""Serves a run's frozen texts to those readers of source that a finder of modules does not reach.

- Import hooks, such as jaxtyping's, and `spec_from_file_location` make a `SourceFileLoader` of their own.
- `inspect.getsource`, and so `torch.jit.script`, reads through `linecache`.
- A process that `multiprocessing` or joblib spawns, as for a data loader, imports everything again.
- So does a Python program that the job starts with `subprocess` or `os.system` (see served_elsewhere.py).

Only Meshcut's own processes call this, since it holds for as long as they live.
"""

import contextlib
import functools
import hashlib
import importlib.util
import io
import linecache
import marshal
import os
import subprocess
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from zipfile import ZipFile

from meshcut.job import served_elsewhere
from meshcut.storage import cache_folder
from meshcut.system.descriptors import memory_file

_SPAWNERS = ("multiprocessing.spawn", "multiprocess.spawn", "loky.backend.spawn", "joblib.externals.loky.backend.spawn")
_SITECUSTOMIZE = Path(served_elsewhere.__file__).read_bytes()
_OLD_MARSHAL_FORMAT = 4
_POSITION_OF_ENV = 10

_texts: dict[str, bytes] = {}
_calls: dict[object, "_Call"] = {}


def serve(texts: Mapping[str, bytes]) -> None:
    """Makes these the texts of their paths, in this process and in those that it spawns."""
    for path, text in texts.items():
        run_in_children(serve, _texts)
        _texts[path] = _texts[os.path.realpath(path)] = text
        _cache_lines(path, text)


def run_in_children(function: Callable[[Any], None], argument: object) -> None:
    """Has each process that this one spawns make a call before it imports anything of the job's."""
    _install()
    _calls[function] = _Call(function, argument)


def served_text(path: str) -> bytes | None:
    """Returns the text that is served for a file, if any, and has `linecache` give it under this spelling too."""
    if (text := _texts.get(path, _texts.get(os.path.realpath(path)))) is not None:
        _cache_lines(path, text)
        with contextlib.suppress(OSError):
            if Path(path).read_bytes() != text:
                _move_numbas_cache()
    return text


def _move_numbas_cache() -> None:
    """Numba files its code under the time of the file on disk, which would mix the edit's code with the frozen."""
    name = hashlib.sha256(b"".join(sorted(set(_texts.values())))).hexdigest()[:16]
    os.environ["NUMBA_CACHE_DIR"] = folder = str(cache_folder("numba") / name)
    if config := sys.modules.get("numba.core.config"):
        vars(config)["CACHE_DIR"] = folder


def _cache_lines(path: str, text: bytes) -> None:
    with contextlib.suppress(SyntaxError, UnicodeError):  # Importing it will say so, if anyone does.
        lines = io.StringIO(importlib.util.decode_source(text).removesuffix("\n") + "\n").readlines()
        linecache.cache[path] = len(text), None, lines, path  # With no time, it is never compared with the disk.


@dataclass
class _Call:
    """Is made by the process that unpickles it."""

    function: Callable[[Any], None]
    argument: object

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, (self.argument,)


@functools.cache
def _install() -> None:
    def text_of(path: str) -> bytes | None:
        _reach_children()  # This runs at every import, and each of those libraries makes one before it first spawns.
        return served_text(path)

    served_elsewhere.load_source_from(text_of)
    _reach_programs()
    importlib.import_module(_SPAWNERS[0])
    _reach_children()


def _reach_programs() -> None:
    """Puts the archive first on the PYTHONPATH of each program that is started, other than Meshcut's own."""
    start, system = subprocess.Popen.__init__, os.system

    @functools.wraps(start)
    def start_served(process: Any, args: Any, *rest: Any, **options: Any) -> None:
        is_meshcuts = sys._getframe(1).f_globals.get("__name__", "").startswith("meshcut.")
        if _texts and not is_meshcuts and len(rest) < _POSITION_OF_ENV:
            given = os.environ if options.get("env") is None else options["env"]
            variables = {os.fsdecode(name): value for name, value in given.items()}
            path = filter(None, [_archive(), os.fsdecode(variables.get("PYTHONPATH", ""))])
            options["env"] = variables | {"PYTHONPATH": os.pathsep.join(path)}
        start(process, args, *rest, **options)

    @functools.wraps(system, assigned=("__name__", "__qualname__", "__doc__"))
    def system_served(command: Any) -> int:
        return system(f'export PYTHONPATH="{_archive()}${{PYTHONPATH:+:$PYTHONPATH}}"; {os.fsdecode(command)}')

    system_served.__module__ = "os"  # Pickle finds a function by its name.
    subprocess.Popen.__init__, os.system = start_served, system_served  # type: ignore[method-assign,assignment]


def _archive() -> str:
    return f"/proc/{os.readlink('/proc/self')}/fd/{_archive_of(frozenset(_texts.items()))}"


@functools.cache
def _archive_of(texts: frozenset[tuple[str, bytes]]) -> int:
    with open(file := memory_file("served"), "wb", closefd=False) as stream, ZipFile(stream, "w") as archive:
        archive.writestr("sitecustomize.py", _SITECUSTOMIZE)
        archive.writestr(served_elsewhere.TEXTS_FILE, marshal.dumps(dict(texts), _OLD_MARSHAL_FORMAT))
    return file


def _reach_children() -> None:
    """Adds the calls to what each library that has been imported sends to a new process."""
    for name in _SPAWNERS:
        spawner = getattr(sys.modules.get(name), "__dict__", {})
        if (prepare := spawner.get("get_preparation_data")) and not isinstance(prepare, functools.partial):
            spawner["get_preparation_data"] = functools.partial(_with_calls, prepare)


def _with_calls(prepare: Callable[..., dict[str, Any]], *arguments: Any, **keywords: Any) -> dict[str, Any]:
    return prepare(*arguments, **keywords) | {"meshcut": list(_calls.values())}
