"""Traces the user's functions into graphs, from shapes alone, so the state never has to exist on one machine."""

import logging
import warnings
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from functools import partial, wraps
from typing import Any, Literal

import jax
import numpy as np

from meshcut.backends.executable import EFFECTS, SET_PREFIX
from meshcut.errors import BadInput, IgnoredAnnotation
from meshcut.frontend.derivation import Derivation, InitGraph, trace_init
from meshcut.frontend.effects import drop_effects, lift_effects
from meshcut.frontend.function import AnnotatedLeaf, TracedFunction
from meshcut.frontend.jax.annotations import by_prefix, by_rules, of_state, replicated
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.frontend.jax.jaxprs import Trace, make_jaxpr, shape_of
from meshcut.frontend.jax.placement import ConstraintPolicy
from meshcut.frontend.jax.retracing import require_one_program
from meshcut.frontend.jax.signatures import leaf_types
from meshcut.frontend.saving import keep_in_state, with_leaves_of
from meshcut.ir import Region, Value
from meshcut.ir.annotate import Spec
from meshcut.ir.fingerprint import Fingerprint, fingerprint
from meshcut.ir.phases import infer_phases
from meshcut.ir.settings import Settings, function_settings, own_settings
from meshcut.jax_compat import abstract_mesh
from meshcut.job.definition import Job, named_leaves
from meshcut.job.evaluation import NUMBER
from meshcut.job.user_code import user_code
from meshcut.passes import DecideOnce, Simplify, run_pass
from meshcut.rules import decomposition_for, users_code_for
from meshcut.support.watchers import announce_state

logger = logging.getLogger(__name__)

MANY_OPERATIONS = 5000
"""Simplifying a graph of this size takes a second, and so gets a line of progress."""


def trace_job(
    job: Job, ignore_constraints: bool = False, platform: str = "cpu", loaded: Collection[str] = ()
) -> dict[str, TracedFunction]:
    """Returns the functions of `import_job`, after the passes that every graph gets."""
    return {name: simplified(each) for name, each in import_job(job, ignore_constraints, platform, loaded).items()}


def import_job(
    job: Job, ignore_constraints: bool, platform: str, loaded: Collection[str], saved: Sequence[str] = ()
) -> dict[str, TracedFunction]:
    """Returns a job's functions by name, before any pass. Each takes and returns the leaves of these pytrees:

        init        (key data)      -> state
        step        (state, batch)  -> (state, metrics)
        evaluate    (state, batch)  -> metrics               only if the job has one; each data set has its own too
        derive      (state, key data, arrays that `init` reads) -> state
                                                             only if other leaves follow from those that are `loaded`

    Metrics are replicated. `ignore_constraints` leaves the job's partition rules as the only annotations.
    `platform` chooses the branches of `lax.platform_dependent`. `saved` names values of the step that join the state.
    Raises BadInput if the job cannot be traced, or could not be run faithfully.
    """
    importer = Importer(job, ignore_constraints, platform)
    state, functions = importer.state, {"init": importer.init()}
    batch = batch_shapes(job.batch, "batch") if job.batch_shapes is None else jax.tree.map(shape_of, job.batch_shapes)
    step = make_jaxpr(job.step, [state, batch], job.mesh, "step")
    functions["step"] = importer.step(step, saved)

    evaluations = []
    for name, batch in ({} if saved else _evaluation_batches(job)).items():
        evaluations.append(make_jaxpr(job.function(name), [state, batch], job.mesh, name))
        functions[name] = importer.evaluation(evaluations[-1])

    # A step may change the state's weak types or static fields, so that `jax.jit` would trace another program.
    require_one_program(job, step, evaluations)
    if loaded and (derive := _derive(trace_init(job, platform), loaded, functions["init"])):
        functions["derive"] = derive
    for name in functions.keys() - {"step"} if saved else ():
        functions[name] = with_leaves_of(functions["step"], functions[name])
    return functions


