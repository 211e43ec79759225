"""A plan as JSON: the strategy of every site. With the same program, it gives the same bits again."""

from collections.abc import Mapping

import msgspec

from meshcut.compiler.lowered import PlannedFunction
from meshcut.errors import BadInput
from meshcut.planner import Problem
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.sharding import Mesh
from meshcut.target import Target

VERSION = 1


class PlanDoesNotApply(BadInput):
    """The plan is intact, but was made for another program, mesh or set of annotations."""

    def __init__(self, reason: str):
        super().__init__(
            f"{reason}\nPlan afresh, or use the program, mesh and version of Meshcut that it was made with."
        )


class FunctionPlan(msgspec.Struct, frozen=True):
    fingerprint: str
    kept_bytes: int
    predicted_s: float
    strategies: list[list[list[int]]]
    """Each distinct one, as the numbers of the mesh's parts in each slot."""
    sites: list[int]
    overlaps: bool = False

    @staticmethod
    def of(lowered: PlannedFunction) -> "FunctionPlan":
        sub_axes = lowered.problem.mesh.sub_axes
        numbers = {strategy: number for number, strategy in enumerate(dict.fromkeys(lowered.strategies))}
        distinct = [[[sub_axes.index(sub_axis) for sub_axis in slot] for slot in strategy] for strategy in numbers]
        sites = [numbers[strategy] for strategy in lowered.strategies]
        return FunctionPlan(
            lowered.function.fingerprint, lowered.kept_bytes, lowered.predicted_s, distinct, sites, lowered.overlaps
        )

    def strategies_for(self, problem: Problem) -> list[Strategy]:
        """Checked against the problem, because any valid choice is correct and an invalid one would not be."""
        sub_axes = problem.mesh.sub_axes
        try:
            distinct = [
                tuple(tuple(sub_axes[sub_axis] for sub_axis in slot) for slot in each) for each in self.strategies
            ]
            chosen = list(zip(problem.sites, (distinct[number] for number in self.sites), strict=True))
        except (IndexError, ValueError):
            raise PlanDoesNotApply("The stored plan does not cover this program's operations.") from None
        for site, strategy in chosen:
            if not is_valid(site.rule, strategy):
                raise PlanDoesNotApply(f"The stored plan is not valid for the operation at {site.source}.")
            if site.pin and any(pinned not in (None, slot) for pinned, slot in zip(site.pinned, strategy, strict=True)):
                raise PlanDoesNotApply(f"The shardings changed: the stored plan does not honour {site.pin.origin}.")
        return [strategy for _, strategy in chosen]


class PlanFile(msgspec.Struct, frozen=True):
    version: int
    mesh: Mesh
    target: Target
    functions: dict[str, FunctionPlan]

    @staticmethod
    def of(functions: Mapping[str, PlannedFunction]) -> "PlanFile":
        any_one = next(iter(functions.values()))
        plans = {name: FunctionPlan.of(lowered) for name, lowered in functions.items()}
        return PlanFile(VERSION, any_one.problem.mesh, any_one.target, plans)

    @staticmethod
    def decode(text: bytes) -> "PlanFile":
        try:
            plan = msgspec.json.decode(text, type=PlanFile)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise BadInput(f"This is not a plan file: {error}. Make one with `meshcut plan --save FILE`.") from None
        if plan.version != VERSION:
            raise PlanDoesNotApply(f"The stored plan has format {plan.version}, and this Meshcut reads {VERSION}.")
        return plan

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    def require(self, fingerprints: Mapping[str, str], mesh: Mesh) -> None:
        if self.mesh != mesh:
            raise PlanDoesNotApply(f"The stored plan is for the mesh {self.mesh}, not {mesh}.")
        for name, fingerprint in fingerprints.items():
            if name not in self.functions or self.functions[name].fingerprint != fingerprint:
                raise PlanDoesNotApply(f"The program changed: the stored plan is for a different `{name}`.")
