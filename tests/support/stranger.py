"""Plays another user of the machine, who has an unprivileged uid and knows no secret.

As a script, it pesters every port of its network namespace in the way that its argument names.
"""

import contextlib
import encodings.idna  # noqa: F401  (the stranger may be unable to read Python's own files)
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

STRANGER = 65534
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"\0\0\0\4\0\0\0\0\0"


@contextlib.contextmanager
def public_directory() -> Iterator[Path]:
    """Yields a directory like /scratch. Nobody else could even reach one under pytest's own."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o1777)
        yield Path(folder)


def as_stranger(script: str, *arguments: object) -> None:
    """Runs a shell script, with these as $1 and so on."""
    command = ["sh", "-ec", f"umask 022; {script}", "sh", *map(str, arguments)]
    subprocess.run(command, check=True, cwd="/", user=STRANGER, group=STRANGER, extra_groups=[])


@contextlib.contextmanager
def pestering(how: str) -> Iterator[tuple[tuple[str, ...], subprocess.Popen]]:
    """Starts the stranger in a new network namespace. Yields the prefix that runs a command there, and the process."""
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-P", __file__]
    with subprocess.Popen([*command, how], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            yield ("nsenter", f"--net=/proc/{process.pid}/ns/net"), process
        finally:
            process.kill()


def new_ports() -> Iterator[tuple[str, int]]:
    seen = set()
    while True:
        rows = [row.split() for name in ("tcp", "tcp6") for row in Path("/proc/net", name).read_text().splitlines()]
        for port in {int(row[1][-4:], 16) for row in rows if row[3] == "0A"} - seen:
            seen.add(port)
            yield "127.0.0.1", port
        time.sleep(0.002)


def pose_as_a_gloo_peer() -> None:
    """Sends what Gloo's dialer does first, which is the number of a pair."""
    held = []
    for address in new_ports():
        for number in range(4):
            with contextlib.suppress(OSError):
                held.append(socket.create_connection(address, 1))
                held[-1].sendall(struct.pack("<q", number))


def look_for_grpc() -> None:
    """Ends as soon as a port answers as gRPC does, with a frame of settings."""
    for address in new_ports():
        with contextlib.suppress(OSError), socket.create_connection(address, 0.1) as sock:
            sock.sendall(HTTP2_PREFACE)
            if sock.recv(9)[3:] == HTTP2_PREFACE[-6:]:
                return


if __name__ == "__main__":
    os.setgroups([])
    os.setresgid(STRANGER, STRANGER, STRANGER)
    os.setresuid(STRANGER, STRANGER, STRANGER)
    print("ready", flush=True)
    globals()[sys.argv[1]]()
    print("found", flush=True)
    time.sleep(3600)  # The namespace is named by this process.
