"""Chooses whether to try a pipeline, and its stages and schedule, by a formula that costs no run of the solver."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from meshcut.compiler.proposals.microbatches import batch_of
from meshcut.compiler.proposals.rerolling import rerolled_at_any_cost
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.hardware.target import KERNEL_S, Target
from meshcut.ir import Region
from meshcut.ir.control_flow import trips_of
from meshcut.passes import PassDoesNotApply, PipelineStages
from meshcut.passes.stages.layers import NoLayers, flowing, stacked_weights
from meshcut.passes.stages.residents import find_residents
from meshcut.planner.exposure import straggling
from meshcut.planner.memory_budget import TIE
from meshcut.rules import rule_for
from meshcut.sharding.mesh import divisors, num_shards

CLOSE_ENOUGH = 1.1
"""Of the schedules that are predicted to be within this factor of the fastest, the one that sends least is taken."""
MOST_TRIED = 3
"""How many numbers of microbatches to try. One may fail where the step reshapes its batch into groups."""
CLEAR_GAIN = 1.25
"""A pipeline is proposed unasked only if the formula makes it this many times as fast. The search has the last word."""
ROUNDS_PER_TICK = 2
"""The latencies of a hop in a ring. One is the message's own, and one is the wait for the slower neighbour."""
PASSES_OVER_WEIGHTS = 2.5
"""How often a layer reads or writes an array the size of its weights for each microbatch, on average over its scans."""
URGENT_IN_BACKWARD = 0.5
"""The part of a backward slot that lies between its receive and its send, on CPUs (spmd/overlap/slots.py)."""
MOST_IMBALANCE = 1.1
"""The state stays on its stages only if none of them then holds more than this many times an even share of it."""
COLLECTIVES_PER_LAYER = 4
"""How often a layer gathers or scatters its activations in each scan, if several devices share an example."""


def proposed_pipeline(variant: Variant, least_gain: float = CLEAR_GAIN) -> Variant | None:
    """Returns the variant in the number of stages that suits it best, if slow links make that worth a search."""
    target, mesh = variant.target, variant.mesh
    if not target.has_slow_links(mesh) or not batch_of(variant.function):
        return None
    # Stages can save no more than fetching every argument and returning its gradient would take.
    most_saved_s = 2 * sum(param.type.bytes for param in variant.graph.params) / _machine_bytes_per_s(variant)
    if most_saved_s < (CLEAR_GAIN - 1) * variant.work_s:
        return None
    try:
        formula = _best_layers(variant, 2, None)
        layers = min(scan.layers for scan in formula.scans)
        choices = {stages: formula.ranked(stages, None) for stages in _stage_counts(variant) if 2 <= stages <= layers}
        seconds = {stages: formula.seconds(ranked[0]) for stages, ranked in choices.items()}
        if not choices or least_gain * min(seconds.values()) > formula.seconds_without_stages():
            return None
        return _pipelined(formula.variant, choices[_preferred(seconds, variant)])
    except PassDoesNotApply:
        return None


def _stage_counts(variant: Variant) -> list[int]:
    """Returns the counts that give each stage whole machines, or on CPUs, each machine whole stages.

    The latter leave a worker fewer weights to hold. Accelerators get that more cheaply, by splitting each layer.
    """
    machines = variant.mesh.size // _sharing_a_machine(variant)
    if variant.target.accelerator:
        return divisors(machines)
    return [count for count in divisors(variant.mesh.size) if machines % count == 0 or count % machines == 0]


def _preferred(seconds: dict[int, float], variant: Variant) -> int:
    """Chooses a number of stages, given the formula's time for each.

    Up to one for each machine, more stages hold and send fewer weights, so they suffer less if memory is short or the
    links are slower than they were said to be. Any more only add hops, and so must be faster than a tie.
    """
    best_s, machines = min(seconds.values()), variant.mesh.size // _sharing_a_machine(variant)
    fastest = min(stages for stages, each_s in seconds.items() if each_s <= (1 + TIE) * best_s)
    close = (stages for stages, each_s in seconds.items() if stages <= machines and each_s <= CLOSE_ENOUGH * best_s)
    return max([fastest, *close])


