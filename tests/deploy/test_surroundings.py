"""No variable, stuck login or other user keeps a cluster from starting, and a launcher's reports are true."""

import contextlib
import json
import os
import re
import signal
import socket
import sys
import time
from pathlib import Path
from unittest.mock import MagicMock

import psutil
import pytest

from meshcut import commits
from meshcut.commits.etcd_settings import TLS_FILE_NAMES
from meshcut.deploy import mandate
from meshcut.deploy.etcd.members import Members
from meshcut.deploy.orders import secret_in_memory
from meshcut.deploy.roles import MESHCUT
from meshcut.deploy.slurm import commands
from meshcut.deploy.ssh import survey
from meshcut.deploy.ssh.connection import Connection, kept
from meshcut.deploy.ssh.hosts import parse_hosts
from meshcut.deploy.ssh.remote import HostOrders
from meshcut.errors import BadInput
from meshcut.rpc import LOOPBACK, Address
from meshcut.rpc.trust import TRUST_VARIABLE
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import STEPS, command_lines, connection_to, needs_hosts, submit
from tests.runtime.commands import JOB, eventually, train
from tests.support.ports import free_ports

ONLY_WARNED_OF = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="A lone member on loopback is used."
)


@pytest.fixture
def stand_in(tmp_path, monkeypatch):
    """Puts a shell script on PATH in place of a program."""
    (tmp_path / "bin").mkdir()
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)

    def write(name, text):
        (tmp_path / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / "bin" / name).chmod(0o755)

    return write


def test_a_host_whose_login_is_stuck_counts_as_silent(stand_in, monkeypatch):
    stand_in("stuck", "sleep 600; true")
    monkeypatch.setattr(survey, "ANSWER_PATIENCE_S", 1.0)
    facts, silent = survey.ask(parse_hosts("a", "stuck", sys.executable))
    assert not facts and "may be stuck" in str(silent)


def test_the_end_of_a_run_does_not_wait_for_a_host_whose_login_is_stuck(stand_in):
    stand_in("stuck", "exec sleep 600")
    (host,), began_at = parse_hosts("a", "stuck", sys.executable), time.monotonic()
    with kept([Connection(host, HostOrders("a", b"", {}, arguments=["agent"], grace_s=90.0), lambda *_: None)]):
        eventually(lambda: any(each.name() == "sleep" for each in psutil.Process().children()))
    assert time.monotonic() - began_at < 90


@pytest.mark.needs("etcd")
def test_etcd_gets_no_web_proxy_and_no_flags_from_the_environment(tmp_path):
    address = f"127.0.0.1:{free_ports(2)}"
    command = [*MESHCUT, "etcd", tmp_path / "etcd", "--members", address]
    given = {"https_proxy": "http://127.0.0.1:9", "ALL_PROXY": "http://127.0.0.1:9", "ETCD_ENABLE_PPROF": "true"}

    def environment():
        with contextlib.suppress(psutil.Error):
            return next(
                (
                    each.environ()
                    for each in supervisor.children()
                    if each.name() == "etcd" and "--version" not in each.cmdline()
                ),
                None,
            )

    with psutil.Popen(command, env=os.environ | given) as supervisor:
        try:
            assert not given.keys() & eventually(environment).keys()
        finally:
            supervisor.kill()


def test_a_submitted_coordinator_waits_for_its_log_with_no_limit(monkeypatch):
    storage = MagicMock()
    storage.open_log.side_effect = [*[commits.LogUnavailable("etcd is away")] * 3600, MagicMock(run_id="1d")]
    monkeypatch.setattr(mandate, "LOOK_EVERY_S", 0.0)
    mandate.Mandate("1d").await_run(storage)
    assert storage.open_log.call_count == 3601


