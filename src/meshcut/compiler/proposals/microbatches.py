"""Finds a function's batch, and decides how many microbatches to make of it."""

from collections.abc import Iterator

from msgspec.structs import replace

from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.frontend.function import TracedFunction
from meshcut.passes import LoopOverPieces, Microbatch, PassDoesNotApply
from meshcut.passes.microbatches import microbatch_choices

LEAST_GAIN = 0.9
"""Twice the microbatches must bring the memory down to this fraction, to be worth sending the gradients again."""


def with_microbatches(variant: Variant, count: int) -> Variant:
    """Returns the variant with the number of microbatches that the user asked for, or raises BadInput."""
    if not isinstance(count, int) or count < 1:
        raise BadInput(f"--microbatches is {count!r}. Give a whole number that is at least 1.")
    try:
        return variant.then(Microbatch(count, batch_of(variant.function))) if count > 1 else variant.in_one_batch()
    except PassDoesNotApply as error:
        raise BadInput(
            f"The step cannot run as {count} microbatches: {error}.\nChange --microbatches, or leave it out."
        ) from None


def propose_microbatches(variant: Variant, budget_bytes: float) -> Iterator[Variant]:
    """Doubles the microbatches until the variant fits or they stop helping, and yields the last that helped.

    Loops over pieces are chosen afresh for each count, since smaller temporaries need fewer trips or none.
    """
    if not variant.may_microbatch or any(isinstance(each, Microbatch) for each in variant.rewrites):
        return
    base = variant
    while base.parent and isinstance(base.rewrites[-1], LoopOverPieces):
        base = base.parent
    for choice in microbatch_choices(base.graph, batch_of(variant.function)):
        count, best = 2, variant
        while not best.fits(budget_bytes):
            try:
                other = base.then(replace(choice, count=count))
            except PassDoesNotApply:
                break
            if base is not variant and not other.fits(budget_bytes):
                other = next(propose_loops(other, budget_bytes), other)
            if other.least_bytes > LEAST_GAIN * best.least_bytes:
                break
            count, best = 2 * count, other
        if best is not variant:
            yield best


def batch_of(function: TracedFunction) -> tuple[tuple[int, int], ...]:
    """Returns the position among the inputs of each array in the batch, and its dimension of examples.

    That is the first dimension that its annotation splits, or else the first of all. An array in which it has another
    size than in the largest one is not about examples, and every microbatch gets all of it.
    """
    sizes = {}
    for position in range(len(function.inputs) - function.batch_leaves, len(function.inputs)):
        leaf = function.inputs[position]
        if leaf.type.rank:
            dim = next((dim for dim, axes in enumerate(leaf.spec.dims) if axes), 0)
            sizes[position, dim] = leaf.type.shape[dim]
    largest = max(sizes, key=lambda pair: function.inputs[pair[0]].type.size, default=None)
    return tuple(pair for pair, size in sizes.items() if largest and size == sizes[largest])
