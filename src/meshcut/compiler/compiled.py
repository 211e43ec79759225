"""The compiler's result: the bundle for workers, and the plan behind it for people."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property, partial

from meshcut.backends.emit import emit
from meshcut.backends.executable import Bundle
from meshcut.compiler.lowered import PlannedFunction
from meshcut.compiler.planning import main_name
from meshcut.planner.explanation import Explanation
from meshcut.spmd import Program
from meshcut.spmd.printer import print_program


@dataclass(frozen=True)
class Compiled:
    bundle: Bundle
    plan_file: bytes
    cap_bytes: int | None
    _lowered: Callable[[], Mapping[str, PlannedFunction]]
    """A bundle from the cache needs no program until somebody asks to see it."""

    @cached_property
    def functions(self) -> Mapping[str, PlannedFunction]:
        return self._lowered()

    @property
    def main(self) -> PlannedFunction:
        """The step, or the plain function."""
        return self.functions[main_name(self.functions)]

    @property
    def program(self) -> Program:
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

    def stablehlo(self, platform: str) -> str:
        from meshcut.backends.xla.build import lower

        built = self.bundle.functions[main_name(self.bundle.functions)]
        return str(
            lower(partial(emit, self.program), built.inputs, built.outputs, built.donated, self.bundle.mesh, platform)
        )

    def text(self) -> str:
        """The per-device program."""
        return print_program(self.program, self.bundle.target)
