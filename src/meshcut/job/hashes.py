"""Defines the hashes of a job's data, and the record of them that each commit holds.

The hash of a leaf is the sum of its rows' hashes, so it does not depend on the mesh (see hashing.py).
The hash of a batch is the sum of its leaves'. A `Chain` folds those of all the batches so far into one.
"""

import bisect
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
import xxhash

from meshcut.data.cursor import Cursors
from meshcut.data.old_places import OldPlaces, record_of

Kind = Literal["batch", "eval_batch", "corpus", "first_batch", "first_row"]
"""What was hashed. The last three are the data's *identity*, which is the same at every step: the corpora of the job's
sources, the plain arrays of batch(0), and the first row of each of its lazy leaves.
"""
IDENTITY: tuple[Kind, ...] = ("corpus", "first_batch", "first_row")
Subject = tuple[Kind, str]
"""A kind, and the name of a leaf."""
CORPUS: Subject = ("corpus", "")
ALL_CORPORA: Subject = ("corpus", "with evaluations")
"""It adds the sources that a PyTorch job evaluates on. Commits of earlier releases have this as their `CORPUS`.

The sources of a job's feed are in neither, since the cursor has a fingerprint of each.
"""
OTHER_LEAVES = "*"
"""The name under which the last leaves of a batch share one hash, if it has many."""
Parts = dict[tuple[Subject, int], int]
"""The hashes of ranges of rows, by their subject and their first row."""
Totals = dict[Subject, int]

MOST_MARKS = 32
MOST_GIVEN_RANGES = 4096


def add(hashes: Iterable[int]) -> int:
    """Adds hashes, in any order or grouping."""
    return sum(hashes) % 2**64


def totals_of(parts: Parts) -> Totals:
    """Adds up the parts of each subject."""
    totals: Totals = {}
    for (subject, _), value in parts.items():
        totals[subject] = add([totals.get(subject, 0), value])
    return totals


def leaves_in(totals: Totals, kind: Kind) -> dict[str, int]:
    """Returns the hashes of one kind, by leaf."""
    return {name: value for (its_kind, name), value in totals.items() if its_kind == kind}


def hash_of_batch(totals: Totals) -> int:
    """Returns one hash of a step's training batch."""
    return add(leaves_in(totals, "batch").values())


def link(chained: int, batch: int) -> int:
    """Returns a chain's hash after one more batch. It is 0 before the first. Stored runs depend on this function."""
    return xxhash.xxh3_64_intdigest(b"%d %d" % (chained, batch))


