"""Translates `interpolate`. Each mode resamples one dimension at a time, with weights that are worked out on the host.

A result is then a weighted sum of the few inputs that it gathers, or for the nearest neighbour just one of them. Its
gradient is the transpose of the same.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import jax.numpy as jnp
import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.operators.helpers import Array, transposed, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import is_inexact, to_torch, widened
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, translation

_MOST_WEIGHTS = 1 << 24
_MODES = {
    "upsample_nearest{}d": (1, 2, 3),
    "_upsample_nearest_exact{}d": (1, 2, 3),
    "upsample_linear{}d": (1,),
    "upsample_bilinear{}d": (2,),
    "upsample_trilinear{}d": (3,),
    "upsample_bicubic{}d": (2,),
    "_upsample_bilinear{}d_aa": (2,),
    "_upsample_bicubic{}d_aa": (2,),
}


def resampled(x: Array, dim: int, weights: Any) -> Array:
    """Returns the weighted sums along one dimension. `weights` has a row for each result.

    A matmul with them would spread one NaN or infinity to every result, by way of the zeros.
    """
    weights = np.asarray(weights, x.dtype)
    taps = np.argsort(weights == 0, axis=1, stable=True)[:, : np.count_nonzero(weights, axis=1).max(initial=1)]
    factors = np.take_along_axis(weights, taps, 1).T.reshape(*taps.T.shape, *[1] * (x.ndim - dim - 1))
    terms = x.at[(slice(None),) * dim + (taps.T.astype(np.int32),)].get(mode="promise_in_bounds")
    return jnp.where(factors != 0, terms * factors, 0).sum(dim)


def _probe(name: str, rank: int, dim: int, inputs: torch.Tensor, count: int, options: Sequence[Any]) -> Any:
    """Has PyTorch resample each row of a real matrix as it would dimension `dim`, so that its rounding rules apply."""
    others = [2] * (rank - 1)  # With antialiasing, PyTorch's kernel is wrong for an image that is one element wide.
    images = inputs.reshape(len(inputs), 1, *[1] * (rank - 1), -1).expand(-1, 1, *others, -1).movedim(-1, 2 + dim)
    sizes = [*others[:dim], count, *others[dim:]]
    scales = [scale if at == dim else None for at, scale in enumerate(options[-rank:])]
    result = getattr(torch.ops.aten, name).default(images.contiguous(), sizes, *options[:-rank], *scales)
    return result.movedim(2 + dim, -1).reshape(len(inputs), -1, count)[:, 0].numpy()


def _interpolate(name: str, rank: int, x: Array, shape: Sequence[int], *options: Any) -> Array:
    """`options` are `align_corners`, except for the nearest neighbour, and then a scale for each dimension."""
    is_nearest = "nearest" in name
    options += (None,) * (rank + (not is_nearest) - len(options))
    unsupported_if(not is_nearest and not is_inexact(x.dtype), "it interpolates integers")
    x = x if is_nearest else widened(x)
    dtype = to_torch(x.dtype) if x.dtype == np.float64 else torch.float32
    for dim, count in enumerate(shape):
        size, at = x.shape[2 + dim], 2 + dim
        unsupported_if(not is_nearest and size * max(size, count) > _MOST_WEIGHTS, f"{size} elements are too many")
        with private.without_modes():
            inputs = torch.arange(size, dtype=dtype)[None] if is_nearest else torch.eye(size, dtype=dtype)
            found = _probe(name, rank, dim, inputs, count, options)
        x = _taken(x, at, found[0].astype(np.int32)) if is_nearest else resampled(x, at, found.T)
    return x


def _taken(x: Array, dim: int, places: Any) -> Array:
    size = x.shape[dim]
    if np.array_equal(places, np.repeat(np.arange(size), len(places) // size)):
        return jnp.repeat(x, len(places) // size, dim) if len(places) > size else x
    return x.at[(slice(None),) * dim + (places,)].get(mode="promise_in_bounds")


def _backward(forward: Callable[..., Array], gradient: Array, shape: Any, original: Any, *options: Any) -> Any:
    return transposed(lambda x: forward(x, shape, *options), original, widened(gradient)) if math.prod(original) else 0


for _pattern, _ranks in _MODES.items():
    for _rank in _ranks:
        _name = _pattern.format(_rank)
        translation(f"{_name}.default {_name}.out")(partial(_interpolate, _name, _rank))
        translation(f"{_name}_backward")(partial(_backward, partial(_interpolate, _name, _rank)))
        SHAPE_RULES[f"aten::{_name}_backward"] = lambda gradient, shape, original, *_: gradient.new_empty(original)
