"""The simulated network.

The protocol allows any message to be lost, duplicated or reordered, so this does all three.
"""

from dataclasses import dataclass
from random import Random

LOOPBACK_S = 0.0001


@dataclass(eq=False)
class Condition:
    """A fault in the traffic from `source` to `target`, where None means every machine."""

    source: str | None
    target: str | None
    cut: bool = False
    held_until: float | None = None
    """When messages that were sent into a cut arrive, as they would with TCP. With None they never do."""
    delay_s: float = 0.0
    jitter_s: float = 0.0
    loss: float = 0.0
    """The chance of losing a message, and also that of duplicating one."""

    def applies(self, source: str, target: str) -> bool:
        return source != target and self.source in (source, None) and self.target in (target, None)


class Network:
    """Delivers messages between processes, subject to the conditions in force."""

    def __init__(self, random: Random, latency_s: float) -> None:
        self.conditions: list[Condition] = []
        self._random, self._latency_s = random, latency_s

    def connects(self, one: str, other: str) -> bool:
        return not any(c.cut and (c.applies(one, other) or c.applies(other, one)) for c in self.conditions)

    def send(self, sender, receiver, connection, message) -> None:
        """Sends a message. None closes the connection, and overtakes earlier messages only under a fault."""
        source, target, random = sender.machine.name, receiver.machine.name, self._random
        delays_s = [LOOPBACK_S if source == target else self._latency_s * (1 + random.random() if message else 2)]
        for condition in self.conditions:
            if not condition.applies(source, target):
                continue
            if (condition.cut and condition.held_until is None) or random.random() < condition.loss:
                return
            if random.random() < condition.loss:
                delays_s.append(delays_s[0])
            extra_s = max(condition.held_until - sender.kernel.now, 0) if condition.cut else condition.delay_s
            delays_s = [delay_s + extra_s + random.random() * condition.jitter_s for delay_s in delays_s]
        for delay_s in delays_s:
            receiver.later(delay_s, receiver.hear, connection, message)
