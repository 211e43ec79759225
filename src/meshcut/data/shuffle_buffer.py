"""Lets the shuffle buffer of a Hugging Face stream go on exactly from a saved state, in the library's own order.

The library's state lacks the buffer, so loading it drops records. But the buffer works in rounds: it fills up, is
shuffled, and gives out half. So after a few rounds it holds nothing from before them. The state here names the latest
round from which on all of the buffer's records were read, and how much has been given out since. A resume repeats those
rounds, with stand-ins for the older records, which have all left by then. That reads about eight buffers' worth.

This leans on private classes. They are used only if this buffer shuffles some numbers just as the library's does, and
the lane compares what follows a state with its hash in any case. Otherwise a resume reads the pass from its start.
"""

import copy
import functools
import json
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pyarrow
from datasets import iterable_dataset as library

_Base: Any = library.BufferShuffledExamplesIterable


def with_resumable_buffers(node: Any) -> Any:
    """Returns a copy of a dataset's tree of iterables, in which each shuffle buffer can be resumed."""
    node = _Buffer.of(node) if type(node) is _Base and _shuffles_alike() else copy.copy(node)
    if hasattr(node, "ex_iterable"):
        node.ex_iterable = with_resumable_buffers(node.ex_iterable)
    if hasattr(node, "ex_iterables"):
        node.ex_iterables = [with_resumable_buffers(each) for each in node.ex_iterables]
    return node


class _Rows:
    """A buffer of single records."""

    def __init__(self, stand_ins: int) -> None:
        self._rows: list[Any] = [None] * stand_ins

    def add(self, item: Any) -> int:
        self._rows.append(item)
        return 1

    def give(self, order: np.ndarray, count: int) -> list[Any]:
        rows = [self._rows[index] for index in order.tolist()]
        self._rows = rows[count:]
        return rows[:count]


class _Tables:
    """A buffer of Arrow tables."""

    def __init__(self, stand_ins: int) -> None:
        self._stand_ins, self._key = stand_ins, None
        self._tables: list[pyarrow.Table] = []

    def add(self, item: Any) -> int:
        self._key, table = item
        self._tables.append(table)
        return len(table)

    def give(self, order: np.ndarray, count: int) -> list[Any]:
        # The stand-ins would come first, and the first real row serves for each.
        table = pyarrow.concat_tables(self._tables).take(np.maximum(order - self._stand_ins, 0))
        self._tables, self._stand_ins = [table.slice(count)], 0
        return [(self._key, table.slice(0, count))]


class _Buffer(_Base):  # type: ignore[misc]
    """The library's shuffle buffer, with a state from which it goes on exactly."""

    @staticmethod
    def of(node: Any) -> "_Buffer":
        return _Buffer(node.ex_iterable, node.buffer_size, node.generator)

    def shift_rngs(self, *arguments: Any, **options: Any) -> "_Buffer":
        return self.of(super().shift_rngs(*arguments, **options))

    def shuffle_data_sources(self, *arguments: Any, **options: Any) -> "_Buffer":
        return self.of(super().shuffle_data_sources(*arguments, **options))

    def shard_data_sources(self, *arguments: Any, **options: Any) -> "_Buffer":
        return self.of(super().shard_data_sources(*arguments, **options))

    def reshard_data_sources(self) -> "_Buffer":
        return self.of(super().reshard_data_sources())

    def _init_state_dict(self) -> dict[str, Any]:
        self._state_dict = self._fresh_state()
        return self._state_dict

    def _fresh_state(self) -> dict[str, Any]:
        self.ex_iterable._init_state_dict()
        # The round is kept as text, since the iterables around this one copy its state for each record.
        return {"round": "", "given": 0}

    def load_state_dict(self, state_dict: dict[str, Any]) -> Any:
        self._init_state_dict().update(state_dict)
        return self._state_dict

    def __iter__(self) -> Iterator[Any]:
        return self._shuffled(self.ex_iterable.__iter__, _Rows)

    def _iter_arrow(self) -> Iterator[Any]:
        return self._shuffled(self.ex_iterable.iter_arrow, _Tables)

    def _shuffled(self, read: Callable[[], Iterator[Any]], kind: type[_Rows | _Tables]) -> Iterator[Any]:
        state: dict[str, Any] = self._state_dict or self._fresh_state()
        generator, kept, already_given = copy.deepcopy(self.generator), self.buffer_size // 2, state["given"]
        if state["round"]:
            generator.bit_generator.state, inner = json.loads(state["round"])
            self.ex_iterable.load_state_dict(inner)
        # For each record in the buffer, the round that has read it. Rounds count from the one that this begins with.
        read_in = np.full(kept if state["round"] else 0, -1)
        buffer, items = kind(len(read_in)), read()
        starts, given, number = {0: (state["round"], 0)}, 0, 0
        while True:
            count, is_last = len(read_in), True
            for item in items:
                count += buffer.add(item)
                if count >= self.buffer_size:
                    is_last = False
                    break
            if not count:
                return
            read_in = np.append(read_in, np.full(count - len(read_in), number))
            oldest = max(int(read_in.min()), 0)
            starts = {each: start for each, start in starts.items() if each >= oldest}
            order, leaving = generator.permutation(count), count if is_last else count - kept
            following = json.dumps([generator.bit_generator.state, self.ex_iterable.state_dict()], default=_plain)
            for item in buffer.give(order, leaving):
                given += 1
                if given > already_given:
                    state["round"], state["given"] = starts[oldest][0], given - starts[oldest][1]
                    yield item
            if is_last:
                return
            read_in, number = read_in[order[leaving:]], number + 1
            starts[number] = following, given


def _plain(value: np.ndarray | np.generic) -> Any:
    return value.tolist()


@functools.cache
def _shuffles_alike() -> bool:
    """Tells whether `_Buffer` gives the order of the installed release's buffer, for records and for tables."""

    def tables() -> Iterator[tuple[int, pyarrow.Table]]:
        return ((first, pyarrow.table({"x": range(first, first + 3)})) for first in range(0, 60, 3))

    def orders(kind: Any) -> list[Any]:
        buffer = kind(library.ArrowExamplesIterable(tables, {}), 7, np.random.default_rng(0))
        return [list(buffer), [(key, table.to_pydict()) for key, table in buffer.iter_arrow()]]

    try:
        return orders(_Buffer) == orders(_Base)
    except Exception:  # The private classes of another release may fail in any way.
        return False
