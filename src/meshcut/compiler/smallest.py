"""Builds the plans that need least memory, whatever they cost in time.

A function has one sequence of these plans, and the cap only decides where that stops. So if a refusal quotes the size
of one, every cap from that size upwards fits.

The sequence starts from what the flags could force: each number of microbatches, and pipeline stages. Each start
*descends* by recomputing and tiling for as long as that saves memory, and the variants on the way are solved for the
least memory. XLA's own buffers can reverse the order of two estimates, so several plans are built.
"""

import contextlib
import math
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from itertools import chain, islice, zip_longest
from typing import cast

import msgspec

from meshcut.compiler.building import MOST_EFFORT, SPARE_EFFORT, Builder, Built, build_effort
from meshcut.compiler.frontier import Frontier
from meshcut.compiler.named_boundary import with_boundary_of
from meshcut.compiler.options import round_down
from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.proposals import Proposer
from meshcut.compiler.proposals.loops import BUFFER_BYTES, propose_loops
from meshcut.compiler.proposals.microbatches import with_any_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.proposals.rerolling import MOST_MEMORY, may_fit_unrolled
from meshcut.compiler.proposals.stages import in_waves, with_stages, without_padded_state
from meshcut.compiler.request import Request
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.errors import BadInput, DoesNotFit
from meshcut.frontend.function import TracedFunction
from meshcut.passes import FuseAttention, Microbatch, RouteExperts
from meshcut.sharding.mesh import divisors

DOUBTS = (1.5, 4)
"""The estimate of memory counts arrays that XLA fuses away. It is taken to be at most the first multiple of the truth,
and if there is effort to spare, the second."""
MOST_PLANS = 8
"""The limit on one sequence for a small function, in plans. A large one reaches `MOST_EFFORT` first."""
MOST_REPEATS = 3
"""How often a descent may recompute, and then tile. Each time makes the program larger."""
SLACK_BYTES = 16
"""What a smallest solution may leave unsaved for each operation. Saving the last kilobytes takes hundreds of
collectives, whose code and buffers are larger still."""
LUCK = 0.5
"""XLA's own buffers are taken to differ between plans by at most this fraction of the smallest plan's estimate."""


