"""`meshcut submit --hosts`, against real SSH servers."""

import contextlib
import dataclasses
import json
import math
import shutil
import signal
import subprocess
import sys
import time

import pytest
from safetensors.numpy import load_file

from meshcut.commits import storage_of
from meshcut.deploy.mandate import supersede
from meshcut.deploy.roles import Report, Submission
from meshcut.deploy.ssh import survey
from meshcut.deploy.ssh.hosts import parse_hosts
from meshcut.deploy.ssh.launch import Launch, Wishes, verdict
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime import read_events
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import STEPS, assert_no_credentials, command_lines, connection_to, needs_hosts, submit
from tests.runtime.commands import JOB, eventually


@needs_hosts
def test_a_run_in_a_bucket_outlasts_its_leaders_connection_and_a_host(hosts, bucket, slowly, hurry, undisturbed):
    with submit(bucket, *slowly, "--hosts", "a,b,c", "--ssh", hosts.ssh) as run:
        run.await_event("commit")
        eventually(lambda: len(run.events("coordinator_started")) == 2 and len(run.events("agent_started")) == 3)
        assert_no_credentials(command_lines([*run.family(), *hosts.processes("abc")]))
        leader, killed_at = run.events("leading")[-1]["host"], time.time()
        connection_to(run, leader).kill()
        run.await_event("commit", run.await_event("leading", killed_at)["time"])
        assert run.await_event("coordinator_started", killed_at)["host"] == leader
        hosts.cut_power(lost := run.events("leading")[-1]["host"])
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert f"{leader} was lost, and is started again" in run.errors
        eventually(lambda: not hosts.processes("abc".replace(lost, "")))
        assert_no_credentials(run.errors, bucket=bucket)


@needs_hosts
@pytest.mark.needs("etcd")
def test_on_local_disks_the_runs_name_is_enough_even_after_a_host_is_replaced(hosts, slowly, hurry, undisturbed):
    run_dir, flags = hosts.disk / "run", (*slowly, "--commit-every", 1000, "--ssh", hosts.ssh)

    def steps():
        return [one["step"] for one in read_events(hosts.folder / "a" / "run") if one["event"] == "step"]

    with submit(run_dir, *flags, "--hosts", "a,b,c") as run:
        eventually(lambda: len(steps()) > 3 or run.process.poll() is not None)
        reached = max(steps())
        run.process.kill()
        eventually(lambda: not hosts.processes("abc"))
    status = meshcut_json("status", run_dir)
    assert status["committed_step"] >= reached and status["step"] >= reached and status["live"] is False

    hosts.cut_power("b")
    hosts.start("d")
    hurry.touch()
    with submit(run_dir, *flags, "--hosts", "a,d,c") as run:
        assert run.result()["state_digest"] == undisturbed["state_digest"]
    assert steps().count(1) == 1, "it has gone on from the commit"
    meshcut("export", run_dir, out := hosts.folder / "out.safetensors")
    assert load_file(out)["count"] == STEPS
    eventually(lambda: not hosts.processes("acd"))
    assert not list(hosts.folder.glob("?/run/secret"))


@needs_hosts
def test_in_a_shared_directory_a_signal_commits_and_an_error_ends_the_command(hosts, slowly, hurry, tmp_path):
    flags = *slowly, "--set", "fails_at=200", "--hosts", "a,b", "--ssh", hosts.ssh
    with submit(tmp_path / "run", *flags, "--commit-every", 1000) as run:
        run.await_event("step")
        run.process.send_signal(signal.SIGTERM)
        assert run.result(143)["committed_step"] == run.events("commit")[-1]["step"] > 0
    hurry.touch()
    with submit(tmp_path / "run", *flags) as run:
        assert run.wait() == 1 and "no such shard" in run.errors
    eventually(lambda: not hosts.processes("ab"))


@needs_hosts
def test_with_min_workers_a_run_does_without_a_host(hosts, tmp_path):
    flags = "--hosts", "d,a", "--ssh", hosts.ssh, "--min-workers", 2, "--shrink-after", 1
    with submit(tmp_path / "run", *flags, steps=3) as run:
        assert run.result()["committed_step"] == 3 and "d was lost" in run.errors
        assert math.prod(run.events("resized")[-1]["mesh"].values()) == 2


