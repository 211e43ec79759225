"""Rematerializes the activations that a forward `cond` saves for a backward one.

Differentiating a branch gives two, which take the same path. The first returns every activation that the second will
need. This pass lets the second compute them again, so that they never leave a branch, and a loop can tile them:

    y, a = cond(i, x) { layer(x) }                  y  = cond(i, x) { y, _ = layer(x) }
    dx   = cond(i, dy, a) { grad(dy, a) }    ->     dx = cond(i, dy, x) { _, a = layer(x); grad(dy, a) }
"""

from typing import NamedTuple

from meshcut.ir import Cond, Region, Value
from meshcut.ir.build import recomputed, slice_for
from meshcut.ir.graph import renamed
from meshcut.passes.base import Pass, chosen_from
from meshcut.passes.decide_once import decide_once
from meshcut.passes.describe import describe_code
from meshcut.passes.floats.copies import number_values
from meshcut.passes.simplify import Simplify


class RematerializeBranches(Pass, frozen=True):
    """Recomputes, in the second `cond` of each chosen pair, the results that the first one makes only for it."""

    activity = "recomputing branches"

    chosen: tuple[int, ...]
    """Positions in the list that `find_branch_pairs` returns."""

    def apply(self, graph: Region) -> None:
        for pair in self._chosen_in(graph):
            _rematerialize(pair)
        decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        branches = (
            f"{describe_code(op for branch in pair.forward.regions for op in branch.ops)} in the branch at "
            f"{pair.forward.source}"
            for pair in self._chosen_in(graph)
        )
        return f"recompute in the backward pass the activations of {', and of '.join(dict.fromkeys(branches))}"

    def _chosen_in(self, graph: Region) -> list["BranchPair"]:
        return chosen_from(find_branch_pairs(graph), self.chosen, "the branches whose activations the plan recomputes")


class BranchPair(NamedTuple):
    """Two `cond`s in one region that have the same index."""

    forward: Cond
    backward: Cond
    dropped: list[Value]
    """The results of the first that only the second reads."""

    @property
    def saved_bytes(self) -> int:
        return sum(value.type.bytes for value in self.dropped)


def find_branch_pairs(graph: Region) -> list[BranchPair]:
    """Returns the pairs of `cond`s that have something to recompute, in every region and outermost first."""
    if not any(isinstance(op, Cond) for op in graph.walk()):
        return []
    numbers = number_values(graph)  # One index may have been saved, and the other recomputed.
    return [pair for region in graph.walk_regions() for pair in _pairs_in(region, numbers)]


def _pairs_in(region: Region, numbers: dict[Value, int]) -> list[BranchPair]:
    def path_of(cond: Cond) -> tuple[int, int]:
        return numbers[cond.operands[0]], len(cond.regions)

    users = region.users()
    pairs = []
    for forward in (op for op in region.ops if isinstance(op, Cond)):
        dropped: dict[Cond, list[Value]] = {}
        for result in forward.results:
            user, *others = set(users.get(result, [None]))
            if isinstance(user, Cond) and not others and path_of(user) == path_of(forward):
                dropped.setdefault(user, []).append(result)
        pairs += [BranchPair(forward, backward, results) for backward, results in dropped.items()]
    return pairs


def _rematerialize(pair: BranchPair) -> None:
    forward, backward, dropped = pair
    for operand in forward.operands[1:]:
        if operand not in backward.operands[1:]:
            backward.add_operand(operand)
    for first, second in zip(forward.regions, backward.regions, strict=True):
        entering = list(zip(backward.operands[1:], second.params, strict=True))
        renaming = dict(zip(first.params, renamed(forward.operands[1:], dict(entering)), strict=True))
        results = dict(zip(forward.results, first.results, strict=True))
        wanted = {param: results[operand] for operand, param in entering if operand in dropped}
        repeated = recomputed(slice_for(first.ops, wanted.values()), renaming)
        second.substitute(dict(zip(wanted, renamed(wanted.values(), renaming), strict=True)))
        second.ops[:0] = repeated