@dataclass
class SmallestPlans:
    """One function's sequence of smallest plans."""

    request: Request
    builder: Builder
    _built: list[Built] = field(default_factory=list)
    _solved: list[Variant] = field(default_factory=list)
    _effort: float = 0

    def builds(self) -> Iterator[Built]:
        """Yields the plans, starting with the one that should need least."""
        yield from self._builds_from(root := self.root)
        if root.least_bytes <= (DOUBTS[1] if self._has_effort_to_spare else DOUBTS[0]) * self._least_bytes:
            # Saving memory takes message buffers and code, so the plan that ignores it may be the smallest.
            with contextlib.suppress(DoesNotFit):  # An accelerator always has a cap.
                self._built.append(self.builder.with_room(None).build(Frontier(self.request.root(None)).best(None)))
                yield self._built[-1]

    def unrolled_builds(self, cap_bytes: int) -> Iterator[Built]:
        """Yields the same for layers that stay unrolled, if `builds` has missed a cap by what rerolling them takes."""
        # Unrolled layers take minutes to plan, so where they can save little they are tried only for a cap that near.
        if may_fit_unrolled(self.root, self._least_bytes, max(cap_bytes, (1 - MOST_MEMORY) * self._least_bytes)):
            self._effort = 0
            yield from self._builds_from(self._root(may_roll=False))

    def unfused_builds(self) -> Iterator[Built]:
        """Yields the smallest plan with attention and experts as written, which needs no kernel's workspace."""
        if not {FuseAttention(), RouteExperts()}.isdisjoint(self.root.rewrites):
            rival = SmallestPlans(self.request, self.builder)
            candidate = next(rival._candidates(self.request.root(None, may_fuse=False)))
            if candidate.estimated_bytes < self._least_bytes:
                yield self.builder.with_room(candidate.estimated_bytes).build_without_overlap(candidate)

    def builds_with_small_loops(self) -> Iterator[Built]:
        """Yields the smallest variant's plan with the loops that seemed not to pay, if there is effort to spare.

        They do pay if XLA fuses their operations, or if the estimate has missed copies of what they tile.
        """
        variant, found = min(self._solved, key=lambda each: each.least_bytes), list[Variant]()
        if variant.may_rewrite and self._has_effort_to_spare:
            with contextlib.suppress(BadInput):
                found.extend(propose_loops(variant, variant.fixed_bytes, buffer_bytes=0))
        leanest = min(found, key=lambda each: each.least_bytes, default=variant)
        saved_bytes = variant.least_bytes - leanest.least_bytes
        if LEAST_PROGRESS * variant.least_bytes < saved_bytes <= BUFFER_BYTES * len(leanest.problem.nodes):
            candidate = _smallest_of(leanest)
            yield self.builder.with_room(candidate.estimated_bytes).build_without_overlap(candidate)

    def rival_caps(self, cap_bytes: int) -> list[int]:
        """Returns the round caps under which a search might beat these plans, or none if a cap is far too small.

        If there is effort to spare, some larger ones come last, whose plans may need less than their estimates.
        """
        estimated_bytes = min(each.main.estimated_bytes for each in self._built)
        floor_bytes = self._least_bytes - LUCK * estimated_bytes
        if cap_bytes <= floor_bytes:
            return []
        caps, above_bytes = [], int(self._least_bytes + LUCK / 4 * estimated_bytes * self._has_effort_to_spare) + 1
        while (
            above_bytes > floor_bytes
            and self.builder.first_budget_bytes(round_down(above_bytes - 1), self.root) > estimated_bytes
        ):
            caps.append(above_bytes := round_down(above_bytes - 1))
        return sorted(caps, key=lambda each: each > self._least_bytes)

    def close_counts(self) -> list[int]:
        """Returns the two values of --microbatches whose plans came closest, if there is effort to spare for them."""
        options = self.request.options
        if (
            options.as_written
            or options.microbatches
            or options.stages not in (None, 1)
            or not self._has_effort_to_spare
        ):
            return []
        close = (each for each in self._built if each.bundle.peak_bytes <= (1 + LUCK / 4) * self._least_bytes)
        counts = (each.main.microbatches for each in sorted(close, key=lambda each: each.bundle.peak_bytes))
        return list(dict.fromkeys(counts))[:2]

    def try_fewer_microbatches(self, fitting: Built, cap_bytes: int, suffices: Callable[[Candidate], bool]) -> None:
        """Bisects for the fewest microbatches with which a plan like one of these still fits, by calling `suffices`.

        The estimate gives only the first guess, since a worker's buffers can outweigh all that microbatches save.
        """
        own = variant = next((each for each in self._solved if each.problem is fitting.main.problem), None)
        while variant and variant.parent and not isinstance(variant.rewrites[-1], Microbatch):
            variant = variant.parent
        if self.request.options.microbatches or not (own and variant and (whole := variant.parent)):
            return
        cut, estimated_bytes = cast(Microbatch, variant.rewrites[-1]), fitting.main.estimated_bytes

        def room(share: float) -> float:
            """Whatever the estimate missed may grow with the arrays, or be fixed. `share` is the trust in that."""
            peak_bytes = fitting.bundle.peak_bytes
            return max(cap_bytes / peak_bytes, 1 + share * (cap_bytes - peak_bytes) / estimated_bytes)

        @cache
        def within(count: int, growth: float) -> Variant | None:
            with contextlib.suppress(BadInput):
                descent = _descent(whole.then(msgspec.structs.replace(cut, count=count)))
                alike = islice(descent, 1 + len(own.rewrites) - len(variant.rewrites))  # Further rewrites cost time.
                return next((each for each in alike if each.least_bytes <= growth * own.least_bytes), None)
            return None

        def is_enough(count: int) -> bool:
            return bool((found := within(count, room(1) + LUCK / 4)) and suffices(_smallest_of(found)))

        counts = divisors(cut.count)[:-1]
        position = bisect_left(counts, True, key=lambda count: within(count, room(1 / 2)) is not None)
        guess = within(counts[position], room(1 / 2)) if position < len(counts) else None
        if guess and suffices(guess.candidate(room(1 / 2) * estimated_bytes)):
            counts = counts[:position]
        bisect_left(counts, True, key=is_enough)

    @property
    def _least_bytes(self) -> float:
        return min((each.bundle.peak_bytes for each in self._built), default=math.inf)

    @property
    def _has_effort_to_spare(self) -> bool:
        return self._effort < SPARE_EFFORT

    @cached_property
    def root(self) -> Variant:
        return self._root(may_roll=True)

    def _root(self, may_roll: bool) -> Variant:
        request = self.request
        if request.names_boundary and request.function.has_open_boundary:
            request = replace(request, function=with_smallest_boundary(request, may_roll))
        return request.root(None, may_roll)

    def _builds_from(self, root: Variant) -> Iterator[Built]:
        built_before = len(self._built)
        for candidate in islice(self._candidates(root), MOST_PLANS):
            effort = build_effort(candidate.lower())
            if len(self._built) > built_before and self._effort + effort > MOST_EFFORT:
                continue  # A later plan may be less code.
            self._built.append(self.builder.with_room(candidate.estimated_bytes).build_without_overlap(candidate))
            self._effort += effort
            yield self._built[-1]

    def _candidates(self, root: Variant) -> Iterator[Candidate]:
        """Yields the smallest solution of each variant that may need less than the plans so far."""
        for variant in self._hopeful_variants(root):
            if not any(map(variant.is_alike, self._solved)):
                self._solved.append(variant)
                self._effort += len(variant.problem.nodes) * len(root.mesh.sub_axes) / 4
                if (candidate := _smallest_of(variant)).estimated_bytes <= DOUBTS[1] * self._least_bytes:
                    yield candidate
            if self._built and self._effort > MOST_EFFORT:
                return

    def _hopeful_variants(self, root: Variant) -> Iterator[Variant]:
        """Yields the variants of the most extreme starts, the smallest first, and then those of the next."""
        doubtful = []
        for starts in filter(None, _starts(root)):
            # Tiling alone can reach less than tiling after recomputation does. Only small functions can afford both.
            only_tiled = (
                _descent(each, [propose_loops]) for each in starts if len(each.problem.nodes) < MOST_EFFORT / MOST_PLANS
            )
            variants = sorted(
                dict.fromkeys(chain(*map(_descent, starts), *only_tiled)), key=lambda each: each.least_bytes
            )
            self._effort += sum(len(each.problem.nodes) for each in variants) / 2
            if variants[0].least_bytes > DOUBTS[0] * self._least_bytes:
                break  # Fewer microbatches would need still more.
            for variant in variants:
                if variant.least_bytes <= DOUBTS[0] * self._least_bytes:
                    yield variant
                else:
                    doubtful.append(variant)
        for variant in doubtful:
            if self._has_effort_to_spare and variant.least_bytes <= DOUBTS[1] * self._least_bytes:
                yield variant


