"""The XLA backend's implementation of `Backend`."""

from collections.abc import Mapping
from concurrent.futures import Future

from msgspec.structs import replace

from meshcut.backends.executable import Executable
from meshcut.backends.interface import DeviceFunction, DeviceSetup, HeldBytes, MemoryBounds, Numerics, Platform
from meshcut.backends.jax.device import XlaDevice
from meshcut.backends.jax.runner import DriverFor
from meshcut.backends.kernels_version import revision_of
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh
from meshcut.system.threads import in_background

DISTRIBUTED_BYTES = 64 << 20
"""The estimate for gRPC, Gloo and their threads, which are part of an idle worker."""


class XlaBackend:
    """Compiles one SPMD executable for the whole mesh, whose collectives XLA runs itself."""

    def __init__(self, platform: Platform, driver_for: DriverFor) -> None:
        self.platform, self._driver_for = platform, driver_for

    def build(self, function: DeviceFunction, numerics: Numerics) -> Future[Executable]:
        from meshcut.backends.jax.build import lower  # It imports most of the compiler, which workers do not need.
        from meshcut.backends.jax.greeting import lower_greeting
        from meshcut.backends.jax.traffic import figures

        self.platform.warm_up(numerics, 1)
        with revision_of(numerics):
            lowered = lower(function, self.platform)
        if self.platform.name != "cpu" or function.mesh.size == 1:
            return self.platform.compile(lowered, function, numerics)
        # It is quick, and waiting for it saves starting another compiler.
        greeting = self.platform.compile(*lower_greeting(lowered, function, self.platform), numerics).result()
        sent, leaving = figures(lowered.module, function.mesh, function.target, over_gloo=True)
        compiling = self.platform.compile(lowered, function, numerics)
        return in_background(
            lambda: replace(compiling.result(), greeting=greeting, sent_bytes=sent, machine_sent_bytes=leaving),
            "mc-compile",
        )

    def memory(self, functions: Mapping[str, Executable], mesh: Mesh, target: Target, held: HeldBytes) -> MemoryBounds:
        peak_bytes, process_bytes, loaded_process_bytes = self.platform.memory(functions, held)
        return MemoryBounds(peak_bytes, process_bytes + DISTRIBUTED_BYTES, loaded_process_bytes + DISTRIBUTED_BYTES)

    def open_device(self, setup: DeviceSetup) -> XlaDevice:
        return XlaDevice(setup, self.platform, self._driver_for)
