"""Slots: copies of finished steps in a machine's memory, which outlive its workers and its leader.

Each worker fills two slots in turn, in a file that its agent owns. A step is *kept* once every rank has it in a slot
and the leader has reported it. With a kill in step 28, and step 20 as the latest commit:

    step    a worker's slots    the leader
    26      25  26              keeps 26, which frees the first slot
    27      27  26              keeps 27, which frees the second
    28      27  (torn)          begins a generation from 27, whose first act is to commit 27

That is a *rescue*. Its `resume` and its steps are reported only after that commit, so a run still resumes from nothing
but commits. If any rank lacks its slot, or the slot fails its hash, all ranks go on from the latest commit instead.

Where that is cheap, each machine also has a *partner*, which fetches a copy of its slots for each kept step. Until all
have, the kept step before stays in its slots as the *older* one. A machine that takes over from a lost one fetches the
partner's copy, and the rescue begins from the newer of the two steps that is whole.

The simulator asserts these invariants (tests/simulation/oracle.py):

1. A slot or a copy of the kept step, or of the older one, is never written, but on a machine that has room for only
   one. A file passes to another worker only once its first has exited, so a worker that wakes late spoils nothing of
   its successor's.
2. A rescue commits the bits of one step on every rank, with the batches and the NaNs that this step had.
3. Nothing is rescued after a fault that casts doubt on the state, or across a new command or a rollback. A doubt is
   lost only with every machine and every coordinator that has heard of it.

The leader's side is in coordinator/keeping.py and partners.py, the agent's in agent/slots.py and guard.py, and the file
in worker/slots.py.
"""

from collections.abc import Iterable

import msgspec

from meshcut.commits import Save
from meshcut.commits.records import NanCounts
from meshcut.job.hashes import DataRecord
from meshcut.rpc import Address

SLOTS = 2


class Kept(msgspec.Struct, frozen=True):
    """A kept step, with all that its commit needs besides the shards. Agents hold this for the next leader."""

    save: Save
    """The step, and the generation that has run it."""
    program: str
    nans: NanCounts
    data: DataRecord | None
    step_s: float
    """How long the steps took then."""


class Slot(msgspec.Struct, frozen=True):
    """Where one rank's state is, and what it must hash to."""

    file: str
    index: int
    hash: int


class SlotCopy(msgspec.Struct, frozen=True, array_like=True):
    """Names one machine's slots of one step. The ranks are in ascending order."""

    save: Save
    ranks: tuple[int, ...]

    @staticmethod
    def of(save: Save, ranks: Iterable[int]) -> "SlotCopy":
        """Takes the ranks in any order."""
        return SlotCopy(save, tuple(sorted(ranks)))


class FetchCopy(msgspec.Struct, frozen=True, array_like=True):
    """The leader's order to fetch a copy from the agent at this address."""

    copy: SlotCopy
    address: Address


class SlotOffer(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a machine tells the leader of its slots."""

    fill_s: float | None = None
    """What filling one adds to a step, or None if it has no room for any."""
    ranks: tuple[int, ...] = ()
    steps: tuple[Save, ...] = ()
    """The steps that all those ranks have in slots."""
    known: Save | None = None
    """The step of the `Kept` that it has, which the leader need not send again."""
    kept: Kept | None = None
    older: Kept | None = None
    """That record itself and the older step's, while the machine runs no generation."""
    copy_s: float | None = None
    """About what one copy in each direction adds to a step, or None if it has no room for copies."""
    address: Address | None = None
    """Where it serves its slots and its copies, once it has had a partner."""
    copies: tuple[SlotCopy, ...] = ()

    def holds(self, copy: SlotCopy) -> bool:
        """Returns whether the machine could begin a rescue with these ranks."""
        return copy in self.copies or (copy.save in self.steps and SlotCopy.of(copy.save, self.ranks) == copy)
