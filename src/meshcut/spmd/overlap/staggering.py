"""Keeps the stages of a pipeline from waiting for each other in the code before and after it.

The microbatches' way into the first stage and out of the last is a series of small collectives, each of which waits for
the slowest machine. Every other transfer travels beside that way, and shares no bucket with it:

    start  gather the stage's weights         each stage goes on once it has its own
           look up the embeddings
    done
    forward pipeline
           the loss, but not its sum          nothing here involves the whole mesh
    backward pipeline
    start  sum the stage's gradients          a later stage does this while the earlier ones still work
    start  sum the loss
           the embeddings' gradient
    done

journal/pipeline-schedules.md has the traces that led to it.
"""

from collections.abc import Iterator
from itertools import pairwise

from meshcut.sharding import SubAxes
from meshcut.spmd.idle_stages import stays_in_stage
from meshcut.spmd.memory import block_bytes, peak_bytes
from meshcut.spmd.overlap.async_reshards import async_pair
from meshcut.spmd.overlap.dependences import with_ancestors, with_descendants
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.program import Body, Compute, Instruction, Reshard, ScanLoop, applies, bodies_of, is_light

SMALL_BYTES = 1 << 16
"""The most that a transfer may hold in memory for a whole pipeline, because it is put off until after that."""
MOST_GROWTH = 1.01
"""The factor by which the new order may raise a body's peak memory."""


def stagger(body: Body, estimates: Estimates) -> set[Instruction]:
    """Reorders the code around each pipeline. Returns the instructions across which no bucket may be formed."""
    inner = (each for instruction in body.instructions for each in bodies_of(instruction))
    fences = {fence for each in inner for fence in stagger(each, estimates)}
    if not (hops := dict(_pipelines(body))):
        return fences
    stages, most_bytes = next(iter(hops.values())).strategy[0], MOST_GROWTH * peak_bytes(body)
    for before, after in pairwise([None, *hops, None]):
        order = body.instructions
        first, stop = order.index(before) + 1 if before else 0, order.index(after) + 1 if after else len(order)
        kept, later = _put_off(order[first:stop]) if after else (order[first:], [])
        body.instructions = [*order[:first], *kept, *later, *order[stop:]]
        staggered = _beside_the_way(kept, stages, estimates, is_last=after is None)
        tried = Body(body.params, [*order[:first], *staggered, *later, *order[stop:]], body.results)
        if peak_bytes(tried) <= most_bytes:
            body.instructions = tried.instructions
            fences.update(set(staggered) - set(kept))
    return {*fences, *hops}


def _pipelines(body: Body) -> Iterator[tuple[ScanLoop, Compute]]:
    """Yields each loop over ticks, once for each of its hops."""
    for loop in (each for each in body.instructions if isinstance(each, ScanLoop)):
        yield from ((loop, each) for each in loop.bodies[0].instructions if applies(each, "hop"))


def _put_off(code: list[Instruction]) -> tuple[list[Instruction], list[Instruction]]:
    """Divides code that ends with a pipeline. The second part has the small transfers which that does not need."""
    needed = with_ancestors((each for each in code if not is_light(each)), code)
    unneeded = (each for each in code if isinstance(each, Reshard) and each not in needed and not each.is_local)
    later = with_descendants((each for each in unneeded if block_bytes(each.operands) <= SMALL_BYTES), code)
    return [each for each in code if each not in later], list(later)


def _beside_the_way(code: list[Instruction], stages: SubAxes, estimates: Estimates, is_last: bool) -> list[Instruction]:
    """Starts the slow transfers that depend on no microbatch first, and awaits them after all else that can be done."""
    slow = [each for each in code if isinstance(each, Reshard) and estimates.is_slow(each)]
    stops = {*slow, *(each for each in code if not is_light(each))}
    stopped = {array for each in with_descendants(stops, code) for array in each.results}
    needed = code if is_last else with_ancestors(code[-1:], code)
    way = with_ancestors((each for each in code if applies(each, "to_stage")), code)
    sides = [each for each in slow if stopped.isdisjoint(each.operands) and each in needed and each not in way]
    own = [each for each in sides if stays_in_stage(each, stages)]
    pairs = [async_pair(bucket) for bucket in (own, [each for each in sides if each not in own]) if bucket]
    early, late = with_ancestors(sides, code), with_descendants(sides, code)
    return [
        *(each for each in early if each not in sides),
        *(start for start, _ in pairs),
        *(each for each in code if each not in early and each not in late),
        *(done for _, done in pairs),
        *(each for each in late if each not in sides),
    ]
