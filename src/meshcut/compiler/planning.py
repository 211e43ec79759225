"""Gives a job's functions their strategies, by search or from a stored plan.

The main function (the step, or a plain call) chooses the state's shardings. The others must make or take it so.
"""

from collections.abc import Mapping
from dataclasses import replace

from meshcut.compiler.lowered import PlannedFunction
from meshcut.compiler.meshes import placed
from meshcut.compiler.plan_file import PlanFile
from meshcut.frontend.trace import Function
from meshcut.passes import keep_activations
from meshcut.planner import Constraint, Problem
from meshcut.planner.memory_budget import QUICK, MemoryBudgetSearch
from meshcut.planner.solver import Search, Solution
from meshcut.sharding import Mesh
from meshcut.target import Target

ROOM_SHARE = 0.9
"""Of the spare memory, for kept products. They may turn out less finely split than the mesh allows."""
WORTH_PLANNING_AGAIN = 0.01
"""The least share of the step that keeping them must promise to save."""


def main_name(functions: Mapping[str, object]) -> str:
    return "step" if "step" in functions else "call"


class Planner:
    """Plans the main function, and keeps its searches for when the compiler asks again with a smaller budget."""

    def __init__(self, functions: Mapping[str, Function], mesh: Mesh, target: Target):
        self.name, self.mesh = main_name(functions), mesh
        self.function = functions[self.name]
        self.plain = self.function.problem(mesh)
        self.target = placed(self.plain, target)
        self.fitters: dict[int, MemoryBudgetSearch] = {}

    def within(self, budget_bytes: float | None) -> tuple[dict[str, PlannedFunction], float]:
        """The fastest plan found, or else the smallest, and its estimated memory."""
        lowered, best = self._solved(0, budget_bytes)
        # Traffic has the first claim on memory: only what the fastest plan would leave is spare.
        spare_bytes = 0 if budget_bytes is None else budget_bytes - self.fitters[0].fastest.peak_bytes
        kept_bytes, flops = keep_activations.offer(self.function.graph, int(ROOM_SHARE * spare_bytes * self.mesh.size))
        if flops / self.mesh.size / self.target.flops_per_s > WORTH_PLANNING_AGAIN * best.seconds:
            lowered_keeping, keeping = self._solved(kept_bytes, budget_bytes)
            if keeping.peak_bytes <= (budget_bytes or 0) and keeping.seconds < best.seconds:
                lowered, best = lowered_keeping, keeping
        spans_machines = self.target.between != self.target.inside and self.target.devices_per_machine < self.mesh.size
        return {self.name: replace(lowered, overlaps=spans_machines)}, best.peak_bytes

    def is_held_back(self, budget_bytes: float) -> bool:
        return self.fitters[0].fastest.peak_bytes > budget_bytes

    def _solved(self, kept_bytes: int, budget_bytes: float | None) -> tuple[PlannedFunction, Solution]:
        if kept_bytes not in self.fitters:
            problem = self.function.problem(self.mesh, kept_bytes) if kept_bytes else self.plain
            self.fitters[kept_bytes] = MemoryBudgetSearch(Search(problem, self.target))
        search, solution = self.fitters[kept_bytes].search, self.fitters[kept_bytes].within(budget_bytes)
        strategies = search.strategies(solution.choice)
        return PlannedFunction(
            self.function, search.problem, strategies, self.target, kept_bytes, solution.seconds
        ), solution


def follower(name: str, function: Function, main: PlannedFunction, cap_bytes: int | None) -> PlannedFunction:
    search = Search(_following(name, function, main), main.target)
    solution = MemoryBudgetSearch(search, QUICK).within(cap_bytes and cap_bytes / 2)
    return PlannedFunction(function, search.problem, search.strategies(solution.choice), main.target)


def replayed(functions: Mapping[str, Function], mesh: Mesh, stored: PlanFile) -> dict[str, PlannedFunction]:
    """Evaluation is left out. It does not touch the state, so it may be added or changed in the middle of a run."""

    def lowered(name: str, problem: Problem) -> PlannedFunction:
        plan = stored.functions[name]
        strategies = plan.strategies_for(problem)
        return PlannedFunction(
            functions[name], problem, strategies, stored.target, plan.kept_bytes, plan.predicted_s, plan.overlaps
        )

    name = main_name(functions)
    stored.require({name: each.fingerprint for name, each in functions.items() if name != "evaluate"}, mesh)
    main = lowered(name, functions[name].problem(mesh, stored.functions[name].kept_bytes))
    if "init" not in functions:
        return {name: main}
    return {name: main, "init": lowered("init", _following("init", functions["init"], main))}


def _following(name: str, function: Function, main: PlannedFunction) -> Problem:
    mesh = main.problem.mesh
    boundary, state = (
        function.boundary(mesh),
        [Constraint(sharding.dims, "the state's sharding") for sharding in main.state_shardings],
    )
    if name == "init":
        return function.problem(mesh, boundary=replace(boundary, outputs=state))
    return function.problem(mesh, boundary=replace(boundary, inputs=[*state, *boundary.inputs[len(state) :]]))
