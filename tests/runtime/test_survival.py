"""A run on several machines outlasts the loss of a failure domain, or its user has said that it need not."""

import contextlib
import shutil
import subprocess

import pytest
from safetensors.numpy import load_file

import meshcut as api
from meshcut import commits
from meshcut.commits.replication.survivors import Survivors
from meshcut.deploy.roles import MESHCUT, is_listening
from meshcut.errors import BadInput
from meshcut.rpc import Secret
from meshcut.runtime.launch.survival import Exposure, refuse_unless_survivable
from meshcut.runtime.protocol.policy import Policy
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut, meshcut_json
from tests.runtime.commands import JOB, Command, eventually, train
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports


@pytest.mark.parametrize(
    ("given", "exposure", "advice"),
    [
        ({}, Exposure("run", True, ("a", "b"), 2), None),
        ({}, Exposure("run", True, ("one drive of a",), 2), "only in one drive of a"),
        ({}, Exposure("run", True, ("a", "b"), 1), "larger mesh"),
        ({"copies": 1}, Exposure("run", True), "Give --copies 2"),
        ({"copies": 1}, Exposure("run", False), None),
        ({"survive": 2}, Exposure("run", True, ("a", "b", "c"), 4), None),
        ({"survive": 2}, Exposure("run", True, ("a", "b"), 4), "give --survive 1"),
        ({}, Exposure("run", False, state_bytes=100, free_bytes=200), None),
        ({}, Exposure("run", False, state_bytes=100, free_bytes=199), "one more whole save"),
    ],
)
def test_what_is_refused(given, exposure, advice):
    with pytest.raises(BadInput, match=advice) if advice else contextlib.nullcontext():
        refuse_unless_survivable(Policy().choosing(given), exposure)
    refuse_unless_survivable(Policy().choosing(given | {"survive": 0}), exposure)


def test_survive_brings_its_copies_only_when_it_changes():
    assert Policy().choosing({"survive": 0}).copies == 1
    assert Policy(copies=2, survive=0).choosing({"survive": 0}).copies == 2
    assert Policy(copies=1, survive=0).choosing({"survive": 1}).copies == 2
    assert Policy(copies=3, survive=0).choosing({"survive": 1}).copies == 3


