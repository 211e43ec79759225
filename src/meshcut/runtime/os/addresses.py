"""Chooses the addresses to listen on and to give to other machines.

All are on loopback unless the user names others.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from meshcut.errors import BadInput
from meshcut.rpc import LOOPBACK, Address
from meshcut.rpc.address import is_ip
from meshcut.rpc.tcp import listen_on_first
from meshcut.runtime.config import Network

T = TypeVar("T")
EVERY_INTERFACE = "0.0.0.0"
RETRY_S = 0.5
LISTENER_VARIABLE = "MESHCUT_LISTENER_FD"
"""A launcher that has chosen the port holds it meanwhile, and names the inherited socket in this variable."""


def open_listener(address: Address) -> socket.socket:
    """Returns a listening socket. For a host name it uses every interface, because a machine may resolve its own name
    to loopback.
    """
    if inherited := os.environ.pop(LISTENER_VARIABLE, None):
        os.set_inheritable(int(inherited), False)
        return socket.socket(fileno=int(inherited))
    host = _host_to_bind(address.host)
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return socket.create_server((host, address.port), family=family, backlog=4096)
    except OSError as error:
        raise BadInput(f"Cannot listen on {address}: {error.strerror}. Choose another with --listen.") from None


def open_side_listener(beside: Address, ports: tuple[int, int] | None) -> socket.socket:
    """Returns a socket that listens on the interfaces of another address, on the last of `ports` that is free."""
    try:
        return listen_on_first(_host_to_bind(beside.host), range(ports[1], ports[0] - 1, -1) if ports else None)
    except OSError as error:
        raise BadInput(f"Cannot listen on {beside.host}: {error.strerror}. Check the cluster's ports.") from None


def _host_to_bind(host: str) -> str:
    return host if is_ip(host) or is_loopback(host) else EVERY_INTERFACE


def network_towards(coordinators: Sequence[Address], host: str | None, ports: tuple[int, int] | None) -> Network:
    """Returns the addresses that this machine's workers listen on and advertise.

    Unless `host` is given, that is the address from which this machine reaches the coordinators.
    """
    if host is not None:
        return Network(_host_to_bind(host), host, ports)
    if all(is_loopback(coordinator.host) for coordinator in coordinators):
        return Network(LOOPBACK, LOOPBACK, ports)
    for coordinator in coordinators:
        if (source := _source_towards(coordinator)) and not is_loopback(source):
            return Network(source, source, ports)
    return Network(EVERY_INTERFACE, socket.gethostname(), ports)


def check_ports(network: Network, count: int) -> None:
    """Raises BadInput unless this many processes could listen now. Whatever stops them later is taken for an outage."""
    ports = iter(network.port_range) if network.port_range else None
    try:
        for _ in range(count):
            listen_on_first(network.bind, ports, listen=lambda _: None).close()
    except OSError as error:
        raise BadInput(
            f"The workers cannot listen on {network.bind}: {error.strerror}. Check --host, or widen --ports."
        ) from None


def check_name(host: str) -> None:
    """Raises BadInput if the resolver says that there is no such host. One that does not answer may be starting."""
    try:
        socket.getaddrinfo(host, None)
    except socket.gaierror as error:
        if error.errno == socket.EAI_NONAME:
            raise BadInput(f"--host {host} is not a known name. Correct it, or give the address.") from None


async def listen_somewhere(network: Network, listen: Callable[[Address], Awaitable[T]]) -> T:
    """Calls `listen` on the first allowed port that is free, and waits for one if it must. It starts at the top of the
    range, since workers start at the bottom.
    """
    while True:
        for port in reversed(network.port_range or [0]):
            with contextlib.suppress(BadInput):
                return await listen(Address(network.bind, port))
        await asyncio.sleep(RETRY_S)


def parse_ports(text: str | None) -> tuple[int, int] | None:
    """Parses the value of --ports, such as "9000-9099", into the first and the last port."""
    if text is None:
        return None
    first, _, last = text.partition("-")
    if not (first.isdigit() and last.isdigit() and 0 < int(first) <= int(last) < 2**16):
        raise BadInput(f"{text!r} is not a range of ports. Write it as FIRST-LAST, such as 9000-9099.")
    return int(first), int(last)


def _source_towards(address: Address) -> str | None:
    try:
        with socket.socket(socket.AF_INET6 if ":" in address.host else socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.connect(tuple(address))  # Chooses a route, and sends nothing.
            return str(probe.getsockname()[0])
    except OSError:
        return None


def is_loopback(host: str) -> bool:
    """Returns whether a host's name or number leads only to this machine."""
    return ipaddress.ip_address(host).is_loopback if is_ip(host) else host == "localhost"
