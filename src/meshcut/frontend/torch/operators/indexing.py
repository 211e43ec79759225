"""Translates the operators that read or write at positions which a tensor gives.

An index that is out of range fails the step, where eager PyTorch would raise an error.
"""

import math
from collections.abc import Sequence
from typing import Any

import jax.numpy as jnp
import numpy as np
import torch
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, axis, iota, positions, unsupported_if
from meshcut.frontend.torch.operators.reductions import vector_norm
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.dtypes import cast, is_inexact, widened
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, entry, expected, require, translation

_CLIP: dict[str, Any] = {"mode": "clip", "wrap_negative_indices": False}
"""How to treat indices that `positions` has checked."""
_COMBINE = {"sum": "add", "add": "add", "mean": "add", "prod": "multiply", "multiply": "multiply"}
_COMBINE |= {"amax": "max", "amin": "min"}


def _is_mask(index: Array | None) -> bool:
    return index is not None and index.dtype in (np.bool_, np.uint8)


def _places(x: Array, indices: Sequence[Array | None]) -> tuple[Any, ...]:
    pairs = zip(indices, x.shape, strict=False)
    return tuple(slice(None) if each is None else positions(each, size, may_be_negative=True) for each, size in pairs)


@translation("index _unsafe_index")
def index(x: Array, indices: Sequence[Array | None]) -> Any:
    return x.at[_places(x, indices)].get(**_CLIP) if x.size else 0


@translation("index_put _unsafe_index_put _index_put_impl")
def index_put(x: Array, indices: Sequence[Array | None], values: Array, accumulate: bool = False, *_: Any) -> Any:
    values = cast(values, x.dtype)
    if any(map(_is_mask, indices)):
        return _put_under_masks(x, indices, values, accumulate)
    if not x.size:
        return x
    places = _places(x, indices)
    return _combined(x, places, values, "add") if accumulate else x.at[places].set(values, **_CLIP)


def _put_under_masks(x: Array, indices: Sequence[Array | None], values: Array, accumulate: bool) -> Array:
    """Translates `x[mask] = values`, where each chosen position gets the same values or the next row of them."""
    given = [(dim, each) for dim, each in enumerate(indices) if each is not None]
    if len(given) > 1:
        raise refusals.shape_depends_on_data("indexing with a mask and other indices")
    dim, mask = given[0]
    mask, after = mask.astype(bool), x.ndim - dim - mask.ndim
    values = values.reshape((1,) * (dim + 1 + after - values.ndim) + values.shape[-(dim + 1 + after) :])
    if values.shape[dim] == 1:
        values = values.reshape(*values.shape[:dim], *[1] * mask.ndim, *values.shape[dim + 1 :])
    else:
        require(mask.sum(dtype=np.int32) == values.shape[dim], f"a mask does not choose {values.shape[dim]} elements")
        values = jnp.take(values, _ranks(mask), dim, mode="clip") if values.size else x
    return jnp.where(
        lax.expand_dims(mask, range(mask.ndim, mask.ndim + after)), x + values if accumulate else values, x
    )


def _ranks(mask: Array) -> Array:
    """Returns, for each element of a mask, the number of true elements before it."""
    return (jnp.cumsum(mask.ravel(), dtype=np.int32) - 1).reshape(mask.shape)


@translation("masked_scatter")
def masked_scatter(x: Array, mask: Array, source: Array) -> Array:
    x, mask = jnp.broadcast_arrays(x, mask)
    require(mask.sum(dtype=np.int32) <= source.size, f"a mask chooses more than {source.size} elements")
    return jnp.where(mask, jnp.take(source.ravel(), _ranks(mask), mode="clip"), x) if source.size else x


@translation("masked_scatter_backward")
def masked_scatter_backward(gradient: Array, mask: Array, shape: Sequence[int]) -> Array:
    mask, size = jnp.broadcast_to(mask, gradient.shape), math.prod(shape)
    places = jnp.where(mask, _ranks(mask), size)
    return jnp.zeros(size, gradient.dtype).at[places].add(gradient, mode="drop").reshape(shape)


def _combined(x: Array, places: Any, values: Array, how: str) -> Array:
    if x.dtype == bool:
        how = {"add": "max", "multiply": "min"}.get(how, how)
    combined: Array = getattr(widened(x).at[places], how)(widened(values), **_CLIP)
    return combined


def _along(x: Array, dim: int, index: Array) -> tuple[Any, ...]:
    """Returns the subscript for a vector of indices into one dimension."""
    return (slice(None),) * axis(x, dim) + (positions(index.ravel(), x.shape[dim]),)


@translation("index_select")
def index_select(x: Array, dim: int, index: Array) -> Any:
    x = jnp.atleast_1d(x)
    return x.at[_along(x, dim, index)].get(**_CLIP) if x.size else 0


