"""Serves a run's frozen texts to those readers of source that a finder of modules does not reach.

- Import hooks, such as jaxtyping's, and `spec_from_file_location` make a `SourceFileLoader` of their own.
- `inspect.getsource`, and so `torch.jit.script`, reads through `linecache`.
- A process that `multiprocessing` spawns, as for a data loader, imports everything again.

Only Meshcut's own processes call this, since it holds for as long as they live.
"""

import contextlib
import functools
import importlib.util
import io
import linecache
import multiprocessing.spawn
import os
from collections.abc import Mapping
from importlib.machinery import SourceFileLoader
from typing import Any

_texts: dict[str, bytes] = {}


def serve(texts: Mapping[str, bytes]) -> None:
    """Makes these the texts of their paths, in this process and in those that it spawns."""
    for path, text in texts.items():
        _install()
        _texts[path] = _texts[os.path.realpath(path)] = text
        _cache_lines(path, text)


def served_text(path: str) -> bytes | None:
    """Returns the text that is served for a file, if any, and has `linecache` give it under this spelling too."""
    if (text := _texts.get(path, _texts.get(os.path.realpath(path)))) is not None:
        _cache_lines(path, text)
    return text


def _cache_lines(path: str, text: bytes) -> None:
    with contextlib.suppress(SyntaxError, UnicodeError):  # Importing it will say so, if anyone does.
        lines = io.StringIO(importlib.util.decode_source(text).removesuffix("\n") + "\n").readlines()
        linecache.cache[path] = len(text), None, lines, path  # With no time, it is never compared with the disk.


class _ForChild:
    """Calls `serve` in the process that unpickles it."""

    def __reduce__(self) -> tuple[Any, ...]:
        return serve, (_texts,)


@functools.cache
def _install() -> None:
    read, stat = SourceFileLoader.get_data, SourceFileLoader.path_stats
    prepare = multiprocessing.spawn.get_preparation_data

    def get_data(loader: SourceFileLoader, path: str) -> bytes:
        return read(loader, path) if (text := served_text(os.fspath(path))) is None else text

    def path_stats(loader: SourceFileLoader, path: str) -> Mapping[str, Any]:
        if served_text(os.fspath(path)) is not None:
            raise OSError  # Python then neither reads nor writes cached bytecode, which stands for the disk's text.
        return stat(loader, path)

    SourceFileLoader.get_data, SourceFileLoader.path_stats = get_data, path_stats  # type: ignore[method-assign,assignment]
    multiprocessing.spawn.get_preparation_data = lambda name: prepare(name) | {"meshcut_texts": _ForChild()}
