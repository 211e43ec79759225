"""Defines the per-device program: one list of instructions that every device runs on its own blocks.

Every array has a sharding, and every movement of data is an instruction. `x @ w`, with the contracted dimension split
over "model", becomes

    %0 : f32[8, 64/model] = argument(x)
    %1 : f32[64/model, 32] = argument(w)
    %2 : f32[8, 32] partial(model) = dot_general(%0, %1)
    %3 : f32[8/model, 32] = reduce_scatter(%2)

Since all devices run the same list, they all issue the same collectives in the same order. An idle pipeline stage may
skip a loop, but only one whose collectives involve nobody else (idle_stages.py).
"""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import cache
from typing import Any, NamedTuple, TypeGuard

import numpy as np

from meshcut.ir import ArrayType, Barrier, Cond, Op, Scan, Source, Value, While
from meshcut.ir.control_flow import due_fraction_of, trips_of
from meshcut.ir.fingerprint import fingerprint
from meshcut.rules import Rule, Strategy, users_code_under
from meshcut.rules.attention.operation import Form
from meshcut.sharding import Kind, Mesh, Sharding, Transfer, Window

TypedTransfer = tuple[Transfer, Any]
"""A transfer, and the dtype of the array that it moves."""


@dataclass(eq=False, slots=True)
class Array:
    """A value of the single-device program, in one particular sharding."""

    value: Value
    sharding: Sharding

    @property
    def type(self) -> ArrayType:
        """The type of the whole array, as it is held. A partial sum of narrow floats is float32."""
        return self.value.type.held_in(self.sharding)

    @property
    def block_type(self) -> ArrayType:
        """The type of one device's block, padding included."""
        return ArrayType(self.sharding.block_shape(self.value.shape), self.type.dtype)

    def __str__(self) -> str:
        return self.type.describe(self.sharding, exact=True)


@dataclass(eq=False, slots=True)
class Constant:
    """Makes a replicated array from `Value.constant`. It has no operands."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class Compute:
    """Runs one operation on this device's blocks, as the operation's rule prescribes for the chosen strategy."""

    operands: list[Array]
    results: list[Array]
    source: Source
    op: Op
    rule: Rule
    strategy: Strategy
    work_s: float = 0.0
    """The predicted time of the arithmetic, if it is divided evenly over the mesh."""
    transfers: list[TypedTransfer] = field(default_factory=list)
    """The communication that the rule does itself, such as halo exchanges, in order."""
    stream: "QueueStream | None" = None
    """Another way to do that communication, which a backend with streams takes (overlap/queues.py)."""
    split: "SplitHop | None" = None
    """Set on a hop that a backend may split in two, and on the instruction that needs what the hop brings."""
    flops_per_sent_byte: float = 1.0
    """The arithmetic that takes as long as one byte of the rule's own communication."""

    @property
    def buckets(self) -> list[list[TypedTransfer]]:
        """The transfers, grouped into the collectives that carry them."""
        return [[transfer] for transfer in self.transfers]


@dataclass(eq=False, slots=True)
class Reshard:
    """Moves each operand into the sharding of the matching result. Several travel together as one collective.

    An array travels in the operand's type. A sum of narrow floats that this completes is rounded once it has arrived.
    """

    operands: list[Array]
    results: list[Array]
    sources: list[Source]

    @property
    def source(self) -> Source:
        return self.sources[0]

    @property
    def transfers(self) -> list[TypedTransfer]:
        return [
            (Transfer(old.value.shape, old.sharding, new.sharding), old.type.dtype)
            for old, new in zip(self.operands, self.results, strict=True)
        ]

    @property
    def buckets(self) -> list[list[TypedTransfer]]:
        """The transfers, grouped into the collectives that carry them."""
        return [self.transfers]

    @property
    def is_local(self) -> bool:
        """Whether each device only slices its own blocks, and so sends nothing."""
        return all(transfer.kind is Kind.SLICE for transfer, _ in self.transfers)


@dataclass(eq=False, slots=True)
class AsyncStart(Reshard):
    """Starts a reshard that travels while later instructions run. Only an AsyncDone may use its results."""


