"""Exports a commit as a safetensors file of whole arrays. It streams, so the state never has to fit in memory."""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from meshcut.commits import safetensors_header
from meshcut.commits.disk import Bytes, Disk, publish, sync_ancestors
from meshcut.commits.drafts import private_folder
from meshcut.errors import BadInput, MeshcutError
from meshcut.sharding import boxes
from meshcut.storage.permissions import resolve_own_path
from meshcut.weights.selection import Selection

Content = Callable[[], Iterable[Bytes]]
"""Gives the bytes of a file from its beginning, each time that it is called."""

RUN_FILES = {
    "log",
    "shards",
    "lock",
    "events.jsonl",
    "events.lock",
    "events.summary",
    "events.mirrored",
    "etcd.json",
}


def export_destination(out: Path) -> Path:
    """Returns the path that an export to `out` creates or replaces, after following symbolic links.

    An export is renamed into place, which would destroy whatever is there. So this refuses a FIFO or a device, and
    anything that belongs to a run, be it this one or another.
    """
    path = resolve_own_path(out)
    if os.path.lexists(path) and not (path.is_file() or path.is_dir()):
        raise BadInput(f"{out} is not a regular file, and an export would replace it. Name a regular file.")
    for entry in (path, *path.parents[:-1]):
        is_other_file = entry.is_file() and entry.suffix != ".safetensors"
        if (entry.name in RUN_FILES or is_other_file) and _is_run_directory(entry.parent):
            raise BadInput(f"{entry} belongs to the run in {entry.parent}. Export to another place.")
    return path


def _is_run_directory(directory: Path) -> bool:
    has_log = os.path.isdir(directory / "log" / "000000") or os.path.isfile(directory / "etcd.json")
    return has_log and os.path.isdir(directory / "shards")


@contextlib.contextmanager
def draft_of(path: Path) -> Iterator[Path]:
    """Yields a hidden path beside `path`, from which the finished export is renamed. What is left there is deleted."""
    with contextlib.ExitStack() as stack:
        try:
            directory = stack.enter_context(private_folder(path.parent, f".{path.name}.draft", 0o775))
        except PermissionError as error:
            raise BadInput(f"Cannot write {path}: {error.strerror}. Choose another place.") from None
        yield directory / "draft"


def put_in_place(draft: Path, path: Path) -> None:
    """Renames a draft whose contents are synced, and makes its new path survive a power cut."""
    Disk().rename(draft, path)
    Disk().sync_directory(path.parent)
    sync_ancestors(Disk(), path.parent)  # The user may have made those directories a moment ago.


def export_safetensors(selection: Selection, path: Path) -> None:
    """Writes the leaves to `path`. The file appears only once every byte is verified.

    Equal states give identical files, whatever mesh saved them.
    """
    if path.is_dir() or not path.parent.is_dir():
        raise BadInput(f"Cannot write a file at {path}. Name a file in a directory that exists.")
    content = safetensors_content(selection)
    try:
        with draft_of(path) as draft:
            publish(Disk(), draft, content(), replace=True)
            put_in_place(draft, path)
    except OSError as error:
        raise MeshcutError(f"Cannot write {path}: {error.strerror}. Choose another place.") from None


def safetensors_content(selection: Selection) -> Content:
    """Returns the content of a file of these leaves, or raises BadInput if the format cannot hold them."""
    if any(leaf.name == safetensors_header.METADATA_KEY for leaf in selection.leaves):
        raise BadInput(
            f"The state has a leaf named {safetensors_header.METADATA_KEY}, which is a name that safetensors reserves. "
            "Export with --orbax, or rename the leaf in the job."
        )
    leaves = sorted(selection.leaves, key=lambda leaf: -leaf.itemsize)  # This keeps every array aligned.
    metadata = {"format": "pt", "step": str(selection.step)}  # Transformers 4 refuses metadata without a format.
    for leaf in leaves:
        if leaf.dtype not in safetensors_header.DTYPE_CODES:
            metadata[safetensors_header.dtype_key(leaf.name)] = leaf.dtype

    header = safetensors_header.encode_header(((leaf.name, leaf.dtype, leaf.shape) for leaf in leaves), metadata)
    if len(header) - safetensors_header.LENGTH.size > safetensors_header.MAX_HEADER_BYTES:
        raise BadInput("The state has more leaves, or longer names, than safetensors can read. Export with --orbax.")

    def content() -> Iterator[Bytes]:
        yield header
        for leaf in leaves:
            for _, window in selection.windows(leaf):
                yield boxes.raw_bytes(window)

    return content
