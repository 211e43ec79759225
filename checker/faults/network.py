"""Links that are cut, slow or flip a bit, and strangers at the ports."""

import contextlib
import os
import socket
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from checker.faults.injection import Missed, Strike, any_machine, any_worker, fault, on_machine, several_machines
from checker.faults.stalls import blocked_loader
from checker.lab import shim
from checker.lab.cluster import CONTROL_PORTS, DATA_PORTS, Cluster, Layout
from checker.lab.machines import Machine
from checker.lab.network import behind_a_queue, cut_off, dropping, on_ports, sent_by, sent_to, throttled
from checker.processes import send_signal

LOADED_LINK_S = 60.0
LOADED_KBIT_S = int(os.environ.get("CHECKER_LOADED_KBIT_S", 50_000))
"""The speed of a link that is kept full. A test of a known issue lowers it."""
SMALL_BYTES = 1000
IN_FLIGHT_S = 3.0
"""The saves that were under way when a fault began have been committed by then."""
PAUSING_S, AWAKE_S = 8.6, 0.8
"""The brief pauses after a cut end early enough for a worker to report in time, and it runs this long before each."""


@fault("partition", several_machines)
def partition(cluster: Cluster):
    machine = any_machine(cluster)
    strike = on_machine(cluster, machine)
    with cut_off(machine):
        yield strike


@fault("one-way-partition", several_machines)
def one_way_partition(cluster: Cluster):
    machine, lost = any_machine(cluster), cluster.random.choice([sent_by, sent_to])
    strike = on_machine(cluster, machine)
    strike.details["lost"] = lost.__name__
    with dropping(lost(machine)):
        yield strike


@fault("cut-data-link", several_machines)
def cut_data_link(cluster: Cluster):
    """Between two machines. Both still reach the coordinator and everyone else."""
    machines = list(dict.fromkeys(worker.machine for worker in cluster.workers()))
    if len(machines) < 2:
        raise Missed
    one, other = cluster.random.sample(machines, 2)
    strike = Strike([one, other])
    with dropping(*on_ports(DATA_PORTS, f"{sent_by(one)} {sent_to(other)}", f"{sent_by(other)} {sent_to(one)}")):
        yield strike


@fault("cut-with-brief-pauses", lambda layout: several_machines(layout) and layout.job == "light")
def cut_with_brief_pauses(cluster: Cluster):
    """A data link is cut while no worker needs it, as in a long kernel, and then all workers keep pausing briefly."""
    pids, pauses = [worker.pid for worker in cluster.workers()], cluster.random.choice([2, 3])
    with blocked_loader(any_machine(cluster)):
        _await_standstill(cluster)
        with cut_data_link(cluster) as strike:
            strike.details["pauses"] = pauses
            for _ in range(pauses):
                time.sleep(AWAKE_S)
                send_signal(pids, SIGSTOP)
                time.sleep(PAUSING_S / pauses - AWAKE_S)
                send_signal(pids, SIGCONT)
            yield strike


def _await_standstill(cluster: Cluster) -> None:
    """Until the batches that were made ahead have run out."""
    while True:
        since = cluster.mark()
        time.sleep(1)
        if cluster.mark() and not cluster.events("step", since):
            return


@fault("cut-control-link", several_machines)
def cut_control_link(cluster: Cluster):
    machine = any_worker(cluster, beside_leader=False).machine
    strike = Strike([machine])
    with dropping(*on_ports(CONTROL_PORTS, sent_by(machine), sent_to(machine))):
        yield strike


def _has_spare_on_shared_disk(layout: Layout) -> bool:
    return layout.spares > 0 and not layout.local_disks


@fault("lost-address", several_machines)
def lost_address(cluster: Cluster):
    """The machine's workers are killed too, so that new ones have to start without the address."""
    machine = any_machine(cluster)
    pids, strike = (
        [worker.pid for worker in cluster.workers() if worker.machine is machine],
        on_machine(cluster, machine),
    )
    with machine.without_address():
        send_signal(pids, SIGKILL)
        yield strike


@fault("lost-large-packets", _has_spare_on_shared_disk)
def lost_large_packets(cluster: Cluster):
    """One machine receives only small packets, keepalives among them, as behind a port with too small an MTU."""
    machine = any_worker(cluster, beside_leader=False).machine
    yield from _until_a_spare_commits(cluster, machine, dropping(f"{sent_to(machine)} meta length gt {SMALL_BYTES}"))


