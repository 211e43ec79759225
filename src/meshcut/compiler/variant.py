"""A variant is a function after some rewrites. The search moves between variants, and solves each for shardings."""

import logging
from dataclasses import dataclass, field, replace
from functools import cached_property

from meshcut.compiler.planned_function import Candidate
from meshcut.frontend.function import TracedFunction
from meshcut.ir import Region
from meshcut.passes import AddReshardPoints, PassDoesNotApply, PipelineStages, Rewrite, run_passes
from meshcut.planner import Boundary, Problem
from meshcut.planner.buffers import liveness_of, snapshot_of
from meshcut.planner.memo import Memo
from meshcut.planner.memory_budget import Effort, MemoryBudgetSearch
from meshcut.planner.solver import Solver
from meshcut.sharding import Mesh
from meshcut.target import Target

logger = logging.getLogger(__name__)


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
    may_rewrite: bool = True
    """Whether the search may try further rewrites."""
    may_microbatch: bool = True
    """Whether microbatches may be among them."""
    pipeline: PipelineStages | None = None
    """A last rewrite that `graph` lacks. It follows any others that the search adds, so they see plain layers."""
    memo: Memo | None = None
    """Where the solver remembers its results."""
    parent: "Variant | None" = None
    """The variant before the last rewrite."""
    _children: dict[Rewrite, "Variant"] = field(default_factory=dict)

    @staticmethod
    def as_written(
        function: TracedFunction,
        mesh: Mesh,
        target: Target,
        effort: Effort = Effort(),
        boundary: Boundary | None = None,
        memo: Memo | None = None,
    ) -> "Variant":
        """Returns the variant with no rewrites. `boundary` replaces the function's own annotations."""
        return Variant(function, boundary or function.boundary(mesh), mesh, target, effort, function.graph, memo=memo)

    def frozen(self) -> "Variant":
        """Returns the same variant, with no further rewrites allowed."""
        return replace(self, may_rewrite=False, _children={})

    def in_one_batch(self) -> "Variant":
        """Returns the same variant, with microbatches forbidden."""
        return replace(self, may_microbatch=False, _children={})

    def pipelined(self, pipeline: PipelineStages) -> "Variant":
        """Returns the same variant, in pipeline stages. These make their own microbatches."""
        return replace(self, pipeline=pipeline, may_microbatch=False, _children={})

    def then(self, rewrite: Rewrite) -> "Variant":
        """Returns the variant that results from one more rewrite, or this one if that would spoil its pipeline."""
        if rewrite not in self._children:
            graph = run_passes(self.graph, [rewrite])
            rewrites = (*self.rewrites, rewrite)
            self._children[rewrite] = replace(self, graph=graph, rewrites=rewrites, parent=self, _children={})
            if self.pipeline and self._children[rewrite].objection:
                self._children[rewrite] = self
        return self._children[rewrite]

    @cached_property
    def objection(self) -> PassDoesNotApply | None:
        """The reason why `pipeline` does not apply to `graph`, if there is one."""
        try:
            _ = self.problem
        except PassDoesNotApply as error:
            return error
        return None

    @property
    def earlier_graphs(self) -> tuple[Region, ...]:
        """The graph that each of `rewrites` was applied to."""
        return (*self.parent.earlier_graphs, self.parent.graph) if self.parent else ()

    @cached_property
    def problem(self) -> Problem:
        """The planning problem for this variant's graph, once its reshard points are added."""
        graph = run_passes(self.graph, [*self._last, AddReshardPoints()])
        stages = next((each.stages for each in (*self.rewrites, *self._last) if isinstance(each, PipelineStages)), 1)
        return Problem(graph, self.boundary, self.mesh, self.target.stage_sub_axes(self.mesh, stages))

    @property
    def _last(self) -> tuple[Rewrite, ...]:
        return (self.pipeline,) if self.pipeline else ()

    @cached_property
    def least_bytes(self) -> float:
        """The estimated peak memory if every array were split evenly over the whole mesh. No plan needs less."""
        snapshot_bytes = sum(leaf.type.bytes for leaf in snapshot_of(self.problem, self.target))
        peak_bytes = liveness_of(self.problem).profile(lambda value: value.type.bytes).max()
        return float(peak_bytes + snapshot_bytes) / self.mesh.size

    @cached_property
    def work_s(self) -> float:
        """The time that the arithmetic would take if it were split evenly over the whole mesh."""
        return sum(node.trips * self.target.seconds(node.rule.work) for node in self.problem.nodes) / self.mesh.size

    @cached_property
    def solutions(self) -> MemoryBudgetSearch:
        """The search that solves the problem for any memory budget."""
        logger.info("Choosing shardings for %s operations", f"{len(self.problem.nodes):,}")
        return MemoryBudgetSearch(Solver(self.problem, self.target, self.memo), self.effort)

    def fits(self, budget_bytes: float) -> bool:
        """Returns whether some choice of shardings stays within the budget. It solves the problem only if it must."""
        return self.least_bytes <= budget_bytes and self.solutions.within(budget_bytes).peak_bytes <= budget_bytes

    def candidate(self, budget_bytes: float | None) -> Candidate:
        """Returns the fastest way to run this variant within a memory budget, or the smallest if none fits."""
        solution = self.solutions.within(budget_bytes)
        return Candidate(
            self.function,
            (*self.rewrites, *self._last),
            self.problem,
            self.solutions.solver.strategies(solution.choice),
            self.target,
            may_rewrite=self.may_rewrite,
            earlier_graphs=(*self.earlier_graphs, self.graph) if self.pipeline else self.earlier_graphs,
            predicted_s=solution.seconds,
            estimated_bytes=solution.peak_bytes,
        )
