"""Someone without the secret connects to every port of a real run."""

import contextlib
import os
import socket
import time

import psutil
import pytest

from meshcut import rpc
from tests.runtime.commands import train
from tests.support.ports import free_ports
from tests.support.stranger import pestering

pytestmark = pytest.mark.processes


def listening(run):
    found = (connection for process in run.family() for connection in process.net_connections("tcp"))
    return {tuple(connection.laddr) for connection in found if connection.status == psutil.CONN_LISTEN}


def test_strangers_learn_nothing_and_disturb_neither_steps_nor_recovery(tmp_path, slowly, hurry, undisturbed):
    secret_file, coordinator = tmp_path / "secret", rpc.Address(port=free_ports(1))
    with contextlib.ExitStack() as stack:
        run = stack.enter_context(
            train(tmp_path / "run", *slowly, "--secret-file", secret_file, "--listen", coordinator)
        )
        run.await_event("commit")
        ports, key = listening(run), secret_file.read_bytes().strip()
        assert len(ports) >= 5 and {host for host, _ in ports} == {"127.0.0.1"}
        for process in run.family():
            assert key.decode() not in str([process.cmdline(), process.environ()])

        with pytest.raises(rpc.ChannelClosed, match="different secret"):
            rpc.connect_blocking(coordinator, rpc.Secret.generate(), bytes, 60)
        for address in ports:
            for noise in [b"", b"\x16\x03\x01\x02\x00", b"GET / HTTP/1.0\r\n\r\n", b"\xff" * 64, os.urandom(4096)] * 10:
                stack.enter_context(socket.create_connection(address)).sendall(noise)
        run.await_event("commit", time.time())
        assert not run.events("abort")

        killed_at = time.time()
        psutil.Process(run.pid("worker_started", rank=1)).kill()
        run.await_recovery(killed_at)
        hurry.touch()
        result = run.result()
        assert (result["state_digest"], result["failures"]) == (undisturbed["state_digest"], 1)
        assert key not in run.errors.encode() + (run.run_dir / "events.jsonl").read_bytes()


@pytest.mark.needs("unshare", "nsenter", "ip", "network namespaces", "other users")
@pytest.mark.parametrize("how", ["pose_as_a_gloo_peer", "look_for_grpc"])
def test_another_user_reaches_neither_gloo_nor_jaxs_coordination_service(tmp_path, how):
    with pestering(how) as (inside, stranger):
        with train(tmp_path, "--engine", "jax", mesh="data=2,model=1", steps=100, prefix=inside) as run:
            assert run.result()["failures"] == 0
        stranger.kill()
        assert stranger.stdout.read() == ""
