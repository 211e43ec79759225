"""An agent's connection to its caller, when that is lost or overtaken in the middle of an order."""

import asyncio
import contextlib
import os
import socket
from pathlib import Path
from unittest.mock import Mock

from meshcut import rpc
from meshcut.rpc import bulk
from meshcut.runtime.config import AgentSetup, Hello
from meshcut.runtime.loader.parcels import order_header
from meshcut.runtime.protocol import Timing
from meshcut.runtime.protocol.caller import Call
from meshcut.runtime.protocol.calls import Attending, LargeResults, Order, OrderArrived, Piece, Standing, Wishes
from meshcut.runtime.services.caller import CallerService
from meshcut.runtime.services.caller_links import OrderDesk, _send_large
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system.descriptors import memory_file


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


async def answer_beside_a_replaced_machine(caller: CallerService, address: rpc.Address, secret: rpc.Secret) -> None:
    leader, spare, replaced = [await rpc.connect(address, secret, Piece | Wishes) for _ in range(3)]
    leader.send(Hello())
    leader.send(Standing(generation=2, workers=1, finished=0, committed=0))
    spare.send(Attending(2, (0,)))
    replies = caller.ask(Call([], "f"))
    order = (await spare.receive()).order
    replaced.send(Attending(1, (0,)))
    while len(caller.machine._agents) < 2:
        await asyncio.sleep(0.01)
    os.write(file := memory_file("results"), b"large")
    await asyncio.to_thread(_send_large, address, secret, LargeResults((0,), order, 5, bulk.new_key()), file, 0)
    reply = await asyncio.to_thread(replies.get, timeout=60)
    assert [bytes(each) for each in reply.results.values()] == [b"large"]


def test_large_results_arrive_although_a_replaced_machine_still_reports_their_ranks():
    secret, parcels = rpc.Secret.generate(), Mock(**{"of.return_value.arguments.blocks.return_value": []})
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = rpc.Address(*listener.getsockname())
        with contextlib.closing(CallerService(listener, secret, parcels)) as caller:
            asyncio.run(asyncio.wait_for(answer_beside_a_replaced_machine(caller, address, secret), 240))