@pytest.mark.needs("etcd")
@pytest.mark.parametrize(
    ("scheme", "size", "advertised"),
    [
        ("http", 3, LOOPBACK),
        ("https", 3, LOOPBACK),
        ("https", 1, LOOPBACK),
        ("http", 1, "0.0.0.0"),  # This is no loopback address, and yet it leads to this machine.
        pytest.param("http", 1, LOOPBACK, marks=ONLY_WARNED_OF),
    ],
)
def test_a_labs_etcd_with_an_open_peer_port_is_refused(scheme, size, advertised, tmp_path, monkeypatch):
    def command(*arguments, closed=Members.command):
        kept = [word for word in closed(*arguments) if not word.startswith("--peer-")]
        kept = [word.replace(f"//{LOOPBACK}", f"//{advertised}") if "--initial" in word else word for word in kept]
        kept += ["--peer-auto-tls"] * (scheme == "https")
        return [word if "client-urls" in word else word.replace("https:", f"{scheme}:") for word in kept]

    monkeypatch.delenv(TRUST_VARIABLE, raising=False)
    monkeypatch.setattr(Members, "command", command)
    with TrialCluster(tmp_path / "etcd", size=size) as etcd:
        for name, file in zip(TLS_FILE_NAMES, etcd.members.tls[:3], strict=True):
            (tmp_path / name).write_bytes(Path(file).read_bytes())
        flags = "--etcd", etcd.members.endpoints[0], "--etcd-tls", tmp_path
        said = meshcut("status", tmp_path / "run", *flags, exit_code=2)
        assert "--peer-client-cert-auth" in said
        if "There is no run" in said:
            pytest.fail("the command has gone on to read the log")


def test_the_remembered_path_of_a_secret_in_memory_never_leads_to_another_file(tmp_path):
    for path, is_followed in {secret_in_memory(b"x" * 32): True, f"/proc/{os.getpid()}/fd/0": False}.items():
        commits.remember_etcd(tmp_path, commits.Etcd(("https://127.0.0.1:9",), "run", secret_file=path))
        assert (commits.remembered_etcd(tmp_path).secret_file == path) is is_followed


