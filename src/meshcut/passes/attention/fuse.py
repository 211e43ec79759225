"""Replaces plain attention by the fused operation wherever that is proved and checked to compute the same."""

import math
from collections import defaultdict
from functools import cache, partial
from typing import NamedTuple

from meshcut.ir import Op, Region, Source
from meshcut.ir.build import DependencyCycle
from meshcut.ir.graph import ArrayType, Renaming
from meshcut.passes.attention.checking import Check
from meshcut.passes.attention.extent import Extent, extent_of, find_seeds
from meshcut.passes.attention.hiding import Trials
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import KEY, QUERY, MatmulDims, NotAttention, has_axis
from meshcut.passes.attention.masks import MaskReader, Masks
from meshcut.passes.attention.matching import Result, match, readers_of
from meshcut.passes.attention.spellings import respell, sink_columns
from meshcut.passes.attention.writing import write
from meshcut.passes.base import Pass, PassDoesNotApply, sharing_work
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.faults import pass_over
from meshcut.passes.simplify import sink_broadcasts

FEW_QUERIES, MANY_KEYS = 64, 8192
"""With so few queries the scores are no larger than the keys, and so many keys may need to be split."""


class FuseAttention(Pass, frozen=True):
    """Computes each attention, and its gradient, without ever holding all of its scores."""

    activity = "fusing attention"

    def apply(self, graph: Region) -> None:
        fusion = _Fusion(graph)
        if not fusion.fused:
            raise PassDoesNotApply("The program has no attention that can be fused.")
        try:
            fusion.index.replace({old: new for renaming in fusion.fused.values() for old, new in renaming.items()})
        except DependencyCycle as cycle:
            raise PassDoesNotApply(f"The gradients of an attention cannot be computed together: {cycle}.") from cycle
        remove_dead_code(graph)
        sink_broadcasts(graph)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(seed.source) for seed in _Fusion(graph.copy(), is_for_report=True).fused)
        return f"fuse the attention at {', '.join(places)}, so that its scores are never stored"


class LeftAlone(NamedTuple):
    """Code that looks like attention, but is not fused."""

    source: Source
    reason: str
    scores: ArrayType
    trips: int
    """How many such arrays its line makes in a step."""


def left_alone(graph: Region) -> list[LeftAlone]:
    """Returns the attentions that `FuseAttention` cannot fuse, with one entry for each line of code."""
    if not count_plain_attentions(graph):
        return []
    fusion, found = _Fusion(graph.copy(), is_for_report=True), dict[Source, LeftAlone]()
    for seed, reason in fusion.reasons.items():
        if not seed.source.is_backward and _looks_like_attention(fusion.index, fusion.extents[seed]):
            known = found.get(seed.source, LeftAlone(seed.source, reason, seed.results[0].type, 0))
            found[seed.source] = known._replace(trips=known.trips + fusion.index.trips(seed))
    return list(found.values())


def count_plain_attentions(graph: Region) -> int:
    """Returns quickly how often the forward pass runs something that looks like attention."""
    index = Index(graph)
    seeds = (seed for seed in find_seeds(index) if not seed.source.is_backward)
    found = [seed for seed in seeds if _looks_like_attention(index, extent_of(index, seed))]
    return sum(index.trips(op) for op in (*found, *sink_columns(index)) if not op.source.is_backward)


def _looks_like_attention(index: Index, extent: Extent) -> bool:
    """Returns whether the forward pass mixes an array by the weights, as it does not for a loss or a router.

    If only gradients are wanted, that matmul may be gone. Then three others read the weights, and not a loss's two.
    """
    for matmul, side in readers_of(index, extent) if extent.has_softmax else ():
        layout, dims = extent.layouts[index.origin(matmul.operands[side])], MatmulDims.of(matmul, side)
        summed, free = ([layout[dim] for dim in each] for each in (dims.summed, dims.free))
        mixes = any(has_axis(summed, one) and has_axis(free, other) for one, other in [(KEY, QUERY), (QUERY, KEY)])
        if mixes and not (matmul.source.is_backward and (extent.escapes or len(extent.ends) != 3)):
            return True
    return False


