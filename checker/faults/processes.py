"""Processes that die, pause, hang, crawl or go their own way."""

import time
from collections.abc import Callable
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

from checker.faults.injection import (
    Missed,
    Strike,
    any_machine,
    any_worker,
    fault,
    on_machine,
    several_machines,
    trapped,
    trapped_in_save,
    trapped_in_upload,
)
from checker.lab import shim, threads
from checker.lab.cluster import DATA_PORTS, ETCD_PORTS, PATIENCE_S, Cluster, Stuck, Worker
from checker.lab.machines import Machine
from checker.processes import is_running, send_signal

DAY_S = 86_400
LONGEST_BRIEF_PAUSE_S = 3.5
JUST_BRIEF_S = 3.9
TAKEOVER_TRIES = 3


@fault("kill-worker")
def kill_worker(cluster: Cluster):
    worker = any_worker(cluster)
    yield Strike(ranks=[worker.rank], time=_signal_worker(cluster, worker, SIGKILL), lasts=False)


@fault("kill-worker-in-save")
def kill_worker_in_save(cluster: Cluster):
    worker = any_worker(cluster)
    killed = trapped_in_save(cluster, worker, SIGKILL)
    yield Strike(ranks=[worker.rank], time=killed, lasts=False)


@fault("pause-worker")
def pause_worker(cluster: Cluster):
    worker = any_worker(cluster)
    yield Strike(ranks=[worker.rank], time=_signal_worker(cluster, worker, SIGSTOP), survivable=True)
    send_signal([worker.pid], SIGCONT)


@fault("hang-worker")
def hang_worker(cluster: Cluster):
    worker = any_worker(cluster)
    which = cluster.random.choice(["main", "busiest"])
    thread = worker.pid if which == "main" else threads.busiest_thread(worker.pid)
    strike = Strike(ranks=[worker.rank], survivable=True, details={"thread": which})
    with threads.frozen(thread):
        yield strike


@fault("diverge-worker", several_machines)
def diverge_worker(cluster: Cluster):
    """A worker leaves out its part in one collective, or plays it twice."""
    worker, how = any_worker(cluster), cluster.random.choice(["DROP", "REPEAT"])
    diverged = trapped(cluster, worker.machine, worker.pid, shim.SEND, getattr(shim, how), DATA_PORTS)
    yield Strike(ranks=[worker.rank], time=diverged, lasts=False, details={"how": how})


@fault("slow-worker")
def slow_worker(cluster: Cluster):
    worker = any_worker(cluster)
    strike = Strike(ranks=[worker.rank], lasts=False)
    for _ in range(16):
        send_signal([worker.pid], SIGSTOP)
        time.sleep(0.45)
        send_signal([worker.pid], SIGCONT)
        time.sleep(0.05)
    yield strike


@fault("brief-pause")
def brief_pause(cluster: Cluster):
    yield _pause_anything(cluster, lambda: cluster.random.uniform(1, LONGEST_BRIEF_PAUSE_S))


@fault("longest-brief-pause")
def longest_brief_pause(cluster: Cluster):
    yield _pause_anything(cluster, lambda: JUST_BRIEF_S)


def _pause_anything(cluster: Cluster, seconds: Callable[[], float]) -> Strike:
    worker, leader = any_worker(cluster), cluster.leader()
    targets = {
        "worker": [worker.pid],
        "agent": [cluster.pid_of("agent", worker.machine)],
        "coordinator": [cluster.pid_of("coordinator", leader)],
        "machine": worker.machine.pids(),
    }
    target = cluster.random.choice(list(targets))
    strike = Strike(lasts=False, details={"target": target})
    send_signal(targets[target], SIGSTOP)
    time.sleep(seconds())
    send_signal(targets[target], SIGCONT)
    return strike


@fault("kill-agent")
def kill_agent(cluster: Cluster):
    machine = any_machine(cluster)
    yield _signal_role(cluster, "agent", machine, SIGKILL)[0]


@fault("pause-agent")
def pause_agent(cluster: Cluster):
    strike, pid = _signal_role(cluster, "agent", any_machine(cluster), SIGSTOP)
    yield strike
    send_signal([pid], SIGCONT)


@fault("kill-coordinator")
def kill_coordinator(cluster: Cluster):
    yield _signal_role(cluster, "coordinator", cluster.leader(), SIGKILL)[0]


@fault("pause-coordinator")
def pause_coordinator(cluster: Cluster):
    strike, pid = _signal_role(cluster, "coordinator", cluster.leader(), SIGSTOP)
    yield strike
    send_signal([pid], SIGCONT)


@fault("kill-coordinator-in-commit")
def kill_coordinator_in_commit(cluster: Cluster):
    leader = cluster.leader()
    yield Strike([leader], time=_signal_in_commit(cluster, leader, SIGKILL), lasts=False)


