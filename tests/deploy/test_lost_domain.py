"""A run on the hosts' own disks outlasts either of two failure domains, even the one that has most of etcd."""

import json
import shutil
import signal

import pytest
from safetensors.numpy import load_file

from meshcut.runtime import read_events
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import needs_hosts, submit
from tests.runtime.commands import eventually

pytestmark = [needs_hosts, pytest.mark.needs("etcd")]


@pytest.fixture
def racks(hosts):
    """Hosts a and b are in one rack, and c and d in another. It returns the flags that say so."""
    hosts.start("d")
    for name, rack in zip("abcd", "1122", strict=True):
        (hosts.folder / name / "rack").write_text(f"rack-{rack}")
    return "--ssh", hosts.ssh, "--failure-domain", f"$(cat {hosts.disk}/rack)"


def commits(hosts):
    found = (read_events(hosts.folder / name / "run") for name in "abcd")
    return [event["step"] for events in found for event in events if event["event"] == "commit"]


def exported(run_dir, out, *flags):
    meshcut("export", run_dir, out, *flags)
    return int(load_file(out)["count"])


@pytest.mark.parametrize("lost", ["ab", "cd"])
def test_either_rack_may_be_destroyed_while_the_run_trains(lost, hosts, racks, slowly, hurry, undisturbed, tmp_path):
    run_dir, flags = hosts.disk / "run", (*racks, "--hosts", "a,b,c,d", *slowly)
    with submit(run_dir, *flags, "--commit-every", 1, "--keep", 1) as run:
        eventually(lambda: len(set(commits(hosts))) > 2 or run.process.poll() is not None)
        hosts.cut_power(lost)
        confirmed = max(commits(hosts))
        for name in lost:
            shutil.rmtree(hosts.folder / name / "run")
        run.process.send_signal(signal.SIGTERM)
        run.process.wait()
    step = meshcut_json("status", run_dir)["committed_step"]
    assert exported(run_dir, tmp_path / "out.safetensors") == step >= confirmed

    hosts.start(lost)
    hurry.touch()
    with submit(run_dir, *flags, "--commit-every", 20) as run:
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert ("the commit log is back" in run.errors) == (lost == "ab")
    assert min(each for each in commits(hosts) if each > step) > step
    steps = [one["step"] for one in read_events(hosts.folder / "a" / "run") if one["event"] == "resume"]
    assert steps[-1] == step


def test_copies_that_may_be_behind_are_used_only_for_a_named_step(hosts, racks, tmp_path):
    run_dir, flags, out = hosts.disk / "run", (*racks, "--hosts", "a,b,c,d"), tmp_path / "out.safetensors"
    with submit(run_dir, *flags, steps=2) as run:
        run.result()
    (spare,) = [name for name in "cd" if not list((hosts.folder / name).glob("run/shards/step-*"))]
    for name in ("a", "b", spare):
        shutil.rmtree(hosts.folder / name / "run")
    assert f"a later commit may be on a, b, {spare}" in meshcut("export", run_dir, out, exit_code=1)
    assert exported(run_dir, out, "--step", 2) == 2
    members = json.loads((run_dir / "hosts.json").read_text())["members"]
    with submit(run_dir, *flags, steps=4) as run:
        assert "--from-step" in run.refusal()
    assert json.loads((run_dir / "hosts.json").read_text())["members"] == members
    assert not list(hosts.folder.glob("*/run/etcd-lost-*"))
    with submit(run_dir, *flags, "--from-step", 2, steps=2) as run:
        run.result()
    with submit(run_dir, *flags, steps=4) as run:
        assert run.result()["committed_step"] == 4


def test_one_domain_is_refused_until_the_user_has_once_accepted_it(hosts, racks, monkeypatch):
    monkeypatch.delenv("MESHCUT_REHEARSAL")
    (hosts.folder / "c" / "rack").write_text("rack-1")
    run_dir, flags = hosts.disk / "run", (*racks, "--hosts", "a,b,c")
    with submit(run_dir, *flags, steps=2) as run:
        assert "only in the failure domain rack-1" in run.refusal() and "--survive 0" in run.errors
    assert not list(hosts.folder.glob("[abc]/run"))
    for steps, more in (2, ["--survive", 0]), (4, []):
        with submit(run_dir, *flags, *more, steps=steps) as run:
            assert run.result()["committed_step"] == steps
    assert len(list(hosts.folder.glob("*/run/shards/step-000000004.*/rank-00000*"))) == 2, "a host may still be lost"


def test_two_hosts_outlast_the_one_with_etcd_and_a_run_grows_back_from_one(hosts, tmp_path):
    def trained(names, *flags, steps):
        on_hosts = "--ssh", hosts.ssh, "--hosts", names, "--workers-per-machine", 4
        with submit(hosts.disk / "run", *on_hosts, *flags, steps=steps) as run:
            return run.result()["committed_step"]

    assert trained("a,b", steps=2) == 2
    hosts.cut_power("a")
    shutil.rmtree(hosts.folder / "a" / "run")
    assert exported(hosts.disk / "run", tmp_path / "out.safetensors") == 2
    assert trained("b", "--survive", 0, steps=4) == 4
    hosts.start("a")
    assert trained("a,b,c", "--survive", 1, steps=6) == 6
    assert [event["step"] for event in read_events(hosts.folder / "b" / "run") if event["event"] == "resume"] == [2, 4]
    assert len(list(hosts.folder.glob("*/run/shards/step-000000004.*/rank-00000*"))) >= 2
