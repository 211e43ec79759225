"""Compares the hashes of a step's batch: between machines, with the step's first time, and with the latest commit.

Each batch loader hashes all that it has of a batch (see input/hashing.py). The hash of a leaf is the sum of its rows'
hashes, so it does not depend on the mesh. If "x" loads its rows on demand, and "rate" is a plain array:

                   machine a   machine b   total
    "x", row 0        17                     59
    "x", row 64                   42
    "rate"             5           5          5

The leader grants a step only once the machines agree on every part that they share, and the totals are those that the
step had before. A commit records the totals of its step, and one hash of all the batches so far.

Nobody would vouch for row 64 if machine b had a stale copy of the data. So each machine also loads and hashes the rows
of the next, until the leader has seen that all of them read the very same files (see input/data_files.py).
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import xxhash

from meshcut.checkpoint import digest

Kind = str
"""What was hashed: "batch" or "eval_batch", or else "corpus", "first_batch" or "first_row". Those three identify the
data as a whole, and so are the same at every step. A commit also has a "history", and the `FILES` and the `CODE`.
"""
OF_ANOTHER = "another's "
"""This comes before the kind of rows that a machine has loaded only to check another's. They are in no total."""
Subject = tuple[Kind, str]
"""A kind, and the words that name one thing of that kind, such as 'the leaf "x"'."""
BatchHashes = dict[tuple[Subject, int], int]
"""The hashes of the parts that one machine has of a step's data, by their subject and their first row."""
Totals = dict[Subject, int]

COPY: Subject = ("origin", "copy")
"""Which copy of the job's files a machine reads. Machines may differ in this, and it is in no total."""
FILES: Subject = ("origin", "files")
CODE: Subject = ("origin", "code")
"""The job's files, and its source, settings and environment. After a change a resume makes earlier batches again."""
SOURCE: Subject = ("origin", "source")
"""`CODE` without the environment. For a `meshcut.Job` it is the functions that `batch` can reach."""
SYNTAX: Subject = ("origin", "syntax")
"""`SOURCE` without comments and paths. If that has changed, a resume makes them again however slow that is."""
LATER_FILES: Subject = ("origin", "later files")
"""The files that the job reads once it has made its caches, which the next command may find in place of `FILES`."""
LATER_SYNTAX: Subject = ("origin", "later syntax")
"""The same for `SYNTAX`, since the job no longer imports the modules that only make its caches."""
IMPORT: Kind = "import"
"""A module of the user's that the job has imported and that `SYNTAX` may not cover, by its name.

Its text is hashed. Machines and replays may differ in these, so they are in no total. Commits gather them for a resume.
"""
MOST_IMPORTS = 1024
"""This keeps commits small even if every batch generates a module."""

ADVICE = (
    "A batch must depend on nothing but its step. Its files must stay the same on every machine, and so must "
    "the way in which its libraries round floats."
)
MOST_MACHINES_NAMED = 4


class Dispute(NamedTuple):
    """Why a step may not run, and the agent that is to blame if that is known."""

    step: int
    reason: str
    agent: str | None = None


def totals_of(hashes: BatchHashes) -> Totals:
    """Adds up the parts of each subject."""
    totals: Totals = {}
    for (subject, _), value in hashes.items():
        if subject != COPY and subject[0] != IMPORT and not subject[0].startswith(OF_ANOTHER):
            totals[subject] = digest.combine([totals.get(subject, 0), value])
    return totals


class History(NamedTuple):
    """One hash of the batches of all steps from `first` on. It begins anew when the data is allowed to change."""

    first: int
    hash: int = 0

    @staticmethod
    def in_commit(committed: Totals) -> "History | None":
        """Returns the history that a commit has recorded, if it has."""
        found = (History(int(name), value) for (kind, name), value in committed.items() if kind == "history")
        return next(found, None)

    @property
    def totals(self) -> Totals:
        """The form in which a commit records it."""
        return {("history", str(self.first)): self.hash}

    def then(self, totals: Totals) -> "History":
        """Returns the history with one more step."""
        batch = digest.combine(value for (kind, _), value in totals.items() if kind == "batch")
        return History(self.first, xxhash.xxh3_64_intdigest(b"%d %d" % (self.hash, batch)))


