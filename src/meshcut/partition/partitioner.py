"""Writes down what the plan implies: each operation on its blocks, and a reshard wherever layouts disagree."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.errors import BadInput
from meshcut.ir import Op, Region, Source, Value
from meshcut.layout import Layout, Transfer
from meshcut.partition.program import Array, Body, Compute, Constant, Control, Instruction, Program, Reshard, Unreduce
from meshcut.planner import Plan, route
from meshcut.rules import Local


def partition(plan: Plan) -> Program:
    return Program(plan.mesh, _BodyWriter(plan).write(plan.graph, plan.result_layouts, Source()))


class _BodyWriter:
    def __init__(self, plan: Plan):
        self.plan = plan
        self.arrays: dict[Value, Array] = {}
        self.instructions: list[Instruction] = []

    def write(self, region: Region, result_layouts: Sequence[Layout], source: Source) -> Body:
        params = self.define(region.params)
        for op in region.ops:
            if op in self.plan.strategies:
                self.compute(op)
            elif op.name in ("share", "constrain"):
                self.rename(op)
            else:
                self.control(op)
        made_at = {result: op.source for op in region.ops for result in op.results}
        wanted = zip(region.results, result_layouts, strict=True)
        results = [self.obtain(value, layout, made_at.get(value, source)) for value, layout in wanted]
        return Body(params, self.instructions, results)

    def define(self, values: Sequence[Value]) -> list[Array]:
        self.arrays.update((value, Array(value, self.plan.layouts[value])) for value in values)
        return [self.arrays[value] for value in values]

    def rename(self, op: Op) -> None:
        """A new array belongs to the new value, which tells the verifier that its route ends here."""
        (old,), (new,) = op.operands, op.results
        self.arrays[new] = self.obtain(old, self.plan.layouts[new], op.source)
        if self.arrays[new] is not self.arrays[old]:
            self.arrays[new].value = new

    def obtain_all(self, op: Op, layouts: Sequence[Layout]) -> list[Array]:
        wanted = list(zip(op.operands, layouts, strict=True))
        arrays = {key: self.obtain(*key, op.source) for key in dict.fromkeys(wanted)}
        return [arrays[key] for key in wanted]

    def obtain(self, value: Value, layout: Layout, source: Source) -> Array:
        if value.constant is not None and value not in self.arrays:
            self.arrays[value] = Array(value, Layout.replicated(value.rank))
            self.instructions.append(Constant([], [self.arrays[value]], source))
        array = self.arrays[value]
        if array.layout == layout:
            return array
        for step in route(value.shape, value.dtype.itemsize, array.layout, layout, self.plan.mesh, self.plan.links):
            self.instructions.append(Reshard([array], [array := Array(array.value, step.target)], [source]))
        if array.layout != layout:
            self.instructions.append(Unreduce([array], [array := Array(array.value, layout)], source))
        return array

    def compute(self, op: Op) -> None:
        rule, strategy = self.plan.strategies[op]
        operands = self.obtain_all(op, [port.layout(strategy) for port in rule.ports[: len(op.operands)]])
        instruction = Compute(operands, self.define(op.results), op.source, op, rule, strategy)
        if any(parts and factor.moved for factor, parts in zip(rule.factors, strategy, strict=False)):
            instruction.transfers = _transfers_of(instruction)
        self.instructions.append(instruction)

    def control(self, op: Op) -> None:
        results = [self.plan.layouts[result] for result in op.results]
        inside = [self.plan.layouts[param] for param in op.regions[0].params] if op.regions else results
        if op.name == "cond":
            inside = [Layout.replicated(0), *inside]
        operands = self.obtain_all(op, [_with_rank(*pair) for pair in zip(inside, op.operands, strict=True)])
        bodies: list[Body] = []
        for region in op.regions:
            layouts = [Layout.replicated(0)] if op.name == "while" and not bodies else results
            layouts = [_with_rank(*pair) for pair in zip(layouts, region.results, strict=True)]
            bodies.append(_BodyWriter(self.plan).write(region, layouts, op.source))
        self.instructions.append(Control(operands, self.define(op.results), op.source, op, bodies))


def _with_rank(layout: Layout, value: Value) -> Layout:
    """Adds or removes the unsplit leading dimension along which a scan stacks."""
    return replace(layout, dims=((), *layout.dims)[len(layout.dims) + 1 - value.rank :])


def _transfers_of(instruction: Compute) -> list[tuple[Transfer, Any]]:
    """Traces the rule without running it, to make its own communication explicit in the program."""
    transfers = []

    def record(transfer: Transfer, block: jax.Array) -> jax.Array:
        if block.shape != transfer.source_shape:
            raise BadInput(
                f'The rule for "{instruction.op.name}" at {instruction.source} sends a block of shape {block.shape}, '
                f"but its transfer describes {transfer.source_shape}. Correct the rule."
            )
        transfers.append((transfer, block.dtype))
        return jnp.zeros(transfer.target_shape, block.dtype)

    def run(device: jax.Array, *blocks: jax.Array) -> list[jax.Array]:
        return Local(instruction.op, instruction.rule, instruction.strategy, device, record, lambda _: None).run(blocks)

    blocks = [jax.ShapeDtypeStruct(*operand.block_type) for operand in instruction.operands]
    jax.eval_shape(run, jax.ShapeDtypeStruct((), np.int32), *blocks)
    return transfers
