"""Checks a per-device program from first principles, before anything is compiled or run.

It shares no logic with the planner or the partitioner: each sharding is derived again from the operation's factors. If
it passes, devices that must agree hold the same data, so all of them take the same path through the same collectives.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from meshcut.errors import MeshcutError
from meshcut.ir import Source
from meshcut.rules.factors import AnyOf, Dim, Factor, factors_of
from meshcut.sharding import Mesh, ReduceOp, Sharding, SubAxis, Transfer, num_shards
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Compute,
    Constant,
    Control,
    Instruction,
    MakePartial,
    Program,
    Reshard,
    Stream,
)


class InvalidProgram(MeshcutError):
    """The compiler, or a custom rule, produced a program that could give a wrong answer."""


def verify(program: Program, whole_routes: bool = True) -> None:
    """Overlap cuts routes into pieces, so their bound on memory can only be checked before it."""
    checker = _Checker(program.mesh, whole_routes)
    checker.body(program.main)
    for array in (*program.main.params, *program.main.results):
        checker.require(not array.sharding.partial, "an argument or result is left partial", array)


class _Journey(NamedTuple):
    """The reshards that an array has come through, since its value was made. Sizes are of blocks, in elements."""

    first: int
    largest: int


class _Checker:
    def __init__(self, mesh: Mesh, whole_routes: bool):
        self.whole_routes = whole_routes
        self.mesh_sub_axes = frozenset(mesh.sub_axes)
        self.defined: set[Array] = set()
        self.sound_shardings: set[Sharding] = set()
        self.journeys: dict[Array, _Journey] = {}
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
        flying: list[list[Array]] = []
        self.define(body.params, visible)
        for instruction in body.instructions:
            self.source = instruction.source
            if isinstance(instruction, AsyncDone):
                self.require(instruction.operands in flying, "a transfer is finished that is not on its way")
                flying.remove(instruction.operands)
            else:
                streamed = self.streams(instruction, body, flying) if isinstance(instruction, Control) else []
                settled = [operand for operand in instruction.operands if operand not in streamed]
                self.use(settled, visible, arrived=not isinstance(instruction, Reshard))
            if isinstance(instruction, AsyncStart):
                flying.append(instruction.results)
            self.define(instruction.results, set() if isinstance(instruction, AsyncStart) else visible)
            self.instruction(instruction)
        self.require(not flying, "a transfer is never finished")
        self.use(body.results, visible, arrived=True)

    def streams(self, loop: Control, body: Body, flying: list[list[Array]]) -> list[Array]:
        """Checks the streams that a loop reads and fills. Returns the operands that it may read before their AsyncDone."""  # noqa: E501
        if loop.op.name != "scan":
            self.require(not loop.outflow, "only a scan can fill a stream", loop.op.name)
            return []
        consts, carries = loop.op.params["num_consts"], loop.op.params["num_carry"]
        if leaving := loop.outflow:
            self.slabs(leaving, loop)
            uses = [*(operand for each in body.instructions for operand in each.operands), *body.results]
            is_own = all(array in loop.results[carries:] and uses.count(array) == 1 for array in leaving.operands)
            self.require(
                leaving.leaves and is_own and leaving in body.instructions, "a stream takes what is not its own"
            )
        inflows = (each for each in body.instructions if isinstance(each, Stream) and each.results in flying)
        for stream in (each for each in inflows if not each.leaves and each.results[0] in loop.operands):
            self.slabs(stream, loop)
            self.require(stream not in self.streams_read, "two loops read one stream")
            self.streams_read.add(stream)
            return [array for array in stream.results if array not in loop.operands[: consts + carries]]
        return []

    def slabs(self, stream: Stream, loop: Control) -> None:
        in_order = stream.slabs[::-1] if loop.op.params["reverse"] else stream.slabs
        rows = [row for slab in in_order for row in slab]
        self.require(rows == list(range(loop.op.params["length"])), "a stream's slabs do not follow its loop's trips")
        for array in (*stream.operands, *stream.results):
            self.require(not array.sharding.dims[0], "a stream's rows are split", array)

    def define(self, arrays: Sequence[Array], visible: set[Array]) -> None:
        for array in arrays:
            self.require(array not in self.defined, "an array is defined twice", array.type)
            self.sharding(array.sharding, array.type.shape)
            self.defined.add(array)
            visible.add(array)

    def use(self, arrays: Sequence[Array], visible: set[Array], arrived: bool) -> None:
        for array in arrays:
            self.require(array in visible, "an array is used before it is defined", array)
            if arrived:
                self.end_journey(array)

    def sharding(self, sharding: Sharding, shape: tuple[int, ...]) -> None:
        self.require(len(sharding.dims) == len(shape), "a sharding has the wrong rank", sharding, shape)
        if sharding not in self.sound_shardings:
            self.distinct([*sharding.split_sub_axes, *sharding.partial], sharding.describe(shape))
            self.sound_shardings.add(sharding)

    def distinct(self, sub_axes: list[SubAxis], what: object) -> None:
        self.require(
            len(self.mesh_sub_axes & {*sub_axes}) == len(sub_axes), "a mesh part is unknown or used twice", what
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
                self.unreduce(instruction.operands[0], instruction.results[0])
            case Control():
                getattr(self, f"control_{instruction.op.name}")(instruction)
                for body in instruction.bodies:
                    self.body(body)

    def compute(self, instruction: Compute) -> None:
        op, rule, strategy = instruction.op, instruction.rule, instruction.strategy
        arrays = (*instruction.operands, *instruction.results)
        types = [value.type for value in (*op.operands, *op.results)]
        self.require([array.type for array in arrays] == types, "operands or results have the wrong types", op.name)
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
            owed = {sub_axis for _, sub_axes in deferred for sub_axis in sub_axes}
            if rule.reduce_op:
                owed |= {sub_axis for sub_axes in split.values() for sub_axis in sub_axes} - {
                    *array.sharding.split_sub_axes
                }
            self.partial(array, owed, rule.reduce_op or ReduceOp.SUM)

        shares_sent = [factor.moved(num_shards(sub_axes)) for factor, sub_axes in split.items() if factor.moved]
        self.require(math.inf not in shares_sent, "a rule forbids this split", op.name)
        self.require(shares_sent or not instruction.transfers, "a rule communicates without saying so", op.name)
        for transfer, _ in instruction.transfers:
            self.transfer(transfer)

    def dims(self, array: Array, dims: Sequence[Dim], split: dict[Factor, tuple[SubAxis, ...]]) -> None:
        for actual, dim in zip(array.sharding.dims, dims, strict=True):
            expected: tuple[SubAxis, ...] = ()
            majors_are_spent = True
            for factor in factors_of(dim):
                sub_axes = split.get(factor, ())
                self.require(majors_are_spent or not sub_axes, "a minor factor is split before its major one", array)
                majors_are_spent &= isinstance(dim, AnyOf) or num_shards(sub_axes) >= factor.size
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
        self.require(old.type == new.type, "a reshard changes a type", old, new)
        self.transfer(Transfer(old.type.shape, old.sharding, new.sharding))
        size = old.block_type.size
        first, largest = self.journeys.get(old, _Journey(size, size))
        self.journeys[new] = _Journey(first, max(largest, size))
        if new.value is not old.value:  # A sharding that was chosen for its own sake: by a constraint, or to be shared.
            self.end_journey(new)
            del self.journeys[new]

    def end_journey(self, array: Array) -> None:
        if self.whole_routes and (journey := self.journeys.get(array)):
            is_bounded = journey.largest <= max(journey.first, array.block_type.size)
            self.require(is_bounded, "a route passes through a block larger than both of its ends", array)

    def unreduce(self, old: Array, new: Array) -> None:
        self.require(old.type == new.type and old.sharding.dims == new.sharding.dims, "unreduce moves data", old, new)
        are_sums = old.sharding.reduce_op is new.sharding.reduce_op is ReduceOp.SUM
        self.require(are_sums and {*old.sharding.partial} <= {*new.sharding.partial}, "unreduce drops terms", old, new)

    def control_barrier(self, barrier: Control) -> None:
        self.alike(barrier.operands, barrier.results)

    def control_scan(self, loop: Control) -> None:
        consts, carries, (body,) = loop.op.params["num_consts"], loop.op.params["num_carry"], loop.bodies
        unstacked = consts + carries
        self.alike(loop.operands[:unstacked], body.params[:unstacked])
        self.alike(loop.operands[consts:unstacked], body.results[:carries])
        self.alike(loop.operands[consts:unstacked], loop.results[:carries])
        self.alike(loop.operands[unstacked:], body.params[unstacked:], stacked=True)
        self.alike(loop.results[carries:], body.results[carries:], stacked=True)

    def control_pipeline(self, loop: Control) -> None:
        consts, carries, (ahead, main, behind) = loop.op.params["num_consts"], loop.op.params["num_carry"], loop.bodies
        taken, kept = len(loop.operands), len(main.results) - len(behind.params)
        self.alike([*main.params[:consts], *main.params[consts + carries : taken]], ahead.params)
        self.alike(ahead.results, main.params[taken:])
        self.alike(main.results[kept:], behind.params)
        whole = Body(main.params[:taken], [], [*main.results[:kept], *behind.results])
        self.control_scan(Control(loop.operands, loop.results, loop.source, loop.op, [whole]))

    def control_while(self, loop: Control) -> None:
        test, body = loop.bodies
        self.alike(loop.operands, test.params)
        self.alike(loop.operands, body.params)
        self.alike(loop.operands[loop.op.params["num_consts"] :], body.results)
        self.alike(body.results, loop.results)
        self.predicate(*test.results)

    def control_cond(self, branch: Control) -> None:
        self.predicate(branch.operands[0])
        for body in branch.bodies:
            self.alike(branch.operands[1:], body.params)
            self.alike(branch.results, body.results)

    def predicate(self, array: Array) -> None:
        self.require(_is_replicated(array), "devices could disagree on a branch or a loop's test", array)

    def alike(self, outer: Sequence[Array], inner: Sequence[Array], stacked: bool = False) -> None:
        self.require(len(outer) == len(inner), "control flow passes the wrong number of arrays", len(outer), len(inner))
        for one, other in zip(outer, inner, strict=True):
            sharding = Sharding(((),) * stacked + other.sharding.dims, other.sharding.partial, other.sharding.reduce_op)
            same_type = one.type.shape[stacked:] == other.type.shape and one.type.dtype == other.type.dtype
            self.require(
                same_type and one.sharding == sharding, "an array changes as it crosses control flow", one, other
            )


def _is_replicated(array: Array) -> bool:
    return not array.sharding.split_sub_axes and not array.sharding.partial