def _sharing_a_machine(variant: Variant) -> int:
    return num_shards(variant.target.inside_sub_axes(variant.mesh))


def _machine_bytes_per_s(variant: Variant) -> float:
    return variant.target.between.bytes_per_s * _sharing_a_machine(variant)


def with_stages(variant: Variant, stages: int, microbatches: int | None) -> Variant:
    """Returns the variant with the number of stages that the user asked for, or raises BadInput."""
    for flag, count in (("--stages", stages), ("--microbatches", microbatches)):
        if count is not None and (not isinstance(count, int) or count < 1):
            raise BadInput(f"{flag} is {count!r}. Give a whole number that is at least 1.")
    reason = f"they do not divide the number of devices, which is {variant.mesh.size}"
    if variant.mesh.size % stages == 0:
        try:
            formula = _best_layers(variant, stages, microbatches)
            return _pipelined(formula.variant, formula.ranked(stages, microbatches))
        except PassDoesNotApply as error:
            reason = str(error)
    flags = "--stages or --microbatches" if microbatches else "--stages"
    raise BadInput(f"The step cannot run in {stages} stages: {reason}.\nChange {flags}, or leave it out.")


def without_padded_state(variant: Variant) -> Variant | None:
    """Returns the same pipeline with the state as it is annotated, if staying on the stages would pad the state.

    That sends more, but may need less memory: 15 layers on 8 stages take the room of 16.
    """
    if not (pipeline := variant.pipeline):
        return None
    is_padded = any(variant.graph.params[leaf].shape[0] % pipeline.stages for leaf in pipeline.residents)
    return variant.pipelined(replace(pipeline, residents=())) if is_padded else None


