"""Defines the one format in which every operation says how it can be split.

A rule reads like an einsum. Dimensions that must be split alike share a factor. This is the rule for a matmul:

    m, k, n = Factor(8), Factor(64), Factor(32)
    Rule(operands=[[m, k], [k, n]], results=[[m, n]], reduce_op=ReduceOp.SUM)

A strategy gives each sub-axis of the mesh to one factor or to none, and that decides the sharding of every operand and
result. Giving "data" to `m` and "model" to `k` yields

    [8/data, 64/model] @ [64/model, 32]  ->  [8/data, 32] partial(model)

The result lacks `k`, so it is partial: the devices along "model" hold terms that have yet to be added up.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from meshcut.hardware.target import Work
from meshcut.ir import Op
from meshcut.sharding import ReduceOp, Sharding, SubAxes


@dataclass(frozen=True, eq=False)
class Factor:
    """One direction in which an operation's work can be divided, like a letter of an einsum.

    Factors are compared by identity, so two dimensions share a factor only if they are given the same object.
    """

    size: int
    """The number of positions that the work is divided over."""
    comm_fraction: Callable[[int], float] | None = None
    """Prices the communication that the operation does by itself when this factor is split, such as a halo exchange.

    Given the number of shards, it estimates the bytes that each device sends, as a fraction of the bytes in that
    device's blocks of the operands that have this factor. Infinity forbids the split. None means that there is no such
    communication. A rule may communicate only when a factor that has this function is split.
    """
    is_overlapped: bool = False
    """Whether that communication travels beside arithmetic, so that the planner should charge no latency for it."""


class StageFactor(Factor):
    """The factor of a pipeline's stages, which the planner must split over the stages' sub-axes and no others."""


class AnyOf(tuple[Factor, ...]):
    """A dimension that several factors may split at once, each into any number of shards.

    The dimension's sub-axes are those of the first factor, then those of the second, and so on. The factors are
    alternative ways to handle a split of this dimension, and the rule's `lower` treats each differently.
    """


Dim = Factor | tuple[Factor, ...] | None
"""What a rule says about one dimension of an array. None means that it cannot be split.