@dataclass(eq=False, slots=True)
class Stream(AsyncStart):
    """Starts a reshard of a scan's stacked inputs or outputs, which travel in slabs of rows while that scan runs.

    An incoming stream stands before its scan, which may read each row as soon as it arrives. An outgoing stream stands
    after its scan, but is the only user of those outputs, so each slab can leave as soon as the scan has written it.
    """

    slabs: tuple[range, ...]
    """The rows of each slab, in the order of the scan's trips."""
    is_outgoing: bool

    @property
    def buckets(self) -> list[list[TypedTransfer]]:
        return [
            [(replace(transfer, shape=(len(slab), *transfer.shape[1:])), dtype) for transfer, dtype in self.transfers]
            for slab in self.slabs
        ]


@dataclass(eq=False, slots=True)
class QueueStream(Stream):
    """Moves a pipeline's microbatches, shaped [microbatches, stages, ...], to or from one end of it while it runs.

    It is no instruction of its own, but belongs to a `Compute`. Each slab goes from one stage to one other.
    """

    routes: tuple[Window, ...]
    """The position along the stage dimension that each stage wants, in each slab."""
    exit: "QueueStream | None" = None
    """The stream that takes the same queue out of the pipeline again, if that is wanted."""

    @property
    def buckets(self) -> list[list[TypedTransfer]]:
        ((whole, dtype),) = self.transfers
        rest = [None] * (len(whole.shape) - 2)
        return [
            [(replace(whole, shape=(len(slab), *whole.shape[1:]), windows=(None, route, *rest)), dtype)]
            for slab, route in zip(self.slabs, self.routes, strict=True)
        ]


@dataclass(eq=False, slots=True)
class AsyncDone:
    """Waits for all the results of one AsyncStart, and passes them on."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class MakePartial:
    """Makes a sum partial over more sub-axes without communication: one device keeps it, and the others hold zero."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class Control:
    """The base class of the instructions for the control flow in ir/control_flow.py.

    No array changes its sharding as it enters or leaves a body.
    """

    operands: list[Array]
    results: list[Array]
    source: Source
    op: Op
    bodies: list["Body"]

    @property
    def trips(self) -> int:
        """How many times the bodies are expected to run."""
        return trips_of(self.op)

    @property
    def due_trips(self) -> Fraction | int:
        """The same on average, if the trips that are not due are left out."""
        return self.trips * due_fraction_of(self.op)


@dataclass(eq=False, slots=True)
class ScanLoop(Control):
    """Runs a scan, whose one body is `bodies[0]`."""

    op: Scan
    outflow: Stream | None = None
    """The outgoing stream that takes some of the outputs away as they are written."""
    only_if: "BusyFlag | None" = None
    """Set if the devices of an idle pipeline stage may skip the whole loop (idle_stages.py)."""
    fills_bubbles: bool = False
    """Whether it is a part of a pipeline's slot for which no other stage waits (overlap/slots.py)."""
    handed: int = 0
    """How many of the last results only later parts of the slot read, which are skipped whenever this one is."""


class BusyFlag(NamedTuple):
    """The operand of a loop that says whether this device's stage has any use for the loop's results."""

    position: int
    busy_fraction: Fraction
    """The part of the ticks in which it does, which is the same for all stages."""


@dataclass(eq=False, slots=True)
class SplitHop:
    """A hop as two halves: `hop` only sends, and in the next tick `reader` first receives `held` (split_hops.py)."""

    hop: Compute
    reader: Compute
    held: Array
    is_busy: Array
    """Says whether this device's stage does either half in the present tick."""
    busy_fraction: Fraction


@dataclass(eq=False, slots=True)
class PipelinedScan(Control):
    """Runs a scan whose body is cut into three (prefetch, main, drain) that run one trip apart.

    overlap/loop_pipelining.py says what each takes and returns.
    """

    op: Scan


@dataclass(eq=False, slots=True)
class WhileLoop(Control):
    """Runs a while loop. The bodies are the test, whose result is replicated, and the loop's body."""

    op: While


