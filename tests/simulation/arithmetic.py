"""The simulated job and its collectives. Each rank holds one number, and every step mixes it with all the others.

So a step that is skipped, repeated or mixed with another changes every later state.
"""

import functools
from dataclasses import dataclass, field

import numpy as np

from meshcut import commits
from meshcut.commits.shards import reuse, shard_file
from meshcut.sharding import Mesh
from tests.commits.support import leaf

SLOW_WORDS = reuse.MIN_BYTES // 4


def initial(rank: int) -> int:
    """Returns a rank's state at step 0."""
    return rank + 1


def advance(own: int, total: int) -> int:
    """Returns a rank's next state, given its own and the sum of all ranks' states."""
    return (own * 1664525 + total * 22695477 + 1013904223) % 2**32


@functools.cache
def schema(ranks: int, periods: tuple[int, ...] = ()) -> commits.Schema:
    """Returns the schema with which the state is saved."""
    mesh = Mesh.of({"data": ranks})
    slow = (leaf(mesh, f"slow{index}", (ranks, SLOW_WORDS), "uint32", "data") for index in range(len(periods)))
    return commits.Schema.of(mesh, [leaf(mesh, "state", (ranks,), "uint32", "data"), *slow])


def slow_blocks(periods: tuple[int, ...], rank: int, step: int) -> list[np.ndarray]:
    """Returns a rank's blocks of the leaves that seldom change. Ranks change at different steps, and change back."""
    return [np.full((1, SLOW_WORDS), (step + rank) // period % 2 + 2 * rank, np.uint32) for period in periods]


@functools.cache
def _states(ranks: int) -> list[list[int]]:
    return [[initial(rank) for rank in range(ranks)]]


def undisturbed(ranks: int, step: int) -> list[int]:
    """Returns every rank's state after this step, in a run without faults."""
    states = _states(ranks)
    while len(states) <= step:
        total = sum(states[-1])
        states.append([advance(own, total) for own in states[-1]])
    return states[step]


@functools.cache
def shards(ranks: int, step: int) -> dict[int, int]:
    """Returns the checksum that each rank's shard of this step must have."""
    return {
        rank: shard_file.encode([schema(ranks).piece(schema(ranks).leaves[0], rank)], [np.array([value], np.uint32)])[0]
        for rank, value in enumerate(undisturbed(ranks, step))
    }


def digest(ranks: int, step: int) -> str:
    """Returns the digest of this step's state, as one device that held all of it would compute it."""
    return digest_of(tuple(undisturbed(ranks, step)))


@functools.cache
def digest_of(state: tuple[int, ...]) -> str:
    mesh = Mesh.of({"data": 1})
    whole = commits.Schema.of(mesh, [leaf(mesh, "state", (len(state),), "uint32")])
    return commits.digest.to_text(commits.digest.partial_digest(whole, 0, [np.array(state, np.uint32)]))


@dataclass
class Collective:
    """One all-reduce, with the workers that have entered it so far."""

    size: float = float("inf")
    total: int = 0
    workers: list = field(default_factory=list)
    diverged: object = None
    """A worker that leaves out its message. It receives the others' messages, and they wait for ever."""

    def reaches(self, worker) -> bool:
        return self.diverged in (None, worker)


class DataPlane:
    """The stand-in for the transport. Like the real one, it keeps generations apart and notices a silent link."""

    def __init__(self, ranks: int) -> None:
        self._ranks = ranks
        self.sizes: dict[int, int] = {}
        """The size of each generation's mesh, where that is another."""
        self._collectives: dict[tuple[int, int], Collective] = {}
        self._cuts: list[tuple[object, float]] = []

    def cut(self, machine, now: float) -> None:
        self._cuts.append((machine, now))

    def mend(self, machine) -> None:
        """Ends one of a machine's cuts. If another is left, its links have still been silent since the first."""
        self._cuts.remove(next(cut for cut in reversed(self._cuts) if cut[0] is machine))
        for collective in self._collectives.values():
            self._announce(collective)

    def silence_s(self, worker, joined_at: float) -> float:
        """Returns for how long the worker's links have been cut. Only the machine that is cut off notices, which is the
        worst case.
        """
        since = next((since for machine, since in self._cuts if machine is worker.machine), None)
        return 0.0 if since is None else worker.kernel.now - max(since, joined_at)

    def contribute(self, worker, generation: int, step: int, value: int) -> Collective:
        self._collectives.pop((generation, step - 2), None)
        collective = self._collectives.setdefault(
            (generation, step), Collective(self.sizes.get(generation, self._ranks))
        )
        collective.total += value
        collective.workers.append(worker)
        if worker.diverges and step > 0:
            collective.diverged, worker.diverges = worker, False
        self._announce(collective)
        return collective

    def is_complete(self, collective: Collective) -> bool:
        if len(collective.workers) < collective.size:
            return False
        return not any(worker.machine is machine for machine, _ in self._cuts for worker in collective.workers)

    def _announce(self, collective: Collective) -> None:
        for worker in collective.workers if self.is_complete(collective) else ():
            worker.thread.unpark()