def in_waves(variant: Variant, most_held: float = 1) -> Variant | None:
    """Returns the same pipeline with one microbatch for each stage in a wave, if that gives it more waves.

    A stage must then hold the activations of at most `most_held` of the batch. On CPUs one wave is faster if memory has
    room, since its hops and queues travel beside the arithmetic (journal/pipeline-schedules.md).
    """
    if not (pipeline := variant.pipeline) or pipeline.waves >= pipeline.microbatches // pipeline.stages:
        return None
    staged = variant.pipelined(leaner := replace(pipeline, waves=pipeline.microbatches // pipeline.stages))
    return None if leaner.held_fraction > most_held or staged.objection else staged


def _best_layers(variant: Variant, stages: int, microbatches: int | None) -> "_Formula":
    """Finds the layers, in the program as it is or once rerolled. Raises PassDoesNotApply if there are too few.

    A loop that is there already may be only a part of each unrolled layer. So scans with their own weights for each
    trip are preferred, and then those that hold more of the arithmetic.
    """
    found, reasons = [], []
    for each in chain([variant], rerolled_at_any_cost(variant)):
        try:
            formula = _Formula.of(each, stages, microbatches)
        except PassDoesNotApply as error:
            reasons.append(error)
            continue
        has_weights = any(scan.has_weights for scan in formula.scans)
        work_s = sum(scan.work_s for scan in formula.scans)
        if has_weights and 2 * work_s >= _work_s(each.graph, each.target):
            return formula
        if work_s or each is variant:  # Two like operations in a row can be rerolled too, but they are no layers.
            found.append(((has_weights, work_s), formula))
    if found:
        return max(found, key=lambda pair: pair[0])[1]
    # The second reason is that of the program with all its long runs of layers rerolled.
    unexplained = NoLayers("it has no scan over layers that the batch passes through, and no run of identical layers")
    raise next((error for error in reasons[1::-1] if not isinstance(error, NoLayers)), unexplained)


def _pipelined(variant: Variant, ranked: list[PipelineStages]) -> Variant:
    """Returns the variant with the best schedule that applies to it. Raises the best one's objection if none does."""
    objections = []
    for pipeline in ranked:
        staged = variant.pipelined(pipeline)
        if staged.objection is None:
            return staged
        objections.append(staged.objection)
    raise objections[0]


@dataclass(frozen=True)
class _Scan:
    """What decides the cost of one scan over layers. The figures are for the whole batch and all the layers."""

    layers: int
    work_s: float
    flowing_bytes: int
    """The size of the carries."""
    stacked_bytes: int
    """The size of the weights that each layer has for itself."""
    shared_bytes: int
    """The size of those that all layers read."""
    kernels: int
    """About how many kernels one layer starts."""
    has_weights: bool
    """Whether each trip has weights of its own."""
    urgent_fraction: float
    """The part of a slot that the next stage of an open chain waits for."""


@dataclass(frozen=True)
class _Formula:
    """Estimates the part of a step's time that depends on its pipeline, if a stage's devices split each microbatch."""

    variant: Variant
    scans: list[_Scan]
    batch: tuple[tuple[int, int], ...]
    examples: int
    residents: tuple[int, ...]

    @staticmethod
    def of(variant: Variant, stages: int, microbatches: int | None) -> "_Formula":
        batch = batch_of(variant.function)
        examples = min((variant.graph.params[index].shape[dim] for index, dim in batch), default=1)
        count = microbatches or next(iter(divisors(examples)), 1)
        split, found = PipelineStages(stages, 1, count, batch).find(variant.graph)
        scans, splits_slots = [], variant.target.needs_overlap(variant.mesh) and not variant.target.accelerator
        for scan, _ in found:
            stacked_bytes, shared_bytes = (
                sum(outer.type.bytes for outer, param in group if param not in split.made)
                for group in (scan.inputs, scan.consts)
            )
            sizes = sum(value.type.bytes for value in flowing(scan, split)), stacked_bytes, shared_bytes
            work_s, kernels = scan.length * _work_s(scan.body, variant.target), len(list(scan.body.walk())) // 3
            urgent = URGENT_IN_BACKWARD if scan.source.is_backward and splits_slots else 1
            scans.append(_Scan(scan.length, work_s, *sizes, kernels, bool(stacked_weights(scan, split)), urgent))
        leaves = variant.boundary.carried if variant.function.owns_state else 0
        return _Formula(variant, scans, batch, examples, find_residents(variant.graph, leaves, split, found))

    def ranked(self, stages: int, microbatches: int | None) -> list[PipelineStages]:
        """Returns a few schedules, the best first. Hops cost more than their time: they are what stages are to save.

        On fast links that allowance is all the credit that one lap gets, and covers its resident state too.
        """
        is_slow = self.variant.target.needs_overlap(self.variant.mesh)
        seconds = {
            each: self.seconds(each if is_slow else replace(each, residents=()))
            for each in self._schedules(stages, microbatches)
        }
        enough_s = CLOSE_ENOUGH * min(seconds.values())
        ordered = sorted(seconds, key=lambda each: (max(seconds[each], enough_s), each.laps, seconds[each]))
        counts = list(dict.fromkeys(each.microbatches for each in ordered))[:MOST_TRIED]
        return [next(each for each in ordered if each.microbatches == count) for count in counts]

    def seconds(self, pipeline: PipelineStages) -> float:
        """Estimates the time of the pipelines, with that of moving the batch and the weights in and out of them."""
        link, stages, total_s = self.variant.target.between, pipeline.stages, 0.0
        devices, examples = self.variant.mesh.size / stages, math.ceil(self.examples / pipeline.microbatches)
        machines, bytes_per_s = devices / _sharing_a_machine(self.variant), _machine_bytes_per_s(self.variant)
        # This is how many times a stage's weights enter a machine. Residents come only from the stage's other machines.
        fetched = max(1 - 1 / machines, 0) if pipeline.residents else max(1 / machines, 1)
        for scan in self.scans:
            schedule, batch_s = pipeline.schedule(scan.layers), scan.flowing_bytes / max(machines, 1) / bytes_per_s
            slot_s, hop_s = schedule.depth * self._layer_s(scan, examples, devices), batch_s * examples / self.examples
            if schedule.is_ring or self.variant.target.accelerator:  # Nothing then hides a hop, or a queue.
                total_s += schedule.ticks * (slot_s + hop_s + ROUNDS_PER_TICK * link.latency_s) + 2 * batch_s
            else:
                # Only the hops that leave a machine are slow.
                filling_s = scan.urgent_fraction * slot_s + min(machines, 1) * (hop_s + link.latency_s)
                total_s += (stages - 1) * filling_s + pipeline.microbatches * max(slot_s, hop_s)
            own_bytes = scan.stacked_bytes * schedule.rows / scan.layers
            total_s += (fetched * own_bytes + scan.shared_bytes) / bytes_per_s
            gathered_bytes = own_bytes * (min(examples, devices) - 1) / devices
            total_s += gathered_bytes / self.variant.target.inside.bytes_per_s
        return total_s

    def seconds_without_stages(self) -> float:
        """Estimates the same for plain scans, in each of which a machine moves all the weights.

        Streams hide those only in part, because so much traffic takes the cores away from the arithmetic.
        """
        devices, bytes_per_s = self.variant.mesh.size, _machine_bytes_per_s(self.variant)
        work_s = sum(scan.layers * self._layer_s(scan, self.examples, devices) for scan in self.scans)
        return work_s + sum(scan.stacked_bytes + scan.shared_bytes for scan in self.scans) / bytes_per_s

    def _layer_s(self, scan: _Scan, examples: int, devices: float) -> float:
        """Estimates one layer's time for some examples. Devices that must share an example split the weights."""
        target, share, sharing = self.variant.target, examples / self.examples / devices, max(devices / examples, 1)
        weight_bytes = (scan.stacked_bytes / scan.layers + scan.shared_bytes) / sharing
        seconds = share * scan.work_s / scan.layers + PASSES_OVER_WEIGHTS * weight_bytes / target.memory_bytes_per_s
        if sharing > 1:
            gathered_bytes = (sharing - 1) * share * scan.flowing_bytes
            each_s = gathered_bytes / target.inside.bytes_per_s + target.inside.latency_s
            seconds += COLLECTIVES_PER_LAYER * straggling(target, self.variant.mesh) * each_s
        return seconds + scan.kernels * KERNEL_S

    def _schedules(self, stages: int, microbatches: int | None) -> Iterator[PipelineStages]:
        """Unless the user says otherwise, each machine has whole examples of a microbatch, if there are enough."""
        machines = self.variant.mesh.size // _sharing_a_machine(self.variant)
        most = min(max(self.examples * stages // machines, stages), self.examples)
        counts = {1, *divisors(self.examples), *(stages << power for power in range(most.bit_length()))}
        lengths = (scan.layers for scan in self.scans if scan.has_weights)
        is_balanced = all(math.ceil(layers / stages) <= MOST_IMBALANCE * layers / stages for layers in lengths)
        for count in [microbatches] if microbatches else sorted(count for count in counts if count <= most):
            most_laps = 1 if count % stages else min(scan.layers for scan in self.scans) // stages
            for laps in range(1, most_laps + 1):
                # No sharding can give a stage the separate runs of layers that it has in several laps.
                residents = self.residents if laps == 1 and is_balanced else ()
                yield PipelineStages(stages, laps, count, self.batch, residents)


def _work_s(region: Region, target: Target) -> float:
    nested_s = sum(trips_of(op) * _work_s(inner, target) for op in region.ops for inner in op.regions)
    return nested_s + sum(target.seconds(rule.work) for op in region.ops if op.primitive and (rule := rule_for(op)))
