"""Decides where rematerialization is worth trying."""

from collections.abc import Iterator
from dataclasses import replace

from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.ir import Cond, Region
from meshcut.ir.settings import own_settings
from meshcut.passes import (
    Microbatch,
    PassDoesNotApply,
    RematerializeBranches,
    RematerializeGroups,
    RematerializeScans,
    RematerializeSegments,
)
from meshcut.passes.remat.branches import find_branch_pairs
from meshcut.passes.remat.groups import best_group, find_stacks
from meshcut.passes.remat.scans import find_scan_pairs
from meshcut.passes.remat.segments import choose_segments

MINOR = 1 / 4
"""Beside recomputing in scans, a way that saves less than this fraction of that is a minor one."""


def propose_remat(variant: Variant, budget_bytes: float) -> Iterator[Variant]:
    """Yields variants that recompute in loops over layers, in branches, in straight-line code, or in two levels.

    Each recomputes all that it can. `propose_keeping_activations` then undoes as much of that as the budget allows.
    """
    yield from (in_scans := list(_in_scans(variant)))
    yield from in_branches(variant)
    # In a large graph a variant is costly, and the few layers outside the scans can still follow in the next move.
    saved_bytes = max((variant.least_bytes - each.least_bytes for each in in_scans), default=0) * variant.mesh.size
    yield from _in_segments(variant, MINOR * saved_bytes if variant.is_large else 0)
    yield from _in_groups(variant)


def recomputation_instead(plan: Candidate) -> tuple[list[str], float] | None:
    """Describes the recomputation that could replace a plan's microbatches, and returns the arithmetic that it adds.

    It returns None if the plan has no microbatches, or if it recomputes as well.
    """
    if not (plan.may_rewrite and plan.rewrites and isinstance(plan.rewrites[-1], Microbatch)):
        return None
    with own_settings(plan.function.settings):
        as_written = Variant.as_written(plan.function, plan.problem.mesh, plan.target)
        whole = replace(as_written, graph=plan.earlier_graphs[-1])
        try:
            other = next(propose_remat(whole, 0))
        except (StopIteration, PassDoesNotApply):
            return None
        steps = zip(other.rewrites, other.earlier_graphs, strict=True)
        return [rewrite.describe(graph) for rewrite, graph in steps], other.work_s - whole.work_s


def in_branches(variant: Variant) -> Iterator[Variant]:
    """Yields a variant in which no large activation passes from one branch to another, however they are nested."""
    found = variant
    for _ in range(_depth_of_branches(variant.graph)):  # Recomputing a branch brings the pairs inside it together.
        pairs = find_branch_pairs(found.graph)
        if sum(pair.saved_bytes for pair in pairs) > _least_bytes(variant):
            found = found.attempt(RematerializeBranches(tuple(range(len(pairs))))) or found
    if found is not variant:
        yield found


def _depth_of_branches(region: Region) -> int:
    depths = (isinstance(op, Cond) + _depth_of_branches(inner) for op in region.ops for inner in op.regions)
    return max(depths, default=0)


def _in_scans(variant: Variant) -> Iterator[Variant]:
    """Where scans are nested, either the outermost or the innermost may recompute."""
    pairs = {
        n: pair for n, pair in enumerate(find_scan_pairs(variant.graph)) if pair.saved_bytes > _least_bytes(variant)
    }
    outermost = tuple(n for n, pair in pairs.items() if pair.outer is None)
    innermost = tuple(n for n, pair in pairs.items() if all(other.outer is not pair for other in pairs.values()))
    for chosen in dict.fromkeys([outermost, innermost]):
        if chosen and (recomputing := variant.attempt(RematerializeScans(chosen))):
            yield recomputing


def _in_segments(variant: Variant, least_bytes: float) -> Iterator[Variant]:
    done = {each.region for each in variant.rewrites if isinstance(each, RematerializeSegments)}
    found = {n: choose_segments(region) for n, region in enumerate(variant.graph.walk_regions()) if n not in done}
    best = max(found, key=lambda region: found[region].saved_bytes, default=None)
    if best is not None and found[best].saved_bytes > max(_least_bytes(variant), least_bytes):
        yield from filter(None, [variant.attempt(RematerializeSegments(best, found[best].segments))])


def _in_groups(variant: Variant) -> Iterator[Variant]:
    """Groups are offered only where they would hold less than recomputing the layers one by one."""
    groups = {
        position: (group, saved_bytes)
        for position, (_, pair) in enumerate(find_stacks(variant.graph))
        for group, saved_bytes in [best_group(pair)]
        if saved_bytes > max(_least_bytes(variant), pair.saved_bytes)
    }
    if groups:
        best = max(groups, key=lambda position: groups[position][1])
        yield from filter(None, [variant.attempt(RematerializeGroups(best, groups[best][0]))])


def _least_bytes(variant: Variant) -> float:
    return LEAST_PROGRESS * variant.least_bytes * variant.mesh.size
