"""A message gets through while one of several connections loses everything, and is sent only once while none does."""

import asyncio
import time

import pytest

from meshcut import rpc
from meshcut.rpc import redundant
from tests.backends.transport.test_faults import deaf


def test_a_connection_that_loses_packets_holds_up_no_later_message(monkeypatch):
    monkeypatch.setattr(redundant, "INTRODUCE_FOR_S", 0.01)

    async def scenario() -> None:
        secret, arrived, group = rpc.Secret.generate(), asyncio.Queue(), rpc.RedundantChannel()

        async def collect(channel: rpc.Channel) -> None:
            async for message in channel:
                arrived.put_nowait(message)

        # Each connection has a port of its own, so that one of them can be made deaf.
        servers = [await rpc.listen(rpc.Address(rpc.LOOPBACK, 0), secret, int, collect) for _ in range(2)]
        for server in servers:
            group.heard(await rpc.connect(server.address, secret, int))
        await asyncio.sleep(0.1)
        group.send(1)
        assert await arrived.get() == 1
        with deaf(servers[-1].address.port):
            group.send(2)
            while not group.channels[0].is_retransmitting:
                await asyncio.sleep(0.05)
            assert arrived.empty()
            group.send(3)
            assert await arrived.get() == 3

        # An idle connection is silent only if the others are too.
        idle = asyncio.create_task(group.receive(group.channels[1], silence_s=0.1))
        with pytest.raises(TimeoutError):
            await idle
        group.heard(busy := group.channels[0])
        idle = asyncio.create_task(group.receive(group.channels[1], silence_s=1.0))
        for _ in range(30):
            await asyncio.sleep(0.05)
            group.heard(busy)
        assert not idle.done()
        idle.cancel()
        group.close()
        for server in servers:
            server.close()

    asyncio.run(asyncio.wait_for(scenario(), 60))


def test_a_pause_of_the_listener_does_not_count_as_the_peers_silence():
    async def scenario() -> None:
        secret, group = rpc.Secret.generate(), rpc.RedundantChannel()

        async def answer(channel: rpc.Channel) -> None:
            async for message in channel:
                channel.send(message)

        server = await rpc.listen(rpc.Address(rpc.LOOPBACK, 0), secret, int, answer)
        group.heard(channel := await rpc.connect(server.address, secret, int))
        receiving = asyncio.create_task(group.receive(channel, silence_s=2.0))
        await asyncio.sleep(0)
        time.sleep(2.1)
        await asyncio.sleep(0.05)
        group.send(1)
        assert await receiving == 1
        group.close()
        server.close()

    asyncio.run(asyncio.wait_for(scenario(), 60))
