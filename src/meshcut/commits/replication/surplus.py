"""Gives up a machine's surplus copies, which are those that the placement puts on others, to make room for saves.

They are left by a hand-over, by other ranks that the machine had before, or by a partner that was full for a while.
One is deleted only after each of its placed holders has just verified and synced a copy, in a directory of its own.

Machines that follow different placements could each count on the other. So a machine that vouches for a copy, to
another or to its own healing, withdraws any deletion of it that has begun. Whichever machine begins last then has
holders that vouched after they began, and that therefore keep their copies.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator

from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Machine, Placement, Save
from meshcut.commits.shards.peers import Peers, Pull, ShowCopies, Shown, expect
from meshcut.rpc import ChannelClosed

Shard = tuple[Save, int]


class Deletions:
    """The copies that one machine has begun to give up."""

    def __init__(self, lock: contextlib.AbstractContextManager[object] | None = None) -> None:
        self._begun: dict[Shard, object] = {}
        self._lock = lock or threading.Lock()

    def withdraw(self, shard: Shard) -> None:
        """Keeps a copy, if it is still there. Call it before looking at one in order to vouch for it."""
        with self._lock:
            self._begun.pop(shard, None)

    def carry_out(self, shard: Shard, is_safe: Callable[[], bool], delete: Callable[[], bool]) -> bool:
        """Deletes a copy if others vouch for theirs, unless this machine has done so meanwhile."""
        self._begun[shard] = attempt = object()
        is_vouched_for = is_safe()
        with self._lock:
            if self._begun.get(shard) is not attempt:
                return False
            del self._begun[shard]
            return is_vouched_for and delete()


def is_held_as_placed(others: Peers, pull: Pull, placement: Placement, own_directory: str) -> bool:
    """Has a shard's holders make sure of their copies, and returns whether it then has all that it needs."""
    holders = placement.holders(pull.rank)
    directories = {own_directory, *_directories(others, holders, ShowCopies(pull.save, pull.run))}
    return len(directories) > placement.copies and not any(others.pull(machine, pull) for machine in holders)


def _directories(others: Peers, machines: list[Machine], request: ShowCopies) -> Iterator[str]:
    for machine in machines:
        with contextlib.suppress(BadCopy, ChannelClosed), others.talk(machine) as channel:
            channel.send(request)
            yield expect(channel.receive(), Shown).directory
