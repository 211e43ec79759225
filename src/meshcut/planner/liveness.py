"""When each block takes up memory, whatever its sharding. The search steers by this; only the engine certifies a fit.

Time is counted in ticks: one for each operation, with a loop's body between the ticks that enter and leave it.
"""

from dataclasses import dataclass
from typing import NamedTuple

from meshcut.ir import Op, Region, Value
from meshcut.planner.problem import Problem


class Span(NamedTuple):
    """From the first tick up to and including the last."""

    first: int
    last: int


NEVER = Span(0, -1)


@dataclass
class Lifetimes:
    ticks: int
    values: dict[Value, Span]
    """Absent for a value that XLA fuses into its user, or that is another's memory under a new name."""
    copies: list[Span]
    """For each edge: how long the resharded copy lives, if there is one."""


def lifetimes(problem: Problem) -> Lifetimes:
    clock = _Clock(problem)
    clock.visit(problem.graph)
    whole_step = Span(0, clock.now)
    clock.values.update(dict.fromkeys(problem.graph.params, whole_step))
    for result in problem.graph.results[: problem.boundary.carried]:
        clock.values.pop(result, None)  # It is written over the state that it replaces.
    copies = []
    for edge in problem.edges:
        site = problem.sites[edge.consumer]
        copies.append(clock.copy_span(site.op, site.values[site.uses :]))
    return Lifetimes(clock.now + 1, clock.values, copies)


class _Clock:
    def __init__(self, problem: Problem):
        self.now = 0
        self.rules = {site.op: site.rule for site in problem.sites if site.op}
        self.spans: dict[Op, Span] = {}
        self.values: dict[Value, Span] = {}
        self.aliases: dict[Value, Span] = {}
        """Values that have memory of their own only if they are resharded on the way in."""

    def copy_span(self, op: Op | None, defined: list[Value]) -> Span:
        if op:
            return self.spans[op]
        return next((self.aliases[value] for value in defined if value in self.aliases), NEVER)

    def visit(self, region: Region) -> dict[Value, int]:
        """Returns the last tick at which each of the region's values is needed."""
        for op in region.ops:
            first = self.now = self.now + 1
            inside = [(inner, self.now, self.visit(inner)) for inner in op.regions]
            self.now += bool(inside)
            self.spans[op] = Span(first, self.now)
            for inner, start, needed in inside:
                self.place_params(op, inner, start, needed)
        needed = dict.fromkeys(region.results, self.now)
        users, params = region.users(), set(region.params)
        for op in reversed(region.ops):
            self.place_results(op, params, users, needed)
        return needed

    def place_params(self, op: Op, inner: Region, start: int, needed: dict[Value, int]) -> None:
        consts, carries = op.params.get("num_consts", len(inner.params)), op.params.get("num_carry", 0)
        self.aliases.update(dict.fromkeys(inner.params, self.spans[op]))
        for carry in inner.params[consts : consts + carries]:
            del self.aliases[carry]
        for element in inner.params[consts + carries :]:
            self.values[element] = Span(start, needed.get(element, start))

    def place_results(self, op: Op, params: set[Value], users: dict, needed: dict[Value, int]) -> None:
        first, last = self.spans[op]
        lives = [Span(first, needed.get(result, last)) for result in op.results]
        if op not in self.rules and not op.regions:
            for operand, result, life in zip(op.operands, op.results, lives, strict=True):
                if operand in needed or operand in params:
                    self.aliases[result] = life
                else:
                    self.values[result] = life
                needed.setdefault(operand, first - 1)
            return
        if self.is_fused(op, users):
            last = lives[0].last
        else:
            self.values.update(zip(op.results, lives, strict=True))
        consts = op.params.get("num_consts", 0) if op.regions else 0
        carried = range(consts, consts + op.params.get("num_carry", 0)) if op.regions else ()
        for index, operand in enumerate(op.operands):
            needed[operand] = max(needed.get(operand, 0), first - 1 if index in carried else last)

    def is_fused(self, op: Op, users: dict) -> bool:
        def is_light(other: Op | None) -> bool:
            return other in self.rules and not self.rules[other].flops

        if (
            not is_light(op)
            or len(op.results) > 1
            or op.results[0].type.size < max((operand.type.size for operand in op.operands), default=0)
        ):
            return False
        return all(is_light(user) for user in users.get(op.results[0], []))
