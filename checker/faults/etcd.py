"""Members of etcd that die, pause, are cut off or lose their disks."""

import http.client
import time

from checker.faults.disks import cycle_power
from checker.faults.injection import Strike, fault, local_disks
from checker.lab.cluster import ETCD_PORTS, PATIENCE_S, Cluster, Stuck
from checker.lab.machines import Machine
from checker.lab.network import cut_off


@fault("kill-etcd", local_disks)
def kill_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    cycle_power(cluster, [member])
    yield strike
    cluster.start(member)


@fault("pause-etcd", local_disks)
def pause_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    member.freeze()
    yield strike
    member.wake()


@fault("partition-etcd", local_disks)
def partition_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    with cut_off(member):
        yield strike


@fault("replace-etcd-disk", local_disks)
def replace_etcd_disk(cluster: Cluster):
    member, old = _any_member(cluster), cluster.random.random() < 0.5
    member.disk.back_up()
    cluster.await_commits(3)
    strike = Strike([member], survivable=True, details={"disk": "old" if old else "empty"})
    member.kill()
    member.disk.replace(with_backup=old)
    yield strike
    cluster.start(member)


@fault("lose-etcd-majority", local_disks)
def lose_etcd_majority(cluster: Cluster):
    survivor = _any_member(cluster)
    strike = Strike([member for member in cluster.etcd if member is not survivor])
    cycle_power(cluster, strike.hosts)
    yield strike
    cluster.start_what_is_down()


def _any_member(cluster: Cluster) -> Machine:
    """Only a minority may be lost at once, so the last one to be struck must be back first."""
    deadline = time.monotonic() + PATIENCE_S
    while not all(map(_is_healthy, cluster.etcd)):
        if time.monotonic() > deadline:
            raise Stuck("all members of etcd to be healthy")
        time.sleep(0.3)
    return cluster.random.choice(cluster.etcd)


def _is_healthy(member: Machine) -> bool:
    connection = http.client.HTTPConnection(member.address, ETCD_PORTS[0], timeout=2)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()