class Importer:
    """Traces a job's `init`, and turns the traces of its functions into graphs with the job's annotations."""

    def __init__(self, job: Job, ignore_constraints: bool, platform: str) -> None:
        self._job = job
        self._to_graph = partial(_to_graph, ConstraintPolicy(abstract_mesh(job.mesh), ignore_constraints), platform)
        key_data = jax.eval_shape(lambda: jax.random.key_data(jax.random.key(0)))
        from_key_data = wraps(job.init)(lambda data: job.init(jax.random.wrap_key_data(data)))
        self._init = make_jaxpr(from_key_data, [key_data], job.mesh, "init")
        self.state = self._init.result
        self._leaves = of_state(job, self.state, use_metadata=not ignore_constraints)

    def init(self) -> TracedFunction:
        """Returns the graph of `init`."""
        announce_state(sum(leaf.type.bytes for leaf in self._leaves), "its state")
        return self._to_graph(self._init, replicated({"key": self._init.arguments[0]}), self._leaves, effects="ignored")

    def step(self, trace: Trace, saved: Sequence[str] = ()) -> TracedFunction:
        """Returns the graph of the step."""
        _require_same_leaves(self.state, trace.result)
        state, batch = self._leaves, trace.arguments[1]
        inputs = state + by_rules(batch, self._job.batch_rules, "batch_rules")
        traced = self._to_graph(trace, inputs, state + replicated(trace.result[1]), batch, len(state), saved=saved)
        return replace(traced, owns_state=True)

    def evaluation(self, trace: Trace) -> TracedFunction:
        """Returns the graph of an evaluation."""
        batch, rules = trace.arguments[1], {f"^{NUMBER}$": None, **self._job.batch_rules}
        inputs = self._leaves + by_rules(batch, rules, "batch_rules", allow_unused=True)
        return self._to_graph(trace, inputs, replicated(trace.result), batch)


def _evaluation_batches(job: Job) -> dict[str, Any]:
    """Returns the shapes of the first batch of each function that evaluates."""
    found = {"evaluate": batch_shapes(job.eval_batch, "eval_batch")} if job.evaluate and job.eval_batch else {}
    for name, each in job.evaluations.items():
        with user_code(f'reading the data of the evaluation "{name}"', remedy=""):
            make = each.batches.batch
        found[SET_PREFIX + name] = batch_shapes(make, f"{name}'s batch")
    return found


def _derive(whole: InitGraph, loaded: Collection[str], init: TracedFunction) -> TracedFunction | None:
    """Returns the function that computes again what `init` derives from the loaded leaves, if there is any of that."""
    with own_settings(whole.settings):
        if not (derivation := Derivation(whole, loaded)).sources:
            return None
        hashed = _fingerprint(graph := derivation.region(), whole.settings)
    inputs = [*init.outputs, *init.inputs]
    inputs += [AnnotatedLeaf(read.name, read.type, Spec.open(read.rank)) for read in graph.params[len(inputs) :]]
    return TracedFunction(
        graph, hashed, inputs, init.outputs, init.result_shapes, len(init.outputs), settings=whole.settings
    )


def trace_function(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    in_shardings: Any,
    out_shardings: Any,
    ignore_constraints: bool = False,
    platform: str = "cpu",
) -> TracedFunction:
    """Traces a plain function for arguments like these. The shardings are pytree prefixes, as for `jax.jit`."""
    shapes = tuple(jax.tree.map(shape_of, list(arguments)))
    trace = make_jaxpr(function, shapes, mesh, getattr(function, "__name__", "the function"))
    in_shardings = tuple(in_shardings) if isinstance(in_shardings, list) else in_shardings
    inputs = by_prefix(shapes, in_shardings, "in_shardings")
    constraints = ConstraintPolicy(abstract_mesh(mesh), ignore_constraints)
    outputs = by_prefix(trace.result, out_shardings, "out_shardings")
    return simplified(_to_graph(constraints, platform, trace, inputs, outputs, shapes[-1:], effects="refused"))


def trace_on_state(
    function: Callable[..., Any],
    name: str,
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    ignore_constraints: bool,
    platform: str,
) -> TracedFunction:
    """Traces a caller's function, whose first argument is a job's state. Every sharding is left open."""
    state, *rest = jax.tree.map(shape_of, list(arguments))
    trace = make_jaxpr(function, [state, *rest], mesh, name)
    inputs = by_prefix(state, None, "") + by_prefix({"arguments": rest}, None, "")
    constraints = ConstraintPolicy(abstract_mesh(mesh), ignore_constraints)
    return simplified(_to_graph(constraints, platform, trace, inputs, by_prefix(trace.result, None, ""), rest))


