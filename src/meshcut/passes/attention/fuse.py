"""Replaces plain attention by the fused operation wherever that is proved and checked to compute the same."""

from functools import cache
from typing import NamedTuple

from meshcut.ir import Op, Region, Source
from meshcut.ir.graph import ArrayType, Renaming
from meshcut.passes.attention.checking import agree
from meshcut.passes.attention.extent import Extent, extent_of, find_seeds
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import KEY, QUERY, MatmulDims, NotAttention, has_axis
from meshcut.passes.attention.masks import MaskReader, Masks
from meshcut.passes.attention.matching import Result, match, readers_of
from meshcut.passes.attention.writing import write
from meshcut.passes.base import Pass, PassDoesNotApply, sharing_work
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.simplify import sink_broadcasts


class FuseAttention(Pass, frozen=True):
    """Computes each attention, and its gradient, without ever holding all of its scores."""

    activity = "fusing attention"

    def apply(self, graph: Region) -> None:
        fusion = _Fusion(graph)
        if not fusion.fused:
            raise PassDoesNotApply("The program has no attention that can be fused.")
        fusion.index.replace({old: new for renaming in fusion.fused.values() for old, new in renaming.items()})
        remove_dead_code(graph)
        sink_broadcasts(graph)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(seed.source) for seed in _Fusion(graph.copy()).fused)
        return f"fuse the attention at {', '.join(places)}, so that its scores are never stored"


class LeftAlone(NamedTuple):
    """Code that looks like attention, but is not fused."""

    source: Source
    reason: str
    scores: ArrayType


def left_alone(graph: Region) -> list[LeftAlone]:
    """Returns the attentions that `FuseAttention` cannot fuse, with one entry for each line of code."""
    fusion = _Fusion(graph.copy())
    found: dict[str, LeftAlone] = {}
    for seed, extent in fusion.extents.items():
        if seed in fusion.reasons and not seed.source.is_backward and _looks_like_attention(fusion.index, extent):
            found.setdefault(str(seed.source), LeftAlone(seed.source, fusion.reasons[seed], seed.results[0].type))
    return list(found.values())


def _looks_like_attention(index: Index, extent: Extent) -> bool:
    """Returns whether the forward pass mixes an array by the weights, as it does not for a loss or a router."""
    for matmul, side in readers_of(index, extent):
        layout, dims = extent.layouts[index.origin(matmul.operands[side])], MatmulDims.of(matmul, side)
        summed, free = ([layout[dim] for dim in each] for each in (dims.summed, dims.free))
        mixes = any(has_axis(summed, one) and has_axis(free, other) for one, other in [(KEY, QUERY), (QUERY, KEY)])
        if mixes and not matmul.source.is_backward:
            return True
    return False


class _Fusion:
    """Writes the fused operations beside the old ones, and decides which may replace them."""

    def __init__(self, graph: Region):
        self.index = Index(graph)
        self.extents = {seed: extent_of(self.index, seed) for seed in find_seeds(self.index)}
        self.fused: dict[Op, Renaming] = {}
        self.reasons: dict[Op, str] = {}
        self._mask_reader = cache(lambda axes, region, phase: MaskReader(self.index, axes))
        with sharing_work():
            for seed, extent in self.extents.items():
                try:
                    self.fused[seed] = self._fuse(extent)
                except NotAttention as refusal:
                    self.reasons[seed] = str(refusal)
        self._keep_only_whole_ones()

    def _fuse(self, extent: Extent) -> Renaming:
        found = match(self.index, extent)
        inputs = [view for view in found.inputs.values() if view.value.constant is None]

        def masks_of(result: Result) -> Masks:
            reader = self._mask_reader(found.axes, self.index.home[result.value], result.matmul.phase)
            masks: Masks = reader.read(result.scores)
            inputs.extend([*(bias.view for bias in masks.biases if bias.view.value.type.size > 1)])
            return masks

        forward, renaming = write(self.index, found, masks_of)
        if not agree(self.index, renaming.items(), {view.identity for view in inputs}, forward):
            raise NotAttention("the fused operation gave other results on random inputs")
        return renaming

    def _keep_only_whole_ones(self) -> None:
        """Gives up an attention whose scores would still be needed, as for the maximum in an unfused recomputation."""
        replaced = {op for seed in self.fused for op, _ in readers_of(self.index, self.extents[seed])}
        for seed in [seed for seed in self.fused if not replaced.issuperset(self.extents[seed].ends)]:
            other = next(op for op in self.extents[seed].ends if op not in replaced)
            self.reasons[seed] = f"its scores or weights also reach the matmul at {other.source}"
            del self.fused[seed]