def test_python_refuses_several_machines_with_no_room_and_changes_nothing(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("from meshcut.commits import Disk\nDisk.free_bytes = lambda *_: 10")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    several = {"listen": f"127.0.0.1:{free_ports(1)}", "secret_file": tmp_path / "secret", "workers": 1}
    options = {"mesh": {"data": 2, "model": 1}, "steps": 1, "run_dir": tmp_path / "run"}
    with pytest.raises(BadInput, match="--survive 0"):
        api.train(JOB, cluster=api.Cluster(rehearsal=False, **several), **options)
    assert not (tmp_path / "run").exists()
    assert api.train(JOB, cluster=api.Cluster(rehearsal=False), **options).committed_step == 1, "one machine"


def flags_of(folder, name):
    return "--secret-file", folder / "secret", "--workers", 1, "--machine", name, "--failure-domain", name


@contextlib.contextmanager
def leading(folder, name, cluster, steps):
    """Yields a command that leads, and a function that starts another machine's agent."""
    address, etcd = f"127.0.0.1:{free_ports(1)}", (*cluster.settings(0).flags.split(), "--etcd-name", "run")
    flags = *etcd, "--listen", address, *flags_of(folder, name)
    with train(folder / name, *flags, mesh="data=2,model=1", steps=steps) as run:
        yield (
            run,
            lambda name: Command("agent", "--coordinators", address, *flags_of(folder, name), run_dir=folder / name),
        )


def run_on(folder, leader, other, cluster, steps):
    with leading(folder, leader, cluster, steps) as (run, start_agent), start_agent(other) as agent:
        result = run.result()
        assert agent.process.wait() == 0
        return result["state_digest"], [event["step"] for event in run.events("resume")]


@contextlib.contextmanager
def serving(folder, name):
    """Yields the flags with which a command asks only this machine."""
    access, served = ("--secret-file", folder / "secret"), f"127.0.0.1:{free_ports(1)}"
    with subprocess.Popen([*MESHCUT, "serve", folder / name, *access, "--listen", served]) as server:
        try:
            eventually(lambda: is_listening(served))
            yield *access, "--from", served
        finally:
            server.kill()


@needs_etcd
def test_a_run_that_was_started_by_hand_goes_on_without_its_leader_and_etcd(tmp_path):
    """Rack 1 has the leader and all of etcd. Only the agent in rack 2 is left."""
    secret, out, mesh = tmp_path / "secret", tmp_path / "out.safetensors", "data=2,model=1"

    Secret.read_or_create(secret)

    with TrialCluster(tmp_path / "first", size=1) as cluster:
        digest, _ = run_on(tmp_path, "one", "two", cluster, 4)
    shutil.rmtree(tmp_path / "one")
    with serving(tmp_path, "two") as survivor:
        assert meshcut_json("status", tmp_path / "two", *survivor)["state_digest"] == digest
        meshcut("export", tmp_path / "two", out, *survivor)
        assert load_file(out)["count"] == 4
        with TrialCluster(tmp_path / "second", size=1) as cluster:
            etcd = cluster.settings(0).flags.split()
            assert "--from" in meshcut("restore", tmp_path / "two", *etcd, "--secret-file", secret, exit_code=2)
            assert "with step 4" in meshcut("restore", tmp_path / "two", *etcd, *survivor)
            digest, resumed = run_on(tmp_path, "two", "three", cluster, 8)
    with train(tmp_path / "undisturbed", "--workers-per-machine", 1, mesh=mesh, steps=8) as run:
        assert resumed == [4] and run.result()["state_digest"] == digest


@needs_etcd
def test_a_machine_that_restore_was_not_told_of_keeps_its_later_commit(tmp_path):
    """c has taken over from b. Then a is lost with etcd, and an operator who knows nothing of c restores from b."""
    Secret.read_or_create(tmp_path / "secret")
    with TrialCluster(tmp_path / "first", size=1) as cluster:
        run_on(tmp_path, "a", "b", cluster, 4)
        digest, _ = run_on(tmp_path, "a", "c", cluster, 8)
    shutil.rmtree(tmp_path / "a")
    with TrialCluster(tmp_path / "second", size=1) as cluster:
        etcd = cluster.settings(0).flags.split()
        with serving(tmp_path, "b") as only_b:
            assert "with step 4" in meshcut("restore", tmp_path / "b", *etcd, *only_b)
        with leading(tmp_path, "b", cluster, 6) as (_, start_agent), start_agent("c") as agent:
            assert agent.process.wait() == 2
            assert "has step 8, which the run's commit log was restored without" in agent.errors
        with serving(tmp_path, "c") as only_c:
            meshcut("export", tmp_path / "c", out := tmp_path / "out.safetensors", *etcd, *only_c, "--step", 8)
            assert load_file(out)["count"] == 8
    with TrialCluster(tmp_path / "third", size=1) as cluster:
        with serving(tmp_path, "c") as only_c:
            meshcut("restore", tmp_path / "c", *cluster.settings(0).flags.split(), *only_c, "--step", 8)
        assert run_on(tmp_path, "c", "b", cluster, 8)[0] == digest


@needs_etcd
def test_the_copies_know_of_a_spare_as_it_joins_and_forget_a_machine_only_once_it_is_drained(tmp_path):
    Secret.read_or_create(secret := tmp_path / "secret")
    address = f"127.0.0.1:{free_ports(1)}"

    def flags(name):
        return "--secret-file", secret, "--workers", 1, "--machine", name, "--failure-domain", name

    def agent(name):
        return stack.enter_context(Command("agent", "--coordinators", address, *flags(name), run_dir=tmp_path / name))

    def known_to(name):
        log = Survivors(commits.storage_of(tmp_path / name, cluster.settings(0)), None).open_log()
        return {machine.name for machine in log.roster.machines}

    with TrialCluster(tmp_path / "etcd", size=1) as cluster, contextlib.ExitStack() as stack:
        etcd = *cluster.settings(0).flags.split(), "--etcd-name", "run", "--listen", address, "--commit-every", 10**6
        stack.enter_context(train(tmp_path / "a", *etcd, *flags("a"), mesh="data=2,model=1", steps=10**9))
        agent("b")
        eventually(lambda: known_to("b") == {"a", "b"})
        silent, drained = agent("c"), agent("d")
        eventually(lambda: known_to("b") == known_to("c") == {"a", "b", "c", "d"})
        silent.kill_all()
        drained.process.terminate()
        eventually(lambda: known_to("b") == {"a", "b", "c"})
