"""A large group's coordination service runs beside rank 0's worker, and ends with it."""

import asyncio
import socket
import subprocess
import sys

import psutil
import pytest

from meshcut.backends.jax.coordination import _forward
from tests.runtime.commands import eventually, is_gone

RANK_0 = """
import contextlib, os, socket, sys
from concurrent.futures import ThreadPoolExecutor
from meshcut.backends.jax import coordination as c
from meshcut.rpc import Address

size, key, port = c.MOST_SERVED_IN_WORKER + 1, os.urandom(32), socket.create_server(("127.0.0.1", 0))
c.start_coordination_service(port, size, key, kept := contextlib.ExitStack())
relay = lambda: c.start_relay(Address(*port.getsockname()), key, kept)
join = lambda rank: c.join_group(relay(), rank, size, "127.0.0.1", key, kept)
groups = list(ThreadPoolExecutor(size).map(join, range(size)))
groups[0].client.key_value_set("word", "met")
print(groups[-1].client.blocking_key_value_get("word", 60_000), flush=True)
sys.stdin.read()
"""


@pytest.mark.processes
def test_the_service_of_a_large_group_has_its_own_process_which_does_not_outlive_rank_0():
    with psutil.Popen([sys.executable, "-c", RANK_0], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        try:
            assert worker.stdout.readline() == b"met\n"
            (service,) = worker.children()
        finally:
            worker.kill()
    eventually(lambda: is_gone(service), 30)


def test_forwarding_that_is_cancelled_leaves_no_task_to_print_a_traceback():
    async def tasks_left() -> int:
        one, other = socket.socketpair()
        with one, other:
            forwarding = asyncio.create_task(_forward(one, other))
            await asyncio.sleep(0)
            forwarding.cancel()
            await asyncio.wait([forwarding])
            return len(asyncio.all_tasks()) - 1

    assert asyncio.run(tasks_left()) == 0
