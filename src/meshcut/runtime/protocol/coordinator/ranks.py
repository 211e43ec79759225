"""Decides which machines run which ranks. Only working machines keep copies, so they must span enough failure domains.

A rank that is free goes to the first of these that has room:

    1. the agent that still has a worker for it
    2. the machine that ran it last, and so has its shard
    3. the most suitable machine of a domain that the copies lack
    4. the most suitable of the others, unless its domain has its share of the mesh and an equal one's has not

For example, four ranks on machines with four slots each need two domains, so a takes 0, 1 and 2, and b takes 3.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import islice
from typing import NamedTuple

from meshcut.runtime.protocol.coordinator.domains import count


class Offer(NamedTuple):
    """What one machine has, and could take."""

    ranks: tuple[int, ...]
    slots: int
    """The most ranks that it may have."""
    domain: str = ""
    loaded: tuple[int, ...] = ()
    """The ranks for which it has workers."""
    last: tuple[int, ...] = ()
    """The ranks that it ran last."""
    standing: tuple[float, ...] = ()
    """Machines for which this is equal are equally fit to work."""


def place_ranks(
    rank_order: Sequence[int], offers: Sequence[Offer], domains: int, may_place: bool = True
) -> list[tuple[int, ...]]:
    """Returns each machine's ranks. The most suitable offer comes first, and the mesh is to span `domains` domains.

    Without `may_place`, ranks go only to machines that have workers for them. With it, the offers must have enough
    slots and domains.
    """
    mesh = _Mesh(rank_order, offers)
    for index, offer in enumerate(offers):
        mesh.give(index, offer.loaded)
    if may_place:
        for index, offer in enumerate(offers):
            mesh.give(index, offer.last)
        newcomers = mesh.newcomers(domains)
        while len(mesh.free) < len(newcomers):
            mesh.free_one_rank()
        awaited = set(newcomers)
        for index in mesh.takers(newcomers, share=math.ceil(len(rank_order) / max(domains, 1))):
            awaited.discard(index)
            mesh.give(index, mesh.free, most=len(mesh.free) - len(awaited))
    return mesh.ranks


class _Mesh:
    """An assignment that is being made. Machines are named by the positions of their offers."""

    def __init__(self, rank_order: Sequence[int], offers: Sequence[Offer]) -> None:
        self.ranks = [offer.ranks for offer in offers]
        taken = {rank for ranks in self.ranks for rank in ranks}
        self.free = dict.fromkeys(rank for rank in rank_order if rank not in taken)
        self._offers = offers

    def give(self, index: int, wanted: Iterable[int], most: float = math.inf) -> None:
        """Gives a machine those of the wanted ranks that are free, as far as it has room."""
        for rank in list(islice(filter(self.free.__contains__, wanted), int(min(self._room(index), most)))):
            del self.free[rank]
            self.ranks[index] += (rank,)

    def newcomers(self, domains: int) -> list[int]:
        """Returns the best machine of each further domain that the mesh needs."""
        present, best = self._ranks_by_domain(), dict[str, int]()
        for index, offer in enumerate(self._offers):
            if offer.domain and offer.domain not in present and offer.slots:
                best.setdefault(offer.domain, index)
        return list(best.values())[: max(domains - count(present), 0)]

    def free_one_rank(self) -> None:
        """Takes a rank from the least suitable machine whose domain can spare one, by choice one that is new to it."""
        held = self._ranks_by_domain()
        givers = [
            (ranks != offer.ranks, index)
            for index, (offer, ranks) in enumerate(zip(self._offers, self.ranks, strict=True))
            if ranks and (held[offer.domain] > 1 or not offer.domain)
        ]
        _, giver = max(givers)
        self.free[self.ranks[giver][-1]] = None
        self.ranks[giver] = self.ranks[giver][:-1]

    def takers(self, newcomers: Sequence[int], share: int) -> list[int]:
        """Returns the newcomers and enough other machines for the free ranks, the most suitable first.

        A domain with more than its `share` of the ranks would crowd its copies onto the few machines elsewhere.
        """
        held, chosen, lacking = self._ranks_by_domain(), set[int](), len(self.free)
        others = [index for index in range(len(self._offers)) if self._room(index)]
        equals = (index for index in others if self._offers[index].standing == self._offers[others[0]].standing)
        within_share = (index for index in equals if held[self._offers[index].domain] < share)
        for group in (newcomers, within_share, others):
            for index in group:
                if index not in chosen and (lacking > 0 or group is newcomers):
                    chosen.add(index)
                    held[self._offers[index].domain] += self._room(index)
                    lacking -= self._room(index)
        return sorted(chosen)

    def _room(self, index: int) -> int:
        return self._offers[index].slots - len(self.ranks[index])

    def _ranks_by_domain(self) -> Counter[str]:
        return Counter(offer.domain for offer, ranks in zip(self._offers, self.ranks, strict=True) for _ in ranks)
