"""Encodes and decodes the header of a safetensors file: a length, then JSON that locates each tensor.

The safetensors library needs all tensors in memory to write a file, and maps the whole file to read it. Workers have a
memory bound, so Meshcut streams the data itself, and its tests check the files with that library.
"""

import math
import struct
from collections.abc import Iterable

import ml_dtypes  # noqa: F401  (teaches NumPy the name "bfloat16")
import msgspec
import numpy as np

LENGTH = struct.Struct("<Q")
MAX_HEADER_BYTES = 100_000_000
"""The longest header that the format allows."""

DTYPE_CODES = {
    "bool": "BOOL",
    **{f"int{bits}": f"I{bits}" for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": f"U{bits}" for bits in (8, 16, 32, 64)},
    **{f"float{bits}": f"F{bits}" for bits in (16, 32, 64)},
    "bfloat16": "BF16",
    "float8_e4m3fn": "F8_E4M3",
    "float8_e5m2": "F8_E5M2",
    "complex64": "C64",
}
METADATA_KEY = "__metadata__"
"""The format reserves this name, so no tensor can have it."""


class Tensor(msgspec.Struct, frozen=True, gc=False):
    """One tensor's entry in the header. Its offsets count from the end of the header."""

    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def dtype_key(name: str) -> str:
    """Returns the metadata key that gives the true dtype of an array which had to be written as bytes."""
    return f"dtype:{name}"


def encode_header(arrays: Iterable[tuple[str, str, tuple[int, ...]]], metadata: dict[str, str]) -> bytes:
    """Returns the header for arrays that are given as (name, dtype, shape), and whose bytes follow in this order.

    A dtype that the format lacks is written as bytes along one more dimension, so complex128[3] becomes U8[3, 16].
    """
    fields: dict[str, object] = {METADATA_KEY: metadata}
    offset = 0
    for name, dtype, shape in arrays:
        itemsize = np.dtype(dtype).itemsize
        span = (offset, offset + math.prod(shape) * itemsize)
        known = dtype in DTYPE_CODES
        fields[name] = Tensor(DTYPE_CODES[dtype], shape, span) if known else Tensor("U8", (*shape, itemsize), span)
        offset = span[1]
    text = msgspec.json.encode(fields)
    text += b" " * (-len(text) % 8)
    return LENGTH.pack(len(text)) + text


def decode_header(text: bytes | bytearray) -> tuple[dict[str, Tensor], dict[str, str]]:
    """Returns the tensors and the metadata, given the JSON without its length. It raises ValueError if that is
    invalid.
    """
    try:
        fields = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        metadata = msgspec.json.decode(fields.pop(METADATA_KEY, b"null"), type=dict[str, str] | None)
        return {name: msgspec.json.decode(raw, type=Tensor) for name, raw in fields.items()}, metadata or {}
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(str(error)) from None
