"""Compares the hashes of a step's batch: between machines, with the step's first time, and with the latest commit.

Each batch loader hashes all that it has of a batch (see input/hashing.py). The hash of a leaf is the sum of its rows'
hashes, so it does not depend on the mesh. If "x" loads its rows on demand, and "rate" is a plain array:

                   machine a   machine b   total
    "x", row 0        17                     59
    "x", row 64                   42
    "rate"             5           5          5

The leader grants a step only once the machines agree on every part that they share, and the totals are those that the
step had before. A commit records the totals of its step.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from meshcut.checkpoint import digest

Kind = str
"""What was hashed: "batch" or "eval_batch", or else "corpus", "first_batch" or "first_row". Those three identify the
data as a whole, and so are the same at every step.
"""
Subject = tuple[Kind, str]
"""A kind, and the words that name one thing of that kind, such as 'the leaf "x"'."""
BatchHashes = dict[tuple[Subject, int], int]
"""The hashes of the parts that one machine has of a step's data, by their subject and their first row."""
Totals = dict[Subject, int]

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
        totals[subject] = digest.combine([totals.get(subject, 0), value])
    return totals


def find_change(before: Totals, now: Totals, step: int) -> str | None:
    """Describes the first subject that both have and that differs, or returns None."""
    changed = (subject for subject, value in now.items() if before.get(subject, value) != value)
    return next((f"{_describe(subject, step)} has other values than it had before" for subject in changed), None)


class BatchHistory:
    """The leader's memory of the data: the totals of each step since the latest commit, over all its generations."""

    def __init__(self) -> None:
        self._totals: dict[int, Totals] = {}
        self._identity: Totals = {}

    def begin_at(self, committed: Totals) -> None:
        """Takes the identity of the data from the commit that a generation starts with, unless it is known."""
        self._identity = self._identity or _identity_in(committed)

    def admit(self, step: int, by_agent: Mapping[str, BatchHashes], name_of: Callable[[str], str]) -> Dispute | None:
        """Compares every agent's hashes of a step, and remembers them unless it returns a dispute."""
        for agent, hashes in by_agent.items():
            if change := find_change(self._identity, totals_of(hashes), step):
                return Dispute(step, f"on {name_of(agent)}, {change}. {ADVICE}", agent)
        everyone: BatchHashes = {}
        for part, value in (item for hashes in by_agent.values() for item in hashes.items()):
            if everyone.setdefault(part, value) != value:
                held = {agent: hashes[part] for agent, hashes in by_agent.items() if part in hashes}
                sides = ([name_of(agent) for agent in held if held[agent] == side] for side in (everyone[part], value))
                one, other = sorted(map(_list, sides))
                return Dispute(step, f"{_describe(part[0], step)} has other values on {one} than on {other}. {ADVICE}")
        totals = totals_of(everyone)
        if change := find_change(self._totals.setdefault(step, totals), totals, step):
            return Dispute(step, f"on {_list([*map(name_of, by_agent)], 'or')}, {change}. {ADVICE}")
        self._identity = self._identity or _identity_in(totals)
        return None

    def to_commit(self, step: int) -> Totals:
        """Returns what a commit of this step records. Evaluation is left out, because it does not shape the state."""
        return {subject: value for subject, value in self._totals.get(step, {}).items() if subject[0] != "eval_batch"}

    def forget_until(self, committed: int) -> None:
        """Forgets the steps that will not be replayed."""
        self._totals = {step: totals for step, totals in self._totals.items() if step > committed}


def _identity_in(totals: Totals) -> Totals:
    return {subject: value for subject, value in totals.items() if subject[0] not in ("batch", "eval_batch")}


def _describe(subject: Subject, step: int) -> str:
    kind, name = subject
    calls = {"batch": f"batch({step - 1})", "eval_batch": f"eval_batch({step})"}
    return name if kind == "corpus" else f"{name} of {calls.get(kind, 'batch(0)')}"


def _list(machines: list[str], conjunction: str = "and") -> str:
    named, others = sorted(machines)[:MOST_MACHINES_NAMED], len(machines) - MOST_MACHINES_NAMED
    return f" {conjunction} ".join([*named, f"{others} more"] if others > 0 else named)