@fault("pause-leader-in-commit", lambda layout: layout.spares > 0)
def pause_leader_in_commit(cluster: Cluster):
    """It has decided to commit, sleeps while a successor takes over and gets further, and then carries on writing."""
    leader = cluster.leader()
    strike = Strike([leader], time=_signal_in_commit(cluster, leader, SIGSTOP), survivable=True)
    leader.freeze()
    yield strike
    leader.wake()


@fault("pause-machine", several_machines)
def pause_machine(cluster: Cluster):
    machine = any_machine(cluster)
    strike = on_machine(cluster, machine)
    machine.freeze()
    yield strike
    machine.wake()


@fault("kill-machine")
def kill_machine(cluster: Cluster):
    machine = any_machine(cluster)
    strike = on_machine(cluster, machine)
    machine.kill()
    yield strike
    cluster.start(machine)


@fault("kill-command")
def kill_command(cluster: Cluster):
    machine = any_machine(cluster)
    strike = on_machine(cluster, machine)
    machine.command.process.kill()
    yield strike
    _record_leftovers(cluster, machine)
    cluster.start(machine)


@fault("stop-command")
def stop_command(cluster: Cluster):
    """Ctrl-C or SIGTERM, to the leader or to an agent."""
    machine = any_machine(cluster)
    yield stop(cluster, machine if machine in cluster.machines[2:] else cluster.leader())
    cluster.start_what_is_down()


def stop(cluster: Cluster, machine: Machine) -> Strike:
    ending = cluster.machines if machine is cluster.leader() else [machine]
    strike = Strike([machine], lasts=False)
    machine.command.process.send_signal(cluster.random.choice([SIGTERM, SIGINT]))
    for each in ending:
        if each.command.wait(PATIENCE_S) is None:
            raise Stuck(f"the command on {each.name} to end, after a signal to that on {machine.name}")
        _record_leftovers(cluster, each)
    return strike


@fault("second-train", lambda layout: layout.machines == 1)
def second_train(cluster: Cluster):
    strike = Strike(cluster.machines, lasts=False)
    if cluster.launch(cluster.machines[0]).wait(PATIENCE_S) is None:
        raise Stuck("a second train on the same directory to be refused")
    yield strike


@fault("standby-with-other-flags", several_machines)
def standby_with_other_flags(cluster: Cluster):
    """One coordinator comes back with --keep 0. The other, which started without it, must then lead by it."""
    stale, fresh = cluster.coordinators
    strike = Strike([fresh], lasts=False)
    since = cluster.mark()
    fresh.kill()
    cluster.start(fresh, "--keep=0")
    if not cluster.wait(lambda: cluster.mark() and cluster.has("coordinator", fresh), PATIENCE_S):
        raise Stuck(f"{fresh.name} to come back")
    cluster.await_commits(1)
    kept = cluster.events("commit", since)[-1]["step"]
    for _ in range(TAKEOVER_TRIES):
        if cluster.leader() is not stale:
            send_signal([cluster.pid_of("coordinator", fresh)], SIGKILL)
        cluster.await_commits(4)
        if cluster.leader() is stale:
            break
    cluster.export(kept)
    yield strike


@fault("clock-jump")
def clock_jump(cluster: Cluster):
    machine = cluster.random.choice([cluster.leader(), any_machine(cluster)])
    offset_s = cluster.random.choice([-DAY_S, DAY_S])
    strike = Strike([machine], survivable=True, details={"offset_s": offset_s})
    machine.controls.clock_offset_s = offset_s
    yield strike
    machine.controls.clock_offset_s = 0


def _signal_worker(cluster: Cluster, worker: Worker, number: int) -> float:
    """Where collectives are system calls, strike in the middle of one half of the time."""
    if several_machines(cluster.layout) and cluster.random.random() < 0.5:
        call = shim.SEND if cluster.system.engine == "native" else shim.GLOO_HEADER
        return trapped(cluster, worker.machine, worker.pid, call, number, DATA_PORTS)
    now = time.time()
    send_signal([worker.pid], number)
    return now


def _signal_role(cluster: Cluster, role: str, machine: Machine, number: int) -> tuple[Strike, int]:
    pid = cluster.pid_of(role, machine)
    if not is_running(pid):
        raise Missed
    strike = Strike([machine], lasts=number == SIGSTOP, survivable=True)
    send_signal([pid], number)
    return strike, pid


def _signal_in_commit(cluster: Cluster, leader: Machine, number: int) -> float:
    pid = cluster.pid_of("coordinator", leader)
    if cluster.store:
        return trapped_in_upload(cluster, leader, "/log/", pid, number)
    return trapped(cluster, leader, pid, shim.SEND if cluster.etcd else shim.LOG_SYNC, number, ETCD_PORTS)


def _record_leftovers(cluster: Cluster, machine: Machine) -> None:
    cluster.wait(lambda: not machine.pids(), 10)
    cluster.log.write({"saw": "leftovers", "time": time.time(), "host": machine.name, "pids": machine.pids()})
    machine.kill()
