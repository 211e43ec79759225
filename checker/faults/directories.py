"""Machines that are given a directory which is not the run's: another run's, or a copy of this one's."""

import shutil
import subprocess
import time
from pathlib import Path

from checker.faults.injection import Missed, fault, on_machine, several_machines
from checker.lab.cluster import PATIENCE_S, Cluster, Layout
from checker.lab.machines import Machine

SWAPPED_S = 12.0
"""Long enough for several saves, and for a recovery."""


def shared_disk(layout: Layout) -> bool:
    return several_machines(layout) and not layout.local_disks


@fault("wrong-directory", several_machines)
def wrong_directory(cluster: Cluster):
    """A machine comes back with the directory of another run of the same job, as can happen in a sweep."""
    yield from _returns_in(cluster, _another_run(cluster))


@fault("copied-directory", shared_disk)
def copied_directory(cluster: Cluster):
    """A machine comes back with a snapshot of the run's directory."""
    yield from _returns_in(cluster, _copy_of_the_run(cluster))


@fault("swapped-directory", lambda layout: several_machines(layout) and not layout.spares)
def swapped_directory(cluster: Cluster):
    """A machine comes back with a symbolic link to the directory, which then points elsewhere for a while."""
    machine, other = _plain_agent(cluster), _another_run(cluster)
    link = machine.directory / "link"
    strike = on_machine(cluster, machine)
    machine.kill()
    _point(link, machine.run_dir)
    cluster.start(machine, f"--run-dir={link}")
    cluster.await_commits(3)
    if is_copy := shared_disk(cluster.layout) and cluster.random.random() < 0.5:
        other = _copy_of_the_run(cluster)
    before = _saved_files(other)
    _point(link, other)
    time.sleep(SWAPPED_S)
    _point(link, machine.run_dir)
    after = _saved_files(other)
    changed = {name for name, _ in before.items() ^ after.items()}
    if is_copy:  # Until the next generation it cannot be told from the run, and may be given events and shards.
        changed = {name for name in changed & before.keys() if not name.startswith("events")}
    _record(cluster, changed, refused=True)
    strike.lasts = False
    yield strike


def _returns_in(cluster: Cluster, directory: Path):
    machine, before = _plain_agent(cluster), _saved_files(directory)
    strike = on_machine(cluster, machine)
    machine.kill()
    yield strike
    command = cluster.launch(machine, f"--run-dir={directory}")
    code = command.wait(PATIENCE_S / 4)
    machine.kill()
    command.wait()
    changed = {name for name, _ in before.items() ^ _saved_files(directory).items()}
    _record(cluster, changed, refused=code == 2)
    cluster.start(machine)


def _record(cluster: Cluster, changed: set[str], refused: bool) -> None:
    cluster.log.write({"saw": "other-directory", "time": time.time(), "changed": sorted(changed), "refused": refused})


def _plain_agent(cluster: Cluster) -> Machine:
    """Returns a machine that has no coordinator, and that works for the mesh if any such does."""
    agents, working = cluster.machines[2:], {worker.machine for worker in cluster.workers()}
    if not agents:
        raise Missed
    return next((machine for machine in agents if machine in working), agents[0])


def _another_run(cluster: Cluster) -> Path:
    """Trains the same job with another seed, and keeps its commits, whose names the checked run also uses."""
    directory = cluster.scratch / "another-run"
    if not directory.exists():
        every, system = cluster.workload.commit_every, cluster.system
        flags = [f"--steps={3 * every}", f"--commit-every={every}", "--keep=0", "--seed=1", f"--engine={system.engine}"]
        command = [*system.command, "train", *cluster.workload.arguments(), *flags, f"--run-dir={directory}"]
        subprocess.run(command, env=system.environment(), check=True, capture_output=True, start_new_session=True)
    return directory


def _copy_of_the_run(cluster: Cluster) -> Path:
    shutil.rmtree(copy := cluster.scratch / "copy", ignore_errors=True)
    subprocess.run(["cp", "-r", cluster.machines[0].run_dir, copy], capture_output=True)  # Files vanish meanwhile.
    return copy


def _point(link: Path, target: Path) -> None:
    (draft := link.with_suffix(".new")).symlink_to(target)
    draft.rename(link)


def _saved_files(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
