"""Compares the hashes of a step's batch: between machines, with the step's first time, and with the latest commit.

Each batch loader hashes all that it has of a batch (see job/hashes.py). If "x" loads its rows on demand, and "rate" is
a plain array:

                   machine a   machine b   total
    "x", row 0        17                     59
    "x", row 64                   42
    "rate"             5           5          5

The leader grants a step only once the machines agree on every part that they share, and the totals are those that the
step had before. A commit records the totals of its step, the chain of all the batches so far, and the cursor.

Nobody would vouch for row 64 if machine b had a stale copy of the data. So each machine also loads and hashes the rows
of the next, unless the leaf says that they are the same everywhere.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import msgspec

from meshcut.data.cursor import Cursor, Cursors, Reached, find_misread
from meshcut.job.hashes import (
    IDENTITY,
    OTHER_LEAVES,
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

ADVICE = (
    "A batch must depend on nothing but its step. Its files must stay the same on every machine, and so must "
    "the way in which its libraries round floats."
)
MOST_MACHINES_NAMED = 4
MOST_SHAPES_RECORDED = 256


class BatchHashes(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one machine reports of a step's data."""

    own: Parts
    checked: Parts = {}
    """The rows that it has loaded only to check another machine's."""
    reached: Reached = Reached()
    """The places that its rows have come to."""
    is_given: bool = False
    """Whether the run's caller has given the batch. It then has no hashes, since nobody could make it again."""
    features: tuple[str, ...] | None = None
    """With a loader's first batch of a generation, the features of the processor that its NumPy uses."""
    functions: int = 0
    """A hash of the additions that are to take the step's batches, or 0 if the bundle's own functions do."""
    steps: dict[str, str] = {}
    """What the step adds to `DataRecord.steps`."""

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

    `cursors` and `steps` are its command's. They count where a new chain begins, and at the command's commit.
    """

    def __init__(
        self, cursors: Cursors | None = None, disabled_features: tuple[str, ...] = (), steps: Mapping[str, str] = {}
    ) -> None:
        self._commands_steps = dict(steps)
        self._steps: dict[int, dict[str, str]] = {}
        self._commands = cursors or Cursors()
        self._totals: dict[int, Totals] = {}
        self._identity: Totals = {}
        self._chains: dict[int, tuple[Chain, Cursors]] = {}
        self._common_features: set[str] | None = None
        """Those that all machines had at the first batch of the chain, if this leader has seen that."""
        self.disabled_features = disabled_features
        """The `DataRecord.disabled_features` for the next generation."""

    def begin_at(self, committed: DataRecord) -> None:
        """Goes on from the commit that a generation starts with, and takes the data's identity unless it is known."""
        self._identity = self._identity or committed.identity
        cursors = committed.cursors or self._commands
        if cursors.step == self._commands.step:
            is_same_chain = cursors.first.since == self._commands.first.since  # The command may have renamed sources.
            cursors = self._commands if is_same_chain else msgspec.structs.replace(cursors, now=self._commands.now)
        self._chains[committed.chain.last] = committed.chain, cursors
        self._steps[committed.chain.last] = (
            committed.steps if cursors.step > self._commands.step else self._commands_steps
        )
        self._disable(committed.disabled_features)

    def cursor_after(self, step: int) -> Cursor:
        """Returns the cursor from which loaders make the batches after a step."""
        return (self._chains[step][1] if step in self._chains else self._commands).now

    @property
    def is_unproven(self) -> bool:
        """Whether the latest batch has come from a skip that has yet to be proved."""
        return bool(self._chains) and self._chains[max(self._chains)][1].is_unproven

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
        if misread := find_misread({agent: hashes.reached for agent, hashes in by_agent.items()}):
            one, other = sorted(map(name_of, misread[1:]))
            return Dispute(step, f'the source "{misread[0]}" has other records on {one} than on {other}. {ADVICE}')
        totals = totals_of(
            {part: value for each in by_agent.values() for part, value in (each.own | each.checked).items()}
        )
        if change := find_change(self._totals.setdefault(step, totals), totals, step):
            return Dispute(step, f"on {_list([*map(name_of, by_agent)], 'or')}, {change}. {ADVICE}")
        self._identity = self._identity or {key: value for key, value in totals.items() if key[0] in IDENTITY}
        chain, cursors = self._chains.get(step - 1, (Chain(step, step - 1), self._commands))
        if any(hashes.is_given for hashes in by_agent.values()):
            chain, cursors = chain.then_given(), cursors.after_given(step)
        else:
            reports = (hashes.reached for hashes in by_agent.values())
            chain, cursors = chain.then(hash_of_batch(totals)), cursors.after(step, reports)
        self._chains[step] = chain, Cursors.beginning(step, cursors.now) if chain.is_empty else cursors
        steps, new = self._steps.get(step - 1, self._commands_steps), next(iter(by_agent.values())).steps
        is_added = not new.items() <= steps.items() and len(steps.keys() | new.keys()) <= MOST_SHAPES_RECORDED
        self._steps[step] = steps | new if is_added else steps
        return None

    def chain_at(self, step: int) -> Chain | None:
        """Returns the hash of all batches up to this step's, or None if this step's batch has no hash."""
        chain = self._chains[step][0] if step in self._chains else None
        return chain if chain and not (chain.is_empty or chain.was_given(step)) else None

    def to_commit(self, step: int) -> DataRecord | None:
        """Returns what a commit of this step records, or None if it has had no batch."""
        if step not in self._totals:
            return None
        chain, cursors = self._chains[step]
        record = DataRecord.of(chain, self._totals[step] or self._identity, cursors, self.disabled_features)
        return msgspec.structs.replace(record, steps=self._steps.get(step, {}))

    def forget_until(self, committed: int) -> None:
        """Forgets the steps that will not be replayed."""
        self._totals = {step: totals for step, totals in self._totals.items() if step > committed}
        self._chains = {step: chain for step, chain in self._chains.items() if step >= committed}
        self._steps = {step: steps for step, steps in self._steps.items() if step >= committed}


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
    machines = {hashes.functions: name_of(agent) for agent, hashes in by_agent.items()}
    if len(machines) > 1:
        one, other, *_ = sorted(machines.values())
        return ("batch", OTHER_LEAVES), f"has other shapes on {one} than on {other}"
    return None


def _list(machines: list[str], conjunction: str = "and") -> str:
    named, others = sorted(machines)[:MOST_MACHINES_NAMED], len(machines) - MOST_MACHINES_NAMED
    return f" {conjunction} ".join([*named, f"{others} more"] if others > 0 else named)
