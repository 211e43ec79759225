"""Describes weights that a run starts from. The flags, the Python API and a job all give them in this one form."""

import os
import re
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import force_setattr, replace

from meshcut.errors import BadInput
from meshcut.project.entering import as_data
from meshcut.storage.kinds import bucket_url


class Weights(msgspec.Struct, frozen=True, omit_defaults=True):
    """Stored arrays that replace what `init` makes, for the leaves that have their names."""

    path: str
    """A safetensors file, a folder or an index of such files, or an Orbax checkpoint."""
    prefix: str = ""
    """The part of the state that the names are under, such as "params"."""
    rename: tuple[tuple[str, str], ...] = ()
    """Pairs of a regular expression and its replacement, which are applied in turn to each of the file's names."""
    ignore: tuple[str, ...] = ()
    """Regular expressions. An array whose name in the file matches one is not loaded, and may go unused."""
    leaves: dict[str, str] | None = None
    """The name in the file for each leaf to load. With it no name is matched, and all other arrays are ignored."""

    def __post_init__(self) -> None:
        force_setattr(self, "path", os.fspath(self.path))
        force_setattr(self, "prefix", self.prefix.strip("/"))
        force_setattr(self, "rename", parse_renamings(self.rename))
        force_setattr(self, "ignore", parse_patterns(self.ignore))

    def __str__(self) -> str:
        return f"{self.prefix}={self.path}" if self.prefix else self.path

    @staticmethod
    def parse(text: str) -> "Weights":
        """Parses "PATH" or "PREFIX=PATH". A text that is the name of a file is never split."""
        prefix, equals, path = text.partition("=")
        if not equals or os.path.exists(text) or (":/" in prefix and bucket_url(text)):
            prefix, path = "", text
        if not path:
            raise BadInput(
                f"--init-from {text!r} names no path. Name the weights, or give `none` to start from `init`."
            )
        return Weights(bucket_url(path) or path, prefix)


Source = str | os.PathLike[str] | Weights
Sources = Source | Iterable[Source] | None
Renamings = str | Mapping[str, str] | Iterable[str | tuple[str, str]]
Patterns = str | Iterable[str]


def parse_sources(init_from: Sources, rename: Renamings = (), ignore: Patterns = ()) -> tuple[Weights, ...]:
    """Returns what `--init-from`, `--rename` and `--ignore-weights` say. The last two apply to every source."""
    sources = [each if isinstance(each, Weights) else Weights.parse(os.fspath(each)) for each in _each(init_from)]
    renamings, patterns = parse_renamings(rename), parse_patterns(ignore)
    if (renamings or patterns) and not sources:
        raise BadInput("--rename and --ignore-weights apply to the names in the weights. Give --init-from too.")
    return tuple(
        Weights(each.path, each.prefix, each.rename + renamings, each.ignore + patterns, each.leaves)
        for each in sources
    )


def with_absolute_paths(sources: Iterable[Weights]) -> tuple[Weights, ...]:
    """Returns the sources as another process, in another working directory, must be given them."""
    return tuple(replace(each, path=bucket_url(each.path) or _absolute(each.path)) for each in sources)


def _absolute(path: str) -> str:
    return os.path.join(os.getcwd(), as_data(os.path.expanduser(path)))


def _each(given: Any) -> Iterable[Any]:
    return () if given is None else [given] if isinstance(given, str | os.PathLike | Weights) else given


def parse_patterns(given: Patterns) -> tuple[str, ...]:
    """Returns one or several regular expressions, after checking them."""
    return tuple(_valid(pattern, "")[0] for pattern in _each(given))


def parse_renamings(given: Renamings) -> tuple[tuple[str, str], ...]:
    """Splits each "REGEX=TEXT" at its last equals sign, since a regular expression may have one."""
    pairs = []
    for each in given.items() if isinstance(given, Mapping) else _each(given):
        pattern, _, text = each.rpartition("=") if isinstance(each, str) else (each[0], "", each[1])
        if not pattern:
            raise BadInput(f"--rename '{each}' is not REGEX=TEXT. Write it like '^transformer\\.h\\.=layers.'")
        pairs.append(_valid(pattern, text))
    return tuple(pairs)


def renamed(name: str, renamings: Iterable[tuple[str, str]]) -> str:
    """Applies each renaming in turn."""
    for pattern, text in renamings:
        name = re.sub(pattern, text, name)
    return name


def _valid(pattern: str, text: str) -> tuple[str, str]:
    try:
        re.sub(pattern, text, "")
    except (re.error, IndexError) as error:
        shown = f"{pattern}={text}" if text else pattern
        raise BadInput(f"'{shown}' is not valid as a regular expression: {error}. Correct it.") from None
    return pattern, text
