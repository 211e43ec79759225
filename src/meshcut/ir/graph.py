"""Defines the graph that the compiler works on: values, operations and regions.

A graph is a jaxpr in a form that is easy to rewrite. It is in SSA form, describes one device, and says nothing about
shardings except where the user wrote a constraint. `tanh(x @ w)` prints as

    (%0 : f32[8, 64] "x", %1 : f32[64, 32] "w") {
      %2 : f32[8, 32] = dot_general[...](%0, %1)  model.py:7
      %3 : f32[8, 32] = tanh(%2)  model.py:7
      return %3
    }

A plain `Op` applies a JAX primitive, and keeps that primitive's name and parameters. Loops, branches and the few
operations that Meshcut adds are subclasses of `Op`, in control_flow.py.
"""

import enum
import math
import os
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cache
from typing import Any, NamedTuple, Self

import jax
import numpy as np

from meshcut.ir.settings import Settings
from meshcut.project.own_code import installed_path
from meshcut.sharding import ReduceOp, Sharding

_SHORT_NAMES = {"bfloat": "bf", "float": "f", "uint": "u", "int": "i", "complex": "c"}


class ArrayType(NamedTuple):
    """The shape and dtype of an array."""

    shape: tuple[int, ...]
    dtype: Any
    """A NumPy dtype, or the dtype of a typed PRNG key."""

    @property
    def rank(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def bytes(self) -> int:
        return self.size * self.dtype.itemsize

    @property
    def is_key(self) -> bool:
        """Whether the elements are typed PRNG keys."""
        return not isinstance(self.dtype, np.dtype) and jax.dtypes.issubdtype(self.dtype, jax.dtypes.prng_key)

    @property
    def is_packed(self) -> bool:
        """Whether an element is narrower than a byte, so that XLA may pack several into one."""
        return not self.is_key and self.dtype != np.bool_ and jax.dtypes.itemsize_bits(self.dtype) < 8

    @property
    def is_quantised(self) -> bool:
        """Whether the dtype is packed or an 8-bit float. Such types are too coarse to hold partial sums."""
        return self.is_packed or (self.dtype.itemsize == 1 and jax.dtypes.issubdtype(self.dtype, np.floating))

    @property
    def is_summable(self) -> bool:
        """Whether the array may be held as a partial sum, with one term on each of several devices."""
        return not self.is_key and jax.dtypes.issubdtype(self.dtype, np.number) and not self.is_quantised

    @property
    def dtype_name(self) -> str:
        """The short name that JAX prints, such as "bf16"."""
        return _short_name(self.dtype)

    def stacked(self, rows: int) -> "ArrayType":
        """Returns the type of `rows` such arrays, stacked along a new leading dimension."""
        return ArrayType((rows, *self.shape), self.dtype)

    def as_terms(self, reduce_op: ReduceOp | None = ReduceOp.SUM) -> "ArrayType":
        """Returns the type of one term of this array, be it a device's or a trip's.

        The terms of a sum or a product of floats are at least float32, and only the complete result is rounded. Terms
        that nearly cancel would otherwise lose all their digits, or overflow although the result does not.
        """
        is_widened = reduce_op in (ReduceOp.SUM, ReduceOp.PROD) and is_narrow_float(self.dtype)
        return self._replace(dtype=np.dtype(np.float32)) if is_widened else self

    def held_in(self, sharding: Sharding) -> "ArrayType":
        """Returns the type in which devices hold and send the array, which is that of its terms while it is partial."""
        return self.as_terms(sharding.reduce_op) if sharding.partial else self

    def describe(self, sharding: Sharding, exact: bool = False) -> str:
        """Writes the type as it is held in a sharding, such as "f32[1024/data, 4096] partial(model)"."""
        return self.held_in(sharding).dtype_name + sharding.describe(self.shape, exact)

    def __str__(self) -> str:
        return f"{self.dtype_name}[{', '.join(map(str, self.shape))}]"


@cache
def is_narrow_float(dtype: Any) -> bool:
    """Returns whether a dtype is a float of fewer than 32 bits, whose sums are accumulated in float32."""
    return jax.dtypes.issubdtype(dtype, np.floating) and dtype.itemsize < 4


@cache
def _short_name(dtype: Any) -> str:
    name = str(dtype)
    return next((name.replace(long, short) for long, short in _SHORT_NAMES.items() if name.startswith(long)), name)


class Phase(enum.Enum):
    """The part of a training step that an operation belongs to."""

    FORWARD = "forward"
    """The user wrote the operation. The optimizer's update counts as forward too."""
    BACKWARD = "backward"
    """The operation computes gradients, or recomputes what they need. A front end says so, or phases.py finds it."""


class Frame(NamedTuple):
    """A line of model code, and the qualified name of the function that it is in."""

    file: str
    line: int
    function: str


@dataclass(frozen=True, slots=True)
class Source:
    """Where an operation came from: a line of model code, and whether differentiation derived it from there."""

    file: str = ""
    line: int = 0
    phase: Phase = Phase.FORWARD
    stack: tuple[Frame, ...] = field(default=(), compare=False, repr=False)
    """The calls in model code that led to the line, from the outermost to the line itself."""
    is_recomputed: bool = field(default=False, compare=False, repr=False)
    """Whether it is in the backward pass only to repeat forward code, and is no derivative."""
    is_flash: bool = field(default=False, compare=False, repr=False)
    """Whether it spells out part of an attention that its framework gives to a FlashAttention kernel on a GPU."""

    def in_phase(self, phase: Phase, is_recomputed: bool = False) -> "Source":
        return Source(self.file, self.line, phase, self.stack, is_recomputed, self.is_flash)

    @property
    def is_backward(self) -> bool:
        return self.phase is Phase.BACKWARD

    def __str__(self) -> str:
        """Writes "model.py:7" for the user's own file, and "maxtext/layers/moe.py:1328" for an installed one."""
        if not self.file:
            return "(no source line)"
        return f"{installed_path(self.file) or os.path.basename(self.file)}:{self.line}"


@dataclass(eq=False, slots=True)
class Value:
    """One array in the graph. It is a parameter of a region, a result of an operation, or a constant."""

    type: ArrayType
    name: str = ""
    """The path of the pytree leaf, if the value is one of the program's arguments."""
    constant: Any = None
    """The array itself, if it is part of the program. No operation defines a constant, and every device holds it."""

    @property
    def shape(self) -> tuple[int, ...]:
        return self.type.shape

    @property
    def dtype(self) -> Any:
        return self.type.dtype

    @property
    def rank(self) -> int:
        return len(self.type.shape)


Renaming = dict[Value, Value]
"""Maps values to those that replace them. A value that is absent stands for itself."""


@dataclass(eq=False, slots=True)
class Op:
    """An operation, which defines its results from its operands."""

    name: str
    operands: list[Value]
    results: list[Value]
    params: dict[str, Any] = field(default_factory=dict)
    """The JAX primitive's parameters."""
    source: Source = Source()
    primitive: Any = None
    """The JAX primitive. It is None for the subclasses in control_flow.py."""
    regions: tuple["Region", ...] = ()
    """The code nested inside a loop or a branch."""
    context: Settings = ()
    """The settings of JAX that the user changed around this operation alone. Its code is traced under them."""
    origin: Hashable = None
    """What this has in common with its copies, while a pass runs. See passes/floats/decisions.py."""
    known: tuple[list[Any], Hashable] | None = field(default=None, repr=False)
    """The parts from which `operation_key` last described this operation, and that key."""

    @property
    def phase(self) -> Phase:
        return self.source.phase

    @property
    def attributes(self) -> dict[str, Any]:
        """Everything besides the name, operands, regions and context that decides what the operation computes."""
        return self.params

    def clone(self, renaming: Renaming) -> Self:
        """Returns a copy that reads the renamed operands and defines new values, which it adds to `renaming`."""
        operands, results = renamed(self.operands, renaming), _redefined(self.results, renaming)
        if type(self) is Op:  # Nearly all are, and `replace` would take twice as long.
            unchanged = (self.source, self.primitive, (), self.context, self.origin, self.known)
            return type(self)(self.name, operands, results, dict(self.params), *unchanged)
        regions = tuple(region.copy() for region in self.regions)
        return replace(self, operands=operands, results=results, regions=regions, params=dict(self.params))


@dataclass(eq=False, slots=True)
class Region:
    """A list of operations with parameters and results: a whole function, a loop's body, or a branch.

    A region captures nothing. It uses only its own parameters, its own operations' results, and constants.
    """

    params: list[Value]
    ops: list[Op]
    results: list[Value]

    def walk(self) -> Iterator[Op]:
        """Yields every operation in program order, each before those nested inside it."""
        for op in self.ops:
            yield op
            for region in op.regions:
                yield from region.walk()

    def walk_regions(self) -> Iterator["Region"]:
        """Yields this region and then every region nested inside it, in program order."""
        yield self
        for op in self.ops:
            for region in op.regions:
                yield from region.walk_regions()

    def copy(self) -> "Region":
        """Returns a copy that shares only constants with the original, so either may be changed freely."""
        renaming: Renaming = {}
        params = _redefined(self.params, renaming)
        ops = [op.clone(renaming) for op in self.ops]
        return Region(params, ops, renamed(self.results, renaming))

    def producers(self) -> dict[Value, Op]:
        """Maps each value that one of the region's own operations defines to that operation."""
        return {result: op for op in self.ops for result in op.results}

    def users(self) -> dict[Value, list[Op | None]]:
        """Maps each value to its users, with one entry for each use. None stands for a use as the region's result."""
        users: dict[Value, list[Op | None]] = {}
        for op in self.ops:
            for operand in op.operands:
                users.setdefault(operand, []).append(op)
        for result in self.results:
            users.setdefault(result, []).append(None)
        return users

    def used(self) -> set[Value]:
        """Returns the values that the region's own operations read, and its results."""
        return set(self.results).union(*[op.operands for op in self.ops])

    def substitute(self, renaming: Renaming) -> None:
        """Replaces every use of the given values in this region."""
        is_untouched = renaming.keys().isdisjoint
        for op in self.ops:
            op.operands = op.operands[:] if is_untouched(op.operands) else renamed(op.operands, renaming)
        self.results = renamed(self.results, renaming)


def renamed(values: Iterable[Value], renaming: Renaming) -> list[Value]:
    """Returns the values that replace `values`."""
    return [renaming.get(value, value) for value in values]


def _redefined(values: list[Value], renaming: Renaming) -> list[Value]:
    fresh = []
    for value in values:
        renaming[value] = new = Value(value.type, value.name)
        fresh.append(new)
    return fresh