def _to_graph(
    constraints: ConstraintPolicy,
    platform: str,
    trace: Trace,
    inputs: list[AnnotatedLeaf],
    outputs: list[AnnotatedLeaf],
    batch: Any = (),
    carried: int = 0,
    effects: Literal["reported", "ignored", "refused"] = "reported",
    saved: Sequence[str] = (),
) -> TracedFunction:
    """Converts a jaxpr, and warns of each request in it that will be ignored.

    `batch` is the pytree of the trailing inputs that microbatches divide. `carried` counts the leading outputs that are
    fed back as inputs. `effects` says what becomes of prints and checks.
    """
    ignored, named = list[str](), dict[str, list[Value]]()
    settings = function_settings(trace.jaxpr.jaxpr)
    with own_settings(settings):
        graph = import_jaxpr(trace.jaxpr, decomposition_for, platform, ignored.append, constraints, named)
        for param, leaf in zip(graph.params, inputs, strict=True):
            param.name = leaf.name
        kept = keep_in_state(graph, carried, saved, named)
        inputs, outputs = ([*each[:carried], *kept, *each[carried:]] for each in (inputs, outputs))
        carried += len(kept)
        for source in drop_effects(graph) if effects != "reported" else ():
            if effects == "refused":
                raise BadInput(
                    f"{source} calls back into Python to print or to check, which only a job's step and its "
                    "evaluations can do.\nReturn the value, and look at it in the caller."
                )
            ignored.append(f"{source} prints or checks a value, which is left out of {trace.name}.")
        lifted = lift_effects(graph)
        arrays = [jax.ShapeDtypeStruct(*each.type) for each in graph.results[len(outputs) :]]
        outputs = outputs + replicated({EFFECTS: arrays})
        hashed = _fingerprint(graph, settings)
    messages = tuple(dict.fromkeys(ignored))
    for message in messages:
        warnings.warn(message, IgnoredAnnotation, stacklevel=1)
    logger.debug("The graph of %s has %d operations", trace.name, sum(1 for _ in graph.walk()))
    trailing = tuple(range(len(inputs) - len(jax.tree.leaves(batch)), len(inputs)))
    described = trace.result, carried, messages, trailing, settings
    return TracedFunction(graph, hashed, inputs, outputs, *described, effects=lifted)


def simplified(function: TracedFunction) -> TracedFunction:
    """Runs the passes that every graph gets, in place, and returns the function with its new fingerprint."""
    graph = function.graph
    if len(graph.ops) > MANY_OPERATIONS:
        logger.info("Simplifying %s operations", f"{len(graph.ops):,}")
    with own_settings(function.settings):
        infer_phases(graph)
        run_pass(graph, Simplify())
        run_pass(graph, DecideOnce())
        return replace(function, fingerprint=_fingerprint(graph, function.settings))


def _fingerprint(graph: Region, settings: Settings) -> Fingerprint:
    return fingerprint(graph, settings, *(code for op in graph.walk() for code in users_code_for(op)))


def batch_shapes(make_batch: Callable[[int], Any], name: str, number: int = 0) -> Any:
    """Makes a batch, and returns it as a pytree of `ShapeDtypeStruct`s."""
    with user_code(f"calling {name}({number})"):
        batch = make_batch(number)
    for path, leaf in named_leaves(batch).items():
        dtype = leaf.dtype if hasattr(leaf, "dtype") else np.asarray(leaf).dtype
        # These kinds are objects, bytes, text, dates and durations.
        if isinstance(dtype, np.dtype) and (dtype.kind in "OSUMm" or not dtype.isnative):
            found = f"an array of {dtype}" if hasattr(leaf, "dtype") else f"a {type(leaf).__name__}"
            raise BadInput(
                f'{name}({number}) has {found} at "{path}". A batch may hold only arrays and numbers in JAX\'s types.'
            )
    return jax.tree.map(shape_of, batch)


def _require_same_leaves(state: Any, result: Any) -> None:
    """Raises BadInput unless the step's result is a pair whose first half has the state's leaves, shapes and dtypes."""
    if not isinstance(result, tuple | list) or len(result) != 2:
        raise BadInput(f"step returned a {type(result).__name__}. Return a pair: (new state, metrics).")
    before, after = leaf_types(state), leaf_types(result[0])
    for name in (*before, *after):
        if before.get(name) != after.get(name):
            old, new = before.get(name, "nothing"), after.get(name, "nothing")
            raise BadInput(
                f'step changes the state\'s leaf "{name}" from {old} to {new}.\n'
                "Return (new state, metrics), where the new state has the leaves, shapes and dtypes that init gives it."
            )
    if list(before) != list(after):
        raise BadInput("step returns the state's leaves in another order. Use the same containers as init does.")
