"""Iterates one pass of a dataset, and saves a state from which a later process need not read it all again.

Hugging Face's and torchdata's iterables keep their state in the dataset, and Grain's in the iterator.
"""

import atexit
import contextlib
import gc
import os
import sys
import time
import weakref
from collections.abc import Generator, Iterator
from typing import Any, ClassVar

from meshcut.data import states

_LAST_READS_S = 0.5
"""Arrow's threads abort the process if they are still reading as it exits, and nothing can wait for them."""


class _ClosedInOrder(Iterator[Any]):
    """An iterator of Hugging Face's, which is closed when the next one is opened after it has been dropped, or at exit.

    Closing one waits for its threads. The garbage collector might do that on one of those very threads, or in a fork
    that lacks them. And a process never exits if Arrow is still in the middle of a Parquet file.
    """

    _open: ClassVar[dict[Generator[Any, None, None], tuple[int, "weakref.ref[_ClosedInOrder]"]]] = {}
    """Each library's iterator, with the process that has opened it and whatever reads it."""

    def __init__(self, records: Generator[Any, None, None]) -> None:
        self._close(only_dropped=True)
        self._records = records
        self._open[records] = os.getpid(), weakref.ref(self)
        atexit.unregister(self._close_at_exit)
        atexit.register(self._close_at_exit)

    def __next__(self) -> Any:
        return next(self._records)

    @classmethod
    def _close(cls, only_dropped: bool) -> None:
        for records, (process, reader) in list(cls._open.items()):
            if process == os.getpid() and not (only_dropped and reader()):
                cls._open.pop(records, None)
                with contextlib.suppress(Exception):  # Nobody wants the record that it was reading ahead.
                    records.close()

    @classmethod
    def _close_at_exit(cls) -> None:
        cls._close(only_dropped=False)
        gc.collect()
        time.sleep(_LAST_READS_S)


def is_huggingface_stream(dataset: Any) -> bool:
    """Tells without importing that library."""
    return isinstance(dataset, getattr(sys.modules.get("datasets"), "IterableDataset", ()))


def known_shuffles(dataset: Any) -> list[Any]:
    """Returns what a dataset's own shuffles depend on, as far as it tells."""
    if not is_huggingface_stream(dataset):
        return []
    from meshcut.data import huggingface

    return huggingface.shuffles_of(dataset)


def parts_of_loader(loader: Any) -> list[Any]:
    """Returns the dataset of a `DataLoader` and then its samplers, which may all want to be told their epoch."""
    parts = [loader.dataset, loader.batch_sampler, loader.sampler, getattr(loader.batch_sampler, "sampler", None)]
    return list({id(each): each for each in parts if each is not None}.values())


def iterate(dataset: Any, state: Any = None) -> Iterator[Any]:
    """Opens a dataset at its start, or at its own state."""
    if state is not None and hasattr(dataset, "load_state_dict"):
        dataset.load_state_dict(state)
    records: Any = iter(dataset)
    if is_huggingface_stream(dataset):
        records = _ClosedInOrder(records)
    if state is not None and hasattr(records, "set_state"):
        records.set_state(state)
    return records  # type: ignore[no-any-return]


class FirstState:
    """The state that a dataset has before it is used. One that never starts over by itself is set back to that."""

    def __init__(self, dataset: Any) -> None:
        self._dataset, self._state = dataset, b""
        self._is_known = is_huggingface_stream(dataset) or not hasattr(dataset, "load_state_dict")
        self._epoch: int | None = None

    @property
    def epoch(self) -> int:
        """That of a stream of Hugging Face's."""
        self._epoch = self._dataset.epoch if self._epoch is None else self._epoch
        return self._epoch

    def note(self) -> None:
        """Saves the state, unless it has been saved."""
        if not self._is_known:
            self._is_known = True
            with contextlib.suppress(TypeError, NotImplementedError, AttributeError):
                self._state = states.encode(self._dataset.state_dict())

    def rewind(self) -> bool:
        """Sets the dataset back, and returns whether it could."""
        self.note()
        if self._state:
            self._dataset.load_state_dict(states.decode(self._state))
        return bool(self._state)

    def pass_over(self, iterable: Any, may_rewind: bool) -> Iterator[Any]:
        """Yields what the dataset, or a loader of it, gives in one pass."""
        is_empty = True
        for record in iterable:
            is_empty = False
            yield record
        if is_empty and may_rewind and self.rewind():
            yield from iterable
