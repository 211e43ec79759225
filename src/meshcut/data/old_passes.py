"""Reads one pass over an iterable, and saves a state from which a later process need not read it all again.

Hugging Face's and torchdata's iterables keep their state in the dataset, and Grain's in the iterator. No such state is
trusted: the lane compares the records that follow it with their hash.
"""

import atexit
import contextlib
import gc
import itertools
import os
import sys
import time
import weakref
from collections.abc import Callable, Generator, Iterator
from typing import Any, ClassVar

import msgspec

from meshcut.data import states
from meshcut.data.mapped import copy_without_files
from meshcut.data.records import detached
from meshcut.data.seeding import Generators
from meshcut.data.sources import Opened

_MOST_AT_ONCE, _ENOUGH_S = 64, 0.005
"""Exchanging the global generators takes 0.4 ms, so quick records are read many at a time. That changes no record."""
_STATE_BYTES_A_RECORD = 64
"""A large state is taken less often, so that it costs no more than this."""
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


def for_pass(dataset: Any, passes: int, seed: int, sets_epoch: bool = True) -> Any:
    """Returns the dataset to iterate in a pass. One that keeps its iterator's state in itself is copied."""
    if is_huggingface_stream(dataset):
        from meshcut.data import huggingface

        return huggingface.for_pass(dataset, passes, seed)
    if hasattr(dataset, "load_state_dict") and not isinstance(dataset, Iterator):
        dataset = copy_without_files(dataset)
    if sets_epoch and hasattr(dataset, "set_epoch"):
        dataset.set_epoch(passes)
    return dataset


def open_plainly(dataset: Any, state: bytes | None) -> Opened:
    """Opens a dataset at its start, or at its own state. Nothing is read ahead, and nothing is seeded."""
    if state and hasattr(dataset, "load_state_dict"):
        dataset.load_state_dict(states.decode(state))
    records: Any = iter(dataset)
    if is_huggingface_stream(dataset):
        records = _ClosedInOrder(records)
    if state and hasattr(records, "set_state"):
        records.set_state(states.decode(state))
    return Opened(records, _saver(dataset, records))


class _State(msgspec.Struct, array_like=True):
    """The dataset's own state after some records, the generators' then, and how many records have been given in all."""

    read: int = 0
    own: bytes = b""
    generators: dict[str, Any] = msgspec.field(default_factory=dict)
    given: int = 0


class SeededPass:
    """The records of a dataset that may draw from the global generators, as a shuffle or an augmentation does.

    Only whole groups of `group` records count, as with a DataLoader's `drop_last`. Each is passed through `convert`.
    """

    def __init__(
        self,
        dataset: Any,
        generators: Generators,
        state: bytes | None,
        group: int = 1,
        convert: Callable[[Any], Any] | None = None,
    ) -> None:
        self._state = msgspec.msgpack.decode(state, type=_State) if state else _State()
        self._generators, self._group = generators, group
        with generators.in_use():
            self._opened = open_plainly(dataset, self._state.own)
        if convert:
            self._opened = self._opened._replace(records=map(convert, self._opened.records))
        generators.apply(self._state.generators)

    def opened(self) -> Opened:
        """Returns the records, and what saves their place if the dataset has a state."""
        return Opened(self._records(), self._opened.save and self._save)

    def _save(self) -> bytes:
        return msgspec.msgpack.encode(self._state)

    def _records(self) -> Iterator[Any]:
        read, at_once = self._state.read, 1
        next_state_at = read + 1
        while True:
            if self._opened.save and read >= max(next_state_at, self._state.given):
                own = self._opened.save()
                self._state = _State(read, own, self._generators.changes(), read) if own else self._state
                next_state_at = read + len(self._save()) // _STATE_BYTES_A_RECORD
            wanted, began = at_once + -(read + at_once) % self._group, time.monotonic()
            records, error = self._read(wanted)
            at_once = min(2 * at_once, _MOST_AT_ONCE) if time.monotonic() - began < _ENOUGH_S else at_once
            whole = len(records) - (read + len(records)) % self._group
            for record in records[: max(whole, 0)]:
                read += 1
                if read > self._state.given:
                    self._state.given = read
                    yield record
            if error:
                raise error
            if len(records) < wanted:
                return

    def _read(self, count: int) -> tuple[list[Any], Exception | None]:
        """An error waits until the records before it have been given."""
        records: list[Any] = []
        with self._generators.in_use():
            try:
                records.extend(map(detached, itertools.islice(self._opened.records, count)))
            except Exception as error:
                return records, error
        return records, None


def _saver(dataset: Any, records: Iterator[Any]) -> Callable[[], bytes] | None:
    """Returns what saves a stream's own state. One that is more than plain data is of no use."""
    save = getattr(records, "get_state", None) or getattr(dataset, "state_dict", None)

    def as_bytes() -> bytes:
        with contextlib.suppress(TypeError, NotImplementedError):
            return states.encode(save()) if save else b""
        return b""

    return as_bytes if save else None
