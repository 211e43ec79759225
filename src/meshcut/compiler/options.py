"""Defines the compiler's options."""

from dataclasses import dataclass
from typing import Literal

from meshcut.hardware.target import Target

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
    # "jax" runs the lowering that accelerators use, and gains no speed on CPUs. It is off there because its step took
    # 1.07 to 9.7 times as long, and a recovery 8 times. Turn it on to try that path without GPUs
    # (journal/jax-engine.md).
    engine: str = "native"
    """The engine for CPUs. Accelerators always use "jax"."""
    numerics: dict[str, str] | None = None
    """The instruction set and kernels to compile for. None takes the best that this machine has."""
    # It saves the whole search, and pins a plan that has been reviewed. It is off because a plan suits only the step
    # that it was made for. Give it to plan once and train elsewhere (journal/switches.md).
    replay: bytes | None = None
    """An earlier `Compiled.plan_file` to use in place of a search. It brings its own target."""
    # It frees the planner from constraints that were written for another mesh. Patching them out once took MaxText 8B
    # from 235 GB a device to 27.8; the flag's own gain was not measured. It is off because a constraint is the user's
    # order. Turn it on if a library's constraints cause a refusal or heavy traffic (journal/library-code.md).
    ignore_constraints: bool = False
    """Whether to drop the sharding constraints in the code, so that only the annotations of arguments bind the plan."""
    cache: bool = True
    # It keeps the order of the arithmetic, and skips the search for rewrites; the time that saves was not measured. It
    # is off because many steps fit only with rewrites. Turn it on to compare with a step that was tuned by hand, or to
    # rule out a rewrite as the cause of a difference (journal/one-search.md).
    as_written: bool = False
    """Whether to forbid every rewrite, such as recomputation. A step that does not fit without them is then refused."""
    # Forcing 1 cut the traffic of the 18B decoder without checkpoints from 564 to 121 GB a device. It is off because
    # the search minimises the predicted time. Set it if the links are slower than the target says (journal/plans.md).
    microbatches: int | None = None
    """The number of microbatches to force. None leaves it to the search."""
    # With 16 stages, 512 CPU workers stepped 1.54 times as fast, and 2.54 times on links of 100 MB/s. It is off because
    # the search takes stages by itself where they pay. Set it to compare other numbers of them (journal/stages.md).
    stages: int | None = None
    """The number of pipeline stages, which then take `microbatches` as theirs. 1 forbids a pipeline."""
    # They tune XLA for one cluster. There are none by default because an option can move
    # memory either way, and change the bits. Give those that you have timed on your GPUs (journal/accelerators.md).
    xla_options: tuple[tuple[str, bool | int | float | str], ...] = ()
    """The user's own options for an accelerator's compiler, by name."""
    loaded: tuple[str, ...] = ()
    """The leaves that start from files of weights. What `init` derives from those is then compiled as `derive`."""
    saved: tuple[str, ...] = ()
    """Intermediate values of the step that become further leaves of the state (see frontend/saving.py)."""

    def cap_bytes(self, jobs_own: int | None = None) -> int | None:
        """Returns the memory cap that applies, given the job's own. It never exceeds what an accelerator has."""
        cap_bytes = jobs_own if self.memory == "job" else self.memory
        if accelerator := self.target.accelerator:
            return accelerator.usable_bytes if cap_bytes is None else min(cap_bytes, accelerator.usable_bytes)
        return cap_bytes
