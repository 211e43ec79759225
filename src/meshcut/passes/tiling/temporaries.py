"""Computes large temporaries tile by tile in a loop, so that they are never in memory whole.

The loop takes in the operations that make or read the temporary, and the light work between them:

    scores = q @ k.T                        for each tile of the rows:
    probs  = softmax(scores)        ->          scores = q[tile] @ k.T
    out    = probs @ v                          out[tile] = softmax(scores) @ v

That is blockwise attention. If the backward pass reads `probs` too, it gets a second loop, which recomputes each tile
of them. Around the logits, the same steps give a chunked loss. Only the operations' sharding rules are consulted.

The loop also makes its own tile of an *expansion*: an array that light work makes from small ones, such as a mask.
Other code may need the same array whole, so the loop gets a copy of that work. And JAX hoists such arrays out of a scan
when it differentiates it, so the copy may have to be brought in through scans, branches and barriers:

    mask = iota >= iota                                 scan(x) {
    scan(mask, x) {                           ->            mask = iota >= iota
        ... = select(barrier(mask), scores)                 ... = select(mask, scores)
    }                                                   }
"""

import math
from collections.abc import Container, Iterable

import msgspec

from meshcut.ir import Barrier, Cond, Op, Region, Scan, Value
from meshcut.ir.build import slice_for
from meshcut.ir.control_flow import Const
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.passes.describe import describe_code
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.simplify import Simplify
from meshcut.passes.tiling import Site, Sites, Split, write_loops
from meshcut.rules import rule_for

LARGE_FRACTION = 0.5
"""An array counts as part of a temporary if it has at least this fraction of the temporary's elements."""


class Temporary(msgspec.Struct, frozen=True):
    """An array to compute in tiles, together with the large arrays that are connected to it."""

    region: int
    """A position in `graph.walk_regions()`."""
    op: int
    """The position in that region of the operation whose first result it is."""
    dim: int
    trips: int


class TileTemporaries(Pass, frozen=True, tag="LoopOverPieces"):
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
            loops.append(f"{value.type} in {describe_code(ops)}, {each.trips} ways along dimension {each.dim}{when}")
        return f"tile {', and '.join(dict.fromkeys(loops))}"

    def _found_in(self, graph: Region) -> list[tuple[Temporary, Region, Value]]:
        regions, found = dict(enumerate(graph.walk_regions())), []
        for each in self.temporaries:
            region = regions.get(each.region)
            if region is None or not 0 <= each.op < len(region.ops):
                raise PassDoesNotApply("The program does not have an array that the plan computes in tiles.")
            value = region.ops[each.op].results[0]
            if not (0 <= each.dim < value.rank and 2 <= each.trips <= value.shape[each.dim]):
                raise PassDoesNotApply(f"The plan cannot tile {value.type} in {each.trips} along dimension {each.dim}.")
            found.append((each, region, value))
        return found


def members_around(sites: Sites, temporary: Value) -> dict[Site, None]:
    """Returns the sites that a loop around a temporary may take in.

    They are those that touch it or a large array connected to it, and those of a smaller temporary that only they use.
    Light work on a path from one of them to another joins too, as on the row sums of a softmax, unless the path starts
    with the result of a matmul. That result is the loop's output, and following it would lead along the residual stream
    through the whole model.
    """
    members = _connected(sites, temporary, LARGE_FRACTION * temporary.type.size, skipped={})
    members |= _smaller_temporaries(sites, members, temporary)
    after = _light_closure(sites, [site for site in members if _is_light(sites, site)], forward=True)
    before = _light_closure(sites, members, forward=False)
    return members | dict.fromkeys(site for site in after if site in before)


def _connected(sites: Sites, start: Value, least_size: float, skipped: Container[Site]) -> dict[Site, None]:
    """Returns the sites that can be reached from an array through arrays of at least the given size."""
    found: dict[Site, None] = {}
    waiting, reached = [start], {start}
    for value in waiting:
        for site, _ in sites.ports[value]:
            if site not in found and site not in skipped and (site.is_link or sites.rule(site)):
                found[site] = None
                waiting += [each for each in _arrays_at([site]) if each not in reached and each.type.size >= least_size]
                reached.update(site.values)
    return found


