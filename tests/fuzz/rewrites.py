"""Draws rewrites at random. Any choices that a pass accepts must leave the results as they were, however useless."""

import contextlib
import random
from collections.abc import Iterator
from unittest import mock

from jax import lax

from meshcut.backends.blocks import poisonous
from meshcut.ir import ArrayType, Region, Scan
from meshcut.ir.fingerprint import fingerprint
from meshcut.ir.keys import from_stored, stored_type
from meshcut.passes import (
    KeepActivations,
    MergeRowSlices,
    Microbatch,
    Pass,
    PassDoesNotApply,
    PipelineStages,
    RematerializeBranches,
    RematerializeGroups,
    RematerializeScans,
    RematerializeSegments,
    Reroll,
    TileTemporaries,
    run_passes,
)
from meshcut.passes.remat.branches import find_branch_pairs
from meshcut.passes.remat.groups import find_stacks
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.passes.remat.scans import find_scan_pairs
from meshcut.passes.rerolling import find_tables
from meshcut.passes.tiling import tiles
from meshcut.passes.tiling.temporaries import Temporary

MOST_REWRITES = 3
MOST_DRAWS = 24
MOST_TRIPS = 7
MOST_STAGES = 4
MOST_LAPS = 2


def rewrite_at_random(graph: Region, rng: random.Random) -> tuple[Region, list[Pass]]:
    """Returns the graph after a few rewrites that each change it, and those rewrites."""
    wanted, applied = rng.randint(1, MOST_REWRITES), []
    for _ in range(MOST_DRAWS):
        if len(applied) < wanted and (rewrite := rng.choice(DRAWERS)(graph, rng)):
            with contextlib.suppress(PassDoesNotApply), _poisoned_padding():
                rewritten = run_passes(graph, [rewrite])
                if fingerprint(rewritten) != fingerprint(graph):
                    graph = rewritten
                    applied.append(rewrite)
    return graph, applied


@contextlib.contextmanager
def _poisoned_padding() -> Iterator[None]:
    """Pads uneven pieces with values that would spoil any result that depended on them."""

    def padding(whole, dim, size):
        array = ArrayType(lax.slice_in_dim(whole, 0, size, axis=dim).shape, whole.dtype)
        return from_stored(poisonous(*stored_type(array)), array)

    with mock.patch.object(tiles, "_padding", padding):
        yield


def _trips(rng: random.Random, size: int) -> int:
    return rng.randint(2, min(size, MOST_TRIPS))


def _some(rng: random.Random, count: int) -> tuple[int, ...]:
    return tuple(sorted(rng.sample(range(count), rng.randint(1, count)))) if count else ()


def _loop(graph: Region, rng: random.Random) -> Pass | None:
    places = [
        (number, position, dim, size)
        for number, region in enumerate(graph.walk_regions())
        for position, op in enumerate(region.ops)
        for dim, size in enumerate(op.results[0].shape)
        if size > 1
    ]
    chosen = rng.sample(places, min(len(places), rng.choice([1, 1, 2])))
    return TileTemporaries(tuple(Temporary(*place, _trips(rng, size)) for *place, size in chosen)) if chosen else None


def _microbatch(graph: Region, rng: random.Random) -> Microbatch | None:
    sizes = {(index, dim): size for index, param in enumerate(graph.params) for dim, size in enumerate(param.shape)}
    if not (possible := [place for place, size in sizes.items() if size > 1]):
        return None
    first = rng.choice(possible)
    others = [place for place in possible if place != first and sizes[place] == sizes[first] and rng.random() < 0.5]
    return Microbatch(_trips(rng, sizes[first]), (first, *others))


def _stages(graph: Region, rng: random.Random) -> Pass | None:
    longest = max((op.length for op in graph.walk() if isinstance(op, Scan)), default=0)
    if longest < 2 or not (split := _microbatch(graph, rng)):
        return None
    stages = rng.randint(2, min(longest, MOST_STAGES))
    laps = rng.randint(1, min(longest // stages, MOST_LAPS))
    count = split.count if laps == 1 else stages * rng.randint(1, 2)
    waves = count // stages if count % stages == 0 and any(op.source.is_backward for op in graph.ops) else 1
    return PipelineStages(stages, laps, count, split.batch, waves=waves)


def _remat_scans(graph: Region, rng: random.Random) -> Pass | None:
    chosen = _some(rng, len(find_scan_pairs(graph)))
    return RematerializeScans(chosen) if chosen else None


def _remat_branches(graph: Region, rng: random.Random) -> Pass | None:
    chosen = _some(rng, len(find_branch_pairs(graph)))
    return RematerializeBranches(chosen) if chosen else None


def _remat_groups(graph: Region, rng: random.Random) -> Pass | None:
    if not (stacks := find_stacks(graph)):
        return None
    position = rng.randrange(len(stacks))
    return RematerializeGroups(position, rng.randint(2, stacks[position][1].forward.length // 2))


def _remat_segments(graph: Region, rng: random.Random) -> Pass | None:
    number, region = rng.choice(list(enumerate(graph.walk_regions())))
    forward = next((position for position, op in enumerate(region.ops) if op.source.is_backward), 0)
    edges = sorted(rng.randint(0, forward) for _ in range(2 * rng.randint(1, 3)))
    return RematerializeSegments(number, tuple(zip(edges[::2], edges[1::2], strict=True))) if forward else None


def _keep(graph: Region, rng: random.Random) -> Pass | None:
    chosen = _some(rng, len(find_recomputations(graph)))
    return KeepActivations(chosen) if chosen else None


def _roll_up(graph: Region, rng: random.Random) -> Pass | None:
    number, region = rng.choice(list(enumerate(graph.walk_regions())))
    tables = list(find_tables(region, {}))
    return Reroll(number, rng.choice(tables)) if tables else None


def _merge_row_slices(graph: Region, rng: random.Random) -> Pass | None:
    return MergeRowSlices() if MergeRowSlices.applies_to(graph) else None


_SELDOM = (_remat_scans, _remat_branches, _remat_groups, _remat_segments, _keep, _stages)
DRAWERS = (_loop, _microbatch, _roll_up, _merge_row_slices, *_SELDOM, *_SELDOM)
"""Each draws one kind of rewrite for a graph, or returns None. Those that seldom apply are listed twice."""
