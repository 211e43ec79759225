"""Refuses a job whose step would not be the same program at every step.

Meshcut compiles the step once. On one device, `jax.jit` traces it again whenever the signature of the state or the
batch changes (see signatures.py), and the new trace may compute something else:

    init returns   {"gain": 2}                 weakly typed, so `pixels * gain` is uint8, and wraps
    step returns   {"gain": gain + int32(0)}   int32, so from step 2 on the product is int32

Most such changes are harmless: a running loss that starts as `0.0` becomes float32, and nothing else is different.
So the step is traced for each signature that it can meet, and the job is refused only if the programs differ.
"""

import bisect
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any

import jax

from meshcut.backends.executable import SET_PREFIX
from meshcut.data.reading import Through
from meshcut.errors import BadInput
from meshcut.frontend.jax.equivalence import ValueNumbering
from meshcut.frontend.jax.jaxprs import Trace, make_jaxpr, shape_of
from meshcut.frontend.jax.signatures import Change, describe_change, leaf_types, same_signature, with_shapes
from meshcut.job.definition import Job, named_leaves
from meshcut.job.evaluation import Evaluation, Pass

MOST_SIGNATURES = 32
"""A state whose signature has not repeated after this many steps is taken to change for ever."""


class Retracer:
    """Traces `step` or `evaluate` for other signatures, and compares each trace with the one that is compiled."""

    def __init__(self, job: Job, compiled: Trace):
        self._job, self._compiled = job, compiled

    def require_same_program(self, state: Any, batch: Any, cause: str, change: Change) -> Any:
        """Raises BadInput if these arguments give another program, and otherwise returns the shapes of the result.

        `cause` and `change` say how the arguments came to differ, for the message.
        """
        name = self._compiled.name
        trace = _trace(self._job, name, state, batch)
        source = self._numbering.difference(ValueNumbering(trace.jaxpr))
        if source is None and leaf_types(trace.result) == leaf_types(self._compiled.result):
            return trace.result
        place = f" at {source}" if source and source.file else ""
        raise BadInput(
            f"{cause}: {change.description}.\n"
            f"jax.jit would then trace {name} again and compute something else{place}, but Meshcut compiles it once.\n"
            f"{change.remedy}"
        )

    def follow_state(self, state: Any, batch: Any, known: list[Any]) -> None:
        """Traces step after step from `state`, until its signature is among those `known`. New ones join that list."""
        while not any(same_signature(state, each) for each in known):
            cause, change = "step changes the state", describe_change(known[-1], state)
            if len(known) == MOST_SIGNATURES:
                raise BadInput(f"{cause} at every step: {change.description}.\n{change.remedy}")
            known.append(state)
            state, _ = self.require_same_program(state, batch, cause, change)

    @cached_property
    def _numbering(self) -> ValueNumbering:
        return ValueNumbering(self._compiled.jaxpr)


def require_one_program(job: Job, step: Trace, evaluations: Sequence[Trace] = ()) -> list[Any]:
    """Raises BadInput if what the step does to the state's signature would change `step` or `evaluate`.

    The traces are for the initial state and batch 0. Returns every signature that the state takes, the initial first.
    """
    initial, batch = step.arguments
    states = [initial]
    Retracer(job, step).follow_state(step.result[0], batch, states)
    for evaluate in evaluations:
        require_same_for_each_state(job, evaluate, states)
    return states


def require_same_for_each_state(job: Job, evaluate: Trace, states: Sequence[Any]) -> None:
    """Raises BadInput unless an evaluation of the first of these states is the same program for the others."""
    retracer, batch = Retracer(job, evaluate), evaluate.arguments[1]
    for state in states[1:]:
        retracer.require_same_program(state, batch, "step changes the state", describe_change(states[0], state))


def with_checked_batches(job: Job) -> Job:
    """Returns the job with batch functions that raise BadInput if a batch would change the program."""
    eval_batch = CheckedBatches(job, "evaluate", "eval_batch") if job.evaluate else job.eval_batch
    firsts = (0, *job.shape_changes)
    checked = [CheckedBatches(job, "step", "batch", first) for first in firsts]
    batch = Through(job.batch, lambda step: checked[bisect.bisect_right(firsts, step) - 1](step))
    sets = {name: _CheckedSet(each.evaluate, None, of=(job, name)) for name, each in job.evaluations.items()}
    return replace(job, batch=batch, eval_batch=eval_batch, evaluations=sets)