def _smaller_temporaries(sites: Sites, members: dict[Site, None], temporary: Value) -> dict[Site, None]:
    """Returns the sites around arrays such as a dropout mask that all the heads of one attention share.

    Such an array is as large as the temporary's two longest dimensions, and clearly larger than what its matmuls read.
    One that leads to another large array, as a causal mask does that several layers share, is left to be copied.
    """
    large_size = LARGE_FRACTION * temporary.type.size
    at_matmuls = [each.type.size for each in _arrays_at(site for site in members if not _is_light(sites, site))]
    operand_size = max((size for size in at_matmuls if size < large_size), default=0)
    least_size = max(math.prod(sorted(temporary.shape)[-2:]), operand_size / LARGE_FRACTION)
    found: dict[Site, None] = {}
    reached = set[Value]()
    for value in (
        each for each in _arrays_at(members) if each not in reached and least_size <= each.type.size < large_size
    ):
        around = _connected(sites, value, least_size, skipped=members)
        reached.update([value], _arrays_at(around))
        if all(each.type.size < large_size for each in _arrays_at(around)):
            found |= around
    return found


def _arrays_at(sites: Iterable[Site]) -> list[Value]:
    return [each for site in sites for each in site.values if each.constant is None]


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


def copy_expansions(graph: Region, region: Region, members: set[Op]) -> set[Op]:
    """Gives some operations of a region private copies of the expansions that they read, and returns those copies.

    It leaves dead code behind.
    """
    parents = {inner: (outer, op) for outer in graph.walk_regions() for op in outer.ops for inner in op.regions}

    decisions = Decisions(graph)
    # A copy of one of these might round differently, and no loop around the original has the copy's trips.
    unique = {decisions.producers[value] for value in decisions.in_cones if decisions.may_vary_itself(value)}

    def copies_in(inner: Region, skipped: set[Op]) -> _Copies:
        outer, op = parents.get(inner, (graph, None))
        brought_in = _bring_in(op, inner, copies_in(outer, set())) if isinstance(op, Scan | Cond) else {}
        return _Copies(inner, brought_in, skipped | unique)

    copies = copies_in(region, members)
    for op in members:
        op.operands = renamed(op.operands, copies.of)
    used = set(slice_for(copies.ops, (operand for op in members for operand in op.operands)))
    unused = set(copies.ops) - used
    region.ops = [op for op in region.ops if op not in unused]
    return used


class _Copies:
    """Adds to a region a second copy of each of its expansions. No copy reads the result of an original."""

    def __init__(self, region: Region, brought_in: dict[Value, list[Op]], skipped: set[Op]):
        self.ops: list[Op] = []
        self.of: Renaming = {}
        """Maps each expanded array to the result of its copy."""
        self._source_size: dict[Value, int] = {}
        for param, ops in brought_in.items():
            for op in ops:
                self._add(op)
            self.of[param] = ops[-1].results[0]
        merged = list(self.ops)
        for op in region.ops:
            merged.append(op)
            if isinstance(op, Barrier):
                pairs = zip(op.operands, op.results, strict=True)
                self.of.update((new, self.of[old]) for old, new in pairs if old in self.of)
            elif op not in skipped and self._is_expansion(op):
                merged.append(self._add(op.clone(self.of)))
        region.ops = merged

    def _add(self, copy: Op) -> Op:
        self._source_size[copy.results[0]] = self._largest_source(copy)
        self.ops.append(copy)
        return copy

    def _largest_source(self, op: Op) -> int:
        return max((self._source_size.get(each, each.type.size) for each in renamed(op.operands, self.of)), default=0)

    def _is_expansion(self, op: Op) -> bool:
        is_larger = len(op.results) == 1 and op.results[0].type.size >= 2 * self._largest_source(op)
        return is_larger and op.primitive is not None and (rule := rule_for(op)) is not None and not rule.is_heavy


def _bring_in(op: Scan | Cond, inner: Region, outside: _Copies) -> dict[Value, list[Op]]:
    """Returns, for each parameter of a region that is an expansion, operations that make it from smaller new ones."""
    entering = op.consts if isinstance(op, Scan) else list(zip(op.operands[1:], inner.params, strict=True))
    added, found = list[Const](), {}
    for operand, param in entering:
        if operand in outside.of:
            ops = slice_for(outside.ops, [outside.of[operand]])
            made = {each.results[0] for each in ops}
            sources = (value for each in ops for value in each.operands if value not in made and value.constant is None)
            renaming = {source: Value(source.type) for source in sources}
            added += map(Const._make, renaming.items())
            found[param] = [each.clone(renaming) for each in ops]
    if isinstance(op, Scan):
        op.rewire(consts=[*op.consts, *added])
    else:
        for operand, param in added:
            op.add_operand(operand)
            inner.params[-1] = param
    return found
