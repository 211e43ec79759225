"""A PJRT client for one CPU device of a `jax.distributed` group, whose collectives run on Gloo."""

import os
from typing import Any

import numpy as np

from meshcut.backends.host.client import CpuClient
from meshcut.jax_compat import jaxlib_core, xla_client

_NEVER_S = 2**31 - 1
"""The longest timeout that JAX and XLA accept, which is 68 years.

Meshcut's leases judge who is alive. JAX's and Gloo's own timeouts go by the wall clock, which can jump.
"""


def start_coordination_service(address: str, size: int) -> Any:
    """Starts the service that `jax.distributed.initialize` would start on rank 0. It runs while the result is kept.

    After the wall clock jumps back, the service finds every heartbeat overdue, whatever the timeout. Only because the
    workers are marked as recoverable does it then leave them running.
    """
    return jaxlib_core.get_distributed_runtime_service(address, size, heartbeat_timeout=_NEVER_S, recoverable=True)


class GlooClient(CpuClient):
    """Joins the group. Unlike `jax.distributed.initialize`, it can choose the address on which Gloo listens."""

    def __init__(self, service_address: str, rank: int, size: int, own_host: str) -> None:
        # XLA reads its flags once, when the process makes its first client.
        os.environ["XLA_FLAGS"] = f"{os.environ.get('XLA_FLAGS', '')} --xla_cpu_collective_timeout_seconds={_NEVER_S}"
        self._group = jaxlib_core.get_distributed_runtime_client(
            service_address, rank, init_timeout=_NEVER_S, heartbeat_timeout=_NEVER_S, shutdown_on_destruction=False
        )
        self._group.connect()
        gloo = jaxlib_core.make_gloo_tcp_collectives(self._group, hostname=own_host)
        super().__init__(distributed_client=self._group, node_id=rank, num_nodes=size, collectives=gloo)

    def load(self, code: bytes) -> Any:
        """Loads an executable that spans all devices of the group, in the order of their ranks."""
        devices = sorted(self._client.devices(), key=lambda device: device.process_index)
        options = xla_client.CompileOptions()
        options.num_partitions = len(devices)
        options.device_assignment = xla_client.DeviceAssignment.create(np.array([[device.id for device in devices]]))
        return self._client.deserialize_executable(code, devices, options)