def with_smallest_boundary(request: Request, may_roll: bool = True) -> TracedFunction:
    """Returns the function with its boundary named after the smallest solution that has no optional rewrites."""
    return with_boundary_of(_smallest_of(replace(request, names_boundary=False).root(None, may_roll)))


def _smallest_of(variant: Variant) -> Candidate:
    budget_bytes = (1 + LEAST_PROGRESS) * variant.least_bytes + SLACK_BYTES * len(variant.problem.nodes)
    return replace(variant.candidate_of(variant.solutions.roughly_within(budget_bytes), budget_bytes), overlaps=False)


def _starts(root: Variant) -> Iterator[list[Variant]]:
    """Yields the most extreme start of each kind, and then the next of each. Stages seldom help, so they wait."""
    for starts in zip_longest(*with_any_microbatches(root), [root], chain([None], _with_any_stages(root))):
        unpadded = (each for start in starts if start for each in (without_padded_state(start), start) if each)
        yield [each for start in unpadded for each in (in_waves(start), start) if each]


def _with_any_stages(root: Variant) -> Iterator[Variant]:
    """Yields the variant in more and more stages, until it has too few layers."""
    with contextlib.suppress(BadInput):
        for stages in divisors(root.mesh.size) if root.may_rewrite and root.may_pipeline else ():
            yield with_stages(root, stages, None)


def _descent(variant: Variant, moves: Sequence[Proposer] = (propose_remat, propose_loops)) -> Iterator[Variant]:
    """Yields a variant, and then each that follows from the rewrite that saves most."""
    yield variant
    for propose in moves if variant.may_rewrite else ():
        for _ in range(MOST_REPEATS):
            found = list[Variant]()
            with contextlib.suppress(BadInput):
                found.extend(propose(variant, variant.fixed_bytes))
            if propose is propose_loops:
                found = [each for each in found if _saves_more_than_its_code(each, variant)]
            leanest = min(found, key=lambda each: each.least_bytes, default=variant)
            has_saved = leanest.least_bytes < (1 - LEAST_PROGRESS) * variant.least_bytes
            # Recomputing may save nothing until a temporary that stands beside it is tiled.
            if leanest is not variant and leanest.least_bytes <= (1 + LEAST_PROGRESS) * variant.least_bytes:
                yield (variant := leanest)
            if not has_saved:
                break


def _saves_more_than_its_code(tiled: Variant, variant: Variant) -> bool:
    """Returns whether loops save more than their operations' own buffers take. Around small arrays they do not."""
    added_operations = len(tiled.problem.nodes) - len(variant.problem.nodes)
    return variant.least_bytes - tiled.least_bytes > BUFFER_BYTES * added_operations
