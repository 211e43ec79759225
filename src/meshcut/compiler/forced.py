"""Forces each rewrite that a step allows, whether or not its size needs it, so that `meshcut check` can test it.

A check runs at a small size, where the search takes no rewrite, and the real job then runs with several. Rewrites that
the search would combine are combined here too, which also saves builds.
"""

import contextlib
import re
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from meshcut.backends.executable import Bundle
from meshcut.backends.registry import backend_for
from meshcut.compiler.building import Builder
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.options import Options
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.proposals.microbatches import batch_of
from meshcut.compiler.proposals.rerolling import rerolled_at_any_cost
from meshcut.compiler.proposals.stages import in_waves, with_stages
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.ir import Region, Scan
from meshcut.ir.settings import own_settings
from meshcut.passes import (
    KeepActivations,
    Microbatch,
    PassDoesNotApply,
    RematerializeBranches,
    RematerializeGroups,
    RematerializeScans,
    RematerializeSegments,
    TileTemporaries,
)
from meshcut.passes.remat.branches import find_branch_pairs
from meshcut.passes.remat.groups import find_stacks
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.passes.remat.scans import find_scan_pairs
from meshcut.passes.remat.segments import choose_segments
from meshcut.passes.tiling import Sites, Split
from meshcut.passes.tiling.microbatches import microbatch_choices
from meshcut.passes.tiling.temporaries import Temporary, members_around
from meshcut.planner.memory_budget import QUICK
from meshcut.sharding.mesh import divisors
from meshcut.system.garbage import without_garbage_collection

COMBINATIONS = (
    ("recomputation", "kept activations", "loop tiling"),
    ("microbatches", "recomputation", "recomputation in groups"),
    ("stages", "recomputation"),
    ("rerolling", "recomputation"),
)
"""The kinds of rewrite to force in each plan. Loops come last, or they might leave nothing to keep."""
MOST_LOOPS = 3
"""How many temporaries get a loop. Attention in both passes and the logits are the usual three."""
MOST_TRIED = 8
"""How many of a region's arrays are tried, before it is taken to have no temporary."""
LEAST_ROLLED = 0.03
"""The fraction of the operations that rerolling must remove. A few like operations in a row are no layers."""


Kinds = tuple[str, ...]


class Forced(NamedTuple):
    """The plans to test, by the kinds of rewrite in each, and the reason for each kind that is in none of them."""

    plans: dict[Kinds, PlannedFunction]
    skipped: dict[str, str]


@without_garbage_collection()
def plan_forced_rewrites(main: PlannedFunction, options: Options) -> Forced:
    """Returns plans for the same function as `main`, which together have every rewrite that it and the flags allow."""
    if options.as_written or options.replay is not None:
        reason = "--as-written forbids it" if options.as_written else "the stored plan has made its choices"
        return Forced({}, dict.fromkeys(KINDS, reason))
    forced, mesh = Forced({}, {}), main.problem.mesh
    with own_settings(main.function.settings):
        as_written = Variant.as_written(main.function, mesh, main.target, QUICK)
        for kinds, variant in _variants(as_written, options, forced.skipped):
            candidate = variant.candidate(None)
            forced.plans[kinds] = replace(candidate, overlaps=main.target.needs_overlap(mesh)).lower()
    return forced


@without_garbage_collection()
def start_build(planned: PlannedFunction, like: Bundle) -> Callable[[], Compiled]:
    """Has XLA start on a plan, and returns a function that waits for the result.

    That is a plain function named "call", with the engine and the numerics of another bundle.
    """
    backend = backend_for(like.engine, like.target)
    builder = Builder({"call": planned.function}, like.engine, backend, dict(like.numerics), cap_bytes=None)

    def finish() -> Compiled:
        with own_settings(planned.function.settings):
            functions, bundle = builder.build_planned({"call": planned})
        return Compiled(bundle, b"", None, partial(dict, functions))

    with own_settings(planned.function.settings):
        builder.start("call", planned)
    return finish


def _variants(as_written: Variant, options: Options, skipped: dict[str, str]) -> list[tuple[Kinds, Variant]]:
    """Returns a few variants with the kinds of rewrite in each, and notes in `skipped` why any kind is in none."""

    start, variants = starting_point(as_written, options), list[tuple[Kinds, Variant]]()
    has_flags = (options.microbatches, options.stages) != (None, None)
    for combination in COMBINATIONS:
        variant, kinds = as_written if "rerolling" in combination else start, list[str]()
        for kind in combination:
            try:
                if has_flags and kind in ("microbatches", "stages"):
                    raise PassDoesNotApply("--microbatches or --stages has settled that already")
                variant = KINDS[kind](variant)
                kinds.append(kind)
            except BadInput as error:
                skipped.setdefault(kind, _reason(error))
        if not {kind for earlier, _ in variants for kind in earlier}.issuperset(kinds):
            variants.append((tuple(kinds), variant))
    for kind in (kind for kinds, _ in variants for kind in kinds):
        skipped.pop(kind, None)
    return variants


