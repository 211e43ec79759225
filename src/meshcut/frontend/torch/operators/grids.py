"""Translates `grid_sample`.

PyTorch's decomposition reads the first pixel for every place outside the image, so that a NaN there spreads. Its
gradient also differs from the kernel's at a border, which is just where a warp by zero samples.
"""

from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.frontend.torch.operators.helpers import Array
from meshcut.frontend.torch.symbolic.dtypes import widened
from meshcut.frontend.torch.symbolic.registry import translation

_BILINEAR, _NEAREST = 0, 1
"""PyTorch's numbers for the modes. The third is bicubic."""
_ZEROS, _REFLECTION = 0, 2
"""Its numbers for what lies outside the image. The other repeats the border."""


def _padded(at: Array, size: int, padding: int, align_corners: bool) -> Array:
    """Moves coordinates into the image, unless it is padded with zeros. One at the border has no gradient."""
    if padding == _ZEROS:
        return at
    low, span = (0.0, size - 1) if align_corners else (-0.5, size)
    if padding == _REFLECTION and span:
        distance = jnp.fmod(jnp.where(at < low, low - at, at - low), 2 * span)
        at = jnp.where(distance > span, 2 * span - distance, distance) + low
    return jnp.where(at > 0, jnp.where(at < size - 1, at, size - 1), 0)


def _taps(grid: Array, size: int, mode: int, padding: int, align_corners: bool) -> list[tuple[Array, Any]]:
    """Returns the whole coordinates that are read along one dimension, each with its weight."""
    at = (grid + 1) * ((size - 1) / 2) if align_corners else (grid + 1) * (size / 2) - 0.5
    padded = partial(_padded, size=size, padding=padding, align_corners=align_corners)
    if mode == _NEAREST:
        return [(jnp.round(padded(at)), 1)]
    if mode == _BILINEAR:
        at = padded(at)
    first = jnp.floor(at)
    part = at - first
    if mode == _BILINEAR:
        return [(first, 1 - part), (first + 1, part)]
    near = [(1.25 * gap - 2.25) * gap * gap + 1 for gap in (part, 1 - part)]
    far = [((3.75 - 0.75 * gap) * gap - 6) * gap + 3 for gap in (1 + part, 2 - part)]
    return [(padded(first + offset), weight) for offset, weight in enumerate([far[0], *near, far[1]], -1)]


@translation("grid_sampler_2d")
def grid_sample(x: Array, grid: Array, mode: int, padding: int, align_corners: bool) -> Any:
    x, grid = widened(x), widened(grid)
    height, width = x.shape[2:]

    def pixels(row: Array, column: Array) -> Array:
        is_inside = (row >= 0) & (row < height) & (column >= 0) & (column < width)
        places = (jnp.where(is_inside, at, 0).astype(np.int32) for at in (row, column))
        read = jax.vmap(lambda image, *at: image.at[(slice(None), *at)].get(mode="promise_in_bounds"))
        return jnp.where(is_inside[:, None], read(x, *places), 0)

    rows = _taps(grid[..., 1], height, mode, padding, align_corners)
    columns = _taps(grid[..., 0], width, mode, padding, align_corners)
    return sum(
        pixels(row, column) * jnp.broadcast_to(down * across, row.shape)[:, None]
        for row, down in rows
        for column, across in columns
    )


@translation("grid_sampler_2d_backward")
def grid_sample_backward(gradient: Array, x: Array, grid: Array, *how: Any) -> Any:
    return jax.vjp(lambda x, grid: grid_sample(x, grid, *how[:3]), x, grid)[1](widened(gradient))
