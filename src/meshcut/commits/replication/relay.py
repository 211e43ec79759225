"""Passes on reads of the shards that every worker wants, so that their holder is asked once for each group of machines.

A replicated leaf is saved once, and a small one by rank 0. So 4,096 workers that restore a commit would all dial one
machine, which takes 3 ms for each handshake, and most would give up on it. With relays no machine has over 64 callers:

    64 workers on 8 machines ---> one of those machines ---> the holder <--- 63 other relays

A relay needs no trust, since the reader verifies every byte. If it fails, the reader goes to the holders itself.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import msgspec

from meshcut import rpc
from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Machine
from meshcut.commits.shards.peers import (
    CHUNK_BYTES,
    Chunk,
    GetRelayed,
    GetSize,
    PeersPool,
    Refusal,
    RemoteCopy,
    Reply,
    Size,
)

KEEP_S = 10.0
"""Answers and connections are dropped this long after the first of a restore."""
MOST_KEPT_BYTES = 32 << 20
THREADS = 2


class Relay:
    """Asks each question once, and gives all who ask the same answer."""

    def __init__(self, secret: rpc.Secret) -> None:
        self._secret = secret
        self._threads = ThreadPoolExecutor(THREADS, "relay-shards")
        self._pool: PeersPool | None = None
        self._answers: dict[bytes, tuple[asyncio.Future[Reply], int]] = {}
        self._kept_bytes = 0

    async def answer(self, question: GetRelayed) -> Reply:
        """Returns the source's answer, or a refusal."""
        key, loop = msgspec.msgpack.encode(question), asyncio.get_running_loop()
        if (length := 0 if isinstance(question.request, GetSize) else question.request.length) > CHUNK_BYTES:
            return Refusal("is asked for in too long a range")
        if self._pool is None:
            self._pool = PeersPool(self._secret)
            loop.call_later(KEEP_S, self._forget)
        if key not in self._answers:
            self._answers[key] = loop.run_in_executor(self._threads, _ask, self._pool, question), length
            self._kept_bytes += length
            while self._kept_bytes > MOST_KEPT_BYTES:
                self._kept_bytes -= self._answers.pop(next(iter(self._answers)))[1]
        return await asyncio.shield(self._answers[key][0])

    def close(self) -> None:
        """Closes its connections, and drops the work that has not begun."""
        self._forget()
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _forget(self) -> None:
        if self._pool:
            self._pool.close()
        self._pool, self._answers, self._kept_bytes = None, {}, 0


def _ask(pool: PeersPool, question: GetRelayed) -> Reply:
    request, source = question.request, Machine(str(question.source), question.source, ())
    try:
        with pool.lend() as others:
            if isinstance(request, GetSize):
                return Size(RemoteCopy(others, source, request.save, request.rank, request.run).size())
            data = memoryview(bytearray(request.length))
            RemoteCopy(others, source, request.save, request.rank).read_into(request.offset, data)
            return Chunk(data)
    except (BadCopy, rpc.ChannelClosed) as fault:
        return Refusal(str(fault))
