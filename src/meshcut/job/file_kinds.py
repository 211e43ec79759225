"""Tells the files that may hold a job's settings from data and its indexes (see configuration.py)."""

import functools
import itertools
import os
import sys
from pathlib import Path

MOST_BYTES = 256 << 10
"""A larger file is data."""
MOST_FILES = 500
"""So is a folder with as many files as this."""
SETTINGS = {".yaml", ".yml", ".toml", ".gin", ".ini", ".cfg", ".conf", ".json5", ".jsonc", ".flags", ".py"}

_DATA = {".jsonl", ".csv", ".tsv", ".bin", ".idx", ".npy", ".npz", ".parquet", ".arrow", ".tar", ".gz", ".zst", ".pt"}
_FOLDERS_OF_DATA = {"data", "dataset"}
_FOLDERS_OF_SETTINGS = {"cfg", "conf", "config", "configuration", "setting"}


def is_among_data(path: str) -> bool:
    """Returns whether a file is data, or may be an index. One beside the code, or named in the command, is no index."""
    folder = os.path.dirname(path)
    if suffix_of(path) in SETTINGS:
        return False
    name = _singular(os.path.basename(folder))
    if path in named_files() or is_beside_code(path) or name in _FOLDERS_OF_SETTINGS:
        return _is_data(path)
    return (name in _FOLDERS_OF_DATA and _has_text(folder)) or _has_data(folder)


def is_called_settings(path: str) -> bool:
    """Returns whether a file or its folder has a name such as `config`."""
    return not _FOLDERS_OF_SETTINGS.isdisjoint(map(_singular, (Path(path).stem, Path(path).parent.name)))


def is_beside_code(path: str) -> bool:
    """Returns whether a file lies in the working directory, or in one that modules are imported from."""
    return os.path.dirname(path) in (os.getcwd(), *sys.path)


@functools.cache
def named_files() -> set[str]:
    """Returns the paths that the command's words may be."""
    return {os.path.abspath(os.path.expanduser(word.rpartition("=")[2])) for word in sys.argv}


def suffix_of(path: str) -> str:
    """Returns a path from its last dot on, in lower case."""
    return path[path.rfind(".") :].lower()


def read_small(path: str) -> bytes:
    """Reads a small file, with a flag by which the hook knows its own reading. It raises OSError for anything else."""
    if not os.path.isfile(path) or os.path.getsize(path) > MOST_BYTES:
        raise OSError
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read()


def _is_data(path: str) -> bool:
    """It opens no file, since a neighbour of the one that the job reads may be a stranger's."""
    is_large = os.path.isfile(path) and os.path.getsize(path) > MOST_BYTES
    return is_large or suffix_of(path) in _DATA


def _singular(name: str) -> str:
    return name.lower().removesuffix("s")


@functools.cache
def _has_text(folder: str) -> bool:
    """Returns whether a folder that is called `data` may hold some. `configs/data`, or one of only JSON, does not."""
    if any(_singular(each) in _FOLDERS_OF_SETTINGS for each in Path(folder).parts) or not os.access(folder, os.R_OK):
        return False
    with os.scandir(folder) as entries:
        names = (each.name for each in itertools.islice(entries, MOST_FILES) if not each.name.startswith((".", "__")))
        return any(suffix_of(name) not in {*SETTINGS, ".json", ".md"} for name in names)


@functools.cache
def _has_data(folder: str) -> bool:
    """An index lies beside its shards, or beside their folders."""
    waiting, room = [folder] * os.path.isdir(folder), MOST_FILES
    while waiting:
        if not os.access(inner := waiting.pop(), os.R_OK):
            continue
        with os.scandir(inner) as entries:
            shown = list(itertools.islice((each for each in entries if not each.name.startswith((".", "__"))), room))
        if (room := room - len(shown)) <= 0 or any(_is_data(each.path) for each in shown):
            return True
        waiting += [each.path for each in shown if each.is_dir()]
    return False
