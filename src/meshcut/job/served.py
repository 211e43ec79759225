"""Serves a run's frozen texts to those readers of source that a finder of modules does not reach.

- Import hooks, such as jaxtyping's, and `spec_from_file_location` make a `SourceFileLoader` of their own.
- `inspect.getsource`, and so `torch.jit.script`, reads through `linecache`.
- A process that `multiprocessing` or joblib spawns, as for a data loader, imports everything again.

Only Meshcut's own processes call this, since it holds for as long as they live.
"""

import contextlib
import functools
import hashlib
import importlib.util
import io
import linecache
import os
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from importlib.machinery import SourceFileLoader
from pathlib import Path
from typing import Any

from meshcut.storage import cache_folder

_SPAWNERS = ("multiprocessing.spawn", "multiprocess.spawn", "loky.backend.spawn", "joblib.externals.loky.backend.spawn")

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
    read, stat = SourceFileLoader.get_data, SourceFileLoader.path_stats

    def get_data(loader: SourceFileLoader, path: str) -> bytes:
        return read(loader, path) if (text := served_text(os.fspath(path))) is None else text

    def path_stats(loader: SourceFileLoader, path: str) -> Mapping[str, Any]:
        _reach_children()  # This runs at every import, and each of those libraries makes one before it first spawns.
        if served_text(os.fspath(path)) is not None:
            raise OSError  # Python then neither reads nor writes cached bytecode, which stands for the disk's text.
        return stat(loader, path)

    SourceFileLoader.get_data, SourceFileLoader.path_stats = get_data, path_stats  # type: ignore[method-assign,assignment]
    importlib.import_module(_SPAWNERS[0])
    _reach_children()


def _reach_children() -> None:
    """Adds the calls to what each library that has been imported sends to a new process."""
    for name in _SPAWNERS:
        spawner = getattr(sys.modules.get(name), "__dict__", {})
        if (prepare := spawner.get("get_preparation_data")) and not isinstance(prepare, functools.partial):
            spawner["get_preparation_data"] = functools.partial(_with_calls, prepare)


def _with_calls(prepare: Callable[..., dict[str, Any]], *arguments: Any, **keywords: Any) -> dict[str, Any]:
    return prepare(*arguments, **keywords) | {"meshcut": list(_calls.values())}
