"""Turns the state of a dataset's iterator into bytes and back. None is pickled, since a run's log must hold no code."""

import sys
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.msgpack import Ext

_LARGE_NUMBER, _TUPLE, _ARRAY, _TENSOR = range(4)


def encode(state: Any) -> bytes:
    """Raises TypeError for anything but numbers, text, arrays and plain containers of those."""
    return msgspec.msgpack.encode(_packed(state))


def decode(data: bytes) -> Any:
    return msgspec.msgpack.decode(data, ext_hook=_unpacked)


def _packed(value: Any) -> Any:
    if isinstance(value, np.generic):
        return _packed(value.item())
    if isinstance(value, int) and value.bit_length() > 63:  # The state of a NumPy generator has 128 bits.
        return Ext(_LARGE_NUMBER, b"%d" % value)
    if value is None or isinstance(value, int | float | str | bytes):
        return value
    if isinstance(value, Mapping):
        return {key: _packed(each) for key, each in value.items()}
    if isinstance(value, list):
        return [_packed(each) for each in value]
    if isinstance(value, tuple):
        return Ext(_TUPLE, encode(list(value)))
    if isinstance(value, np.ndarray) and value.dtype.kind in "biuf":
        return Ext(_ARRAY, encode([value.dtype.str, value.shape, value.tobytes()]))
    if "torch" in sys.modules and isinstance(value, sys.modules["torch"].Tensor):
        return Ext(_TENSOR, encode(value.numpy(force=True)))
    raise TypeError(f"A {type(value).__name__} is not plain data.")


def _unpacked(kind: int, data: memoryview) -> Any:
    if kind == _LARGE_NUMBER:
        return int(bytes(data))
    value = decode(bytes(data))
    if kind == _TUPLE:
        return tuple(value)
    if kind == _ARRAY:
        dtype, shape, content = value
        return np.frombuffer(content, dtype).reshape(shape).copy()
    return sys.modules["torch"].from_numpy(value)
