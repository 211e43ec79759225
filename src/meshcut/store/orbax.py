"""Orbax checkpoints, in and out. They are Zarr arrays, read and written with TensorStore, and a tree in JSON.

Orbax itself wants every array on JAX devices or whole in memory, so only the tests use it, as the judge.
"""

import contextlib
import importlib.util
import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from meshcut.errors import BadInput, MeshcutError
from meshcut.layout import Box
from meshcut.store import boxes
from meshcut.store.export import windows
from meshcut.store.reader import Reader
from meshcut.store.shard_file import SLAB_BYTES
from meshcut.wire import BlockingChannel, ChannelClosed

_TREE_FILE = "_METADATA"
_DICT_KEY = 2
_ARRAY_TYPES = ("jax.Array", "np.ndarray", "scalar")

Catalogue = dict[str, tuple[tuple[int, ...], str]]
"""Each array's shape and dtype."""


class _Key(msgspec.Struct):
    key: str | int
    key_type: int = _DICT_KEY


class _Value(msgspec.Struct):
    value_type: str
    skip_deserialize: bool = False


class _Leaf(msgspec.Struct):
    key_metadata: list[_Key]
    value_metadata: _Value


class _Tree(msgspec.Struct):
    tree_metadata: dict[str, _Leaf]
    use_zarr3: bool = False
    store_array_data_equal_to_fill_value: bool = False


def export_orbax(reader: Reader, path: Path) -> None:
    """As nested dictionaries, one level for each part of a leaf's name. The directory appears only when whole."""
    _require_tensorstore()
    if os.path.lexists(path) or not path.parent.is_dir():
        raise BadInput(f"Cannot create the directory {path}. Name a new one, in a directory that exists.")
    if empty := [leaf.name for leaf in reader.schema.leaves if 0 in leaf.shape]:
        raise BadInput(f"Orbax cannot hold {empty[0]}, which has no elements. Export to safetensors instead.")
    _check_names([leaf.name for leaf in reader.schema.leaves])
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as scratch:
        draft, tree = Path(scratch).resolve() / "draft", _Tree({}, True, True)
        try:
            draft.mkdir()
            for leaf in reader.schema.leaves:
                keys = (leaf.name or "value").split("/")
                tree.tree_metadata[str(tuple(keys))] = _Leaf([_Key(key) for key in keys], _Value("np.ndarray"))
                _write_array(reader, leaf.name, draft / ".".join(keys))
            (draft / _TREE_FILE).write_text(json.dumps(msgspec.to_builtins(tree) | {"use_ocdbt": False}))
            (draft / "_CHECKPOINT_METADATA").write_text(json.dumps({"custom_metadata": {"step": reader.commit.step}}))
            shutil.move(draft, path)
        except (OSError, ValueError) as error:
            raise MeshcutError(f"Cannot write {path}: {error}. Choose another place.") from None


def _check_names(names: list[str]) -> None:
    """Refuses leaves that Orbax could not read back. It names each array's directory by its keys, joined with dots."""
    taken = {"", ".", "..", _TREE_FILE, "_CHECKPOINT_METADATA", "_sharding", "_strings.json", "manifest.ocdbt"}
    inner_nodes = {name[:end] for name in names for end, character in enumerate(name) if character == "/"}
    for name in names:
        directory = (name or "value").replace("/", ".")
        if directory in taken or name in inner_nodes:
            raise BadInput(
                f"Orbax cannot hold the leaf {name!r}, whose name clashes with another leaf's or with one of Orbax's "
                "own files. Export to safetensors instead."
            )
        taken.add(directory)


def _write_array(reader: Reader, name: str, directory: Path) -> None:
    """Each window is one chunk, so none is written twice."""
    import tensorstore

    leaf, array = reader.schema.by_name[name], None
    for box, window in windows(reader, leaf):
        if array is None:
            spec = {"driver": "zarr3", "kvstore": _files(directory), "store_data_equal_to_fill_value": True}
            chunks = tensorstore.ChunkLayout(chunk_shape=window.shape)
            array = tensorstore.open(
                spec, create=True, dtype=window.dtype, shape=leaf.shape, chunk_layout=chunks
            ).result()
        array[tuple(slice(*span) for span in box)].write(window).result()


