"""Builds the plans that need least memory, whatever they cost in time. They alone decide a refusal.

The search for a fast plan (search.py) steers by the cap, so a slightly different cap can lead it to other plans. But a
function has one sequence of smallest plans, and the cap only decides where that stops. So every cap from the size that
a refusal quotes upwards fits.

The sequence starts from what the flags could force: each number of microbatches, and pipeline stages. Each start
*descends* by recomputing and tiling for as long as that saves memory, and the variants on the way are solved for the
least memory. XLA's own buffers can reverse the order of two estimates, so several plans are built.
"""

import contextlib
import logging
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import chain, islice, zip_longest

from meshcut.compiler.building import Builder, Built, build_effort
from meshcut.compiler.frontier import Frontier
from meshcut.compiler.mesh_search import with_inner_axis
from meshcut.compiler.named_boundary import with_boundary_of, with_named_boundary
from meshcut.compiler.options import Options
from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import with_any_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.proposals.rerolling import MOST_MEMORY, may_fit_unrolled
from meshcut.compiler.proposals.stages import with_stages
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.errors import BadInput
from meshcut.frontend.function import TracedFunction
from meshcut.sharding.mesh import divisors

logger = logging.getLogger(__name__)

DOUBT = 1.5
"""The estimate of memory is taken to be at most this multiple of the truth. It counts arrays that XLA fuses away."""
MOST_EFFORT = 16_000
"""The limit on one sequence, in its variants' operations and its plans' `build_effort`. It is a minute or so."""
MOST_PLANS = 10
"""The same limit for small functions, in starts and in plans."""


@dataclass
class SmallestPlans:
    """One function's sequence of smallest plans."""

    as_written: Variant
    options: Options
    """The flags, which every plan obeys. The cap among them is not read."""
    builder: Builder
    names_boundary: bool
    """Whether the arguments and results must have shardings that a `jax.Array` can have (named_boundary.py)."""
    _smallest: Built | None = None
    _effort = 0

    def within(self, cap_bytes: int) -> Built:
        """Returns the first plan that fits the cap, or else the smallest of all."""
        for built in self._builds(cap_bytes):
            if built.bundle.peak_bytes < self._least_bytes:
                self._smallest = built
            if built.bundle.peak_bytes <= cap_bytes:
                break
        assert self._smallest
        return self._smallest

    @property
    def _least_bytes(self) -> float:
        return self._smallest.bundle.peak_bytes if self._smallest else math.inf

    def _may_be_smaller(self, estimated_bytes: float) -> bool:
        return estimated_bytes <= DOUBT * self._least_bytes

    def _builds(self, cap_bytes: int) -> Iterator[Built]:
        yield from self._builds_from(root := self._lean_root(may_roll=True))
        if self._may_be_smaller(root.least_bytes):
            # Saving memory takes message buffers and code, so the plan that ignores it may be the smallest.
            yield self.builder.with_room(None).build(self._fastest())
        # Unrolled layers take minutes to plan, so where they can save little they are tried only for a cap that near.
        # That adds plans as the cap grows, and never takes one away.
        if may_fit_unrolled(root, self._least_bytes, max(cap_bytes, (1 - MOST_MEMORY) * self._least_bytes)):
            yield from self._builds_from(self._lean_root(may_roll=False))

    def _builds_from(self, root: Variant) -> Iterator[Built]:
        self._effort = 0
        for candidate in islice(self._candidates(root), MOST_PLANS):
            yield self.builder.with_room(candidate.estimated_bytes).build_without_overlap(candidate)
            self._effort += build_effort(candidate)
            if self._effort > MOST_EFFORT:
                return

    def _candidates(self, root: Variant) -> Iterator[Candidate]:
        """Yields the smallest solution of each variant that may be the smallest, and then the fastest of each."""
        solved = list[tuple[Variant, Candidate]]()
        for variant in self._variants(root):
            if self._may_be_smaller(variant.least_bytes) and not any(variant.is_alike(each) for each, _ in solved):
                self._effort += len(variant.problem.nodes)
                solved.append((variant, smallest := _smallest_of(variant)))
                if self._may_be_smaller(smallest.estimated_bytes):
                    yield smallest
            if self._smallest and self._effort > MOST_EFFORT:
                return
        for variant, smallest in solved:
            fastest = replace(variant.candidate_of(variant.solutions.fastest, None), overlaps=False)
            if fastest.strategies != smallest.strategies and self._may_be_smaller(fastest.estimated_bytes):
                yield fastest

    def _variants(self, root: Variant) -> Iterator[Variant]:
        """Yields the end of each descent, and then the variants on their ways."""
        descents = list[list[Variant]]()
        for starts in islice(_starts(root), MOST_PLANS):
            new = sorted((list(_descent(start)) for start in starts), key=lambda descent: descent[-1].least_bytes)
            self._effort += sum(len(variant.problem.nodes) for variant in chain(*new)) // 4
            yield from (descent[-1] for descent in new)
            if descents and not self._may_be_smaller(new[0][-1].least_bytes):
                break  # Fewer microbatches would need still more.
            descents += (descent[:-1] for descent in new)
        yield from filter(None, chain(*zip_longest(*descents)))

    def _fastest(self) -> Candidate:
        """Returns the plan that the function would get with no cap."""
        function = self.as_written.function
        if self.names_boundary:
            function = with_named_boundary(function, self.as_written.mesh, replace(self.options, memory=None))
        return Frontier(self._root(function)).best(None)

    def _lean_root(self, may_roll: bool) -> Variant:
        root = self._root(self.as_written.function, may_roll)
        if self.names_boundary and root.function.has_open_boundary:
            return self._root(with_boundary_of(_smallest_of(root)), may_roll)
        return root

    def _root(self, function: TracedFunction, may_roll: bool = True) -> Variant:
        """Returns a new variant, since one that another search has solved would remember that search's budget."""
        old = self.as_written
        new = Variant.as_written(function, old.mesh, old.target, memo=old.memo)
        return with_inner_axis(starting_point(new, self.options, may_roll=may_roll))


