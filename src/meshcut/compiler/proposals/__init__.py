"""Proposes rewrites for the search to try. A pass knows how to rewrite a graph, and its proposer knows when that pays.

A proposer is one move of the search (exploration.py). It takes a variant and a memory budget, and yields the few
alternatives that are worth a look. Those that save memory never run the solver: the search ranks and combines them.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace

from meshcut.compiler.options import Options
from meshcut.compiler.proposals.attention import rerolled_and_fused
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import propose_microbatches, with_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.proposals.rerolling import rerolled
from meshcut.compiler.proposals.stages import with_stages
from meshcut.compiler.variant import Variant
from meshcut.passes import MultiplyInFloat8, UpdateRows
from meshcut.passes.faults import pass_over

Proposer = Callable[[Variant, float], Iterable[Variant]]

MEMORY_SAVERS: tuple[Proposer, ...] = (propose_microbatches, propose_remat, propose_loops)
"""The moves that save memory at some cost in time. Each may follow itself and those before it.

Loops come last because their trips are sized to the room that the others leave.
"""


def starting_point(
    as_written: Variant, options: Options, cap_bytes: int | None = None, may_roll: bool = True, may_fuse: bool = True
) -> Variant:
    """Returns the variant from which the search starts: rerolled, fused, and with the rewrites that the user forces."""

    def reroll(variant: Variant) -> Variant:
        return rerolled(variant, cap_bytes) if may_roll else variant

    start = as_written
    if not options.as_written:
        # It is off for accelerators, where XLA's deterministic scatter may write one row at a time. Turn it on there
        # once that is timed: on CPUs it makes a recommender several times as fast (journal/untuned-models.md).
        start = start if start.target.accelerator else _if_it_applies(start, UpdateRows())
        start = rerolled_and_fused(start, reroll) if may_fuse else reroll(start)
        start = _if_it_applies(start, MultiplyInFloat8())
    if options.stages not in (None, 1):
        start = with_stages(start, options.stages, options.microbatches)
    elif options.microbatches is not None:
        start = with_microbatches(start, options.microbatches)
    if options.stages is None and options.microbatches is None:
        start = replace(start, may_pipeline=True, _children={})
    return start.frozen() if options.as_written else start


def _if_it_applies(variant: Variant, rewrite: UpdateRows | MultiplyInFloat8) -> Variant:
    """A fault in the rewrite's analysis leaves out that rewrite alone, as one in the rewrite itself does."""
    try:
        applies = rewrite.applies_to(variant.graph)
    except Exception as error:
        pass_over(error, rewrite.activity)
        return variant
    return (variant.attempt(rewrite) if applies else None) or variant
