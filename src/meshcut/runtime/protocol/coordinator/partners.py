"""Decides which machine copies whose slots, and where a newcomer finds its ranks (see messages/slots.py)."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from meshcut.commits import Save
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.messages import FetchCopy, SlotCopy

COPYING_SHARE = 0.01
"""Slots are copied only where that is estimated to add less than this share to the steps."""
SHORT_REPLAY_S = 3.0
"""They are of no use where commits come within this time of each other, or as often as kept steps."""
REST_S = 60.0
"""Once a copy has held up the next kept step, none is made for this long."""


class Partners:
    """Pairs each working machine with a ward, whose kept steps it copies."""

    def __init__(self) -> None:
        self.wards: dict[Member, Member] = {}
        """It is empty while no slots are copied."""
        self._rests_until = -math.inf

    def decide(self, now: float, working: Sequence[Member], between_keeps_s: float, between_commits_s: float) -> None:
        """Turns the copying on or off, by what it would cost and gain."""
        costs_s = [member.status.slot_offer.copy_s for member in working]
        is_cheap = all(cost_s is not None and cost_s < COPYING_SHARE * between_keeps_s for cost_s in costs_s)
        is_of_use = len(working) > 1 and between_commits_s > max(between_keeps_s, SHORT_REPLAY_S)
        if not (is_cheap and is_of_use and now >= self._rests_until):
            self.wards = {}
        elif self.wards.keys() != set(working):
            self.wards = _pair(working)

    def rest(self, now: float) -> None:
        """Turns the copying off for a while."""
        self.wards, self._rests_until = {}, now + REST_S

    def have_copied(self, save: Save) -> bool:
        """Returns whether every machine's slots of a step are on its partner."""
        pairs = self.wards.items()
        return bool(pairs) and all(SlotCopy.of(save, ward.ranks) in one.status.slot_offer.copies for one, ward in pairs)

    def orders(self, save: Save) -> dict[Member, FetchCopy]:
        """Returns what each partner is to fetch, now that this step is kept."""
        places = ((one, ward, ward.status.slot_offer.address) for one, ward in self.wards.items())
        return {one: FetchCopy(SlotCopy.of(save, ward.ranks), at) for one, ward, at in places if at and ward.ranks}


def supply(
    save: Save, needs: Iterable[tuple[Member, tuple[int, ...]]], holders: Iterable[Member]
) -> dict[Member, FetchCopy] | None:
    """Returns what machines must fetch to have their ranks of a step, or None if one of them cannot get that."""
    offers = (holder.status.slot_offer for holder in holders)
    places = {copy: offer.address for offer in offers for copy in offer.copies if offer.address}
    orders = {}
    for member, ranks in needs:
        offer, copy = member.status.slot_offer, SlotCopy.of(save, ranks)
        if offer.holds(copy):
            continue
        if copy not in places or (offer.copy_s is None and member.status.program):
            return None
        orders[member] = FetchCopy(copy, places[copy])
    return orders


def _pair(working: Sequence[Member]) -> dict[Member, Member]:
    """Gives each machine one ward, in another failure domain as far as no domain has over half of the machines.

    A machine has room for no more ranks than it could run. If that is too little for some ward, nobody gets one.
    """
    ring = sorted(working, key=lambda member: (member.status.failure_domain, min(member.ranks)))
    shift = min(max(Counter(member.status.failure_domain for member in ring).values()), len(ring) // 2)
    wards = dict(zip(ring, [*ring[shift:], *ring[:shift]], strict=True))
    return wards if all(len(ward.ranks) <= one.status.slots for one, ward in wards.items()) else {}
