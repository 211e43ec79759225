"""Compares the hashes of a step's batch: between machines, with the step's first time, and with the latest commit.

Each batch loader hashes all that it has of a batch (see job/hashes.py). If "x" loads its rows on demand, and "rate" is
a plain array:

                   machine a   machine b   total
    "x", row 0        17                     59
    "x", row 64                   42
    "rate"             5           5          5

The leader grants a step only once the machines agree on every part that they share, and the totals are those that the
step had before. A commit records the totals of its step, and the chain of all the batches so far.

Nobody would vouch for row 64 if machine b had a stale copy of the data. So each machine also loads and hashes the rows
of the next, unless the leaf says that they are the same everywhere.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import msgspec

from meshcut.job.hashes import (
    IDENTITY,
    Chain,
    DataRecord,
    Parts,
    Subject,
    Totals,
    describe,
    find_change,
    hash_of_batch,
    totals_of,
)
from meshcut.places import HandOver, Place, Places, Record, record_of

ADVICE = (
    "A batch must depend on nothing but its step. Its files must stay the same on every machine, and so must "
    "the way in which its libraries round floats."
)
MISPLACED = (
    "batch({batch}) would repeat or skip examples. A stage of its Schedule keeps its batches, or calls a source too "
    "rarely for its place to be found. Make the present stage's function the job's `batch`, and resume with "
    "--allow-change data. Each source then goes on from the place that the run has recorded."
)
MOST_MACHINES_NAMED = 4


class BatchHashes(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one machine reports of a step's data."""

    own: Parts
    checked: Parts = {}
    """The rows that it has loaded only to check another machine's."""
    places: tuple[Place, ...] = ()
    """How far the sources that the batch has called have come."""
    is_given: bool = False
    """Whether the run's caller has given the batch. It then has no hashes, since nobody could make it again."""
    features: tuple[str, ...] | None = None
    """With a loader's first batch of a generation, the features of the processor that its NumPy uses."""

    @property
    def totals(self) -> Totals:
        """The sums of its own parts."""
        return totals_of(self.own)


class Dispute(NamedTuple):
    """Why a step may not run, and the agent that is to blame if that is known."""

    step: int
    reason: str
    agent: str | None = None


