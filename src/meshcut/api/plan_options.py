"""The keyword arguments that shape a plan, which `jit`, `plan`, `check` and `train` all take.

The commands' flags are converted here too, so the same choices give the same plan from Python and from a shell.
"""

from dataclasses import replace
from typing import TYPE_CHECKING, Any, TypedDict

from meshcut.errors import BadInput
from meshcut.target import Target
from meshcut.units import parse_cap

if TYPE_CHECKING:
    from meshcut.compiler import Options


class PlanOptions(TypedDict, total=False):
    """The user's choices about how a program is compiled. Each may be left out."""

    memory: int | str | None
    """The cap on each device, in bytes or as text such as "32GB". None is no cap, and the default is the job's own."""
    workers_per_machine: int | None
    """How many workers share a machine. The planner then keeps the heaviest traffic inside machines."""
    target: Target | None
    """The hardware that the plan is priced for. By default it has typical figures for CPU machines."""
    as_written: bool
    """Whether to forbid recomputation and every other rewrite. A step that does not fit without them is refused."""
    microbatches: int | None
    """Runs the batch as this many microbatches, with the same result. By default they are a last resort for memory."""
    engine: str
    """Which backend runs the program: "native", which is the default, or "jax"."""
    ignore_constraints: bool
    """Whether to ignore the sharding constraints and partitioning metadata in the model's code."""
    replay: bytes | None
    """The contents of a file that `Plan.save` wrote. That plan is then used, and there is no search."""


def compiler_options(given: PlanOptions) -> "Options":
    """Converts the user's choices to the compiler's options."""
    from meshcut.compiler import Options

    return Options(engine=engine_of(given), **option_fields(given))


def engine_of(given: PlanOptions) -> str:
    """Returns the name of the engine that the user chose."""
    return given.get("engine", "native")


def option_fields(given: PlanOptions) -> dict[str, Any]:
    """Returns the compiler's options other than the engine, as a dict.

    `train` needs them in this form, because it starts its other processes before it imports the compiler.
    """
    if unknown := sorted(given.keys() - PlanOptions.__annotations__.keys()):
        raise BadInput(f"There is no option `{unknown[0]}`. Choose among: {', '.join(PlanOptions.__annotations__)}.")
    return {
        "memory": parse_cap(given.get("memory", "job")),
        "target": _target(given),
        "as_written": given.get("as_written", False),
        "microbatches": given.get("microbatches"),
        "ignore_constraints": given.get("ignore_constraints", False),
        "replay": given.get("replay"),
    }


def _target(given: PlanOptions) -> Target:
    target, per_machine = given.get("target"), given.get("workers_per_machine")
    if per_machine is None:
        return target or Target()
    if per_machine < 1:
        raise BadInput(f"--workers-per-machine is {per_machine}. It must be at least 1.")
    return Target.for_machines(per_machine) if target is None else replace(target, devices_per_machine=per_machine)
