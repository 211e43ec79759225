"""Describes an expert block, works out how its columns can be split, and runs it on one device's columns.

The operations' own rules tie their dimensions together. In `silu(x @ up) @ down` that leaves two *strands* of columns,
the width of `x` and the hidden width, and splitting either is tensor parallelism. A sum that is left partial by a split
is completed inside the block, unless it is one of the block's results.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import jax.numpy as jnp
from jax.extend.core import Primitive

from meshcut.ir import ArrayType, Op, Region, Value
from meshcut.rules import products
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, factors_of
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.registry import fallback_rule, rule_for
from meshcut.rules.routing.grouping import Arrays, Made, Matmul
from meshcut.rules.routing.operation import ROUTED
from meshcut.sharding import ReduceOp, SubAxes

expert_block_p = Primitive("expert_block")
expert_block_p.multiple_results = True

Column = tuple[Value, int]
"""A dimension of a value, other than that of its rows or its experts."""
Strand = Column
"""Columns that must be split alike, which one of them stands for."""


@dataclass(frozen=True)
class Block:
    """The code of an "expert_block" operation, which has the same operands and results.

    The operands are the experts' numbers, the arrays of rows, the experts' matrices, and what all rows share. The
    results are arrays of rows, and then sums for each expert.
    """

    code: Region
    row_arrays: int
    matrices: int
    are_products: tuple[bool, ...]
    """For each operation, whether its result must be kept out of a fused multiply-add (rules/products.py)."""

    @property
    def matmuls(self) -> list[Op]:
        return [op for op in self.code.ops if op.name in ROUTED]

    @property
    def count(self) -> int:
        """The number of experts."""
        return int(self.matmuls[0].params["count"])

    def __str__(self) -> str:
        return "+".join(op.name for op in self.code.ops)


class Strands:
    """The ways to split a block's columns."""

    def __init__(self, block: Block):
        self.block, self.rules = block, {op: _rule(op) for op in block.code.ops}
        self._leaders: dict[Column, Column] = {}
        whole = [column for op in block.code.ops for column in self._tie(op)]
        self._merge_apart(set(map(self.of, whole)))
        self.partial: dict[Value, set[Strand]] = defaultdict(set)
        """The strands whose split leaves each value a partial sum."""
        self.completed: dict[Value, None] = {}
        """The values that some operation needs complete."""
        for op in block.code.ops:
            if self.passes_terms(op):
                read = self.partial[op.operands[0]]
            else:
                read = {each for operand in op.operands for each in self.had(operand)}
                self.completed.update(dict.fromkeys(op.operands))
            for result in op.results:
                self.partial[result] = read - set(self.had(result))
        doubled = {each for value, _ in self._leaders for each in self.had(value) if self.had(value).count(each) > 1}
        # A matmul that lacked the strand would be repeated by all the devices that split it.
        costly = [op for op in block.matmuls if not op.params.get("is_bias")] or block.matmuls
        in_all = [{each for x in (*op.operands, *op.results) for each in self.had(x)} for op in costly]
        usable = set.intersection(*in_all) - doubled - set(map(self.of, whole))
        self.splittable = [each for each in dict.fromkeys(map(self.of, list(self._leaders))) if each in usable]

    def of(self, column: Column) -> Strand:
        while (leader := self._leaders.get(column, column)) != column:
            column = leader
        return column

    def had(self, value: Value) -> list[Strand]:
        """Returns the strands of a value's columns."""
        return [self.of((value, dim)) for dim in range(1, value.rank)]

    def passes_terms(self, op: Op) -> bool:
        """Returns whether an operation can run on the terms of its operands, as an addition can."""
        is_linear = any(len(group) == len(op.operands) for group in self.rules[op].linear)
        return is_linear and all(self.partial[each] == self.partial[op.operands[0]] for each in op.operands)

    def _tie(self, op: Op) -> list[Column]:
        """Ties the columns that share a factor, and returns those that the operation needs whole."""
        first, whole, rule = dict[Any, Column](), [], self.rules[op]
        for value, dims in zip((*op.operands, *op.results), (*rule.operands, *rule.results), strict=True):
            for dim in range(1, value.rank):
                self._leaders.setdefault(column := (value, dim), column)
                factors = factors_of(dims[dim])
                if len(factors) != 1 or factors[0].comm_fraction or factors[0].size != value.shape[dim]:
                    whole.append(column)
                else:
                    self._leaders[self.of(column)] = self.of(first.setdefault(factors[0], column))
        return whole

    def _merge_apart(self, whole: set[Strand]) -> None:
        """Merges strands of one size that no array has together, such as the widths of an MLP's input and output."""
        strands = [each for each in dict.fromkeys(map(self.of, list(self._leaders))) if each not in whole]
        for number, one in enumerate(strands):
            beside = {each for value, _ in self._leaders if one in self.had(value) for each in self.had(value)}
            alike = (self.of(each) for each in strands[:number] if size_of(each) == size_of(one))
            self._leaders[one] = next((each for each in alike if each not in beside), one)


