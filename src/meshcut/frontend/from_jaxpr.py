"""Turns a jaxpr into a Region: calls are inlined, and control flow takes the forms listed in graph.py."""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import ClosedJaxpr, Jaxpr, Literal, jaxpr_as_fun
from jax.sharding import NamedSharding

from meshcut.errors import BadInput
from meshcut.frontend.constants import Known
from meshcut.frontend.placement import ignored_request, is_constraint
from meshcut.frontend.sources import source_of
from meshcut.frontend.trip_counts import counted_trips
from meshcut.ir.annotate import Spec
from meshcut.ir.control_flow import Barrier, Cond, Constrain, Scan, While
from meshcut.ir.graph import ArrayType, Op, Region, Source, Value
from meshcut.jax_compat import compute_type, scan_arity, to_plain_jaxpr, warn_if_untested

Expander = Callable[[Op], Callable[..., Any] | None]
"""Offers a JAX function that computes an operation from simpler ones."""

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
HOST_CALLBACKS = {"debug_callback", "debug_print", "io_callback", "pure_callback", "buffer_callback"}
STRUCTURED = {"scan", "while", "cond", "remat2", "optimization_barrier", "platform_index", "device_put"}
SIMPLER_IF_KNOWN = {"dynamic_slice", "dynamic_update_slice", "while", "cond"}
CONSTRAINTS = {"constrain": "sharding", "sharding_constraint": "sharding", "reshard": "dst_sharding"}


def import_jaxpr(
    jaxpr: ClosedJaxpr, expander: Expander, platform: str = "cpu", warn: Callable[[str], None] = lambda message: None
) -> Region:
    """`platform` chooses the branches of `lax.platform_dependent`. `warn` hears of each request that is ignored."""
    warn_if_untested()
    return _Importer(expander, Known(), platform, warn).region(to_plain_jaxpr(jaxpr), Source())


def _new_value(aval: Any) -> Value:
    if not hasattr(aval, "dtype") or not hasattr(aval, "shape"):
        raise BadInput(f"The program holds a value of type {aval}, which is not an array. Use plain arrays.")
    return Value(ArrayType(tuple(map(int, aval.shape)), aval.dtype))


def _constant(array: Any, aval: Any) -> Value:
    value = _new_value(aval)
    value.constant = array if value.type.is_key else np.asarray(array).astype(aval.dtype, copy=False)
    return value


