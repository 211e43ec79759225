"""The frame of the attention kernels for Hopper GPUs, in Pallas's Mosaic GPU.

A program owns a tile of queries or of keys, and sweeps past it the blocks of the other side. Two warpgroups have half
of the tile each, and a third fetches the blocks into a ring of slots. One warpgroup sums each result, in one order.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import mosaic_gpu as plgpu

from meshcut.backends.accelerator.kernels.hopper_blocks import TILE
from meshcut.jax_compat import load_in_layout

Array = jax.Array
Ref = Any
State = TypeVar("State")

ROWS = TILE // 2
"""The positions that one warpgroup owns."""
SWIZZLED = 64
"""The features in one row of a matmul's tile in shared memory. Heads are padded to a multiple of it."""
PER_ROW, PER_COLUMN = plgpu.Layout.WGMMA.reduce(1), plgpu.Layout.WGMMA.reduce(0)
_SHARED_BYTES = 216 << 10
"""The shared memory for tiles and slots. The rest of a multiprocessor's 227 KiB is for statistics and barriers."""
_MOST_SLOTS = 3
_HEADS_TOGETHER = 4
"""Programs of this many heads run side by side, so that the blocks which they all fetch stay in the cache."""


class Sweep(NamedTuple):
    """The shape of one kernel's work. All arrays are [sequences, positions, heads, features]."""

    name: str
    own: Sequence[Array]
    """The one or two arrays of which each program holds a tile."""
    others: Sequence[Array]
    """The two arrays whose blocks pass by."""
    block: int
    spans: Array
    """For each tile, the four bounds that `hopper_blocks` finds."""
    heads: int
    """The number of heads that have programs of their own."""
    rounds: int = 1
    """How often the blocks pass. If `others` have more heads than the programs, each round takes the next."""
    statistics: Sequence[Array] = ()
    """Arrays of float32 [sequences, heads, positions], which pass by with the second of `others`."""
    last_is_longest: bool = True
    """Whether the last tiles have most work under a causal mask. The longest start first."""


class Place(NamedTuple):
    """The part of the work that a warpgroup owns."""

    sequence: Array
    head: Array
    rows: Any

    def of(self, ref: Ref) -> Ref:
        """Returns this part of an array [sequences, positions, heads, features]."""
        return ref.at[self.sequence, self.rows, self.head]

    def of_statistic(self, ref: Ref) -> Ref:
        """Returns this part of an array [sequences, heads, positions]."""
        return ref.at[self.sequence, self.head, self.rows]


class Stream(NamedTuple):
    """The slots of one of `Sweep.others`, with a barrier that says a slot is full and one that says it is free."""

    slots: Ref
    full: Ref
    free: Ref


class Block(NamedTuple):
    """One block of the other side, as a warpgroup sees it."""

    start: Array
    head: Array
    """Which of the other side's heads it belongs to."""
    is_masked: bool
    slot: Array
    streams: Sequence[Stream]
    statistics: Sequence[Ref]

    def take(self, which: int) -> Ref:
        """Waits for the block of one of `Sweep.others`, and returns it."""
        plgpu.barrier_wait(self.streams[which].full.at[self.slot])
        return self.streams[which].slots.at[self.slot]

    def release(self, which: int) -> None:
        """Lets the slot be filled again. Every matmul that reads it must have ended."""
        plgpu.barrier_arrive(self.streams[which].free.at[self.slot])

    def statistic(self, which: int) -> Array:
        """Returns one of `Sweep.statistics`, between the taking and the release of the second array."""
        return load_in_layout(self.statistics[which].at[self.slot], PER_COLUMN)


class Warpgroup(NamedTuple):
    """What the body of a kernel gets."""

    place: Place
    own: Sequence[Ref]
    bounds: Sequence[Array]
    block_at: Callable[[Array, Array, bool], Block]

    def sweep(self, round: Any, step: Callable[[Block, State], State], state: State) -> State:
        """Runs `step` on each block of a round. It must take and release both of the block's arrays."""

        def visit(is_masked: bool, index: Array, state: State) -> State:
            return step(self.block_at(round, index, is_masked), state)

        for start, end, is_masked in zip(self.bounds, self.bounds[1:], (True, False, True), strict=False):
            state = lax.fori_loop(start, end, partial(visit, is_masked), state)
        return state


