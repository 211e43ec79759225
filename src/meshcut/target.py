"""What the planner knows about the hardware. It is an explicit input, and is stored with every plan."""

from dataclasses import dataclass

from meshcut.sharding.mesh import Mesh, SubAxes, block_index, num_shards


@dataclass(frozen=True)
class Link:
    bytes_per_s: float = 1e9
    """What one device can send while all of them are sending."""
    latency_s: float = 1e-5

    def __post_init__(self) -> None:
        if not (self.bytes_per_s > 0 and self.latency_s >= 0):
            raise ValueError("bytes_per_s must be above 0, and latency_s at least 0")


@dataclass(frozen=True)
class Target:
    """By default all links are alike."""

    devices_per_machine: int = 1
    inside: Link = Link()
    between: Link = Link()
    flops_per_s: float = 1e11
    memory_bytes_per_s: float = 2e10
    inner_axis: str | None = None
    """The mesh axis that is packed into machines first. None packs the last axes first."""

    def __post_init__(self) -> None:
        if not (self.devices_per_machine > 0 and self.flops_per_s > 0 and self.memory_bytes_per_s > 0):
            raise ValueError("devices_per_machine, flops_per_s and memory_bytes_per_s must be above 0")

    @staticmethod
    def for_machines(devices_per_machine: int) -> "Target":
        """Typical figures, for want of measured ones: shared memory inside, and a gigabit link out of each machine."""
        return Target(devices_per_machine, Link(3e9, 2e-5), Link(1.2e8 / devices_per_machine, 1e-3))

    def inside_sub_axes(self, mesh: Mesh) -> SubAxes:
        """The parts along which devices share a machine, most significant first."""
        chosen: SubAxes = ()
        for sub_axis in sorted(mesh.sub_axes, key=lambda sub_axis: (sub_axis.axis != self.inner_axis, sub_axis.stride)):
            if self.devices_per_machine % (num_shards(chosen) * sub_axis.size) == 0:
                chosen += (sub_axis,)
        return tuple(sorted(chosen, reverse=True))

    def placement(self, mesh: Mesh) -> list[int]:
        """All devices, ordered so that those which should share a machine are adjacent."""
        inside = self.inside_sub_axes(mesh)
        order = (*(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in inside), *inside)
        return sorted(range(mesh.size), key=lambda device: block_index(order, device))