class _Importer:
    def __init__(self, expander: Expander, known: Known, platform: str, warn: Callable[[str], None]):
        self.expander, self.known, self.platform, self.warn = expander, known, platform, warn
        self.ops: list[Op] = []

    def region(self, jaxpr: ClosedJaxpr, caller: Source, unchanged: Sequence[Value] = ()) -> Region:
        """Its leading parameters always equal `unchanged`."""
        inner = _Importer(self.expander, self.known, self.platform, self.warn)
        params = [_new_value(var.aval) for var in jaxpr.jaxpr.invars]
        self.known.pass_on(unchanged, params)
        return Region(params, inner.ops, inner.inline(jaxpr, params, caller))

    def inline(self, code: ClosedJaxpr | Jaxpr, operands: Sequence[Value], caller: Source) -> list[Value]:
        jaxpr, consts = (code.jaxpr, code.consts) if isinstance(code, ClosedJaxpr) else (code, [])
        if refs := [var.aval for var, array in zip(jaxpr.constvars, consts, strict=True) if isinstance(array, jax.Ref)]:
            raise BadInput(
                f"The program closes over a {refs[0]}, which could change outside of the state and would not be "
                "saved.\nKeep its value in the state, and return the new one."
            )
        values = dict(zip(jaxpr.invars, operands, strict=True))
        values.update((var, _constant(array, var.aval)) for var, array in zip(jaxpr.constvars, consts, strict=True))

        def read(atom: Any) -> Value:
            return _constant(atom.val, atom.aval) if isinstance(atom, Literal) else values[atom]

        for equation in jaxpr.eqns:
            op = Op(
                equation.primitive.name,
                [read(atom) for atom in equation.invars],
                [_new_value(var.aval) for var in equation.outvars],
                _local_params(equation),
                source_of(equation, caller),
                equation.primitive,
            )
            if request := ignored_request(op, compute_type(equation)):
                self.warn(f"{self.blame(op)} {request}")
            values.update(zip(equation.outvars, self.add(op), strict=True))
        return [read(atom) for atom in jaxpr.outvars]

    def blame(self, op: Op) -> Source:
        """Returns the operation's line or, if JAX added it and recorded none, the line that made its operand."""
        makers = (maker for maker in reversed(self.ops) if set(maker.results) & set(op.operands))
        return op.source if op.source.file else next(makers, op).source

    def add(self, op: Op) -> list[Value]:
        if op.name in SIMPLER_IF_KNOWN:
            op.operands = [self.known.as_constant(operand) for operand in op.operands]
        if op.name in CALLS:
            return self.call(op)
        if op.name in IDENTITIES:
            return op.operands
        if op.name in CONSTRAINTS:
            return [self.constrain(op.operands[0], op.params[CONSTRAINTS[op.name]], op.source)]
        if op.name in STRUCTURED:
            return getattr(self, f"add_{op.name}")(op)
        if op.name in HOST_CALLBACKS:
            raise BadInput(
                f"{op.source} calls back into Python ({op.name}), but workers run only compiled code.\n"
                "Return the value as a metric, or do this work in the job's batch function."
            )
        if op.name == "shard_map":
            raise BadInput(
                f"{op.source} uses shard_map, which is code for each of several devices.\n"
                "Write it for whole arrays on one device, and Meshcut adds the collectives."
            )
        if function := self.expander(op):
            return self.expand(function, op)
        self.known.learn(op)
        self.ops.append(op)
        return op.results

    def expand(self, function: Callable[..., Any], op: Op) -> list[Value]:
        arguments = [jax.ShapeDtypeStruct(*operand.type) for operand in op.operands]
        first = len(self.ops)
        results = self.inline(jax.make_jaxpr(function)(*arguments), op.operands, op.source)
        for added in self.ops[first:]:
            added.source = op.source
        return results

    def call(self, op: Op) -> list[Value]:
        """The shardings of an inner `jax.jit` are annotations too."""

        def annotated(values: list[Value], key: str) -> list[Value]:
            shardings = op.params.get(key) or [None] * len(values)
            return [
                self.constrain(value, sharding, op.source) if isinstance(sharding, NamedSharding) else value
                for value, sharding in zip(values, shardings, strict=True)
            ]

        results = self.inline(op.params[CALLS[op.name]], annotated(op.operands, "in_shardings"), op.source)
        return annotated(results, "out_shardings")

    def constrain(self, value: Value, sharding: Any, source: Source) -> Value:
        spec = Spec.parse(sharding, value.rank, f"the constraint at {source}")
        return self.emit(Constrain([value], [Value(value.type)], source=source, spec=spec))[0]

    def emit(self, op: Op) -> list[Value]:
        self.ops.append(op)
        return op.results

    def add_optimization_barrier(self, op: Op) -> list[Value]:
        return self.emit(Barrier(op.operands, op.results, source=op.source))

    def add_remat2(self, op: Op) -> list[Value]:
        operands = op.operands
        if op.params["differentiated"] and op.params["prevent_cse"]:
            # Without the barrier, the recomputation would be merged with the forward pass that it repeats.
            held = list(dict.fromkeys(operand for operand in operands if operand.constant is None))
            passed = self.emit(Barrier.over(held, op.source))
            self.known.pass_on(held, passed)
            operands = [dict(zip(held, passed, strict=True)).get(operand, operand) for operand in operands]
        return self.inline(op.params["jaxpr"], operands, op.source)

    def add_scan(self, op: Op) -> list[Value]:
        params = {key: op.params[key] for key in ("length", "reverse")}
        params["num_consts"], params["num_carry"] = scan_arity(op.params)
        body = self.region(op.params["jaxpr"], op.source, op.operands[: params["num_consts"]])
        return self.emit(Scan(op.operands, op.results, source=op.source, regions=(body,), **params))

    def add_while(self, op: Op) -> list[Value]:
        if op.params["cond_jaxpr"].out_avals[0].shape:
            return self.expand(_while_any(op.params), op)
        for_test, for_body = op.params["cond_nconsts"], op.params["body_nconsts"]
        test = self.region(op.params["cond_jaxpr"], op.source)
        body = self.region(op.params["body_jaxpr"], op.source, op.operands[for_test : for_test + for_body])
        test.params[for_test:for_test] = [Value(param.type) for param in body.params[:for_body]]
        body.params[:0] = [Value(param.type) for param in test.params[:for_test]]
        params = {"num_consts": for_test + for_body, "num_carry": len(op.results)}
        loop = While(op.operands, op.results, source=op.source, regions=(test, body), **params)
        if (trips := counted_trips(loop)) is not None:
            loop.counted_trips = max(trips, 1)
        return self.emit(loop)

    def add_cond(self, op: Op) -> list[Value]:
        index, branches = op.operands[0], op.params["branches"]
        if index.constant is not None:
            chosen = min(max(int(index.constant), 0), len(branches) - 1)
            return self.inline(branches[chosen], op.operands[1:], op.source)
        if platforms := op.params.get("branches_platforms"):
            return self.inline(branches[self.platform_branch(platforms, op)], op.operands[1:], op.source)
        regions = (self.region(branch, op.source, op.operands[1:]) for branch in branches)
        return self.emit(Cond(op.operands, op.results, source=op.source, regions=tuple(regions)))

    def add_platform_index(self, op: Op) -> list[Value]:
        return [_constant(self.platform_branch(op.params["platforms"], op), op.results[0].type)]

    def platform_branch(self, platforms: Sequence[Sequence[str] | None], op: Op) -> int:
        """Returns the branch that JAX takes on this platform: the one that names it, or else the default."""
        for index, names in enumerate(platforms):
            if names is None or self.platform in names:  # The default comes last.
                return index
        raise BadInput(
            f'{op.source} uses platform_dependent with no branch for "{self.platform}". Add one, or a default.'
        )

    def add_device_put(self, op: Op) -> list[Value]:
        return [
            self.constrain(value, destination, op.source) if is_constraint(destination) else value
            for value, destination in zip(op.operands, op.params["devices"], strict=True)
        ]


