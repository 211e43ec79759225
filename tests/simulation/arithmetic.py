"""The simulated job: one number on each rank, which every step mixes with all the others."""

import functools
from dataclasses import dataclass, field

import numpy as np

from meshcut import checkpoint
from meshcut.checkpoint.shards import shard_file
from meshcut.sharding import Mesh
from tests.checkpoint.support import leaf


def initial(rank: int) -> int:
    return rank + 1


def advance(own: int, total: int) -> int:
    return (own * 1664525 + total * 22695477 + 1013904223) % 2**32


@functools.cache
def schema(ranks: int) -> checkpoint.Schema:
    mesh = Mesh.of({"data": ranks})
    return checkpoint.Schema.of(mesh, [leaf(mesh, "state", (ranks,), "uint32", "data")])


@functools.cache
def _states(ranks: int) -> list[list[int]]:
    return [[initial(rank) for rank in range(ranks)]]


def undisturbed(ranks: int, step: int) -> list[int]:
    states = _states(ranks)
    while len(states) <= step:
        total = sum(states[-1])
        states.append([advance(own, total) for own in states[-1]])
    return states[step]


@functools.cache
def shards(ranks: int, step: int) -> dict[int, int]:
    """The checksum of each."""
    return {
        rank: shard_file.encode(schema(ranks).pieces_of(rank), [np.array([value], np.uint32)])[0]
        for rank, value in enumerate(undisturbed(ranks, step))
    }


@functools.cache
def digest(ranks: int, step: int) -> str:
    """As one device that held the whole state would report it."""
    mesh = Mesh.of({"data": 1})
    whole = checkpoint.Schema.of(mesh, [leaf(mesh, "state", (ranks,), "uint32")])
    return checkpoint.digest.to_text(
        checkpoint.digest.partial_digest(whole, 0, [np.array(undisturbed(ranks, step), np.uint32)])
    )


@dataclass
class Collective:
    total: int = 0
    workers: list = field(default_factory=list)
    diverged: object = None
    """A worker that leaves out its message. It gets the others', and they wait for ever."""

    def reaches(self, worker) -> bool:
        return self.diverged in (None, worker)


class DataPlane:
    """Stands in for the transport, whose frames carry their generation and whose watchdog finds a silent link."""

    def __init__(self, ranks: int) -> None:
        self._ranks = ranks
        self._collectives: dict[tuple[int, int], Collective] = {}
        self._cuts: list[tuple[object, float]] = []

    def cut(self, machine, now: float) -> None:
        self._cuts.append((machine, now))

    def mend(self, machine) -> None:
        self._cuts.remove(next(cut for cut in self._cuts if cut[0] is machine))
        for collective in self._collectives.values():
            self._announce(collective)

    def silence_s(self, worker, joined_at: float) -> float:
        """Only the machine that is cut off notices, like one whose neighbours have failed too."""
        since = next((since for machine, since in self._cuts if machine is worker.machine), None)
        return 0.0 if since is None else worker.kernel.now - max(since, joined_at)

    def contribute(self, worker, generation: int, step: int, value: int) -> Collective:
        self._collectives.pop((generation, step - 2), None)
        collective = self._collectives.setdefault((generation, step), Collective())
        collective.total += value
        collective.workers.append(worker)
        if worker.diverges and step > 0:
            collective.diverged, worker.diverges = worker, False
        self._announce(collective)
        return collective

    def is_complete(self, collective: Collective) -> bool:
        if len(collective.workers) < self._ranks:
            return False
        return not any(worker.machine is machine for machine, _ in self._cuts for worker in collective.workers)

    def _announce(self, collective: Collective) -> None:
        for worker in collective.workers if self.is_complete(collective) else ():
            worker.thread.unpark()
