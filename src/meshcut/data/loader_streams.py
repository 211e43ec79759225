"""Reads a PyTorch `DataLoader` over an iterable dataset as a stream of examples, in the loader's own order.

With workers, each iterates its own copy of the dataset and sees `get_worker_info`, and they give a batch each in turn.
The stream's state has that of each worker at the start of a turn, and the number of examples since.
"""

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
from torch.utils import data as torch_data

from meshcut.data.cursor import Form
from meshcut.data.items import END, Item, Start
from meshcut.data.loaders import collated, own_collator, require_repeated
from meshcut.data.looping import Home
from meshcut.data.old_passes import SeededPass, for_pass, is_huggingface_stream, known_shuffles
from meshcut.data.records import hash_record
from meshcut.data.samplers import plain_loader
from meshcut.data.seeding import Generators, mixed
from meshcut.data.sources import Opened, Streamed
from meshcut.data.stacking import Records, stacked
from meshcut.data.workers import InWorker, WorkerDied


class LoadedStream(Streamed):
    """The examples of a DataLoader whose dataset can only be iterated. The next pass fills a short last batch.

    If the loader has `batch_size=None` and `gives_batches`, each of its items is a batch.
    """

    gives_tensors = may_be_ragged = True
    keeps_workers_batches = False
    """Whether each batch of a worker is one record."""

    def __init__(self, loader: torch_data.DataLoader[Any], gives_batches: bool = False) -> None:
        loader = plain_loader(loader)
        self._loader, self.batch_size = loader, loader.batch_size
        self._has_collated = False
        self.gives_batches = gives_batches and not loader.batch_size
        self.collator = own_collator(loader) if loader.batch_size else None
        is_copied = loader.num_workers or hasattr(loader.dataset, "load_state_dict")
        self.home = Home.ANYWHERE if is_copied else Home.HERE
        super().__init__()

    def hash_records(self) -> int:
        """The rest of the records are vouched for by the place."""
        return hash_record([self.hash_of_first()])

    @functools.cached_property
    def form(self) -> Form:
        """Several workers take turns, so their number and the batch size decide the order."""
        loader, order = self._loader, known_shuffles(self._loader.dataset)
        order += [loader.num_workers, loader.batch_size or 0] if loader.num_workers > 1 else []
        return Form(lanes=1, shuffle=hash_record(order) if order else 0)

    def loop(self, start: Start) -> Iterator[Item | None]:
        state = start.mark
        for passes in itertools.count(start.passes):
            records, save = self.open(0, passes, start.seed, state)
            yield from (Item(each, save) for each in records)
            yield Item(END)
            state = None

    def open(self, lane: int, passes: int, seed: int, state: bytes | None) -> Opened:
        loader = self._loader
        own = loader.generator.initial_seed() if loader.generator else 0
        dataset = for_pass(loader.dataset, passes, seed)
        if not loader.num_workers:
            return _open(loader, dataset, Generators.of_seed(mixed(own, seed, passes)), state)
        states, skipped = msgspec.msgpack.decode(state) if state else ([b""] * loader.num_workers, 0)

        def start(number: int, state: bytes, skipped: int) -> InWorker:
            batches = functools.partial(_batches_of_worker, loader, dataset, state, self.keeps_workers_batches)
            own_seed = mixed(own, seed, passes, number)
            return InWorker(loader, number, own_seed, dataset, lambda: itertools.islice(batches(), skipped, None))

        turns = _Turns(states, skipped)
        has_state = is_huggingface_stream(dataset) or hasattr(dataset, "state_dict")
        return Opened(turns.examples(start), turns.save if has_state else None)

    def assemble(self, records: Records) -> Any:
        if not self.batch_size:
            return stacked(records)

        def collate() -> Any:
            return collated(self._loader.collate_fn, list(records.load(range(len(records)))), records.seed)

        if self.collator and not self._has_collated:
            require_repeated(collate)
            self._has_collated = True
        return collate()


def _open(loader: torch_data.DataLoader[Any], dataset: Any, generators: Generators, state: bytes | None) -> Opened:
    group = loader.batch_size if loader.batch_size and loader.drop_last else 1
    convert = None if loader.batch_size else loader.collate_fn
    return SeededPass(dataset, generators, state, group, convert).opened()


def _batches_of_worker(
    loader: torch_data.DataLoader[Any], dataset: Any, state: bytes, is_one_record: bool
) -> Iterator[tuple[list[Any], bytes]]:
    """Yields each batch's examples, and the worker's state after them."""
    examples, save = _open(loader, dataset, Generators(), state)
    while batch := list(itertools.islice(examples, loader.batch_size or 1)):
        yield [batch] if is_one_record else batch, save() if save else b""


class _Revived(Iterator[tuple[Any, bytes]]):
    """A worker's batches. If it dies, another repeats its work, from the state that the lane has proved."""

    def __init__(self, start: Callable[[bytes, int], InWorker], state: bytes) -> None:
        self._start, self._state, self._since = start, state, 0
        self._worker = start(state, 0)

    def __next__(self) -> tuple[Any, bytes]:
        try:
            batch, state = next(self._worker)
        except WorkerDied:
            self._worker = self._start(self._state, self._since)
            batch, state = next(self._worker)
        self._since += 1
        return batch, state


class _Turns:
    """Follows the workers, which give a batch each in the order of their numbers until they have no more."""

    def __init__(self, states: list[bytes], skipped: int) -> None:
        self._at_turn, self._since = states, skipped

    def save(self) -> bytes:
        return msgspec.msgpack.encode([self._at_turn, self._since])

    def examples(self, start: Callable[[int, bytes, int], InWorker]) -> Iterator[Any]:
        states, skipped = list(self._at_turn), self._since
        workers = {number: _Revived(functools.partial(start, number), state) for number, state in enumerate(states)}
        while workers:
            for number in list(workers):
                batch, states[number] = next(workers[number], ([], states[number]))
                if not batch:
                    del workers[number]
                for example in batch[skipped:]:
                    self._since += 1
                    yield example
                skipped = max(skipped - len(batch), 0)
            self._at_turn, self._since = list(states), skipped