def _local_params(equation: Any) -> dict[str, Any]:
    """A sharding that JAX inferred for a result describes the whole array, and would be wrong for a block."""
    if equation.primitive.name in CONSTRAINTS:
        return equation.params
    return {key: None if key in ("sharding", "out_sharding") else value for key, value in equation.params.items()}


def _while_any(params: dict[str, Any]) -> Callable[..., Any]:
    """`vmap` gives a loop one test for each example. It runs until all are done, and finished ones stand still."""
    for_test, consts = params["cond_nconsts"], params["cond_nconsts"] + params["body_nconsts"]

    def loop(*operands: Any) -> Any:
        def running(carries: list[Any]) -> Any:
            return jaxpr_as_fun(params["cond_jaxpr"])(*operands[:for_test], *carries)[0]

        def advance(carries: list[Any]) -> list[Any]:
            mask, stepped = running(carries), jaxpr_as_fun(params["body_jaxpr"])(*operands[for_test:consts], *carries)
            return [
                jax.lax.select(jax.lax.broadcast_in_dim(mask, old.shape, range(mask.ndim)), new, old)
                for new, old in zip(stepped, carries, strict=True)
            ]

        return jax.lax.while_loop(lambda carries: jnp.any(running(carries)), advance, list(operands[consts:]))

    return loop
