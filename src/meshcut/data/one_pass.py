"""Reads the first pass of a loop, for an evaluation. Each reading has a fresh fork."""

import threading
from collections.abc import Iterator
from typing import Any

from meshcut.data.items import END, Start
from meshcut.data.looping import Looping, Track
from meshcut.data.placing import tell_progress
from meshcut.data.records import detached
from meshcut.data.sources import Streamed, forget_source
from meshcut.errors import DataFault


class OnePass:
    """The batches of a loop up to its first `END`, by their numbers. Taking them in order costs the least."""

    def __init__(self, loop: Streamed) -> None:
        forget_source(loop)
        self._loop, self._lock = loop, threading.Lock()
        self._open: tuple[int, Looping, Any] | None = None
        """The number of the latest batch, with the loop that has given it, and that batch."""

    def __iter__(self) -> Iterator[Any]:
        looping = self._opened(Start())
        while (batch := looping.next().record) is not END:
            yield batch

    def batch(self, number: int) -> Any:
        """Returns a batch. Going back starts the loop over."""
        with self._lock:
            opened, self._open = self._open, None
            if not opened or opened[0] > number or opened[1].is_disturbed:
                opened = -1, self._opened(Start()), None
            latest, looping, batch = opened
            for _ in range(latest, number):
                batch = self._next_of(looping, number)
            self._open = number, looping, batch
            return detached(batch)

    def _opened(self, start: Start) -> Looping:
        return Looping(self._loop, Track("the evaluation's data", start, tell_progress), confirms_ends=False)

    def _next_of(self, looping: Looping, number: int) -> Any:
        if (batch := looping.next().record) is END:
            raise DataFault(f"The data of an evaluation ends before its batch {number}. Check where it is read from.")
        return batch
