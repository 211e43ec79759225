"""Slots: copies of finished steps in a machine's memory, which outlive its workers and its leader.

Each worker fills two slots in turn, in a file that its agent owns. A step is *kept* once every rank has it in a slot
and the leader has reported it. With a kill in step 28, and step 20 as the latest commit:

    step    a worker's slots    the leader
    26      25  26              keeps 26, which frees the first slot
    27      27  26              keeps 27, which frees the second
    28      27  (torn)          begins a generation from 27, whose first act is to commit 27

That is a *rescue*. Its `resume` and its steps are reported only after that commit, so a run still resumes from nothing
but commits. If any rank lacks its slot, or the slot fails its hash, all ranks go on from the latest commit instead.

The simulator asserts these invariants (tests/simulation/oracle.py):

1. A slot of the kept step is never written. A file passes to another worker only once its first has exited, so a
   worker that wakes late spoils nothing of its successor's.
2. A rescue commits the bits of one step on every rank, with the batches and the NaNs that this step had.
3. Nothing is rescued after a fault that casts doubt on the state, or across a new command or a rollback.

coordinator/keeping.py has the leader's side, agent/slots.py the agent's, and worker/slots.py the file.
"""

import msgspec

from meshcut.commits import Save
from meshcut.commits.records import NanCounts
from meshcut.job.hashes import DataRecord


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
    """That record itself, while the machine runs no generation."""