@translation("index_add")
def index_add(x: Array, dim: int, index: Array, source: Array, alpha: Any = 1) -> Array:
    x, source = jnp.atleast_1d(x, source if alpha == 1 else source * cast(alpha, source.dtype))
    return _combined(x, _along(x, dim, index), source, "add") if x.size else x


@translation("index_reduce")
def index_reduce(x: Array, dim: int, index: Array, source: Array, reduce: str, include_self: bool = True) -> Array:
    x, source = jnp.atleast_1d(x, source)
    spread = lax.broadcast_in_dim(index.ravel(), source.shape, [axis(x, dim)])
    return scatter_reduce(x, dim, spread, source, reduce, include_self)


@translation("embedding")
def embedding(table: Array, ids: Array, padding_idx: int = -1, by_frequency: bool = False, sparse: bool = False) -> Any:
    unsupported_if(sparse, "gradients cannot be sparse, so pass sparse=False")
    return table.at[positions(ids, table.shape[0])].get(**_CLIP) if table.size else 0


@translation("embedding_renorm_")
def limit_norms(table: Array, ids: Array, limit: float, order: float) -> Any:
    is_used = jnp.zeros(len(table), bool).at[positions(ids, len(table), may_be_negative=True)].set(True)
    norms = vector_norm(table, order, 1)
    return widened(table) * jnp.where(is_used & (norms > limit), limit / (norms + 1e-7), 1)[:, None]


@translation("embedding_dense_backward")
def embedding_backward(gradient: Array, ids: Array, rows: int, padding_idx: int, by_frequency: bool) -> Array:
    ids, gradient = positions(ids, rows), widened(gradient)
    if by_frequency:
        gradient /= jnp.zeros(rows, gradient.dtype).at[ids].add(1)[ids][..., None]
    if padding_idx >= 0:
        gradient = jnp.where((ids == padding_idx)[..., None], 0, gradient)
    return jnp.zeros((rows, gradient.shape[-1]), gradient.dtype).at[ids].add(gradient, **_CLIP)


def _corner(x: Array, shape: Sequence[int]) -> Array:
    return lax.slice(x, [0] * x.ndim, shape)


def _covered(x: Array, dim: int, index: Array) -> Array:
    """Returns the part of `x` that an index tensor reaches. That may be smaller than `x` in the other dimensions."""
    return _corner(x, [*index.shape[:dim], x.shape[dim], *index.shape[dim + 1 :]])


@translation("gather")
def gather(x: Array, dim: int, index: Array, sparse_grad: bool = False) -> Any:
    if not index.size:
        return 0
    x, index = jnp.atleast_1d(x, index)
    dim = axis(x, dim)
    return jnp.take_along_axis(_covered(x, dim, index), positions(index, x.shape[dim]), dim, mode="clip")


def _scatter(x: Array, dim: int, index: Array, source: Any, how: str) -> Array:
    """Scatters along one dimension. The others are batch dimensions, which the planner can split for nothing."""
    if not index.size:
        return x
    x, index = jnp.atleast_1d(x, index)
    dim, source = axis(x, dim), cast(source, x.dtype)
    source = _corner(source, index.shape) if source.ndim else jnp.broadcast_to(source, index.shape)
    index, part = positions(index, x.shape[dim]), _covered(x, dim, index)
    if x.dtype == bool:
        how = {"add": "max", "multiply": "min"}.get(how, how)
    if index.shape[dim] == 1 and how in ("set", "add"):  # A one-hot choice fuses with its neighbours.
        new = jnp.where(iota(part.shape, dim) == index, source if how == "set" else part + source, part)
    else:
        batch = tuple(each for each in range(x.ndim) if each != dim)
        numbers = lax.ScatterDimensionNumbers((), (dim,), (dim,), batch, batch)
        function = getattr(lax, {"set": "scatter", "multiply": "scatter_mul"}.get(how, f"scatter_{how}"))
        part, source = (part, source) if how == "set" else (widened(part), widened(source))
        new = function(part, index[..., None], source, numbers, mode="clip").astype(x.dtype)
    return new if new.shape == x.shape else lax.dynamic_update_slice(x, new, [np.int32(0)] * x.ndim)


@translation("scatter")
def scatter(x: Array, dim: int, index: Array, source: Any, reduce: str | None = None) -> Array:
    return _scatter(x, dim, index, source, _COMBINE[reduce] if reduce else "set")


translation("scatter_add")(lambda x, dim, index, source: _scatter(x, dim, index, source, "add"))