class BatchHistory:
    """The leader's memory of the data: the totals of each step since the latest commit, over all its generations.

    `places` are those that its command has found, which count where a new chain begins.
    """

    def __init__(self, places: Places = ()) -> None:
        self._first_places = record_of(places)
        self._totals: dict[int, Totals] = {}
        self._identity: Totals = {}
        self._chains: dict[int, tuple[Chain, Record]] = {}
        self._common_features: set[str] | None = None
        """Those that all machines had at the first batch of the chain, if this leader has seen that."""
        self.disabled_features = self._first_places.disabled_features
        """The `Record.disabled_features` for the next generation."""

    def begin_at(self, committed: DataRecord) -> None:
        """Goes on from the commit that a generation starts with, and takes the data's identity unless it is known."""
        self._identity = self._identity or committed.identity
        record, found = record_of(committed.places), self._first_places.hand_over
        if _without_epochs(found) == _without_epochs(record.hand_over):
            record = msgspec.structs.replace(record, hand_over=found)  # The command may have found other epochs.
        self._chains[committed.chain.last] = committed.chain, record
        self._disable(record_of(committed.places).disabled_features)

    def admit(self, step: int, by_agent: Mapping[str, BatchHashes], name_of: Callable[[str], str]) -> Dispute | None:
        """Compares every agent's hashes of a step, and remembers them unless it returns a dispute."""
        features = [set(each.features) for each in by_agent.values() if each.features is not None]
        common = self._common_features
        if common is None and len(features) == len(by_agent) > 0 and not self._identity:
            common = set.intersection(*features)
        if not (dispute := self._admit(step, by_agent, name_of)):
            self._common_features = common
        elif common is not None:
            uneven = set[str]().union(*features) - common - set(self.disabled_features)
            if uneven:
                self._disable(uneven)
                cause = f"NumPy may round differently with {' or '.join(sorted(uneven))}, which only some machines have"
                return Dispute(step, f"{dispute.reason.removesuffix(ADVICE)}{cause}. The run goes on without that.")
        return dispute

    def _disable(self, features: Iterable[str]) -> None:
        self.disabled_features = tuple(sorted({*self.disabled_features, *features}))

    def _admit(self, step: int, by_agent: Mapping[str, BatchHashes], name_of: Callable[[str], str]) -> Dispute | None:
        for agent, hashes in by_agent.items():
            if change := find_change(self._identity, hashes.totals, step):
                return Dispute(step, f"on {name_of(agent)}, {change}. {ADVICE}", agent)
        if found := find_disagreement(by_agent, name_of):
            return Dispute(step, f"{describe(found[0], step)} {found[1]}. {ADVICE}")
        totals = totals_of(
            {part: value for each in by_agent.values() for part, value in (each.own | each.checked).items()}
        )
        if change := find_change(self._totals.setdefault(step, totals), totals, step):
            return Dispute(step, f"on {_list([*map(name_of, by_agent)], 'or')}, {change}. {ADVICE}")
        self._identity = self._identity or {key: value for key, value in totals.items() if key[0] in IDENTITY}
        chain, places = self._chains.get(step - 1, (Chain(step, step - 1), self._first_places))
        reached = [place for hashes in by_agent.values() for place in hashes.places]
        if any(map(places.is_contradicted_by, {place for place in reached if place.is_unproven})):
            return Dispute(step, MISPLACED.format(batch=step - 1))
        is_given = any(hashes.is_given for hashes in by_agent.values())
        chain = chain.then_given() if is_given else chain.then(hash_of_batch(totals))
        self._chains[step] = chain, places.after(reached)
        return None

    def chain_at(self, step: int) -> Chain | None:
        """Returns the hash of all batches up to this step's, or None if this step's batch has no hash."""
        chain = self._chains[step][0] if step in self._chains else None
        return chain if chain and not (chain.is_empty or chain.was_given(step)) else None

    def to_commit(self, step: int) -> DataRecord | None:
        """Returns what a commit of this step records, or None if it has had no batch."""
        if step not in self._totals:
            return None
        chain, places = self._chains[step]
        places = msgspec.structs.replace(places, disabled_features=self.disabled_features)
        return DataRecord.of(chain, self._totals[step] or self._identity, places)

    def forget_until(self, committed: int) -> None:
        """Forgets the steps that will not be replayed."""
        self._totals = {step: totals for step, totals in self._totals.items() if step > committed}
        self._chains = {step: chain for step, chain in self._chains.items() if step >= committed}


def _without_epochs(hand_over: HandOver) -> HandOver:
    offsets = tuple(msgspec.structs.replace(each, epoch=0) for each in hand_over.offsets)
    return msgspec.structs.replace(hand_over, offsets=offsets)


def find_disagreement(by_agent: Mapping[str, BatchHashes], name_of: Callable[[str], str]) -> tuple[Subject, str] | None:
    """Returns the first subject of a batch on which machines differ, and the words that say which they are."""
    rows_by_agent = {agent: hashes.own | hashes.checked for agent, hashes in by_agent.items()}
    everyone: Parts = {}
    for part, value in (item for parts in rows_by_agent.values() for item in parts.items()):
        if everyone.setdefault(part, value) != value:
            held = {agent: parts[part] for agent, parts in rows_by_agent.items() if part in parts}
            sides = ([name_of(agent) for agent in held if held[agent] == side] for side in (everyone[part], value))
            one, other = sorted(map(_list, sides))
            return part[0], f"has other values on {one} than on {other}"
    return None


def _list(machines: list[str], conjunction: str = "and") -> str:
    named, others = sorted(machines)[:MOST_MACHINES_NAMED], len(machines) - MOST_MACHINES_NAMED
    return f" {conjunction} ".join([*named, f"{others} more"] if others > 0 else named)
