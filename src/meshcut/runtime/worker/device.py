"""Connects a worker to its backend's device, by translating between the runtime's types and the backend's."""

from meshcut.backends.interface import Device, DeviceSetup
from meshcut.backends.registry import backend_for
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.protocol.messages import Cause, Fault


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
