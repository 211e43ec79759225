"""What it would cost to copy a slot to a partner (see ../slots.md), by the quickest transport that agents have.

    python journal/slots/partner.py [MEGABYTES]

Two processes stand for the agents, and talk over loopback. It has no protocol, and trains nothing.
"""

import mmap
import os
import socket
import statistics
import sys
import time

from meshcut.rpc import bulk
from meshcut.system.descriptors import memory_file

ROUNDS = 7


def slot(size: int) -> memoryview:
    """Returns a mapping of a file in memory that has its pages."""
    file = memory_file("slot")
    os.posix_fallocate(file, 0, size)
    return memoryview(mmap.mmap(file, size, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE))


def main(size: int) -> None:
    """Prints the median time and processor time of each end."""
    listener, keys = socket.create_server(("127.0.0.1", 0)), [bulk.new_key() for _ in range(ROUNDS)]
    is_sender = os.fork() == 0
    connection = socket.create_connection(listener.getsockname()) if is_sender else listener.accept()[0]
    memory, times_s, cpu_s = slot(size), [], []
    for key in keys:
        began_at, cpu_began_s = time.monotonic(), time.process_time()
        if is_sender:
            bulk.send(connection, key, [memory])
        else:
            bulk.Receiver(connection, key, size).read_into(memory)
        times_s.append(time.monotonic() - began_at)
        cpu_s.append(time.process_time() - cpu_began_s)
    took, cpu = (1000 * statistics.median(each) for each in (times_s, cpu_s))
    print(f"{'sender' if is_sender else 'receiver'}: {took:.0f} ms, with {cpu:.0f} ms of processor time")


if __name__ == "__main__":
    main(int(sys.argv[1] if sys.argv[1:] else 432) * 10**6)