@dataclass(frozen=True, eq=False)
class _CheckedSet(Evaluation):
    """One of a job's evaluations, whose batches are compared with its first."""

    of: tuple[Job, str] = field(kw_only=True)

    def _whole_pass(self) -> Pass:
        job, name = self.of
        checked = CheckedBatches(job, SET_PREFIX + name, f"{name}'s batch")
        return job.evaluations[name].batches._replace(batch=checked)


class CheckedBatches:
    """A job's batch function, which compares the signature of each batch with that of batch 0.

    If the job declares `batch_shapes`, the step was compiled for those, so they take the place of batch 0.
    After a change of shapes, the batch `first` does.
    `name` is the batch function's name in the job, and `consumer` that of the function which takes its batches.
    A batch of other shapes is compared with the first one's types in those shapes, for which it will be compiled.
    Batches with other leaves or dtypes pass through. Whoever copies them into buffers reports those.
    """

    def __init__(self, job: Job, consumer: str, name: str, first: int = 0):
        self._job, self._consumer, self._name, self._number = job, consumer, name, first
        of_set = partial(job.batch_of_set, consumer.removeprefix(SET_PREFIX))
        self._make: Callable[[int], Any] = of_set if consumer.startswith(SET_PREFIX) else getattr(job, name)
        declared = job.batch_shapes if name == "batch" and not first else None
        self._has_first, self._first = declared is not None, jax.tree.map(shape_of, declared)
        self._accepted: deque[Any] = deque(maxlen=MOST_SIGNATURES)
        self._reshaped: dict[tuple[tuple[int, ...], ...], CheckedBatches] = {}

    def __call__(self, step: int) -> Any:
        if not self._has_first and step != self._number:
            self(self._number)  # It comes first, because a loader may reuse its buffers.
        batch = self._make(step)
        if not self._has_first:
            self._has_first, self._first = True, jax.tree.map(shape_of, batch)
        return self.check(batch, f"{self._name}({step})")

    def check(self, batch: Any, label: str) -> Any:
        """Returns a batch from anywhere, after comparing it with the first. Errors call it `label`."""
        shapes = jax.tree.map(shape_of, batch)
        if (for_these_shapes := self._for_shapes_of(shapes)) is not self:
            return for_these_shapes.check(batch, label)
        is_known = any(same_signature(shapes, each) for each in (self._first, *self._accepted))
        if not is_known and leaf_types(shapes) == leaf_types(self._first):
            if list(leaf_types(shapes)) != list(leaf_types(self._first)):  # Traces are compared by position.
                raise BadInput(
                    f"{label} has the leaves of {self._name}({self._number}) in another order. "
                    "Keep one order, or use a plain dict, whose keys JAX sorts."
                )
            self._require_same_program(shapes, f"{label} differs from {self._name}({self._number})")
            self._accepted.append(shapes)
        return batch

    def _for_shapes_of(self, batch: Any) -> "CheckedBatches":
        own, given = named_leaves(self._first), named_leaves(batch)
        if own.keys() != given.keys() or any(given[name].ndim != leaf.ndim for name, leaf in own.items()):
            return self
        sizes = tuple(given[name].shape for name in own)
        if sizes == tuple(leaf.shape for leaf in own.values()):
            return self
        if sizes not in self._reshaped:
            other = self._reshaped[sizes] = CheckedBatches(self._job, self._consumer, self._name, self._number)
            other._has_first, other._first = True, with_shapes(self._first, sizes)
        return self._reshaped[sizes]

    def _require_same_program(self, batch: Any, cause: str) -> None:
        """Tries a new signature of the batch with every signature that the state is known to take."""
        retracer, states, change = self._retracer, self._states, describe_change(self._first, batch)
        known = len(states)
        for state in states[:known]:
            result = retracer.require_same_program(state, batch, cause, change)
            if self._consumer == "step":  # The state may take on the batch's weak types or static fields.
                retracer.follow_state(result[0], batch, states)
        if len(states) > known:  # Earlier batches were not tried with these new states.
            self._accepted.clear()
            for state in states[known:]:
                retracer.require_same_program(state, self._first, cause, change)

    @cached_property
    def _retracer(self) -> Retracer:
        return Retracer(self._job, _trace(self._job, self._consumer, self._states[0], self._first))

    @cached_property
    def _states(self) -> list[Any]:
        """The signatures that the state is known to take, the initial one first."""
        job = self._job
        state = make_jaxpr(job.init, [jax.eval_shape(jax.random.key, 0)], job.mesh, "init").result
        batch = self._first if self._consumer == "step" else jax.tree.map(shape_of, job.batch(0))
        return require_one_program(job, _trace(job, "step", state, batch))


def _trace(job: Job, name: str, state: Any, batch: Any) -> Trace:
    return make_jaxpr(job.function(name), [state, batch], job.mesh, name)
