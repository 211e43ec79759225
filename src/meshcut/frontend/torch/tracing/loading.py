"""Lets `make` load weights without reading them, so that each worker can read its own blocks later.

Transformers, PEFT and Diffusers all read through `safetensors.safe_open`. Here that gives tensors which only stand for
the file's arrays. The libraries then rename, tie, stack and cast them as always, and that is recorded as `init`.
"""

import contextlib
import importlib.util
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple, Self
from unittest import mock

import jax
import numpy as np
import torch
from jax.extend.core import Literal

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.dtypes import array_of, category, to_numpy
from meshcut.frontend.torch.symbolic.recordings import placeholder
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.job.model_folder import FolderArray
from meshcut.project.entering import as_data
from meshcut.support.units import describe_bytes

MOST_CONSTANT_BYTES = 1 << 28
"""A real tensor, such as `torch.load` returns, becomes a constant of `init`, which every worker holds whole."""
_COPIES = ("convert_element_type", "copy")


class Stored(NamedTuple):
    """An array in a safetensors file."""

    path: str
    name: str


class _Unread(Sequence[Any]):
    """The elements of a stored array, which are read only if Python looks at them, as a test for tied weights does."""

    def __init__(self, read: Callable[[], torch.Tensor]) -> None:
        self._read = read

    def __len__(self) -> int:
        return 1

    def __getitem__(self, index: Any) -> Any:
        with private.without_modes(), private.without_function_modes():
            return array_of(self._read())


class _Slice:
    """Stands in for what `get_slice` returns."""

    def __init__(self, real: Any, tensor: Callable[[], torch.Tensor]) -> None:
        self.get_shape, self.get_dtype, self._tensor = real.get_shape, real.get_dtype, tensor

    def __getitem__(self, index: Any) -> torch.Tensor:
        return self._tensor()[index]


class DescribedFile:
    """Acts as an open safetensors file that an export has yet to write.

    Training will make its arrays differ from each other, so each is filled with a number of its own.
    """

    def __init__(self, arrays: Mapping[str, FolderArray], metadata: Mapping[str, str]) -> None:
        self.arrays, self._metadata, self._read = arrays, metadata, list[str]()

    def keys(self) -> list[str]:
        return sorted(self.arrays)

    offset_keys = keys

    def metadata(self) -> dict[str, str]:
        return {"format": "pt", **self._metadata}

    def get_slice(self, name: str) -> Any:
        shape, code = list(self.arrays[name].shape), _codes()[getattr(torch, self.arrays[name].dtype)]
        return SimpleNamespace(get_shape=lambda: shape, get_dtype=lambda: code)

    def get_tensor(self, name: str) -> torch.Tensor:
        self._read += [name] * (name not in self._read)
        array = self.arrays[name]
        return torch.tensor(1 + self._read.index(name)).to(getattr(torch, array.dtype)).expand(array.shape)


@cache
def _codes() -> dict[Any, str]:
    from safetensors.torch import _TYPES

    return {dtype: code for code, dtype in _TYPES.items()}


class _File:
    """Stands in for an open safetensors file."""

    def __init__(self, path: str, real: Any, replay: Replay, stored: dict[Call, Stored]) -> None:
        self._path, self._real, self._replay, self._stored = path, real, replay, stored
        self.keys, self.offset_keys, self.metadata = real.keys, real.offset_keys, real.metadata

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def get_slice(self, name: str) -> _Slice:
        return _Slice(self._real.get_slice(name), partial(self.get_tensor, name))

    def get_tensors(self) -> dict[str, torch.Tensor]:
        return {name: self.get_tensor(name) for name in self.offset_keys()}

    def get_tensor(self, name: str) -> torch.Tensor:
        from safetensors.torch import _getdtype

        header = self._real.get_slice(name)
        shape, dtype = header.get_shape(), _getdtype(header.get_dtype())
        value = placeholder(shape, to_numpy(dtype))
        value.call.is_known, value.call.contents = True, _Unread(partial(self._real.get_tensor, name))
        self._stored[value.call] = Stored(self._path, name)
        return self._replay.bind(tensors.empty(Geometry.contiguous(shape, dtype)), value)