def find_change(before: Totals, now: Totals, step: int) -> str | None:
    """Describes the first subject that both have and that differs, or returns None."""
    changed = (subject for subject, value in now.items() if before.get(subject, value) != value)
    return next((f"{_describe(subject, step)} has other values than it had before" for subject in changed), None)


class BatchHistory:
    """The leader's memory of the data: the totals of each step since the latest commit, over all its generations."""

    def __init__(self) -> None:
        self._totals: dict[int, Totals] = {}
        self._identity: Totals = {}
        self._histories: dict[int, History] = {}
        self._imports: Totals = {}

    def begin_at(self, step: int, committed: Totals) -> None:
        """Goes on from the commit that a generation starts with, and takes the data's identity unless it is known."""
        self._identity = self._identity or _identity_in(committed)
        self._gather_imports(committed.items())
        if history := History.in_commit(committed):
            self._histories[step] = history

    def admit(self, step: int, by_agent: Mapping[str, BatchHashes], name_of: Callable[[str], str]) -> Dispute | None:
        """Compares every agent's hashes of a step, and remembers them unless it returns a dispute."""
        for agent, hashes in by_agent.items():
            if change := find_change(self._identity, totals_of(hashes), step):
                return Dispute(step, f"on {name_of(agent)}, {change}. {ADVICE}", agent)
        rows_by_agent = {agent: _comparable(hashes) for agent, hashes in by_agent.items()}
        everyone: BatchHashes = {}
        for part, value in (item for hashes in rows_by_agent.values() for item in hashes.items()):
            if everyone.setdefault(part, value) != value:
                held = {agent: hashes[part] for agent, hashes in rows_by_agent.items() if part in hashes}
                sides = ([name_of(agent) for agent in held if held[agent] == side] for side in (everyone[part], value))
                one, other = sorted(map(_list, sides))
                return Dispute(step, f"{_describe(part[0], step)} has other values on {one} than on {other}. {ADVICE}")
        totals = totals_of(everyone)
        if change := find_change(self._totals.setdefault(step, totals), totals, step):
            return Dispute(step, f"on {_list([*map(name_of, by_agent)], 'or')}, {change}. {ADVICE}")
        self._identity = self._identity or _identity_in(totals)
        self._histories[step] = self._histories.get(step - 1, History(step)).then(totals)
        self._gather_imports((part[0], value) for hashes in by_agent.values() for part, value in hashes.items())
        return None

    def _gather_imports(self, hashes: Iterable[tuple[Subject, int]]) -> None:
        """Keeps each module's first hash, so that one which is edited during the run still counts as edited."""
        for subject, value in hashes:
            if subject[0] == IMPORT and len(self._imports) < MOST_IMPORTS:
                self._imports.setdefault(subject, value)

    def to_commit(self, step: int) -> Totals:
        """Returns what a commit of this step records. Evaluation is left out, because it does not shape the state."""
        totals = {subject: value for subject, value in self._totals.get(step, {}).items() if subject[0] != "eval_batch"}
        return totals | self._histories[step].totals | self._imports if totals else {}

    def forget_until(self, committed: int) -> None:
        """Forgets the steps that will not be replayed."""
        self._totals = {step: totals for step, totals in self._totals.items() if step > committed}
        self._histories = {step: history for step, history in self._histories.items() if step >= committed}


def _comparable(hashes: BatchHashes) -> BatchHashes:
    """Returns the parts on which machines must agree, whoever is to train on them."""
    return {
        ((subject[0].removeprefix(OF_ANOTHER), subject[1]), first): value
        for (subject, first), value in hashes.items()
        if subject != COPY and subject[0] != IMPORT
    }


def _identity_in(totals: Totals) -> Totals:
    return {subject: value for subject, value in totals.items() if subject[0] in ("corpus", "first_batch", "first_row")}


def _describe(subject: Subject, step: int) -> str:
    kind, name = subject
    if kind == "history":
        return f"at least one of batch({int(name) - 1}) to batch({step - 1})"
    calls = {"batch": f"batch({step - 1})", "eval_batch": f"eval_batch({step})"}
    return name if kind == "corpus" else f"{name} of {calls.get(kind, 'batch(0)')}"


def _list(machines: list[str], conjunction: str = "and") -> str:
    named, others = sorted(machines)[:MOST_MACHINES_NAMED], len(machines) - MOST_MACHINES_NAMED
    return f" {conjunction} ".join([*named, f"{others} more"] if others > 0 else named)
