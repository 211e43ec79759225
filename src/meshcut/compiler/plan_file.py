"""A plan as JSON: the strategy of every site. With the same program, it gives the same bits again."""

from collections.abc import Mapping, Sequence

import msgspec

from meshcut.errors import BadInput
from meshcut.layout import Links, Mesh
from meshcut.planner import Problem
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy

VERSION = 1
_REMEDY = "Plan afresh, or use the program, mesh and version of Meshcut that it was made with."


class PlanDoesNotApply(BadInput):
    """The plan is intact, but was made for another program."""


class PlanDoesNotApply(BadInput):
    """The plan was made for another program, mesh or set of annotations."""


class FunctionPlan(msgspec.Struct, frozen=True):
    fingerprint: str
    strategies: list[list[list[int]]]
    """Each distinct one, as the numbers of the mesh's parts in each slot."""
    sites: list[int]


class PlanFile(msgspec.Struct, frozen=True):
    version: int
    mesh: Mesh
    links: Links
    functions: dict[str, FunctionPlan]

    @staticmethod
    def of(mesh: Mesh, links: Links, functions: Mapping[str, tuple[str, Sequence[Strategy]]]) -> "PlanFile":
        def stored(fingerprint: str, strategies: Sequence[Strategy]) -> FunctionPlan:
            numbers = {strategy: number for number, strategy in enumerate(dict.fromkeys(strategies))}
            distinct = [[[mesh.parts.index(part) for part in slot] for slot in strategy] for strategy in numbers]
            return FunctionPlan(fingerprint, distinct, [numbers[strategy] for strategy in strategies])

        return PlanFile(VERSION, mesh, links, {name: stored(*function) for name, function in functions.items()})

    @staticmethod
    def decode(text: bytes) -> "PlanFile":
        try:
            plan = msgspec.json.decode(text, type=PlanFile)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise BadInput(f"This is not a plan file: {error}. Make one with `meshcut plan --save FILE`.") from None
        if plan.version != VERSION:
            raise BadInput(f"The stored plan has format {plan.version}, and this Meshcut reads {VERSION}. {_REMEDY}")
        return plan

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    def strategies(self, name: str, fingerprint: str, problem: Problem) -> list[Strategy]:
        """Checked against the problem, because any valid choice is correct and an invalid one would not be."""
        if self.mesh != problem.mesh:
            raise PlanDoesNotApply(f"The stored plan is for the mesh {self.mesh}, not {problem.mesh}. {_REMEDY}")
        stored = self.functions.get(name)
        if stored is None or stored.fingerprint != fingerprint or len(stored.sites) != len(problem.sites):
            raise PlanDoesNotApply(f"The program changed: the stored plan is for a different `{name}`. {_REMEDY}")
        try:
            distinct = [
                tuple(tuple(self.mesh.parts[part] for part in slot) for slot in each) for each in stored.strategies
            ]
            strategies = [distinct[number] for number in stored.sites]
        except IndexError:
            raise BadInput(f"The stored plan is damaged. {_REMEDY}") from None
        for site, strategy in zip(problem.sites, strategies, strict=True):
            if not is_valid(site.rule, strategy):
                raise BadInput(f"The stored plan is not valid for the operation at {site.source}. {_REMEDY}")
            if site.pin and any(pinned not in (None, slot) for pinned, slot in zip(site.pinned, strategy, strict=True)):
                raise PlanDoesNotApply(
                    f"The layouts changed: the stored plan does not honour {site.pin.origin}. {_REMEDY}"
                )
        return strategies
