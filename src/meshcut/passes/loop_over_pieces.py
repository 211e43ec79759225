"""Computes large temporaries piece by piece in a loop, so that they are never in memory whole.

The loop takes in the operations that make or read the temporary, and the light work between them:

    scores = q @ k.T                        for each piece of the rows:
    probs  = softmax(scores)        ->          scores = q[piece] @ k.T
    out    = probs @ v                          out[piece] = softmax(scores) @ v

That is blockwise attention. If the backward pass reads `probs` too, it gets a second loop, which recomputes each piece
of them. Around the logits, the same steps give a chunked loss. Only the operations' sharding rules are consulted.
"""

from collections.abc import Iterable

import msgspec

from meshcut.ir import Region, Value
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.passes.describe import describe_code
from meshcut.passes.pieces import Site, Sites, Split, write_loops
from meshcut.passes.pieces.expansions import copy_expansions
from meshcut.passes.simplify import Simplify

LARGE_FRACTION = 0.5
"""An array counts as part of a temporary if it has at least this fraction of the temporary's elements."""


class Temporary(msgspec.Struct, frozen=True):
    """An array to compute in pieces, together with the large arrays that are connected to it."""

    region: int
    """A position in `graph.walk_regions()`."""
    op: int
    """The position in that region of the operation whose first result it is."""
    dim: int
    trips: int


class LoopOverPieces(Pass, frozen=True):
    """Puts a loop, or one for each pass over it, around each of some temporaries."""

    activity = "tiling large temporaries"

    temporaries: tuple[Temporary, ...]

    def apply(self, graph: Region) -> None:
        for each, region, value in self._found_in(graph):
            sites = Sites(region, opens=False)
            if value not in sites.producers:
                continue  # An earlier loop has taken it in.
            ops = {site.op for site in members_around(sites, value)}
            ops |= copy_expansions(graph, region, ops)
            sites = Sites(region, opens=False)
            split = Split(sites, each.trips, [(value, each.dim)], {site for site in sites.all if site.op in ops})
            write_loops(split)
            remove_dead_code(graph)
            decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        loops = []
        for each, region, value in self._found_in(graph):
            sites = Sites(region, opens=False)
            ops = [site.op for site in members_around(sites, value)]
            when = ", in the backward pass" if all(op.source.is_backward for op in ops) else ""
            loops.append(f"{value.type} in {describe_code(ops)}, {each.trips} along dimension {each.dim}{when}")
        return f"loop over pieces of {', and of '.join(dict.fromkeys(loops))}"

    def _found_in(self, graph: Region) -> list[tuple[Temporary, Region, Value]]:
        regions, found = dict(enumerate(graph.walk_regions())), []
        for each in self.temporaries:
            region = regions.get(each.region)
            if region is None or not 0 <= each.op < len(region.ops):
                raise PassDoesNotApply("The program does not have an array that the plan computes in pieces.")
            value = region.ops[each.op].results[0]
            if not (0 <= each.dim < value.rank and 2 <= each.trips <= value.shape[each.dim]):
                raise PassDoesNotApply(f"The plan cannot cut {value.type} in {each.trips} along dimension {each.dim}.")
            found.append((each, region, value))
        return found


def members_around(sites: Sites, temporary: Value) -> dict[Site, None]:
    """Returns the sites that a loop around a temporary may take in.

    They are those that touch it or a large array connected to it. Light work on a path from one of them to another
    joins too, as on the row sums of a softmax, unless the path starts with the result of a matmul. That result is the
    loop's output, and following it would lead along the residual stream through the whole model.
    """
    members: dict[Site, None] = {}
    waiting = [temporary]
    for value in waiting:
        for site, _ in sites.ports[value]:
            if site not in members and (site.is_link or sites.rule(site)):
                members[site] = None
                arrays = (each for each in site.values if each.constant is None)
                waiting += [each for each in arrays if each.type.size >= LARGE_FRACTION * temporary.type.size]
    after = _light_closure(sites, [site for site in members if _is_light(sites, site)], forward=True)
    before = _light_closure(sites, members, forward=False)
    return members | dict.fromkeys(site for site in after if site in before)


def _is_light(sites: Sites, site: Site) -> bool:
    return site.is_link or ((rule := sites.rule(site)) is not None and not rule.is_heavy)


def _light_closure(sites: Sites, starts: Iterable[Site], forward: bool) -> dict[Site, None]:
    """Returns the light sites that can be reached from `starts` through light sites, in one direction."""
    found: dict[Site, None] = {}
    waiting = list(starts)
    for site in waiting:
        for value in site.results if forward else site.operands:
            for other, port in sites.ports[value]:
                if (port < len(other.operands)) == forward and other not in found and _is_light(sites, other):
                    found[other] = None
                    waiting.append(other)
    return found
