"""etcd obeys only those who know its secret, and an etcd that would obey anyone is used only on request."""

import contextlib
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshcut import commits, rpc
from meshcut.cli.etcd import etcd_settings
from meshcut.commits.etcd.certificates import make_certificates
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.deploy.etcd import proxy
from meshcut.deploy.etcd.members import Members
from meshcut.errors import BadInput
from meshcut.rpc import server
from meshcut.rpc.trust import TRUST_VARIABLE
from meshcut.storage.permissions import TRUSTED_VARIABLE, exposure
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut
from tests.commits.test_commands import background
from tests.runtime.commands import JOB
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = [needs_etcd, pytest.mark.processes]

STRANGER = """
import contextlib, encodings.idna, glob, http.client, os, ssl, subprocess, sys
from pathlib import Path
from meshcut.commits import Etcd
from meshcut.commits.etcd.certificates import make_certificates
from meshcut.commits.etcd.client import EtcdCluster

os.chdir(sys.argv[1])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
etcd = [sys.executable, "-m", "meshcut.cli", "etcd"]
trial = subprocess.Popen([*etcd, "trial"], stdout=subprocess.PIPE, text=True)
waiting = None
try:
    *_, endpoints = trial.stdout.readline().partition("--etcd ")
    endpoints, _, secret = endpoints.strip().partition(" --etcd-tls ")
    flags = ["--members", "127.0.0.1:3000,127.0.0.1:3002,127.0.0.1:3004", "--me", "127.0.0.1:3000", "--new"]
    waiting = subprocess.Popen([*etcd, "waiting", *flags, *["--secret-file", secret] * bool(secret)])
    doors = [(port, "/v3/kv/put") for port in (23790, 23792, 23794)] + [(3000, "/v3/meshcut/log-end")]
    for port, path in doors:
        endpoint = f"{endpoints.partition(':')[0]}://127.0.0.1:{port}"
        owner = EtcdCluster(Etcd.of([endpoint], "", Path(secret) if secret else None), retry_for_s=120)
        owner.call(path.removeprefix("/v3"), {"key": "AA=="} if "put" in path else {})

    make_certificates(Path("its-own"), ["127.0.0.1"])
    anonymous, own = ssl._create_unverified_context(), ssl._create_unverified_context()
    own.load_cert_chain("its-own/cert.pem", "its-own/key.pem")
    keys = [word.partition("=")[2] for file in glob.glob(f"/proc/{trial.pid}/task/*/children")
            for child in Path(file).read_text().split()
            for word in Path(f"/proc/{child}/cmdline").read_text().split("\\0") if word.startswith("--key-file")]
    if os.fork() == 0:
        os.setgroups([]), os.setgid(65534), os.setuid(65534)
        ways_in = [file for file in [secret, *keys] if os.access(file, os.R_OK)]
        for port, path in [*doors, (23791, "/members"), (3000, "/v3/meshcut/founder/127.0.0.1-3002")]:
            for context in (None, anonymous, own):
                connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
                with contextlib.suppress(OSError, http.client.HTTPException):
                    connection.connect()
                    if context:
                        connection.sock = context.wrap_socket(connection.sock)
                    connection.request("GET" if path == "/members" else "POST", path, '{"key": "AA=="}')
                    if connection.getresponse().status == 200:
                        ways_in.append((port, path))
        print("ways in:", ways_in, flush=True)
        os._exit(0)
    os.wait()
finally:
    for process in filter(None, (trial, waiting)):
        process.kill()
"""


@pytest.fixture(autouse=True)
def untrusted(monkeypatch):
    monkeypatch.delenv(TRUST_VARIABLE, raising=False)


