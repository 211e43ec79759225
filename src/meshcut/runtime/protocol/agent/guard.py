"""The copies that one machine holds of another's slots (see messages/slots.py).

There is room for two. A copy gets its label once all of it has come, and its place is free again only once the leader
has given its step up.
"""

from meshcut.commits import Save
from meshcut.rpc import Address
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m


class Guard:
    """Carries out the leader's orders to fetch copies, one at a time. It appends to the agent's `effects`."""

    def __init__(self, effects: list[s.Effect]) -> None:
        self.cost_s: float | None = None
        """The `SlotOffer.copy_s`."""
        self.address: Address | None = None
        self.is_in_use = False
        """Whether the copies have their memory."""
        self._effects = effects
        self._held: dict[m.SlotCopy, tuple[m.Slot, ...]] = {}
        self._needed: tuple[Save | None, ...] = ()
        self._order: m.FetchCopy | None = None
        self._is_serving = self._is_fetching = False

    @property
    def copies(self) -> tuple[m.SlotCopy, ...]:
        """The copies that are whole."""
        return tuple(self._held)

    def slots_of(self, copy: m.SlotCopy) -> tuple[m.Slot, ...]:
        """Returns where a copy has each of its ranks, or nothing if it is not here."""
        return self._held.get(copy, ())

    def forget(self) -> None:
        """Gives up every copy, and any that is on its way."""
        self._held, self._needed, self._order = {}, (), None

    def follow(self, assignment: m.Assignment) -> None:
        """Takes the leader's word on which steps are needed, and on what to fetch."""
        if self.cost_s is None:
            return
        self._needed, self._order = (assignment.kept_save, assignment.older_save), assignment.fetch
        self._held = {copy: held for copy, held in self._held.items() if copy.save in self._needed}
        if assignment.has_partner and not self._is_serving:
            self._is_serving = True
            self._effects.append(s.ServeSlots())
        self._fetch()
        if self.is_in_use and not (assignment.has_partner or self._held or self._is_fetching):
            self.is_in_use = False
            self._effects.append(s.FreeCopies())

    def fetched(self, answer: s.CopyFetched) -> None:
        """Takes the end of a transfer. One that has failed is tried again with the next assignment."""
        self._is_fetching = False
        if answer.slots and answer.copy.save in self._needed:
            self._held[answer.copy] = answer.slots
        if answer.slots:
            self._fetch()

    def _fetch(self) -> None:
        order = self._order
        if order is None or self._is_fetching or order.copy in self._held:
            return
        if len(self._held) == m.SLOTS:  # It has prepared for ranks that have gone to another machine.
            self._held = {copy: held for copy, held in self._held.items() if copy.ranks == order.copy.ranks}
        if free := set(range(m.SLOTS)) - {held[0].index for held in self._held.values()}:
            self._is_fetching = self.is_in_use = True
            self._effects.append(s.FetchSlots(order, min(free)))