def _smallest_of(variant: Variant) -> Candidate:
    budget_bytes = (1 + LEAST_PROGRESS) * variant.least_bytes
    return replace(variant.candidate_of(variant.solutions.roughly_within(budget_bytes), budget_bytes), overlaps=False)


def _starts(root: Variant) -> Iterator[list[Variant]]:
    """Yields the most extreme start of each kind, and then the next of each. Stages seldom help, so they wait."""
    for starts in zip_longest(*with_any_microbatches(root), [root], chain([None], _with_any_stages(root))):
        yield [start for start in starts if start]


def _with_any_stages(root: Variant) -> Iterator[Variant]:
    """Yields the variant in more and more stages, until it has too few layers."""
    with contextlib.suppress(BadInput):
        for stages in divisors(root.mesh.size) if root.may_rewrite and root.may_pipeline else ():
            yield with_stages(root, stages, None)


def _descent(variant: Variant) -> Iterator[Variant]:
    """Yields a variant, and then each that follows from the rewrite that saves most."""
    yield variant
    for propose in (propose_remat, propose_loops) if variant.may_rewrite else ():
        has_saved = True
        while has_saved:
            found = list[Variant]()
            with contextlib.suppress(BadInput):
                found.extend(propose(variant, variant.fixed_bytes))
            leanest = min(found, key=lambda each: each.least_bytes, default=variant)
            has_saved = leanest.least_bytes < (1 - LEAST_PROGRESS) * variant.least_bytes
            # Recomputing may save nothing until a temporary that stands beside it is tiled.
            if leanest is not variant and leanest.least_bytes <= (1 + LEAST_PROGRESS) * variant.least_bytes:
                yield (variant := leanest)