@pytest.mark.needs("ip", "unshare", "network namespaces")
def test_a_host_that_ssh_reaches_by_loopback_gives_the_address_that_the_others_can_reach(tmp_path):
    """In a network of its own, `ssh` is played by a script that arrives at the address which it is given."""
    (ssh := tmp_path / "ssh").write_text('shift $(($# - 2)); SSH_CONNECTION="- - $1 -" exec sh -c "$2"')
    code = (
        "import sys; from meshcut.deploy.ssh import hosts, survey\n"
        f"facts, _ = survey.ask(hosts.parse_hosts('127.0.1.1,192.0.2.2', 'sh {ssh}', sys.executable))\n"
        "print(*(each.address for each in facts.values()))"
    )
    network = "ip link add own type veth; ip address add 192.0.2.1/24 dev own; ip link set own up"
    command = ["unshare", "--net", "sh", "-ec", f'{network}; "$@"', "-", sys.executable, "-c", code]
    assert subprocess.check_output(command, text=True).split() == ["192.0.2.1", "192.0.2.2"]


@needs_hosts
def test_it_says_which_host_lacks_what_and_changes_nothing(hosts):
    def refusal(*flags):
        with submit(hosts.disk / "run", "--ssh", hosts.ssh, "--hosts", *flags, job=hosts.disk / "job.py") as run:
            return run.refusal()

    shutil.copy(JOB, hosts.disk)
    assert "d: gives no answer" in refusal("a,d")
    assert "a, b: cannot run /no/python" in refusal("a,b", "--python", "/no/python")
    (hosts.disk / "work").mkdir()
    with contextlib.chdir(hosts.disk / "work"):
        assert f"a, b: lacks {hosts.disk}/work" in refusal("a,b,c")
    (hosts.disk / "work").rmdir()
    for name in "ab":
        shutil.copy(JOB, hosts.folder / name)
    assert "only 2 answer" in refusal("a,b,d", "--min-workers", 2)
    assert {path.name for name in ("disk", *"abc") for path in (hosts.folder / name).iterdir()} == {"job.py"}


@needs_hosts
def test_a_coordinator_with_another_version_of_a_helper_module_trains_the_submitted_one(hosts, tmp_path):
    for name in ("disk", "a", "b"):
        (hosts.folder / name / "job.py").write_text("from model import build")
        (hosts.folder / name / "model.py").write_text(JOB.read_text() if name == "disk" else "raise KeyError")
    with submit(tmp_path / "run", "--ssh", hosts.ssh, "--hosts", "a,b,c", job=hosts.disk / "job.py", steps=2) as run:
        assert run.result()["committed_step"] == 2


@needs_hosts
def test_a_coordinator_that_is_started_again_does_not_see_an_edit(hosts, slowly, hurry, undisturbed, tmp_path):
    (job := tmp_path / "job.py").write_text("from model import build")
    model = shutil.copy(JOB, tmp_path / "model.py")
    with submit(tmp_path / "run", *slowly, "--hosts", "a,b", "--ssh", hosts.ssh, job=job) as run:
        run.await_event("commit")
        for file in (job, model):
            file.write_text("half an edit")
        killed_at = time.time()
        connection_to(run, "a").kill()
        run.await_event("coordinator_started", killed_at)
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"] and not run.events("job_changed")


@needs_hosts
@pytest.mark.parametrize("in_bucket", [False, True])
def test_a_second_submission_is_refused_while_the_first_ones_hosts_still_compile(in_bucket, hosts, bucket, tmp_path):
    (job := tmp_path / "job.py").write_text(
        f"{JOB.read_text()}\nif 'SSH_CONNECTION' in os.environ and os.environ['USER'] == 'lab':\n"
        f"    open('{tmp_path}/compiling', 'w').close()\n    time.sleep(1000)\n"
    )
    arguments = bucket if in_bucket else tmp_path / "run", "--ssh", hosts.ssh, "--hosts", "a,b"
    with submit(*arguments, job=job) as first:
        eventually(lambda: (tmp_path / "compiling").exists() or first.process.poll() is not None)
        with submit(*arguments, job=job) as second:
            assert "in use" in second.refusal() and first.process.poll() is None


def test_a_second_submission_is_refused_although_neither_can_write_to_the_hosts_directory(tmp_path, monkeypatch):
    (ssh := tmp_path / "ssh").write_text('shift $(($# - 1)); SSH_CONNECTION="- - 127.0.0.1 -" exec sh -c "$1"')
    hosts, run_dir = parse_hosts("a", f"sh {ssh}", sys.executable), str(tmp_path / "run")
    found = dataclasses.replace(survey.Survey.take(hosts, run_dir, None), is_own_here=False)
    monkeypatch.setattr(survey.Survey, "take", lambda *_: found)
    run = Submission(run_dir, [], "native", 1, 1, 1 << 30)
    first, second = (Launch(Wishes(hosts, run_dir)) for _ in range(2))
    with first._prepared(lambda *_: run), pytest.raises(BadInput, match="in use"), second._prepared(lambda *_: run):
        pass


