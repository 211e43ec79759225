"""Describes the hardware that a plan is made for: compute rates, memory, and the links between devices.

Rules say how much work an operation is, and of what kind. The target turns that into seconds. It is an explicit input
of the compiler and is stored with every plan, because the same inputs must always give the same plan.
"""

import enum
from dataclasses import astuple, dataclass
from typing import NamedTuple

from meshcut.sharding.mesh import Mesh, SubAxes, block_index, num_shards


class WorkKind(enum.Enum):
    """A unit in which work is counted. Each value names a field of `WorkCosts`."""

    FLOP = "flop"
    """One multiplication or addition in a matmul, a convolution or a similar dense kernel."""
    FACTORIZATION = "factorization"
    """One flop of a Cholesky, QR or similar factorization, or of a triangular solve."""
    BUTTERFLY = "butterfly"
    """One element's part in one stage of an FFT."""
    COMPARISON = "comparison"
    """One comparison of a sort, including the data that it moves."""
    CANDIDATE = "candidate"
    """One element that `top_k` considers."""
    HASH = "hash"
    """One evaluation of a counter-based random number generator."""


class Work(NamedTuple):
    """The arithmetic that an operation does on its whole arrays, beyond reading and writing them."""

    amount: float = 0
    kind: WorkKind = WorkKind.FLOP


@dataclass(frozen=True)
class WorkCosts:
    """The time that one unit of each kind of work takes, in matmul flops. The defaults were measured on CPUs."""

    flop: float = 1
    factorization: float = 10
    butterfly: float = 50
    comparison: float = 500
    candidate: float = 100
    hash: float = 120

    def __post_init__(self) -> None:
        if not all(cost > 0 for cost in astuple(self)):
            raise ValueError("the cost of each kind of work must be above 0")


@dataclass(frozen=True)
class Link:
    """The speed of one level of the network."""

    bytes_per_s: float = 1e9
    """The rate at which one device can send while all of them are sending."""
    latency_s: float = 1e-5
    """The time that one round of small messages takes."""

    def __post_init__(self) -> None:
        if not (self.bytes_per_s > 0 and self.latency_s >= 0):
            raise ValueError("bytes_per_s must be above 0, and latency_s at least 0")


@dataclass(frozen=True)
class Target:
    """A cluster of like machines with like devices. By default each device is a CPU core, and all links are alike."""

    devices_per_machine: int = 1
    inside: Link = Link()
    """The link between two devices of one machine."""
    between: Link = Link()
    """The link between devices of different machines."""
    flops_per_s: float = 1e11
    """The rate that one device sustains in a large matmul."""
    memory_bytes_per_s: float = 2e10
    """The rate at which one device reads or writes its own memory."""
    inner_axis: str | None = None
    """The mesh axis whose devices share machines as far as possible. None takes the last axes first."""
    work_costs: WorkCosts = WorkCosts()

    def __post_init__(self) -> None:
        if not (self.devices_per_machine > 0 and self.flops_per_s > 0 and self.memory_bytes_per_s > 0):
            raise ValueError("devices_per_machine, flops_per_s and memory_bytes_per_s must be above 0")

    @staticmethod
    def for_machines(devices_per_machine: int) -> "Target":
        """Returns typical CPU machines: shared memory inside each, and one gigabit link out of it."""
        return Target(devices_per_machine, Link(3e9, 2e-5), Link(1.2e8 / devices_per_machine, 1e-3))

    def seconds(self, work: Work) -> float:
        """Returns the time that one device would take to do all of `work`."""
        return work.amount * getattr(self.work_costs, work.kind.value) / self.flops_per_s

    def has_slow_links(self, mesh: Mesh) -> bool:
        """Returns whether the mesh spans machines whose links differ from those inside a machine."""
        return self.between != self.inside and self.devices_per_machine < mesh.size

    def inside_sub_axes(self, mesh: Mesh) -> SubAxes:
        """Returns the sub-axes along which devices share a machine, most significant first."""
        chosen: SubAxes = ()
        for sub_axis in sorted(mesh.sub_axes, key=lambda sub_axis: (sub_axis.axis != self.inner_axis, sub_axis.stride)):
            if self.devices_per_machine % (num_shards(chosen) * sub_axis.size) == 0:
                chosen += (sub_axis,)
        return tuple(sorted(chosen, reverse=True))

    def placement(self, mesh: Mesh) -> list[int]:
        """Returns all devices, ordered so that those which should share a machine are adjacent."""
        inside = self.inside_sub_axes(mesh)
        order = (*(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in inside), *inside)
        return sorted(range(mesh.size), key=lambda device: block_index(order, device))
