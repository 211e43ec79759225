"""A variant is a function after some rewrites. The search moves between variants, and solves each for shardings."""

from dataclasses import dataclass, field, replace
from functools import cached_property

from meshcut.compiler.planned_function import Candidate
from meshcut.frontend.function import TracedFunction
from meshcut.ir import Region
from meshcut.passes import AddReshardPoints, Rewrite, run_passes
from meshcut.planner import Boundary, Problem
from meshcut.planner.memory_budget import Effort, MemoryBudgetSearch
from meshcut.planner.solver import Solver
from meshcut.sharding import Mesh
from meshcut.target import Target


@dataclass(frozen=True, eq=False)
class Variant:
    """One version of a function's graph. Its problem, its solutions and its children are computed once, on demand."""

    function: TracedFunction
    boundary: Boundary
    mesh: Mesh
    target: Target
    effort: Effort
    graph: Region
    """The function's graph after `rewrites`."""
    rewrites: tuple[Rewrite, ...] = ()
    _children: dict[Rewrite, "Variant"] = field(default_factory=dict)

    @staticmethod
    def as_written(
        function: TracedFunction,
        mesh: Mesh,
        target: Target,
        effort: Effort = Effort(),
        boundary: Boundary | None = None,
    ) -> "Variant":
        """Returns the variant with no rewrites. `boundary` replaces the function's own annotations."""
        return Variant(function, boundary or function.boundary(mesh), mesh, target, effort, function.graph)

    def then(self, rewrite: Rewrite) -> "Variant":
        """Returns the variant that results from one more rewrite."""
        if rewrite not in self._children:
            graph = run_passes(self.graph, [rewrite])
            self._children[rewrite] = replace(self, graph=graph, rewrites=(*self.rewrites, rewrite), _children={})
        return self._children[rewrite]

    @cached_property
    def problem(self) -> Problem:
        return Problem(run_passes(self.graph, [AddReshardPoints()]), self.boundary, self.mesh)

    @cached_property
    def solutions(self) -> MemoryBudgetSearch:
        return MemoryBudgetSearch(Solver(self.problem, self.target), self.effort)

    def candidate(self, budget_bytes: float | None) -> Candidate:
        """Returns the fastest way to run this variant within a memory budget, or the smallest if none fits."""
        solution = self.solutions.within(budget_bytes)
        return Candidate(
            self.function,
            self.rewrites,
            self.problem,
            self.solutions.solver.strategies(solution.choice),
            self.target,
            predicted_s=solution.seconds,
            estimated_bytes=solution.peak_bytes,
        )
