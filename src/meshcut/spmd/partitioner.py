"""Writes down what the plan implies: each operation on its blocks, and a reshard wherever shardings disagree."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.errors import BadInput
from meshcut.ir import Op, Region, Source, Value
from meshcut.planner import Plan, route
from meshcut.rules import ShardContext
from meshcut.sharding import Sharding, Transfer
from meshcut.spmd.program import Array, Body, Compute, Constant, Control, Instruction, MakePartial, Program, Reshard


def partition(plan: Plan) -> Program:
    return Program(plan.mesh, _BodyWriter(plan).write(plan.graph, plan.result_shardings, Source()))


class _BodyWriter:
    def __init__(self, plan: Plan):
        self.plan = plan
        self.arrays: dict[Value, Array] = {}
        self.instructions: list[Instruction] = []

    def write(self, region: Region, result_shardings: Sequence[Sharding], source: Source) -> Body:
        params = self.define(region.params)
        for op in region.ops:
            if op in self.plan.strategies:
                self.compute(op)
            elif op.name in ("share", "constrain"):
                self.rename(op)
            else:
                self.control(op)
        made_at = {result: op.source for op in region.ops for result in op.results}
        wanted = zip(region.results, result_shardings, strict=True)
        results = [self.obtain(value, sharding, made_at.get(value, source)) for value, sharding in wanted]
        return Body(params, self.instructions, results)

    def define(self, values: Sequence[Value]) -> list[Array]:
        self.arrays.update((value, Array(value, self.plan.shardings[value])) for value in values)
        return [self.arrays[value] for value in values]

    def rename(self, op: Op) -> None:
        """A new array belongs to the new value, which tells the verifier that its route ends here."""
        (old,), (new,) = op.operands, op.results
        self.arrays[new] = self.obtain(old, self.plan.shardings[new], op.source)
        if self.arrays[new] is not self.arrays[old]:
            self.arrays[new].value = new

    def obtain_all(self, op: Op, shardings: Sequence[Sharding]) -> list[Array]:
        wanted = list(zip(op.operands, shardings, strict=True))
        arrays = {key: self.obtain(*key, op.source) for key in dict.fromkeys(wanted)}
        return [arrays[key] for key in wanted]

    def obtain(self, value: Value, sharding: Sharding, source: Source) -> Array:
        if value.constant is not None and value not in self.arrays:
            self.arrays[value] = Array(value, Sharding.replicated(value.rank))
            self.instructions.append(Constant([], [self.arrays[value]], source))
        array = self.arrays[value]
        if array.sharding == sharding:
            return array
        for step in route(
            value.shape, value.dtype.itemsize, array.sharding, sharding, self.plan.mesh, self.plan.target
        ):
            self.instructions.append(Reshard([array], [array := Array(array.value, step.destination)], [source]))
        if array.sharding != sharding:
            self.instructions.append(MakePartial([array], [array := Array(array.value, sharding)], source))
        return array

    def compute(self, op: Op) -> None:
        rule, strategy = self.plan.strategies[op]
        operands = self.obtain_all(op, [port.sharding(strategy) for port in rule.ports[: len(op.operands)]])
        instruction = Compute(operands, self.define(op.results), op.source, op, rule, strategy)
        if any(sub_axes and factor.moved for factor, sub_axes in zip(rule.factors, strategy, strict=False)):
            instruction.transfers = _transfers_of(instruction)
        self.instructions.append(instruction)

    def control(self, op: Op) -> None:
        results = [self.plan.shardings[result] for result in op.results]
        inside = [self.plan.shardings[param] for param in op.regions[0].params] if op.regions else results
        if op.name == "cond":
            inside = [Sharding.replicated(0), *inside]
        operands = self.obtain_all(op, [_with_rank(*pair) for pair in zip(inside, op.operands, strict=True)])
        bodies: list[Body] = []
        for region in op.regions:
            shardings = [Sharding.replicated(0)] if op.name == "while" and not bodies else results
            shardings = [_with_rank(*pair) for pair in zip(shardings, region.results, strict=True)]
            bodies.append(_BodyWriter(self.plan).write(region, shardings, op.source))
        self.instructions.append(Control(operands, self.define(op.results), op.source, op, bodies))


def _with_rank(sharding: Sharding, value: Value) -> Sharding:
    """Adds or removes the unsplit leading dimension along which a scan stacks."""
    return replace(sharding, dims=((), *sharding.dims)[len(sharding.dims) + 1 - value.rank :])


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
        return jnp.zeros(transfer.destination_shape, block.dtype)

    def run(device: jax.Array, *blocks: jax.Array) -> list[jax.Array]:
        return ShardContext(instruction.op, instruction.rule, instruction.strategy, device, record, lambda _: None).run(
            blocks
        )

    blocks = [jax.ShapeDtypeStruct(*operand.block_type) for operand in instruction.operands]
    jax.eval_shape(run, jax.ShapeDtypeStruct((), np.int32), *blocks)
    return transfers