@contextlib.contextmanager
def loading_lazily(
    replay: Replay, namespaces: Sequence[dict[str, Any]], described: Mapping[str, DescribedFile] = {}
) -> Iterator[dict[Call, Stored]]:
    """Yields a dict that gains the file and the name of each array that is loaded in the block, by its placeholder.

    The `described` files stand for whatever is at their paths.
    """
    import safetensors

    stored: dict[Call, Stored] = {}
    real_open = safetensors.safe_open
    # Without it the whole file is mapped, which counts against a limit on memory although nothing is read.
    options: dict[str, Any] = {"backend": "pread"} if _release(safetensors.__version__) >= (0, 8) else {}

    def safe_open(filename: Any, framework: str, device: Any = "cpu", **_: Any) -> Any:
        if framework not in ("pt", "torch", "pytorch"):
            return real_open(filename, framework)
        path = os.path.abspath(as_data(os.fspath(filename)))
        with private.without_modes(), private.without_function_modes():
            return _File(path, described.get(path) or real_open(path, "pt", **options), replay, stored)

    substitutes = {real_open: safe_open, torch.load: partial(_load_pickle, torch.load)}
    # Transformers would load in threads, which PyTorch's modes do not reach.
    in_this_thread = mock.patch.dict(os.environ, HF_DEACTIVATE_ASYNC_LOAD="1")
    with replaced(substitutes, namespaces), in_this_thread, quiet_progress():
        yield stored


def _release(version: str) -> tuple[int, ...]:
    return tuple(map(int, version.split(".")[:2]))


@contextlib.contextmanager
def quiet_progress() -> Iterator[None]:
    """Hides Transformers' progress bars, which would tell of weights that are neither read nor written."""
    if not importlib.util.find_spec("transformers"):
        yield
        return
    from transformers.utils import logging as their_logging

    with mock.patch.object(their_logging, "_tqdm_active", False, create=True):
        yield


def _load_pickle(load: Callable[..., Any], f: Any, map_location: Any = None, *args: Any, **kwargs: Any) -> Any:
    if isinstance(f, str | os.PathLike) and (size := Path(f).stat().st_size) > MOST_CONSTANT_BYTES:
        raise BadInput(
            f"make() reads {f} with torch.load. It has {describe_bytes(size)}, and every worker would hold all of it.\n"
            "Convert it once, with save_pretrained or safetensors.torch.save_file, and load that."
        )
    with private.without_modes(), private.without_function_modes():
        loaded = load(f, "meta" if map_location == "meta" else "cpu", *args, **kwargs)
    return private.map_leaves(lambda leaf: leaf.clone() if type(leaf) is torch.Tensor else leaf, loaded)


def stored_behind(value: Value, stored: dict[Call, Stored]) -> Call | None:
    """Returns the stored array of which a value is a copy, perhaps in another dtype. It can be loaded in place."""
    dtypes, wanted = set[Any](), value.dtype
    while value.call.routine:
        if not (found := _copied_operand(value.call.routine, value.index)):
            return None
        value = value.call.operands[found[0]]
        dtypes |= found[1]
    is_convertible = value.dtype == wanted or category(value.dtype) == category(wanted) == 2
    return value.call if value.call in stored and dtypes <= {wanted} and is_convertible else None


def beyond_32_bits(call: Call, stored: Stored) -> np.ndarray | None:
    """Returns a stored array if it needs all its 64 bits. Workers load in 32, so it has to be a constant instead."""
    like = call.arrays[0]
    if (narrow := jax.dtypes.canonicalize_dtype(like.dtype)) == like.dtype or not call.contents:
        return None
    if (size := like.size * like.dtype.itemsize) <= MOST_CONSTANT_BYTES:
        array: np.ndarray = call.contents[0]
        with np.errstate(over="ignore"):
            return None if np.array_equal(array.astype(narrow), array, equal_nan=True) else array
    if like.dtype.kind in "iu":  # Loading refuses an integer that does not fit.
        return None
    raise BadInput(
        f"{stored.name} in {stored.path} has {describe_bytes(size)} of {like.dtype}, which would be loaded in 32 bits. "
        'Cast it in make(), or call jax.config.update("jax_enable_x64", True) in the job\'s file.'
    )


@cache
def _copied_operand(routine: Routine, index: int) -> tuple[int, frozenset[Any]] | None:
    """Returns the operand that a routine's result is only a cast of, and the dtypes that it passes through."""
    jaxpr = routine.jaxpr.jaxpr
    casts = {each.outvars[0]: each.invars[0] for each in jaxpr.eqns if each.primitive.name in _COPIES}
    variable, dtypes = jaxpr.outvars[index], set()
    while not isinstance(variable, Literal) and variable in casts:
        dtypes.add(variable.aval.dtype)
        variable = casts[variable]
    positions = [position for position, each in enumerate(jaxpr.invars) if each is variable]
    return (positions[0], frozenset(dtypes)) if positions else None
