"""Tells a cache to which other jobs have added their entries from an edited file (see configuration.py)."""

import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from meshcut.job.file_kinds import SETTINGS, is_beside_code, is_called_settings, named_files, suffix_of
from meshcut.job.submitted import digest_of

MOST_ENTRIES = 2000
"""A larger cache must stay as it is, since a submission carries a hash of each entry."""


def is_cache(path: str) -> bool:
    """Returns whether a file or its folder is called a cache, and nothing marks it as settings."""
    name = "/".join(Path(path).parts[-1 if is_beside_code(path) else -2 :]).lower()
    is_settings = suffix_of(path) in SETTINGS or path in named_files() or is_called_settings(path)
    return "cache" in name and not is_settings


def digest_of_entries(text: bytes) -> str:
    """Returns what `has_only_grown` needs to know of a text."""
    entries = _entries(text)
    return ",".join(entries) if len(entries) <= MOST_ENTRIES else digest_of(text)


def has_only_grown(text: bytes, digest: str, source: Iterable[bytes]) -> bool:
    """Returns whether every earlier entry is as it was, and the job's source does not ask for a new one by name."""
    entries, earlier = _entries(text), set(filter(None, digest.split(",")))
    words = {word for each in source for word in re.findall(r"\w+", each.decode(errors="replace"))}
    new = (keys for entry, keys in entries.items() if keys and entry not in earlier)
    return earlier <= entries.keys() and not any(map(words.issuperset, new))


def _entries(text: bytes) -> dict[str, tuple[str, ...]]:
    """Returns the keys that lead to each value of a JSON text, by a hash of both. Any other text has lines."""
    try:
        return {digest_of(ascii(leaf).encode())[:8]: leaf[0] for leaf in _leaves(json.loads(text), ())}
    except (ValueError, RecursionError):
        return {digest_of(b"%d %b" % line)[:8]: () for line in enumerate(text.splitlines())}


def _leaves(value: object, keys: tuple[str, ...]) -> Iterator[tuple[tuple[str, ...], object]]:
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from _leaves(inner, (*keys, key))
    else:
        yield keys, value
