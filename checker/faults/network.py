"""Links that are cut or slow, and strangers at the ports."""

import contextlib
import socket
import time

from checker.faults.injection import Missed, Strike, any_machine, any_worker, fault, on_machine, several_machines
from checker.lab.cluster import CONTROL_PORTS, DATA_PORTS, Cluster
from checker.lab.network import cut_off, dropping, on_ports, sent_by, sent_to, throttled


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


@fault("cut-control-link", several_machines)
def cut_control_link(cluster: Cluster):
    machine = any_worker(cluster, beside_leader=False).machine
    strike = Strike([machine])
    with dropping(*on_ports(CONTROL_PORTS, sent_by(machine), sent_to(machine))):
        yield strike


@fault("slow-link", several_machines)
def slow_link(cluster: Cluster):
    machine, kbit_s = any_machine(cluster), cluster.random.choice([2_000, 5_000, 20_000])
    is_light = cluster.layout.job == "light"  # The other's commits would be minutes apart, so it gets a fixed time.
    strike = Strike([machine], survivable=is_light, details={"kbit_s": kbit_s})
    with throttled(machine, kbit_s):
        time.sleep(0 if is_light else 7)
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
