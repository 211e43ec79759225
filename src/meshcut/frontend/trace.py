"""Traces the user's functions into graphs, from shapes alone, and attaches their annotations."""

import re
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import wraps
from typing import Any, NamedTuple

import jax
import numpy as np
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.errors import BadInput, IgnoredAnnotation
from meshcut.frontend.from_jaxpr import import_jaxpr
from meshcut.frontend.jaxprs import make_jaxpr, shape_of
from meshcut.frontend.job import Job, named_leaves
from meshcut.frontend.retracing import require_one_program
from meshcut.frontend.user_code import user_code
from meshcut.ir import ArrayType, Region, Spec
from meshcut.ir.printer import fingerprint
from meshcut.passes import Simplify, run_passes
from meshcut.planner import Boundary, Constraint
from meshcut.rules import expand
from meshcut.sharding import Mesh

_HIGHEST_RANK = 64


class Annotated(NamedTuple):
    """An argument or result, with what the user said about it."""

    name: str
    type: ArrayType
    spec: Spec
    origin: str = ""

    def constraint(self, mesh: Mesh) -> Constraint:
        return Constraint(self.spec.resolve(mesh, f'"{self.name}"'), self.origin)


@dataclass(frozen=True)
class Function:
    graph: Region
    fingerprint: str
    inputs: list[Annotated]
    outputs: list[Annotated]
    result_shapes: Any
    carried: int = 0
    warnings: tuple[str, ...] = ()
    """What the user asked for that Meshcut ignores."""

    def boundary(self, mesh: Mesh) -> Boundary:
        return Boundary(
            [each.constraint(mesh) for each in self.inputs],
            [each.constraint(mesh) for each in self.outputs],
            self.carried,
        )


def trace_job(job: Job) -> dict[str, Function]:
    """The functions that backends/executable.py describes."""
    key = jax.eval_shape(lambda: jax.random.key_data(jax.random.key(0)))
    from_key_data = wraps(job.init)(lambda data: job.init(jax.random.wrap_key_data(data)))
    init, state = make_jaxpr(from_key_data, [key], job.mesh, "init")
    leaves = _by_rules(state, job.state_rules, "state_rules")
    functions = {"init": _function(init, _replicated({"key": key}), leaves, state)}

    batch = _batch_shapes(job.batch, "batch")
    step, result = make_jaxpr(job.step, [state, batch], job.mesh, "step")
    _check_state_is_kept(state, result)
    inputs = leaves + _by_rules(batch, job.batch_rules, "batch_rules")
    functions["step"] = _function(step, inputs, leaves + _replicated(result[1]), result, carried=len(leaves))

    eval_batch = None
    if job.evaluate and job.eval_batch:
        eval_batch = _batch_shapes(job.eval_batch, "eval_batch")
        evaluate, metrics = make_jaxpr(job.evaluate, [state, eval_batch], job.mesh, "evaluate")
        inputs = leaves + _by_rules(eval_batch, job.batch_rules, "batch_rules", all_must_match=False)
        functions["evaluate"] = _function(evaluate, inputs, _replicated(metrics), metrics)
    require_one_program(job, state, result[0], batch, eval_batch)
    return functions


def trace_function(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    in_shardings: Any,
    out_shardings: Any,
) -> Function:
    """Shardings are prefixes of their pytrees, as for `jax.jit`. None leaves the choice to the compiler."""
    shapes = tuple(jax.tree.map(shape_of, list(arguments)))
    jaxpr, result = make_jaxpr(function, shapes, mesh, getattr(function, "__name__", "the function"))
    in_shardings = tuple(in_shardings) if isinstance(in_shardings, list) else in_shardings
    return _function(
        jaxpr,
        _by_prefix(shapes, in_shardings, "in_shardings"),
        _by_prefix(result, out_shardings, "out_shardings"),
        result,
    )


def _function(
    jaxpr: Any, inputs: list[Annotated], outputs: list[Annotated], result_shapes: Any, carried: int = 0
) -> Function:
    ignored: list[str] = []
    graph = import_jaxpr(jaxpr, expand, warn=ignored.append)
    messages = tuple(dict.fromkeys(ignored))
    for message in messages:
        warnings.warn(message, IgnoredAnnotation, stacklevel=1)
    for param, annotated in zip(graph.params, inputs, strict=True):
        param.name = annotated.name
    graph = run_passes(graph, [Simplify()])
    return Function(graph, fingerprint(graph), inputs, outputs, result_shapes, carried, messages)


