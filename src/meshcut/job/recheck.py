"""The recheck: the pass in which a resumed run makes its earlier batches again, and compares them with their chain.

Machines hash ranges of steps side by side, and their answers are folded in order:

    steps     1 ... 64 | 65 ... 128 | 129 ... 192 | 193 ...
              folded     machine a    answered      not handed out
                      ^ `checked`

Wherever the chain has a mark, the fold must agree with it. If it does not, a batch since the last mark has changed.
"""

import heapq
from collections.abc import Sequence

from meshcut.job.hashes import Chain, link

RANGE_S = 2.0
"""A range is sized to take about this long, so that the work spreads evenly and little is lost with a machine."""
MOST_STEPS = 4096
GROWTH = 8
"""The first range has one step, and each may be this many times as long as the last one that was timed."""
OVERDUE_S = 5 * RANGE_S
"""A machine that has nothing else to do repeats the oldest range once that has been out for this long."""

Steps = tuple[int, int]
"""The first and the last step of a range."""


class ChainRecheck:
    """Hands out the steps of a chain, and judges the answers. It can go on from where an earlier one had come to."""

    def __init__(self, chain: Chain, checked: int, chained: int) -> None:
        self.chain = chain
        self.checked, self.chained = checked, chained
        """The last step that has been folded, and the hash so far."""
        self.changed: Steps | None = None
        """The steps among which one has another batch, once that is known."""
        self._next = checked + 1
        self._size = 1
        self._out: dict[int, tuple[int, float]] = {}
        """For each unanswered range, by its first step: its last, and when it was handed out."""
        self._returned: list[Steps] = []
        self._answers: dict[int, Sequence[int]] = {}

    @property
    def has_passed(self) -> bool:
        """Whether every batch is as it was."""
        return self.checked == self.chain.last and not self.changed

    def hand_out(self, now: float) -> Steps | None:
        """Returns the range that a free machine should make, if there is one."""
        while self._returned and self._returned[0][0] not in self._out:
            heapq.heappop(self._returned)
        if self._returned:
            first, last = heapq.heappop(self._returned)
        elif self._next <= self.chain.last:
            first, last = self._next, min(self._next + self._size - 1, self.chain.last)
            self._next = last + 1
        elif (oldest := self._out.get(self.checked + 1)) and now - oldest[1] >= OVERDUE_S:
            first, last = self.checked + 1, oldest[0]
        else:
            return None
        self._out[first] = last, now
        return first, last

    def take_back(self, steps: Steps) -> None:
        """Notes that a machine will not answer for its range."""
        heapq.heappush(self._returned, steps)

    def answer(self, first: int, batches: Sequence[int], seconds: float) -> None:
        """Takes the hashes of a range's batches, and the time that they took."""
        if self._out.pop(first, None) is None:
            return
        affordable = int(len(batches) * RANGE_S / max(seconds, 1e-6))
        self._size = max(min(affordable, GROWTH * max(len(batches), self._size // GROWTH), MOST_STEPS), 1)
        self._answers[first] = batches
        while not self.changed and self.checked + 1 in self._answers:
            self._fold(self._answers.pop(self.checked + 1))

    def _fold(self, batches: Sequence[int]) -> None:
        for batch in batches:
            step, chained = self.checked + 1, link(self.chained, batch)
            if self.chain.hash_after(step) not in (None, chained):
                agreed = max((at for at in self.chain.marks if at < step), default=self.chain.first - 1)
                self.changed = agreed + 1, step
                return
            self.checked, self.chained = step, chained


def describe_change(steps: Steps) -> str:
    """Says which batches have changed, by their steps and by the arguments of `batch`."""
    first, last = steps
    if first == last:
        return f"batch({first - 1}), which step {first} trained on, has other values than it had before"
    return (
        f"at least one of batch({first - 1}) to batch({last - 1}), which steps {first} to {last} trained on, "
        "has other values than it had before"
    )
