"""Holds the variants that the search for one budget has reached, and makes the moves that lead to more.

A variant is a point in a small space, and a *move* changes one coordinate. Moves are made in a fixed order:

    rerolled --> stages --> microbatches --> recomputation --> loop tiling --> kept activations

So a flag that forces an early coordinate only picks a subtree of the search.

The search begins with the *openings*, which are what an expert would try: each level of recomputation,
with the fewest microbatches that fit.
"""

import logging
import math
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice

from meshcut.compiler.proposals import MEMORY_SAVERS, Proposer
from meshcut.compiler.proposals.keep_activations import (
    keepable_bytes,
)
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import batch_of, propose_microbatches, with_enough_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.errors import BadInput
from meshcut.hardware.target import Link
from meshcut.passes import Microbatch

logger = logging.getLogger(__name__)

MOST_MOVED_OPERATIONS = 200_000
"""The limit on making variants for one budget, counted in their operations. It is 15 s or so of work."""
MOST_MOVES = 60
"""The same limit for small functions, in moves."""
WITHIN_REACH_OF_TILES = 2
"""A large step that needs more than this many times its budget gets microbatches before loops over temporaries."""
MOST_LEVELS = 4
"""The most openings. The usual ones recompute nothing, each layer, groups of layers, and tiles of a layer."""
MEMORY_BOUND, NEGLIGIBLE_S = 0.2, 5e-3
"""A step that fits is still solved with recomputation if reading and writing take this part of it, and this long."""


@dataclass(eq=False)
class Entry:
    """A variant that the search has reached under the present budget."""

    variant: Variant
    parent: "Entry | None"
    savers: tuple[Proposer, ...]
    """The moves that save memory and may follow."""
    made: dict[Proposer, list["Entry"]] = field(default_factory=dict)
    """The moves among `savers` that have been made, and their results."""
    may_keep: bool = True
    """Whether the move that keeps activations may follow, which is the last."""
    kept: list["Entry"] | None = None
    """The results of that move, once it has been made."""
    depth: int = field(init=False)

    def __post_init__(self) -> None:
        self.depth = self.parent.depth + 1 if self.parent else 0


