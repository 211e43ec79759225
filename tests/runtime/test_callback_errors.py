"""An exception in a callback of asyncio ends a service, unless it is one that a broken connection causes."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, socket, sys
from meshcut.runtime.os import supervisor

class Breaking(asyncio.Protocol):
    "As TLS does when it writes on, and finds that the peer has reset the connection."
    def connection_made(self, transport):
        self.transport = transport
        transport.set_write_buffer_limits(high=1, low=0)
        transport.write(bytes(1 << 20))

    def resume_writing(self):
        self.transport.abort()

async def main():
    loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()
    loop.set_exception_handler(supervisor._crash)
    theirs.setblocking(False)
    await loop.create_connection(Breaking, sock=ours)
    while await loop.sock_recv(theirs, 1 << 16):
        pass
    if sys.argv[1] == "a bug of ours":
        loop.call_soon(lambda: None.close())
    await asyncio.sleep(0.05)

asyncio.run(main())
"""


@pytest.mark.parametrize(("cause", "exit_code"), [("a reset", 0), ("a bug of ours", 1)])
def test_only_a_bug_of_ours_ends_a_service(cause, exit_code):
    done = subprocess.run([sys.executable, "-c", PROGRAM, cause], capture_output=True, text=True, timeout=120)
    assert done.returncode == exit_code, done.stderr
    assert "_call_connection_lost" not in done.stderr
