"""Faults that are aimed at one thread of a worker, or at one place in its step."""

import contextlib
import time
from collections.abc import Callable

from checker.faults.injection import Missed, Strike, any_machine, any_worker, fault, several_machines
from checker.lab import shim, threads
from checker.lab.cluster import DATA_PORTS, Cluster, Worker

STANDSTILL_S = 11.0
"""Longer than an abort may take."""
AIMING_S = 40.0


@fault("block-thread")
def block_thread(cluster: Cluster):
    """The thread that computes goes to sleep in a signal's handler. Unlike a paused one, it looks as if it waited."""

    def block(worker: Worker):
        return worker.machine.controls.blocking(worker.pid, threads.busiest_thread(worker.pid))

    yield from _once_it_matters(cluster, block)


@fault("hang-spare-thread", lambda layout: layout.job == "layered")
def hang_spare_thread(cluster: Cluster):
    yield from _once_it_matters(cluster, lambda worker: _frozen_at_work(worker, "mc-products"))


@fault("hang-transfer-thread", lambda layout: layout.job == "layered")
def hang_transfer_thread(cluster: Cluster):
    yield from _once_it_matters(cluster, lambda worker: _frozen_at_work(worker, "mc-net-lane"))


@fault("diverge-at-step-end", lambda layout: several_machines(layout) and layout.job == "light")
def diverge_at_step_end(cluster: Cluster):
    """No further message of that step can give it away."""
    worker, how = any_worker(cluster), cluster.random.choice(["DROP", "DROP", "REPEAT"])
    diverged = worker.machine.controls.trap_last_of_burst(worker.pid, shim.SEND, getattr(shim, how), DATA_PORTS)
    if diverged is None:
        raise Missed
    yield Strike(ranks=[worker.rank], time=diverged, lasts=False, details={"how": how})


@fault("diverge-in-trips", lambda layout: several_machines(layout) and layout.job == "layered")
def diverge_in_trips(cluster: Cluster):
    """One machine's batch asks for more or fewer trips of a loop with a collective. The time is before it is made."""
    machine, trips, since = any_machine(cluster), cluster.random.choice([0, 1, 3]), cluster.mark()
    strike = Strike([machine], lasts=False, details={"trips": trips})
    (machine.directory / f"trips-{trips}").touch()
    cluster.wait(lambda: cluster.events("abort", since), STANDSTILL_S)
    yield strike


def _frozen_at_work(worker: Worker, name: str) -> contextlib.AbstractContextManager:
    if (thread := threads.once_running(worker.pid, name)) is None:
        raise Missed
    return threads.frozen(thread)


def _once_it_matters(cluster: Cluster, hold: Callable[[Worker], contextlib.AbstractContextManager]):
    """To hold a thread that has nothing to do is no fault, and the run goes on. Then let go, and try again."""
    deadline = time.monotonic() + AIMING_S
    while time.monotonic() < deadline:
        worker = any_worker(cluster)
        holding, strike = hold(worker), Strike(ranks=[worker.rank], survivable=True)
        with holding:
            if _holds_up_the_run(cluster):
                yield strike
                return
    raise Missed


def _holds_up_the_run(cluster: Cluster) -> bool:
    """Steps that had ended already may still be reported, and a save or two be committed."""
    since = cluster.mark()

    def goes_on() -> bool:
        return len(cluster.events("commit", since)) >= 3

    cluster.wait(lambda: goes_on() or cluster.events("abort", since), STANDSTILL_S)
    return bool(cluster.events("abort", since)) or not goes_on()
