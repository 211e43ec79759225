"""An agent's connection to its caller, when that is lost or overtaken in the middle of an order."""

import asyncio
import contextlib
import os
from pathlib import Path

from meshcut import rpc
from meshcut.runtime.config import AgentSetup
from meshcut.runtime.loader.parcels import order_header
from meshcut.runtime.protocol import Timing
from meshcut.runtime.protocol.calls import Attending, Order, OrderArrived, Piece
from meshcut.runtime.services.caller_links import OrderDesk
from meshcut.runtime.services.event_loop import EventLoop


async def play_the_caller() -> None:
    secret, heard, channels = rpc.Secret.generate(), asyncio.Queue(), asyncio.Queue()
    service = EventLoop(lambda _, event: heard.put_nowait(event) or [])
    service.perform = (notices := asyncio.Queue()).put_nowait
    desk = OrderDesk(service, AgentSetup((), secret, "alpha", 1, "", timing=Timing(silence_s=600, slow_s=0.01)))
    first, second = Order(1, 0, 1, "f"), Order(1, 0, 2, "f")

    async def keep(channel: rpc.Channel) -> None:
        assert await channel.receive() == Attending(1, (0,))
        channels.put_nowait(channel)
        await asyncio.Event().wait()

    with contextlib.closing(await rpc.listen(rpc.Address(), secret, Attending | Piece, keep)) as server:
        desk.attend(server.address, Attending(1, (0,)))
        (channel := await channels.get()).send(Piece(first, memoryview(b"lost"), True, False))
        channel.close()
        (channel := await channels.get()).send(Piece(first, memoryview(b"one"), True, True))
        assert await heard.get() == OrderArrived(first)
        os.write(desk.file.fd, b"results")
        channel.close()

        (channel := await channels.get()).send(Piece(first, memoryview(b"one"), True, True))
        assert await heard.get() == OrderArrived(first)
        desk.send_results(first)
        assert await channel.receive() == Piece(first, memoryview(b"results"), True, True)

        channel.send(Piece(first, memoryview(b"o"), True, False))
        channel.send(Piece(second, memoryview(b"t"), True, False))
        channel.send(Piece(second, memoryview(b"wo"), False, True))
        assert await heard.get() == OrderArrived(second)
        assert Path(desk.file.path).read_bytes() == order_header(second) + b"two"
        service.perform = (notices := asyncio.Queue()).put_nowait
    assert f"alpha cannot reach the program that drives the run, at {server.address}" in str(await notices.get())
    desk.file.close()


def test_an_order_arrives_whole_and_its_results_are_kept_until_the_next():
    asyncio.run(asyncio.wait_for(play_the_caller(), 240))
