"""A store that is away, slow or loses its answers, and machines that vanish together with their disks."""

import contextlib
import random
import shutil
import time
from collections.abc import Callable, Iterator

from checker.faults.injection import Strike, any_machine, fault
from checker.lab.bucket import Fault
from checker.lab.cluster import Cluster, Layout
from checker.lab.machines import Machine

OUTAGE_S = 8.0
"""For each of its three forms. Together they outlast a request's timeout, and a leader's patience."""
LOST_SHARE = 0.3


def in_bucket(layout: Layout) -> bool:
    return layout.bucket


@fault("bucket-outage", in_bucket)
def bucket_outage(cluster: Cluster):
    strike = Strike(lasts=False)
    for form in cluster.random.sample(["down", "silent", "throttle"], 3):
        with _failing(cluster, cluster.machines, lambda form=form: form):
            time.sleep(OUTAGE_S)
    yield strike


@fault("slow-bucket", in_bucket)
def slow_bucket(cluster: Cluster):
    with _failing(cluster, cluster.machines, lambda: "slow"):
        yield Strike(survivable=True)


@fault("lost-answers", in_bucket)
def lost_answers(cluster: Cluster):
    draws, strike = random.Random(cluster.random.random()), Strike(lasts=False)
    with _failing(cluster, cluster.machines, lambda: "lose" if draws.random() < LOST_SHARE else None):
        cluster.await_commits(8)
    yield strike


@fault("cut-from-bucket", lambda layout: layout.bucket and layout.stall_limit_s is not None)
def cut_from_bucket(cluster: Cluster):
    """One machine cannot reach the store, until a spare has taken over from it."""
    strike = Strike([any_machine(cluster)], lasts=False, details={"spare": True})
    with _failing(cluster, strike.hosts, lambda: "down"):
        cluster.await_commits(4)
    yield strike


@fault("replace-every-machine", in_bucket)
def replace_every_machine(cluster: Cluster):
    cluster.await_commits(1)
    strike = Strike(lasts=False)
    for machine in cluster.machines:
        machine.freeze()
    for machine in cluster.machines:
        machine.kill()
    cluster.mark()
    for folder in [folder for disk in cluster.disks for folder in disk.path.iterdir() if folder.is_dir()]:
        shutil.rmtree(folder)
    yield strike
    cluster.start_what_is_down()


@contextlib.contextmanager
def _failing(cluster: Cluster, machines: list[Machine], draw: Callable[[], Fault | None]) -> Iterator[None]:
    proxies = [cluster.store.proxies[machine] for machine in machines]
    for proxy in proxies:
        proxy.fault, proxy.delay_s = lambda *_: draw(), 0.25
    try:
        yield
    finally:
        for proxy in proxies:
            proxy.fail(None)