def launch(sweep: Sweep, body: Callable[..., None], operands: Any, results: Sequence[jax.ShapeDtypeStruct]) -> Any:
    """Runs `body(warpgroup, operands, results)`, which gets the last two as references to the device's memory."""
    sequences, tiles, _ = sweep.spans.shape
    slots = _slots(sweep)

    def kernel(spans: Ref, sources: Any, given: Any, *rest: Any) -> None:
        *made, (own, own_full, streams, statistics) = rest
        group, streams = lax.axis_index("group"), [Stream(*each) for each in streams]
        sequence, head, tile = _place_of_program(sweep)
        bounds = [spans[sequence, tile, at] for at in range(4)]
        count = bounds[3] - bounds[0]

        def head_in(heads: int, round: Any = 0) -> Any:
            return head * sweep.rounds + round if heads > sweep.heads else lax.div(head, np.int32(sweep.heads // heads))

        def fetch(step: Array) -> None:
            slot, theirs = lax.rem(step, np.int32(slots)), head_in(sweep.others[0].shape[2], lax.div(step, count))
            span = pl.ds((bounds[0] + lax.rem(step, count)) * sweep.block, sweep.block)
            for source, stream in zip(sources[1], streams, strict=True):
                pl.when(step >= slots)(partial(plgpu.barrier_wait, stream.free.at[slot]))
                plgpu.copy_gmem_to_smem(source.at[sequence, span, theirs], stream.slots.at[slot], stream.full.at[slot])
            for source, target in zip(sources[2], statistics, strict=True):
                plgpu.copy_gmem_to_smem(source.at[sequence, theirs, span], target.at[slot], streams[1].full.at[slot])

        def block_at(round: Array, index: Array, is_masked: bool) -> Block:
            slot = lax.rem(round * count + index - bounds[0], np.int32(slots))
            return Block(
                index * sweep.block, head_in(sweep.others[0].shape[2], round), is_masked, slot, streams, statistics
            )

        def await_release(step: Array) -> None:
            for stream in streams:
                plgpu.barrier_wait(stream.free.at[lax.rem(step, np.int32(slots))])

        @pl.when(group == 2)
        def _fetch() -> None:
            plgpu.set_max_registers(24, action="decrease")
            steps = count * sweep.rounds
            pl.loop(np.int32(0), steps)(fetch)
            pl.loop(jnp.maximum(steps - slots, 0), steps)(await_release)

        @pl.when(group < 2)
        def _compute() -> None:
            plgpu.set_max_registers(240, action="increase")
            rows, mine = pl.ds(tile * TILE + group * ROWS, ROWS), [each.at[group] for each in own]
            for source, target in zip(sources[0], mine, strict=True):
                plgpu.copy_gmem_to_smem(source.at[sequence, rows, head_in(source.shape[2])], target, own_full.at[group])
            plgpu.barrier_wait(own_full.at[group])
            body(Warpgroup(Place(sequence, head, rows), mine, bounds, block_at), given, made)

    kernel.__name__ = sweep.name
    streams = [
        (_tiles(slots, sweep.block, each), _barriers(slots, copies), _barriers(slots, 2))
        for each, copies in zip(sweep.others, (1, 1 + len(sweep.statistics)), strict=True)
    ]
    statistics = [plgpu.SMEM((slots, sweep.block), np.float32) for _ in sweep.statistics]
    run = plgpu.kernel(
        kernel,
        out_type=list(results),
        scratch_types=[
            ([_tiles(2, ROWS, each) for each in sweep.own], _barriers(2, len(sweep.own)), streams, statistics)
        ],
        compiler_params=plgpu.CompilerParams(approx_math=True, reduction_scratch_bytes=0),
        grid=(sequences * sweep.heads * tiles,),
        grid_names=("program",),
        num_threads=3,
        thread_name="group",
    )
    return run(sweep.spans, (sweep.own, sweep.others, sweep.statistics), operands)


def _place_of_program(sweep: Sweep) -> tuple[Array, Array, Array]:
    """Returns this program's sequence, head and tile."""
    tiles, together = sweep.spans.shape[1], math.gcd(sweep.heads, _HEADS_TOGETHER)
    rest, digits = lax.axis_index("program"), list[Array]()
    for size in map(np.int32, (together, tiles, sweep.heads // together)):
        rest, digits = lax.div(rest, size), [*digits, lax.rem(rest, size)]
    minor, tile, major = digits
    return rest, major * together + minor, tiles - 1 - tile if sweep.last_is_longest else tile


def _slots(sweep: Sweep) -> int:
    own, others = (sum(each.shape[-1] * each.dtype.itemsize for each in side) for side in (sweep.own, sweep.others))
    return int(min((_SHARED_BYTES - TILE * own) // (sweep.block * others), _MOST_SLOTS))


def _tiles(count: int, rows: int, like: Array) -> Any:
    transforms = plgpu.TilingTransform((8, SWIZZLED)), plgpu.SwizzleTransform(128)
    return plgpu.SMEM((count, rows, like.shape[-1]), like.dtype, transforms=transforms)


def _barriers(count: int, arrivals: int) -> Any:
    return plgpu.Barrier(num_arrivals=arrivals, num_barriers=count)
