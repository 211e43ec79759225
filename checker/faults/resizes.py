"""Machines that stay away from a run which has no spare, and may shrink."""

import itertools

from checker.faults.injection import Strike, fault
from checker.lab.cluster import Cluster, Layout
from checker.lab.network import dropping, sent_by, sent_to


def _may_shrink(layout: Layout) -> bool:
    return bool(layout.min_workers)


@fault("lost-machine", _may_shrink)
def lost_machine(cluster: Cluster):
    """It is the leader's, so a standby has to shrink the run."""
    strike = Strike([cluster.leader()], survivable=True)
    strike.hosts[0].kill()
    cluster.await_mesh(shrunk=True)
    yield strike
    cluster.start_what_is_down()


@fault("split-cluster", _may_shrink)
def split_cluster(cluster: Cluster):
    """Each side has a coordinator, enough workers for a mesh, and the storage."""
    strike = Strike([cluster.random.choice(cluster.coordinators)], survivable=True)
    others = [machine for machine in cluster.machines if machine not in strike.hosts]
    pairs = [*itertools.product(strike.hosts, others), *itertools.product(others, strike.hosts)]
    with dropping(*(f"{sent_by(one)} {sent_to(other)}" for one, other in pairs)):
        cluster.await_mesh(shrunk=True)
        cluster.await_commits(2)
        yield strike
