"""The keyword arguments that shape a plan, which `jit`, `plan`, `check` and `train` all take.

The commands' flags are converted here too, so the same choices give the same plan from Python and from a shell.
"""

import os
from collections.abc import Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any, TypedDict

from meshcut.errors import BadInput
from meshcut.hardware.catalogue import find_target, with_workers_per_machine
from meshcut.hardware.target import ATTENTION_KERNELS, Target
from meshcut.support.plain_numbers import as_annotated
from meshcut.support.units import parse_cap

if TYPE_CHECKING:
    from meshcut.compiler import Options


class PlanOptions(TypedDict, total=False):
    """The user's choices about how a program is compiled. Each may be left out."""

    memory: int | str | None
    """The cap on each device, in bytes or as text such as "32GB". None is no cap, and the default is the job's own."""
    workers_per_machine: int | None
    """How many workers share a machine. The planner then keeps the heaviest traffic inside machines."""
    target: str | os.PathLike[str] | Target | None
    """The hardware: a name such as "h100", a JSON file or a `Target`. The default, "cpu", is typical CPU machines."""
    as_written: bool
    """Whether to forbid recomputation and every other rewrite. A step that does not fit without them is refused."""
    microbatches: int | None
    """Runs the batch as this many microbatches, with the same result. By default the search decides."""
    stages: int | None
    """Runs the layers as a pipeline of this many stages, with the same result. `microbatches` may go with it."""
    engine: str | None
    """Which backend runs the program: "native", which is the default on CPUs, or "jax"."""
    ignore_constraints: bool
    """Whether to ignore the sharding constraints and partitioning metadata in the model's code."""
    compiler_options: Mapping[str, bool | int | float | str] | None
    """Options for XLA, as `jax.jit` takes them. They need an accelerator as the target, or a `jax.sharding.Mesh`."""
    attention: str | None
    """The kernel for attention on GPUs: "auto", which is the default, "cudnn", "exact" or "loop"."""
    replay: bytes | None
    """The contents of a file that `Plan.save` wrote. That plan is then used, and there is no search."""


def compiler_options(given: PlanOptions) -> "Options":
    """Converts the user's choices to the compiler's options."""
    from meshcut.compiler import Options

    return Options(engine=engine_of(given), **option_fields(given))


def engine_of(given: PlanOptions) -> str:
    """Returns the name of the engine that the user chose."""
    engine, accelerator = given.get("engine"), _target(given).accelerator
    if accelerator and engine not in (None, "jax"):
        raise BadInput(f'The engine "{engine}" cannot run on {accelerator.name}. Leave out --engine, or choose jax.')
    return engine or ("jax" if accelerator else "native")


def option_fields(given: PlanOptions) -> dict[str, Any]:
    """Returns the compiler's options other than the engine, as a dict.

    `train` needs them in this form, because it starts its other processes before it imports the compiler.
    """
    if unknown := sorted(given.keys() - PlanOptions.__annotations__.keys()):
        raise BadInput(f"There is no option `{unknown[0]}`. Choose among: {', '.join(PlanOptions.__annotations__)}.")
    return {
        "memory": parse_cap(given.get("memory", "job")),
        "target": _target(given),
        "as_written": _plain(given, "as_written"),
        "microbatches": _plain(given, "microbatches"),
        "stages": _plain(given, "stages"),
        "ignore_constraints": _plain(given, "ignore_constraints"),
        "xla_options": tuple(sorted((given.get("compiler_options") or {}).items())),
        "replay": given.get("replay"),
    }


def _plain(given: PlanOptions, name: str) -> Any:
    return as_annotated(name, given.get(name), PlanOptions.__annotations__[name])


def _target(given: PlanOptions) -> Target:
    named, per_machine = given.get("target"), _plain(given, "workers_per_machine")
    target = None if named is None or named == "cpu" else find_target(named)
    target = (target or Target()) if per_machine is None else with_workers_per_machine(target, per_machine)
    attention = given.get("attention")
    if attention not in (None, *ATTENTION_KERNELS):
        raise BadInput(f'There is no attention "{attention}". Choose one of: {", ".join(ATTENTION_KERNELS)}.')
    if attention not in (None, "auto") and target.platform != "cuda":
        raise BadInput(
            f"--attention {attention} chooses a kernel for GPUs. Leave it out, or add a --target such as h100."
        )
    return replace(target, attention=attention) if attention else target