class Chain(msgspec.Struct, frozen=True, omit_defaults=True):
    """One hash of the batches of the steps `first` to `last`. A new one begins where the data is allowed to change."""

    first: int
    last: int
    hash: int = 0
    marks: dict[int, int] = {}
    """What the hash was after the first step, and after some evenly spaced ones. They tell where a difference lies."""
    follows_given: bool = False
    """Whether a caller gave the batch of the step before `first`. No step up to that can be checked or replayed."""
    given: tuple[tuple[int, int], ...] = ()
    """The first and the last of each range of later steps whose batches a caller gave. Their hashes count as 0."""

    def last_given(self, until: int) -> int:
        """Returns the last step up to this one whose batch a caller gave, or the one before the chain, or else 0."""
        steps = (min(last, until) for first, last in self.given if first <= until)
        return max(steps, default=self.first - 1 if self.follows_given else 0)

    def was_given(self, step: int) -> bool:
        """Returns whether a caller gave the batch of one of its steps."""
        after = bisect.bisect_left(self.given, (step + 1, 0))
        return after > 0 and step <= self.given[after - 1][1]

    def then_given(self) -> "Chain":
        """Returns the chain after a step whose batch was given. If it has nothing to check, it begins again."""
        step, given = self.last + 1, self.given
        given = (*given[:-1], (given[-1][0], step)) if self.was_given(self.last) else (*given, (step, step))
        if self.is_empty or len(given) > MOST_GIVEN_RANGES:
            return Chain(step + 1, step, follows_given=True)
        return msgspec.structs.replace(self.then(0), given=given)

    @property
    def is_empty(self) -> bool:
        """Whether it has no batch yet."""
        return self.last < self.first

    def then(self, batch: int) -> "Chain":
        """Returns the chain with one more batch."""
        step, chained = self.last + 1, link(self.hash, batch)
        spacing = 1 << ((step - self.first) // MOST_MARKS).bit_length()
        marks = (self.marks | {step: chained}).items()
        kept = {at: value for at, value in marks if at == self.first or (at - self.first + 1) % spacing == 0}
        return Chain(self.first, step, chained, kept, self.follows_given, self.given)

    def hash_after(self, step: int) -> int | None:
        """Returns what the hash was after a step, if that is recorded."""
        return self.hash if step == self.last else self.marks.get(step)


class DataRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a commit records of the data that its state was trained on. Evaluation does not shape the state."""

    chain: Chain
    last_batch: dict[str, int]
    """The hash of each leaf of the committed step's batch."""
    corpus: int | None = None
    first_batch: dict[str, int] = {}
    first_row: dict[str, int] = {}
    packed_cursors: bytes = b""
    places: OldPlaces = ()
    disabled: tuple[str, ...] = ()
    steps: dict[str, str] = {}
    """What the step was for each of the other shapes that it has had (runtime/launch/shape_records.py)."""

    @staticmethod
    def of(chain: Chain, totals: Totals, cursors: Cursors, disabled: tuple[str, ...] = ()) -> "DataRecord":
        """Returns the record of a chain whose last step had these totals."""
        first = leaves_in(totals, "first_batch"), leaves_in(totals, "first_row")
        return DataRecord(chain, leaves_in(totals, "batch"), totals.get(CORPUS), *first, cursors.packed(), (), disabled)

    @property
    def cursors(self) -> Cursors | None:
        """Where the run stands in its data. A commit of an earlier format has only its `places`."""
        return Cursors.unpacked(self.packed_cursors) if self.packed_cursors else None

    @property
    def disabled_features(self) -> tuple[str, ...]:
        """Those of the processor that NumPy may not use for a batch, since machines have rounded differently."""
        return self.disabled or record_of(self.places).disabled_features

    @property
    def identity(self) -> Totals:
        """The hashes that every step repeats."""
        corpus = {} if self.corpus is None else {CORPUS: self.corpus}
        return corpus | _subjects("first_batch", self.first_batch) | _subjects("first_row", self.first_row)

    def find_change_in_last(self, totals: Totals) -> str | None:
        """Describes how the batch with these totals differs from the committed step's, if it does."""
        if hash_of_batch(totals) == add(self.last_batch.values()):
            return None
        by_leaf = find_change(_subjects("batch", self.last_batch), totals, self.chain.last)
        return by_leaf or f"batch({self.chain.last - 1}) has other leaves than it had before"


def find_change(before: Totals, now: Totals, step: int) -> str | None:
    """Describes the first subject that both have and that differs, or returns None."""
    if CORPUS in before and before[CORPUS] == now.get(ALL_CORPORA):
        now = now | {CORPUS: before[CORPUS]}
    changed = (subject for subject, value in now.items() if before.get(subject, value) != value)
    return next((f"{describe(subject, step)} has other values than it had before" for subject in changed), None)


def describe(subject: Subject, step: int) -> str:
    """Names a subject of a step's data for the user."""
    if subject == CORPUS:
        return "the corpus"
    if subject == ALL_CORPORA:
        return "the data of an evaluation"
    kind, name = subject
    call = {"batch": f"batch({step - 1})", "eval_batch": f"eval_batch({step})"}.get(kind, "batch(0)")
    return f"one of the last leaves of {call}" if name == OTHER_LEAVES else f'the leaf "{name}" of {call}'


def _subjects(kind: Kind, leaves: Mapping[str, int]) -> Totals:
    return {(kind, name): value for name, value in leaves.items()}
