"""One machine's part in a caller's orders during one generation (see calls.py)."""

from meshcut.runtime.protocol.calls import Order, SendResults
from meshcut.runtime.protocol.events import Effect


class MachineOrders:
    """Follows the latest order. The caller gives the next only once every machine has answered this one."""

    def __init__(self, workers: int) -> None:
        self.latest: Order | None = None
        self.is_answered = True
        """Whether the machine has nothing to do until the caller's next order."""
        self._workers, self._returned = workers, 0

    @property
    def call(self) -> int:
        """The number of the call that the machine has been given, or 0 if its latest order is a step."""
        return self.latest.call if self.latest else 0

    @property
    def last_step(self) -> int:
        """The last step that the caller has ordered."""
        return self.latest.step if self.latest else 0

    def take(self, order: Order) -> None:
        """Notes that an order has arrived."""
        self.latest, self.is_answered, self._returned = order, False, 0

    def repeat(self) -> None:
        """Notes that the order has come again on a new connection, so that its results may have been lost."""
        self.is_answered = False

    def returned(self) -> bool:
        """Notes that a worker has finished the call, and returns whether it was the last on this machine to do so."""
        self._returned += 1
        return self._returned == self._workers

    def answer(self, finished: int) -> list[Effect]:
        """Has the results sent if they have just become whole. `finished` is the machine's last step."""
        if self.is_answered or not (order := self.latest):
            return []
        self.is_answered = self._returned == self._workers if order.call else finished >= order.step
        return [SendResults(order)] if self.is_answered else []
