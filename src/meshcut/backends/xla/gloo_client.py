"""A PJRT client for one CPU device of a `jax.distributed` group, whose collectives run on Gloo."""

import os
from typing import Any

import numpy as np

from meshcut.backends.host.client import CpuClient
from meshcut.backends.xla.coordination import NEVER_S, Group
from meshcut.jax_compat import jaxlib_core, xla_client


class GlooClient(CpuClient):
    """Unlike the client of `jax.distributed.initialize`, this one can choose the address on which Gloo listens."""

    def __init__(self, group: Group) -> None:
        # XLA reads its flags once, when the process makes its first client.
        os.environ["XLA_FLAGS"] = f"{os.environ.get('XLA_FLAGS', '')} --xla_cpu_collective_timeout_seconds={NEVER_S}"
        gloo = jaxlib_core.make_gloo_tcp_collectives(group.client, hostname=group.own_host)
        super().__init__(distributed_client=group.client, node_id=group.rank, num_nodes=group.size, collectives=gloo)

    def load(self, code: bytes) -> Any:
        """Loads an executable that spans all devices of the group, in the order of their ranks."""
        devices = sorted(self.pjrt.devices(), key=lambda device: device.process_index)
        options = xla_client.CompileOptions()
        options.num_partitions = len(devices)
        options.device_assignment = xla_client.DeviceAssignment.create(np.array([[device.id for device in devices]]))
        return self.pjrt.deserialize_executable(code, devices, options)
