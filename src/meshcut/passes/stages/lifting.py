"""Turns the code of one stage into the code of all stages, much as `jax.vmap` would.

A value that differs from stage to stage gains a stage dimension, and an operation that reads one is wrapped in
"per_stage" (rules/ops/stages.py). With 4 stages, each with its own `x` but all with the same `mask`:

    y : f32[8, 64] = mul(x, mask)       ->       y : f32[4, 8, 64] = per_stage[mul](x, mask)
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import jax.numpy as jnp
from jax import lax
from jax.extend.core import Primitive

from meshcut.ir import ArrayType, Cond, Constrain, Identity, Op, Region, Scan, Source, Value, While
from meshcut.ir.build import inline
from meshcut.ir.control_flow import Input
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.tracing import call
from meshcut.rules.ops.stages import PerStage, in_one_stage

_OWN_PRIMITIVES = {
    name: Primitive(name) for name in ("read_row", "update_row", "unless_idle", "hop", "to_stage", "from_stage")
}


def stage_op(
    name: str, operands: list[Value], result: ArrayType, source: Source, ops: list[Op], **params: Any
) -> Value:
    """Appends to `ops` one of the operations in rules/ops/stages.py, and returns its result."""
    ops.append(Op(name, operands, [Value(result)], params, source, _OWN_PRIMITIVES[name]))
    return ops[-1].results[0]


def has_stages(graph: Region) -> bool:
    """Returns whether any of the graph's operations has a stage dimension."""
    return any(op.name == "per_stage" or op.name in _OWN_PRIMITIVES for op in graph.walk())


def _as_selects(cond: Cond) -> list[Op]:
    """Returns code that runs every branch and selects one's results, since stages may not take different paths."""
    ops: list[Op] = []
    branches = [inline(branch, cond.operands[1:], ops) for branch in cond.regions]
    for result, *cases in zip(cond.results, *branches, strict=True):
        ops.append(Op("select_n", [cond.operands[0], *cases], [result], {}, cond.source, lax.select_n_p))
    return ops


class Lifter:
    """Adds stage dimensions to code in place, and remembers where each value has one."""

    def __init__(self, stages: int):
        self.stages = stages
        self.stage_dims: dict[Value, int] = {}

    def declare(self, value: Value, dim: int = 0) -> Value:
        """Records that a value has a stage dimension already, and returns it."""
        self.stage_dims[value] = dim
        return value

    def call(self, function: Callable[..., Any], operands: list[Value], source: Source, ops: list[Op]) -> Value:
        """Appends to `ops` the code in which each stage applies a JAX function to its own part of the operands."""
        own, code = [in_one_stage(each, self.stage_dims.get(each)) for each in operands], list[Op]()
        result = call(function, own, source, code)
        Region([], code, []).substitute(dict(zip(own, operands, strict=True)))
        ops += self.lift(code)
        return result

    def lift(self, old_ops: list[Op]) -> list[Op]:
        """Changes the operations and the types of their results, and returns them with any that must be added."""
        ops: list[Op] = []
        for op in old_ops:
            if any(operand in self.stage_dims for operand in op.operands):
                if isinstance(op, Cond) and not any(isinstance(each, While) for each in Region([], [op], []).walk()):
                    ops += self.lift(_as_selects(op))
                    continue
                self._lift(op, ops)
            ops.append(op)
        return ops

    def _lift(self, op: Op, before: list[Op]) -> None:
        if isinstance(op, Scan):
            self._lift_scan(op, before)
        elif isinstance(op, Constrain):
            op.operands, op.is_staged = [self.moved(op.operands[0], 0, op.source, before)], True
            self._add_dim(op.results[0], 0)
        elif isinstance(op, Identity):
            for operand, result in zip(op.operands, op.results, strict=True):
                self._add_dim(result, self.stage_dims.get(operand))
        elif op.regions:
            loop = next(each for each in Region([], [op], []).walk() if isinstance(each, While))
            raise PassDoesNotApply(
                f"the while loop at {loop.source} runs inside the layers, but all stages must make the same trips"
            )
        else:
            if op.name not in _OWN_PRIMITIVES:
                wrapped = PerStage(op.name, tuple(map(self.stage_dims.get, op.operands)))
                op.name, op.params = "per_stage", op.params | {"per_stage": wrapped}
            else:
                op.operands = [self.moved(operand, 0, op.source, before) for operand in op.operands]
            for result in op.results:
                self._add_dim(result, 0)

    def _lift_scan(self, scan: Scan, before: list[Op]) -> None:
        for operand, param in scan.consts:
            self._add_dim(param, self.stage_dims.get(operand))
        inputs = []
        for stack, row in scan.inputs:
            if stack in self.stage_dims:
                stack = self.moved(stack, max(self.stage_dims[stack], 1), scan.source, before)
                self._add_dim(row, self.stage_dims[stack] - 1)
            inputs.append(Input(stack, row))
        for carry in scan.carries:
            self._add_dim(carry.param, 0)
            self._add_dim(carry.final, 0)
        body: Region = scan.body
        body.ops = self.lift(body.ops)
        carries = [
            carry._replace(
                initial=self.moved(carry.initial, 0, scan.source, before),
                update=self.moved(carry.update, 0, scan.source, body.ops),
            )
            for carry in scan.carries
        ]
        for row, stack in scan.outputs:
            self._add_dim(stack, self.stage_dims[row] + 1 if row in self.stage_dims else None)
        scan.rewire(carries=carries, inputs=inputs)

    def _add_dim(self, value: Value, dim: int | None) -> None:
        if dim is not None:
            value.type = ArrayType((*value.shape[:dim], self.stages, *value.shape[dim:]), value.dtype)
            self.declare(value, dim)

    def moved(self, value: Value, dim: int, source: Source, ops: list[Op]) -> Value:
        """Returns the value with its stage dimension at `dim`. One that has none is repeated for every stage."""
        if value not in self.stage_dims:
            value = self.declare(call(partial(lax.broadcast, sizes=(self.stages,)), [value], source, ops))
        if (old := self.stage_dims[value]) == dim:
            return value
        return self.declare(call(partial(jnp.moveaxis, source=old, destination=dim), [value], source, ops), dim)
