"""Values, operations and regions.

Operations keep JAX's primitive names and parameters, apart from these, which the importer puts in one form:

    scan        (consts, carries, stacked) -> (carries, stacked); one region
    while       (consts, carries) -> carries; the regions are the test and the body, and both take every operand.
                It has a `length` if its trips can be counted
    cond        (index, operands) -> results; a region for each branch
    barrier     passes its operands through, where `jax.checkpoint` starts to recompute
    constrain   passes its operand through, in the sharding that the user asked for
    share       passes its operand through; the planner adds these where a reshard may serve several users
"""

import math
import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.sharding import Sharding

_SHORT_NAMES = {"bfloat": "bf", "float": "f", "uint": "u", "int": "i", "complex": "c"}


class ArrayType(NamedTuple):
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
        return not isinstance(self.dtype, np.dtype) and jax.dtypes.issubdtype(self.dtype, jax.dtypes.prng_key)

    @property
    def is_packed(self) -> bool:
        """Whether an element is narrower than a byte, so that XLA may pack several into one."""
        return not self.is_key and self.dtype != np.bool_ and jax.dtypes.itemsize_bits(self.dtype) < 8

    @property
    def is_quantised(self) -> bool:
        return self.is_packed or (self.dtype.itemsize == 1 and jax.dtypes.issubdtype(self.dtype, np.floating))

    @property
    def is_summable(self) -> bool:
        """Whether devices may each hold a term of it."""
        return not self.is_key and jax.dtypes.issubdtype(self.dtype, np.number) and not self.is_quantised

    @property
    def dtype_name(self) -> str:
        return _short_name(self.dtype)

    def describe(self, sharding: Sharding) -> str:
        return self.dtype_name + sharding.describe(self.shape)

    def __str__(self) -> str:
        return f"{self.dtype_name}[{', '.join(map(str, self.shape))}]"


@cache
def _short_name(dtype: Any) -> str:
    name = str(dtype)
    return next((name.replace(long, short) for long, short in _SHORT_NAMES.items() if name.startswith(long)), name)


class Source(NamedTuple):
    """The line of the user's code that made an operation."""

    file: str = ""
    line: int = 0
    backward: bool = False
    """Whether differentiation made it."""

    def __str__(self) -> str:
        return f"{os.path.basename(self.file)}:{self.line}" if self.file else "(no source line)"


@dataclass(eq=False, slots=True)
class Value:
    type: ArrayType
    name: str = ""
    """The leaf's path, for the program's arguments."""
    constant: Any = None
    """Set for an array that is part of the program. No operation makes it, and every device has all of it."""

    @property
    def shape(self) -> tuple[int, ...]:
        return self.type.shape

    @property
    def dtype(self) -> Any:
        return self.type.dtype

    @property
    def rank(self) -> int:
        return len(self.type.shape)


@dataclass(eq=False, slots=True)
class Op:
    name: str
    operands: list[Value]
    results: list[Value]
    params: dict[str, Any] = field(default_factory=dict)
    source: Source = Source()
    primitive: Any = None
    regions: tuple["Region", ...] = ()


@dataclass(eq=False, slots=True)
class Region:
    """Straight-line code. It uses only its own parameters, its own results and constants."""

    params: list[Value]
    ops: list[Op]
    results: list[Value]

    def walk(self) -> Iterator[Op]:
        for op in self.ops:
            yield op
            for region in op.regions:
                yield from region.walk()

    def copy(self) -> "Region":
        """With operations of its own. The values are the same ones."""
        ops = [
            Op(
                op.name,
                [*op.operands],
                [*op.results],
                {**op.params},
                op.source,
                op.primitive,
                tuple(map(Region.copy, op.regions)),
            )
            for op in self.ops
        ]
        return Region([*self.params], ops, [*self.results])

    def users(self) -> dict[Value, list[Op | None]]:
        """One entry for each use. None stands for the region's results."""
        users: dict[Value, list[Op | None]] = {}
        for op in self.ops:
            for operand in op.operands:
                users.setdefault(operand, []).append(op)
        for result in self.results:
            users.setdefault(result, []).append(None)
        return users

    def substitute(self, replacements: dict[Value, Value]) -> None:
        for op in self.ops:
            op.operands = [replacements.get(operand, operand) for operand in op.operands]
        self.results = [replacements.get(result, result) for result in self.results]
