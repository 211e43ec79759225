"""Lets PyTorch's own iterators skip to a spot in a `DataLoader`'s loop. It patches them, and so belongs in a fork.

Over a map-style dataset, the sampler runs as ever, and its indices are dropped before they are fetched. An iterable one
is given its own state. Each worker's generators are put back as they were. All of that is a guess (see looping.py).
"""

import collections
import contextlib
import math
import os
import signal
import traceback
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.utils import data as torch_data
from torch.utils.data import dataloader
from torch.utils.data._utils import fetch as torch_fetch
from torch.utils.data._utils import signal_handling

from meshcut.data import crossing, states
from meshcut.data.collating import as_data_fault
from meshcut.data.forks import Died
from meshcut.data.items import MARK_BYTES_A_RECORD, PROVING_RECORDS
from meshcut.data.kept_generators import Drawn, global_generators, kept_by
from meshcut.data.passes import is_huggingface_stream
from meshcut.data.seeding import generators_restored, mixed, seed_apart

_ITERATORS: tuple[Any, ...] = (dataloader._SingleProcessDataLoaderIter, dataloader._MultiProcessingDataLoaderIter)
_FETCHERS: tuple[Any, ...] = (torch_fetch._MapDatasetFetcher, torch_fetch._IterableDatasetFetcher)
_DRAW_AT_ONCE = (torch_data.SequentialSampler, torch_data.RandomSampler, torch_data.DistributedSampler)
"""These samplers are done with the global generators once they have given an index."""

_Saved = tuple[bytes, int]
"""A worker's state, and how many batches it has fetched since."""


class Spot(NamedTuple):
    """Where a loop stands: after so many batches of an epoch."""

    epoch: int = 0
    batches: int = 0
    state: bytes = b""
    """The number of an earlier batch that began a turn of the workers, and what each of them had saved by then."""


class _Task(NamedTuple):
    indices: Any
    seed: int | None
    saved: _Saved | None


class _Fetched(NamedTuple):
    batch: Any
    worker: int
    state: bytes | None
    examples: tuple[int, int] | None = None
    error: crossing.PackedError | None = None


