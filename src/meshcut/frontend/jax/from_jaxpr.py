"""Converts a jaxpr into Meshcut's graph, a `Region` of operations.

Most equations become an `Op` with the same primitive and parameters. The rest are normalised, so that later stages
have few cases to handle:

- Calls (`jit`, `custom_vjp`, `jax.checkpoint` and so on) are inlined, since differentiation is already done.
- So is a `shard_map` on one device, whose collectives become plain operations.
- `scan`, `while` and `cond` become the typed operations of ir/control_flow.py.
- Every way to ask for a sharding becomes a `Constrain`, unless placement.py finds that it means nothing.
- Prints and checks become `EffectOp`s, which frontend/effects.py turns into results.
- Primitives that return their operand unchanged are dropped.
- A primitive that has a decomposition is replaced by the simpler operations that it decomposes into.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import jax
import numpy as np
from jax.extend.core import ClosedJaxpr, Jaxpr, jaxprs_in_params

from meshcut.errors import BadInput
from meshcut.frontend.jax.batched_while import with_scalar_test
from meshcut.frontend.jax.callbacks import Inline, read_checks, read_error_if, read_print
from meshcut.frontend.jax.constants import ConstantFolder
from meshcut.frontend.jax.manual_axes import on_one_device, require_one_device
from meshcut.frontend.jax.placement import ConstraintPolicy, ignored_request, platform_branch
from meshcut.frontend.jax.trip_counts import counted_trips
from meshcut.frontend.sources import source_of
from meshcut.ir.annotate import Spec
from meshcut.ir.control_flow import Barrier, Cond, Constrain, Scan, While
from meshcut.ir.graph import Op, Region, Source, Value
from meshcut.ir.jaxprs import constant_like, jaxpr_of, read_jaxpr, value_like
from meshcut.ir.settings import applied
from meshcut.jax_compat import (
    compute_type,
    scan_arity,
    to_plain_jaxpr,
    warn_if_untested,
    with_kernel_metadata,
    without_meshes,
)
from meshcut.rules.ops.elementwise import MATERIALIZE

Decomposer = Callable[[Op], Callable[..., Any] | None]
"""Returns a JAX function that computes an operation from simpler ones, or None to keep the operation as it is."""

CALLS = {
    "jit": "jaxpr",
    "call": "call_jaxpr",
    "closed_call": "call_jaxpr",
    "core_call": "call_jaxpr",
    "eval_jaxpr": "call_jaxpr",
    "custom_jvp_call": "call_jaxpr",
    "custom_vjp_call": "call_jaxpr",
    "custom_vmap_call": "call",
    "compute_on": "jaxpr",
    "xla_metadata_call": "jaxpr",
}
"""Primitives that only wrap a jaxpr, and the parameter that holds it."""

IDENTITIES = {
    "stop_gradient",
    "copy",
    "name",
    "layout_constraint",
    "pvary",
    "relayout",
    "shard_alike",
    "xla_metadata_value",
}
"""Primitives that return their operands unchanged."""

HOST_CALLBACKS = {"debug_callback", "io_callback", "pure_callback", "buffer_callback"}
"""Primitives that run Python on the host, which workers cannot do."""

SIMPLER_IF_CONSTANT = {"dynamic_slice", "dynamic_update_slice", "while", "cond"}
"""Primitives that are cheaper to partition or to price if an index, a bound or a predicate is a constant."""

CONSTRAINTS = {"constrain": "sharding", "sharding_constraint": "sharding", "reshard": "dst_sharding"}
"""Primitives that ask for a sharding, and the parameter that holds it."""


def import_jaxpr(
    jaxpr: ClosedJaxpr,
    decomposer: Decomposer,
    platform: str = "cpu",
    warn: Callable[[str], None] = lambda message: None,
    constraints: ConstraintPolicy = ConstraintPolicy(),
    named: dict[str, list[Value]] | None = None,
) -> Region:
    """Returns the jaxpr as a graph.

    `platform` chooses the branches of `lax.platform_dependent`. `warn` is called with a sentence for each request that
    is ignored. `named` is filled with the values of the forward pass that `checkpoint_name` names.
    Raises BadInput for what workers cannot run, such as a host callback.
    """
    warn_if_untested()
    importer = _Importer(decomposer, ConstantFolder(), platform, warn, constraints, {} if named is None else named)
    return importer.region(to_plain_jaxpr(jaxpr), Source())


@dataclass
class _Importer:
    """Builds the operations of one region. Each loop body or branch gets an importer of its own.

    The methods that add an operation return the values that stand for its results from then on.
    """

    decomposer: Decomposer
    folder: ConstantFolder
    platform: str
    warn: Callable[[str], None]
    constraints: ConstraintPolicy
    named: dict[str, list[Value]]
    ops: list[Op] = field(default_factory=list)

    def region(self, jaxpr: ClosedJaxpr, caller: Source, invariant: Sequence[Value] = ()) -> Region:
        """Converts a jaxpr to a new region, whose leading parameters always equal the outer values `invariant`."""
        inner = replace(self, ops=[])
        params = [value_like(var.aval) for var in jaxpr.jaxpr.invars]
        self.folder.copy(invariant, params)
        return Region(params, inner.ops, inner.inline(jaxpr, params, caller))

    def inline(self, code: ClosedJaxpr | Jaxpr, operands: Sequence[Value], caller: Source) -> list[Value]:
        """Adds a jaxpr's equations to this region, applied to `operands`. `caller` is the line that called it."""
        if isinstance(code, ClosedJaxpr):
            _refuse_captured_refs(code.jaxpr, code.consts)

        def add_equation(op: Op, equation: Any) -> list[Value]:
            op.source, op.params = source_of(equation, caller), _params_to_keep(op, equation)
            if request := ignored_request(op, compute_type(equation)):
                self.warn(f"{self.nearest_source(op)} {request}")
            return self.add(op)

        return read_jaxpr(code, operands, add_equation)

    def nearest_source(self, op: Op) -> Source:
        """Returns the operation's line or, if JAX added it and recorded none, the line that made its operand."""
        producers = (each for each in reversed(self.ops) if set(each.results) & set(op.operands))
        return op.source if op.source.file else next(producers, op).source

    def add(self, op: Op) -> list[Value]:
        """Adds an operation that was copied from an equation, or whatever should take its place."""
        if op.name in SIMPLER_IF_CONSTANT:
            op.operands = [self.folder.as_constant(operand) for operand in op.operands]
        if op.name in CALLS:
            return self.add_call(op)
        if op.name == "name" and not op.source.is_backward:
            self.named.setdefault(str(op.params["name"]), []).extend(op.operands)
        if op.name in IDENTITIES:
            return op.operands
        if op.name in CONSTRAINTS:
            return [self.constrain(op.operands[0], op.params[CONSTRAINTS[op.name]], op.source)]
        if op.name in STRUCTURED:
            return STRUCTURED[op.name](self, op)
        if op.name == "pallas_call" and self.platform == "cuda":
            op.params = with_kernel_metadata(op.params, platform=self.platform)  # Its rule needs to know.
        _refuse_if_unsupported(op)
        with applied(op.context):
            function = on_one_device(op) or self.decomposer(op)
        if function:
            return self.decompose(function, op)
        self.folder.fold(op)
        self.ops.append(op)
        return op.results

    def decompose(self, function: Callable[..., Any], op: Op) -> list[Value]:
        """Inlines a JAX function in place of an operation. The new operations keep the old one's source line."""
        first = len(self.ops)
        results = self.inline(jaxpr_of(function, op.operands, op.context), op.operands, op.source)
        for added in self.ops[first:]:
            added.source = op.source
        return results

    def add_call(self, op: Op) -> list[Value]:
        """Inlines a call. The `in_shardings` and `out_shardings` of an inner `jax.jit` become constraints."""

        def constrained(values: list[Value], key: str) -> list[Value]:
            shardings = op.params.get(key) or [None] * len(values)
            return [self.constrain(value, each, op.source) for value, each in zip(values, shardings, strict=True)]

        results = self.inline(op.params[CALLS[op.name]], constrained(op.operands, "in_shardings"), op.source)
        return constrained(results, "out_shardings")

    def constrain(self, value: Value, sharding: Any, source: Source) -> Value:
        """Adds a constraint, unless the `ConstraintPolicy` says that this `sharding` is to be ignored."""
        if not self.constraints.binds(sharding):
            return value
        spec = Spec.parse(sharding, value.rank, f"the constraint at {source}")
        return self.emit(Constrain([value], [Value(value.type)], source=source, spec=spec))[0]

    def emit(self, op: Op) -> list[Value]:
        self.ops.append(op)
        return op.results

    def add_optimization_barrier(self, op: Op) -> list[Value]:
        """Adds a barrier of the user's, and stores each float behind it.

        Passes and backends may move a cast through a `Barrier`, or drop one that keeps no recomputation apart. The
        user's may be there to force a rounding, as in `barrier(x + m) - m`, and nothing sees through a stored array.
        """

        def stored(value: Value) -> Value:
            if not (jax.dtypes.issubdtype(value.dtype, np.inexact) and value.type.size):
                return value
            return self.emit(Op(MATERIALIZE, [value], [Value(value.type)], {}, op.source, op.primitive))[0]

        return list(map(stored, self.emit(Barrier(op.operands, op.results, source=op.source))))

    def add_checkpoint(self, op: Op) -> list[Value]:
        """Inlines a `jax.checkpoint`. The copy that the backward pass recomputes gets its operands from a barrier.

        Without the barrier, XLA would merge the recomputation with the forward pass that it repeats.
        """
        operands = op.operands
        if op.params["differentiated"] and op.params["prevent_cse"]:
            variables = list(dict.fromkeys(operand for operand in operands if operand.constant is None))
            copies = self.emit(Barrier.over(variables, op.source))
            self.folder.copy(variables, copies)
            behind_barrier = dict(zip(variables, copies, strict=True))
            operands = [behind_barrier.get(operand, operand) for operand in operands]
        return self.inline(op.params["jaxpr"], operands, op.source)

    def add_shard_map(self, op: Op) -> list[Value]:
        require_one_device(op)
        return self.inline(op.params["jaxpr"], op.operands, op.source)

    def add_scan(self, op: Op) -> list[Value]:
        params = {key: op.params[key] for key in ("length", "reverse")}
        params["num_consts"], params["num_carry"] = scan_arity(op.params)
        body = self.region(op.params["jaxpr"], op.source, op.operands[: params["num_consts"]])
        return self.emit(Scan(op.operands, op.results, source=op.source, regions=(body,), **params))

    def add_while(self, op: Op) -> list[Value]:
        """Adds a loop whose two regions both take every operand. In a jaxpr each takes only its own constants."""
        if op.params["cond_jaxpr"].out_avals[0].shape:
            return self.decompose(with_scalar_test(op.params), op)
        test_consts, body_consts = op.params["cond_nconsts"], op.params["body_nconsts"]
        num_consts = test_consts + body_consts
        test = self.region(op.params["cond_jaxpr"], op.source)
        body = self.region(op.params["body_jaxpr"], op.source, op.operands[test_consts:num_consts])
        test.params[test_consts:test_consts] = [Value(param.type) for param in body.params[:body_consts]]
        body.params[:0] = [Value(param.type) for param in test.params[:test_consts]]
        params = {"num_consts": num_consts, "num_carry": len(op.results)}
        loop = While(op.operands, op.results, source=op.source, regions=(test, body), **params)
        if (trips := counted_trips(loop)) is not None:
            loop.counted_trips = max(trips, 1)
        return self.emit(loop)

    def add_cond(self, op: Op) -> list[Value]:
        """Adds a conditional, or just inlines one branch if the choice is known at compile time."""
        index, branches = op.operands[0], op.params["branches"]
        if guarding := read_error_if(op, self.inliner(op.source)):
            return self.emit(guarding(self.inline(branches[0], op.operands[1:], op.source)))
        if index.constant is not None:
            chosen = min(max(int(index.constant), 0), len(branches) - 1)
            return self.inline(branches[chosen], op.operands[1:], op.source)
        if platforms := op.params.get("branches_platforms"):
            return self.inline(
                branches[platform_branch(platforms, self.platform, op.source)], op.operands[1:], op.source
            )
        regions = (self.region(branch, op.source, op.operands[1:]) for branch in branches)
        return self.emit(Cond(op.operands, op.results, source=op.source, regions=tuple(regions)))

    def inliner(self, source: Source) -> Inline:
        return lambda function, operands: self.inline(jaxpr_of(function, operands), operands, source)

    def add_print(self, op: Op) -> list[Value]:
        return self.emit(read_print(op, self.inliner(op.source)))

    def add_checks(self, op: Op) -> list[Value]:
        for check in read_checks(op, self.inliner(op.source)):
            self.emit(check)
        return []

    def add_platform_index(self, op: Op) -> list[Value]:
        """Replaces the branch index of a `lax.platform_dependent` with a constant."""
        return [constant_like(platform_branch(op.params["platforms"], self.platform, op.source), op.results[0].type)]

    def add_device_put(self, op: Op) -> list[Value]:
        """Adds a constraint for each operand that is sent to a sharding, and passes the others through."""
        destinations = zip(op.operands, op.params["devices"], strict=True)
        return [self.constrain(value, destination, op.source) for value, destination in destinations]