class _Fusion:
    """Writes the fused operations beside the old ones, and decides which may replace them."""

    def __init__(self, graph: Region, is_for_report: bool = False):
        """For a report, one fused attention stands for all the others that the same calls have made."""
        respell(graph)
        self.index = Index(graph)
        extents = (extent_of(self.index, seed) for seed in find_seeds(self.index))
        self.extents = {extent.seed: extent for extent in extents if extent.has_softmax}
        self.fused: dict[Op, Renaming] = {}
        self.reasons: dict[Op, str] = {}
        self._mask_reader = cache(partial(MaskReader, self.index))
        copies, calls, replaced = defaultdict(list), set(), set[Op]()
        for seed in self.extents:
            copies[self.index.identity(seed.results[0])].append(seed)
        with sharing_work():
            for seeds in (each for each in copies.values() if each[0].source.stack not in calls):
                if not replaced.isdisjoint(self.extents[seeds[0]].ends):
                    continue  # It is the second product of scores that are fused.
                try:
                    self.fused |= self._fuse_all([self.extents[seed] for seed in seeds])
                    replaced |= {op for seed in seeds for op in self.extents[seed].ends}
                    calls |= {seeds[0].source.stack} if is_for_report and seeds[0].source.stack else set()
                except NotAttention as refusal:
                    self.reasons |= dict.fromkeys(seeds, str(refusal))
                except Exception as error:
                    pass_over(error, f"fusing the attention at {seeds[0].source}")
                    self.reasons |= dict.fromkeys(seeds, f"of a fault in Meshcut, which you might report: {error!r}")

    def _fuse_all(self, extents: list[Extent]) -> dict[Op, Renaming]:
        """Fuses an attention together with its recomputations, unless any of their scores would still be needed."""
        fused = {extent.seed: self._fuse(extent) for extent in extents}
        replaced = {op for extent in extents for op, _ in readers_of(self.index, extent)}
        if other := next((op for extent in extents for op in extent.ends if op not in replaced), None):
            raise NotAttention(f"its scores or weights also reach the matmul at {other.source}")
        return fused

    def _fuse(self, extent: Extent) -> Renaming:
        found = match(self.index, extent)
        queries, keys = math.prod(each.size for each in (found.axes.queries, *found.axes.group)), found.axes.keys.size
        if queries <= FEW_QUERIES and keys >= MANY_KEYS:
            raise NotAttention(
                f"it has only {queries} queries for {keys:,} keys, which fusing would keep from being split"
            )
        inputs = [view for view in found.inputs.values() if view.value.constant is None]

        def masks_of(result: Result) -> Masks:
            masks = self._mask_reader(found.axes).read(result.scores)
            is_filled = masks.form.may_have_empty_rows and math.isfinite(masks.form.fill)
            if found.takes_logarithm and (is_filled or masks.bias):
                raise NotAttention("its log-sum-exp may round the total away in a row that sees no key")
            if masks.bias and masks.bias.view.value.type.size > 1:
                inputs.append(masks.bias.view)
            return masks

        for zeroes in (found.zeroes_empty_rows, not found.zeroes_empty_rows):
            forward, renaming = write(self.index, found._replace(zeroes_empty_rows=zeroes), masks_of)
            check = Check(self.index, renaming, {view.identity for view in inputs}, forward, found.widths)
            if not check.on_random_inputs(found.inputs["k"].identity):
                raise NotAttention("the fused operation gave other results on random inputs")
            if check.on_hidden_rows(Trials(self.index, found, masks_of(found.results[0])), extent):
                return renaming
        raise NotAttention("the fused operation would give other results to a query that sees no key")
