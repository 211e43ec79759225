"""Supplies the batches of the data sets that a job evaluates on, in the way that training batches are supplied.

A generation numbers them from 1 on, through all its evaluations. A set may be far larger than memory, so they are made
only once the workers have come to an evaluation, and wait in a ring of their own (input/ring.py):

    workers                     agent                       loader                 leader
      | -- WantsSetBatches ----> | -- MakeSetBatches ------> |
      |                          | <-- SetBatchReady ------- |
      |                          | ------------- Status, with the hashes ---------> |
      | <------- Lease --------- | <------------ Grant ---------------------------- |

The leader grants a batch once all machines have it and agree on it. So no worker waits in a collective for another's
data, and a run that is stopping can have all of them give up an evaluation at the same batch. They then go back
to the state before its step, so that no step is committed without its evaluation.
"""

from collections.abc import Callable, Mapping

import msgspec

from meshcut.runtime.protocol.batch_hashes import ADVICE, BatchHashes, find_disagreement

MOST_DEATHS = 3
"""A batch that has killed this many loaders in a row counts as one that raised an error."""
LONGEST_ERROR = 1500


def place_in_sets(position: int, lengths: Mapping[str, int]) -> tuple[str, int]:
    """Returns the set and the batch at a position in the endless repetition of all the sets, given their lengths."""
    number = position % sum(lengths.values())
    for name, length in lengths.items():
        if number < length:
            return name, number
        number -= length
    raise AssertionError(position)


class SetGrant(msgspec.Struct, frozen=True, array_like=True):
    """The batches that workers may evaluate on."""

    last: int = 0
    is_final: bool = False
    """Whether they are to give up any evaluation that needs a later one."""


