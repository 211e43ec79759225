"""How one array is spread over a mesh.

A dimension of size d that is split n ways has blocks of ceil(d / n), so trailing blocks may be short or
empty. Every device's buffer has the full block shape. What lies beyond the array is padding, which may
hold anything, NaN included, and is never sent or saved.
"""

import enum
from collections.abc import Sequence
from dataclasses import dataclass

from meshcut.sharding.mesh import SubAxes, block_index, ceil_div, describe_sub_axes, num_shards

Box = tuple[tuple[int, int], ...]
"""A (start, stop) for each dimension, in the whole array's coordinates."""


class ReduceOp(enum.Enum):
    """How the terms of a partial array make its value. The last three act on the bits of any dtype."""

    SUM = "sum"
    PROD = "prod"
    MAX = "max"
    MIN = "min"
    AND = "and"
    OR = "or"
    XOR = "xor"


@dataclass(frozen=True)
class Sharding:
    dims: tuple[SubAxes, ...]
    """For each dimension, the parts that split it, most significant first."""
    partial: SubAxes = ()
    """Devices that differ along these parts hold terms that have yet to be combined."""
    reduce_op: ReduceOp = ReduceOp.SUM

    def __post_init__(self) -> None:
        # One spelling for each sharding, so that equality is structural.
        object.__setattr__(self, "partial", tuple(sorted(self.partial, reverse=True)))
        if not self.partial:
            object.__setattr__(self, "reduce_op", ReduceOp.SUM)

    @staticmethod
    def replicated(rank: int) -> "Sharding":
        return Sharding(((),) * rank)

    @property
    def split_sub_axes(self) -> SubAxes:
        return tuple(sub_axis for sub_axes in self.dims for sub_axis in sub_axes)

    def block_shape(self, shape: Sequence[int]) -> tuple[int, ...]:
        """The shape of every device's buffer, padding included."""
        return tuple(ceil_div(size, num_shards(sub_axes)) for size, sub_axes in zip(shape, self.dims, strict=True))

    def box(self, shape: Sequence[int], device: int) -> Box:
        """The elements that `device` holds. They fill its buffer from the front."""
        starts = (
            block_index(sub_axes, device) * block
            for sub_axes, block in zip(self.dims, self.block_shape(shape), strict=True)
        )
        return tuple(
            (min(start, size), min(start + block, size))
            for start, block, size in zip(starts, self.block_shape(shape), shape, strict=True)
        )

    def is_even(self, shape: Sequence[int]) -> bool:
        return all(size % num_shards(sub_axes) == 0 for size, sub_axes in zip(shape, self.dims, strict=True))

    def describe(self, shape: Sequence[int]) -> str:
        """The project's notation: "[1024/data, 4096, 5120] partial(model)"."""
        dims = []
        for size, sub_axes in zip(shape, self.dims, strict=True):
            names = describe_sub_axes(sub_axes)
            dims.append(f"{size}/({names})" if "," in names else f"{size}/{names}" if names else str(size))
        text = f"[{', '.join(dims)}]"
        if self.partial:
            how = "" if self.reduce_op is ReduceOp.SUM else f"{self.reduce_op.value}: "
            text += f" partial({how}{describe_sub_axes(self.partial)})"
        return text
