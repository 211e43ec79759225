"""Defines the compiler's options."""

from dataclasses import dataclass
from typing import Literal

from meshcut.target import Target

ROUND_NUMBERS = (*range(10, 16), *range(16, 32, 2), 32, 36, 40, 44, 48, 50, 55, 60, 64, 70, 75, 80, 88, 95)
"""The leading digits of the caps that a search starts from. They are 4% to 13% apart, and include the usual caps."""


def round_down(cap_bytes: int) -> int:
    """Returns the largest of the `ROUND_NUMBERS`, times a power of ten, that is within a cap."""
    unit = 10 ** max(len(str(cap_bytes)) - 2, 0)
    return max((each * unit for each in ROUND_NUMBERS if each * unit <= cap_bytes), default=cap_bytes)


@dataclass(frozen=True)
class Options:
    """Everything besides the job and the mesh that decides what is compiled."""

    memory: int | Literal["job"] | None = "job"
    """The cap on each device's memory, in bytes. "job" takes the job's own, and None means no cap."""
    target: Target = Target()
    engine: str = "native"
    """The engine for CPUs. Accelerators always use "jax"."""
    numerics: dict[str, str] | None = None
    """The instruction set and kernels to compile for. None takes the best that this machine has."""
    replay: bytes | None = None
    """An earlier `Compiled.plan_file` to use in place of a search. It brings its own target."""
    ignore_constraints: bool = False
    """Whether to drop the sharding constraints in the code, so that only the annotations of arguments bind the plan."""
    cache: bool = True
    as_written: bool = False
    """Whether to forbid every rewrite, such as recomputation. A step that does not fit without them is then refused."""
    microbatches: int | None = None
    """The number of microbatches to force. None leaves it to the search."""
    stages: int | None = None
    """The number of pipeline stages, which then take `microbatches` as theirs. 1 forbids a pipeline."""
    xla_options: tuple[tuple[str, bool | int | float | str], ...] = ()
    """The user's own options for an accelerator's compiler, by name."""
    loaded: tuple[str, ...] = ()
    """The leaves that start from files of weights. What `init` derives from those is then compiled as `derive`."""

    def cap_bytes(self, jobs_own: int | None = None) -> int | None:
        """Returns the memory cap that applies, given the job's own. It never exceeds what an accelerator has."""
        cap_bytes = jobs_own if self.memory == "job" else self.memory
        if accelerator := self.target.accelerator:
            return accelerator.usable_bytes if cap_bytes is None else min(cap_bytes, accelerator.usable_bytes)
        return cap_bytes