def test_a_submitted_coordinator_waits_for_a_store_that_is_down(monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{free_ports(1)}")
    monkeypatch.setenv(*mandate.Mandate("1d", "mark").offer().popitem())
    with train("s3://lab/run") as run:
        eventually(lambda: "This command waits" in run.errors or run.process.poll() is not None)
        assert run.process.poll() is None


def test_a_job_inherits_nothing_from_the_slurm_job_that_submits_it(stand_in, monkeypatch):
    stand_in("sbatch", "env | grep ^SLURM_")
    for name, value in {"SLURM_JOB_ID": "1", "SLURM_CPU_BIND": "mask_cpu:0x1", "SLURM_CONF": "/lab.conf"}.items():
        monkeypatch.setenv(name, value)
    assert commands.submit(Path("job.sbatch"), "mark") == "SLURM_CONF=/lab.conf"


@pytest.mark.needs("etcd")
def test_on_the_login_node_status_finds_the_etcd_of_a_slurm_job(stand_in, tmp_path):
    stand_in("sbatch", "echo 1")
    stand_in("sinfo", "echo cpu0 idle")
    stand_in("squeue", "true")
    with TrialCluster(tmp_path / "etcd", size=1) as etcd:
        flags = JOB, "--mesh", "data=1,model=1", "--steps", 2, "--copies", 1, "--secret-file", etcd.secret_file
        flags += "--etcd", etcd.members.endpoints[0], "--etcd-name", "run"
        meshcut("submit", *flags, "--run-dir", tmp_path / "login", f"--sbatch=--output={tmp_path}/log")
        meshcut("train", *flags, "--run-dir", tmp_path / "node")
        stand_in("squeue", "exit 1")
        status = meshcut_json("status", tmp_path / "login")
        assert (status["committed_step"], status["live"]) == (2, None)
        assert commits.remembered_etcd(tmp_path / "login")
        assert "--secret-file" in meshcut("submit", *flags[:5], "--run-dir", tmp_path / "login", exit_code=2)
        (tmp_path / "login" / "etcd.json").unlink()
        assert "last commit  unknown" in meshcut("status", tmp_path / "login", exit_code=1)
        assert "Give the --etcd flags" in meshcut("export", tmp_path / "login", tmp_path / "a.safetensors", exit_code=2)


def test_the_status_of_a_fork_counts_only_its_own_steps(tmp_path):
    train = "train", JOB, "--mesh", "data=1,model=1", "--run-dir"
    meshcut(*train, tmp_path / "parent", "--steps", 500)
    slowly = "--set", f"hurry={tmp_path / 'never'}", "--set", "pace_s=0.1"
    meshcut(*train, tmp_path / "fork", "--steps", 520, "--fork-from", tmp_path / "parent", *slowly)
    status = meshcut_json("status", tmp_path / "fork")
    assert status["steps_missing_from_history"] == 0 and 0 < status["steps_per_hour"] < 2 * 3600 / 0.1


def test_whatever_env_names_is_secret_in_a_manifest(tmp_path, monkeypatch):
    monkeypatch.setenv("MESHCUT_TOKEN", "dummy-token")
    flags = "--mesh", "data=1,model=1", "--steps", 1, "--run-dir", tmp_path / "run", "--env", "MESHCUT_TOKEN"
    said = meshcut("submit", JOB, *flags, "--kubernetes", "--image", "x", "--dry-run")
    assert "MESHCUT_TOKEN" in said and "dummy-token" not in said


@needs_hosts
@pytest.mark.needs("etcd")
def test_members_of_etcd_move_when_their_ports_are_taken_and_the_note_has_no_secret(hosts, monkeypatch):
    monkeypatch.setenv("MESHCUT_TOKEN", "dummy-token")
    run_dir, flags = hosts.disk / "run", ("--ssh", hosts.ssh, "--hosts", "a,b,c", "--env", "MESHCUT_TOKEN")

    def take_ports(member):
        host, port = Address.parse(member["address"])
        for each in (port, port + 1):
            taken.enter_context(socket.create_server((host, each)))

    with submit(run_dir, *flags, steps=2) as run:
        run.result()
    note = (run_dir / "hosts.json").read_text()
    assert "dummy-token" not in note
    first, *others = json.loads(note)["members"]
    with contextlib.ExitStack() as taken:
        take_ports(first)
        assert meshcut_json("status", run_dir)["committed_step"] == 2
        for member in others:
            take_ports(member)
        assert meshcut_json("status", run_dir)["committed_step"] == 2


@needs_hosts
def test_a_stop_that_cannot_save_fails_and_no_host_holds_a_name_that_a_stranger_could_take(hosts, slowly, tmp_path):
    flags = *slowly, "--hosts", "a,b", "--ssh", hosts.ssh, "--commit-every", 1000
    with submit(tmp_path / "run", *flags) as run:
        eventually(lambda: len(run.events("step")) > 2 or run.process.poll() is not None)
        names = []
        for process in hosts.processes("ab"):
            with contextlib.suppress(psutil.Error):
                names += [each.laddr for each in process.net_connections("unix")]
        generation = commits.open_log(tmp_path / "run").generation
        for step in range(STEPS):  # A file is in the way of each save's directory.
            (tmp_path / "run" / "shards" / f"step-{step:09}.epoch-{generation}").touch()
        run.process.send_signal(signal.SIGTERM)
        assert "could not be saved" in run.refusal(1) and not run.events("commit")
        assert not [name for name in names if re.match("@meshcut-[0-9a-f]{64}", name)]


@pytest.mark.parametrize(
    ("text", "advice"),
    [("alpha:8", "--workers-per-machine"), ("me@alpha:2222", "ssh://me@alpha:2222"), ("node[01-02,07]", "no ranges")],
)
def test_the_hosts_of_mpich_and_slurm_are_refused(text, advice):
    with pytest.raises(BadInput, match=advice):
        parse_hosts(text, "ssh", "python")


def test_urls_and_ipv6_addresses_are_hosts():
    given = ["ssh://me@alpha:2222", "::1", "me@fe80::2%eth0", "2001:db8::8", "ssh://[::2]:22"]
    assert [host.destination for host in parse_hosts(",".join(given), "ssh", "python")] == given


@needs_hosts
def test_a_run_goes_on_when_a_coordinators_port_is_taken_while_its_host_is_away(hosts, slowly, hurry, tmp_path):
    def take_port():
        with contextlib.suppress(OSError):
            return socket.create_server(Address.parse(address))

    with submit(tmp_path / "run", *slowly, "--hosts", "a,b", "--ssh", hosts.ssh) as run:
        eventually(lambda: run.events("commit") or run.process.poll() is not None)
        address = re.search(r"--listen (\S+)", command_lines(hosts.processes("b")))[1]
        connection = connection_to(run, "b")
        run.process.suspend()  # It must not start that coordinator again before the port is taken.
        connection.kill()
        with eventually(take_port):
            run.process.resume()
            hurry.touch()
            assert run.result()["committed_step"] == STEPS


def test_the_doctor_passes_under_strict_promotion(monkeypatch):
    monkeypatch.setenv("JAX_NUMPY_RANK_PROMOTION", "raise")
    monkeypatch.setenv("JAX_NUMPY_DTYPE_PROMOTION", "strict")
    assert meshcut_json("doctor", "--workers-per-machine", 2)["ok"]
