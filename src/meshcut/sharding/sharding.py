"""Defines how one array is spread over a mesh.

A dimension of size d that is split into n shards has blocks of ceil(d / n), so the last blocks may be short or empty:

    10 elements on 4 devices      [0 1 2] [3 4 5] [6 7 8] [9 . .]

Every device's buffer has the full block shape. What lies beyond the array is padding. It may hold anything, NaN
included, and is never sent or saved.
"""

import enum
from collections.abc import Sequence
from dataclasses import dataclass

from meshcut.sharding.mesh import SubAxes, block_index, ceil_div, describe_sub_axes, num_shards

Box = tuple[tuple[int, int], ...]
"""A (start, stop) for each dimension, in the whole array's coordinates."""


class ReduceOp(enum.Enum):
    """The operation that combines the terms of a partial array. The last three act on the bits of any dtype."""

    SUM = "sum"
    PROD = "prod"
    MAX = "max"
    MIN = "min"
    AND = "and"
    OR = "or"
    XOR = "xor"


@dataclass(frozen=True)
class Sharding:
    """Says which sub-axes split each dimension of an array. Along sub-axes that it does not name, it is replicated."""

    dims: tuple[SubAxes, ...]
    """For each dimension, the sub-axes that split it, most significant first."""
    partial: SubAxes = ()
    """Devices that differ along these sub-axes hold terms that have yet to be combined."""
    reduce_op: ReduceOp = ReduceOp.SUM

    def __post_init__(self) -> None:
        # One spelling for each sharding, so that equality is structural.
        object.__setattr__(self, "partial", tuple(sorted(self.partial, reverse=True)))
        if not self.partial:
            object.__setattr__(self, "reduce_op", ReduceOp.SUM)

    @staticmethod
    def replicated(rank: int) -> "Sharding":
        """Returns the sharding in which every device holds the whole array."""
        return Sharding(((),) * rank)

    @property
    def split_sub_axes(self) -> SubAxes:
        """The sub-axes that split any dimension."""
        return tuple(sub_axis for sub_axes in self.dims for sub_axis in sub_axes)

    def block_shape(self, shape: Sequence[int]) -> tuple[int, ...]:
        """Returns the shape of every device's buffer, padding included."""
        return tuple(ceil_div(size, num_shards(sub_axes)) for size, sub_axes in zip(shape, self.dims, strict=True))

    def box(self, shape: Sequence[int], device: int) -> Box:
        """Returns the elements of the array that `device` holds. They fill its buffer from the front."""
        starts = (
            block_index(sub_axes, device) * block
            for sub_axes, block in zip(self.dims, self.block_shape(shape), strict=True)
        )
        return tuple(
            (min(start, size), min(start + block, size))
            for start, block, size in zip(starts, self.block_shape(shape), shape, strict=True)
        )

    def is_even(self, shape: Sequence[int]) -> bool:
        """Returns whether no block has padding."""
        return all(size % num_shards(sub_axes) == 0 for size, sub_axes in zip(shape, self.dims, strict=True))

    def describe(self, shape: Sequence[int], exact: bool = False) -> str:
        """Writes a shape with this sharding, such as "[1024/data, 4096, 5120] partial(model)"."""
        dims = []
        for size, sub_axes in zip(shape, self.dims, strict=True):
            names = describe_sub_axes(sub_axes, exact)
            dims.append(
                f"{size}/({names})" if "," in names or " " in names else f"{size}/{names}" if names else str(size)
            )
        text = f"[{', '.join(dims)}]"
        if self.partial:
            how = "" if self.reduce_op is ReduceOp.SUM else f"{self.reduce_op.value}: "
            text += f" partial({how}{describe_sub_axes(self.partial, exact)})"
        return text
