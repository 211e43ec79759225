"""A grouped matmul for Hopper GPUs, in Pallas Mosaic GPU. Each group's rows begin at a multiple of `ALIGNED_ROWS`.

    x [rows, depth], w [groups, depth, columns]    ->    [rows, columns]             each row times its group's matrix
    x [rows, depth], y [rows, columns]             ->    [groups, depth, columns]    the matrices' gradient

One kernel computes both, and a tile of the result never spans two groups. Each multiprocessor takes every n-th tile.
One of its warpgroups fetches blocks into a ring of slots, and two others multiply 64 of the tile's rows each.

Every element is summed in float32 by one warpgroup in one order. So each run gives the same bits, and so do equal rows
wherever they lie. Rows beyond the last group are not read, and give zeros.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import mosaic_gpu as plgpu

from meshcut.rules.routing.grouping import ALIGNED_ROWS

_SIDE = 64
"""The rows that one warpgroup multiplies, and the depth of a block."""
_WIDTHS = (256, 192, 128, 64)
_SLOTS = 4
_BAND = 8
"""The number of tiles that go down before going across, so that those in progress share their blocks in the cache."""
_SWIZZLE_BYTES = 128


class Form(NamedTuple):
    """What a kernel is made for, beyond its operands' types."""

    is_transposed: bool
    """Whether the matrices are [groups, columns, depth]."""
    dtype: str
    multiprocessors: int


class _Tile(NamedTuple):
    """One tile of the result, and the blocks that are summed for it."""

    group: Any
    row: Any
    column: Any
    first_block: Any
    blocks: Any


def grouped_matmul(x: jax.Array, other: jax.Array, sizes: jax.Array, form: Form) -> jax.Array:
    """Returns either product, for groups of these sizes."""
    depth, columns = x.shape[1], other.shape[-1 - form.is_transposed]
    x = _in_whole_blocks(x, least=ALIGNED_ROWS if other.ndim == 2 else _SIDE)
    product: jax.Array = _launch(x, _in_whole_blocks(other), sizes, form)
    return product[:, :depth, :columns] if other.ndim == 2 else product[:, :columns]


def _in_whole_blocks(x: jax.Array, least: int = _SIDE) -> jax.Array:
    return jnp.pad(x, [(0, 0), *((0, max(-size % _SIDE, least - size)) for size in x.shape[1:])])


def both_ways(types: Sequence[Any], form: Form) -> list[list[jax.Array]]:
    """Returns the kernel's product and that of plain matmuls, for random operands in very uneven groups."""
    x, other = (jax.random.normal(jax.random.key(seed), types[seed].shape, types[seed].dtype) for seed in range(2))
    tiles, (groups,) = len(x) // ALIGNED_ROWS, types[2].shape
    owners = np.arange(max(tiles - 1, 1)) ** 2 * groups // tiles**2
    sizes = jnp.asarray(np.bincount(owners, minlength=groups) * ALIGNED_ROWS, np.int32)
    product = grouped_matmul(x, other, sizes, form)

    def add_tile(number: jax.Array, total: jax.Array) -> Any:
        group, own = jnp.asarray(owners)[number], partial(lax.dynamic_slice_in_dim, slice_size=ALIGNED_ROWS)
        first, dot = number * ALIGNED_ROWS, partial(jnp.dot, preferred_element_type=np.float32)
        if other.ndim == 2:
            term = dot(own(x, first).T, own(other, first))
            return lax.dynamic_update_index_in_dim(total, total[group] + term, group, 0)
        matrix = other[group].T if form.is_transposed else other[group]
        return lax.dynamic_update_slice_in_dim(total, dot(own(x, first), matrix), first, 0)

    return [[product], [lax.fori_loop(0, len(owners), add_tile, jnp.zeros(product.shape, np.float32))]]


