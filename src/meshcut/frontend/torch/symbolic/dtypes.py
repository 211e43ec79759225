"""Converts dtypes and arrays between PyTorch and NumPy, and promotes types by PyTorch's rules, which are not JAX's."""

from functools import cache, reduce
from typing import Any

import jax.numpy as jnp
import numpy as np
import torch

DType = np.dtype[Any]
Array = np.ndarray[Any, DType]
WIDE = frozenset(map(np.dtype, (np.int64, np.uint64, np.float64, np.complex128)))
"""The dtypes that JAX has only under `jax.enable_x64`."""


@cache
def to_numpy(dtype: torch.dtype) -> DType:
    """Returns the dtype of the same name, and raises NotImplementedError if JAX has none."""
    if not hasattr(jnp, name := str(dtype).removeprefix("torch.")) or dtype == torch.complex32:  # XLA lacks it.
        raise NotImplementedError(f"JAX has no {name}")
    found: DType = np.dtype(getattr(jnp, name))
    return found


def to_torch(dtype: Any) -> torch.dtype:
    found: torch.dtype = getattr(torch, np.dtype(dtype).name)
    return found


def array_of(tensor: torch.Tensor) -> Array:
    """Returns a copy of a real tensor. It goes by the bytes, because `Tensor.numpy` knows no bfloat16."""
    flat = torch.empty(tensor.numel(), dtype=tensor.dtype, device="cpu")
    flat.view(tensor.shape).copy_(tensor.detach())
    return flat.view(torch.uint8).numpy().view(to_numpy(tensor.dtype)).reshape(tensor.shape)


def tensor_of(array: Any, copy: bool = True) -> torch.Tensor:
    """Returns a real tensor that is a copy of an array, or else shares its memory."""
    flat = np.array(array, order="C", copy=copy).reshape(-1)
    if not flat.size:
        return torch.empty(np.shape(array), dtype=to_torch(flat.dtype), device="cpu")
    return torch.from_numpy(flat.view(np.uint8)).view(to_torch(flat.dtype)).reshape(np.shape(array))


def category(dtype: Any) -> int:
    """Ranks the kinds of number: booleans, integers, floats and complex numbers are 0 to 3."""
    kinds = (jnp.bool_, jnp.integer, jnp.floating, jnp.complexfloating)
    return next(rank for rank, kind in enumerate(kinds) if jnp.issubdtype(dtype, kind))


def is_inexact(dtype: Any) -> bool:
    return category(dtype) >= 2


def default_float() -> DType:
    return to_numpy(torch.get_default_dtype())


def promoted(*operands: Any) -> DType:
    """Returns the dtype that PyTorch computes in for these arrays and Python numbers, as `torch.result_type` does.

    An array with no dimensions counts only if it is of a higher kind than those with dimensions, and a number only if
    it is of a higher kind than all arrays. So bfloat16[8] * float64[] is bfloat16, and int64[8] * 0.5 is float32.
    """
    arrays = [each for each in operands if hasattr(each, "dtype")]
    numbers = [each for each in operands if isinstance(each, int | float | complex) and not hasattr(each, "dtype")]
    tiers = [
        [to_torch(each.dtype) for each in arrays if each.ndim],
        [to_torch(each.dtype) for each in arrays if not each.ndim],
        [torch.result_type(each, each) for each in numbers],
    ]
    result, *weaker = [reduce(torch.promote_types, tier) for tier in tiers if tier]
    for dtype in weaker:
        if category(to_numpy(dtype)) > category(to_numpy(result)):
            result = result.to_complex() if result.is_floating_point else dtype
    return to_numpy(result)


def working(dtype: Any) -> DType:
    """Returns the dtype that arithmetic is done in. PyTorch computes narrow floats in float32, and then rounds."""
    return np.dtype(np.float32 if category(dtype) == 2 and np.dtype(dtype).itemsize < 4 else dtype)


def widened(x: Any) -> Any:
    """Returns an array in its `working` dtype."""
    return cast(x, working(x.dtype))


def cast(x: Any, dtype: Any) -> Any:
    """Converts an array or a Python number as PyTorch does, which wraps integers and drops imaginary parts."""
    if dtype == jnp.float8_e4m3fn and getattr(x, "dtype", None) != dtype:  # It has no infinity, and saturates.
        x = jnp.clip(cast(x, np.float32), -448, 448)
    if not hasattr(x, "dtype") or isinstance(x, np.generic):
        with np.errstate(all="ignore"):
            number = np.asarray(x)
            return jnp.asarray((number.real if category(dtype) in (1, 2) else number).astype(dtype))
    if category(x.dtype) == 3 and category(dtype) in (1, 2):
        x = jnp.real(x)
    if category(x.dtype) == 2 and category(dtype) == 1 and np.dtype(dtype).itemsize < 4:
        x = x.astype(jnp.int32)  # XLA would saturate.
    if x.dtype == np.bool_ and is_inexact(dtype):
        x = x.astype(np.uint8)  # XLA turns a product with a converted boolean into a selection, which drops NaNs.
    return jnp.asarray(x, dtype)
