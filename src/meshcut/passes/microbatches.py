"""Splits a step's batch into microbatches, without changing what the step computes.

Accumulating gradients by hand is right only for a loss that is a mean over examples. This pass cuts the batch in the
differentiated graph, where every sum over the batch can be seen. A token count, a router's load or a batch's statistics
is completed by an earlier loop before anything uses it (see pieces/split.py), so any loss comes out as on one device.
"""

from meshcut.ir import Region
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.decide_once import decide_once
from meshcut.passes.pieces import Sites, Split, write_loops
from meshcut.passes.simplify import Simplify


class Microbatch(Pass, frozen=True):
    """Runs everything that depends on the batch in `count` trips of a loop."""

    activity = "microbatches"

    count: int
    batch: tuple[tuple[int, int], ...]
    """For each array of the batch, its position among the graph's parameters and the dimension of its examples."""

    def apply(self, graph: Region) -> None:
        write_loops(self._split(graph))
        decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        split = self._split(graph)
        text = f"run the batch as {self.count} microbatches"
        if earlier := [value for level in split.levels[:-1] for value in split.closed_by(level)]:
            places = list(dict.fromkeys(str(split.sites.producers[value].op.source) for value in earlier))
            listed = ", ".join(places[:3]) + (" and elsewhere" if places[3:] else "")
            text += f", in {len(split.levels)} passes, because the step needs sums over the whole batch at {listed}"
        return text

    def _split(self, graph: Region) -> Split:
        if self.count < 2:
            raise PassDoesNotApply("there must be at least two")
        return split_batch(graph, self.count, self.batch)


def split_batch(graph: Region, count: int, batch: tuple[tuple[int, int], ...]) -> Split:
    """Cuts the batch into `count` microbatches, and spreads that through the graph."""
    sizes = {(index, dim): size for index, each in enumerate(graph.params) for dim, size in enumerate(each.shape)}
    if not batch or not sizes.keys() >= set(batch):
        raise PassDoesNotApply("the batch has no dimension of examples")
    examples = min(sizes[each] for each in batch)
    if not 1 <= count <= examples:
        raise PassDoesNotApply(f"the batch has {examples} examples")
    split = Split(Sites(graph, opens=True), count, [(graph.params[index], dim) for index, dim in batch])
    if not split.closing:
        raise PassDoesNotApply(
            f"none of its operations can work on part of the batch, as when it reshapes the {examples} examples "
            f"into groups whose size {count} does not divide"
        )
    return split
