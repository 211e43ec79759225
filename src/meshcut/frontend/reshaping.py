"""Traces a job's step or evaluation again, for a batch that has other shapes than its first."""

import contextlib
from functools import cached_property
from typing import Any

import jax

from meshcut.backends.additions import is_first_step, shapes_in
from meshcut.backends.executable import SET_PREFIX, own_name
from meshcut.data.placing import for_shapes
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.jax.jaxprs import make_jaxpr, shape_of
from meshcut.frontend.jax.retracing import require_one_program, require_same_for_each_state
from meshcut.frontend.jax.signatures import same_signature, with_shapes
from meshcut.frontend.trace import Importer, batch_shapes, simplified
from meshcut.job import Job
from meshcut.job.saved_leaves import after_first_step


class Reshaper:
    """Knows the types of a job's state and of its first batches, from which those of any other batch follow."""

    def __init__(self, job: Job, ignore_constraints: bool, platform: str) -> None:
        self.job, self._ignore_constraints, self._platform = job, ignore_constraints, platform
        self._firsts: dict[str, Any] = {}

    def for_job(self, job: Job) -> "Reshaper":
        """Returns one with the same options for another job."""
        return Reshaper(job, self._ignore_constraints, self._platform)

    def trace(self, name: str) -> TracedFunction:
        """Returns one of the job's functions for other shapes, given the name of the addition."""
        job, function, state = self.job, own_name(name), self._importer.state
        batch = with_shapes(self._first_batch(function), shapes_in(name))
        if function == "step":
            with contextlib.nullcontext() if is_first_step(name) else after_first_step():
                trace = make_jaxpr(job.step, [state, batch], job.mesh, function)
                require_one_program(job, trace)
            return simplified(self._importer.step(trace))
        trace = make_jaxpr(job.function(function), [state, batch], job.mesh, function)
        require_same_for_each_state(job, trace, self.states[0])
        return simplified(self._importer.evaluation(trace))

    def note_results(self, of_init: Any, of_step: Any) -> None:
        """Takes the types that `init` and the first step give the state, which saves tracing the step for them."""
        self._first_states = [of_init, of_step]

    @cached_property
    def states(self) -> tuple[list[Any], int]:
        """The signatures that the state takes from step 0 on, and the position of the one that follows the last.

        A step may change a leaf's weak type or a static field, and a function must see what it would on one device.
        """
        *states, state = self._first_states
        while not (known := [at for at, each in enumerate(states) if same_signature(each, state)]):
            states.append(state)
            state = self._after_a_step(state)
        return states, known[0]

    @cached_property
    def _first_states(self) -> list[Any]:
        return [self._importer.state, self._after_a_step(self._importer.state)]

    def _after_a_step(self, state: Any) -> Any:
        return make_jaxpr(self.job.step, [state, self._first_batch("step")], self.job.mesh, "step").result[0]

    @cached_property
    def _importer(self) -> Importer:
        return Importer(self.job, self._ignore_constraints, self._platform)

    def _first_batch(self, function: str) -> Any:
        if function not in self._firsts:
            job = self.job
            with for_shapes():
                if function == "step" and job.batch_shapes is not None:
                    self._firsts[function] = jax.tree.map(shape_of, job.batch_shapes)
                elif function.startswith(SET_PREFIX):
                    name = function.removeprefix(SET_PREFIX)
                    self._firsts[function] = batch_shapes(job.evaluations[name].batches.batch, f"{name}'s batch")
                else:
                    name = "batch" if function == "step" else "eval_batch"
                    self._firsts[function] = batch_shapes(getattr(job, name), name)
        return self._firsts[function]