def _reason(error: BadInput) -> str:
    """Returns the first sentence of an error as a clause, without the advice on flags that the user did not give."""
    sentence = str(error).splitlines()[0].rstrip(".")
    return re.sub(r"^The step cannot run .*?: ", "", sentence)


def _changed(old: Variant, new: Variant, reason: str) -> Variant:
    if new is old:
        raise PassDoesNotApply(reason)
    return new


def _recomputing(start: Variant) -> Variant:
    variant = start
    if outermost := tuple(n for n, pair in enumerate(find_scan_pairs(variant.graph)) if pair.outer is None):
        variant = variant.then(RematerializeScans(outermost))
    if branches := len(list(find_branch_pairs(variant.graph))):
        variant = variant.then(RematerializeBranches(tuple(range(branches))))
    regions = list(variant.graph.walk_regions())
    found = list(map(choose_segments, regions))
    best = max(range(len(regions)), key=lambda number: found[number].saved_bytes)
    # A segment with a scan in it would repeat all the layers, and hide their recomputation from `_keeping`.
    has_loop = [isinstance(op, Scan) for op in regions[best].ops]
    if segments := tuple((first, stop) for first, stop in found[best].segments if not any(has_loop[first:stop])):
        variant = variant.then(RematerializeSegments(best, segments))
    return _changed(start, variant, "the backward pass reads no activations that are worth recomputing")


def _grouping(start: Variant) -> Variant:
    variant = start.then(RematerializeGroups(0, 2)) if find_stacks(start.graph) else start
    return _changed(start, variant, "it has no scan over four or more layers")


def _keeping(start: Variant) -> Variant:
    """Keeps every other result, so that kept and recomputed values meet."""
    chosen = tuple(range(len(find_recomputations(start.graph))))[::-2]
    return _changed(start, start.then(KeepActivations(chosen)) if chosen else start, "no costly result is recomputed")


def _looping(start: Variant) -> Variant:
    found = [each for number, region in enumerate(start.graph.walk_regions()) for each in _loop_in(region, number)]
    chosen = tuple(temporary for _, temporary in sorted(found, key=lambda each: -each[0])[:MOST_LOOPS])
    variant = start.then(TileTemporaries(chosen)) if chosen else start
    return _changed(start, variant, "it has no temporary array that can be computed in pieces")


def _loop_in(region: Region, number: int) -> list[tuple[int, Temporary]]:
    """Returns the size of the region's largest temporary and a loop over it, if there is one. Matmuls come first."""
    sites = Sites(region, opens=False)
    rules = {site: rule for site in sites.all if (rule := sites.rule(site))}
    for site in sorted(rules, key=lambda site: (not rules[site].is_heavy, -site.results[0].type.size))[:MOST_TRIED]:
        value = site.results[0]
        for dim in sorted((dim for dim in range(value.rank) if value.shape[dim] > 1), key=lambda d: -value.shape[d]):
            split = Split(sites, 2, [(value, dim)], members_around(sites, value))
            if split.made.get(value) and value not in split.live_out:
                return [(value.type.size, Temporary(number, region.ops.index(site.op), dim, 2))]
    return []


def _microbatching(start: Variant) -> Variant:
    batch = batch_of(start.function)
    return start.then(next(microbatch_choices(start.graph, batch), Microbatch(2, batch)))  # The default says why not.


def _staging(start: Variant) -> Variant:
    if (stages := min((each for each in divisors(start.mesh.size) if each > 1), default=None)) is None:
        raise PassDoesNotApply("the mesh has only one device")
    with contextlib.suppress(BadInput):
        if staged := in_waves(with_stages(start, stages, 2 * stages)):
            return staged
    return with_stages(start, stages, None)


def _rolling_up(start: Variant) -> Variant:
    def size(variant: Variant) -> int:
        return sum(1 for _ in variant.graph.walk())

    shorter = (each for each in rerolled_at_any_cost(start) if size(each) <= (1 - LEAST_ROLLED) * size(start))
    return _changed(start, next(shorter, start), "it has no layers that Python unrolled")


KINDS: dict[str, Callable[[Variant], Variant]] = {
    "recomputation": _recomputing,
    "recomputation in groups": _grouping,
    "kept activations": _keeping,
    "loop tiling": _looping,
    "microbatches": _microbatching,
    "rerolling": _rolling_up,
    "stages": _staging,
}
"""The function that adds each kind of rewrite to a variant, or raises BadInput with the reason why it cannot."""
