"""Turns the patterns, prefixes and folders that a user names into the files of a corpus."""

import contextlib
import glob
import itertools
import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from meshcut.data.tokens.formats import INDEX_SUFFIXES, TokenFile, describe_file, index_of, matches_folder
from meshcut.data.tokens.kinds import require_one_kind
from meshcut.errors import BadInput
from meshcut.project.entering import as_data
from meshcut.storage.kinds import bucket_url, refuse_url
from meshcut.storage.permissions import refuse_if_exposed

Patterns = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]


_listings: list[tuple[frozenset[str], float]] = []


@contextlib.contextmanager
def as_listed(paths: Iterable[str], at: float) -> Iterator[None]:
    """Runs a block in which patterns leave out the files that were added after a command had found these."""
    _listings.append((frozenset(paths), at))
    try:
        yield
    finally:
        _listings.pop()


def _as_listed(paths: list[str]) -> list[str]:
    """An older file stays, since it shows that the command's machine lacks part of the corpus."""
    for listed, at in _listings:
        if not listed.isdisjoint(paths):
            return [path for path in paths if path in listed or not (bucket_url(path) or os.lstat(path).st_ctime > at)]
    return paths


def find_token_files(patterns: Patterns, dtype: Any) -> list[TokenFile]:
    """Describes the files that the patterns name, in their order. An index stands for its file, and not for another."""
    declared = _integer_dtype(dtype)
    each = [patterns] if isinstance(patterns, str | os.PathLike) else patterns
    files: list[TokenFile] = []
    for url, group in itertools.groupby(each, bucket_url):
        if url:
            from meshcut.data.tokens.in_bucket import find_in_bucket  # It needs an extra.

            found = {file.path: file for file in find_in_bucket(url, declared)}
            files += [found[path] for path in _as_listed(list(found))] * len(list(group))
        else:
            files += _find_on_disk(group, declared)
    if declared and files and all(file.dtype.itemsize != declared.itemsize for file in files):
        raise BadInput(
            f"dtype is {declared}, but {files[0].path} holds {files[0].dtype}, by its header or index. "
            "Leave `dtype` out: it is only for raw files."
        )
    return files


def _find_on_disk(patterns: Iterable[str | os.PathLike[str]], declared: np.dtype[np.integer] | None) -> list[TokenFile]:
    texts = [os.fspath(pattern) for pattern in patterns]
    matches = [(text, _as_listed(matching_files(_declared(_completed(text))))) for text in texts]
    present = {path for _, named in matches for path in named}
    files: list[TokenFile] = []
    for pattern, named in matches:
        paths = [owner for path in named if (owner := _indexed_by(path) or path) == path or owner not in present]
        for path in paths:
            for read in filter(None, (path, index_of(path))):
                refuse_if_exposed(read, may_be_missing=not os.path.lexists(read))
        described = [describe_file(path, declared) for path in paths]
        require_one_kind(pattern, described)
        files += described
    return files


def matching_files(pattern: str) -> list[str]:
    """Returns the files that a pattern or a folder names, sorted. `**` stands for any number of folders."""
    refuse_url(pattern)
    pattern = os.path.expanduser(pattern)
    if os.path.isdir(pattern):
        pattern = os.path.join(glob.escape(pattern), "*")
    elif os.path.lexists(pattern):
        return [pattern]
    paths = sorted(set(glob.glob(pattern, recursive=True)))
    folders = set(filter(os.path.isdir, paths))
    if folders and "**" not in pattern:
        raise matches_folder(pattern, min(folders))
    if len(folders) == len(paths):
        raise BadInput(f"No file matches {pattern}. Check the path.")
    return [path for path in paths if path not in folders]


def _completed(pattern: str) -> str:
    """Megatron names a corpus by the prefix of its two files."""
    return f"{pattern}.bin" if os.path.lexists(f"{pattern}.idx") and not os.path.isfile(pattern) else pattern


def _declared(pattern: str) -> str:
    """Tells the project's copy that a pattern's files and their indexes are data."""
    for suffix, index in INDEX_SUFFIXES.items():
        if pattern.endswith(suffix):
            as_data(pattern.removesuffix(suffix) + index)
    return as_data(pattern)


def _indexed_by(path: str) -> str | None:
    """Returns the file of tokens whose index this is, if it is one."""
    owners = (path.removesuffix(index) + suffix for suffix, index in INDEX_SUFFIXES.items() if path.endswith(index))
    return next(filter(os.path.lexists, owners), None)


def _integer_dtype(dtype: Any) -> np.dtype[np.integer] | None:
    try:
        if dtype is None or np.dtype(dtype).kind in "iu":
            return None if dtype is None else np.dtype(dtype)
    except TypeError:
        pass
    raise BadInput(f"dtype is {dtype!r}. Tokens must be integers, such as np.uint16 or np.uint32.")
