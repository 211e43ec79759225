"""Exports a commit as a folder that Hugging Face's `from_pretrained` opens. It streams, as export.py does."""

import itertools
import math
import re
import shutil
import struct
from collections.abc import Collection, Iterator, Mapping
from functools import partial
from pathlib import Path, PurePosixPath
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from meshcut.commits import safetensors_header
from meshcut.commits.disk import Bytes, Disk, publish
from meshcut.commits.shards.reader import Reader
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.model_folder import EXACT, FolderArray, ModelFolder, WeightsFile, json_file
from meshcut.sharding import boxes
from meshcut.weights.export import Content, draft_of, put_in_place
from meshcut.weights.selection import WINDOW_BYTES, converted

if TYPE_CHECKING:
    from meshcut.storage.cloud.paths import ObjectPath

SHARD_BYTES = 5_000_000_000
"""The most that a shard holds, unless it has only one array."""
_SHARD_NUMBER = re.compile(r"(-v[0-9]+)?-[0-9]{5}-of-[0-9]{5}(?=\.safetensors$)")
_METADATA = {"format": "pt", "exported_by": "meshcut"}


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def export_huggingface(reader: Reader, folder: ModelFolder, path: Path, dtype: str | None = None) -> None:
    """Writes the folder to `path`, with floats as `dtype` if that is given. It appears whole or not at all."""
    files = list(folder_files(reader, folder.placed_at(path), dtype))
    aside = path.with_name(f".{path.name}.replaced")
    _require_replaceable(path, folder)
    try:
        with draft_of(path) as draft:
            _settle(path, aside)
            for name, content in files:
                (draft / name).parent.mkdir(parents=True, exist_ok=True)
                publish(Disk(), draft / name, content(), replace=True)
            Disk().sync_directory(draft)
            _require_replaceable(path, folder)  # Somebody may have put a file there meanwhile.
            try:
                if path.exists():
                    path.rename(aside)
                put_in_place(draft, path)
            finally:
                _settle(path, aside)
    except OSError as error:
        raise MeshcutError(f"Cannot write {path}: {error.strerror}. Choose another place.") from None


def _require_replaceable(path: Path, folder: ModelFolder) -> None:
    if not path.parent.is_dir() or (path.exists() and not is_replaceable(path, folder)):
        raise BadInput(f"Cannot write a folder at {path}. Name a new folder, an empty one, or an earlier export.")


def _settle(path: Path, aside: Path) -> None:
    """Deletes an earlier export that was moved aside if another has taken its place, and otherwise puts it back."""
    if aside.is_dir() and any(path.rglob("*.safetensors")):
        shutil.rmtree(aside)
    elif aside.is_dir():
        aside.rename(path)


def _require_leaves(reader: Reader, folder: ModelFolder) -> None:
    for array in (array for file in folder.weights.values() for array in file.arrays.values()):
        if (leaf := reader.schema.by_name.get(array.leaf)) is None or leaf.shape != array.leaf_shape:
            raise BadInput(
                f"Step {reader.commit.step} has no {array.leaf}{list(array.leaf_shape)}, as its model does. "
                "Export a later step, or leave out --huggingface."
            )


def is_replaceable(path: "Path | ObjectPath", folder: ModelFolder) -> bool:
    """Tells whether a directory is empty, or holds an earlier export and nothing else."""
    found = (each for each in path.rglob("*") if not each.is_dir())
    files = {each.relative_to(str(path)).as_posix(): each for each in found}
    weights = {name: file for name, file in files.items() if _SHARD_NUMBER.sub("", name) in folder.weights}
    known = {*weights, *folder.files, *(f"{name}.index.json" for name in folder.weights)}
    is_export = bool(weights) and files.keys() <= known and all(map(_is_exported, weights.values()))
    return path.is_dir() and (is_export or not files)


def is_shard(name: str) -> bool:
    """Tells whether a file is one that readers find only through an index."""
    return bool(_SHARD_NUMBER.search(name))


def has_same_arrays(path: "ObjectPath", name: str, files: Mapping[str, Content]) -> bool:
    """Tells whether a stored weights file, or the shards of a stored index, have the same arrays as in `files`."""

    def is_same(stored: str, new: str) -> bool:
        pieces, length = iter(files[new]()), safetensors_header.LENGTH
        tensors, _ = safetensors_header.decode_header(bytes(next(pieces))[length.size :])
        with (path / stored).open("rb") as file:
            header = file.read(min(*length.unpack(file.read(length.size)), safetensors_header.MAX_HEADER_BYTES))
            is_alike = safetensors_header.decode_header(header)[0] == tensors
            return is_alike and all(file.read(len(piece)) == piece for piece in map(bytes, pieces))

    def places(index: bytes) -> dict[str, str]:
        shards = msgspec.json.decode(index, type=_Index).weight_map
        return {key: PurePosixPath(name).with_name(shard).as_posix() for key, shard in shards.items()}

    try:
        if not name.endswith(".safetensors.index.json"):
            return name.endswith(".safetensors") and is_same(name, name)
        stored, new = places((path / name).read_bytes()), places(b"".join(files[name]()))
        return stored.keys() == new.keys() and all(itertools.starmap(is_same, {(stored[k], new[k]) for k in new}))
    except (FileNotFoundError, ValueError, struct.error, msgspec.DecodeError):  # The stored export is damaged.
        return False