def _batch_shapes(make_batch: Callable[[int], Any], name: str) -> Any:
    with user_code(f"calling {name}(0)"):
        batch = make_batch(0)
    for path, leaf in named_leaves(batch).items():
        dtype = leaf.dtype if hasattr(leaf, "dtype") else np.asarray(leaf).dtype
        if isinstance(dtype, np.dtype) and (dtype.kind in "OSUMm" or not dtype.isnative):
            found = f"an array of {dtype}" if hasattr(leaf, "dtype") else f"a {type(leaf).__name__}"
            raise BadInput(
                f'{name}(0) has {found} at "{path}". A batch may hold only arrays and numbers in JAX\'s types.'
            )
    return jax.tree.map(shape_of, batch)


def _type_of(leaf: Any) -> ArrayType:
    return ArrayType(tuple(leaf.shape), leaf.dtype)


def _replicated(tree: Any) -> list[Annotated]:
    return [Annotated(name, _type_of(leaf), Spec.replicated(leaf.ndim)) for name, leaf in named_leaves(tree).items()]


def _by_rules(tree: Any, rules: Mapping[str, Any], table: str, all_must_match: bool = True) -> list[Annotated]:
    leaves = named_leaves(tree)
    for pattern in rules:
        try:
            is_used = any(re.search(pattern, name) for name in leaves)
        except (re.error, TypeError) as error:
            raise BadInput(
                f"The key {pattern!r} of {table} is not a regular expression: {error}. Correct it."
            ) from None
        if all_must_match and leaves and not is_used:
            names = ", ".join(list(leaves)[:12]) + (", ..." if len(leaves) > 12 else "")
            raise BadInput(
                f'The rule "{pattern}" of {table} matches no leaf. The leaves are: {names}\nCorrect or remove it.'
            )

    def annotated(name: str, leaf: Any) -> Annotated:
        pattern = next((pattern for pattern in rules if re.search(pattern, name)), None)
        if pattern is None or rules[pattern] is None:
            return Annotated(name, _type_of(leaf), Spec.open(leaf.ndim))
        spec = Spec.parse(rules[pattern], leaf.ndim, f'"{name}" ({_type_of(leaf)})')
        return Annotated(name, _type_of(leaf), spec, f'{table}["{pattern}"]')

    return [annotated(name, leaf) for name, leaf in leaves.items()]


def _by_prefix(tree: Any, shardings: Any, table: str) -> list[Annotated]:
    def is_sharding(node: Any) -> bool:
        return node is None or isinstance(node, PartitionSpec | NamedSharding)

    prefixes, structure = jax.tree.flatten(shardings, is_sharding)
    try:
        subtrees = structure.flatten_up_to(tree)  # type: ignore[attr-defined]
    except ValueError as error:
        raise BadInput(
            f"{table} does not match its arrays: {str(error)[:300]}\nGive one sharding, or None, for each."
        ) from None
    specs = [sharding for sharding, subtree in zip(prefixes, subtrees, strict=True) for _ in jax.tree.leaves(subtree)]

    def annotated(name: str, leaf: Any, spec: Any) -> Annotated:
        if spec is None:
            return Annotated(name, _type_of(leaf), Spec.open(leaf.ndim))
        origin = f"{table}[{name}]" if name else table
        return Annotated(name, _type_of(leaf), Spec.parse(spec, leaf.ndim, origin), origin)

    return [annotated(*leaf, spec) for leaf, spec in zip(named_leaves(tree).items(), specs, strict=True)]


def _check_state_is_kept(state: Any, result: Any) -> None:
    if not isinstance(result, tuple | list) or len(result) != 2:
        raise BadInput(f"step returned a {type(result).__name__}. Return a pair: (new state, metrics).")
    before, after = ({name: _type_of(leaf) for name, leaf in named_leaves(tree).items()} for tree in (state, result[0]))
    for name in (*before, *after):
        if before.get(name) != after.get(name):
            old, new = before.get(name, "nothing"), after.get(name, "nothing")
            raise BadInput(
                f'step changes the state\'s leaf "{name}" from {old} to {new}.\n'
                "Return (new state, metrics), where the new state has the leaves, shapes and dtypes that init gives it."
            )
    if list(before) != list(after):
        raise BadInput("step returns the state's leaves in another order. Use the same containers as init does.")


def axes_named_by(job: Job) -> list[str]:
    """The mesh axes in the job's rules, those of the batch first."""
    shardings = [
        sharding for sharding in (*job.batch_rules.values(), *job.state_rules.values()) if sharding is not None
    ]
    specs = [Spec.parse(sharding, _HIGHEST_RANK, "a rule") for sharding in shardings]
    return list(dict.fromkeys(axis for spec in specs for axis in spec.axes))
