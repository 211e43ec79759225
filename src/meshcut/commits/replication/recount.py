"""Counts the copies of a save again just before its commit, since a disk may have been lost after they were synced.

Only a positive answer counts: the machine has just found the shard's header and length, in a failure domain and a
directory that hold no other copy that was counted. Silence is not a copy.
"""

import asyncio
import queue
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, cast

import msgspec

from meshcut import rpc
from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Commit, Machine, Placement
from meshcut.commits.replication.lines import Lines
from meshcut.commits.shards.peers import ShowCopies, Shown

CHECK_WANTED_EVERY_S = 0.05

Answer = tuple[Machine, Shown | str]
"""A machine with the copies that it has shown, or with the reason why it has not."""


class Shortfall(NamedTuple):
    """Why a save cannot be committed, with a rank of the machine that is to blame."""

    rank: int
    reason: str
    is_certain: bool
    """Whether every machine has answered. Otherwise the copies may yet be shown."""


class Loss(Shortfall):
    """A shortfall in which some shard has no copy left."""


class Census:
    """Asks all machines for their copies, on the event loop on which it is made. `ask_all` is for another thread."""

    def __init__(self, lines: Lines) -> None:
        self._lines = lines
        self._loop = asyncio.get_running_loop()
        self._asking: set[asyncio.Task[None]] = set()

    def ask_all(self, placement: Placement, request: ShowCopies, is_wanted: Callable[[], bool]) -> Iterator[Answer]:
        """Asks all machines at once, and yields their answers as they come, for as long as `is_wanted()`."""
        answers: queue.Queue[Answer] = queue.Queue()
        question = msgspec.Raw(msgspec.msgpack.encode(request))
        asyncio.run_coroutine_threadsafe(self._begin(placement, question, answers), self._loop)
        awaited = len(placement.machines)
        while awaited and is_wanted():
            try:
                yield answers.get(timeout=CHECK_WANTED_EVERY_S)
            except queue.Empty:
                continue
            awaited -= 1

    async def _begin(self, placement: Placement, question: msgspec.Raw, answers: queue.Queue[Answer]) -> None:
        async def ask(machine: Machine) -> None:
            answers.put((machine, await self._ask(machine, question)))

        for machine in placement.machines:
            self._asking.add(task := asyncio.create_task(ask(machine)))
            task.add_done_callback(self._asking.discard)

    async def _ask(self, machine: Machine, question: msgspec.Raw) -> Shown | str:
        """Returns the copies that a machine shows, or why it has given no answer."""
        try:
            return cast(Shown, await self._lines.ask(machine.address, question, Shown))
        except BadCopy as fault:
            return f"the copy on {machine.name} {fault}"
        except (rpc.ChannelClosed, TimeoutError) as error:
            return f"{machine.name} does not answer ({str(error) or 'timed out'})"


def recount(placement: Placement, commit: Commit, answers: Iterable[Answer]) -> Shortfall | None:
    """Returns None as soon as the answers show every shard in enough domains, and otherwise what is lacking."""
    shards = commit.shards
    lacking: dict[int, list[tuple[Machine, str]]] = {rank: [] for rank in shards}
    heard: dict[str, Shown | str] = {}
    for machine, answer in answers:
        heard[machine.name] = answer
        if isinstance(answer, Shown) and machine.domain:
            for rank in [rank for rank, shown in answer.checksums.items() if rank in lacking and shown == shards[rank]]:
                if all(other.domain != machine.domain and at != answer.directory for other, at in lacking[rank]):
                    lacking[rank].append((machine, answer.directory))
                if len(lacking[rank]) == placement.copies:
                    del lacking[rank]
        if not lacking:
            break
    if not lacking:
        return None
    rank = min(lacking)
    shard = f"shard {rank} of step {commit.step}"
    for machine in placement.ring(rank):  # Any machine may have taken a copy in another's stead.
        if isinstance(why := heard.get(machine.name, f"{machine.name} has not answered"), str):
            return Shortfall(min(machine.ranks), f"too few copies of {shard} have been shown: {why}", False)
    counted = {"", *(machine.domain for machine, _ in lacking[rank])}
    machine = next((one for one in placement.ring(rank) if one.domain not in counted), placement.ring(rank)[0])
    is_there = isinstance(shown := heard[machine.name], Shown) and shown.checksums.get(rank) == shards[rank]
    what = "is in a directory that another machine shares with" if is_there else "has vanished from the disk of"
    return (Shortfall if all(lacking.values()) else Loss)(rank, f"{shard} {what} {machine.name}", True)
