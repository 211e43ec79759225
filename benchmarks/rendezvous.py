"""Times how thousands of workers of the jax engine find each other through rank 0, on one host.

    python benchmarks/rendezvous.py --workers 4096

The coordination service, its gate, rank 0's monitors, the relays and JAX's clients are real. The other workers are
threads, which join and then exchange a topology of the true size as XLA would. Rank 0 gets the first core.
"""

import argparse
import contextlib
import multiprocessing
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from meshcut.backends.jax.coordination import join_group, start_coordination_service, start_relay
from meshcut.backends.jax.monitors.gloo_progress import GlooProgress
from meshcut.rpc import LOOPBACK, Address, tcp
from meshcut.rpc.links import LibraryLinks, LinkMonitor
from meshcut.system.processes import allow_many_files

KEY = os.urandom(32)
TOPOLOGY_BYTES = 60
"""What XLA says of one CPU device."""
KEPT = contextlib.ExitStack()
WORKERS_PER_PROCESS = 512
PATIENCE_S = 240
HEARTBEAT_S = 0.5


def take_part(address: Address, rank: int, size: int) -> object:
    client = join_group(start_relay(address, KEY, KEPT), rank, size, LOOPBACK, KEY, KEPT).client
    client.key_value_set_bytes(f"local/{rank}", rank.to_bytes(TOPOLOGY_BYTES))
    if rank == 0:
        parts = (client.blocking_key_value_get_bytes(f"local/{each}", PATIENCE_S * 1000) for each in range(size))
        client.key_value_set_bytes("global", b"".join(parts))
    topology = client.blocking_key_value_get_bytes("global", PATIENCE_S * 1000)
    assert topology[rank * TOPOLOGY_BYTES :].startswith(rank.to_bytes(TOPOLOGY_BYTES))
    return client


def host_workers(address: Address, ranks: range, size: int, go, done) -> None:
    go.wait()
    threads = ThreadPoolExecutor(len(ranks))
    done.put(len(clients := list(threads.map(lambda rank: take_part(address, rank, size), ranks))))
    while clients:  # The service must not see any of them leave.
        time.sleep(PATIENCE_S)


def helper_bytes() -> int:
    services = (each for each in psutil.Process().children() if "meshcut.backends.jax.coordination" in each.cmdline())
    return sum(each.memory_info().rss for each in services)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, default=4096)
    size, (first_core, *cores) = parser.parse_args().workers, sorted(os.sched_getaffinity(0))
    allow_many_files()
    port = socket.create_server(("127.0.0.2", 0))
    address, go, done = Address(*port.getsockname()), multiprocessing.Event(), multiprocessing.Queue()
    groups = [range(at, min(at + WORKERS_PER_PROCESS, size)) for at in range(1, size, WORKERS_PER_PROCESS)]
    hosts = [multiprocessing.Process(target=host_workers, args=(address, ranks, size, go, done)) for ranks in groups]
    os.sched_setaffinity(0, cores or [first_core])
    for host in hosts:
        host.start()
    try:
        os.sched_setaffinity(0, [first_core])
        me, late_s = psutil.Process(), [0.0]
        idle_bytes, began_at, cpu_s = me.memory_info().rss, time.monotonic(), time.process_time()
        start_coordination_service(port, size, KEY, KEPT)
        peers, windows = [Address()] * 2, tcp.SendWindows(tcp.remote_connections, tcp.Share(), tcp.tune_for_bulk)
        progress, _ = GlooProgress(peers, None), LinkMonitor(LibraryLinks(0, peers), windows, PATIENCE_S, print)

        def beat() -> None:
            while True:
                due_at = time.monotonic() + HEARTBEAT_S
                time.sleep(HEARTBEAT_S)
                progress.moved_bytes()
                late_s.append(time.monotonic() - due_at)

        threading.Thread(target=beat, daemon=True).start()
        go.set()
        own = ThreadPoolExecutor(1).submit(take_part, address, 0, size)
        assert sum(done.get(timeout=PATIENCE_S) for _ in hosts) == size - 1 and own.result()
        print(
            f"all have met after {time.monotonic() - began_at:.1f} s, {time.process_time() - cpu_s:.1f} s of rank 0's"
        )
        time.sleep(3)
        print(f"rank 0 then uses {me.cpu_percent(10) / 100:.2f} cores", end=", ")
        print(f"{(me.memory_info().rss - idle_bytes) / 1e6:.0f} MB more, and {me.num_fds():,} files")
        print(f"the service's own process, if it has one, holds {helper_bytes() / 1e6:.0f} MB")
        print(f"rank 0's latest heartbeat was {max(late_s):.2f} s late", flush=True)
    finally:
        for host in hosts:
            host.kill()
    os._exit(0)  # JAX's client would wait for the others.


if __name__ == "__main__":
    main()
