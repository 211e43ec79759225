"""One function with its strategies chosen, on its way to an executable."""

from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property, partial

from meshcut.backends.emit import emit
from meshcut.backends.executable import Executable, Leaf
from meshcut.backends.interface import Engine, Numerics
from meshcut.frontend.trace import Annotated, Function
from meshcut.ir.keys import stored_sharding, stored_type
from meshcut.planner import Problem
from meshcut.rules import Strategy
from meshcut.sharding import Sharding
from meshcut.spmd import Array, Program, partition
from meshcut.spmd.bucketing import schedule
from meshcut.spmd.overlap import overlap
from meshcut.spmd.printer import program_hash
from meshcut.spmd.verifier import verify
from meshcut.target import Target


@dataclass(frozen=True)
class PlannedFunction:
    function: Function
    problem: Problem
    strategies: list[Strategy]
    target: Target
    kept_bytes: int = 0
    """Of products that the program would recompute and the plan keeps instead, over all devices."""
    predicted_s: float = 0.0
    """The planner's figure, which knows nothing of overlap."""
    overlaps: bool = False

    @cached_property
    def hash(self) -> str:
        return program_hash(self.program)

    @property
    def program(self) -> Program:
        return self._scheduled[0]

    @property
    def overlapped_s(self) -> float:
        return self._scheduled[1]

    @cached_property
    def _scheduled(self) -> tuple[Program, float]:
        program, saved_s = partition(self.problem.plan(self.strategies, self.target)), 0.0
        if self.overlaps:
            verify(program)
            saved_s = overlap(program, self.target)
        schedule(program)
        verify(program, whole_routes=not self.overlaps)
        return program, saved_s

    @property
    def state_shardings(self) -> list[Sharding]:
        return [param.sharding for param in self.program.main.params[: self.function.carried]]

    def start_build(self, engine: Engine, numerics: Numerics) -> Future[Executable]:
        function, main = self.function, self.program.main
        inputs, outputs = _leaves(function.inputs, main.params), _leaves(function.outputs, main.results)
        trace = partial(emit, self.program)
        return engine.start_build(trace, inputs, outputs, function.carried, self.problem.mesh, self.target, numerics)


def _leaves(annotated: Sequence[Annotated], arrays: Sequence[Array]) -> list[Leaf]:
    return [
        Leaf(
            each.name,
            stored_type(each.type).shape,
            stored_type(each.type).dtype.name,
            stored_sharding(array.sharding, each.type),
        )
        for each, array in zip(annotated, arrays, strict=True)
    ]