class VariantTree:
    """The entries so far. `shortfall` returns how many times their `least_bytes` variants have turned out to need."""

    def __init__(self, starts: list[Variant], limit_bytes: float, shortfall: Callable[[], float]):
        self.limit_bytes, self._shortfall = limit_bytes, shortfall
        self.effort_spent = 0.0
        """The part of the limits on moves that is used up."""
        self.added_s: dict[Hashable, float] = {}
        """The least time that a move has added. It will add about as much with another number of microbatches."""
        self.entries = [
            Entry(each, None, MEMORY_SAVERS if each.may_rewrite else (), may_keep=each.may_rewrite) for each in starts
        ]

    @cached_property
    def _spread(self) -> float:
        """The number of microbatches that leave each device one example."""
        start = self.entries[0].variant
        examples = [start.graph.params[position].shape[dim] for position, dim in batch_of(start.function)]
        return min(examples, default=0) / start.mesh.size

    def openings(self, start: Entry) -> Iterator[Entry]:
        """Yields each level of recomputation with the fewest microbatches that fit, down to one that needs none."""
        fixed_bytes = start.variant.fixed_bytes
        if not (fixed_bytes < self.limit_bytes < math.inf and propose_microbatches in start.savers):
            return
        room_bytes, levels = self.limit_bytes - fixed_bytes, list(islice(self._levels(start), MOST_LEVELS))
        for depth, level in enumerate(levels):
            if (count := (level.variant.least_bytes - fixed_bytes) / room_bytes) <= 1:
                yield level
            else:  # Gradients need accumulators too, so the count that the activations need may be one step short.
                yield from self._fitting(start, count, depth) or self._fitting(start, 2 * count, depth)
        # Even if all fits, recomputing what is cheap spares an accelerator many trips through memory.
        touching_s = start.variant.least_s - start.variant.work_s
        is_memory_bound = touching_s > max(MEMORY_BOUND * start.variant.least_s, NEGLIGIBLE_S)
        if (
            len(levels) == 1
            and is_memory_bound
            and start.variant.target.accelerator
            and not start.variant.recomputations
        ):
            yield from (start.made.get(propose_remat) or self.move(start, propose_remat))[:1]
        # Selective recomputation keeps all that is costly. The counts below its own keep a part, and send less.
        for variant in islice((each.variant for each in levels if may_make_room(each.variant)), 1):
            count = (variant.least_bytes + keepable_bytes(variant) - fixed_bytes) / room_bytes
            counts = [2 << power for power in range((math.ceil(count) - 1).bit_length())][-MOST_LEVELS:]
            found = [self._fitting(start, each, MOST_LEVELS) for each in counts if keepable_bytes(variant)]
            yield from next(filter(None, reversed(found)), [])

    def _fitting(self, start: Entry, least: float, most_depth: int) -> list[Entry]:
        """Returns the lowest level that fits with at least so many microbatches, if there is one."""
        variants = all_that_apply(with_enough_microbatches(start.variant, least))
        cuts = [self._entry(each, start, MEMORY_SAVERS) for each in variants if each.microbatches >= least]
        levels = (each for cut in cuts for each in islice(self._levels(cut), most_depth + 1))
        return list(islice((each for each in levels if each.variant.least_bytes <= self.limit_bytes), 1))

    def _levels(self, entry: Entry) -> Iterator[Entry]:
        """Yields an entry, and then ever more recomputation and tiling, until one may fit."""
        yield entry
        for move in (propose_remat, propose_loops):
            if move is propose_loops and self._needs_microbatches_first(entry.variant):
                return
            while move in entry.savers and (least_bytes := entry.variant.least_bytes) > self.limit_bytes:
                found = entry.made[move] if move in entry.made else self.move(entry, move)
                leaner = [each for each in found if each.variant.least_bytes < (1 - LEAST_PROGRESS) * least_bytes]
                if not leaner:
                    break
                entry = min(
                    leaner, key=lambda each: (max(each.variant.least_bytes, self.limit_bytes), each.variant.least_s)
                )
                yield entry

    def _needs_microbatches_first(self, variant: Variant) -> bool:
        """Returns whether a large graph, which takes a second for each tiled temporary, is far from fitting."""
        has_more = variant.may_microbatch and variant.microbatches < self._spread
        return variant.is_large and has_more and variant.least_bytes > WITHIN_REACH_OF_TILES * self.limit_bytes

    def _entry(self, variant: Variant, parent: Entry, savers: tuple[Proposer, ...]) -> Entry:
        """Returns a variant's entry, which is new unless rewrites that commute have reached it by another way."""
        if not (entry := next((each for each in self.entries if each.variant.is_alike(variant)), None)):
            self.entries.append(entry := Entry(variant, parent, savers))
        return entry

    def move(self, entry: Entry, move: Proposer) -> list[Entry]:
        made = entry.made[move] = list[Entry]()
        if move is propose_loops or move not in entry.variant.proposed:  # Only loops depend on the budget.
            aims = [self.limit_bytes / self._shortfall()]
            if move is propose_loops and may_make_room(entry.variant):
                aims.append(min(aims[0], entry.variant.least_bytes) / 2)
            entry.variant.proposed[move] = [each for aim in aims for each in all_that_apply(move(entry.variant, aim))]
        variants = entry.variant.proposed[move]
        operations = sum(len(each.problem.nodes) for each in (entry.variant, *variants))
        self.effort_spent += max(operations / MOST_MOVED_OPERATIONS, 1 / MOST_MOVES)
        for variant in variants:
            # A move may follow itself only if it has saved something. Microbatches have their own test.
            has_saved = variant.least_bytes < (1 - LEAST_PROGRESS) * entry.variant.least_bytes
            first = MEMORY_SAVERS.index(move) + (not has_saved and move is not MEMORY_SAVERS[0])
            made.append(self._entry(variant, entry, MEMORY_SAVERS[first:]))
            if made[-1].parent is entry:
                added_s, situation = max(variant.least_s - entry.variant.least_s, 0), _situation(entry, move)
                self.added_s[situation] = min(self.added_s.get(situation, math.inf), added_s)
        return made

    def least_added_s(self, entry: Entry, move: Proposer) -> float:
        return self.added_s.get(_situation(entry, move), 0)


def may_make_room(variant: Variant) -> bool:
    """Returns whether to add loops just so that more activations can be kept.

    Each trip may fetch weights again. So that is not worth the risk if the links' speed is only the default.
    """
    return variant.target.between != Link() and bool(variant.recomputations)


def _situation(entry: Entry, move: Proposer) -> Hashable:
    return move, tuple(each.batch if isinstance(each, Microbatch) else each.name for each in entry.variant.rewrites)


def all_that_apply(proposals: Iterable[Variant]) -> list[Variant]:
    """Returns a proposer's variants, up to the first whose pass turns out not to apply."""
    variants = []
    try:
        for variant in proposals:
            variants.append(variant)
    except BadInput as error:
        logger.debug("A rewrite is passed over: %s", error)
    return variants
