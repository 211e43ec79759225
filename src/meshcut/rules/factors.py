"""The one format in which every operation says how it can be split.

A rule reads like an einsum. Dimensions that must be split alike share a factor:

    m, k, n = Factor(8), Factor(64), Factor(32)
    Rule(operands=[[m, k], [k, n]], results=[[m, n]], reduce_op=ReduceOp.SUM)

Splitting `k`, which the result lacks, leaves a partial result. A strategy gives each part of the mesh to one
factor or to none, and that decides the sharding of every operand and result.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from meshcut.ir import Op
from meshcut.sharding import ReduceOp, Sharding, SubAxes
from meshcut.target import Work


@dataclass(frozen=True, eq=False)
class Factor:
    size: int
    """How many positions the work is divided over."""
    comm_fraction: Callable[[int], float] | None = None
    """Set if, split this many ways, the operation itself must communicate (a halo, say). It estimates what
    each device then sends, as a share of its blocks of the operands that have this factor. Infinity
    forbids that split. Only a rule that has such a factor split may call `ShardContext.transfer` or `ShardContext.fetch`."""  # noqa: E501


class AnyOf(tuple[Factor, ...]):
    """A dimension that several factors may split at once, each by any number of ways. The first is the major one."""


Dim = Factor | tuple[Factor, ...] | None
"""None cannot be split. A tuple is a product of factors, major first: a later one may be split only
when those before it are split at least as many ways as their sizes."""

Strategy = tuple[SubAxes, ...]
"""The parts given to each of `Rule.factors`, and then to each of `Rule.linear`."""


def factors_of(dim: Dim) -> tuple[Factor, ...]:
    return () if dim is None else dim if isinstance(dim, tuple) else (dim,)


def parallel(shape: Sequence[int]) -> list[Dim]:
    """A fresh factor for each dimension."""
    return [Factor(size) for size in shape]


@dataclass(frozen=True, eq=False)
class Rule:
    operands: Sequence[Sequence[Dim]]
    results: Sequence[Sequence[Dim]]
    reduce_op: ReduceOp | None = None
    """How a result combines over the split factors that it lacks. None if `lower` finishes the job itself."""
    linear: Sequence[Sequence[int]] = ()
    """Groups of operands in which the operation is jointly linear, so that a sum can be left for later:
    [[0, 1]] for a + b, and [[0], [1]] for a * b."""
    work: Work = Work()
    """The arithmetic on the whole arrays, beyond reading and writing them. The target turns it into seconds."""
    lower: Callable[..., Any] | None = None
    """(ShardContext, *blocks) -> the result's block, or a list of them, in plain JAX. Padding in the operands is
    undefined. By default, padding on combined factors is masked and the operation is applied to the blocks."""

    @staticmethod
    def einsum(op: Op, signature: str, **fields: Any) -> "Rule":
        """A rule from text such as "...ij,...j->...i". An underscore marks a dimension that cannot be split.

        Leading dimensions under "..." are aligned from the right, and those of size 1 broadcast.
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
        arrays = (*self.results, *self.operands)
        return tuple(dict.fromkeys(factor for dims in arrays for dim in dims for factor in factors_of(dim)))

    @cached_property
    def compound_dims(self) -> list[list[int]]:
        """The dimensions that are products of factors, in terms of positions in a strategy."""
        dims = [dim for dims in (*self.operands, *self.results) for dim in dims if type(dim) is tuple]
        return [[self.factors.index(factor) for factor in dim] for dim in dims]

    @cached_property
    def ports(self) -> tuple["Port", ...]:
        """The operands and then the results, in terms of positions in a strategy."""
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
    """How a strategy lays out one operand or result."""

    dims: tuple[tuple[int, ...], ...]
    partial: tuple[int, ...]
    reduce_op: ReduceOp

    def sharding(self, strategy: Strategy) -> Sharding:
        dims = tuple(tuple(sub_axis for index in dim for sub_axis in strategy[index]) for dim in self.dims)
        return Sharding(dims, tuple(sub_axis for index in self.partial for sub_axis in strategy[index]), self.reduce_op)
