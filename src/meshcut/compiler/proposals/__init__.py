"""Proposes rewrites for the search to try. A pass knows how to rewrite a graph, and its proposer knows when that pays.

A proposer takes the best variant so far and the memory budget, and yields variants that might be better. Judging one
may take a run of the solver, so a proposer yields very few. It can compare them cheaply by `least_bytes` and `work_s`.
"""

from collections.abc import Callable, Iterable, Iterator

from meshcut.compiler.options import Options
from meshcut.compiler.proposals.keep_activations import propose_keeping_activations
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import propose_microbatches, with_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.proposals.rollup import rolled_up
from meshcut.compiler.proposals.stages import with_stages
from meshcut.compiler.variant import Variant
from meshcut.passes import LoopOverPieces

Proposer = Callable[[Variant, float], Iterable[Variant]]

MEMORY_SAVERS: tuple[Proposer, ...] = (propose_remat, propose_loops)
"""The proposers of rewrites that save memory at some cost in time."""

NOTABLE_SLOWDOWN = 1.05
"""A variant that fits, but only by being this much slower than it could be, may do better with a memory saver."""


def starting_point(
    as_written: Variant, options: Options, cap_bytes: int | None = None, may_roll: bool = True
) -> Variant:
    """Returns the variant from which the search starts: with its layers rolled up, and the rewrites the user forces."""
    start = rolled_up(as_written, cap_bytes) if may_roll and not options.as_written else as_written
    if options.stages not in (None, 1):
        start = with_stages(start, options.stages, options.microbatches)
    elif options.microbatches is not None:
        start = with_microbatches(start, options.microbatches)
    return start.frozen() if options.as_written else start


def proposals(variant: Variant, budget_bytes: float | None) -> Iterator[Variant]:
    """Yields the variants to try in place of this one, the most promising first.

    Without a budget nothing says how much memory matters, so the step and its checkpoints stand as written.
    """
    if budget_bytes is None or not variant.may_rewrite:
        return
    if not variant.fits(budget_bytes):
        yield from _memory_savers(variant, budget_bytes)
        yield from propose_microbatches(variant, budget_bytes)  # These come last, since each sends the weights again.
        return
    yield from propose_keeping_activations(variant, budget_bytes)
    solutions = variant.solutions
    allowed_s = solutions.within(budget_bytes).seconds - solutions.fastest.seconds
    if solutions.within(budget_bytes).seconds > NOTABLE_SLOWDOWN * solutions.fastest.seconds:
        yield from (each for each in _memory_savers(variant, budget_bytes) if each.work_s - variant.work_s < allowed_s)


def _memory_savers(variant: Variant, budget_bytes: float) -> list[Variant]:
    """Returns the proposals that save memory, ordered by the arithmetic that they add for each useful byte saved.

    Loops that cannot suffice go last. Their trips are sized to the room that is left, which the others may enlarge.
    """

    def is_premature(other: Variant) -> bool:
        return isinstance(other.rewrites[-1], LoopOverPieces) and other.least_bytes > budget_bytes

    def seconds_per_byte(other: Variant) -> float:
        floor_bytes = budget_bytes if variant.least_bytes > budget_bytes else 0
        return (other.work_s - variant.work_s) / max(variant.least_bytes - max(other.least_bytes, floor_bytes), 1)

    found = (each for propose in MEMORY_SAVERS for each in propose(variant, budget_bytes) if each is not variant)
    return sorted(found, key=lambda each: (is_premature(each), seconds_per_byte(each)))