@pytest.mark.needs("unshare", "ip", "network namespaces")
def test_another_user_finds_no_way_into_the_documented_etcd(tmp_path):
    command = ["unshare", "--net", sys.executable, "-c", STRANGER, tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert "ways in: []" in done.stdout, done.stdout + done.stderr


@pytest.mark.parametrize(("offset", "greeting"), [(0, b""), (0, b"\x16\x03\x01\x02\x00"), (1, b"")])
def test_idle_connections_do_not_keep_the_owner_out_of_etcd(tmp_path, offset, greeting):
    """They go to the clients' port or the peers', and may stop in the middle of a TLS record."""
    port, secret = free_ports(2), tmp_path / "secret"
    rpc.Secret.read_or_create(secret)
    settings = commits.Etcd.of([f"https://127.0.0.1:{port}"], "run", secret)
    flags = tmp_path / "etcd", "--members", f"127.0.0.1:{port}", "--secret-file", secret
    command = ["sh", "-c", 'ulimit -n 400; exec "$@"', "sh", sys.executable, "-m", "meshcut.cli", "etcd", *flags]
    with subprocess.Popen(command) as member, contextlib.ExitStack() as stack:
        stack.callback(member.kill)
        EtcdCluster(settings, retry_for_s=120).call("/kv/range", {"key": "AA=="})
        for _ in range(450):
            stack.enter_context(socket.create_connection(("127.0.0.1", port + offset), 10)).sendall(greeting)
        EtcdCluster(settings, retry_for_s=3).call("/kv/range", {"key": "AA=="})


@pytest.mark.parametrize("credentials", ["secret", "certificates"])
def test_the_owner_gets_through_to_etcd_while_all_other_handshakes_are_shed(tmp_path, monkeypatch, credentials):
    rpc.Secret.read_or_create(tmp_path / "secret")
    make_certificates(tmp_path / "certificates", [])
    monkeypatch.setattr(server, "LONG_QUEUE", -1)
    monkeypatch.setattr(server, "SHED_PER_HANDSHAKE", 10**9)
    members = Members((me := rpc.Address("127.0.0.1", free_ports(2)),), tmp_path / credentials)
    command = [*members.command(me, tmp_path / "etcd"), *proxy.LISTEN_FLAGS]
    with proxy.proxying(me, members.tls) as sockets, contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(subprocess.Popen(command, cwd=sockets.path)).kill)
        settings = commits.Etcd.of(members.endpoints, "run", members.credentials)
        EtcdCluster(settings, retry_for_s=120).call("/kv/range", {"key": "AA=="})


def test_the_directory_of_etcds_sockets_is_private_and_outlasts_neither_its_member_nor_a_killed_one(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (left := tmp_path / f"{proxy._DIRECTORY_PREFIX}killed").mkdir()
    (left / "peers:0").touch()
    with proxy._private_directory() as (first, _):
        (first / "peers:0").touch()
        with proxy._private_directory() as (second, _):
            assert set(tmp_path.iterdir()) == {first, second} and not first.stat().st_mode & 0o077
    assert not list(tmp_path.iterdir())
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "unusable"))
    with proxy._private_directory() as (elsewhere, _):
        assert elsewhere.is_dir()


def test_etcds_sockets_go_elsewhere_if_strangers_control_the_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.delenv(TRUSTED_VARIABLE, raising=False)
    with tempfile.TemporaryDirectory(dir="/tmp") as public:
        os.chmod(public, 0o777)
        monkeypatch.setattr(tempfile, "tempdir", public)
        with proxy._private_directory() as (path, _):
            assert not exposure(path) and not os.listdir(public)


def test_a_member_comes_back_when_a_cleaner_has_deleted_its_sockets(tmp_path, monkeypatch):
    """A Slurm epilog often deletes all that the job's user has in /tmp."""
    member, secret = f"127.0.0.1:{free_ports(2)}", tmp_path / "secret"
    rpc.Secret.read_or_create(secret)
    settings = commits.Etcd.of([member], "run", secret)
    (temporary := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary))
    with background("etcd", tmp_path / "data", "--members", member, "--secret-file", secret):
        EtcdCluster(settings, retry_for_s=120).call("/kv/put", {"key": "AA=="})
        (directory,) = temporary.glob(f"{proxy._DIRECTORY_PREFIX}*")
        shutil.rmtree(directory)
        assert EtcdCluster(settings, retry_for_s=60).call("/kv/range", {"key": "AA=="}).count == 1


def test_a_run_in_an_etcd_without_tls_is_refused_until_the_network_is_trusted(tmp_path, monkeypatch):
    run_dir, secret = tmp_path / "run", tmp_path / "secret"
    train = "train", JOB, "--mesh", "data=1,model=1", "--run-dir", run_dir, "--copies", 1, "--steps"
    monkeypatch.setenv(TRUST_VARIABLE, "1")
    with TrialCluster(tmp_path, tls=False) as cluster:
        meshcut(*train, 1, "--etcd", ",".join(cluster.members.endpoints))
        monkeypatch.delenv(TRUST_VARIABLE)
        for command in (
            (*train, 2, "--secret-file", secret),
            ("export", run_dir, tmp_path / "out"),
            ("status", run_dir),
        ):
            assert "--trust-network" in meshcut(*command, exit_code=2)
        assert not secret.exists()
        meshcut(*train, 2, "--trust-network")
        assert "step 2" in meshcut("export", run_dir, tmp_path / "out", "--trust-network")

        cluster.kill(0, 1, 2)
        (trial := tmp_path / "trial").mkdir()
        for index, address in enumerate(cluster.members.addresses):
            cluster.data_dir(index).rename(trial / str(address.port))
        member = trial / str(address.port), *cluster.flags, "--me", address
        rpc.Secret.read_or_create(secret)
        for arguments in ((trial, *cluster.flags), member, (*member, "--secret-file", secret)):
            assert "--trust-network" in meshcut("etcd", *arguments, exit_code=2)
        assert not (trial / "secret").exists()
        with background("etcd", trial, *cluster.flags, "--trust-network"):
            monkeypatch.setenv(TRUST_VARIABLE, "1")
            cluster.wait_for(0, 1, 2)
            assert commits.open_log(run_dir).latest.step == 2