class Skipper:
    """Follows the loop over a loader, and skips to a spot in it.

    With a `seed`, the global generators are seeded for each fetch, and the number of workers changes no bit.
    """

    def __init__(self, loader: Any, start: Spot = Spot(), seed: int | None = None) -> None:
        is_plain = type(loader) is torch_data.DataLoader and type(loader.batch_sampler) is torch_data.BatchSampler
        self._draws_between = not (is_plain and type(loader.batch_sampler.sampler) in _DRAW_AT_ONCE)
        loader = getattr(loader, "base_dataloader", loader)  # Accelerate's has the real one inside.
        self._dataset, self._start, self._seed = loader.dataset, Spot(*start), seed
        self._is_indexed = not isinstance(self._dataset, torch_data.IterableDataset)
        self._has_state = all(hasattr(self._dataset, name) for name in ("state_dict", "load_state_dict"))
        self._workers, self._kept = max(loader.num_workers, 1), Drawn(kept_by([self._dataset, loader.collate_fn]))
        self._outlasts_epochs = not loader.num_workers or loader.persistent_workers
        self._saved: list[_Saved] = [(b"", 0)] * self._workers
        self.examples: tuple[int, int] | None = None
        """How many examples the latest batch was made of, and how many of those were not None."""
        loader._iterator, loader.in_order, loader.pin_memory = None, True, False
        loader.multiprocessing_context = "fork" if loader.num_workers else None  # A job's file cannot be imported.
        if is_huggingface_stream(self._dataset):
            from meshcut.data import huggingface

            self._dataset._ex_iterable = huggingface.resumable(self._dataset)
        self.begin(0)
        self._patch()

    def begin(self, epoch: int) -> int:
        """Prepares an epoch, and returns how many of its batches are not fetched. One before the start gives none."""
        count, to_load = 0, list[_Saved]()
        if epoch == self._start.epoch and self._start.state:
            count, to_load = states.decode(self._start.state)
            self._saved = list(to_load)
        elif epoch == self._start.epoch and self._is_indexed:
            count = self._start.batches - self._start.batches % self._workers
        elif not (self._is_indexed and self._outlasts_epochs):
            self._saved = [(b"", 0)] * self._workers
        self._epoch, self._to_load, self._globals = epoch, to_load, (0, Drawn([]))
        self._drawn, self._dropped = 0, math.inf if epoch < self._start.epoch else count
        self._count, self._last_worker = count, self._workers
        self._turns = collections.deque[tuple[int, list[_Saved]]](maxlen=8)
        return count

    def spot(self, count: int) -> Spot:
        """Returns the spot after so many batches of this epoch."""
        turn = next((each for each in reversed(self._turns) if each[0] <= count), None)
        is_of_use = turn and (self._is_indexed or self._has_state)
        return Spot(self._epoch, count, states.encode(turn) if is_of_use else b"")

    def spot_of_next_epoch(self) -> Spot:
        """Returns the spot at which the next epoch begins, once this one has ended."""
        is_of_use = self._is_indexed and self._outlasts_epochs
        return Spot(self._epoch + 1, 0, states.encode((0, self._saved)) if is_of_use else b"")

    def _patch(self) -> None:
        signal_handling._SIGCHLD_handler_set = True  # Its own would raise anywhere, even in the middle of a message.
        signal.signal(signal.SIGCHLD, _end_if_a_worker_has_died)
        for kind in _ITERATORS:
            kind._next_index = _around(kind._next_index, self._next_index)
            kind._next_data = _around(kind._next_data, self._next_data)
        for kind in _FETCHERS:
            kind.fetch = _around(kind.fetch, self._fetch)

    def _next_index(self, draw: Callable[[Any], Any], iterator: Any) -> Any:
        if iterator._dataset is not self._dataset or type(iterator) not in _ITERATORS:
            return draw(iterator)
        if self._dropped == math.inf and not self._is_indexed:
            raise StopIteration
        while True:
            indices, self._drawn = draw(iterator), self._drawn + 1
            if self._drawn > self._dropped or not self._is_indexed:
                seed = None if self._seed is None else mixed(self._seed, self._epoch, self._drawn)
                return _Task(indices, seed, self._to_load.pop(0) if self._to_load else None)

    def _next_data(self, wait: Callable[[Any], Any], iterator: Any) -> Any:
        try:
            fetched = wait(iterator)
        except (RuntimeError, ConnectionError, EOFError, FileNotFoundError) as error:
            workers = getattr(iterator, "_workers", ())
            if not all(x.is_alive() for x in workers) or (workers and isinstance(error, ConnectionError | EOFError)):
                raise Died from error
            raise
        if not isinstance(fetched, _Fetched):
            return fetched
        if fetched.error:
            raise crossing.unpacked_error(fetched.error)
        if fetched.worker <= self._last_worker:
            self._turns.append((self._count, list(self._saved)))
        state, behind = self._saved[fetched.worker]
        self._saved[fetched.worker] = (state, behind + 1) if fetched.state is None else (fetched.state, 0)
        self._count, self._last_worker, self.examples = self._count + 1, fetched.worker, fetched.examples
        return fetched.batch

    def _fetch(self, fetch: Callable[[Any, Any], Any], fetcher: Any, task: Any) -> Any:
        """Runs in a worker, if there are any."""
        if not isinstance(task, _Task):
            return fetch(fetcher, task)
        worker = torch_data.get_worker_info()
        number = worker.id if worker else 0
        if self._globals[0] != os.getpid():
            self._globals = os.getpid(), Drawn(global_generators() if task.seed is None else [])
        if not isinstance(fetcher.collate_fn, _Counting):
            fetcher.collate_fn = _Counting(fetcher.collate_fn, fetcher.auto_collation)
        try:
            if task.saved:
                self._load(fetcher, task.saved[0])
                for _ in range(task.saved[1]):
                    fetch(fetcher, task.indices)
            # Without workers, the sampler draws from the same generators.
            is_shared = self._draws_between and not worker and task.seed is not None
            with generators_restored() if is_shared else contextlib.nullcontext():
                if task.seed is not None:
                    seed_apart(task.seed)
                batch = fetch(fetcher, task.indices)
            if is_huggingface_stream(self._dataset):
                self._dataset._starting_state_dict = None  # Or it would begin each pass there.
            return _Fetched(batch, number, self._state_if_due(fetcher), fetcher.collate_fn.examples)
        except StopIteration:
            raise
        except Exception as error:  # PyTorch would pass on only its text.
            packed = crossing.packed_error(error, traceback.extract_tb(error.__traceback__))
            return _Fetched(None, number, None, error=packed)

    def _state_if_due(self, fetcher: Any) -> bytes | None:
        counting: _Counting = fetcher.collate_fn
        if not self._is_indexed and not (self._has_state and counting.total >= counting.state_at):
            return None
        own = b""
        with contextlib.suppress(TypeError, NotImplementedError):
            own = states.encode(self._dataset.state_dict()) if self._has_state else b""
        self._has_state = bool(own)
        drawn = self._globals[1].changes(), self._kept.changes()
        state = states.encode([own, *drawn]) if own or any(drawn) else b""
        counting.state_at = counting.total + max(PROVING_RECORDS, len(state) // MARK_BYTES_A_RECORD) // 2
        return state if own or self._is_indexed else None

    def _load(self, fetcher: Any, state: bytes) -> None:
        own, of_globals, of_kept = states.decode(state) if state else (b"", {}, {})
        if own:
            self._dataset.load_state_dict(states.decode(own))
            if not self._is_indexed:
                fetcher.dataset_iter = iter(self._dataset)
        self._globals[1].apply(of_globals)
        self._kept.apply(of_kept)


class _Counting:
    """A fetcher's collator, which counts the examples that it is given."""

    def __init__(self, collate: Callable[[Any], Any], takes_lists: bool) -> None:
        self._collate, self._takes_lists = collate, takes_lists
        self.examples: tuple[int, int] | None = None
        self.total = self.state_at = 0

    def __call__(self, examples: Any) -> Any:
        is_list = self._takes_lists and isinstance(examples, list)
        self.examples = (len(examples), sum(each is not None for each in examples)) if is_list else None
        self.total += len(examples) if is_list else 1
        with as_data_fault(self._collate):
            return self._collate(examples)


def _end_if_a_worker_has_died(*_: object) -> None:
    try:
        torch._C._error_if_any_worker_fails()
    except RuntimeError:
        os._exit(1)


def _around(method: Callable[..., Any], hook: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *arguments: hook(method, *arguments)