@dataclass(eq=False, slots=True)
class Branch(Control):
    """Runs the one body that the first operand picks. That operand is replicated, so all devices pick the same."""

    op: Cond


@dataclass(eq=False, slots=True)
class OptimizationBarrier(Control):
    """Passes its operands through, and stops XLA from moving or merging work across it. It has no bodies."""

    op: Barrier


Instruction = Constant | Compute | Reshard | AsyncDone | MakePartial | Control


@dataclass(eq=False, slots=True)
class Body:
    """A list of instructions with parameters and results. It is the per-device counterpart of a Region."""

    params: list[Array]
    instructions: list[Instruction]
    results: list[Array]

    def walk(self) -> Iterator[Instruction]:
        """Yields every instruction in program order, each before those nested inside it."""
        for instruction in self.instructions:
            yield instruction
            for body in bodies_of(instruction):
                yield from body.walk()


@dataclass(eq=False)
class Program:
    """The code that every device of a mesh runs for one function."""

    mesh: Mesh
    main: Body


def bodies_of(instruction: Instruction) -> list[Body]:
    """Returns the bodies nested directly inside an instruction."""
    return instruction.bodies if isinstance(instruction, Control) else []


def applies(instruction: Instruction, name: str) -> TypeGuard[Compute]:
    """Returns whether an instruction runs the operation of this name."""
    return isinstance(instruction, Compute) and instruction.op.name == name


def communicates(instruction: Instruction) -> bool:
    """Returns whether an instruction, or one that is nested inside it, moves data between devices."""
    if isinstance(instruction, Compute | Reshard):
        return any(transfer.kind is not Kind.SLICE for transfer, _ in instruction.transfers)
    return any(communicates(each) for body in bodies_of(instruction) for each in body.instructions)


def needs_agreement(instruction: Instruction) -> bool:
    """Returns whether data decides which collectives an instruction issues. All devices then check each decision."""
    return isinstance(instruction, WhileLoop | Branch) and communicates(instruction)


def agreement(mesh: Mesh) -> TypedTransfer:
    """Returns the collective in which all devices meet to check a decision."""
    return Transfer((), Sharding((), mesh.sub_axes), Sharding(())), np.dtype(np.int32)


def is_light(instruction: Instruction) -> bool:
    """Returns whether an instruction can be moved without moving heavy arithmetic, control flow or a rule's halos."""
    if isinstance(instruction, Compute):
        return not instruction.rule.is_heavy and not instruction.transfers
    return not isinstance(instruction, Control | AsyncStart | AsyncDone)


def program_hash(program: Program) -> str:
    """Returns a hash of everything that decides what devices do. File names and line numbers are left out."""
    numbers: dict[Array, int] = {}
    hash_of = cache(lambda item: fingerprint(item).digest)  # A large program has few distinct shardings.

    def define(arrays: list[Array]) -> Any:
        return [(numbers.setdefault(each, len(numbers)), each.type, hash_of(each.sharding)) for each in arrays]

    def details(instruction: Instruction) -> Any:
        match instruction:
            case Constant():
                return instruction.results[0].value.constant
            case Compute(op=op, rule=rule, strategy=strategy, stream=stream):
                slabs = [stream.slabs] if stream else []
                lending = [instruction.flops_per_sent_byte] if instruction.transfers and "block" in op.params else []
                if isinstance(form := op.params.get("form"), Form):  # The numerics say which kernels a GPU runs.
                    op = replace(op, params=op.params | {"form": form._replace(is_coarse=False)})
                return op, hash_of(strategy), *slabs, *lending, *users_code_under(op, rule, strategy)
            case Control():
                return instruction.op.attributes, [describe_body(body) for body in instruction.bodies]
            case Stream():
                return instruction.slabs, instruction.is_outgoing
        return None

    def describe_body(body: Body) -> Any:
        params = define(body.params)
        instructions = [
            (type(each).__name__, [numbers[array] for array in each.operands], define(each.results), details(each))
            for each in body.instructions
        ]
        return params, instructions, [numbers[array] for array in body.results]

    names = [param.value.name for param in program.main.params]
    return fingerprint(program.mesh, names, describe_body(program.main)).digest[:16]
