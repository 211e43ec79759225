"""Drives one run through its faults. It runs as the first process of namespaces of its own, which end with it."""

import contextlib
import dataclasses
import json
import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from checker.faults import INJECTORS
from checker.faults.injection import Missed, Strike
from checker.faults.processes import stop
from checker.kinds import KINDS, Abort, Victims
from checker.lab.cluster import PATIENCE_S, Cluster, Stuck
from checker.lab.shell import run
from checker.lab.store import RUN_URL
from checker.oracle import record_undisturbed
from checker.record import Record
from checker.recorder import record_history, record_lines
from checker.schedule import LAYOUTS, Move, Scenario
from checker.system import System

ABORT_WAIT_S = 11.0
"""Longer than the promise, so that the end of a fault is never what brings its abort in time."""
HOLD_S = 6.5
"""For a fault that need not abort: longer than it takes Meshcut to call silence a fault."""
EXPORT_EVERY_S = 4.0


def play(cluster: Cluster, moves: list[Move]) -> None:
    for member in cluster.etcd:
        cluster.start(member, "--new")
    with cluster.recorder:
        try:
            cluster.start_what_is_down()
            _settle(cluster)
            with _exporting(cluster):
                for move in moves:
                    _make(cluster, move)
                    _settle(cluster)
            _finish(cluster)
        except Stuck as stuck:
            cluster.log.write({"saw": "stuck", "time": time.time(), "for": str(stuck)})


def _make(cluster: Cluster, move: Move) -> None:
    with contextlib.ExitStack() as faults:
        since = cluster.mark()
        try:
            first = faults.enter_context(recorded(cluster, move[0]))
            if len(move) == 1:
                _hold(cluster, move[0], first, since)
                return
            _await_recovery(cluster, move[0], since)
            cluster.under_fault = True
            faults.enter_context(recorded(cluster, move[1], after=move[0]))
        except Missed:
            cluster.log.write({"saw": "miss", "time": time.time(), "move": move})
        cluster.under_fault = False
        if len(move) > 1:
            time.sleep(ABORT_WAIT_S)


@contextlib.contextmanager
def recorded(cluster: Cluster, name: str, **notes: str) -> Iterator[Strike]:
    strike = None
    try:
        with INJECTORS[name][0](cluster) as strike:
            yield strike
    finally:
        if strike:
            write_fault(cluster, name, strike, **notes)


def write_fault(cluster: Cluster, name: str, strike: Strike, **notes: str) -> None:
    line = {"fault": name, "time": strike.time, "until": time.time(), "ranks": strike.ranks}
    cluster.log.write({**line, "hosts": [host.name for host in strike.hosts], **strike.details, **notes})


def _hold(cluster: Cluster, name: str, strike: Strike, since: int) -> None:
    """Keep a fault up until it has had its effect. Then, often, until the run has got further in spite of it."""
    if KINDS[name].moves:  # The move's commit may come behind two others, and the run must not be stopped before it.
        cluster.wait(lambda: cluster.events("moved", since), PATIENCE_S)
    if not strike.lasts:
        return
    if KINDS[name].abort is Abort.MUST:
        cluster.wait(lambda: _all_reported(cluster, name, strike, since), ABORT_WAIT_S)
        time.sleep(cluster.random.uniform(0, 1))
    else:
        time.sleep(HOLD_S)
    if strike.survivable and (cluster.random.random() < 0.6 or name == "pause-leader-in-commit"):
        strike.details["spare"] = True
        cluster.await_commits(2)


def _all_reported(cluster: Cluster, name: str, strike: Strike, since: int) -> bool:
    started = [event for event in cluster.recorder.events[:since] if event["event"] == "worker_started"]
    hosts = {event["rank"]: event["host"] for event in started}
    struck = {machine.name for machine in strike.hosts}
    victims = {rank for rank, host in hosts.items() if rank in strike.ranks or host in struck}
    reported = {event["rank"] for event in cluster.events("abort", since)}
    return bool(reported) and hosts.keys() <= reported | (set() if KINDS[name].victims is Victims.RUNNING else victims)


