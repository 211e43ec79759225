"""The leader's connections to the machines' copy services, which last from commit to commit."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from meshcut import rpc
from meshcut.commits.shards.peers import SILENCE_S, Reply, expect
from meshcut.rpc.turns import Turns


class Lines:
    """Lends a connection to one request at a time, so that a late answer is never taken for a fresh one."""

    def __init__(self, secret: rpc.Secret) -> None:
        self._secret = secret
        self._idle: defaultdict[rpc.Address, list[rpc.Channel]] = defaultdict(list)
        self._turns = Turns()

    def keep_only(self, addresses: Iterable[rpc.Address]) -> None:
        """Closes the idle connections to all other machines."""
        for address in self._idle.keys() - set(addresses):
            for channel in self._idle.pop(address):
                channel.close()

    async def ask(self, address: rpc.Address, request: object, kind: type, patience_s: float = SILENCE_S) -> Any:
        """Returns a machine's answer, which is of this kind. It raises BadCopy, ChannelClosed or TimeoutError."""
        await self._turns.wait()
        while self._idle[address]:
            with contextlib.suppress(rpc.ChannelClosed):  # Its agent may have restarted since the last request.
                return await self._ask_on(self._idle[address].pop(), address, request, kind, patience_s)
        channel = await rpc.connect(address, self._secret, Reply, SILENCE_S)
        return await self._ask_on(channel, address, request, kind, patience_s)

    async def _ask_on(
        self, channel: rpc.Channel, address: rpc.Address, request: object, kind: type, patience_s: float
    ) -> Any:
        with contextlib.ExitStack() as unless_answered:
            unless_answered.callback(channel.close)
            channel.send(request)
            async with asyncio.timeout(patience_s):
                answer = expect(await channel.receive(), kind)
            unless_answered.pop_all()
        self._idle[address].append(channel)
        return answer
