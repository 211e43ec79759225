"""The per-device program: one list of instructions that every device runs, on its own blocks."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

from meshcut.ir import ArrayType, Op, Source, Value
from meshcut.rules import Rule, Strategy
from meshcut.sharding import Kind, Mesh, Sharding, Transfer


@dataclass(eq=False, slots=True)
class Array:
    """A value of the single-device program, in one particular sharding."""

    value: Value
    sharding: Sharding

    @property
    def type(self) -> ArrayType:
        return self.value.type

    @property
    def block_type(self) -> ArrayType:
        return ArrayType(self.sharding.block_shape(self.value.shape), self.value.dtype)

    def __str__(self) -> str:
        return self.type.describe(self.sharding)


@dataclass(eq=False, slots=True)
class Constant:
    """Makes a replicated array from `Value.constant`."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class Compute:
    """Runs an operation's rule on blocks."""

    operands: list[Array]
    results: list[Array]
    source: Source
    op: Op
    rule: Rule
    strategy: Strategy
    transfers: list[tuple[Transfer, Any]] = field(default_factory=list)
    """What the rule itself communicates, such as halos, in order and with dtypes."""

    @property
    def buckets(self) -> list[list[tuple[Transfer, Any]]]:
        return [[move] for move in self.transfers]


@dataclass(eq=False, slots=True)
class Reshard:
    """Moves each operand into its result's sharding. Several make a bucket, and travel as one collective."""

    operands: list[Array]
    results: list[Array]
    sources: list[Source]

    @property
    def source(self) -> Source:
        return self.sources[0]

    @property
    def transfers(self) -> list[tuple[Transfer, Any]]:
        return [
            (Transfer(old.value.shape, old.sharding, new.sharding), old.value.dtype)
            for old, new in zip(self.operands, self.results, strict=True)
        ]

    @property
    def buckets(self) -> list[list[tuple[Transfer, Any]]]:
        """The collectives that it travels as."""
        return [self.transfers]

    @property
    def is_local(self) -> bool:
        return all(transfer.kind is Kind.SLICE for transfer, _ in self.transfers)


@dataclass(eq=False, slots=True)
class AsyncStart(Reshard):
    """A reshard that travels while later instructions run. Only a AsyncDone may use its results."""


@dataclass(eq=False, slots=True)
class Stream(AsyncStart):
    """A AsyncStart of stacks that travel in slabs of rows, while one scan works through them.

    That scan may read an incoming stream's results before their AsyncDone. A stream that leaves stands after its scan,
    but is the only user of those results, so each slab can go once the scan has made it.
    """

    slabs: tuple[range, ...]
    """In the order of the scan's trips."""
    leaves: bool

    @property
    def buckets(self) -> list[list[tuple[Transfer, Any]]]:
        return [
            [(replace(transfer, shape=(len(slab), *transfer.shape[1:])), dtype) for transfer, dtype in self.transfers]
            for slab in self.slabs
        ]


@dataclass(eq=False, slots=True)
class AsyncDone:
    """Waits for all the results of one AsyncStart, and passes them on."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class MakePartial:
    """Makes a sum partial over more parts, with no communication: the first device keeps it, the rest hold zero."""

    operands: list[Array]
    results: list[Array]
    source: Source


@dataclass(eq=False, slots=True)
class Control:
    """A scan, while, cond or barrier, as described in ir/graph.py, or a pipeline (overlap/pipeline.py).

    Shardings do not change across its edges.
    """

    operands: list[Array]
    results: list[Array]
    source: Source
    op: Op
    bodies: list["Body"]
    outflow: Stream | None = None
    """The stream that takes some of a scan's results away as they are made."""


Instruction = Constant | Compute | Reshard | AsyncDone | MakePartial | Control


@dataclass(eq=False, slots=True)
class Body:
    params: list[Array]
    instructions: list[Instruction]
    results: list[Array]

    def walk(self) -> Iterator[Instruction]:
        for instruction in self.instructions:
            yield instruction
            for body in instruction.bodies if isinstance(instruction, Control) else ():
                yield from body.walk()


@dataclass(eq=False)
class Program:
    mesh: Mesh
    main: Body