@translation("scatter_reduce")
def scatter_reduce(x: Array, dim: int, index: Array, source: Array, reduce: str, include_self: bool = True) -> Array:
    if not include_self:
        lowest, highest = _limits(x.dtype)
        x = _scatter(x, dim, index, {"prod": 1, "amax": lowest, "amin": highest}.get(reduce, 0), "set")
    result = _scatter(x, dim, index, source, _COMBINE[reduce])
    if reduce != "mean":
        return result
    counts = jnp.maximum(_scatter(jnp.full(x.shape, include_self, np.int32), dim, index, 1, "add"), 1)
    return widened(result) / counts if is_inexact(x.dtype) else result // counts


def _limits(dtype: Any) -> tuple[Any, Any]:
    if is_inexact(dtype):
        return -np.inf, np.inf
    return (False, True) if dtype == np.bool_ else (np.iinfo(dtype).min, np.iinfo(dtype).max)


@translation("put")
def put(x: Array, index: Array, source: Array, accumulate: bool = False) -> Any:
    return index_put(x.ravel(), [index.ravel()], source.ravel(), accumulate).reshape(x.shape)


@translation("nonzero_static")
def nonzero_static(x: Array, size: int, fill_value: int = -1) -> Any:
    return jnp.stack(jnp.nonzero(x, size=size, fill_value=fill_value), -1) if x.ndim and x.size else fill_value


@translation("repeat_interleave.Tensor")
def repeat_interleave(repeats: Array, output_size: int) -> Array:
    require(repeats.sum() == output_size, f"the repeats do not add up to {output_size}")
    return jnp.repeat(iota(repeats.shape, 0), repeats, total_repeat_length=output_size)


@translation("_embedding_bag _embedding_bag_forward_only")
def embedding_bag(
    table: Array,
    ids: Array,
    offsets: Array,
    by_frequency: bool = False,
    mode: int = 0,
    sparse: bool = False,
    weights: Array | None = None,
    include_last_offset: bool = False,
    padding_idx: int = -1,
) -> tuple[Any, ...]:
    """Returns each bag's sum, mean or maximum, each id's bag, each bag's size, and the ids that gave each maximum."""
    count = expected().shape[0]
    bags = (iota(ids.shape, 0)[:, None] >= offsets[1:]).sum(1, np.int32)
    places = jnp.where(ids == padding_idx, count, bags)
    rows = widened(embedding(table, ids, sparse=sparse)) * (1 if weights is None else weights[:, None])
    sizes = jnp.zeros(count, np.int32).at[places].add(1, mode="drop")
    if mode != 2:
        sums = jnp.zeros(expected().shape, rows.dtype).at[places].add(rows, mode="drop")
        return sums / jnp.maximum(sizes, 1)[:, None] if mode else sums, bags, sizes, 0
    best = jnp.full(expected().shape, -jnp.inf, rows.dtype).at[places].max(rows, mode="drop")
    holders = jnp.where(rows == best.at[bags].get(mode="clip"), iota(rows.shape, 0), ids.size - 1)
    first = jnp.full(best.shape, ids.size - 1, np.int32).at[places].min(holders, mode="drop")
    return jnp.where(sizes[:, None] > 0, best, 0), bags, sizes, ids[first]


@entry(SHAPE_RULES, "_embedding_bag _embedding_bag_forward_only")
def embedding_bag_shapes(table: torch.Tensor, ids: torch.Tensor, offsets: torch.Tensor, *rest: Any) -> Any:
    count = offsets.shape[0] - bool(rest[4:] and rest[4])
    shape = (count, table.shape[1])
    return table.new_empty(shape), ids.new_empty(ids.shape), ids.new_empty(count), ids.new_empty(shape)


@translation("_embedding_bag_backward")
def embedding_bag_backward(gradient: Array, ids: Array, *rest: Any) -> Array:
    bags, sizes, best, rows, by_frequency, mode, _, weights, *padding = rest[1:]
    unsupported_if(by_frequency, "scale_grad_by_freq is not supported")
    if mode == 2:
        gradient = jnp.where(sizes[:, None] > 0, gradient, 0)
        return _scatter(jnp.zeros((rows, gradient.shape[1]), gradient.dtype), 0, best, gradient, "add")
    gradient = widened(gradient) / jnp.maximum(sizes, 1)[:, None] if mode else gradient
    each = gradient.at[bags].get(mode="fill", fill_value=0) * (1 if weights is None else weights[:, None])
    return embedding_backward(each, ids, rows, padding[0] if padding else -1, False)


@translation("_embedding_bag_per_sample_weights_backward")
def bag_weights_backward(
    gradient: Array, table: Array, ids: Array, offsets: Array, bags: Array, mode: int, padding_idx: int = -1
) -> Array:
    products = gradient.at[bags].get(mode="fill", fill_value=0) * table[ids]
    return jnp.where(ids == padding_idx, 0, widened(products).sum(1))
