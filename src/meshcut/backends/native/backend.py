"""The CPU backend's implementation of `Backend`."""

from collections.abc import Mapping
from concurrent.futures import Future

from meshcut.backends.executable import Executable
from meshcut.backends.interface import DeviceFunction, DeviceSetup, HeldBytes, MemoryBounds, Numerics
from meshcut.backends.kernels_version import revision_of
from meshcut.backends.native.device import CpuDevice
from meshcut.backends.native.platform import PinnedCpuPlatform
from meshcut.backends.native.transport.message_plan import buffer_bytes, table_bytes
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh


class CpuBackend:
    """Compiles one single-device executable for all ranks, whose collectives are calls into the C++ transport."""

    def __init__(self) -> None:
        self.platform = PinnedCpuPlatform()

    def build(self, function: DeviceFunction, numerics: Numerics) -> Future[Executable]:
        from meshcut.backends.native.build import lower  # It imports most of the compiler, which workers do not need.

        self.platform.warm_up(numerics, 1)
        with revision_of(numerics):
            return self.platform.compile(lower(function, self.platform), function, numerics)

    def memory(self, functions: Mapping[str, Executable], mesh: Mesh, target: Target, held: HeldBytes) -> MemoryBounds:
        """Adds the transport's message buffers, which serve all the functions, and its plans, which count as code."""
        buckets = [bucket for executable in functions.values() for bucket in executable.collectives]
        message_bytes = buffer_bytes(buckets, mesh, target)
        bounds = self.platform.memory(functions, held._replace(scratch=message_bytes))
        plans = table_bytes(buckets, mesh, target)
        return MemoryBounds(
            bounds.peak_bytes, bounds.process_bytes + plans, bounds.loaded_process_bytes + plans + message_bytes
        )

    def open_device(self, setup: DeviceSetup) -> CpuDevice:
        return CpuDevice(setup, self.platform)
