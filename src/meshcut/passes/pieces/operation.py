"""Derives from an operation's sharding rule what one trip of a loop computes of it.

A trip stands in for a device. A factor that devices can split without communicating can be split over trips too, and
the rule's `lower` then writes the trip's code. So iotas and random bits get their true positions, padding is masked
before it reaches a sum, and a rule that the user registers works here as well.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, NoReturn

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import ArrayType, Op, Region, Value
from meshcut.ir.fingerprint import signature
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.tracing import trace
from meshcut.rules import Rule, ShardContext, ShardInfo
from meshcut.sharding import Mesh, ReduceOp, SubAxes

TRIP = ArrayType((), np.dtype(np.int32))
"""The type of a trip's number."""


class Piecewise(NamedTuple):
    """One way to compute something piece by piece."""

    cuts: Sequence[Cut | None]
    """The cut of each operand, and then of each result. An operand without one is read whole by every trip."""
    reduce_op: ReduceOp | None = None
    """Combines the trips' terms of a result that has no cut."""
    code: Region | None = None
    """Takes the trip's number and its pieces of the operands, and returns its pieces or terms of the results."""
    linear: Sequence[int] = ()
    """The operands of which each trip reads one term of a sum, because the operation is linear in them."""


def cut_operation(op: Op, rule: Rule, port: int, cut: Cut) -> Piecewise | None:
    """Returns how to compute an operation if the array at `port` has this cut, or None if trips would have to talk."""
    if op.name == "reshape":
        return _cut_reshape(op, port, cut)
    factor = next((each for each in rule.ports[port].dims[cut.dim] if _is_independent(op, rule, each)), None)
    if factor is None:
        return None
    dims = [next((dim for dim, factors in enumerate(each.dims) if factor in factors), None) for each in rule.ports]
    cuts = [None if dim is None else replace(cut, dim=dim) for dim in dims]
    terms = [result for result, dim in zip(op.results, dims[len(op.operands) :], strict=True) if dim is None]
    if not all(_can_accumulate(rule.reduce_op, term.type) for term in terms):
        return None
    types = [piece_type(value, each) for value, each in zip((*op.operands, *op.results), cuts, strict=True)]
    if rule.lower is None and not (terms and rule.factors[factor].size % cut.trips):
        return Piecewise(cuts, rule.reduce_op, resized(op, types))
    try:
        code = _lowered(op, rule, factor, cut, types)
    except NotImplementedError:
        return None
    # `lower` will run again on each device's block. If it only applies the primitive to the piece, once is enough.
    plain = resized(op, types)
    applies_it = any(signature(each) == signature(plain.ops[0]) for each in code.ops)
    is_plain = applies_it and not terms and code.params[0] not in code.users()
    return Piecewise(cuts, rule.reduce_op, plain if is_plain else code)


def piece_type(value: Value, cut: Cut | None) -> ArrayType:
    """Returns the type that a value has inside a trip."""
    return cut.piece_type(value.type) if cut else value.type


def _is_independent(op: Op, rule: Rule, index: int) -> bool:
    """Returns whether a factor is a whole dimension wherever it appears, and its positions never meet but in a sum."""
    factor, ports = rule.factors[index], zip((*op.operands, *op.results), rule.ports, strict=True)
    sizes = {size for value, port in ports for size, dim in zip(value.shape, port.dims, strict=True) if index in dim}
    return factor.comm_fraction is None and sizes == {factor.size} and all(index not in d for d in rule.compound_dims)


def _can_accumulate(reduce_op: ReduceOp | None, term: ArrayType) -> bool:
    if reduce_op in (ReduceOp.AND, ReduceOp.OR, ReduceOp.XOR):
        return not term.is_key and term.dtype.kind in "biu"
    return reduce_op is not None and term.is_summable


def _cut_reshape(op: Op, port: int, cut: Cut) -> Piecewise | None:
    """A reshape's rule must keep blocks contiguous. Pieces need not be, so they pass through more reshapes."""
    values = (*op.operands, *op.results)
    if not values[0].type.size or (other := cut.reshaped(values[port].shape, values[1 - port].shape)) is None:
        return None
    cuts = [other, cut] if port else [cut, other]
    types = list(map(piece_type, values, cuts))
    return Piecewise(cuts, None, resized(op, types, new_sizes=types[1].shape))


def resized(op: Op, types: list[ArrayType], **changed_params: Any) -> Region:
    """Returns code that applies the same primitive to arrays of other types."""
    values = [Value(each) for each in types]
    operands, results = values[: len(op.operands)], values[len(op.operands) :]
    copy = replace(op, operands=operands, results=results, params=op.params | changed_params)
    return Region([Value(TRIP), *operands], [copy], results)


def _lowered(op: Op, rule: Rule, factor: int, cut: Cut, types: list[ArrayType]) -> Region:
    """Traces the rule's `lower` for one trip. Raises NotImplementedError if it works only for devices.

    A rule that reads the device's number may work out from it where a contiguous block lies, so it must not.
    """

    def own_primitive(name: str) -> Callable[..., Any] | None:
        """Keeps the primitive in the graph, where `lower` would otherwise write it out for want of a kernel."""

        def bind(*operands: jax.Array, **params: Any) -> Any:
            return op.primitive.bind(*operands, **op.primitive.get_bind_params(params))

        return bind if name == op.name else None

    sub_axes = Mesh.of({"trips": cut.trips}).sub_axes
    strategy = tuple(sub_axes if slot == factor else () for slot in range(len(rule.factors) + len(rule.linear)))

    def run(device: jax.Array, trip: jax.Array, *pieces: jax.Array) -> list[jax.Array]:
        context = _TripContext(op, rule, strategy, device, _needs_a_mesh, own_primitive, _needs_a_mesh, trip, cut.run)
        return context.run(pieces)

    code = trace(run, [TRIP, TRIP, *types[: len(op.operands)]])
    remove_dead_code(code)
    return _needs_a_mesh() if code.params.pop(0) in code.users() else code


def _needs_a_mesh(*arguments: Any) -> NoReturn:
    raise NotImplementedError("the rule communicates, or assumes that a block is contiguous")


@dataclass(frozen=True)
class _PieceInfo(ShardInfo):
    """Describes where a trip's piece lies. It has positions, but no start, because it is not contiguous."""

    run: int

    def index(self, dim: int) -> Any:
        return _needs_a_mesh() if self.num_shards(dim) > 1 else 0

    def positions(self, dim: int, shape: Sequence[int] | None = None) -> jax.Array:
        in_piece = lax.broadcasted_iota(jnp.int32, shape or self.block_shape, dim)
        trips = self.num_shards(dim)
        return Cut(dim, trips, self.run).positions(in_piece, self.device) if trips > 1 else in_piece


@dataclass(frozen=True)
class _TripContext(ShardContext):
    """Shows a rule's `lower` one trip as if it were one device."""

    trip: Any = None
    positions_in_run: int = 1

    def is_first(self, sub_axes: SubAxes) -> Any:
        return self.trip == 0

    def operand(self, index: int = 0) -> ShardInfo:
        return self._piece(super().operand(index))

    def result(self, index: int = 0) -> ShardInfo:
        return self._piece(super().result(index))

    def _piece(self, shard: ShardInfo) -> ShardInfo:
        return _PieceInfo(shard.shape, shard.sharding, self.trip, self.positions_in_run)
