"""Refuses a job whose step would not be the same program at every step.

Meshcut compiles the step once. On one device, `jax.jit` traces it again whenever the signature of the state or the
batch changes (see signatures.py), and the new trace may compute something else:

    init returns   {"gain": 2}                 weakly typed, so `pixels * gain` is uint8, and wraps
    step returns   {"gain": gain + int32(0)}   int32, so from step 2 on the product is int32

Most such changes are harmless: a running loss that starts as `0.0` becomes float32, and nothing else is different.
So the step is traced for each signature that it can meet, and the job is refused only if the programs differ.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property
from typing import Any

import jax

from meshcut.errors import BadInput
from meshcut.frontend.equivalence import ValueNumbering
from meshcut.frontend.jaxprs import make_jaxpr, shape_of
from meshcut.frontend.job import Job
from meshcut.frontend.signatures import Change, describe_change, leaf_types, same_signature

MOST_SIGNATURES = 32
"""A state whose signature has not repeated after this many steps is taken to change for ever."""


class Retracer:
    """Traces `step` or `evaluate` for other signatures, and compares each trace with that for the first ones."""

    def __init__(self, job: Job, name: str, state: Any, batch: Any):
        self._job, self._name = job, name
        self._state, self._batch = state, batch

    def require_same_program(self, state: Any, batch: Any, cause: str, change: Change) -> Any:
        """Returns the shapes of the function's result. `cause` and `change` say how these arguments came about."""
        jaxpr, result = self._trace(state, batch)
        expected, expected_types = self._first
        source = expected.difference(ValueNumbering(jaxpr))
        if source is None and leaf_types(result) == expected_types:
            return result
        place = f" at {source}" if source and source.file else ""
        raise BadInput(
            f"{cause}: {change.description}.\n"
            f"jax.jit would then trace {self._name} again and compute something else{place}, but Meshcut compiles it "
            f"once.\n{change.remedy}"
        )

    def follow_state(self, state: Any, batch: Any, known: list[Any]) -> None:
        """Steps from `state` until its signature is among those `known`, and adds the new ones to that list."""
        while not any(same_signature(state, each) for each in known):
            cause, change = "step changes the state", describe_change(known[-1], state)
            if len(known) == MOST_SIGNATURES:
                raise BadInput(f"{cause} at every step: {change.description}.\n{change.remedy}")
            known.append(state)
            state, _ = self.require_same_program(state, batch, cause, change)

    @cached_property
    def _first(self) -> tuple[ValueNumbering, dict[str, Any]]:
        jaxpr, result = self._trace(self._state, self._batch)
        return ValueNumbering(jaxpr), leaf_types(result)

    def _trace(self, state: Any, batch: Any) -> tuple[Any, Any]:
        return make_jaxpr(getattr(self._job, self._name), [state, batch], self._job.mesh, self._name)


def require_one_program(job: Job, state: Any, next_state: Any, batch: Any, eval_batch: Any) -> None:
    """Raises BadInput if what the step does to the state's signature would change `step` or `evaluate`."""
    states = [state]
    Retracer(job, "step", state, batch).follow_state(next_state, batch, states)
    if job.evaluate:
        evaluate = Retracer(job, "evaluate", state, eval_batch)
        for later in states[1:]:
            evaluate.require_same_program(later, eval_batch, "step changes the state", describe_change(state, later))


def with_checked_batches(job: Job) -> Job:
    """Returns the job with batch functions that raise BadInput if a batch would change the program."""
    eval_batch = _CheckedBatches(job, "evaluate", "eval_batch") if job.evaluate else job.eval_batch
    return replace(job, batch=_CheckedBatches(job, "step", "batch"), eval_batch=eval_batch)


class _CheckedBatches:
    """A job's batch function, which compares the signature of each batch with that of batch 0.

    Batches with other leaves, shapes or dtypes pass through. Whoever copies them into buffers reports those.
    """

    def __init__(self, job: Job, consumer: str, name: str):
        self._job, self._consumer, self._name = job, consumer, name
        self._make: Callable[[int], Any] = getattr(job, name)
        self._first: list[Any] = []
        self._accepted: deque[Any] = deque(maxlen=MOST_SIGNATURES)

    def __call__(self, step: int) -> Any:
        if not self._first and step != 0:
            self(0)  # Before this step's batch is made, because a loader may reuse its buffers.
        batch = self._make(step)
        shapes = jax.tree.map(shape_of, batch)
        self._first = self._first or [shapes]
        is_known = any(same_signature(shapes, each) for each in (*self._first, *self._accepted))
        if not is_known and leaf_types(shapes) == leaf_types(self._first[0]):
            self._require_same_program(shapes, f"{self._name}({step}) differs from {self._name}(0)")
            self._accepted.append(shapes)
        return batch

    def _require_same_program(self, batch: Any, cause: str) -> None:
        job, first_batch, states = self._job, self._first[0], self._states
        retracer, change = Retracer(job, self._consumer, states[0], first_batch), describe_change(first_batch, batch)
        known = len(states)
        for state in states[:known]:
            result = retracer.require_same_program(state, batch, cause, change)
            if self._consumer == "step":  # The state may take on the batch's weak types or static fields.
                retracer.follow_state(result[0], batch, states)
        if len(states) > known:
            self._accepted.clear()
            for state in states[known:]:
                retracer.require_same_program(state, first_batch, cause, change)

    @cached_property
    def _states(self) -> list[Any]:
        """The signatures that the state is known to take."""
        job = self._job
        _, state = make_jaxpr(job.init, [jax.eval_shape(jax.random.key, 0)], job.mesh, "init")
        batch = self._first[0] if self._consumer == "step" else jax.tree.map(shape_of, job.batch(0))
        _, (next_state, _) = make_jaxpr(job.step, [state, batch], job.mesh, "step")
        states = [state]
        Retracer(job, "step", state, batch).follow_state(next_state, batch, states)
        return states
