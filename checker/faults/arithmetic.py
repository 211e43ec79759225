"""A machine that computes wrongly."""

from checker.faults.injection import Missed, Strike, any_worker, fault
from checker.lab.cluster import PATIENCE_S, Cluster


@fault("wrong-bit", lambda layout: layout.is_audited)
def wrong_bit(cluster: Cluster):
    """One bit of the new state is wrong, in the first or the second run of a step. That uses up a spare."""
    worker = any_worker(cluster)
    cluster.wrong_bits.order(worker.pid, "result", cluster.random.getrandbits(32), chance=0.5)
    if not cluster.wait(lambda: cluster.wrong_bits.done(worker.pid), PATIENCE_S):
        raise Missed
    yield Strike([worker.machine], [worker.rank], cluster.wrong_bits.done(worker.pid)[-1], lasts=False)
