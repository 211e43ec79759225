"""The coordinator's sockets, against a scripted agent."""

import asyncio

from meshcut import wire
from meshcut.runtime.addresses import open_listener
from meshcut.runtime.coordinator import CoordinatorShell
from meshcut.runtime.program import CoordinatorSetup
from meshcut.runtime.protocol import Mission
from meshcut.runtime.protocol.messages import Finish, FromCoordinator, Orders, Status


async def next_of(channel: wire.Channel, kind: type):
    async with asyncio.timeout(10):
        while not isinstance(message := await channel.receive(), kind):
            pass
    return message


def test_an_old_connection_that_delivers_late_does_not_displace_the_new_one(tmp_path):
    """After a partition heals, TCP still delivers what the agent sent on the connection that it has given up."""

    async def scenario() -> None:
        secret, listener, stop = wire.Secret.generate(), open_listener(wire.Address()), asyncio.Event()
        setup = CoordinatorSetup(Mission("program", (0,), 10), b"", secret, "here", str(tmp_path), 2, None, ())
        shell = CoordinatorShell(setup, listener)
        running = asyncio.create_task(shell.run(stop))
        old, new, late = [
            await wire.connect(wire.Address(*listener.getsockname()), secret, FromCoordinator) for _ in "123"
        ]
        new.send(Status("agent", "there", 1, serial=5))
        await next_of(new, Orders)
        old.send(Status("agent", "there", 1, serial=4))
        old.close()
        await asyncio.sleep(0.5)
        stop.set()
        await next_of(new, Finish)
        await running
        late.send(Status("another", "elsewhere", 1))
        await next_of(late, Finish)

    asyncio.run(scenario())
