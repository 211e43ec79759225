"""Defines the device mesh, and the prime-sized sub-axes that its axes are cut into.

Users name whole axes, but the compiler sees only sub-axes, so using half of an axis needs no special case. The mesh
data=3,model=4 has three of them, and each is one digit of the device number:

    device        0  1  2  3  4  5  6  7  8  9 10 11
    data          0  0  0  0  1  1  1  1  2  2  2  2
    model:hi2     0  0  1  1  0  0  1  1  0  0  1  1
    model:lo2     0  1  0  1  0  1  0  1  0  1  0  1
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import Any, NamedTuple

from meshcut.errors import BadInput

MOST_DEVICES = 1 << 16


class SubAxis(NamedTuple):
    """A prime factor of a mesh axis. Devices are numbered in row-major order, and this is one digit of that number."""

    stride: int
    """The difference between the numbers of two devices that are neighbours along the sub-axis."""
    size: int
    axis: str
    """The name of the axis that it belongs to. The next two fields are the stride and size of that whole axis."""
    axis_stride: int
    axis_size: int

    def coordinate(self, device: Any) -> Any:
        """Returns a device's position along the sub-axis. `device` may be an integer, an array or a JAX tracer."""
        return device // self.stride % self.size


SubAxes = tuple[SubAxis, ...]


def num_shards(sub_axes: Iterable[SubAxis]) -> int:
    """Returns how many blocks these sub-axes cut a dimension into."""
    return math.prod(sub_axis.size for sub_axis in sub_axes)


def ceil_div(size: Any, count: int) -> Any:
    """Divides and rounds up. `size` may be an integer, an array or a JAX tracer."""
    return -(-size // count)


def block_index(sub_axes: Iterable[SubAxis], device: Any) -> Any:
    """Returns which block `device` holds of a dimension that these sub-axes split, most significant first."""
    runs = runs_of(tuple(sub_axes))
    # Out of order, shifts would look to LLVM like a reversal of bits, for which it uses an instruction that few have.
    coordinate = _coordinate_by_shifts if list(runs) == sorted(runs, reverse=True) else SubAxis.coordinate
    index = device * 0
    for run in runs:
        index = index * run.size + coordinate(run, device)
    return index


def _coordinate_by_shifts(sub_axis: SubAxis, device: Any) -> Any:
    """Computes `coordinate` with shifts and masks, because XLA copies this arithmetic into many kernels."""
    above = (
        device >> (sub_axis.stride.bit_length() - 1) if sub_axis.stride.bit_count() == 1 else device // sub_axis.stride
    )
    return above & (sub_axis.size - 1) if sub_axis.size.bit_count() == 1 else above % sub_axis.size


def describe_sub_axes(sub_axes: Iterable[SubAxis], exact: bool = False) -> str:
    """Names sub-axes for users, by how much of each axis they are: "data,2 of model".

    With `exact`, it also says which sub-axes they are and in what order, as printed programs do: "data,model:hi2".
    """
    return _describe_sub_axes(tuple(sub_axes), exact)


@lru_cache(maxsize=4096)
def _describe_sub_axes(sub_axes: SubAxes, exact: bool) -> str:
    if exact:
        return ",".join(_describe_run(run) for run in runs_of(sub_axes))
    names = []
    for axis, axis_size in {each.axis: each.axis_size for each in sub_axes}.items():
        used = num_shards(each for each in sub_axes if each.axis == axis)
        names.append(axis if used == axis_size else f"{used} of {axis}")
    return ",".join(names)


@lru_cache(maxsize=4096)
def runs_of(sub_axes: SubAxes) -> SubAxes:
    """Joins adjacent sub-axes of one axis into larger ones, which are no longer prime."""
    runs: list[SubAxis] = []
    for sub_axis in sub_axes:
        if runs and runs[-1].axis == sub_axis.axis and runs[-1].stride == sub_axis.stride * sub_axis.size:
            runs[-1] = sub_axis._replace(size=runs[-1].size * sub_axis.size)
        else:
            runs.append(sub_axis)
    return tuple(runs)


def _describe_run(run: SubAxis) -> str:
    below = run.stride // run.axis_stride
    if run.size == run.axis_size:
        return run.axis
    if below == 1:
        return f"{run.axis}:lo{run.size}"
    if below * run.size == run.axis_size:
        return f"{run.axis}:hi{run.size}"
    return f"{run.axis}:mid{run.size}@{below}"


@dataclass(frozen=True)
class Mesh:
    """A grid of devices with named axes."""

    axes: tuple[tuple[str, int], ...]

    @staticmethod
    def of(sizes: Mapping[str, int]) -> "Mesh":
        """Makes a mesh from axis names and sizes, which it validates."""
        for name, size in sizes.items():
            if not isinstance(name, str) or not name or int(size) != size or size < 1:
                raise BadInput(f"Mesh axis {name!r} has size {size!r}. Give each axis a name and a size of 1 or more.")
        if (devices := math.prod(sizes.values())) > MOST_DEVICES:
            raise BadInput(f"The mesh has {devices:,} devices. Meshcut plans for at most {MOST_DEVICES:,}.")
        return Mesh(tuple((name, int(size)) for name, size in sizes.items()))

    @property
    def sizes(self) -> dict[str, int]:
        return dict(self.axes)

    @property
    def size(self) -> int:
        """The number of devices."""
        return math.prod(size for _, size in self.axes)

    @property
    def sub_axes(self) -> SubAxes:
        """All the sub-axes, most significant first. An axis of size 1 has none."""
        return _sub_axes(self.axes)

    def sub_axes_of(self, axis: str) -> SubAxes:
        """Returns the sub-axes that make up one axis."""
        return tuple(sub_axis for sub_axis in self.sub_axes if sub_axis.axis == axis)

    def __str__(self) -> str:
        return ",".join(f"{name}={size}" for name, size in self.axes)


@cache
def _sub_axes(axes: tuple[tuple[str, int], ...]) -> SubAxes:
    sub_axes, stride = [], 1
    for name, size in reversed(axes):
        axis_stride = stride
        for prime in prime_factors(size):
            sub_axes.append(SubAxis(stride, prime, name, axis_stride, size))
            stride *= prime
    return tuple(reversed(sub_axes))


def prime_factors(n: int) -> list[int]:
    """Returns the prime factors of `n` in increasing order, with repeats."""
    factors, prime = [], 2
    while n > 1:
        if n % prime == 0:
            factors.append(prime)
            n //= prime
        else:
            prime += 1
    return factors


@cache
def divisors(n: int) -> list[int]:
    """Returns the divisors of `n` above 1, which are the numbers of shards that a mesh of `n` devices can make."""
    small = [each for each in range(1, math.isqrt(n) + 1) if n % each == 0]
    return sorted({*small, *(n // each for each in small)} - {1})
