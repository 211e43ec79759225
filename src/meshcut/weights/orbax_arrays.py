"""Saves and opens Orbax checkpoints through orbax-checkpoint, without ever holding a whole array.

Orbax's own handlers request each array whole in memory, or on JAX devices. Its extension point is the `TypeHandler`, so
these two move the arrays a window at a time, and Orbax is left to write and parse everything else.
"""

import contextlib
import functools
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import jax
import numpy as np
import orbax.checkpoint as ocp
import tensorstore
from orbax.checkpoint import type_handlers

from meshcut.commits.schema import SavedLeaf
from meshcut.errors import BadInput
from meshcut.sharding import Box
from meshcut.weights.selection import Selection


@functools.cache
def can_hold(dtype: str) -> bool:
    """Returns whether the installed TensorStore can write arrays of this dtype, by trying one in memory."""
    try:
        spec = {"driver": "zarr3", "kvstore": "memory://"}
        tensorstore.open(spec, create=True, dtype=np.dtype(dtype), shape=(1,)).result()
    except (TypeError, ValueError):
        return False
    return True


def save_commit(selection: Selection, directory: Path) -> None:
    """Writes a commit as nested dictionaries, with one level for each part of a leaf's name."""
    tree: dict[str, Any] = {}
    for leaf in selection.leaves:
        *parents, key = (leaf.name or "value").split("/")
        node = tree
        for parent in parents:
            node = node.setdefault(parent, {})
        node[key] = _StreamedLeaf(selection, leaf)
    # Naming only this process keeps Orbax from waiting for the others, if the caller has started `jax.distributed`.
    alone = ocp.options.MultiprocessingOptions(jax.process_index(), {jax.process_index()}, "meshcut-export")
    registry = type_handlers.create_type_handler_registry((_StreamedLeaf, _StreamingHandler()))
    with _without_warnings():
        handler = ocp.PyTreeCheckpointHandler(
            use_ocdbt=False, use_zarr3=True, type_handler_registry=registry, multiprocessing_options=alone
        )
        with ocp.Checkpointer(handler, multiprocessing_options=alone) as checkpointer:
            checkpointer.save(directory, tree, custom_metadata={"step": selection.step})


def check_readable(selection: Selection, directory: Path) -> None:
    """Raises BadInput unless Orbax finds every leaf of the commit in the checkpoint, with its shape and dtype.

    Which names Orbax can restore is not documented, and changes between its versions, so this asks it.
    """
    advice = "Export to safetensors instead, or to a directory with a plainer name."
    try:
        found = {name: (array.shape, array.dtype.name) for name, array in open_arrays(directory).items()}
    except Exception as error:  # Orbax raises errors of many types for a checkpoint that it cannot parse.
        problem = str(error).partition(" [")[0][:300]
        raise BadInput(f"Orbax could not read this export back: {problem}. {advice}") from None
    for leaf in selection.leaves:
        if found.get(leaf.name or "value") != (leaf.shape, leaf.dtype):
            raise BadInput(f"Orbax could not read the leaf {leaf.name!r} back. {advice}")


def open_arrays(directory: Path) -> dict[str, tensorstore.TensorStore]:
    """Returns the arrays of a checkpoint by leaf name, opened but not read. Strings and empty nodes are left out."""
    opening = _OpeningHandler()
    with _without_warnings():
        ocp.PyTreeCheckpointHandler(type_handler_registry=_ArraysTo(opening)).restore(directory)
    return opening.arrays


@dataclass(frozen=True)
class _StreamedLeaf:
    selection: Selection
    leaf: SavedLeaf


class _StreamingHandler(type_handlers.NumpyHandler):  # type: ignore[misc, unused-ignore]
    """Writes a `_StreamedLeaf` so that it is restored as a NumPy array."""

    async def serialize(self, values: Sequence[Any], infos: Sequence[Any], args: Any = None) -> list[Any]:
        for value, info in zip(values, infos, strict=True):
            await info.await_path_creation()
            await _write_zarr(value.leaf, value.selection.windows(value.leaf), info.path)
        return []

    def memory_size(self, values: Sequence[Any]) -> list[tuple[int, int]]:
        return [(0, 0)] * len(values)


async def _write_zarr(leaf: SavedLeaf, parts: Iterator[tuple[Box, np.ndarray]], directory: Path) -> None:
    """Makes each window one chunk of the Zarr array, so that no chunk is written twice."""
    array = None
    for box, window in parts:
        if array is None:
            files = {"driver": "file", "path": f"{directory}/"}
            spec = {"driver": "zarr3", "kvstore": files, "store_data_equal_to_fill_value": True}
            chunks = tensorstore.ChunkLayout(chunk_shape=window.shape)
            array = await tensorstore.open(spec, create=True, dtype=window.dtype, shape=leaf.shape, chunk_layout=chunks)
        await array[tuple(slice(*span) for span in box)].write(window)


class _OpeningHandler(type_handlers.NumpyHandler):  # type: ignore[misc, unused-ignore]
    """Opens each array of a restore, at the point where Orbax would read it."""

    def __init__(self) -> None:
        super().__init__()
        self.arrays: dict[str, tensorstore.TensorStore] = {}

    async def deserialize(self, infos: Sequence[Any], args: Any = None) -> list[Any]:
        opening = {}
        for info in infos:
            spec = type_handlers.get_json_tspec_read(
                info, info.is_ocdbt_checkpoint, raise_array_data_missing_error=info.raise_array_data_missing_error
            )
            name = jax.tree_util.keystr(info.keypath, simple=True, separator="/")
            opening[name] = tensorstore.open(spec, open=True, context=info.ts_context)
        self.arrays |= {name: await future for name, future in opening.items()}
        return [np.zeros(())] * len(infos)


@dataclass(frozen=True)
class _ArraysTo:
    """A `TypeHandlerRegistry` that sends every kind of array to one handler."""

    handler: type_handlers.TypeHandler

    def get(self, kind: Any) -> type_handlers.TypeHandler:
        strings = type_handlers.StringHandler()
        return strings if kind in (str, strings.typestr()) else self.handler

    def has(self, _: Any) -> bool:
        return True


@contextlib.contextmanager
def _without_warnings() -> Iterator[None]:
    """Hides Orbax's warnings, which are about features for `jax.Array` that these handlers do not use."""
    logger = logging.getLogger("absl")
    level = logger.level
    logger.setLevel(logging.ERROR)
    try:
        yield
    finally:
        logger.setLevel(level)
