"""Copies a large shard between agents at the speed of their disks, on a connection of its own (see rpc/bulk.py).

Four threads form a pipeline, and none of it runs on an event loop:

    read the disk  ->  encrypt, send  ->  receive, decrypt, verify  ->  write the disk
"""

import contextlib
import contextvars
import socket
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from meshcut.commits.disk import Content, rotating_buffers
from meshcut.commits.failures import BadCopy
from meshcut.commits.shards.peers import GetStream, Peers, RemoteCopy
from meshcut.commits.shards.shard_file import SCRATCH_BYTES, ReadAhead, ShardFile, Source
from meshcut.rpc import Secret, bulk
from meshcut.rpc.pacer import Pacer
from meshcut.system import transfers

MIN_STREAM_BYTES = 1 << 23
"""A smaller shard is not worth another handshake and three threads."""
BATCH_BYTES = 4 * bulk.RECORD_BYTES
SEND_PATIENCE_S = 120.0
"""How long a sender waits for a receiver that does not read, perhaps because its disk has stalled."""

T = TypeVar("T")


def send(sock: socket.socket, request: GetStream, source: Source, pacer: Pacer) -> None:
    """Answers a request, and closes the connection. After any failure it only hangs up, and the receiver asks why."""

    def batches() -> Iterator[memoryview]:
        stop, buffers = request.offset + request.length, rotating_buffers(BATCH_BYTES)
        for start in range(request.offset, stop, BATCH_BYTES):
            source.read_into(start, batch := next(buffers)[: stop - start])
            yield batch

    with sock, contextlib.suppress(OSError, BadCopy), contextlib.closing(_one_ahead(batches())) as parts:
        sock.settimeout(SEND_PATIENCE_S)
        with pacer.paced(sock) as sender:
            bulk.send(sender, request.key, parts)


@contextlib.contextmanager
def verified_content(source: RemoteCopy, checksum: int) -> Iterator[Content]:
    """Opens another machine's shard for copying. That and the reading raise BadCopy or ChannelClosed."""
    ahead = ReadAhead(source, SCRATCH_BYTES)
    with contextlib.closing(_verified_parts(source, ahead, checksum)) as parts:
        yield Content(ahead.size(), parts)


def _verified_parts(source: RemoteCopy, ahead: ReadAhead, checksum: int) -> Generator[memoryview, None, None]:
    if ahead.size() < MIN_STREAM_BYTES:
        yield from ShardFile(ahead, checksum).content(MIN_STREAM_BYTES)
        return
    with contextlib.closing(_StreamedCopy(source, ahead.size())) as streamed:
        yield from _one_ahead(ShardFile(streamed, checksum).content(BATCH_BYTES))


class _StreamedCopy:
    """A `Source` that answers a large read, and the reads that continue it, from a stream of the rest of the file.

    Once a stream has ended early or fallen silent, it makes ordinary requests. Their answers say what is wrong, and
    come in parts so small that even a very slow disk does not seem silent.
    """

    def __init__(self, remote: RemoteCopy, size: int) -> None:
        self.place = remote.place
        self._remote = remote
        self._size = size
        self._stream: bulk.Receiver | None = None
        self._offset = 0
        self._has_failed = False

    def size(self) -> int:
        return self._size

    def read_into(self, offset: int, buffer: memoryview) -> None:
        if offset != self._offset:
            self.close()
        if not (self._stream or self._has_failed) and len(buffer) > BATCH_BYTES // 2:
            self._stream = self._remote.stream(offset, self._size - offset)
        self._offset = offset + len(buffer)
        if self._stream:
            try:
                for start in range(0, len(buffer), bulk.RECORD_BYTES):
                    self._stream.read_into(record := buffer[start : start + bulk.RECORD_BYTES])
                    transfers.advance(len(record))
                return
            except OSError:
                self._has_failed = True
                self.close()
        self._remote.read_into(offset, buffer)

    def close(self) -> None:
        if self._stream:
            self._stream.close()
            self._stream = None


class StreamedRanges:
    """A `Source` for an export, which reads in any order. Each large read is a stream on a new connection."""

    def __init__(self, remote: RemoteCopy, secret: Secret) -> None:
        self.place, self.size = remote.place, remote.size
        self._remote = remote
        self._secret = secret
        self._has_failed = False

    def read_into(self, offset: int, buffer: memoryview) -> None:
        if len(buffer) >= MIN_STREAM_BYTES and not self._has_failed:
            apart = self._remote._replace(peers=Peers(self._secret))  # The usual connection holds the export's pin.
            with contextlib.suppress(OSError), contextlib.closing(apart.stream(offset, len(buffer))) as stream:
                return stream.read_into(buffer)
            self._has_failed = True  # As in `_StreamedCopy`.
        self._remote.read_into(offset, buffer)


def _one_ahead(items: Iterator[T]) -> Generator[T, None, None]:
    """Yields the items, while another thread makes the next one."""
    context = contextvars.copy_context()

    def make_next() -> T | None:
        return context.run(lambda: next(items, None))

    with ThreadPoolExecutor(1, "shard-stream") as thread:
        coming = thread.submit(make_next)
        while (item := coming.result()) is not None:
            coming = thread.submit(make_next)
            yield item
