"""A function with all the compiler's choices made: first as a candidate, and then lowered to a per-device program."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, fields
from functools import cached_property, partial

from meshcut.backends.emit import emit
from meshcut.backends.executable import Leaf
from meshcut.backends.interface import DeviceFunction
from meshcut.frontend.function import AnnotatedLeaf, TracedFunction
from meshcut.hardware.target import Target
from meshcut.ir import Region
from meshcut.ir.keys import stored_sharding, stored_type
from meshcut.passes import Microbatch, Rewrite
from meshcut.planner import Problem
from meshcut.rules import Strategy
from meshcut.sharding import Sharding
from meshcut.spmd import Array, Program
from meshcut.spmd.lowering import lower
from meshcut.spmd.program import program_hash
from meshcut.spmd.timeline import Timeline, simulate


@dataclass(frozen=True)
class Candidate:
    """One way to run a function: the rewrites of its graph, and a strategy for each node of the result."""

    function: TracedFunction
    rewrites: tuple[Rewrite, ...]
    problem: Problem
    strategies: list[Strategy]
    target: Target
    overlaps: bool = False
    """Whether transfers between machines are to be overlapped with arithmetic."""
    predicted_s: float = 0.0
    """The solver's sum of costs for one call. It steers the search, until the program exists and has a timeline."""
    estimated_bytes: float = 0.0
    """The planner's estimate of the peak memory. It is not a bound."""
    optimality_gap: float = 1.0
    """The most of `predicted_s` that other shardings of the same graph could save, within the same memory budget."""
    may_rewrite: bool = True
    """Whether the user allows rewrites. The auxiliary functions follow the main one in this."""
    earlier_graphs: tuple[Region, ...] = ()
    """The graph that each rewrite was applied to."""
    is_frugal: bool = False
    """Whether a pipeline fills its bubbles only in part. The search sets it after a near miss (journal/bubbles.md)."""
    staggers: bool = True
    """Whether the transfers around a pipeline go stage by stage. A stored plan that does not say so has none."""

    def lower(self) -> "PlannedFunction":
        """Partitions the function into its per-device program."""
        return self._lowered

    @property
    def microbatches(self) -> int:
        """The value of --microbatches that allows these rewrites, or else 1."""
        return next((each.count for each in self.rewrites if isinstance(each, Microbatch) and each.is_batch), 1)

    @property
    def is_lowered(self) -> bool:
        return "_lowered" in vars(self)

    @cached_property
    def _lowered(self) -> "PlannedFunction":
        choices = {field.name: getattr(self, field.name) for field in fields(Candidate)}
        sharded = self.problem.sharded(self.strategies, self.target)
        program = lower(sharded, self.overlaps, self.is_frugal, self.staggers)
        return PlannedFunction(**choices, program=program)

    def describe_rewrites(self) -> list[str]:
        """Says what each rewrite does, for the user."""
        return [rewrite.describe(graph) for rewrite, graph in zip(self.rewrites, self.earlier_graphs, strict=True)]


@dataclass(frozen=True, kw_only=True)
class PlannedFunction(Candidate):
    """A candidate together with its verified per-device program."""

    program: Program

    @cached_property
    def timeline(self) -> Timeline:
        """One simulated call. Its length is the predicted time that is reported."""
        return simulate(self.program, self.target)

    @cached_property
    def hash(self) -> str:
        return program_hash(self.program)

    @property
    def state_shardings(self) -> list[Sharding]:
        """The sharding of each leaf of the state that the function carries from call to call."""
        return [param.sharding for param in self.program.main.params[: self.function.carried]]

    @property
    def device_function(self) -> DeviceFunction:
        """The program in the form in which a backend builds it."""
        function, main = self.function, self.program.main
        inputs, outputs = _leaves(function.inputs, main.params), _leaves(function.outputs, main.results)
        trace = partial(emit, self.program)
        ends = tuple(inputs), tuple(outputs)
        return DeviceFunction(trace, *ends, function.carried, self.problem.mesh, self.target, function.settings)


def defines_run(name: str) -> bool:
    """Returns whether a function is part of a run's identity. A resume may have another `evaluate` or `derive`."""
    return name in ("init", "step", "call")


def main_name(functions: Mapping[str, object]) -> str:
    """Returns the name of the function that the plan is chosen for: a job's step, or a plain function."""
    return "step" if "step" in functions else "call"


def _leaves(annotated: Sequence[AnnotatedLeaf], arrays: Sequence[Array]) -> list[Leaf]:
    return [
        Leaf(
            each.name,
            stored_type(each.type).shape,
            stored_type(each.type).dtype.name,
            stored_sharding(array.sharding, each.type),
        )
        for each, array in zip(annotated, arrays, strict=True)
    ]
