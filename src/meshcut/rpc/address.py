"""The host and port at which a process listens, and their spelling on the command line."""

import ipaddress
from typing import NamedTuple

from meshcut.errors import BadInput

LOOPBACK = "127.0.0.1"


class Address(NamedTuple):
    """A host name or IP address, and a TCP port."""

    host: str = LOOPBACK
    port: int = 0
    """Listening on port 0 takes any free port."""

    @staticmethod
    def parse(text: str) -> "Address":
        """Parses "host3:7070", "[::1]:7070", or ":7070" for loopback. Anything else raises `BadInput`."""
        host, colon, port = text.strip().rpartition(":")
        is_port = port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 2**16
        if not (colon and is_port) or any(map(str.isspace, host)):
            raise BadInput(f"{text!r} is not an address. Write it as HOST:PORT, such as host3:7070.")
        return Address(host.strip("[]") or LOOPBACK, int(port))

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


def is_ip(host: str) -> bool:
    """Returns whether a host is given as an IP address, and not by name."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
