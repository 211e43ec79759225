"""Compiles a job once for each shape that its batches take after the first."""

from collections.abc import Callable

from meshcut.backends.executable import SAVED_PREFIX
from meshcut.compiler.compiled import Compiled
from meshcut.errors import BadInput, MeshcutError
from meshcut.job import Job, as_target


def compile_later_shapes(job: Job, first: Compiled, compile_one: Callable[[int, Job], Compiled]) -> dict[int, Compiled]:
    """Returns a plan for each of the job's `shape_changes`. A refusal says which shapes it is about."""
    plans = {}
    for number in job.shape_changes:
        try:
            with as_target(first.bundle.target.accelerator):
                shaped = job.with_shapes_of(number)
            plans[number] = compile_one(number, shaped)
            _require_same_state(first, plans[number])
        except MeshcutError as error:
            error.args = (f"With the shapes of batch({number}): {error}",)
            raise
    return plans


def _require_same_state(first: Compiled, later: Compiled) -> None:
    before, after = ({(leaf.name, leaf.shape, leaf.dtype) for leaf in each.bundle.state} for each in (first, later))
    if changed := sorted(leaf for leaf in before ^ after if not leaf[0].startswith(SAVED_PREFIX)):
        raise BadInput(f'the state\'s leaf "{changed[0][0]}" would change. The state must not depend on the shapes.')
