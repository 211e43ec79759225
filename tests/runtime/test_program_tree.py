"""The program reaches every agent through a tree, whichever of its sources fail, and agents may connect early."""

import asyncio
import contextlib
import os
import socket
from collections.abc import AsyncIterator

import msgspec
import pytest

from meshcut import rpc
from meshcut.commits import Identity
from meshcut.runtime.config import FetchProgram, Hello, Network, Welcome
from meshcut.runtime.services import admission, lobby, program_tree
from meshcut.runtime.services.downloads import Packed, fetch_program, send_packed
from meshcut.runtime.services.program_tree import FAN_OUT, Branch, Tracker, WantsProgram
from tests.runtime.commands import Command, train
from tests.support.ports import free_ports

SECRET, PROGRAM = rpc.Secret.generate(), Packed(os.urandom(200_000), False)


class Leader:
    """A tracker and a server of the program. Control messages are passed to it directly."""

    def __init__(self) -> None:
        self.tracker, self.downloads = Tracker(), 0

    async def serve(self, channel: rpc.Channel) -> None:
        await channel.receive()
        self.downloads += 1
        await send_packed(channel, PROGRAM)

    async def join(self, name: str, network: Network = Network(), machines: int = 100) -> Branch:
        branch = Branch(SECRET, network)
        branch.machines = machines

        def send(message) -> None:
            self.tracker.hear(name, message, branch.hear)

        packed = await branch.fetch(self.address, send, "id")
        assert packed == PROGRAM
        await branch.offer(send, "id", packed)
        return branch


@contextlib.asynccontextmanager
async def leading() -> AsyncIterator[Leader]:
    leader = Leader()
    with contextlib.closing(await rpc.listen(rpc.Address(), SECRET, FetchProgram, leader.serve)) as server:
        leader.address = server.address
        async with asyncio.timeout(120):
            yield leader


@pytest.fixture(autouse=True)
def without_timeouts(monkeypatch):
    monkeypatch.setattr(program_tree, "PATIENCE_S", 600)
    monkeypatch.setattr(program_tree, "OFFER_S", 600)


def test_most_agents_get_the_program_from_each_other():
    async def scenario() -> int:
        async with leading() as leader:
            await asyncio.gather(*(leader.join(f"m{number}") for number in range(60)))
            return leader.downloads

    assert FAN_OUT <= asyncio.run(scenario()) <= 4 * FAN_OUT


def test_a_small_mesh_opens_no_port_for_it():
    async def scenario() -> None:
        async with leading() as leader:
            branches = [await leader.join(f"m{number}", machines=8) for number in range(8)]
            assert leader.downloads == 8 and not any(branch._server for branch in branches)

    asyncio.run(scenario())


@pytest.mark.parametrize("fault", ["is gone", "has another program"])
def test_a_source_that_fails_is_named_only_once(fault):
    async def scenario() -> None:
        async with leading() as leader:
            first = await leader.join("first")
            if fault == "is gone":
                first._close()
            first._offered = {"another": Packed(b"another", False)}
            await leader.join("second")
            await leader.join("third")
            assert leader.downloads == 2

    asyncio.run(scenario())


def test_agents_that_have_no_free_port_all_get_it_from_the_leader():
    async def scenario(port: int) -> None:
        async with leading() as leader:
            await asyncio.gather(*(leader.join(f"m{number}", Network(ports=(port, port))) for number in range(10)))
            assert leader.downloads == 10

    with socket.create_server((rpc.LOOPBACK, 0)) as taken:
        asyncio.run(scenario(taken.getsockname()[1]))


@pytest.mark.parametrize("is_gone", [True, False], ids=["gone", "paused"])
def test_agents_that_never_finish_their_downloads_hold_nobody_up(monkeypatch, is_gone):
    monkeypatch.setattr(program_tree, "PATIENCE_S", 600 if is_gone else 0.1)

    async def scenario() -> None:
        async with leading() as leader:
            for number in range(FAN_OUT):
                leader.tracker.hear(f"stuck{number}", WantsProgram("id"), bool)
            joining = asyncio.create_task(leader.join("last"))
            await asyncio.sleep(0)
            assert not leader.downloads
            if is_gone:
                leader.tracker.forget("stuck0")
            await joining

    asyncio.run(scenario())


def test_an_offer_ends_by_itself(monkeypatch):
    monkeypatch.setattr(program_tree, "OFFER_S", 0.01)

    async def scenario() -> None:
        async with leading() as leader:
            branch = await leader.join("first")
            address = branch._server.address
            await asyncio.sleep(0.05)
            assert not branch._offered
            with pytest.raises(rpc.ChannelClosed):
                await fetch_program(address, SECRET, "id")

    asyncio.run(scenario())


def test_an_agent_waits_in_the_lobby_and_another_build_hears_nothing_there(monkeypatch):
    monkeypatch.setattr(lobby, "SHOW_LIFE_EVERY_S", 0.02)
    welcome = Welcome(Identity("run", 0, "writer"))

    async def answer(channel: rpc.Channel) -> None:
        channel.send(msgspec.structs.replace(welcome, request=(await channel.receive()).source))

    async def scenario() -> None:
        listener = socket.create_server((rpc.LOOPBACK, 0))
        address, hall = rpc.Address(*listener.getsockname()), lobby.Lobby(listener, Hello)
        hall.open(msgspec.msgpack.encode(lobby.LobbySetup(SECRET, "ours")))
        ours, other = [await rpc.connect(address, SECRET, Welcome | lobby.StandingBy) for _ in range(2)]
        other.send(Hello("other", "another build"))
        ours.send(Hello("early", "ours"))
        assert [await ours.receive(), await ours.receive()] == [lobby.StandingBy()] * 2
        greeting = asyncio.create_task(admission.greet(ours, 60, "again", "ours"))
        await asyncio.sleep(0.1)
        hall.pass_to(answer)
        assert [(await greeting).request, (await other.receive()).request] == ["early", "other"]

    asyncio.run(scenario())


def test_real_agents_that_come_before_the_program_pass_it_on_and_train(tmp_path):
    machines, address, secret = program_tree.LEAST_MACHINES, f"127.0.0.1:{free_ports(1)}", tmp_path / "secret"
    rpc.Secret.read_or_create(secret)
    (job := tmp_path / "job.py").write_text(
        "import jax, jax.numpy as jnp, numpy as np, meshcut\n"
        "def build(mesh):\n"
        "    step = lambda w, x: (w + x.sum(), {'w': w + x.sum()})\n"
        "    batch, rules = lambda n: np.ones(90, np.int32), {'.*': jax.P('data')}\n"
        "    return meshcut.Job(mesh, lambda key: jnp.int32(0), batch, step, batch_rules=rules)\n"
    )
    common, run_dir = ("--secret-file", secret, "--rehearsal"), tmp_path / "run"
    with contextlib.ExitStack() as stack:
        leader = "--listen", address, "--workers", 0, "--workers-per-machine", 1, *common
        run = stack.enter_context(train(run_dir, *leader, job=job, mesh=f"data={machines}", steps=2))
        for number in range(machines):
            flags = "--coordinators", address, "--workers", 1, "--machine", f"m{number}", *common
            agent = stack.enter_context(Command("agent", *flags, run_dir=run_dir))
        assert run.result()["committed_step"] == 2 and agent.wait() == 0 and "Traceback" not in agent.errors
        assert run.events("step")[-1]["metrics"] == {"w": 180}
