"""Faults that are aimed at one thread of a worker, or at one place in its step."""

import contextlib
import functools
import os
import time
from collections.abc import Callable

from checker.faults.injection import Missed, Strike, any_machine, any_worker, fault, several_machines
from checker.judge.commits import REPORT_DELAY_S
from checker.lab import shim, threads
from checker.lab.cluster import DATA_PORTS, Cluster, Layout, Worker

STANDSTILL_S = 11.0
"""Longer than an abort may take."""
AIMING_S = 40.0
WORKERS = 6


@fault("block-thread")
def block_thread(cluster: Cluster):
    """The thread that computes goes to sleep in a signal's handler. Unlike a paused one, it looks as if it waited."""

    def block(worker: Worker):
        return worker.machine.controls.blocking(worker.pid, threads.busiest_thread(worker.pid))

    yield from _once_it_matters(cluster, block)


def _has_spare_threads(layout: Layout) -> bool:
    """Workers that outnumber their machine's cores have none."""
    return layout.job == "layered" and (several_machines(layout) or len(os.sched_getaffinity(0)) >= WORKERS)


@fault("hang-spare-thread", _has_spare_threads)
def hang_spare_thread(cluster: Cluster):
    yield from _once_it_matters(cluster, lambda worker: _frozen_at_work(worker, "mc-products"))


@fault("hang-transfer-thread", lambda layout: layout.job == "layered")
def hang_transfer_thread(cluster: Cluster):
    yield from _once_it_matters(cluster, lambda worker: _frozen_at_work(worker, "mc-net-lane"))


@fault("hang-save-thread")
def hang_save_thread(cluster: Cluster):
    """It stops wherever it is, even with nothing to save. That is a hang like any other."""
    worker = any_worker(cluster)
    strike = Strike(ranks=[worker.rank], survivable=True)
    with worker.machine.controls.blocking(worker.pid, threads.named(worker.pid, "mc-save")):
        yield strike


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
    """One machine's batch asks for more or fewer trips of a loop with a collective."""
    yield _change_trips(cluster, note="trips")


@fault("diverge-in-memory", lambda layout: several_machines(layout) and layout.job == "layered")
def diverge_in_memory(cluster: Cluster):
    """The same, but the number changes after the batch was hashed, so that the engine has to find it."""
    yield _change_trips(cluster, note="memory-trips")


def _change_trips(cluster: Cluster, note: str) -> Strike:
    """Batches are made ahead, so good steps follow. The fault begins no sooner than the last of them ended."""
    machine, trips, since = any_machine(cluster), cluster.random.choice([0, 1, 3]), cluster.mark()
    strike = Strike([machine], lasts=False, details={"trips": trips})
    (machine.directory / f"{note}-{trips}").touch()
    cluster.wait(lambda: cluster.events("abort", since), AIMING_S)
    aborted = min((event["time"] for event in cluster.events("abort", since)), default=0)
    good = [event["time"] - REPORT_DELAY_S for event in cluster.events("step", since) if event["time"] < aborted]
    strike.time = max([strike.time, *good])
    return strike


def _frozen_at_work(worker: Worker, name: str) -> contextlib.AbstractContextManager:
    return threads.frozen(threads.named(worker.pid, name, patience_s=10))


def _once_it_matters(cluster: Cluster, hold: Callable[[Worker], contextlib.AbstractContextManager]):
    """To hold a thread that has nothing to do is no fault, and the run goes on. Then let go, and try again.

    If it is never caught at work, the last hold is kept up and marked as idle: it must then disturb nothing.
    """
    deadline = time.monotonic() + AIMING_S
    while True:
        worker = any_worker(cluster)
        holding, strike = hold(worker), Strike(ranks=[worker.rank], survivable=True)
        with holding:
            strike.details["idle"] = not _holds_up_the_run(cluster)
            if not strike.details["idle"] or time.monotonic() > deadline:
                yield strike
                return


def _holds_up_the_run(cluster: Cluster) -> bool:
    """Steps that had ended already may still be reported, and a save or two be committed. A slow run is not held up."""
    since = cluster.mark()

    def has_news(latest: int) -> bool:
        return bool(cluster.events("step", latest) or cluster.events("abort", since))

    while len(cluster.events("commit", since)) < 3:
        moved = cluster.wait(functools.partial(has_news, cluster.mark()), STANDSTILL_S)
        if not moved or cluster.events("abort", since):
            return True
    return False
