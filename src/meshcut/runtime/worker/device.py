"""Connects a worker to its backend's device, by translating between the runtime's types and the backend's."""

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Device, DeviceSetup
from meshcut.backends.registry import backend_for
from meshcut.errors import MeshcutError
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.units import describe_bytes


class IdleMemoryTooLarge(MeshcutError):
    """A worker that holds no state yet already needs more memory than `process_bytes` allows for that."""


def open_device(setup: ChildSetup) -> Device:
    """Returns this worker's device, on the backend that the setup names."""
    network, timing = setup.network, setup.timing
    device_setup = DeviceSetup(
        machine=setup.agent,
        secret=setup.secret.derive("transport"),
        bind_host=network.bind,
        advertised_host=network.advertise,
        ports=network.port_range,
        heartbeat_s=timing.heartbeat_s,
        silence_s=timing.silence_s,
        link_silence_s=timing.link_silence_s,
        wakeup_s=timing.wakeup_s,
        slots=setup.slots,
        workers_per_core=setup.workers_per_core,
        cores_path=setup.cores_path,
    )
    return backend_for(setup.engine).open_device(device_setup)


def fault_of(device: Device, generation: int) -> Fault | None:
    """Returns the fault that a device has found in this generation, if any, as the protocol reports it."""
    found = device.fault(generation)
    return Fault(Cause[found.kind.name], found.reason, found.suspect) if found else None


def check_idle_memory(bundle: Bundle) -> None:
    """Raises if this worker, which has loaded the bundle and holds no state, has no room left for `peak_bytes`.

    The idle part of `process_bytes` is an estimate, which another Python, jaxlib or C library can make too low.
    """
    resident_bytes = processes.memory_bytes("VmRSS")
    excess_bytes = max(
        resident_bytes - bundle.loaded_process_bytes, processes.memory_bytes("VmHWM") - bundle.process_bytes
    )
    if excess_bytes > 0:
        raise IdleMemoryTooLarge(
            f"A worker holds {describe_bytes(resident_bytes)} before its first step, {describe_bytes(excess_bytes)} "
            f"more than was estimated, so it could exceed its bound of {describe_bytes(bundle.process_bytes)}.\n"
            "Meshcut assumes that Python and JAX take 136 MiB (160 from JAX 0.11 on), or MESHCUT_IDLE_MIB if set. "
            f"Raise that variable by at least {(excess_bytes >> 20) + 16} and run the command again."
        )
