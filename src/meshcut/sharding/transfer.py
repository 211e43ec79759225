"""Defines a transfer, which is one movement of an array between devices. Every collective is a special case of it."""

import enum
from dataclasses import dataclass
from itertools import zip_longest

from meshcut.sharding.mesh import SubAxes, ceil_div, num_shards
from meshcut.sharding.sharding import Sharding


class Kind(enum.Enum):
    """The classic collective that a transfer amounts to. SLICE sends nothing, and EXCHANGE is the general case."""

    SLICE = "slice"
    ALL_GATHER = "all_gather"
    REDUCE_SCATTER = "reduce_scatter"
    ALL_REDUCE = "all_reduce"
    ALL_TO_ALL = "all_to_all"
    PERMUTE = "permute"
    EXCHANGE = "exchange"


@dataclass(frozen=True)
class Window:
    """The range that each block wants along one dimension: block i wants `size` positions from `starts[i]`.

    Windows may overlap, as halos do, and may reach outside the array, where they hold padding.
    """

    starts: tuple[int, ...]
    size: int

    def __post_init__(self) -> None:
        # An operation's parameters may be NumPy integers, and a window is shipped as plain data.
        object.__setattr__(self, "starts", tuple(map(int, self.starts)))
        object.__setattr__(self, "size", int(self.size))


@dataclass(frozen=True)
class Transfer:
    """A movement in which each device starts with its `source` block and ends with its `destination` block.

    Terms along sub-axes that are partial only in the source are combined on the way. Those that are partial in both
    stay apart: data moves only between devices that agree along them. No sub-axis is partial only in the destination.
    """

    shape: tuple[int, ...]
    source: Sharding
    destination: Sharding
    windows: tuple[Window | None, ...] = ()
    """Empty, or for each dimension what to fetch in place of the destination's regular block."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "shape", tuple(map(int, self.shape)))

    @property
    def reduced(self) -> SubAxes:
        """The sub-axes along which terms are combined."""
        return tuple(sub_axis for sub_axis in self.source.partial if sub_axis not in self.destination.partial)

    @property
    def source_shape(self) -> tuple[int, ...]:
        """The shape of a device's block before the transfer."""
        return self.source.block_shape(self.shape)

    @property
    def destination_shape(self) -> tuple[int, ...]:
        """The shape of a device's block after the transfer."""
        shares = self.destination.block_shape(self.shape)
        return tuple(window.size if window else share for share, window in zip_longest(shares, self.windows))

    def destination_window(self, dim: int) -> Window:
        """Returns what each block wants along one dimension: its window if it has one, or else its regular share."""
        if self.windows and (window := self.windows[dim]):
            return window
        count = num_shards(self.destination.dims[dim])
        block = ceil_div(self.shape[dim], count)
        return Window(tuple(range(0, count * block, block)) if block else (0,) * count, block)

    @property
    def kind(self) -> Kind:
        """The classic collective that does this, or EXCHANGE if there is none."""
        dims = zip(self.shape, self.source.dims, self.destination.dims, strict=True)
        changes = [(size, old, new) for size, old, new in dims if old != new]
        if any(self.windows):
            return Kind.EXCHANGE
        if not self.reduced and changes and all(num_shards(old) == num_shards(new) for _, old, new in changes):
            return Kind.PERMUTE
        if not all(_nests(size, old, new) for size, old, new in changes):
            return Kind.EXCHANGE
        removed = {sub_axis for _, old, new in changes for sub_axis in old[len(new) :]}
        added = {sub_axis for _, old, new in changes for sub_axis in new[len(old) :]}
        if self.reduced:
            if not changes:
                return Kind.ALL_REDUCE
            return Kind.REDUCE_SCATTER if added == set(self.reduced) and not removed else Kind.EXCHANGE
        if not removed:
            return Kind.SLICE
        if not added:
            return Kind.ALL_GATHER
        return Kind.ALL_TO_ALL if added == removed else Kind.EXCHANGE


def _nests(size: int, one: SubAxes, other: SubAxes) -> bool:
    """Returns whether each coarse block is exactly a run of fine ones. Ten elements on 2x2 fail: 5,5 and 3,3,3,1."""
    coarse, fine = sorted((one, other), key=len)
    if fine[: len(coarse)] != coarse:
        return False
    return not coarse or ceil_div(size, num_shards(coarse)) == ceil_div(size, num_shards(fine)) * num_shards(
        fine[len(coarse) :]
    )