def test_a_submission_that_wakes_after_another_starts_no_coordinator(tmp_path):
    storage = storage_of(tmp_path)
    first, second = (supersede(storage) for _ in range(2))
    second.await_run(storage)
    with pytest.raises(MeshcutError, match="submitted again"):
        first.await_run(storage)


@needs_hosts
def test_a_command_for_logins_in_the_users_configuration_is_set_aside(hosts):
    with open(hosts.folder / "config", "a") as config:
        config.write("RemoteCommand tmux attach\nRequestTTY force\n")
    facts, silent = survey.ask(parse_hosts("a", hosts.ssh, sys.executable))
    assert facts and not silent


def test_a_host_is_asked_again_if_a_busy_server_has_hung_up(tmp_path):
    (ssh := tmp_path / "ssh").write_text(
        f"if mkdir {tmp_path}/called; then echo Connection closed by UNKNOWN port 65535 >&2; exit 255; fi\n"
        'shift $(($# - 1)); SSH_CONNECTION="- - 127.0.0.1 -" exec sh -c "$1"'
    )
    facts, silent = survey.ask(parse_hosts("a", f"sh {ssh}", sys.executable))
    assert facts and not silent


def test_a_dry_run_calls_no_host_and_prints_no_credentials(bucket):
    flags = "--mesh", "data=2,model=2", "--steps", 1, "--workers-per-machine", 2, "--run-dir", bucket, "--dry-run"
    flags += "--hosts", "a,b,me@c", "--ssh", "/bin/false", "--ports", "9000-9009", "--json"
    said = meshcut("submit", JOB, *flags)
    assert json.loads(said.splitlines()[-1])["mesh"] == {"data": 2, "model": 2}
    assert said.count("meshcut train") == said.count("--on-sigterm hand-over") == 2 and "meshcut agent --ports" in said
    assert "AWS_SECRET_ACCESS_KEY" in said and "AZURE" not in said
    assert_no_credentials(said)


def test_a_list_of_hosts_as_people_write_it(tmp_path):
    (tmp_path / "hosts").write_bytes(b"\xef\xbb\xbfa slots=8\r\n\r\n# rack 2\r\n  me@b=10.0.0.2  # new\r\nc, d")
    found = [(host.name, host.address) for host in parse_hosts(f"@{tmp_path}/hosts", "ssh", "python")]
    assert found == [("a", None), ("b", "10.0.0.2"), ("c", None), ("d", None)]
    for text in ("", "a,me@a", "-oProxyCommand=x", "a b", f"@{tmp_path}/none"):
        with pytest.raises(BadInput, match="--hosts"):
            parse_hosts(text, "ssh", "python")


def test_only_the_runs_end_or_the_last_coordinators_error_ends_a_submission():
    lost, drained, failed, done = Report(), Report(143, result="{}"), Report(1), Report(0, result="{}")
    assert not any(verdict(each, None) for each in ([lost, lost], [drained, lost], [failed, None], [Report(-9), None]))
    assert [verdict(each, None) for each in ([failed, lost], [failed, done], [None, done])] == [failed, done, done]
    assert verdict([None, None], signal.SIGINT) == verdict([Report(130), None], None) == Report(130)


@needs_hosts
def test_a_stop_commits_while_the_standby_that_has_lent_its_workers_is_still_starting(hosts, slowly, tmp_path):
    (job := tmp_path / "job.py").write_text(
        f"{JOB.read_text()}\nimport sys\nif 'train' in sys.argv and 'b' in sys.argv:\n"
        f"    slow_disk = lambda *_: (open('{tmp_path}/recording', 'w').close(), time.sleep(1000))\n"
        "    sys.modules['meshcut.runtime.launch.train'].record_run = slow_disk\n"
    )
    flags = *slowly, "--hosts", "a,b", "--ssh", hosts.ssh, "--commit-every", 1000
    with submit(tmp_path / "run", *flags, job=job) as run:
        run.await_event("step")
        eventually((tmp_path / "recording").exists)
        run.process.send_signal(signal.SIGTERM)
        assert run.result(143)["committed_step"] == run.events("step")[-1]["step"]
