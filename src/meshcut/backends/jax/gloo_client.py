"""A PJRT client for one CPU device of a `jax.distributed` group, whose collectives run on Gloo."""

import contextlib
import errno
import os
import socket
from functools import partial
from typing import Any

import numpy as np

from meshcut import _gloo
from meshcut.backends.checksum import install_checksums
from meshcut.backends.host.client import CpuClient
from meshcut.backends.jax.coordination import NEVER_S, Group
from meshcut.backends.jax.monitors.gloo_progress import XLA_THREAD_PREFIX
from meshcut.errors import BadInput
from meshcut.jax_compat import XLA_LIBRARY, jaxlib_core, xla_client
from meshcut.rpc import Address
from meshcut.rpc.gate import Proven, pass_gate, start_gate
from meshcut.rpc.tcp import readable
from meshcut.rpc.trust import HOW_TO_TRUST, trusts_network
from meshcut.system.threads import thread_named

WAKEUP_NS = 250_000_000
"""How often a thread wakes while it waits in a collective."""
SEQUENCE_NUMBER_BYTES = 8
"""Gloo's dialer first sends a number. The other end reads it in one call, and drops the connection if that is short."""


class GlooClient(CpuClient):
    """Unlike the client of `jax.distributed.initialize`, this one can choose the address on which Gloo listens."""

    def __init__(self, group: Group) -> None:
        # XLA reads its flags once, when the process makes its first client.
        flags, timeout = os.environ.get("XLA_FLAGS", ""), f" --xla_cpu_collective_timeout_seconds={NEVER_S}"
        os.environ["XLA_FLAGS"] = flags.removesuffix(timeout) + timeout
        gloo = _guarded_collectives(group)
        # Linux refuses the longer names of XLA's pools, such as the one that loads code. Those inherit this name.
        with thread_named(XLA_THREAD_PREFIX):
            super().__init__(
                distributed_client=group.client, node_id=group.rank, num_nodes=group.size, collectives=gloo
            )

    def load(self, code: bytes) -> Any:
        """Loads an executable that spans all devices of the group, in the order of their ranks."""
        devices = sorted(self.pjrt.devices(), key=lambda device: device.process_index)
        options = xla_client.CompileOptions()
        options.num_partitions = len(devices)
        options.device_assignment = xla_client.DeviceAssignment.create(np.array([[device.id for device in devices]]))
        return self.pjrt.deserialize_executable(code, devices, options)


def _guarded_collectives(group: Group) -> Any:
    """Starts Gloo with a gate at its port, and makes it pass its peers' gates (native/gloo/module.cc)."""
    to_gloo, admitted = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    install_checksums(_gloo.set_hash_functions)
    with contextlib.suppress(RuntimeError):  # Another jaxlib may have renamed its library. That shows below.
        _gloo.guard(XLA_LIBRARY, admitted.detach(), partial(_dial, group.key))
        _gloo.frame_connections(XLA_LIBRARY)
        _gloo.watch_waits(XLA_LIBRARY, WAKEUP_NS)
    try:
        gloo = jaxlib_core.make_gloo_tcp_collectives(group.client, hostname=group.own_host)
    except RuntimeError as error:  # The machine has lost its address, or cannot look up its name.
        raise ConnectionError(f"Gloo cannot use the address {group.own_host}: {error}") from None

    async def pass_to_gloo(connection: Proven) -> None:
        with connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, SEQUENCE_NUMBER_BYTES)
            await readable(connection)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            connection.setblocking(True)  # As `accept` would return it.
            socket.send_fds(to_gloo, [connection.keys], [connection.fileno()])

    if _gloo.port() >= 0:
        port = socket.socket(fileno=_gloo.port())
        group.cleanup.enter_context(port)
        group.cleanup.enter_context(to_gloo)
        group.cleanup.callback(start_gate(port, _key_of(port.getsockname(), group.key), pass_to_gloo))
        group.cleanup.callback(to_gloo.recv, 1)  # This returns once Gloo is gone, and so uses no array any more.
    elif not trusts_network():
        raise BadInput(
            "With this jaxlib, Gloo's port would obey any user who can reach it. Use a release of JAX that Meshcut "
            f"supports, or {HOW_TO_TRUST}."
        )
    return gloo


def _dial(key: bytes, descriptor: int, host: str, port: str) -> bytes | int:
    """Puts a proven connection in the place of Gloo's socket, and returns its keys or an error number."""
    address = Address(host, int(port))
    try:
        with pass_gate(address, _key_of(address, key)) as connection:
            connection.setblocking(os.get_blocking(descriptor))
            os.dup2(connection.fileno(), descriptor, inheritable=False)
    except OSError as error:
        return error.errno or errno.EACCES
    return connection.keys


def _key_of(address: tuple, key: bytes) -> bytes:
    """Gives each port its own key, so that whoever takes a dead worker's port cannot relay its callers to another."""
    host, port = address[:2]
    return key + f"{host.partition('%')[0]} {port}".encode()
