"""Lists the arrays that a path of weights holds: a safetensors file, a folder or an index of those, or Orbax's tree."""

import json
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

import msgspec
import numpy as np

from meshcut.commits.disk import Bytes
from meshcut.commits.retries import with_retries
from meshcut.errors import BadInput
from meshcut.sharding import Box
from meshcut.storage.files import AnyPath
from meshcut.weights.orbax import arrays_in_orbax, item_directory
from meshcut.weights.safetensors_arrays import arrays_in

T = TypeVar("T")
HEAD = "lm_head.weight"
UNKNOWN = ""
"""What the head equals, if the configuration that would say so cannot be read."""


class StoredArray(Protocol):
    """An array in a file of weights, any box of which can be read without the rest."""

    @property
    def path(self) -> AnyPath:
        """The file or directory that holds it."""

    @property
    def place(self) -> int | str:
        """Its offset or name there."""

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape of the whole array."""

    @property
    def dtype(self) -> str:
        """The name of the dtype in which it is stored."""

    @property
    def table(self) -> memoryview | None:
        """The table of its chunks, if it is not stored in one piece."""

    def read(self, box: Box, out: np.ndarray) -> None:
        """Reads a box into the front of `out`, converting it to the dtype of `out`."""

    def pieces(self) -> Iterator[Bytes]:
        """Yields the whole array's bytes, a few at a time."""


class Layout(NamedTuple):
    """The files that make up some weights. Finding them reads none of their headers."""

    parts: list[AnyPath]
    """The absolute paths of the safetensors files, or else of the Orbax tree."""
    indexed: dict[str, AnyPath]
    """The file of each array that an index lists."""
    passed_over: list[str]
    """The folder's other safetensors files, such as a variant in float16."""


class Listing(NamedTuple):
    """The arrays of some weights, by the names that they have there."""

    arrays: dict[str, StoredArray]
    aliases: dict[str, str]
    """For each tied array that is not stored, the name of the one that it equals, or UNKNOWN."""


def find_layout(path: AnyPath) -> Layout:
    """Returns the files to read. A folder with an index holds just what that lists, or its model.safetensors."""
    if not path.exists():
        raise BadInput(f"There are no weights at {path}. They must be at that path on every machine.")
    path = path.absolute()
    if not path.is_dir():
        return _by_indexes([path], []) if path.suffix == ".json" else Layout([path], {}, [])
    files = _visible(path, "*.safetensors")
    plain = [file for file in files if not _is_variant(file)]
    if indexes := _visible(path, "*.safetensors.index.json"):
        if path / "adapter_model.safetensors" in files:
            raise BadInput(f"{path} holds both a model and an adapter. Name the model's index, or the adapter's file.")
        if (whole := path / "model.safetensors") in files and _is_unlisted(whole, indexes):  # As Transformers does.
            return Layout([whole], {}, [file.name for file in files if file != whole])
        return _by_indexes([index for index in indexes if not _is_variant(index)], files)
    if (indexes := _visible(path, "*.safetensors.index.*.json")) and not (path / "model.safetensors").exists():
        return _by_indexes(indexes, files)
    if not files and (pickles := _visible(path, "pytorch_model*.bin")):
        raise BadInput(f"{path} has {pickles[0].name} and no safetensors. Download those, or convert it to them.")
    _require_whole_series(path, plain)
    return Layout(plain or [item_directory(_orbax_tree(path))], {}, [file.name for file in files if file not in plain])


def _orbax_tree(path: AnyPath) -> Path:
    if not isinstance(path, Path):
        raise BadInput(f"{path} holds no safetensors files. If it is an Orbax checkpoint, download it first.")
    return path


def _visible(folder: AnyPath, pattern: str) -> list[AnyPath]:
    """Leaves out hidden files, such as the ._model.safetensors that macOS adds to a copy."""
    return sorted(folder.glob(f"[!.]{pattern}"), key=str)


def _is_variant(file: AnyPath) -> bool:
    """Returns whether a file is like model.fp16.safetensors, and lies beside the plain one."""
    plain = re.sub(r"\.[a-z][^.]*(?=\.safetensors)", "", file.name)
    return plain != file.name and file.with_name(plain).exists()


class _Index(msgspec.Struct):
    """The file in which a model of several safetensors files says which of them holds each array."""

    weight_map: dict[str, str]


def _decode(path: AnyPath, kind: type[T]) -> T:
    return msgspec.json.decode(with_retries(path.read_bytes).decode("utf-8-sig"), type=kind)