@partial(jax.jit, static_argnums=3, inline=True)  # Like matmuls are then traced only once.
def _launch(x: jax.Array, other: jax.Array, sizes: jax.Array, form: Form) -> jax.Array:
    is_transposed, dtype, multiprocessors = form
    is_outer, (rows, depth), columns = other.ndim == 2, x.shape, other.shape[-1 - is_transposed]
    width = next(each for each in _WIDTHS if columns % each == 0)
    across, down = columns // width, pl.cdiv(depth if is_outer else rows, ALIGNED_ROWS)
    edges = jnp.pad(jnp.cumsum(sizes // ALIGNED_ROWS, dtype=np.int32), (1, 0))
    owners = jnp.sum(edges[1:] <= lax.iota(np.int32, rows // ALIGNED_ROWS)[:, None], axis=1, dtype=np.int32)

    def meshcut_grouped(x_ref: Any, other_ref: Any, edges_ref: Any, owners_ref: Any, out_ref: Any, *ring: Any) -> None:
        lefts, rights, staging, filled, freed = ring

        def tile_of(number: Any) -> _Tile:
            if not is_outer:
                row, column = _in_bands(number, down, across)
                group = owners_ref[row]
                blocks = lax.select(group < len(sizes), np.int32(depth // _SIDE), np.int32(0))
                return _Tile(group, row * ALIGNED_ROWS, column * width, 0, blocks)
            group, number = _divmod(number, down * across)
            row, column = _in_bands(number, down, across)
            first, end = (edges_ref[group + each] * (ALIGNED_ROWS // _SIDE) for each in (0, 1))
            # A last tile that would stick out moves back, and writes some rows again with the same bits.
            row = lax.min(row * (ALIGNED_ROWS // _SIDE), np.int32((depth - ALIGNED_ROWS) // _SIDE)) * _SIDE
            return _Tile(group, row, column * width, first, end - first)

        def for_own_tiles(work: Callable[[_Tile, Any], None]) -> Any:
            """Calls `work` with each tile and the number of blocks before it, and returns the number of all blocks."""

            def one(turn: Any, before: Any) -> Any:
                tile = tile_of(own + turn * multiprocessors)
                work(tile, before)
                return before + tile.blocks

            own, tiles = lax.axis_index("program"), (len(sizes) if is_outer else 1) * down * across
            turns, _ = _divmod(tiles - own + multiprocessors - 1, multiprocessors)
            return lax.fori_loop(np.int32(0), turns, one, np.int32(0))

        def fetch(tile: _Tile, before: Any, block: Any) -> None:
            slot, summed = _slot(before + block), pl.ds((tile.first_block + block) * _SIDE, _SIDE)
            pl.when(before + block >= _SLOTS)(lambda: plgpu.barrier_wait(freed.at[slot]))
            for half in range(2):
                kept = pl.ds(tile.row + half * _SIDE, _SIDE)
                left = x_ref.at[summed, kept] if is_outer else x_ref.at[kept, summed]
                plgpu.copy_gmem_to_smem(left, lefts.at[slot, half], filled.at[slot])
            matrix, kept = other_ref if is_outer else other_ref.at[tile.group], pl.ds(tile.column, width)
            right = matrix.at[kept, summed] if is_transposed else matrix.at[summed, kept]
            plgpu.copy_gmem_to_smem(right, rights.at[slot], filled.at[slot])

        def multiply(half: Any, tile: _Tile, before: Any, total: Any) -> jax.Array:
            def free(block: Any) -> None:
                pl.when(block >= 0)(lambda: plgpu.barrier_arrive(freed.at[_slot(before + block)]))

            def add(block: Any) -> None:
                slot = _slot(before + block)
                plgpu.barrier_wait(filled.at[slot])
                plgpu.wgmma(total, _turned(lefts.at[slot, half], is_outer), _turned(rights.at[slot], is_transposed))
                plgpu.wgmma_wait(1)
                free(block - 1)

            _loop(0, tile.blocks, add)
            product: jax.Array = total[...]
            free(tile.blocks - np.int32(1))
            return product

        def compute(half: Any, tile: _Tile, before: Any) -> None:
            product = pl.run_scoped(
                partial(multiply, half, tile, before), plgpu.ACC((_SIDE, width), np.dtype(np.float32))
            )
            matrix = out_ref.at[tile.group] if is_outer else out_ref
            place = matrix.at[pl.ds(tile.row + half * _SIDE, _SIDE), pl.ds(tile.column, width)]
            _store(product.astype(dtype), staging.at[half], place)

        @pl.when(lax.axis_index("group") == 2)
        def _() -> None:
            plgpu.set_max_registers(40, action="decrease")
            blocks = for_own_tiles(lambda tile, before: _loop(0, tile.blocks, partial(fetch, tile, before)))
            unawaited = lax.max(blocks - _SLOTS, np.int32(0))
            _loop(unawaited, blocks, lambda block: plgpu.barrier_wait(freed.at[_slot(block)]))

        @pl.when(lax.axis_index("group") < 2)
        def _() -> None:
            plgpu.set_max_registers(232, action="increase")
            for_own_tiles(partial(compute, lax.axis_index("group")))
            plgpu.wait_smem_to_gmem(0)

    scratch = [
        _shared((_SLOTS, 2, _SIDE, _SIDE), x.dtype),
        _shared((_SLOTS, width, _SIDE) if is_transposed else (_SLOTS, _SIDE, width), x.dtype),
        _shared((2, 2, _SIDE, _SWIZZLE_BYTES // np.dtype(dtype).itemsize), dtype),
        plgpu.Barrier(num_arrivals=3, num_barriers=_SLOTS),
        plgpu.Barrier(num_arrivals=2, num_barriers=_SLOTS),
    ]
    kernel = plgpu.kernel(
        meshcut_grouped,
        out_type=[jax.ShapeDtypeStruct((len(sizes), depth, columns) if is_outer else (rows, columns), dtype)],
        scratch_types=scratch,
        compiler_params=plgpu.CompilerParams(
            lowering_semantics=plgpu.LoweringSemantics.Lane, reduction_scratch_bytes=0
        ),
        grid=(multiprocessors,),
        grid_names=("program",),
        num_threads=3,
        thread_name="group",
    )
    result: jax.Array = kernel(x, other, edges, owners)[0]
    return result


def _store(product: jax.Array, staging: Any, place: Any) -> None:
    """Writes a product in strips, through two buffers, so that one strip leaves while the next is filled."""
    strip = staging.shape[-1]
    for number, start in enumerate(range(0, product.shape[1], strip)):
        plgpu.wait_smem_to_gmem(min(number, 1), wait_read_only=True)
        staging[number % 2] = product[:, start : start + strip]
        plgpu.commit_smem()
        plgpu.copy_smem_to_gmem(staging.at[number % 2], place.at[pl.ds(0, _SIDE), pl.ds(start, strip)])


def _in_bands(number: Any, down: int, across: int) -> tuple[Any, Any]:
    """Returns the row and the column of a tile in a grid, which is numbered band by band and column by column."""
    band, number = _divmod(number, _BAND * across)
    column, row = _divmod(number, lax.min(down - band * _BAND, np.int32(_BAND)))
    return band * _BAND + row, column


def _divmod(number: Any, divisor: Any) -> tuple[Any, Any]:
    divisor = jnp.asarray(divisor, np.int32)
    return lax.div(number, divisor), lax.rem(number, divisor)


def _slot(block: Any) -> Any:
    return lax.rem(block, np.int32(_SLOTS))


def _loop(start: Any, stop: Any, body: Callable[[Any], None]) -> None:
    pl.loop(jnp.asarray(start, np.int32), jnp.asarray(stop, np.int32))(body)


def _turned(block: Any, is_transposed: bool) -> Any:
    return block.transpose((1, 0)) if is_transposed else block


def _shared(shape: tuple[int, ...], dtype: Any) -> Any:
    tiling = plgpu.TilingTransform((8, _SWIZZLE_BYTES // np.dtype(dtype).itemsize))
    return plgpu.SMEM(shape, dtype, transforms=(tiling, plgpu.SwizzleTransform(_SWIZZLE_BYTES)))
