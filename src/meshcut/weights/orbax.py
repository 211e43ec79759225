"""Exports a commit as an Orbax checkpoint, and reads an Orbax checkpoint as initial weights.

This module does not import Orbax, which is optional and too large for a worker's memory bound. orbax_arrays.py does.
"""

import importlib.util
import os
from pathlib import Path
from typing import TYPE_CHECKING

from meshcut.commits.disk import Disk
from meshcut.errors import BadInput, MeshcutError
from meshcut.weights.export import draft_of, put_in_place
from meshcut.weights.selection import Selection

if TYPE_CHECKING:
    from meshcut.weights.zarr_chunks import ChunkedArray

TREE_FILE = "_METADATA"
_UNFINISHED = ".orbax-checkpoint-tmp"
"""Orbax takes a directory with this in its name for a draft of its own."""


def export_orbax(selection: Selection, path: Path) -> None:
    """Writes the commit as an Orbax checkpoint in a new directory, which appears once it is synced and readable."""
    _require("orbax", "orbax.checkpoint")
    if os.path.lexists(path) or not path.parent.is_dir():
        raise BadInput(f"Cannot create the directory {path}. Name a new one, in a directory that exists.")
    if "\\" in str(path.resolve()) or _UNFINISHED in path.name:
        raise BadInput(f"Orbax cannot read a path with a backslash or {_UNFINISHED} in it. Name another than {path}.")
    if empty := [leaf.name for leaf in selection.leaves if 0 in leaf.shape]:
        raise BadInput(f"Orbax cannot hold {empty[0]}, which has no elements. Export to safetensors instead.")
    _check_names([leaf.name for leaf in selection.leaves])
    from meshcut.weights.orbax_arrays import can_hold, check_readable, save_commit

    for leaf in selection.leaves:
        if not can_hold(leaf.dtype):
            raise BadInput(f"Orbax cannot hold {leaf.name!r}, which is {leaf.type}. Export to safetensors instead.")
    try:
        with draft_of(path.parent.resolve() / path.name) as draft:
            draft.mkdir()
            save_commit(
                selection, named := draft / path.name
            )  # Whether Orbax can read a directory depends on its name.
            check_readable(selection, named)
            _sync_tree(named)
            put_in_place(named, path)
    except (OSError, ValueError) as error:
        raise MeshcutError(f"Cannot write {path}: {error}. Choose another place.") from None


def _sync_tree(directory: Path) -> None:
    """Makes a directory and all that is in it durable. Orbax does not sync its own files."""
    for path in (*directory.rglob("*"), directory):
        file = os.open(path, os.O_RDONLY)
        try:
            Disk().sync(file)
        finally:
            os.close(file)


def _check_names(names: list[str]) -> None:
    """Refuses names that are known to clash, before the long work of an export that `check_readable` would reject.

    Orbax names each array's directory by its keys, joined with dots.
    """
    taken = {"", ".", "..", TREE_FILE, "_CHECKPOINT_METADATA", "_sharding", "_strings.json", "manifest.ocdbt"}
    taken |= {"checkpoint", "array_metadatas", "commit_success.txt"}
    inner_nodes = {name[:end] for name in names for end, character in enumerate(name) if character == "/"}
    for name in names:
        directory = (name or "value").replace("/", ".")
        if "\\" in name:  # TensorStore takes it for a slash, and Orbax does not.
            raise BadInput(f"Orbax cannot hold the leaf {name!r}, for its backslash. Export to safetensors instead.")
        if directory in taken or name in inner_nodes:
            raise BadInput(
                f"Orbax cannot hold the leaf {name!r}, whose name clashes with another leaf's or with one of Orbax's "
                "own files. Export to safetensors instead."
            )
        taken.add(directory)


def arrays_in_orbax(path: Path) -> dict[str, "ChunkedArray"]:
    """Returns all of a checkpoint's arrays by name."""
    _require("orbax", "orbax.checkpoint", "google_crc32c")
    from meshcut.weights.orbax_arrays import open_arrays
    from meshcut.weights.zarr_layout import locate_chunks

    try:
        return locate_chunks(path, open_arrays(path))
    except Exception as error:  # Orbax raises errors of many types for a checkpoint that it cannot parse.
        problem = str(error).partition(" [source")[0]
        raise BadInput(f"Cannot read the Orbax checkpoint {path}: {problem}. Name one that is whole.") from None


def item_directory(path: Path) -> Path:
    """Returns the directory with the tree. A CheckpointManager keeps that one level below the step's directory."""
    found = [path] if (path / TREE_FILE).exists() else [file.parent for file in sorted(path.glob(f"*/{TREE_FILE}"))]
    if len(found) != 1:
        choice = f"one of {', '.join(map(str, found))}" if found else "the directory of one step"
        raise BadInput(f"{path} holds neither safetensors files nor just one Orbax tree. Name {choice}.")
    directory = found[0].resolve()  # TensorStore refuses a path with ".." in it.
    if draft := next((each for each in (directory, directory.parent) if _UNFINISHED in each.name), None):
        raise BadInput(f"Orbax has not finished writing {draft}, so values may be missing. Name a finished checkpoint.")
    return directory


def _require(*modules: str) -> None:
    if not all(map(importlib.util.find_spec, modules)):
        raise BadInput("Orbax checkpoints need an extra. Run: pip install 'meshcut[orbax]'")
