"""Splits a step's batch into microbatches, without changing what the step computes.

Accumulating gradients by hand is right only for a loss that is a mean over examples. This pass tiles the batch in the
differentiated graph, where every sum over the batch can be seen. A token count, a router's load or a batch's statistics
is completed by an earlier loop before anything uses it (see tiling/split.py), so any loss comes out as on one device.

Nothing in that is peculiar to a batch, so the same pass can loop over any other long dimension.
"""

from collections.abc import Iterator

from meshcut.ir import Region, Value
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.simplify import Simplify
from meshcut.passes.store_copies import store_copies
from meshcut.passes.tiling import Sites, Split, write_loops

Batch = tuple[tuple[int, int], ...]
"""The position in `arrays_of(graph)` of each array that is tiled, and the dimension that is tiled."""


class Microbatch(Pass, frozen=True):
    """Runs everything that depends on the batch in `count` trips of a loop."""

    activity = "microbatches"

    count: int
    batch: Batch
    is_batch: bool = True
    """Whether the tiled dimension is the step's examples, and not some other long one. Only reports use this."""

    def apply(self, graph: Region) -> None:
        write_loops(self._split(graph))
        store_copies(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        split = self._split(graph)
        text, whole = f"run the batch as {self.count} microbatches", "the whole batch"
        if not self.is_batch:
            (position, dim), whole = self.batch[0], "all of it"
            array = arrays_of(graph)[position]
            name = f'"{array.name}"' if array in graph.params else f"at {split.sites.producers[array].op.source}"
            text = f"loop over dimension {dim} of the {array.type} {name} in {self.count} trips"
        if earlier := [value for level in split.levels[:-1] for value in split.live_outs_of(level)]:
            places = list(dict.fromkeys(str(split.sites.producers[value].op.source) for value in earlier))
            listed = ", ".join(places[:3]) + (" and elsewhere" if places[3:] else "")
            text += f", in {len(split.levels)} passes, because the step needs sums over {whole} at {listed}"
        return text

    def _split(self, graph: Region) -> Split:
        if self.count < 2:
            raise PassDoesNotApply("there must be at least two")
        return split_batch(graph, self.count, self.batch)


def arrays_of(graph: Region) -> list[Value]:
    """Returns the graph's parameters, and then the results of its own operations."""
    return [*graph.params, *(result for op in graph.ops for result in op.results)]


def split_batch(graph: Region, count: int, batch: Batch) -> Split:
    """Tiles the batch into `count` microbatches, and spreads that through the graph."""
    arrays = arrays_of(graph)
    if not batch or not all(0 <= index < len(arrays) and 0 <= dim < arrays[index].rank for index, dim in batch):
        raise PassDoesNotApply("the batch has no dimension of examples")
    examples = min(arrays[index].shape[dim] for index, dim in batch)
    if not 1 <= count <= examples:
        raise PassDoesNotApply(f"the batch has {examples} examples")
    split = Split(Sites(graph, opens=True), count, [(arrays[index], dim) for index, dim in batch])
    if not split.live_out:
        raise PassDoesNotApply(
            f"none of its operations can work on part of the batch, as when it reshapes the {examples} examples "
            f"into groups whose size {count} does not divide"
        )
    return split


def microbatch_choices(graph: Region, batch: Batch) -> Iterator[Microbatch]:
    """Yields ways to loop over a whole step, in two trips: over its batch, and then over other dimensions.

    The others are those of the largest array that the step computes, if no trip would need all of it. They may be the
    rows of a large leaf of the state, the samples of a random draw, or the tokens of one long sequence.
    """
    arrays = arrays_of(graph)
    largest = max(arrays[len(graph.params) :], key=lambda value: value.type.bytes, default=None)
    of_batch = _split_if_possible(graph, batch)
    if of_batch:
        yield Microbatch(2, batch)
    if largest is None:
        return
    taken, found = of_batch and of_batch.made.get(largest), []
    for dim in (dim for dim in range(largest.rank) if not taken or dim != taken.dim):
        seed = ((arrays.index(largest), dim),)
        split = _split_if_possible(graph, seed)
        if split and split.made.get(largest) and largest not in split.live_out:
            found.append((len(split.levels), -largest.shape[dim], _as_input(graph, split) or seed))
    yield from (Microbatch(2, seed, is_batch=False) for *_, seed in sorted(found)[:1])


def _split_if_possible(graph: Region, batch: Batch) -> Split | None:
    try:
        return split_batch(graph, 2, batch)
    except PassDoesNotApply:
        return None


def _as_input(graph: Region, split: Split) -> Batch:
    """Returns the largest parameter that a split reads in single rows, since the user knows that one by name."""
    tiling = [
        (param.type.bytes, (index, tile.dim))
        for index, param in enumerate(graph.params)
        for site, port in split.sites.ports[param]
        if site in split.tiled and (tile := split.tiled[site].tilings[port]) and tile.run == 1
    ]
    return (max(tiling)[1],) if tiling else ()