A plain tuple is a compound dimension: a product of factors, major first, as when [8, 4] is reshaped to [32]. A later
factor may be split only once each earlier one has at least as many shards as positions, so that blocks are contiguous.
"""

Strategy = tuple[SubAxes, ...]
"""One way to split an operation: the sub-axes of each of `Rule.factors`, and then of each group of `Rule.linear`."""


def factors_of(dim: Dim) -> tuple[Factor, ...]:
    """Returns the factors of a dimension, major first."""
    return () if dim is None else dim if isinstance(dim, tuple) else (dim,)


def parallel(shape: Sequence[int]) -> list[Dim]:
    """Returns a new factor for each dimension of a shape, so that all of them can be split independently."""
    return [Factor(size) for size in shape]


@dataclass(frozen=True, eq=False)
class Rule:
    """Describes how one operation, with its particular shapes and parameters, can be split."""

    operands: Sequence[Sequence[Dim]]
    """For each operand, the factors of each of its dimensions."""
    results: Sequence[Sequence[Dim]]
    """For each result, the factors of each of its dimensions."""
    reduce_op: ReduceOp | None = None
    """How the devices' results combine when a factor that the result lacks is split.

    It is None if there is no such factor, or if `lower` combines the results itself.
    """
    linear: Sequence[Sequence[int]] = ()
    """Groups of operands in which the operation is jointly linear: [[0, 1]] for a + b, and [[0], [1]] for a * b.

    If all the operands of one group are partial sums, the operation can run on their terms, and the all-reduce can
    wait. The identity must also hold for infinities and zeros, which for floats rules out a * b (see
    `ops.elementwise.multiply`).
    """
    work: Work = Work()
    """The arithmetic on the whole arrays, beyond reading and writing them. The target turns it into seconds."""
    lower: Callable[..., Any] | None = None
    """Computes one device's block of each result, as `lower(context, *operand_blocks)`, in plain JAX.

    Padding in the operands may hold anything. If this is None, padding along reduced factors is replaced by the
    identity of `reduce_op`, and the primitive itself is applied to the blocks.
    """
    keeps_operands_narrow: bool = False
    """Whether the operation can make float32 terms from narrower operands, as a matmul can.

    Where a result of narrow floats is a partial sum, the operation runs with float32 results (`with_wide_terms`).
    Unless this is set, its narrow operands are cast to float32 first.
    """
    why_whole: str = ""
    """Set by a rule that found no way to split the operation, which then counts as having no rule.

    It is a sentence that says what to do about it. The rule still supplies `lower`, for arrays that are small enough.
    """
    touched: Mapping[int, float] = field(default_factory=dict)
    """For each port at which the operation reads or writes only part of the array, the size of that part.

    It is over 1 for an array that goes through memory several times.
    """
    scratch: Sequence[int] = ()
    """For each large array that the operation holds on an accelerator only while it runs, a port of about its size."""
    travelling_operands: int | None = None
    """If only the first so many operands are ever sent, their number. A `comm_fraction` is then a fraction of those."""
    is_in_place: bool = False
    """Whether the result is the first operand with a part overwritten, so that a loop can carry it without a copy."""

    @staticmethod
    def einsum(op: Op, signature: str, **fields: Any) -> "Rule":
        """Makes a rule from text such as "...ij,...j->...i", in which each letter is a factor.

        An underscore marks a dimension that cannot be split. Leading dimensions under "..." are aligned from the right,
        and those of size 1 broadcast. `fields` are passed on to `Rule`.
        """
        factors: dict[str | int, Factor] = {}

        def dims(term: str, shape: tuple[int, ...]) -> list[Dim]:
            letters = term.removeprefix("...")
            leading = range(len(letters) - len(shape), 0) if term != letters else ()
            return [
                None if name == "_" or size == 1 else factors.setdefault(name, Factor(size))
                for name, size in zip([*leading, *letters], shape, strict=True)
            ]

        inputs, outputs = (side.split(",") if side else [] for side in signature.replace(" ", "").split("->"))
        operands = [dims(term, value.shape) for term, value in zip(inputs, op.operands, strict=True)]
        results = [dims(term, value.shape) for term, value in zip(outputs or [""], op.results, strict=True)]
        return Rule(operands, results, **fields)

    @property
    def is_heavy(self) -> bool:
        """Whether the operation does real arithmetic. XLA fuses the others into their neighbours."""
        return self.work.amount > 0

    @cached_property
    def factors(self) -> tuple[Factor, ...]:
        """The rule's distinct factors, in the order in which a strategy lists them."""
        arrays = (*self.results, *self.operands)
        return tuple(dict.fromkeys(factor for dims in arrays for dim in dims for factor in factors_of(dim)))

    @cached_property
    def compound_dims(self) -> list[list[int]]:
        """For each compound dimension, the positions of its factors in a strategy."""
        dims = [dim for dims in (*self.operands, *self.results) for dim in dims if type(dim) is tuple]
        return [[self.factors.index(factor) for factor in dim] for dim in dims]

    @cached_property
    def ports(self) -> tuple["Port", ...]:
        """A port for each operand, and then for each result."""
        position = {factor: index for index, factor in enumerate(self.factors)}
        deferred = {len(self.factors) + index: group for index, group in enumerate(self.linear)}

        def indices(dims: Sequence[Dim]) -> tuple[tuple[int, ...], ...]:
            return tuple(tuple(position[factor] for factor in factors_of(dim)) for dim in dims)

        ports = [
            Port(indices(dims), tuple(slot for slot, group in deferred.items() if operand in group), ReduceOp.SUM)
            for operand, dims in enumerate(self.operands)
        ]
        for dims in map(indices, self.results):
            present = {index for dim in dims for index in dim}
            lacking = [index for index in position.values() if index not in present and self.reduce_op]
            ports.append(Port(dims, (*lacking, *deferred), self.reduce_op or ReduceOp.SUM))
        return tuple(ports)


@dataclass(frozen=True)
class Port:
    """One operand or result of a rule, described by the positions in a strategy from which it takes its sharding."""

    dims: tuple[tuple[int, ...], ...]
    """For each dimension, the positions whose sub-axes split it, major first."""
    partial: tuple[int, ...]
    """The positions along whose sub-axes the array is partial."""
    reduce_op: ReduceOp

    def sharding(self, strategy: Strategy) -> Sharding:
        """Returns the array's sharding under a strategy."""
        dims = tuple(tuple(sub_axis for index in dim for sub_axis in strategy[index]) for dim in self.dims)
        return Sharding(dims, tuple(sub_axis for index in self.partial for sub_axis in strategy[index]), self.reduce_op)
