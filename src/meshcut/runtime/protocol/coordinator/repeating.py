"""Chooses the steps of one generation that are repeated, as they are granted."""

from meshcut.runtime.protocol.repeats import DEFAULT_SHARE, Repeats, is_due


class Repeating:
    """The granted steps that are to be repeated. There are none until `choose` has been called."""

    def __init__(self) -> None:
        self.disputed: int | None = None
        """The step that is to be run a third time."""
        self.steps: list[int] = []
        self._released: set[int] = set()
        self._share, self._all_until = 0.0, 0
        self._also = frozenset[int]()
        self._is_owed = False

    @property
    def repeats(self) -> Repeats:
        """What the workers are told."""
        return Repeats(tuple(self.steps), self.disputed)

    def choose(self, share: float, all_until: int, also: frozenset[int]) -> None:
        """Repeats this share of the steps, besides all up to the step `all_until`, and those in `also`."""
        self._share, self._all_until, self._also = share, all_until, also

    def grant(self, step: int, would_wait: bool) -> None:
        """Decides on a step that is being granted.

        A worker keeps the state in its snapshot, so it `would_wait` while an earlier save is being written from there.
        Unless the user has asked for more than the default, a later step is then repeated instead.
        """
        self._is_owed |= is_due(step, self._share)
        may_go = self._share > DEFAULT_SHARE or not would_wait
        if step <= self._all_until or step in self._also or (self._is_owed and may_go):
            self._is_owed = False
            self.steps.append(step)

    def release(self, step: int) -> bool:
        """Lets the workers go on after a step, and returns whether they were waiting for that."""
        if is_repeated := step in self.steps:
            self.steps.remove(step)
            self._released.add(step)
            self.disputed = None
        return is_repeated

    def take_repeated(self, step: int) -> bool:
        """Returns whether a step that has just finished was repeated, and forgets it."""
        was_repeated = step in self._released
        self._released.discard(step)
        return was_repeated
