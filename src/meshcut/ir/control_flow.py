"""Defines the operations that are not JAX primitives: loops, branches, and identities that steer the compiler.

Every operation keeps its operands and results in flat lists, so that generic code need not know its class. A loop
divides those lists into groups, as `jax.lax.scan` does:

    operands         consts   initial carries   stacked inputs
    body.params      consts   carries           one row of each input
    body.results              next carries      one row of each output
    results                   final carries     stacked outputs

Use `Scan.consts`, `carries`, `inputs` and `outputs` to read a scan by group, and `Scan.rewire` to change it.
`ScanBuilder`, in build.py, makes a new one.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from fractions import Fraction
from typing import Any, NamedTuple, TypeVar

from meshcut.ir.annotate import Spec
from meshcut.ir.graph import Op, Region, Source, Value

T = TypeVar("T")

ASSUMED_WHILE_TRIPS = 8
"""The number of trips that costs and reported traffic assume for a `while` loop that has no counter."""


class Const(NamedTuple):
    """A value that is the same in every trip of a scan."""

    operand: Value
    param: Value


class Carry(NamedTuple):
    """A value that each trip of a scan passes to the next."""

    initial: Value
    param: Value
    update: Value
    final: Value


class Input(NamedTuple):
    """An array of which each trip of a scan reads one row."""

    stack: Value
    row: Value


class Output(NamedTuple):
    """An array of which each trip of a scan writes one row."""

    row: Value
    stack: Value


@dataclass(eq=False, slots=True, kw_only=True)
class Loop(Op):
    """The base class of `Scan` and `While`."""

    num_consts: int
    num_carry: int

    @property
    def body(self) -> Region:
        return self.regions[-1]

    @property
    def trips(self) -> int:
        """How many times the body is expected to run."""
        raise NotImplementedError

    def split_operands(self, items: Sequence[T]) -> tuple[list[T], list[T], list[T]]:
        """Divides anything that lines up with the operands into consts, carries and stacked inputs."""
        first_input = self.num_consts + self.num_carry
        return list(items[: self.num_consts]), list(items[self.num_consts : first_input]), list(items[first_input:])

    def split_results(self, items: Sequence[T]) -> tuple[list[T], list[T]]:
        """Divides anything that lines up with the results into carries and stacked outputs."""
        return list(items[: self.num_carry]), list(items[self.num_carry :])


@dataclass(eq=False, slots=True, kw_only=True)
class Scan(Loop):
    """A loop with a fixed number of trips, like `jax.lax.scan`. Its only region is the body."""

    name: str = field(default="scan", init=False)
    length: int
    reverse: bool = False
    """Whether the trips go from the last row to the first."""
    due_fraction: Fraction | int = 1
    """The part of its trips that are due, over all its runs. If it is below 1, the last stacked input says which.

    The others come last, and change no carry, so they need not be made. Such a scan has no stacked outputs.
    """

    @property
    def trips(self) -> int:
        return self.length

    @property
    def attributes(self) -> dict[str, Any]:
        due = {"due_fraction": str(self.due_fraction)} if self.due_fraction != 1 else {}
        return {name: getattr(self, name) for name in ("length", "reverse", "num_consts", "num_carry")} | due

    @property
    def consts(self) -> list[Const]:
        """The operands that are the same in every trip, each with its parameter in the body."""
        return list(map(Const, self.split_operands(self.operands)[0], self.body.params))

    @property
    def carries(self) -> list[Carry]:
        """The values that each trip passes to the next."""
        initial, params = self.split_operands(self.operands)[1], self.split_operands(self.body.params)[1]
        return list(map(Carry, initial, params, self.body.results, self.results))

    @property
    def inputs(self) -> list[Input]:
        """The stacked operands, of which each trip reads one row."""
        return list(map(Input, self.split_operands(self.operands)[2], self.split_operands(self.body.params)[2]))

    @property
    def outputs(self) -> list[Output]:
        """The stacked results, of which each trip writes one row."""
        return list(map(Output, self.split_results(self.body.results)[1], self.split_results(self.results)[1]))

    def rewire(
        self,
        *,
        consts: Sequence[Const] | None = None,
        carries: Sequence[Carry] | None = None,
        inputs: Sequence[Input] | None = None,
        outputs: Sequence[Output] | None = None,
    ) -> None:
        """Replaces the groups that are given, both outside the loop and in its body."""
        consts = self.consts if consts is None else consts
        carries = self.carries if carries is None else carries
        inputs = self.inputs if inputs is None else inputs
        outputs = self.outputs if outputs is None else outputs
        if outputs or [row for _, row in inputs[-1:]] != self.body.params[-1:]:
            self.due_fraction = 1  # Making every trip is always right.
        entering = [*consts, *((carry.initial, carry.param) for carry in carries), *inputs]
        leaving = [*((carry.update, carry.final) for carry in carries), *outputs]
        self.num_consts, self.num_carry = len(consts), len(carries)
        self.operands, self.body.params = [outer for outer, _ in entering], [inner for _, inner in entering]
        self.body.results, self.results = [inner for inner, _ in leaving], [outer for _, outer in leaving]


@dataclass(eq=False, slots=True, kw_only=True)
class While(Loop):
    """A loop that runs while its test holds. The regions are the test and the body, and both take every operand."""

    name: str = field(default="while", init=False)
    counted_trips: int | None = None
    """The number of trips, if the test compares a counter with a limit. Only cost estimates use it."""

    @property
    def test(self) -> Region:
        """The region that decides whether to make another trip."""
        return self.regions[0]

    @property
    def trips(self) -> int:
        return ASSUMED_WHILE_TRIPS if self.counted_trips is None else self.counted_trips

    @property
    def attributes(self) -> dict[str, Any]:
        return {"length": self.counted_trips, "num_consts": self.num_consts, "num_carry": self.num_carry}


@dataclass(eq=False, slots=True)
class Cond(Op):
    """A branch, like `jax.lax.switch`. The first operand picks a region, which takes the other operands."""

    name: str = field(default="cond", init=False)

    def add_operand(self, operand: Value) -> None:
        """Passes one more value to every branch, as its last parameter."""
        self.operands.append(operand)
        for branch in self.regions:
            branch.params.append(Value(operand.type))


@dataclass(eq=False, slots=True)
class Identity(Op):
    """The base class of operations whose results equal their operands, one for one."""


@dataclass(eq=False, slots=True)
class Barrier(Identity):
    """An optimization barrier. It stops XLA from merging recomputed work with the forward pass that it repeats."""

    name: str = field(default="barrier", init=False)

    @staticmethod
    def over(values: Sequence[Value], source: Source) -> "Barrier":
        """Makes a barrier with a new result for each of `values`."""
        return Barrier(list(values), [Value(value.type) for value in values], source=source)


@dataclass(eq=False, slots=True, kw_only=True)
class Constrain(Identity):
    """A sharding constraint that the user wrote. Its one result must have the sharding that `spec` describes."""

    name: str = field(default="constrain", init=False)
    spec: Spec
    is_staged: bool = False
    """Whether a pipeline has put a dimension of stages before those of `spec`. It takes its sub-axes from them."""

    @property
    def attributes(self) -> dict[str, Any]:
        return {"spec": self.spec, "is_staged": self.is_staged or None}

    @property
    def name_in_reports(self) -> str:
        return f"the constraint at {self.source}"


@dataclass(eq=False, slots=True)
class ReshardPoint(Identity):
    """A place where the planner may reshard one value once for several users. See passes/reshard_points.py."""

    name: str = field(default="reshard_point", init=False)


def due_fraction_of(op: Op) -> Fraction | int:
    """Returns the part of `trips_of(op)` that is really made."""
    return op.due_fraction if isinstance(op, Scan) else 1


def trips_of(op: Op) -> int:
    """Returns how many times the regions of `op` are expected to run each time that it does."""
    return op.trips if isinstance(op, Loop) else 1
