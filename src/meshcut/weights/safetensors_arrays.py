"""Reads boxes of the arrays in a safetensors file."""

import math
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshcut.commits import safetensors_header
from meshcut.commits.disk import Bytes, Disk
from meshcut.commits.retries import with_retries
from meshcut.commits.shards.shard_file import STRIP_BYTES
from meshcut.errors import BadInput
from meshcut.sharding import Box, boxes
from meshcut.storage.files import AnyPath, size_of

_DTYPES = {code: dtype for dtype, code in safetensors_header.DTYPE_CODES.items()} | {
    "F8_E8M0": "float8_e8m0fnu",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
}
"""Exports write the last three as bytes, since older releases of safetensors do not know them."""
_OTHER_FILES = {
    b"version https://git-lfs.": "it is a Git LFS pointer. Download the file itself, with `git lfs pull`",
    b"PK\x03\x04": "it is a zip archive, as from torch.save or numpy.savez. Save its arrays as safetensors",
    b"GGUF": "it is a GGUF file. Download the model's safetensors",
}


class FileArray(NamedTuple):
    """A `StoredArray` in a safetensors file, whose data begins at the offset `place`."""

    path: AnyPath
    place: int
    shape: tuple[int, ...]
    dtype: str
    disk: Disk
    table: None = None

    def read(self, box: Box, out: np.ndarray) -> None:
        """Reads a box into the front of `out`, converting it to the dtype of `out`.

        It reads whole rows and keeps a part of each, because reading a narrow column would take a system call for each
        element.
        """
        if not boxes.volume(box):
            return
        itemsize = np.dtype(self.dtype).itemsize
        whole, max_elements = boxes.whole(self.shape), STRIP_BYTES // max(itemsize, out.itemsize)
        exact = next((dim + 1 for dim in range(len(box)) if boxes.volume(whole[dim + 1 :]) <= max_elements), 0)
        for rows in _contiguous((*box[:exact], *whole[exact:]), exact, max_elements):
            scratch = np.empty(boxes.extents(rows), self.dtype)
            first = sum(start * math.prod(self.shape[dim + 1 :]) for dim, (start, _) in enumerate(rows))
            self._fill(first * itemsize, boxes.raw_bytes(scratch))
            shared = boxes.overlap(rows, box)
            assert shared is not None
            boxes.convert(boxes.view(scratch, rows, shared), boxes.view(out, box, shared))

    def pieces(self) -> Iterator[Bytes]:
        """Yields the whole array's bytes, a few at a time and always in the same buffer."""
        size = math.prod(self.shape) * np.dtype(self.dtype).itemsize
        buffer = memoryview(bytearray(min(size, STRIP_BYTES)))
        for start in range(0, size, STRIP_BYTES):
            self._fill(start, piece := buffer[: size - start])
            yield piece

    def _fill(self, start: int, buffer: memoryview) -> None:
        if isinstance(self.path, Path):
            read = partial(self.disk.read_into, self.path, self.place + start, buffer)
        else:
            read = partial(self.disk.read_through, partial(self.path.read_into, self.place + start, buffer))
        if with_retries(read) < len(buffer):
            raise BadInput(f"{self.path} is shorter than when the command read it. Start the run again.")


def _contiguous(box: Box, exact: int, max_elements: int) -> Iterator[Box]:
    """Cuts a box that spans whole dimensions from `exact` on into strips that are each contiguous in the file."""
    outer = max(exact - 1, 0)
    for index in boxes.strips(box[:outer], 1):
        yield from boxes.strips((*index, *box[outer:]), max_elements)


def arrays_in(path: AnyPath) -> tuple[dict[str, FileArray], dict[str, str]]:
    """Returns a file's arrays by name, and the name of the stored array for each tied one that was left out.

    An array of a type that is not known here has "unknown" in its dtype, and cannot be read.
    """

    def read() -> tuple[dict[str, FileArray], dict[str, str]]:
        with path.open("rb") as file:
            size, head = size_of(path), file.peek(32)
            length = int.from_bytes(file.read(safetensors_header.LENGTH.size), "little")
            if length > min(size, safetensors_header.MAX_HEADER_BYTES):
                if cause := next((cause for magic, cause in _OTHER_FILES.items() if head.startswith(magic)), None):
                    raise BadInput(f"Cannot read {path} as safetensors: {cause}.")
                raise ValueError("it has no header")
            tensors, metadata = safetensors_header.decode_header(file.read(length))
            start = file.tell()
        arrays = {name: _placed(path, size, start, name, tensor, metadata) for name, tensor in tensors.items()}
        notes = metadata.keys() - arrays.keys() - {"format", "step"}
        return arrays, {name: stored for name, stored in metadata.items() if name in notes and stored in arrays}

    try:
        return with_retries(read)
    except (OSError, ValueError) as error:
        raise BadInput(f"Cannot read {path} as safetensors: {error}. Name a file that is whole.") from None


def _placed(
    path: AnyPath, size: int, data_start: int, name: str, tensor: safetensors_header.Tensor, metadata: dict[str, str]
) -> FileArray:
    """Returns the array that a header's entry describes, or raises ValueError if the entry is impossible."""
    dtype, shape = _DTYPES.get(tensor.dtype), tensor.shape
    if exported_as := metadata.get(safetensors_header.dtype_key(name)):
        dtype, shape = exported_as if exported_as in np.sctypeDict else None, shape[:-1]
    start, stop = tensor.data_offsets
    if min((start, *shape)) < 0 or (dtype and stop - start != math.prod(shape) * np.dtype(dtype).itemsize):
        raise ValueError(f"{name} does not have the size of its shape")
    if data_start + stop > size:
        raise ValueError(f"it ends before {name} does")
    return FileArray(path, data_start + start, shape, dtype or f"unknown {exported_as or tensor.dtype}", Disk())