def size_of(strand: Strand) -> int:
    return strand[0].shape[strand[1]]


@dataclass(frozen=True)
class Runner:
    """Runs a block on one device. It is a `grouping.Code`."""

    context: ShardContext
    strands: Strands
    sub_axes: Mapping[Strand, SubAxes]
    shared: Arrays
    has_zero_terms: bool = False
    """Whether all partial sums are known to be zero, so that they need no all-reduce."""

    def __call__(self, matmul: Matmul, rows: Arrays, matrices: Arrays) -> Made:
        code, strands = self.strands.block.code, self.strands
        terms, whole = dict(zip(code.params[1:], (*rows, *matrices, *self.shared), strict=True)), {}

        def read(value: Value, as_terms: bool) -> Any:
            if value not in terms:
                return jnp.zeros(len(rows[0]), value.dtype) if value.constant is None else jnp.asarray(value.constant)
            if not as_terms and value not in whole:
                group = DeviceGroup(self.context, ()) if self.has_zero_terms else self.summing(value)
                whole[value] = group.all_reduce(terms[value], ReduceOp.SUM).astype(value.dtype)
            return (terms if as_terms else whole)[value]

        def kernel(name: str) -> Callable[..., Any] | None:
            return (lambda x, y, _, **params: matmul(x, y, **params)) if name in ROUTED else self.context.kernel(name)

        for op, is_product in zip(code.ops, strands.block.are_products, strict=True):
            blocks = [read(each, strands.passes_terms(op)) for each in op.operands]
            made = replace(self._context_of(op, blocks, len(rows[0])), kernel=kernel).run(blocks)
            terms.update(zip(op.results, map(products.rounded, made) if is_product else made, strict=True))
        return Made(*([terms[each] for each in code.results if each.rank == rank] for rank in (2, 3)))

    def summing(self, value: Value) -> DeviceGroup:
        """Returns the devices that have terms of a value."""
        partial = self.strands.partial[value]
        return DeviceGroup(self.context, sum((each for strand, each in self.sub_axes.items() if strand in partial), ()))

    def _context_of(self, op: Op, blocks: Arrays, rows: int) -> ShardContext:
        """Returns the context of an operation on this many rows, which are not split."""
        operands = [
            Value(ArrayType((*block.shape[:1], *value.shape[1:]), value.dtype), constant=value.constant)
            for value, block in zip(op.operands, blocks, strict=True)
        ]
        # A sum for each expert may be added to those of other rounds, so it is always made as a term.
        types = (x.type._replace(shape=(rows, x.shape[1])) if x.rank == 2 else x.type.as_terms() for x in op.results)
        sized = {name: (rows, *op.params[name][1:]) for name in ("shape", "limit_indices") if name in op.params}
        local = replace(op, operands=operands, results=list(map(Value, types)), params=op.params | sized)
        if op.name in ROUTED:
            local.params["preferred_element_type"] = local.results[0].dtype
        rule = _rule(local)
        strategy: list[SubAxes] = [()] * (len(rule.factors) + len(rule.linear))
        for value, port in zip((*op.operands, *op.results), rule.ports, strict=True):
            for strand, slots in zip(self.strands.had(value), port.dims[1:], strict=True):
                if strand in self.sub_axes:
                    strategy[slots[0]] = self.sub_axes[strand]
        if self.strands.passes_terms(op):
            slot = next(slot for slot, group in enumerate(rule.linear) if len(group) == len(operands))
            strategy[len(rule.factors) + slot] = self.summing(op.operands[0]).sub_axes
        return replace(self.context, op=local, rule=rule, strategy=tuple(strategy))


def _rule(op: Op) -> Rule:
    return rule_for(op) or fallback_rule(op)
