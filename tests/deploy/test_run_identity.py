"""A submitted run is known by its id. No path, list of hosts or missing mount starts it over, or stands in for it."""

import json
import signal
import sys

import pytest
from safetensors.numpy import load_file

from meshcut.runtime import read_events
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import needs_hosts, submit
from tests.runtime.commands import eventually, files_of, train

pytestmark = needs_hosts
ONE_HOST = "--workers-per-machine", 4


def steps_on(hosts, name, run="run"):
    return [one["step"] for one in read_events(hosts.folder / name / run) if one["event"] == "step"]


def refusal(hosts, names, *flags, run="run"):
    with submit(hosts.disk / run, "--ssh", hosts.ssh, "--hosts", names, *flags, steps=9) as command:
        return command.refusal()


def trained(hosts, names, *flags, steps):
    with submit(hosts.disk / "run", "--ssh", hosts.ssh, "--hosts", names, *flags, steps=steps) as command:
        return command.result()["committed_step"]


def as_an_earlier_release_wrote(note):
    fields = json.loads(note.read_text().replace(sys.executable, "/an/earlier/python"))
    note.write_text(json.dumps({key: fields[key] for key in fields.keys() - {"run_id", "has_labs_etcd"}}))


def test_a_host_that_returns_without_its_disk_waits_for_the_run(hosts, slowly):
    own, flags = hosts.folder / "a", ("--ssh", hosts.ssh, "--hosts", "a", "--commit-every", 1)
    with submit(hosts.disk / "run", *slowly, *ONE_HOST, *flags) as run:
        eventually(lambda: len(steps_on(hosts, "a")) > 3 or run.process.poll() is not None)
        hosts.cut_power("a")
        (own / "run").rename(own / "unmounted")
        hosts.start("a")
        eventually(lambda: "This command waits for the run" in run.errors or (own / "run").exists())
        assert not (own / "run").exists()
        before = len(steps_on(hosts, "a", "unmounted"))
        (own / "unmounted").rename(own / "run")
        eventually(lambda: len(steps_on(hosts, "a")) > before)
        run.process.send_signal(signal.SIGTERM)
        assert run.result(143)["committed_step"] == steps_on(hosts, "a")[-1]


def test_neither_other_hosts_nor_a_local_command_start_a_noted_run_over(hosts):
    assert trained(hosts, "a", *ONE_HOST, steps=2) == 2
    for _ in ("with the id", "without it"):
        before = files_of(hosts.disk)
        assert "was on a" in refusal(hosts, "b", *ONE_HOST)
        with train(hosts.disk / "run", steps=1) as local:
            assert "is kept on the hosts" in local.refusal()
        assert files_of(hosts.disk) == before and meshcut_json("status", hosts.disk / "run")["committed_step"] == 2
        as_an_earlier_release_wrote(hosts.disk / "run" / "hosts.json")
    assert trained(hosts, "a", *ONE_HOST, steps=3) == 3 and steps_on(hosts, "a") == [1, 2, 3]


def test_a_run_on_this_machine_is_not_started_over_on_hosts_that_do_not_see_it(hosts):
    with train(hosts.disk / "run", steps=1) as local:
        local.result()
    assert "holds a run on this machine" in refusal(hosts, "a", *ONE_HOST)


def test_one_host_alone_does_not_show_that_a_directory_is_shared(hosts):
    assert "One host alone" in refusal(hosts, "a,d", "--min-workers", 2, "--shrink-after", 0)


@pytest.mark.needs("etcd")
def test_a_run_on_local_disks_is_found_by_what_the_hosts_hold(hosts, tmp_path):
    def exported(name):
        meshcut("export", hosts.disk / name, out := tmp_path / "out.safetensors")
        return load_file(out)["count"]

    hosts.start("d")
    assert trained(hosts, "a,b,c", steps=2) == 2
    (hosts.disk / "run").rename(hosts.disk / "on another login node")
    assert trained(hosts, "d,b,a,c", steps=4) == 4
    note = hosts.disk / "run" / "hosts.json"
    assert {one["host"]["destination"] for one in json.loads(note.read_text())["members"]} == set("abc")
    before = note.read_text()
    assert "needs 11 hosts" in refusal(hosts, "a,b,c", "--spares", 9) and note.read_text() == before

    for disk in (hosts.disk, *(hosts.folder / name for name in "abcd")):
        (disk / "run").rename(disk / "first")
    assert trained(hosts, "a,b,c", steps=1) == 1
    assert exported("first") == 4
    as_an_earlier_release_wrote(hosts.disk / "first" / "hosts.json")
    assert exported("first") == 4

    for name in "ab":
        (hosts.folder / name / "first").rename(hosts.folder / name / "unmounted")
    assert "a: has no" in refusal(hosts, "a,b,c", run="first")
    assert "a: has no" in meshcut("status", hosts.disk / "first", exit_code=1)
    assert not list(hosts.folder.glob("[ab]/first"))


@needs_hosts
@pytest.mark.needs("etcd")
def test_a_run_on_the_hosts_disks_can_go_back_and_no_reader_takes_it_for_empty(hosts, tmp_path):
    run_dir, flags = hosts.disk / "run", ("--ssh", hosts.ssh, "--hosts", "a,b,c", "--commit-every", 2)
    with submit(run_dir, *flags, steps=4) as run:
        digest = run.result()["state_digest"]
    with submit(tmp_path / "fork", "--fork-from", f"{run_dir}@2", "--dry-run") as run:
        assert "are on the hosts" in run.refusal()
    with submit(run_dir, *flags, "--from-step", 2, steps=2) as run:
        run.result()
    assert meshcut_json("status", run_dir)["committed_step"] == 2
    with submit(run_dir, *flags, steps=4) as run:
        assert run.result()["state_digest"] == digest
