"""Counts the copies of a save again just before its commit, since a disk may have been lost after they were synced.

Only a positive answer counts: the machine has just found the shard's header and length, in a failure domain and a
directory that hold no other copy that was counted. Silence is not a copy.
"""

import queue
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from meshcut.checkpoint.records import Machine, Placement
from meshcut.checkpoint.replication.peers import Peers, ShowCopies, Shown
from meshcut.checkpoint.shards.shard_file import NO_FILE
from meshcut.rpc import Secret

CHECK_WANTED_EVERY_S = 0.05

Answer = tuple[Machine, Shown | str]
"""A machine with the copies that it has shown, or with the reason why it has not."""


class Shortfall(NamedTuple):
    """Why a save cannot be committed, with a rank of the machine that is to blame."""

    rank: int
    reason: str
    is_certain: bool
    """Whether every machine has answered. Otherwise the copies may yet be shown."""


def ask_all(
    secret: Secret, placement: Placement, request: ShowCopies, is_wanted: Callable[[], bool]
) -> Iterator[Answer]:
    """Asks all machines at once, and yields their answers as they come, for as long as `is_wanted()`."""
    answers: queue.SimpleQueue[Answer] = queue.SimpleQueue()

    def ask(machine: Machine) -> None:
        others = Peers(secret)
        answers.put((machine, others.show(machine, request)))
        others.close()

    for machine in placement.machines:
        threading.Thread(target=ask, args=[machine], daemon=True).start()
    awaited = len(placement.machines)
    while awaited and is_wanted():
        try:
            yield answers.get(timeout=CHECK_WANTED_EVERY_S)
        except queue.Empty:
            continue
        awaited -= 1


def recount(placement: Placement, request: ShowCopies, answers: Iterable[Answer]) -> Shortfall | None:
    """Returns None as soon as the answers show every shard in enough domains, and otherwise what is lacking."""
    lacking: dict[int, list[tuple[Machine, str]]] = {
        rank: [] for rank, checksum in enumerate(request.checksums) if checksum != NO_FILE
    }
    heard: dict[str, Shown | str] = {}
    for machine, answer in answers:
        heard[machine.name] = answer
        if isinstance(answer, Shown) and machine.domain:
            for rank in answer.ranks & lacking.keys():
                if all(other.domain != machine.domain and at != answer.directory for other, at in lacking[rank]):
                    lacking[rank].append((machine, answer.directory))
                if len(lacking[rank]) == placement.copies:
                    del lacking[rank]
        if not lacking:
            break
    if not lacking:
        return None
    rank = min(lacking)
    shard = f"shard {rank} of step {request.save.step}"
    for machine in placement.ring(rank):  # Any machine may have taken a copy in another's stead.
        if isinstance(why := heard.get(machine.name, f"{machine.name} has not answered"), str):
            return Shortfall(min(machine.ranks), f"too few copies of {shard} have been shown: {why}", False)
    counted = {"", *(machine.domain for machine, _ in lacking[rank])}
    machine = next((one for one in placement.ring(rank) if one.domain not in counted), placement.ring(rank)[0])
    is_there = isinstance(shown := heard[machine.name], Shown) and rank in shown.ranks
    what = "is in a directory that another machine shares with" if is_there else "has vanished from the disk of"
    return Shortfall(rank, f"{shard} {what} {machine.name}", True)
