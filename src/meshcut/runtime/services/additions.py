"""Carries additions (backends/additions.py) from the command that compiles them to the processes that need them.

    loader or worker --WantsAddition--> agent --FetchAddition--> coordinator --FetchAddition--> command

Each is asked for by name, and the two in the middle keep the latest few. So the command compiles a function once for
all machines, a loader's request brings it to its machine ahead of the step, and nobody has to remember who holds what.
"""

import asyncio
import contextlib
import mmap
import os
from collections.abc import Awaitable, Hashable
from typing import BinaryIO

from meshcut import rpc
from meshcut.runtime.config import AdditionPart, AgentSetup, FetchAddition
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import AdditionReady
from meshcut.runtime.services.children import Children
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system.descriptors import memory_file

MOST_KEPT, MOST_KEPT_BYTES = 128, 1 << 28
PART_BYTES = 1 << 18
SIGN_OF_LIFE_S, SILENCE_S, RETRY_S = 1.0, 20.0, 0.2


async def send_addition(channel: rpc.Channel, making: Awaitable[bytes | mmap.mmap]) -> None:
    """Answers a FetchAddition. Until the answer is made, empty parts show that the connection works."""
    task = asyncio.ensure_future(making)
    with contextlib.suppress(rpc.ChannelClosed):
        while not (await asyncio.wait([task], timeout=SIGN_OF_LIFE_S))[0]:
            channel.send(AdditionPart(b"", is_last=False))
        data = task.result()
        for start in range(0, len(data), PART_BYTES):
            channel.send(AdditionPart(data[start : start + PART_BYTES], start + PART_BYTES >= len(data)))
            await channel.drain()
            await asyncio.sleep(0)  # Draining need not yield, and leases must not wait for the whole download.


class Relay:
    """Fetches each addition once, however many ask for it, and keeps the latest in files in memory."""

    def __init__(self, service: EventLoop, secret: rpc.Secret) -> None:
        self._service, self._secret = service, secret
        self.has_served = False
        self._files: dict[Hashable, asyncio.Task[BinaryIO]] = {}

    async def file_of(self, source: rpc.Address, request: FetchAddition) -> BinaryIO:
        """Returns the file with the answer to a request. It stays open until the caller next awaits anything."""
        while True:
            task = self._files.pop(key := (source, request), None) or self._service.spawn(self._fetch(source, request))
            self._files[key] = task
            await asyncio.wait([task])
            if self._files.get(key) is task:
                self._trim(but=key)
                return task.result()

    async def bytes_of(self, source: rpc.Address, request: FetchAddition) -> mmap.mmap:
        """Returns the answer to a request."""
        self.has_served = True
        return mmap.mmap((await self.file_of(source, request)).fileno(), 0, access=mmap.ACCESS_READ)

    def forget(self) -> None:
        """Drops all that it has. Another command may have another job under the same names."""
        for key in list(self._files):
            self._drop(key)

    def _trim(self, but: Hashable) -> None:
        sizes = {key: task.result().tell() for key, task in self._files.items() if task.done() and key != but}
        while len(sizes) > MOST_KEPT or sum(sizes.values()) > MOST_KEPT_BYTES:
            del sizes[oldest := next(iter(sizes))]
            self._drop(oldest)

    def _drop(self, key: Hashable) -> None:
        if not (task := self._files.pop(key)).cancel():
            task.result().close()

    async def _fetch(self, source: rpc.Address, request: FetchAddition) -> BinaryIO:
        while True:
            with contextlib.suppress(rpc.ChannelClosed, TimeoutError), contextlib.ExitStack() as on_failure:
                file = on_failure.enter_context(os.fdopen(memory_file("addition"), "wb"))
                with contextlib.closing(await rpc.connect(source, self._secret, AdditionPart)) as channel:
                    channel.send(request)
                    is_whole = False
                    while not is_whole:
                        async with asyncio.timeout(SILENCE_S):
                            part = await channel.receive()
                        file.write(part.data)
                        is_whole = part.is_last
                file.flush()
                on_failure.pop_all()
                return file
            await asyncio.sleep(RETRY_S)


class AdditionDesk:
    """An agent's end. Each child has one request at a time, and may read the answer until it makes the next."""

    def __init__(self, service: EventLoop, setup: AgentSetup, children: Children) -> None:
        self._service, self._coordinators, self._children = service, setup.coordinators, children
        self._relay = Relay(service, setup.secret)
        self._serving: dict[int, asyncio.Task[None]] = {}

    def serve(self, wish: s.FetchAdditionFor) -> None:
        """Has a child's request answered."""
        for child in [each for each in self._serving if each == wish.child or each not in self._children.forks.pids]:
            self._serving.pop(child).cancel()
        self._serving[wish.child] = self._service.spawn(self._lend(wish))

    def forget(self) -> None:
        """Drops all answers, because a coordinator has gone."""
        self._relay.forget()

    async def _lend(self, wish: s.FetchAdditionFor) -> None:
        file = await self._relay.file_of(
            self._coordinators[wish.coordinator], FetchAddition(wish.plan, wish.wanted.name)
        )
        with os.fdopen(os.dup(file.fileno()), "rb") as lent:
            ready = AdditionReady(wish.wanted.serial, f"/proc/{os.getpid()}/fd/{lent.fileno()}")
            self._children.perform(s.ToChild(wish.child, ready))
            await asyncio.Event().wait()
