"""Writes down what a sharded graph implies: each operation on its blocks, and a reshard wherever shardings disagree.

The partitioner makes no choices of its own, and knows no operation by name. Rules supply the code for each block.
"""

from collections.abc import Sequence
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.errors import BadInput
from meshcut.ir import Barrier, Cond, Identity, Op, Region, Scan, Source, Value, While
from meshcut.planner import ShardedGraph, reshard_path
from meshcut.rules import ShardContext
from meshcut.sharding import Sharding, Transfer
from meshcut.spmd.program import (
    Array,
    Body,
    Branch,
    Compute,
    Constant,
    Instruction,
    MakePartial,
    OptimizationBarrier,
    Program,
    Reshard,
    ScanLoop,
    TypedTransfer,
    WhileLoop,
)

_SCALAR = Sharding.replicated(0)


def partition(sharded: ShardedGraph) -> Program:
    """Returns the per-device program, with one instruction for each step of each reshard."""
    return Program(sharded.mesh, _BodyWriter(sharded).write(sharded.graph, sharded.result_shardings, Source()))


class _BodyWriter:
    """Partitions one region."""

    def __init__(self, sharded: ShardedGraph):
        self.sharded = sharded
        self.arrays: dict[Value, Array] = {}
        self.instructions: list[Instruction] = []

    def write(self, region: Region, result_shardings: Sequence[Sharding], source: Source) -> Body:
        params = self.define(region.params)
        for op in region.ops:
            self.add(op)
        defined_at = {result: op.source for op in region.ops for result in op.results}
        wanted = zip(region.results, result_shardings, strict=True)
        results = [self.obtain(value, sharding, defined_at.get(value, source)) for value, sharding in wanted]
        return Body(params, self.instructions, results)

    def add(self, op: Op) -> None:
        results = self.shardings(op.results)
        match op:
            case Scan():
                operands = self.obtain_operands(op, self.shardings(op.body.params))
                bodies = [self.nested(op, op.body, results)]
                self.instructions.append(ScanLoop(operands, self.define(op.results), op.source, op, bodies))
            case While():
                operands = self.obtain_operands(op, self.shardings(op.test.params))
                bodies = [self.nested(op, op.test, [_SCALAR]), self.nested(op, op.body, results)]
                self.instructions.append(WhileLoop(operands, self.define(op.results), op.source, op, bodies))
            case Cond():
                operands = self.obtain_operands(op, [_SCALAR, *self.shardings(op.regions[0].params)])
                bodies = [self.nested(op, branch, results) for branch in op.regions]
                self.instructions.append(Branch(operands, self.define(op.results), op.source, op, bodies))
            case Barrier():
                operands = self.obtain_operands(op, results)
                self.instructions.append(OptimizationBarrier(operands, self.define(op.results), op.source, op, []))
            case Identity():
                self.pass_through(op)
            case _:
                self.compute(op)

    def shardings(self, values: Sequence[Value]) -> list[Sharding]:
        return [self.sharded.shardings[value] for value in values]

    def define(self, values: Sequence[Value]) -> list[Array]:
        self.arrays.update((value, Array(value, self.sharded.shardings[value])) for value in values)
        return [self.arrays[value] for value in values]

    def nested(self, op: Op, region: Region, result_shardings: Sequence[Sharding]) -> Body:
        shardings = [_with_rank(*pair) for pair in zip(result_shardings, region.results, strict=True)]
        return _BodyWriter(self.sharded).write(region, shardings, op.source)

    def pass_through(self, op: Identity) -> None:
        """Reshards the operand if need be. The new array takes the result's value, which marks the end of its path."""
        (old,), (new,) = op.operands, op.results
        self.arrays[new] = self.obtain(old, self.sharded.shardings[new], op.source)
        if self.arrays[new] is not self.arrays[old]:
            self.arrays[new].value = new

    def compute(self, op: Op) -> None:
        rule, strategy = self.sharded.strategies[op]
        operands = self.obtain_operands(op, [port.sharding(strategy) for port in rule.ports[: len(op.operands)]])
        work_s = self.sharded.target.seconds(rule.work) / self.sharded.mesh.size
        instruction = Compute(operands, self.define(op.results), op.source, op, rule, strategy, work_s)
        splits = zip(rule.factors, strategy, strict=False)
        if sending := tuple(each for factor, sub_axes in splits if factor.comm_fraction for each in sub_axes):
            instruction.flops_per_sent_byte = self.sharded.target.flops_per_sent_byte(self.sharded.mesh, sending)
            instruction.transfers = _transfers_of(instruction)
        self.instructions.append(instruction)

    def obtain_operands(self, op: Op, shardings: Sequence[Sharding]) -> list[Array]:
        wanted = [(value, _with_rank(sharding, value)) for value, sharding in zip(op.operands, shardings, strict=True)]
        arrays = {key: self.obtain(*key, op.source) for key in dict.fromkeys(wanted)}
        return [arrays[key] for key in wanted]

    def obtain(self, value: Value, sharding: Sharding, source: Source) -> Array:
        """Returns `value` in the given sharding, after adding whatever instructions that takes."""
        if value.constant is not None and value not in self.arrays:
            self.arrays[value] = Array(value, Sharding.replicated(value.rank))
            self.instructions.append(Constant([], [self.arrays[value]], source))
        array, mesh, target = self.arrays[value], self.sharded.mesh, self.sharded.target
        if array.sharding == sharding:
            return array
        for step in reshard_path(value.type, array.sharding, sharding, mesh, target):
            before, array = array, Array(array.value, step.destination)
            self.instructions.append(Reshard([before], [array], [source]))
        if array.sharding != sharding:
            before, array = array, Array(array.value, sharding)
            self.instructions.append(MakePartial([before], [array], source))
        return array


def _with_rank(sharding: Sharding, value: Value) -> Sharding:
    """Turns the sharding of a row into that of its stack, or the reverse, to match the rank of `value`."""
    if len(sharding.dims) == value.rank:
        return sharding
    return replace(sharding, dims=((), *sharding.dims) if len(sharding.dims) < value.rank else sharding.dims[1:])


def _transfers_of(instruction: Compute) -> list[TypedTransfer]:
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
        context = ShardContext(instruction.op, instruction.rule, instruction.strategy, device, record, lambda _: None)
        return replace(context, flops_per_sent_byte=instruction.flops_per_sent_byte).run(blocks)

    blocks = [jax.ShapeDtypeStruct(*operand.block_type) for operand in instruction.operands]
    jax.eval_shape(run, jax.ShapeDtypeStruct((), np.int32), *blocks)
    return transfers
