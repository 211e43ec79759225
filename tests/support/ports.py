"""Ports on loopback that no other test can take."""

import contextlib
import random
import socket

_claims, _unused_ports = [], []


def _claim_ports():
    """Keeps other processes' tests from a range of ports, which look free while a test has its server killed."""
    blocks = range(12000, 30000, 50)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
        with contextlib.suppress(OSError):
            (claim := socket.socket(socket.AF_UNIX)).bind(f"\0meshcut-test-ports-{first}")
            _claims.append(claim)
            return range(first, first + blocks.step)
    raise RuntimeError("Other runs of the tests have claimed all ports.")


def free_ports(count):
    """The first of some consecutive ports, below those that the kernel hands to outgoing connections."""
    while True:
        if len(_unused_ports) < count:
            _unused_ports[:] = _claim_ports()
        first = _unused_ports[0]
        del _unused_ports[:count]
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first, first + count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