class SetOffer(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one machine tells the leader."""

    batches: dict[int, tuple[str, BatchHashes]] = {}
    """The description and the hashes of some that it has, and that have not been granted."""
    stuck_step: int | None = None
    """The step whose evaluation has long been waiting for a batch."""


class MachineSets:
    """One machine's batches in one generation."""

    def __init__(self, ranks: tuple[int, ...]) -> None:
        self.began_at = 0.0
        """When the first loader began the batch that is being made."""
        self.lengths: dict[str, int] = {}
        self.step = 0
        """The latest step that any worker has begun to evaluate."""
        self._used = dict.fromkeys(ranks, 0)
        self._wanted = self._requested = self._ready = self._depth = self._deaths = 0
        self._error: str | None = None
        self._ungranted: dict[int, tuple[str, BatchHashes]] = {}
        self._offered: dict[int, tuple[str, BatchHashes]] = {}
        self._is_final = self._is_compiling = False

    @property
    def is_making(self) -> bool:
        """Whether the loader has been asked for a batch that it has not delivered yet."""
        return (self._ready < self._requested or self._is_dry) and not (self._error or self._is_final)

    @property
    def is_awaited(self) -> bool:
        """Whether the workers need that batch next."""
        return self._is_dry and self.is_making

    @property
    def due_error(self) -> str | None:
        """Why the batch that the workers need next cannot be made."""
        return self._error if self._is_dry and not self._is_final else None

    @property
    def _is_dry(self) -> bool:
        return self._ready < self._wanted and self._ready == min(self._used.values())

    def want(self, now: float, rank: int, used: int, last: int, depth: int) -> bool:
        """Takes a worker's progress, and returns whether the agent has to act on it."""
        self.began_at = self.began_at if self.is_making else now
        self._used[rank], self._wanted, self._depth = used, max(last, self._wanted), depth
        return self._next_request is not None or self._error is not None

    @property
    def _next_request(self) -> tuple[int, int] | None:
        """The ring is refilled once half of it is used, which saves messages."""
        first, last = self._requested + 1, min((used := min(self._used.values())) + self._depth, self._wanted)
        is_due = first <= last and self._requested - used <= max(self._depth // 2, 2)
        return (first, last) if is_due and not (self._error or self._is_final) else None

    def request(self, now: float) -> tuple[int, int] | None:
        """Returns the first and the last batch that the loader is to be asked for, if any."""
        if numbers := self._next_request:
            self.began_at, self._requested = self.began_at if self.is_making else now, numbers[1]
        return numbers

    @property
    def may_offer(self) -> bool:
        """Whether all that it last offered has been granted. Until then it offers no more, which saves messages."""
        return self._offered.keys().isdisjoint(self._ungranted)

    def deliver(self, now: float, number: int, hashes: BatchHashes) -> None:
        """Notes that the next batch is in the ring."""
        self._ungranted[number] = self._title(number), hashes
        self._ready, self.began_at, self._deaths, self._is_compiling = number, now, 0, False

    def await_compiler(self, now: float) -> None:
        """Notes that the loader is not to blame for the time so far. A stop need not wait for the compiler either."""
        self.began_at, self._is_compiling = now, True

    def fail(self, error: str) -> None:
        """Notes that the next batch cannot be made."""
        self._error = f"cannot make {self._title(self._ready + 1)}: {error}"[:LONGEST_ERROR]

    def _title(self, number: int) -> str:
        name, within = place_in_sets(number - 1, self.lengths)
        return f'batch {within} of the evaluation "{name}"'

    def loader_died(self, reason: str) -> None:
        """Counts a death against the batch that is being made."""
        self._deaths += 1
        if self._deaths >= MOST_DEATHS:
            self.fail(reason)

    def loader_replaced(self) -> None:
        """Forgets the requests that the old loader had not fulfilled, so that the new one gets them."""
        self._requested = self._ready

    def set_grant(self, grant: SetGrant) -> None:
        """Forgets the hashes that the leader has compared."""
        self._is_final = grant.is_final
        self._ungranted = {number: each for number, each in self._ungranted.items() if number > grant.last}

    def offer(self, now: float, slow_s: float) -> SetOffer:
        """Returns its part of a Status."""
        if self.may_offer:
            self._offered = dict(self._ungranted)
        is_late = self._is_compiling or now - self.began_at >= slow_s
        return SetOffer(self._offered, self.step if self.is_awaited and is_late else None)


class MeshSets:
    """The leader's view of one generation's batches."""

    def __init__(self, machines: int) -> None:
        self.grant = SetGrant()
        self.dispute: str | None = None
        """Why the next batch may not be used."""
        self._machines = machines
        self._offered: dict[int, dict[str, tuple[str, BatchHashes]]] = {}
        self._stuck: dict[str, int | None] = {}
        self._late_since: dict[tuple[int, int], float] = {}

    def hear(self, agent: str, offer: SetOffer) -> bool:
        """Takes a machine's offer, and returns whether all now have the next batch."""
        self._stuck[agent] = offer.stuck_step
        for number, batch in offer.batches.items():
            if number > self.grant.last:
                self._offered.setdefault(number, {})[agent] = batch
        return self._has_next

    @property
    def _has_next(self) -> bool:
        is_open = not (self.dispute or self.grant.is_final)
        return is_open and len(self._offered.get(self.grant.last + 1, ())) == self._machines

    def extend(self, name_of: Callable[[str], str]) -> bool:
        """Grants the batches on which all machines agree, up to the first dispute. Returns whether there were any."""
        before = self.grant
        while self._has_next:
            offered = self._offered.pop(self.grant.last + 1)
            if found := find_disagreement({agent: hashes for agent, (_, hashes) in offered.items()}, name_of):
                ((_, leaf), difference), (title, _) = found, offered.popitem()[1]
                self.dispute = f'the leaf "{leaf}" of {title} {difference}. {ADVICE}'
            else:
                self.grant = SetGrant(self.grant.last + 1)
        return self.grant != before

    def give_up_if_stuck(self, step: int, now: float, patience_s: float) -> bool:
        """Makes the grant final if a batch of this step's evaluation has been late that long, and says so."""
        if step not in self._stuck.values() or self.grant.is_final:
            return False
        since = self._late_since.setdefault((step, self.grant.last), now)
        if is_due := now - since >= patience_s:
            self.grant = SetGrant(self.grant.last, is_final=True)
        return is_due