def _read_index(index: AnyPath) -> dict[str, str]:
    try:
        return _decode(index, _Index).weight_map
    except (OSError, ValueError, msgspec.DecodeError, RecursionError) as error:
        raise BadInput(f"Cannot read the index {index}: {error}. Download it again.") from None


def _is_unlisted(file: AnyPath, indexes: Sequence[AnyPath]) -> bool:
    return all(file.name not in _read_index(index).values() for index in indexes)


def _by_indexes(indexes: Sequence[AnyPath], others: Sequence[AnyPath]) -> Layout:
    indexed: dict[str, AnyPath] = {}
    for index in indexes:
        listed = _read_index(index)
        if repeated := listed.keys() & indexed.keys():
            raise BadInput(f"More than one index of {index.parent} lists {min(repeated)}. Name just one index.")
        indexed |= {name: index.parent / file for name, file in listed.items()}
    parts = sorted(set(indexed.values()), key=str)
    if missing := [part.name for part in parts if not part.exists()]:
        raise _unfinished(indexes[0].parent, missing)
    return Layout(parts, indexed, [file.name for file in others if file not in parts])


def _require_whole_series(folder: AnyPath, files: Sequence[AnyPath]) -> None:
    """Without an index, names like x-00001-of-00004.safetensors tell whether a file is missing."""
    matches = (re.fullmatch(r"(.*-)[0-9]+-of-([0-9]+)\.safetensors", file.name) for file in files)
    for (stem, total), count in Counter(match.groups() for match in matches if match).items():
        if count < int(total):
            raise _unfinished(folder, [f"{int(total) - count} of the files {stem}*-of-{total}.safetensors"])


def _unfinished(folder: AnyPath, missing: Sequence[str]) -> BadInput:
    return BadInput(f"The model in {folder} lacks {some(missing)}. Finish downloading it, or name just one file.")


def list_arrays(layout: Layout) -> Listing:
    """Reads the headers of the files."""
    arrays: dict[str, StoredArray] = {}
    aliases: dict[str, str] = {}
    for part in layout.parts:
        found: Mapping[str, StoredArray]
        found, tied = (arrays_in_orbax(_orbax_tree(part)), {}) if part.is_dir() else arrays_in(part)
        found = {name: array for name, array in found.items() if layout.indexed.get(name, part) == part}
        if repeated := found.keys() & arrays.keys():
            raise BadInput(f"{min(repeated)} is in more than one file of {part.parent}. Name just one of the files.")
        arrays |= found
        aliases |= tied
    if missing := sorted(layout.indexed.keys() - arrays.keys() - aliases.keys()):
        folder = layout.parts[0].parent
        raise BadInput(f"No file of {folder} has {some(missing)}, which its index lists. Download the model again.")
    aliases = {name: stored for name, stored in aliases.items() if name not in arrays and stored in arrays}
    if layout.parts and HEAD not in {*arrays, *aliases}:
        aliases = _tied_head(layout.parts[0].parent / "config.json", arrays) | aliases
    return Listing(arrays, aliases)


def _tied_head(config_file: AnyPath, arrays: Mapping[str, StoredArray]) -> dict[str, str]:
    """Transformers leaves a tied head out of the file, and says so only in the model's configuration.

    It writes that with Python's json, which allows Infinity. A model that also takes images has a part for its text.
    """
    try:
        config = json.loads(with_retries(config_file.read_bytes)) if config_file.is_file() else None
    except (OSError, ValueError, RecursionError):
        return {HEAD: UNKNOWN}
    if not (isinstance(config, dict) and "model_type" in config):
        return {}
    parts = [part for part in (config.get("text_config"), config) if isinstance(part, dict)]
    if not any([part["tie_word_embeddings"] for part in parts if "tie_word_embeddings" in part] or [True]):
        return {}
    if size := next((part["vocab_size"] for part in parts if "vocab_size" in part), None):
        tables = [name for name, array in arrays.items() if array.shape[:-1] == (size,)]
    else:  # The part for text leaves out what its class has by default.
        tables = [name for name in arrays if len(parts) > 1 and name.endswith("embed_tokens.weight")]
    return {HEAD: tables[0]} if len(tables) == 1 else {}


def some(names: Sequence[str], shown: int = 3) -> str:
    """Lists the first few names, and counts the rest."""
    more = f" and {len(names) - shown} more" if len(names) > shown else ""
    return (", ".join(names[:shown]) or "nothing") + more
