"""Reads a large shard from all the machines that hold it at once, so that no one link or slow machine limits it.

A read goes in rounds. In each, every holder sends one range, as long as it has lately managed in `ROUND_S`:

    holder     round 1    round 2    round 3    round 4
    partner    256 kB     1 MB       4 MB       16 MB
    slow       (opening)  256 kB     400 kB     400 kB

Only the first holder is waited for at the start. Another joins once it has answered, so a dead one costs nothing.
The bytes go straight into the caller's buffer, and the caller verifies them.
"""

import contextvars
import time
from collections.abc import Sequence
from concurrent.futures import Future, wait
from functools import partial

from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Checkpoint, Machine
from meshcut.commits.shards.peers import Peers, RemoteCopy
from meshcut.rpc import ChannelClosed, Secret
from meshcut.system.threads import in_background

LEAST_SHARD_BYTES = 1 << 23
"""A smaller shard is not worth more connections, and its worker may have no memory to spare for them."""
ROUND_S = 0.25
FIRST_RANGE_BYTES, LEAST_RANGE_BYTES = 1 << 18, 1 << 15
GROWTH = 4
"""A range is at most this many times as long as the holder's last, since a short one says little of its rate."""


def other_holders(checkpoint: Checkpoint, rank: int) -> list[Machine]:
    """Returns the machines that were given a rank's shard and are still here, but for the rank's own."""
    if not (checkpoint.written and checkpoint.current):
        return []
    own = checkpoint.current.machines[checkpoint.current.position_of(rank)]
    names = {machine.name for machine in checkpoint.written.holders(rank)} - {own.name}
    return [machine for machine in (*checkpoint.current.machines, *checkpoint.spares) if machine.name in names]


class _Holder:
    def __init__(self, copy: RemoteCopy) -> None:
        self.copy = copy
        self.range_bytes = FIRST_RANGE_BYTES

    def read_into(self, offset: int, buffer: memoryview) -> None:
        began_at = time.perf_counter()
        self.copy.read_into(offset, buffer)
        if len(buffer) >= LEAST_RANGE_BYTES:
            managed_bytes = int(len(buffer) * ROUND_S / (time.perf_counter() - began_at))
            self.range_bytes = max(min(managed_bytes, GROWTH * len(buffer)), LEAST_RANGE_BYTES)


class AllHolders:
    """A `Source` for the copies of one shard on several machines.

    If the first of them fails it raises BadCopy. The reader then tries the copies one by one, and only their faults
    count. So it does if the bytes fail their checksum.
    """

    def __init__(self, first: RemoteCopy, others: Sequence[Machine], secret: Secret) -> None:
        self.place = f"{first.place}, read together with {', '.join(machine.name for machine in others)},"
        self._first = _Holder(first)
        self._copies = [first._replace(peers=Peers(secret), machine=machine) for machine in others]
        self._others: dict[_Holder, Future[int]] = {}
        """Each has an answer to come on the size of its copy, and is taken out if it fails."""
        self._size: int | None = None

    def size(self) -> int:
        """Returns the length of the file."""
        if self._size is None:
            try:
                self._size = self._first.copy.size()
            except ChannelClosed as error:
                raise BadCopy(f"cannot be had: {error}") from None
            for copy in self._copies if self._size >= LEAST_SHARD_BYTES else ():
                self._others[_Holder(copy)] = in_background(copy.size, "open-holder")
        return self._size

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on."""
        try:
            while buffer:
                count = self._read_round(offset, buffer)
                offset, buffer = offset + count, buffer[count:]
        except ChannelClosed as error:
            raise BadCopy(f"cannot be had: {error}") from None

    def close(self) -> None:
        """Closes the connections to the other holders, each as soon as it is no longer being opened."""
        for holder, opening in self._others.items():
            opening.add_done_callback(partial(_close, holder.copy.peers))

    def _read_round(self, offset: int, buffer: memoryview) -> int:
        """Fills the front of the buffer, and returns how much of it."""
        answered = {holder: size for holder, size in self._others.items() if size.done() and not size.exception()}
        others = [holder for holder, size in answered.items() if size.result() == self._size]
        if len(buffer) < 2 * LEAST_RANGE_BYTES or not self._others:
            self._first.read_into(offset, buffer)
            return len(buffer)
        planned_bytes = sum(holder.range_bytes for holder in (self._first, *others))
        count, start = min(planned_bytes, len(buffer)), 0
        reads: list[tuple[_Holder, slice, Future[None]]] = []
        for holder in others:
            part = slice(start, start + holder.range_bytes * count // planned_bytes)
            read = partial(contextvars.copy_context().run, holder.read_into, offset + start, buffer[part])
            reads.append((holder, part, in_background(read, "read-holder")))
            start = part.stop
        try:
            self._first.read_into(offset + start, buffer[start:count])
        finally:
            wait([read for _, _, read in reads])  # Nothing may write to the buffer after this call.
        for holder, part, done in reads:
            try:
                done.result()
            except (BadCopy, ChannelClosed):
                del self._others[holder]
                holder.copy.peers.close()
                self._first.read_into(offset + part.start, buffer[part])
        return count


def _close(peers: Peers, _: object) -> None:
    peers.close()
