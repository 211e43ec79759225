"""Defines the compiler's result."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from meshcut.backends.executable import BOUNDS, Bundle
from meshcut.compiler.planned_function import PlannedFunction, main_name
from meshcut.planner.explain.explanation import Explanation
from meshcut.spmd import Program
from meshcut.spmd.printer import print_program


@dataclass(frozen=True)
class Compiled:
    """A compiled job or function: the bundle that workers run, and the plan behind it for people to inspect."""

    bundle: Bundle
    plan_file: bytes
    """The encoded PlanFile, from which the same bundle can be built again."""
    cap_bytes: int | None
    _planned: Callable[[], Mapping[str, PlannedFunction]]
    """Returns the planned functions. A cached bundle needs them only if somebody asks to see them."""
    _result_shapes: Mapping[str, Any] | None = None
    later: Mapping[int, "Compiled"] = field(default_factory=dict)
    """The plans for a job's `shape_changes`, by the number of their first batch."""
    trained_bytes: int = 0
    """The size of the state's leaves that depend on the batch, if the job was compiled to run. Others may be frozen."""

    def worst(self, figure: str) -> int:
        """Returns the largest value that one of a bundle's figures has for any of the job's shapes."""
        return max(int(getattr(each.bundle, figure)) for each in (self, *self.later.values()))

    @property
    def figures(self) -> dict[str, object]:
        """The fields that `--json` prints. The bounds are the worst of all shapes, which are listed too."""
        shapes = [{"step": number, **each.bundle.figures} for number, each in {0: self, **self.later}.items()]
        return (
            self.bundle.figures
            | {name: self.worst(name) for name in BOUNDS}
            | ({"shapes": shapes} if self.later else {})
        )

    @cached_property
    def functions(self) -> Mapping[str, PlannedFunction]:
        return self._planned()

    @property
    def result_shapes(self) -> Mapping[str, Any]:
        """What each function returns, as a pytree of `ShapeDtypeStruct`s."""
        return self._result_shapes or {name: each.function.result_shapes for name, each in self.functions.items()}

    @property
    def main(self) -> PlannedFunction:
        """The planned step, or the planned plain function."""
        return self.functions[main_name(self.functions)]

    @property
    def program(self) -> Program:
        """The main function's per-device program."""
        return self.main.program

    @cached_property
    def explanation(self) -> Explanation:
        return Explanation(self.main.problem, self.main.target, self.main.strategies, self.cap_bytes)

    @property
    def peak_bytes(self) -> int:
        return self.bundle.peak_bytes

    @property
    def sent_bytes(self) -> int:
        return self.bundle.sent_bytes

    @property
    def collectives(self) -> int:
        return self.bundle.collectives

    def stablehlo(self, platform: str | None = None) -> str:
        """Returns the main function as a StableHLO module with standard collectives. See `Plan.stablehlo`."""
        from meshcut.backends.jax.build import export

        target, functions = self.bundle.target, self.bundle.functions
        if target.accelerator and platform in (None, target.platform):
            return functions[main_name(functions)].code.decode()
        return str(export(self.main.device_function, platform or "tpu"))

    def text(self) -> str:
        """Returns the main function's per-device program as text."""
        return print_program(self.program, self.bundle.target)