STRUCTURED: dict[str, Callable[[_Importer, Op], list[Value]]] = {
    "scan": _Importer.add_scan,
    "while": _Importer.add_while,
    "cond": _Importer.add_cond,
    "shard_map": _Importer.add_shard_map,
    "remat2": _Importer.add_checkpoint,
    "optimization_barrier": _Importer.add_optimization_barrier,
    "debug_print": _Importer.add_print,
    "check": _Importer.add_checks,
    "platform_index": _Importer.add_platform_index,
    "device_put": _Importer.add_device_put,
}
"""Primitives that the importer converts one by one, and the method for each."""


def _refuse_if_unsupported(op: Op) -> None:
    if op.name in HOST_CALLBACKS:
        raise BadInput(
            f"{op.source} calls back into Python ({op.name}), but workers run only compiled code.\n"
            "Return the value as a metric, print it with jax.debug.print, or do this work in the job's batch function."
        )
    if _draws_from_hidden_state(op.name, op.params):
        raise BadInput(
            f"{op.source} uses lax.rng_uniform, whose hidden state no commit can hold, so a resumed run would repeat "
            "its numbers.\nUse jax.random.uniform, with a key in the state."
        )


def _draws_from_hidden_state(name: str, params: dict[str, Any]) -> bool:
    """Returns whether an operation is `rng_uniform`, or has one in a jaxpr that it keeps, such as a kernel."""
    nested = (equation for jaxpr in jaxprs_in_params(params) for equation in jaxpr.eqns)
    return name == "rng_uniform" or any(_draws_from_hidden_state(each.primitive.name, each.params) for each in nested)


def _refuse_captured_refs(jaxpr: Jaxpr, consts: Sequence[Any]) -> None:
    for var, array in zip(jaxpr.constvars, consts, strict=True):
        if isinstance(array, jax.Ref):
            raise BadInput(
                f"The program closes over a {var.aval}, which could change outside of the state and would not be "
                "saved.\nKeep its value in the state, and return the new one."
            )


def _params_to_keep(op: Op, equation: Any) -> dict[str, Any]:
    """A constraint keeps its sharding. A jaxpr that stays in the graph, such as a kernel, forgets its mesh."""
    if op.name in CONSTRAINTS:
        return dict(equation.params)
    if op.name not in CALLS and op.name not in STRUCTURED and any(map(_is_under_mesh, jaxprs_in_params(op.params))):
        return dict(without_meshes(op.params))
    return op.params


def _is_under_mesh(jaxpr: Jaxpr) -> bool:
    avals = [getattr(var.aval, "inner_aval", var.aval) for var in jaxpr.invars]
    return any(hasattr(aval, "sharding") and not aval.sharding.mesh.empty for aval in avals)