def _await_recovery(cluster: Cluster, first: str, since: int) -> None:
    """Until the run is somewhere between the first abort and the first steps after it."""
    if KINDS[first].resizes:  # The run has just shrunk. Half of the second faults wait until it grows again.
        if cluster.random.random() < 0.5:
            cluster.await_commits(1)
            cluster.start_what_is_down()
            cluster.await_mesh(shrunk=False)
        time.sleep(cluster.random.choice([0, 0, 0.02, 0.2]))
    elif KINDS[first].abort is Abort.MUST:
        cluster.wait(lambda: cluster.mark() and cluster.events("abort", since), ABORT_WAIT_S)
        time.sleep(cluster.random.choice([0, 0, 0.02, 0.2, 1.0]))
    elif KINDS[first].moves:
        time.sleep(cluster.random.choice([0, 0, 0.02, 0.1, 0.3]))
    else:
        time.sleep(cluster.random.uniform(0.5, 2))


def _settle(cluster: Cluster) -> None:
    """Until the run commits again and every machine is back, so that the next fault is judged by itself."""
    calm_at = time.monotonic() + cluster.random.uniform(1.2, 1.7)
    cluster.await_commits(2)
    for machine in cluster.machines:
        roles = ["agent", "coordinator"] if machine in cluster.coordinators else ["agent"]
        if not cluster.wait(lambda m=machine, r=roles: all(cluster.has(role, m) for role in r), PATIENCE_S):
            raise Stuck(f"{machine.name} to come back")
    if cluster.layout.min_workers:
        cluster.await_mesh(shrunk=False)
        cluster.await_commits(2)
    time.sleep(max(0, calm_at - time.monotonic()))


def _finish(cluster: Cluster) -> None:
    """Stop the endless run, and resume it with a last step."""
    write_fault(cluster, "stop-command", stop(cluster, cluster.leader()))
    cluster.mark()
    every = cluster.workload.commit_every
    cluster.steps = (max(event["step"] for event in cluster.events("commit")) // every + 3) * every
    # A spare or a standby that is still starting when a job ends cannot know of it, so they are left out.
    last = cluster.machines[: cluster.layout.machines]
    for machine in last:
        cluster.start(machine)
    if cluster.machines[0].command.wait(PATIENCE_S) is None:
        raise Stuck("the last steps")
    cluster.wait(lambda: not any(machine.is_up for machine in last), 10)
    if not cluster.etcd:
        cluster.export()
    if cluster.store:
        record_lines(cluster.log, "the bucket", cluster.store.history(), may_repeat=False)
    for machine in () if cluster.store else last:
        record_history(cluster.log, machine.name, machine.run_dir)


@contextlib.contextmanager
def _exporting(cluster: Cluster) -> Iterator[None]:
    """A client that keeps reading the latest state."""
    done = threading.Event()

    def keep_exporting() -> None:
        while not done.wait(EXPORT_EVERY_S):
            # A shared disk cannot be unmounted under a reader.
            with contextlib.nullcontext() if cluster.etcd else cluster.swapping_disks:
                cluster.export()

    client = threading.Thread(target=keep_exporting, daemon=True)
    client.start()
    try:
        yield
    finally:
        done.set()
    client.join()


def main(out: Path) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)  # If it came to us ignored, commands would inherit that.
    order = json.loads((out / "scenario.json").read_text())
    system, scenario = System(**order["system"]), Scenario(**order["scenario"])
    for name in [name for name in os.environ if name.startswith("AWS_")]:  # Only the lab's store may be reached.
        del os.environ[name]
    (scratch := out / "lab").mkdir()
    run("mount", "-t", "tmpfs", "lab", scratch)
    layout = dataclasses.replace(LAYOUTS[scenario.layout], bucket=scenario.in_bucket)
    play(cluster := Cluster(system, scenario.workload, layout, scratch, out, scenario.name), scenario.moves)
    if layout.min_workers:  # What it must equal is a run without faults that takes the same meshes.
        flag = f"--meshes-from={RUN_URL if cluster.store else cluster.machines[0].run_dir}"
        replay = dataclasses.replace(scenario.workload, flags=(flag,))
        record_undisturbed(
            system, replay, [Record.of_files([out / "record.jsonl"])], out.with_name(f"undisturbed-{out.name}"), lanes=2
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
