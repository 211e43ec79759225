"""Says which blocks of attention's scores a kernel must visit, and which of those need no mask.

A block is skipped only if that changes nothing. So a sequence with a NaN, or with scores that may come near the fill,
has all its blocks visited, and so has a row that sees no key. The kernel then gives what the plain code gives.
"""

from collections.abc import Sequence
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.rules.attention.operation import VANISHING, Form

Array = jax.Array

TILE = 128
"""The queries, or the keys, that one program owns. Both are padded to a multiple of it."""


class Masks(NamedTuple):
    """What masks and biases a batch's scores. Every array is padded with its last position."""

    low: Array
    high: Array
    position: Array
    """These three are int32 [ranges, sequences, positions]."""
    table: Array | None = None
    """A mask that is an array, as int8."""
    bias: Array | None = None
    """These two are [sequences, heads, queries, keys], with a size of 1 wherever they are broadcast."""

    def for_keys(self) -> "Masks":
        """Returns the same for a kernel whose rows are keys."""
        table, bias = (None if each is None else each.mT for each in (self.table, self.bias))
        return self._replace(table=table, bias=bias)


class Blocks(NamedTuple):
    """What is known about the blocks of each sequence's scores."""

    masks: Masks
    keys: int
    """The number of keys before padding."""
    sees_all: Array
    """Whether each query must visit the keys that are hidden from it too: [sequences, queries]."""

    @staticmethod
    def of(masks: Masks, keys: int, operands: Sequence[Array], form: Form) -> "Blocks":
        """`operands` are q, k and any others that a weight multiplies, as [sequences, positions, heads, features]."""
        sees_all = jnp.zeros(masks.low.shape[1:], bool)
        is_masked = form.ranges or form.has_mask
        if is_masked:
            sees_all |= _may_show_hidden_keys(operands, masks.bias, form)[:, None]
        if is_masked and form.may_have_empty_rows and not (form.zeroes_empty_rows and form.fill == -np.inf):
            low, high, position = masks.low[..., None], masks.high[..., None], masks.position[..., None, :]
            allowed = ((low <= position) & (position <= high)).all(0)[:, None]
            sees_all |= ~(allowed if masks.table is None else allowed & (masks.table != 0)).any(-1).all(1)
        return Blocks(masks, keys, sees_all)

    def for_queries(self, block: int) -> Array:
        """Returns the `_spans` of the blocks of keys, for each tile of queries."""
        return _spans(*self._needed_and_clear(TILE, block))

    def for_keys(self, block: int) -> Array:
        """Returns the `_spans` of the blocks of queries, for each tile of keys."""
        needed, clear = self._needed_and_clear(block, TILE)
        return _spans(needed.mT, clear.mT)

    def _needed_and_clear(self, queries: int, keys: int) -> tuple[Array, Array]:
        low, high = (_cut(each, queries)[..., None, :] for each in (self.masks.low, self.masks.high))
        position = _cut(self.masks.position, keys)[..., None, :, :]
        least, most = position.min(-1), position.max(-1)
        needed = ((low.min(-1) <= most) & (least <= high.max(-1))).all(0)
        clear = ((low.max(-1) <= least) & (most <= high.min(-1))).all(0)
        if (table := self.masks.table) is not None:
            rows, columns = (min(each, size) for each, size in zip((queries, keys), table.shape[2:], strict=True))
            grid = table.reshape(*table.shape[:2], table.shape[2] // rows, rows, -1, columns) != 0
            needed, clear = needed & grid.any((1, 3, 5)), clear & grid.all((1, 3, 5))
        is_real = (jnp.arange(least.shape[-1]) + 1) * keys <= self.keys
        return needed | _cut(self.sees_all, queries).any(-1, keepdims=True), clear & is_real


def _may_show_hidden_keys(operands: Sequence[Array], bias: Array | None, form: Form) -> Array:
    """Returns, for each sequence, whether a hidden key may get a weight, or pass a NaN on through a weight of zero."""
    norms = jnp.stack([jnp.sqrt(jnp.square(each.astype(np.float32)).sum(-1).max((1, 2))) for each in operands])
    reach = form.scale * norms[0] * norms[1] + (0 if bias is None else abs(bias).max((1, 2, 3)).astype(np.float32))
    return ~(jnp.isfinite(norms).all(0) & (2 * reach + VANISHING < -form.fill))


def _cut(array: Array, size: int) -> Array:
    return array.reshape(*array.shape[:-1], -1, size)


def _spans(needed: Array, clear: Array) -> Array:
    """Returns for each row of blocks the first to visit, the first and the end of a run of clear ones, and the end."""
    count = needed.shape[-1]
    index = jnp.arange(count, dtype=np.int32)

    def first(holds: Array) -> Array:
        return jnp.where(holds, index, count).min(-1, keepdims=True)

    end = jnp.where(needed, index + 1, 0).max(-1, keepdims=True)
    bounds = first(needed), first(clear), first(~clear & (index > first(clear))), end
    return jnp.minimum(jnp.concatenate(bounds, -1), end).astype(np.int32)