@fault("rejecting-firewall", _has_spare_on_shared_disk)
def rejecting_firewall(cluster: Cluster):
    """All of one machine's connections are reset, but for those to the coordinators."""
    machine, others = any_machine(cluster), f"{CONTROL_PORTS.stop}-65535"
    flows = [f"{flow(machine)} tcp sport {others} tcp dport {others}" for flow in (sent_by, sent_to)]
    yield from _until_a_spare_commits(cluster, machine, dropping(*flows, verdict="reject with tcp reset"))


def _until_a_spare_commits(cluster: Cluster, machine: Machine, cause: contextlib.AbstractContextManager[None]):
    strike = Strike([machine], lasts=False, details={"spare": True})
    with cause:
        time.sleep(IN_FLIGHT_S)
        cluster.await_commits(2)
        yield strike


@fault("slow-link", several_machines)
def slow_link(cluster: Cluster):
    machine, kbit_s = any_machine(cluster), cluster.random.choice([2_000, 5_000, 20_000])
    is_light = cluster.layout.job == "light"  # The other's commits would be minutes apart, so it gets a fixed time.
    strike = Strike([machine], survivable=is_light, details={"kbit_s": kbit_s})
    with throttled(machine, kbit_s):
        time.sleep(0 if is_light else 7)
        yield strike


@fault("flip-bit", several_machines)
def flip_bit(cluster: Cluster):
    """One bit of what a worker sends to another machine: any bit on the native engine, and any of an array on Gloo."""
    yield _flip_in_a_worker(cluster, shim.SEND if cluster.system.engine == "native" else shim.GLOO_PAYLOAD)


@fault("flip-bit-in-gloo-header", several_machines)
def flip_bit_in_gloo_header(cluster: Cluster):
    """Gloo ignores some fields of its headers, so this need not abort. It must not change a result or stop the run."""
    yield _flip_in_a_worker(cluster, shim.GLOO_HEADER)


@fault("flip-bit-in-control", several_machines)
def flip_bit_in_control(cluster: Cluster):
    """One bit of what an agent sends to a coordinator. They may connect again without an abort."""
    machine = any_worker(cluster, beside_leader=False).machine
    yield _flip(cluster, machine, cluster.pid_of("agent", machine), shim.SEND, CONTROL_PORTS)


def _flip_in_a_worker(cluster: Cluster, call: int) -> Strike:
    worker = any_worker(cluster)
    return _flip(cluster, worker.machine, worker.pid, call, DATA_PORTS)


def _flip(cluster: Cluster, machine: Machine, pid: int, call: int, ports: range) -> Strike:
    bit, countdown = cluster.random.randrange(2**30), cluster.random.randrange(40)
    flipped_at = machine.controls.flip_bit(pid, call, bit, countdown, ports)
    if flipped_at is None:
        raise Missed
    return Strike([machine], time=flipped_at, details={"bit": bit})


def _loads_the_network(layout: Layout) -> bool:
    return layout.job == "shuffling"


@fault("overflowing-link", _loads_the_network)
def overflowing_link(cluster: Cluster):
    """50 Mbit/s with a queue of 100 ms. Left to TCP, dozens of connections keep it full and a quarter is lost."""
    yield from _loaded_link(cluster, queue_packets=12)


@fault("bloated-link", _loads_the_network)
def bloated_link(cluster: Cluster):
    """50 Mbit/s with a queue that never overflows. Left to TCP, packets wait in it for seconds."""
    yield from _loaded_link(cluster, queue_packets=100_000)


def _loaded_link(cluster: Cluster, queue_packets: int):
    machine = any_machine(cluster)
    strike = Strike([machine], lasts=False, details={"spare": True})
    with behind_a_queue(machine, LOADED_KBIT_S, queue_packets):
        time.sleep(LOADED_LINK_S)
        cluster.await_commits(1)
        yield strike


@fault("stranger", several_machines)
def stranger(cluster: Cluster):
    """Garbage and silence at every port that a machine of the job listens on."""
    machine = cluster.leader()
    strike = Strike([machine], survivable=True)
    with contextlib.ExitStack() as connections:
        for port in [*CONTROL_PORTS, *DATA_PORTS[:12]] * 20:
            with contextlib.suppress(OSError):
                connection = connections.enter_context(socket.create_connection((machine.address, port), timeout=1))
                connection.sendall(cluster.random.randbytes(cluster.random.choice([0, 3, 64, 5000])))
        yield strike
