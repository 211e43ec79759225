"""Once a machine has worked, trouble with its address, its ports or its names costs only time."""

import functools
import os
import signal
import socket
import time
from pathlib import Path

import psutil
import pytest

from meshcut.backends.interface import DeviceSetup
from meshcut.backends.jax.device import _reserve_port
from meshcut.errors import MeshcutError
from tests.runtime.commands import eventually, train
from tests.runtime.test_cluster import Lab, ranks_on
from tests.support.needs import needs_namespaces

pytestmark = pytest.mark.processes


def workers_on(run, index: int) -> list[psutil.Process]:
    return [psutil.Process(run.pid("worker_started", rank=rank)) for rank in ranks_on(run, index)]


@needs_namespaces
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_machine_that_loses_its_address_and_gets_another_works_again(tmp_path, slowly, engine):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=slowly, engine=engine) as lab:
        run, _ = lab.start(0), lab.start(1)
        run.await_event("commit")
        workers = workers_on(run, 1)
        lab.hosts[1].run("ip addr flush dev eth0")
        for worker in workers:
            worker.kill()
        run.await_event("waiting", time.time())
        lab.hosts[1].run("ip addr add 192.0.2.77/24 dev eth0")
        back_at = time.time()
        eventually(lambda: run.events("commit", back_at), 60)


@needs_namespaces
def test_the_smallest_range_outlasts_paused_workers(tmp_path, slowly):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=slowly) as lab:
        lab.ports = "--ports", "9000-9005"
        run, _ = lab.start(0), lab.start(1)
        run.await_event("commit")
        for _ in range(3):
            struck_at = time.time()
            for worker in workers_on(run, 1):
                worker.suspend()
            resume = eventually(functools.partial(run.events, "resume", struck_at), 40)  # A grace lasts a minute.
            run.await_event("commit", resume[0]["time"])


def test_the_jax_engine_takes_a_port_whose_connections_have_closed_but_not_one_that_is_held():
    times_s = {"heartbeat_s": 0.5, "silence_s": 5.0, "link_silence_s": 7.5, "wakeup_s": 0.25}
    setup = functools.partial(DeviceSetup, "here", b"", "127.0.0.9", "127.0.0.9", **times_s)
    with _reserve_port(setup(ports=None)) as first:
        address = first.getsockname()
        only_that = setup(ports=range(address[1], address[1] + 1))
        with pytest.raises(MeshcutError, match="--ports"):
            _reserve_port(only_that)
        first.setblocking(True)
        first.listen()
        with socket.create_connection(address):
            first.accept()[0].close()  # The end that closes first goes into TIME_WAIT.
    _reserve_port(only_that).close()


@needs_namespaces
def test_an_address_that_was_never_this_machines_is_refused_at_once(tmp_path):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=()) as lab:
        lab.ports = "--host", "192.0.2.99"
        assert "cannot listen" in lab.start(1).refusal()


@pytest.mark.parametrize("code", [socket.EAI_NONAME, socket.EAI_AGAIN], ids=["unknown", "an outage"])
def test_the_jax_engine_refuses_a_host_name_only_if_it_is_known_not_to_exist(tmp_path, code):
    (tmp_path / "sitecustomize.py").write_text(
        "import socket\n"
        "def look_up(host, *arguments, real=socket.getaddrinfo, **options):\n"
        "    if host == 'misspelt':\n"
        f"        raise socket.gaierror({code}, 'no answer')\n"
        "    return real(host, *arguments, **options)\n"
        "socket.getaddrinfo = look_up\n"
    )
    flags = "--engine", "jax", "--host", "misspelt"
    with train(tmp_path / "run", *flags, mesh="data=2,model=1", prefix=("env", f"PYTHONPATH={tmp_path}")) as run:
        eventually(lambda: run.events("failure") or run.process.poll() is not None)
        if code == socket.EAI_NONAME:
            assert not run.events("failure") and "--host misspelt" in run.refusal()
        else:
            assert run.process.poll() is None


def test_a_recovery_on_the_jax_engine_outlasts_an_outage_of_names(tmp_path, slowly):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, socket\n"
        "def look_up(*arguments, real=socket.getaddrinfo, **options):\n"
        f"    if os.path.exists({str(outage := tmp_path / 'outage')!r}):\n"
        "        raise socket.gaierror(socket.EAI_AGAIN, 'Temporary failure in name resolution')\n"
        "    return real(*arguments, **options)\n"
        "socket.getaddrinfo = look_up\n"
    )
    with train(tmp_path / "run", *slowly, "--engine", "jax", prefix=("env", f"PYTHONPATH={tmp_path}")) as run:
        run.await_event("commit")
        outage.touch()
        psutil.Process(run.pid("worker_started", rank=0)).kill()
        eventually(lambda: len(run.events("failure")) > 4 or run.process.poll() is not None)
        outage.unlink()
        run.await_event("commit", time.time())
        assert run.events("failure")[3]["cause"] == "link"


@pytest.mark.parametrize(("number", "exit_code"), [(signal.SIGKILL, -signal.SIGKILL), (signal.SIGSEGV, 1)])
def test_an_agent_passes_on_whether_its_fork_server_was_killed_or_crashed(tmp_path, slowly, number, exit_code):
    """The supervisor gives up after ten crashes, but survives any number of kills."""
    with train(tmp_path / "run", *slowly) as run:
        run.await_event("commit")
        agent = psutil.Process(run.pid("agent_started"))
        run.process.suspend()  # So that the agent is not reaped.
        psutil.Process(run.pid("worker_started", rank=0)).parent().send_signal(number)
        eventually(lambda: agent.status() == psutil.STATUS_ZOMBIE)
        status = int(Path(f"/proc/{agent.pid}/stat").read_text().split()[-1])
        assert os.waitstatus_to_exitcode(status) == exit_code
