"""Runs a job on one device, and makes each of the same calls on the mesh.

The reference is the loop that defines what a job means:

    state = jax.jit(init)(job.first_key(seed))
    for n in range(steps):
        state, metrics = jax.jit(step)(state, batch(n))

Each call on the mesh gets the reference's inputs. Errors therefore do not pile up, and a tolerance is for one step.
"""

import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.api.checking import rounding
from meshcut.api.checking.comparison import Comparison, Expectation, default_rtol
from meshcut.api.checking.reference import Reference
from meshcut.api.checking.variants import with_float32_sums
from meshcut.backends.executable import SET_PREFIX, Leaf, is_evaluation
from meshcut.compiler import Compiled
from meshcut.data.placing import for_shapes
from meshcut.errors import BadInput, DataFault
from meshcut.frontend.jax.jaxprs import type_of
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.ir import Region
from meshcut.ir.evaluate import evaluate
from meshcut.ir.graph import is_narrow_float
from meshcut.ir.keys import from_stored, to_stored
from meshcut.job import Job, named_leaves
from meshcut.job.frontend import Apart
from meshcut.job.user_code import user_code
from meshcut.metrics.media import HISTOGRAM, IMAGE, kind_of
from meshcut.runtime.launch.initial_weights import Start
from meshcut.runtime.launch.local_pool import Chore
from meshcut.runtime.loader.additions import function_for

logger = logging.getLogger(__name__)

MeshCall = Callable[[Sequence[np.ndarray], str, Chore], list[np.ndarray]]
"""Calls the compiled function of that name on the mesh, and does a chore if it has to wait for workers.

It takes and returns whole arrays, with keys as key data.
"""

MOST_NOISE_SAMPLES = 16
"""The most runs on perturbed inputs for one call.

Some noise comes as rare jumps, such as a value that falls into the next int8 step, so one sample is not enough.
"""


class _Run(NamedTuple):
    """The arguments and the result of one call on one device."""

    arguments: Any
    result: Any


