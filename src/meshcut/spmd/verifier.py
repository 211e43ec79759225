"""Checks a per-device program from first principles, before anything is compiled or run.

The verifier shares no logic with the planner or the partitioner. It derives each sharding again from the operation's
factors. If the program passes, devices that must agree on a branch or a loop's test hold the same data, so all of them
issue the same collectives in the same order. It also checks that no reshard passes through a block larger than both of
its ends, which is the guarantee that nothing is replicated as a fallback, and that no term of a sum is held or sent as
a float of fewer than 32 bits.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from meshcut.errors import MeshcutError
from meshcut.ir import ArrayType, Source
from meshcut.ir.graph import is_narrow_float
from meshcut.rules.factors import AnyOf, Dim, Factor, factors_of
from meshcut.sharding import Mesh, ReduceOp, Sharding, SubAxis, Transfer, num_shards
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Branch,
    Compute,
    Constant,
    Control,
    Instruction,
    MakePartial,
    OptimizationBarrier,
    PipelinedScan,
    Program,
    Reshard,
    ScanLoop,
    Stream,
    WhileLoop,
)


class InvalidProgram(MeshcutError):
    """The compiler, or a custom rule, produced a program that could give a wrong answer."""


def verify(program: Program, whole_paths: bool = True) -> None:
    """Raises InvalidProgram if the program could give a wrong answer.

    Overlap cuts reshard paths into pieces, so a program that has been overlapped is checked with `whole_paths=False`.
    """
    verifier = _Verifier(program.mesh, whole_paths)
    verifier.body(program.main)
    for array in (*program.main.params, *program.main.results):
        verifier.require(not array.sharding.partial, "an argument or result is left partial", array)


class _Path(NamedTuple):
    """The block sizes, in elements, that an array has had since its value was defined: the first, and the largest."""

    first: int
    largest: int


class _Verifier:
    """Walks a program once, and checks each instruction against what has been defined before it."""

    def __init__(self, mesh: Mesh, whole_paths: bool):
        self.whole_paths = whole_paths
        self.mesh_sub_axes = frozenset(mesh.sub_axes)
        self.defined: set[Array] = set()
        self.checked_shardings: set[Sharding] = set()
        self.paths: dict[Array, _Path] = {}
        self.streams_read: set[Stream] = set()
        self.source = Source()

    def require(self, holds: object, problem: str, *arrays: object) -> None:
        if not holds:
            raise InvalidProgram(
                f"The partitioned program is wrong at {self.source}: {problem} ({'; '.join(map(str, arrays))}).\n"
                "If this operation has a custom rule, check it. Otherwise it is a fault in Meshcut; please report it."
            )

    def body(self, body: Body) -> None:
        visible: set[Array] = set()
        in_flight: list[list[Array]] = []
        self.define(body.params, visible)
        for instruction in body.instructions:
            self.source = instruction.source
            if isinstance(instruction, AsyncDone):
                self.require(instruction.operands in in_flight, "a transfer is finished that is not on its way")
                in_flight.remove(instruction.operands)
            else:
                streamed = self.streams(instruction, body, in_flight) if isinstance(instruction, ScanLoop) else []
                settled = [operand for operand in instruction.operands if operand not in streamed]
                self.use(settled, visible, arrived=not isinstance(instruction, Reshard))
            if isinstance(instruction, AsyncStart):
                in_flight.append(instruction.results)
            self.define(instruction.results, set() if isinstance(instruction, AsyncStart) else visible)
            self.instruction(instruction)
        self.require(not in_flight, "a transfer is never finished")
        self.use(body.results, visible, arrived=True)

    def streams(self, loop: ScanLoop, body: Body, in_flight: list[list[Array]]) -> list[Array]:
        """Checks the streams that a scan reads and fills. Returns the operands that it may read while in flight."""
        consts, carries, _ = loop.op.split_operands(loop.operands)
        _, outputs = loop.op.split_results(loop.results)
        if outgoing := loop.outflow:
            self.slabs(outgoing, loop)
            uses = [*(operand for each in body.instructions for operand in each.operands), *body.results]
            is_own = all(array in outputs and uses.count(array) == 1 for array in outgoing.operands)
            self.require(
                outgoing.is_outgoing and is_own and outgoing in body.instructions, "a stream takes what is not its own"
            )
        inflows = (each for each in body.instructions if isinstance(each, Stream) and each.results in in_flight)
        for stream in (each for each in inflows if not each.is_outgoing and each.results[0] in loop.operands):
            self.slabs(stream, loop)
            self.require(stream not in self.streams_read, "two loops read one stream")
            self.streams_read.add(stream)
            return [array for array in stream.results if array not in (*consts, *carries)]
        return []

    def slabs(self, stream: Stream, loop: ScanLoop) -> None:
        in_order = stream.slabs[::-1] if loop.op.reverse else stream.slabs
        rows = [row for slab in in_order for row in slab]
        self.require(rows == list(range(loop.op.length)), "a stream's slabs do not follow its loop's trips")
        for array in (*stream.operands, *stream.results):
            self.require(not array.sharding.dims[0], "a stream's rows are split", array)

    def define(self, arrays: Sequence[Array], visible: set[Array]) -> None:
        for array in arrays:
            self.require(array not in self.defined, "an array is defined twice", array.type)
            self.sharding(array.sharding, array.type.shape)
            self.terms(array.sharding, array.block_type.dtype, array)
            self.defined.add(array)
            visible.add(array)

    def use(self, arrays: Sequence[Array], visible: set[Array], arrived: bool) -> None:
        """Checks that arrays are defined. `arrived` says that they are used as they are, and not resharded again."""
        for array in arrays:
            self.require(array in visible, "an array is used before it is defined", array)
            if arrived:
                self.end_path(array)

    def sharding(self, sharding: Sharding, shape: tuple[int, ...]) -> None:
        self.require(len(sharding.dims) == len(shape), "a sharding has the wrong rank", sharding, shape)
        if sharding not in self.checked_shardings:
            self.distinct([*sharding.split_sub_axes, *sharding.partial], sharding.describe(shape))
            self.checked_shardings.add(sharding)

    def terms(self, sharding: Sharding, dtype: Any, what: object) -> None:
        is_arithmetic = sharding.partial and sharding.reduce_op in (ReduceOp.SUM, ReduceOp.PROD)
        self.require(not (is_arithmetic and is_narrow_float(dtype)), "a partial sum is narrower than float32", what)

    def distinct(self, sub_axes: list[SubAxis], what: object) -> None:
        self.require(
            len(self.mesh_sub_axes & {*sub_axes}) == len(sub_axes), "a sub-axis is unknown or used twice", what
        )

    def instruction(self, instruction: Instruction) -> None:
        match instruction:
            case Constant():
                for array in instruction.results:
                    is_whole = array.value.constant is not None and _is_replicated(array)
                    self.require(is_whole, "a constant is not whole on every device", array)
            case Compute():
                self.compute(instruction)
            case Reshard():
                for old, new in zip(instruction.operands, instruction.results, strict=True):
                    self.reshard(old, new)
            case AsyncDone():
                self.alike(instruction.operands, instruction.results)
            case MakePartial():
                self.make_partial(instruction.operands[0], instruction.results[0])
            case Control():
                self.control(instruction)
                for body in instruction.bodies:
                    self.body(body)

    def compute(self, instruction: Compute) -> None:
        op, rule, strategy = instruction.op, instruction.rule, instruction.strategy
        arrays = (*instruction.operands, *instruction.results)
        types = [value.type for value in (*op.operands, *op.results)]
        self.require(
            [array.value.type for array in arrays] == types, "operands or results have the wrong types", op.name
        )
        self.require(len(strategy) == len(rule.factors) + len(rule.linear), "a strategy does not fit its rule", op.name)
        self.distinct([sub_axis for sub_axes in strategy for sub_axis in sub_axes], op.name)
        split = {factor: sub_axes for factor, sub_axes in zip(rule.factors, strategy, strict=False) if sub_axes}
        deferred = list(zip(rule.linear, strategy[len(rule.factors) :], strict=True))

        for index, (array, dims) in enumerate(zip(instruction.operands, rule.operands, strict=True)):
            self.dims(array, dims, split)
            allowed = {sub_axis for group, sub_axes in deferred if index in group for sub_axis in sub_axes}
            self.require({*array.sharding.partial} <= allowed, "a partial array is used where it is not linear", array)
            self.partial(array, allowed, ReduceOp.SUM)
        for array, dims in zip(instruction.results, rule.results, strict=True):
            self.dims(array, dims, split)
            unreduced = {sub_axis for _, sub_axes in deferred for sub_axis in sub_axes}
            if rule.reduce_op:
                unreduced |= {sub_axis for sub_axes in split.values() for sub_axis in sub_axes} - {
                    *array.sharding.split_sub_axes
                }
            self.partial(array, unreduced, rule.reduce_op or ReduceOp.SUM)

        fractions_sent = [
            factor.comm_fraction(num_shards(sub_axes)) for factor, sub_axes in split.items() if factor.comm_fraction
        ]
        self.require(math.inf not in fractions_sent, "a rule forbids this split", op.name)
        self.require(fractions_sent or not instruction.transfers, "a rule communicates without saying so", op.name)
        for transfer, dtype in instruction.transfers:
            self.transfer(transfer)
            self.terms(transfer.source, dtype, op.name)

    def dims(self, array: Array, dims: Sequence[Dim], split: dict[Factor, tuple[SubAxis, ...]]) -> None:
        """Checks that each dimension is split by exactly the sub-axes of its factors."""
        for actual, dim in zip(array.sharding.dims, dims, strict=True):
            expected: tuple[SubAxis, ...] = ()
            majors_are_full = True
            for factor in factors_of(dim):
                sub_axes = split.get(factor, ())
                self.require(majors_are_full or not sub_axes, "a minor factor is split before its major one", array)
                majors_are_full &= isinstance(dim, AnyOf) or num_shards(sub_axes) >= factor.size
                expected += sub_axes
            self.require(actual == expected, "an array is not split as its rule and strategy say", array)

    def partial(self, array: Array, sub_axes: set[SubAxis], reduce_op: ReduceOp) -> None:
        matches = {*array.sharding.partial} == sub_axes and (not sub_axes or array.sharding.reduce_op is reduce_op)
        self.require(matches, "an array is not partial as its rule and strategy say", array)

    def transfer(self, transfer: Transfer) -> None:
        source, destination = transfer.source, transfer.destination
        self.sharding(source, transfer.shape)
        self.sharding(destination, transfer.shape)
        stays_apart = {*destination.partial} <= {*source.partial} and destination.reduce_op is source.reduce_op
        self.require(stays_apart or not destination.partial, "a transfer makes terms that its source lacks", transfer)
        self.require(len(transfer.windows) in (0, len(transfer.shape)), "windows have the wrong rank", transfer)
        for window, sub_axes in zip(transfer.windows, destination.dims, strict=False):
            self.require(not window or len(window.starts) == num_shards(sub_axes), "a block has no window", transfer)

    def reshard(self, old: Array, new: Array) -> None:
        self.require(old.value.type == new.value.type, "a reshard changes a type", old, new)
        self.transfer(Transfer(old.type.shape, old.sharding, new.sharding))
        size = old.block_type.size
        first, largest = self.paths.get(old, _Path(size, size))
        self.paths[new] = _Path(first, max(largest, size))
        if new.value is not old.value:  # A constraint or a reshard point chose this sharding, so the path ends here.
            self.end_path(new)
            del self.paths[new]

    def end_path(self, array: Array) -> None:
        if self.whole_paths and (path := self.paths.get(array)):
            is_bounded = path.largest <= max(path.first, array.block_type.size)
            self.require(is_bounded, "a reshard passes through a block larger than both of its ends", array)

    def make_partial(self, old: Array, new: Array) -> None:
        stays = old.value.type == new.value.type and old.sharding.dims == new.sharding.dims
        self.require(stays, "making a sum partial moves data", old, new)
        are_sums = old.sharding.reduce_op is new.sharding.reduce_op is ReduceOp.SUM
        self.require(
            are_sums and {*old.sharding.partial} <= {*new.sharding.partial},
            "making a sum partial drops terms",
            old,
            new,
        )

    def control(self, control: Control) -> None:
        match control:
            case OptimizationBarrier():
                self.alike(control.operands, control.results)
            case ScanLoop():
                self.scan(control, *control.bodies)
            case PipelinedScan():
                self.pipelined_scan(control, *control.bodies)
            case WhileLoop():
                self.while_loop(control, *control.bodies)
            case Branch():
                self.predicate(control.operands[0])
                for body in control.bodies:
                    self.alike(control.operands[1:], body.params)
                    self.alike(control.results, body.results)
            case _:
                self.require(False, "the control flow is of an unknown kind", control.op.name)

    def scan(self, loop: ScanLoop | PipelinedScan, body: Body) -> None:
        consts, carries, inputs = loop.op.split_operands(loop.operands)
        const_params, carry_params, input_rows = loop.op.split_operands(body.params)
        updates, output_rows = loop.op.split_results(body.results)
        final, outputs = loop.op.split_results(loop.results)
        self.alike(consts, const_params)
        for others in (carry_params, updates, final):
            self.alike(carries, others)
        self.alike(inputs, input_rows, stacked=True)
        self.alike(outputs, output_rows, stacked=True)
        if loop.op.due_fraction < 1:
            has_flags = input_rows[-1].type == ArrayType((), np.dtype(bool)) and isinstance(loop, ScanLoop)
            self.require(has_flags and not outputs, "a loop cannot tell which of its trips are due", input_rows[-1])
            self.predicate(inputs[-1])

    def pipelined_scan(self, loop: PipelinedScan, prefetch: Body, main: Body, drain: Body) -> None:
        taken, kept = len(loop.operands), len(main.results) - len(drain.params)
        consts, _, rows = loop.op.split_operands(main.params[:taken])
        self.alike([*consts, *rows], prefetch.params)
        self.alike(prefetch.results, main.params[taken:])
        self.alike(main.results[kept:], drain.params)
        self.scan(loop, Body(main.params[:taken], [], [*main.results[:kept], *drain.results]))

    def while_loop(self, loop: WhileLoop, test: Body, body: Body) -> None:
        self.alike(loop.operands, test.params)
        self.alike(loop.operands, body.params)
        self.alike(loop.op.split_operands(loop.operands)[1], body.results)
        self.alike(body.results, loop.results)
        self.predicate(*test.results)

    def predicate(self, array: Array) -> None:
        self.require(_is_replicated(array), "devices could disagree on a branch or a loop's test", array)

    def alike(self, outer: Sequence[Array], inner: Sequence[Array], stacked: bool = False) -> None:
        """Checks that arrays have equal types and shardings, apart from a leading dimension if `outer` is stacked."""
        self.require(len(outer) == len(inner), "control flow passes the wrong number of arrays", len(outer), len(inner))
        for one, other in zip(outer, inner, strict=True):
            sharding = Sharding(((),) * stacked + other.sharding.dims, other.sharding.partial, other.sharding.reduce_op)
            same_type = one.type.shape[stacked:] == other.type.shape and one.type.dtype == other.type.dtype
            self.require(
                same_type and one.sharding == sharding, "an array changes as it crosses control flow", one, other
            )


def _is_replicated(array: Array) -> bool:
    return not array.sharding.split_sub_axes and not array.sharding.partial
