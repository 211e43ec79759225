"""Proposes rewrites for the search to try. A pass knows how to rewrite a graph, and its proposer knows when that pays.

A proposer takes the best variant so far and the memory budget. It yields the rewrites that might improve on that
variant, the most promising first. Each one costs a run of the solver, so a proposer should yield very few.
"""

from collections.abc import Callable, Iterable, Iterator

from meshcut.compiler.proposals.keep_activations import propose_keeping_activations
from meshcut.compiler.variant import Variant
from meshcut.passes import Rewrite

Proposer = Callable[[Variant, float | None], Iterable[Rewrite]]

PROPOSERS: tuple[Proposer, ...] = (propose_keeping_activations,)


def proposals(variant: Variant, budget_bytes: float | None) -> Iterator[Rewrite]:
    """Yields the rewrites to try on a variant, in the order of `PROPOSERS`."""
    for proposer in PROPOSERS:
        yield from proposer(variant, budget_bytes)