class Lockstep:
    """Makes each call of a job on one device and on the mesh, and compares the results."""

    def __init__(self, job: Job, compiled: Compiled, start: Start | None, apart: Apart | None, first: int):
        """`apart` reaches the job's original, for which the job's batch 0 has the number `first`."""
        self._apart, self._first = apart, first
        self.state: Any = None
        """The state after the last step."""
        job, bundle = with_checked_batches(job), compiled.bundle
        self._job, self._bundle, self._start, axes = job, bundle, start, list(job.mesh)
        functions = {
            name: partial(_derive, compiled.functions[name].function.graph) if name == "derive" else job.function(name)
            for name in bundle.functions
        }
        self._references = {name: Reference(each, name, axes) for name, each in functions.items()}
        # XLA adds bfloat16 up in bfloat16. That error is a bias, so changing the inputs does not reveal it.
        self._with_float32_sums = {name: Reference(with_float32_sums(f), name, axes) for name, f in functions.items()}
        self._last_step = _Run((), None)

    @property
    def has_last_step(self) -> bool:
        """Whether it has taken a step with the shapes that the job was compiled for."""
        return self._last_step.result is not None

    def compare_run(self, on_mesh: MeshCall, steps: int, seed: int, before: Any = None) -> list[Comparison]:
        """Returns a comparison for every leaf after `init`, after each step, and after each evaluation.

        The steps go on from the state `before`, if one is given.
        """
        job = self._job
        state, comparisons = self._compare(on_mesh, "init", "init", job.first_key(seed))
        if self._start:
            state, compared = self._load_weights(on_mesh, self._start, state, seed)
            kept = [each for each in comparisons if each.leaf not in self._start.replaced]
            comparisons = kept + compared or comparisons
        compare, state = partial(self._compare, on_mesh), state if before is None else before
        for step in range(steps):
            arguments = state, _batch(job.batch, step)
            result, compared = compare(f"step {step + 1}", "step", *arguments, number=self._first + step)
            state = result[0]
            if self._taker("step", arguments[1]) == "step":
                self._last_step = _Run(arguments, result)
            comparisons += compared
        if job.evaluate and job.eval_batch:
            batch = _batch(job.eval_batch, steps)
            comparisons += compare("evaluate", "evaluate", state, batch, number=steps)[1]
        for name, each in job.evaluations.items():
            for number in sorted({0, each.batches.length - 1}):
                batch, stage = _batch(each.batches.batch, number), SET_PREFIX + name + "/last" * bool(number)
                comparisons += compare(stage, SET_PREFIX + name, state, batch, number=number)[1]
        self.state = state
        return comparisons

    def _load_weights(self, on_mesh: MeshCall, start: Start, state: Any, seed: int) -> tuple[Any, list[Comparison]]:
        """Returns the state that a run starts from, and compares the leaves that follow from the weights."""

        def loaded(leaf: Leaf, made: Any) -> Any:
            if leaf.name not in start.choice.arrays:
                return made
            return from_stored(jnp.asarray(start.read_whole(leaf.name, leaf.dtype)), type_of(made))

        leaves, tree = jax.tree.flatten(state)
        state = jax.tree.unflatten(tree, map(loaded, self._bundle.state, leaves))
        if not (derive := self._bundle.functions.get("derive")):
            return state, []
        reads = [start.read_whole(each.name, each.dtype) for each in derive.inputs[len(leaves) + 1 :]]
        return self._compare(on_mesh, "init from weights", "derive", state, self._job.first_key(seed), reads)

    def compare_last_step(self, on_mesh: MeshCall, stage: str) -> list[Comparison]:
        """Repeats the last step of `compare_run` with another plan, which is a plain function named "call"."""
        got = on_mesh(_arrays(self._last_step.arguments), "call", lambda: None)
        return self._judge(got, stage, "step", self._last_step, {})

    def _compare(
        self, on_mesh: MeshCall, stage: str, function: str, *arguments: Any, number: int | None = None
    ) -> tuple[Any, list[Comparison]]:
        """Makes one call on both sides, and returns the reference's result with a comparison for each leaf.

        Given the `number` of the batch, each leaf that the job's original knows is compared with that as well.
        """
        result = cache(partial(self._references[function], *arguments))
        got = on_mesh(
            _arrays(arguments), function if number is None else self._taker(function, arguments[1], not number), result
        )
        theirs: Mapping[str, Any] = {}
        if self._job.frontend.original and self._apart and number is not None:
            theirs = self._job.frontend.original.run(function, arguments[0], number, self._apart)
        return result(), self._judge(got, stage, function, _Run(arguments, result()), theirs)

    def _taker(self, function: str, batch: Any, is_first: bool = False) -> str:
        """Returns the name of the compiled function that takes a batch."""
        try:
            arrays = dict(zip(named_leaves(batch), _arrays(batch), strict=True))
            return function_for(function, arrays, self._bundle.batch_of(function), is_first)
        except DataFault as fault:
            raise BadInput(f"A batch for `{function}` is unlike the first: {fault}") from None

    def _judge(
        self, got: list[np.ndarray], stage: str, function: str, reference: _Run, theirs: Mapping[str, Any]
    ) -> list[Comparison]:
        """Returns a comparison for each leaf of what the mesh has made of the arguments of `reference`."""
        logger.debug("Comparing %s", stage)
        arguments, result = reference
        dtypes = self._references[function].float_dtypes(*arguments)
        wanted, before = _arrays(result), self._state_before(function, arguments)
        expected = [
            Expectation(stage, name, want, default_rtol({want.dtype, *dtypes}), self._job.rtol, old)
            for name, want, old in zip(self._names(function), wanted, before, strict=True)
        ]
        # A last bit can move a value into the next bin or shade, and those leaves only report.
        leaves = [leaf for leaf, each in enumerate(expected) if kind_of(each.leaf) not in (HISTOGRAM, IMAGE)]
        expected = [expected[leaf] for leaf in leaves]
        if self._job.frontend.original:
            against = f"{stage} against {self._job.frontend.original.name}"
            leaves += [leaf for leaf, each in zip(leaves, expected, strict=True) if each.leaf in theirs]
            expected += [
                replace(each, stage=against, want=theirs[each.leaf]) for each in expected if each.leaf in theirs
            ]
        comparisons = [each.compare(got[leaf]) for each, leaf in zip(expected, leaves, strict=True)]

        # Noise is measured only for leaves that miss their tolerance, and only for as long as some still do.
        noise, samples = [0.0] * len(leaves), self._rounded_differently(function, arguments, dtypes)
        while failing := [index for index, each in enumerate(comparisons) if not each.passed]:
            if (run := next(samples, None)) is None:
                break
            logger.debug("Measured the rounding noise of %d leaves", len(failing))
            moved_before, moved = self._state_before(function, run.arguments), _arrays(run.result)
            for index in failing:
                leaf = leaves[index]
                sample = rounding.movement(wanted[leaf], moved[leaf], before[leaf], moved_before[leaf])
                noise[index] = max(noise[index], sample)
                comparisons[index] = expected[index].compare(got[leaf], noise[index])
        return comparisons

    def _rounded_differently(self, function: str, arguments: Any, dtypes: set[np.dtype]) -> Iterator[_Run]:
        """Yields runs on one device that differ from the reference's only in rounding."""
        if any(map(is_narrow_float, dtypes)):
            yield _Run(arguments, self._with_float32_sums[function](*arguments))
        if dtypes and function != "init":
            for seed in range(MOST_NOISE_SAMPLES):
                moved = rounding.perturbed(arguments, rounding.perturbation_for(dtypes), seed)
                yield _Run(moved, self._references[function](*moved))

    def _names(self, function: str) -> list[str]:
        outputs = self._bundle.results_of(function)
        in_state = 0 if is_evaluation(function) else len(self._bundle.state)
        metrics = [f"metrics/{leaf.name}".rstrip("/") for leaf in outputs[in_state:]]
        return [leaf.name or "state" for leaf in outputs[:in_state]] + metrics

    def _state_before(self, function: str, arguments: Sequence[Any]) -> list[np.ndarray | None]:
        """Returns for each of the function's outputs the array that it updates, or None."""
        state = _arrays(arguments[0]) if function == "step" else []
        return [*state, *[None] * (len(self._bundle.results_of(function)) - len(state))]


def _derive(graph: Region, state: Any, key: jax.Array, reads: list[Any]) -> Any:
    """Runs the compiler's `derive` on one device. The user wrote no such function to compare with."""
    leaves, tree = jax.tree.flatten(state)
    return jax.tree.unflatten(tree, evaluate(graph, *leaves, jax.random.key_data(key), *reads))


def _arrays(tree: Any) -> list[np.ndarray]:
    """Returns the leaves as the mesh takes them: NumPy arrays in JAX's dtypes, with keys as key data."""
    arrays = [np.asarray(to_stored(leaf)) for leaf in jax.tree.leaves(tree)]
    return [array.astype(jax.dtypes.canonicalize_dtype(array.dtype), copy=False) for array in arrays]


def _batch(make_batch: Callable[[int], Any], step: int) -> Any:
    """Returns a batch with its lazily loaded arrays read in."""

    def loaded(leaf: Any) -> Any:
        return leaf if isinstance(leaf, jax.Array) or np.isscalar(leaf) else np.asarray(leaf).copy()

    with user_code(f"making batch {step}"), for_shapes():  # No stream is read up to a late change of shapes.
        return jax.tree.map(loaded, make_batch(step))