class OrbaxArray(NamedTuple):
    helper: BlockingChannel
    name: str
    shape: tuple[int, ...]
    dtype: str

    def read(self, box: Box, out: np.ndarray) -> None:
        self.helper.send((self.name, box))
        for slab in _slabs(box, self.dtype):
            data = np.frombuffer(_answer(self.helper), self.dtype)
            boxes.view(out, box, slab)[...] = data.reshape(boxes.extents(slab))


@contextlib.contextmanager
def open_orbax(path: Path) -> Iterator[dict[str, OrbaxArray]]:
    """Reads through a helper process. A chunk can be a whole array, which a worker has no room to unpack."""
    _require_tensorstore()
    ours, theirs = socket.socketpair()
    command = [sys.executable, "-P", "-c", f"import {__name__} as m; m.serve()", str(_item_directory(path))]
    with theirs:
        process = subprocess.Popen(command, stdin=theirs.fileno())
    with process, contextlib.closing(BlockingChannel(ours, Catalogue | bytearray | list[str])) as helper:
        yield {name: OrbaxArray(helper, name, *about) for name, about in _answer(helper).items()}


def serve() -> None:
    """The helper: lists the arrays, then answers each (name, box) with the box's slabs."""
    for limit in (resource.RLIMIT_DATA, resource.RLIMIT_AS):
        resource.setrlimit(limit, (resource.getrlimit(limit)[1],) * 2)  # The worker's limit is not for us.
    directory, channel = Path(sys.argv[1]), BlockingChannel(socket.socket(fileno=0), tuple[str, Box])
    with contextlib.suppress(ChannelClosed):
        try:
            arrays = _open_arrays(directory)
            channel.send({name: (array.shape, array.dtype.name) for name, array in arrays.items()})
            while True:
                name, box = channel.receive()
                block = arrays[name][tuple(slice(*span) for span in box)].read().result()
                for slab in _slabs(box, block.dtype.name):
                    channel.send(boxes.raw_bytes(boxes.view(block, box, slab)))
        except (ValueError, msgspec.DecodeError) as error:
            channel.send([f"Cannot read the Orbax checkpoint {directory}: {str(error).partition(' [source')[0]}."])


def _open_arrays(directory: Path) -> dict[str, Any]:
    import tensorstore

    tree = msgspec.json.decode((directory / _TREE_FILE).read_bytes(), type=_Tree)
    context, opening = tensorstore.Context(), {}
    for leaf in tree.tree_metadata.values():
        if leaf.value_metadata.value_type in _ARRAY_TYPES:
            keys = [str(key.key) for key in leaf.key_metadata]
            files = _files(directory / ".".join(keys))
            if (directory / "manifest.ocdbt").exists():
                files = {"driver": "ocdbt", "base": _files(directory), "path": ".".join(keys)}
            spec = {
                "driver": "zarr3" if tree.use_zarr3 else "zarr",
                "kvstore": files,
                # Otherwise a lost chunk would be read as zeros.
                "fill_missing_data_reads": not tree.store_array_data_equal_to_fill_value,
            }
            opening["/".join(keys)] = tensorstore.open(spec, read=True, context=context)
    return {name: future.result() for name, future in opening.items()}


def _item_directory(path: Path) -> Path:
    """A CheckpointManager keeps each item of a step in a directory of its own."""
    found = [path] if (path / _TREE_FILE).exists() else [file.parent for file in sorted(path.glob(f"*/{_TREE_FILE}"))]
    if len(found) != 1:
        choice = f"one of {', '.join(map(str, found))}" if found else "the directory of one step"
        raise BadInput(f"{path} holds neither safetensors files nor just one Orbax tree. Name {choice}.")
    return found[0].resolve()  # TensorStore refuses a path with ".." in it.


def _answer(helper: BlockingChannel) -> Any:
    answer = helper.receive()
    if isinstance(answer, list):
        raise BadInput(f"{answer[0]} Name one that is whole.")
    return answer


def _slabs(box: Box, dtype: str) -> Iterator[Box]:
    return boxes.slabs(box, SLAB_BYTES // np.dtype(dtype).itemsize)


def _files(directory: Path) -> dict[str, Any]:
    return {"driver": "file", "path": f"{directory}/"}


def _require_tensorstore() -> None:
    if importlib.util.find_spec("tensorstore") is None:
        raise BadInput("Orbax checkpoints need an extra. Run: pip install 'meshcut[orbax]'")