def _is_exported(path: "Path | ObjectPath") -> bool:
    with path.open("rb") as file:
        return msgspec.json.encode(_METADATA)[:-1] in file.read(256)


def folder_files(
    reader: Reader, folder: ModelFolder, dtype: str | None, taken: Collection[str] = ()
) -> Iterator[tuple[str, Content]]:
    """Yields each file's name and content, or raises BadInput if the commit lacks a leaf. Shards avoid `taken`."""
    _require_leaves(reader, folder)
    for name, content in (folder.opening_in(dtype) if dtype else folder).files.items():
        yield name, _whole(content)
    for name, file in folder.weights.items():
        arrays = arrays_in(folder, file, dtype)
        shards = _shards(name, WeightsFile(arrays, file.is_sharded), taken)
        yield from ((shard, partial(_safetensors, reader, held, file.metadata)) for shard, held in shards.items())
        if file.is_sharded:
            places = {key: PurePosixPath(shard).name for shard, held in shards.items() for key in held}
            index = {"metadata": {"total_size": sum(map(_bytes, arrays.values()))}, "weight_map": places}
            yield f"{name}.index.json", _whole(json_file(index))


def _whole(data: bytes) -> Content:
    return lambda: [data]


def arrays_in(folder: ModelFolder, file: WeightsFile, dtype: str | None) -> dict[str, FolderArray]:
    """Returns a file's arrays with floats as `dtype`, if that is given, but for those that the library keeps wide."""
    wide = set(folder.never_rounded.get(dtype or "", ()))

    def in_dtype(array: FolderArray) -> FolderArray:
        is_rounded = "float" in array.dtype and array.leaf not in wide
        return msgspec.structs.replace(array, dtype=dtype) if dtype and is_rounded else array

    return {key: in_dtype(array) for key, array in file.arrays.items()}


def with_all_bits(window: np.ndarray, exact: np.ndarray) -> np.ndarray:
    """Returns a part of a 64-bit tensor, given the same part of its own leaf and of the one under `EXACT`."""
    wide = exact.reshape(-1).view(f"{window.dtype.kind}{2 * window.itemsize}")
    with np.errstate(over="ignore"):
        return np.where(wide.astype(window.dtype) == window.reshape(-1), wide, window.reshape(-1))


def _bytes(array: FolderArray) -> int:
    return math.prod(array.shape) * np.dtype(array.dtype).itemsize


def _shards(name: str, file: WeightsFile, taken: Collection[str]) -> dict[str, dict[str, FolderArray]]:
    """Divides a file's arrays, in their order, among files such as model-00001-of-00004.safetensors."""
    if not file.is_sharded:
        return {name: file.arrays}
    shards: list[dict[str, FolderArray]] = [{}]
    size = 0
    for key, array in file.arrays.items():
        if size and size + _bytes(array) > SHARD_BYTES:
            shards, size = [*shards, {}], 0
        shards[-1][key] = array
        size += _bytes(array)
    stem = name.removesuffix(".safetensors")
    endings = [f"-{number:05}-of-{len(shards):05}.safetensors" for number in range(1, len(shards) + 1)]
    stems = itertools.chain([stem], (f"{stem}-v{version}" for version in itertools.count(2)))
    free = next(stem for stem in stems if not any(stem + ending in taken for ending in endings))
    return {free + ending: arrays for ending, arrays in zip(endings, shards, strict=True)}


def _safetensors(reader: Reader, arrays: Mapping[str, FolderArray], more: dict[str, str]) -> Iterator[Bytes]:
    aligned = sorted(arrays.items(), key=lambda item: -np.dtype(item[1].dtype).itemsize)
    metadata = _METADATA | {"step": str(reader.commit.step)} | more
    yield safetensors_header.encode_header(((key, each.dtype, each.shape) for key, each in aligned), metadata)
    for _, array in aligned:
        leaf = reader.schema.by_name[array.leaf]
        for box in boxes.strips(array.box, WINDOW_BYTES // leaf.itemsize):
            window = _read(reader, leaf.name, box)
            if EXACT + leaf.name in reader.schema.by_name:
                window = with_all_bits(window, _read(reader, EXACT + leaf.name, box))
            yield boxes.raw_bytes(converted(window, array.dtype, leaf.name))


def _read(reader: Reader, name: str, box: tuple[tuple[int, int], ...]) -> np.ndarray:
    """Returns a box of a leaf's first dimensions, with all of any others."""
    leaf = reader.schema.by_name[name]
    box += tuple((0, size) for size in leaf.shape[len(box) :])
    reader.read(name, box, window := np.empty(boxes.extents(box), leaf.dtype))
    return window
