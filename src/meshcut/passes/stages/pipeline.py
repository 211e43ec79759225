"""Defines the pass that runs each scan over layers as a pipeline.

With one wave, each scan is pipelined by itself: all microbatches go forward, the loss is computed on the whole batch
as written, and then they all go backward. That suits any loss. With more, the two passes take turns (waves.py).
"""

from collections import defaultdict

from meshcut.ir import Op, Region, Scan
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import bypass_unchanged_stacks, remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.passes.floats.copies import mark_equal_operations
from meshcut.passes.floats.decisions import Decisions, mark_originals
from meshcut.passes.remat.keep_activations import keep_forward_values
from meshcut.passes.stages.layers import Layers, LayerSplit, decide_ahead, find_layers, stacked_weights
from meshcut.passes.stages.lifting import Lifter, has_stages
from meshcut.passes.stages.residents import on_stages
from meshcut.passes.stages.schedule import Schedule, WaveSchedule
from meshcut.passes.stages.ticks import PipelineWriter, Shared
from meshcut.passes.stages.waves import find_pair, in_order, write_waves
from meshcut.passes.tiling import Split
from meshcut.passes.tiling.loops import write_untiled_results
from meshcut.passes.tiling.microbatches import split_batch


class PipelineStages(Pass, frozen=True):
    """Deals the layers of each scan to `stages` groups of devices, and sends microbatches through them."""

    activity = "pipeline stages"

    stages: int
    laps: int
    """How many times a microbatch goes round the stages. schedule.py has an example."""
    microbatches: int
    batch: tuple[tuple[int, int], ...]
    """For each array of the batch, its position among the graph's parameters and the dimension of its examples."""
    residents: tuple[int, ...] = ()
    """The positions of the state's leaves that are split by stage between steps, whatever their annotations say."""
    waves: int = 1
    """The number of groups of microbatches, each of which goes forward and then backward."""

    def apply(self, graph: Region) -> None:
        self._keep_sums_over_the_batch(graph)
        batch, found = self.find(graph)
        decisions = Decisions(graph)
        varying = {op for op, examined in decisions.examined.items() if decisions.may_vary(examined)}
        if sum(decide_ahead(layers, batch, varying) for layers in found):
            remove_dead_code(graph)
            batch, found = self.find(graph)
        splits = {layers.scan: LayerSplit(layers, batch) for layers in found}
        shared: dict[Region, Shared] = defaultdict(lambda: Shared(Lifter(self.stages)))
        read = {stack for scan, _ in found if not scan.source.is_backward for stack in stacked_weights(scan, batch)}
        written: dict[Scan, list[Op]] = {}
        if self.waves > 1:
            forward, backward, region = find_pair(found)
            written = {forward: [], backward: write_waves(found, splits, self._in_waves, shared[region])}
        for scan, region in found:
            split, ops = splits[scan], written.get(scan, [])
            # Weights that it computes for another forward pass must be made by stage, for `decide_once` to match them.
            stays = self.residents or (self.laps == 1 and not read.isdisjoint(scan.results))
            for level in split.levels if scan not in written else ():
                ops += PipelineWriter(scan, split, level, self.schedule(scan.length), shared[region]).write()
            for op in write_untiled_results(split, scan, shared[region].wholes):
                ops += on_stages(op, self.schedule(scan.length), shared[region].lifter) if stays else [op]
            position = region.ops.index(scan)
            region.ops[position : position + 1] = ops
        for region, each in shared.items():
            region.substitute(each.wholes)
            region.ops = in_order(region.ops)
        bypass_unchanged_stacks(graph)
        decide_once(graph)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        scans = [layers.scan for layers in self.find(graph)[1]]
        places = " and ".join(dict.fromkeys(str(scan.source) for scan in scans))
        idle_fraction = max(self.schedule(scan.length).idle_fraction for scan in scans)
        microbatches = f"{self.microbatches} microbatches" if self.microbatches > 1 else "the whole batch"
        laps = f" in a circular schedule of {self.laps} laps" if self.laps > 1 else ""
        waves = f", which go forward and then backward in {self.waves} waves" if self.waves > 1 else ""
        text = (
            f"pipeline the layers at {places} over {self.stages} stages, with {microbatches}{laps}{waves}, "
            f"which leaves the stages idle for at most {idle_fraction:.0%} of that time"
        )
        if self.residents:
            last, others = graph.params[self.residents[-1]].name, len(self.residents) - 1
            leaves = f"{last} and {others} more of the state's leaves" if others else last
            text += f", and keep {leaves} split by stage between steps"
        return text

    @property
    def held_fraction(self) -> float:
        """The part of the batch whose saved activations the first stage holds at once."""
        overlapping = min(self.waves - 1, 2) * (self.stages - 1)
        return 1 / self.waves + overlapping / (self.laps * self.microbatches)

    def schedule(self, layers: int) -> Schedule:
        """Returns the schedule for a scan of this length."""
        return Schedule(layers, self.stages, self.laps, self.microbatches)

    def _in_waves(self, scan: Scan) -> WaveSchedule:
        sizes = self.stages, self.laps, self.microbatches, self.waves
        return WaveSchedule(scan.length, *sizes, scan.source.is_backward, scan.reverse)

    def find(self, graph: Region) -> tuple[Split, list[Layers]]:
        """Returns the split of the whole graph into microbatches, and the scans to pipeline."""
        if self.stages < 2 or self.laps < 1:
            raise PassDoesNotApply("a pipeline needs at least two stages and one lap")
        if self.laps > 1 and self.microbatches % self.stages:
            raise PassDoesNotApply("several laps need a number of microbatches that the stages divide")
        if self.waves < 1 or (self.waves > 1 and self.microbatches % (self.waves * self.stages)):
            raise PassDoesNotApply("each wave needs a number of microbatches that the stages divide")
        if has_stages(graph):
            raise PassDoesNotApply("it is a pipeline already")
        batch = split_batch(graph, self.microbatches, self.batch)
        found = find_layers(batch, self.stages)
        if any(layers.scan.length < self.stages * self.laps for layers in found):
            raise PassDoesNotApply(f"there are too few layers for {self.laps} laps")
        return batch, found

    def _keep_sums_over_the_batch(self, graph: Region) -> None:
        """Reads from the forward pass any sum over the batch that the backward pass would recompute.

        A checkpointed mixture of experts recomputes each expert's load, and no microbatch's gradient can be known
        before that is complete. It would take a pipeline of its own.
        """
        batch, found = self.find(graph)
        mark_equal_operations(graph)
        for region in dict.fromkeys(layers.region for layers in found):
            keep_forward_values(region, {value for value in batch.live_out if batch.made[value] is None})
        remove_dead_code(graph)
        decide_once(graph)
        mark_originals(graph)
