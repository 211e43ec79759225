"""The machines of a run have one build of Meshcut, however it was installed."""

import asyncio
import contextlib
import functools
import shutil
import subprocess
import sys

import pytest

from meshcut import commits, rpc
from meshcut.backends.native import determinism
from meshcut.errors import BadInput
from meshcut.runtime.config import AgentSetup, Hello, Welcome
from meshcut.runtime.os.supervisor import StopRequest
from meshcut.runtime.protocol.messages import Status, Timing
from meshcut.runtime.services import admission
from meshcut.runtime.services.agent import AgentService
from meshcut.support.builds import PACKAGE, own_build
from tests.support.ports import free_ports

IDENTITY = commits.Identity("ab", 0, "", "name")
JOB = """
import jax.numpy as jnp, numpy as np, meshcut
def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.zeros(8), lambda n: np.ones(8, np.float32), lambda w, x: (w + x, {}))
"""


@pytest.fixture
def copy(tmp_path):
    return shutil.copytree(PACKAGE, tmp_path / "copy/meshcut", ignore=shutil.ignore_patterns("__pycache__", "*.so"))


def test_a_build_is_its_source_and_not_what_lies_beside_that(copy):
    (copy / "_solver.cpython-399.so").write_text("compiled")
    (copy / ".#errors.py").symlink_to("an editor's lock")
    assert own_build.__wrapped__(copy) == own_build()
    with open(copy / "runtime/protocol/messages/common.py", "a") as file:
        file.write("EDITED = True\n")
    assert own_build.__wrapped__(copy) != own_build()


def test_an_agent_of_another_build_is_refused_and_one_of_the_same_finishes_the_run(tmp_path, copy):
    (copy / "extra.py").touch()
    (tmp_path / "job.py").write_text(JOB)
    rpc.Secret.read_or_create(tmp_path / "secret")
    address, shared = f"127.0.0.1:{free_ports(1)}", ["--run-dir", "run", "--secret-file", "secret", "--workers"]
    train = ["train", "job.py", "--mesh", "data=1", "--steps", "2", "--listen", address, *shared, "0"]
    agent = ["agent", "--coordinators", address, *shared, "1"]
    as_the_copy = (
        "import runpy, meshcut.support.builds as builds;"
        f"builds.own_build.__wrapped__.__defaults__ = (builds.Path({str(copy)!r}),);"
        "runpy.run_module('meshcut.cli', run_name='__main__')"
    )
    run = functools.partial(subprocess.run, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    with subprocess.Popen([sys.executable, "-m", "meshcut.cli", *train], cwd=tmp_path) as leader:
        try:
            refused = run([sys.executable, "-c", as_the_copy, *agent])
            assert refused.returncode == 2 and "runs another build of Meshcut" in refused.stderr
            assert run([sys.executable, "-m", "meshcut.cli", *agent]).returncode == 0
            assert leader.wait(120) == 0
        finally:
            leader.terminate()


def test_an_agent_that_compares_no_builds_refuses_the_numerics():
    welcome = Welcome(IDENTITY, numerics=determinism.detect(), build="new")
    admission.check_machine(admission.answer(Hello("b", "new"), welcome), "b", "native")
    with pytest.raises(BadInput, match="another build of Meshcut"):
        admission.check_machine(admission.answer(Hello("b"), welcome), "b", "native")


def test_a_standby_of_another_build_is_refused():
    async def greet(channel: rpc.Channel) -> None:
        async for _ in channel:
            channel.send(Welcome(IDENTITY))

    async def scenario() -> None:
        server = await rpc.listen(rpc.Address(), secret := rpc.Secret.generate(), Hello, greet)
        with contextlib.closing(server), pytest.raises(BadInput, match="another build"):
            await admission.ask_identities([server.address], secret, 60)

    asyncio.run(scenario())


def test_an_agent_that_has_joined_ends_only_when_all_coordinators_have_another_build(tmp_path):
    async def scenario() -> None:
        secret, joined, passed_over, greetings = rpc.Secret.generate(), asyncio.Event(), asyncio.Event(), []

        async def lead(channel: rpc.Channel) -> None:
            async for message in channel:
                if isinstance(message, Hello):
                    channel.send(Welcome(IDENTITY, build="other" if passed_over.is_set() else "own"))
                else:
                    joined.set()

        async def stand_by(channel: rpc.Channel) -> None:
            async for message in channel:
                await joined.wait()
                greetings.append(message)
                channel.send(Welcome(IDENTITY, build="other"))
                if len(greetings) == 3:
                    passed_over.set()

        servers = [await rpc.listen(rpc.Address(), secret, Hello | Status, each) for each in (lead, stand_by)]
        addresses, timing = tuple(each.address for each in servers), Timing(silence_s=0.5)
        service = AgentService(AgentSetup(addresses, secret, "here", 1, str(tmp_path), timing=timing, build="own"))
        try:
            with pytest.raises(BadInput, match="another build"):
                await asyncio.wait_for(service.run(StopRequest()), 120)
            assert passed_over.is_set() and all(isinstance(each, Hello) for each in greetings)
        finally:
            await service.close()

    asyncio.run(scenario())


def test_a_standby_of_another_build_does_not_turn_a_new_agent_away_from_its_leader(tmp_path):
    async def scenario() -> None:
        secret, joined, was_greeted = rpc.Secret.generate(), asyncio.Event(), asyncio.Event()

        async def lead(channel: rpc.Channel) -> None:
            async for message in channel:
                if isinstance(message, Hello):
                    await was_greeted.wait()
                    await asyncio.sleep(0.2)
                    channel.send(Welcome(IDENTITY, build="own"))
                else:
                    joined.set()

        async def stand_by(channel: rpc.Channel) -> None:
            async for _ in channel:
                channel.send(Welcome(IDENTITY))
                was_greeted.set()

        servers = [await rpc.listen(rpc.Address(), secret, Hello | Status, each) for each in (lead, stand_by)]
        addresses = tuple(each.address for each in servers)
        service = AgentService(AgentSetup(addresses, secret, "here", 1, str(tmp_path), timing=Timing(), build="own"))
        tasks = running, _ = [asyncio.create_task(each) for each in (service.run(StopRequest()), joined.wait())]
        try:
            await asyncio.wait(tasks, timeout=120, return_when=asyncio.FIRST_COMPLETED)
            assert joined.is_set() and not running.done()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            await service.close()

    asyncio.run(scenario())