@pytest.mark.parametrize(
    "settings",
    [
        commits.Etcd(("host:2379",), "run"),
        commits.Etcd(("https://host:2379",), "run", "ca.pem"),
        commits.Etcd(("https://one:2379", "http://two:2379"), "run", "ca.pem", "cert.pem", "key.pem"),
    ],
)
def test_every_endpoint_needs_tls_and_a_client_certificate(settings):
    with pytest.raises(BadInput, match="--trust-network"):
        EtcdCluster(settings)


def test_a_labs_etcd_with_tls_that_asks_for_no_certificate_is_refused(tmp_path):
    make_certificates(tls := tmp_path / "tls", ["127.0.0.1"])
    members = Members((rpc.Address("127.0.0.1", free_ports(2)),), tls)
    command = members.command(members.addresses[0], tmp_path / "data")
    lax = [word for word in command if not word.startswith(("--client-cert-auth", "--trusted-ca-file"))]
    with subprocess.Popen(lax, stderr=subprocess.DEVNULL) as etcd:
        try:
            owner = EtcdCluster(commits.Etcd.of(members.endpoints, "", tls), retry_for_s=120)
            owner.call("/kv/range", {"key": "AA=="})
            with pytest.raises(BadInput, match="asks for no client certificate"):
                etcd_settings(tmp_path / "run", members.endpoints[0], "", tls)
        finally:
            etcd.kill()


def test_submit_reaches_etcd_with_the_jobs_secret_and_with_no_other(tmp_path):
    with TrialCluster(tmp_path) as cluster:
        submit = "submit", JOB, "--mesh", "data=1,model=1", "--steps", 1, "--run-dir", tmp_path / "run", "--copies", 1
        submit += "--dry-run", "--etcd", ",".join(cluster.members.endpoints), "--secret-file"
        assert "#SBATCH" in meshcut(*submit, cluster.secret_file)
        rpc.Secret.read_or_create(tmp_path / "another")
        with pytest.raises(commits.LogUnavailable, match="Give its secret"):
            settings = commits.Etcd.of(cluster.members.endpoints, "run", tmp_path / "another")
            EtcdCluster(settings, retry_for_s=0).call("/kv/range", {"key": "AA=="})


def test_an_agents_directory_takes_the_secret_from_its_path_on_that_machine(tmp_path):
    commits.remember_etcd(tmp_path, commits.Etcd.of(["https://host:2379"], "run", tmp_path / "elsewhere"))
    assert etcd_settings(tmp_path, "", "", None, tmp_path / "here").secret_file == str(tmp_path / "here")


def test_each_connection_to_etcd_has_the_priority_token_and_a_tls_context_of_its_own(tmp_path, monkeypatch):
    """urllib3 loads the key into the context for each connection. If two threads share one, that corrupts the heap."""
    secret = rpc.Secret.read_or_create(tmp_path / "secret")
    contexts, load = [], ssl.SSLContext.load_cert_chain
    monkeypatch.setattr(ssl.SSLContext, "load_cert_chain", lambda *given: contexts.append(given[0]) or load(*given))
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(2) as threads:
        listener.settimeout(60)
        endpoint = f"https://127.0.0.1:{listener.getsockname()[1]}"
        cluster = EtcdCluster(commits.Etcd.of_flags(endpoint, "run", tmp_path / "secret", None), retry_for_s=0)
        with contextlib.ExitStack() as waiting:
            for _ in range(2):
                threads.submit(lambda: next(cluster.ask_each("/kv/range", {}, timeout_s=60)))
                assert secret.priority_token.encode() in waiting.enter_context(listener.accept()[0]).recv(4096)
    assert len(contexts) == 2 and contexts[0] is not contexts[1]
