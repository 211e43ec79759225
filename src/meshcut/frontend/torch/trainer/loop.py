"""Gives each step the batches that a trainer's own loop does. That loop runs in a fork, where it trains nothing.

A step gets its *parts*, which are the batches for which the loop would call `training_step`.
"""

import abc
import copy
import gc
import itertools
import math
import queue
import threading
from collections.abc import Callable, Iterator
from functools import cached_property
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch.utils.data import BatchSampler, IterableDataset

from meshcut.data.cursor import Form, Place
from meshcut.data.forks import NeedsThisProcess
from meshcut.data.lending import on_loan
from meshcut.data.loops import Item, Loop, Start
from meshcut.data.one_pass import OnePass
from meshcut.data.records import count_rows, hash_record
from meshcut.data.seeding import Generators
from meshcut.data.skipping import Skipper, Spot
from meshcut.errors import DataFault
from meshcut.frontend.torch.recording.watch import Watch
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.trainer.sharing import Sharing, name_of

_PLAIN_SAMPLERS = ("SequentialSampler", "RandomSampler", "SeedableRandomSampler", "_InfiniteConstantSampler")
"""Their order is the same for any batch size."""
_IN_A_FORK = (
    "A trainer's data is read in a fork, so it may not use JAX, and its batches must be picklable. Nor may it wait for "
    "a thread that the job has started, or use an encrypted connection of the job's that does not reconnect."
)
_READS_MODE = (
    "The trainer's training data reads the model's `training`. In train() that is False for the batches at the start "
    "or after an evaluation, which a run does not repeat."
)


class Loaders:
    """One trainer with its loaders, which only a fork ever iterates over."""

    def __init__(self, trainer: Any, generators: Generators) -> None:
        """`generators` are the global ones, as `train` would find them."""
        self.trainer, self.generators, sets = trainer, generators, trainer.eval_dataset
        names = {f"eval_{x}": [x] for x in sets} if isinstance(sets, dict) else {} if sets is None else {"eval": []}
        with generators.in_use():
            self.training = trainer.get_train_dataloader()
        with Generators().in_use():
            self.sets = {name: trainer.get_eval_dataloader(*arguments) for name, arguments in names.items()}
        self.keeps_mode = trainer.model.training and trainer.args.eval_strategy == "no"
        """Whether `train` would fetch every batch with the model in training mode."""
        self.sharing = Sharing(trainer, {"loader": self.training} | self.sets)


class OfTrainer(Loop):
    """A loop that spoils its trainer, and so always runs in a fork."""

    has_one_iterator = False

    def __init__(self, loaders: Callable[[], Loaders]) -> None:
        self._loaders = loaders
        super().__init__()

    @property
    @abc.abstractmethod
    def loader(self) -> Any:
        """The trainer's loader that it reads."""

    @abc.abstractmethod
    def in_a_fork(self, start: Start) -> Iterator[Item | None]:
        """Does what `loop` does."""

    def loop(self, start: Start) -> Iterator[Item | None]:
        if start.is_in_a_fork:
            yield from self.in_a_fork(start)
            return
        if self.loader.num_workers:
            raise DataFault(f"{_IN_A_FORK} With a connection that the job has opened, give dataloader_num_workers=0.")
        unmarked = (item and Item(item.batch) for item in self.in_a_fork(start))  # Nothing could prove a skip.
        try:
            yield from on_loan(self.loader, lambda: unmarked)
        except NeedsThisProcess:
            raise DataFault(f"{_IN_A_FORK} Open that when the dataset is read, and not in `build`.") from None


class TrainersLoop(OfTrainer):
    """A stream whose items are whole steps, and whose one pass is all of `train`."""

    follows_runs_seed = False

    def __init__(self, loaders: Callable[[], Loaders]) -> None:
        self._rows = dict[int, tuple[int, int]]()
        super().__init__(loaders)

    @property
    def loader(self) -> Any:
        return self._loaders().training

    def parts(self, batch: Any) -> list[Any]:
        return parts_of(batch)

    @property
    def _sampler(self) -> str:
        batches = self._loaders().training.batch_sampler
        return type(batches.sampler).__name__ if type(batches) is BatchSampler else ""

    @cached_property
    def form(self) -> Form:
        """A place counts rows. It holds for another batch size only if as many rows are then the same examples."""
        args, loader = self._loaders().trainer.args, self._loaders().training
        size, rows = args.train_batch_size, count_rows(self.first()["parts"][0])
        is_stream = isinstance(loader.dataset, IterableDataset)
        is_plain = self._sampler in _PLAIN_SAMPLERS and not loader.batch_sampler.drop_last
        is_plain = is_plain and not rows % size and not (is_stream and loader.num_workers > 1)
        order = [args.seed, args.data_seed or 0, 0 if is_stream else len(loader.dataset)]
        order += [rows // size] if is_plain else [size, loader.num_workers * is_stream]
        return Form(0, 1, hash_record(order), batch_size=size)

    def place_of_old(self, place: Place, form: Form) -> Place:
        """Release 0.3.0 counted a trainer's steps. It had the trainer's order only for its default sampler."""
        steps = place.step if form.lanes else place.passes * form.size + place.taken
        if steps not in self._rows:
            self._rows[steps] = self._rows_before(steps)
        rows, of_earlier_epochs = self._rows[steps]
        is_same = not place.passes if form.lanes else self._sampler in ("SequentialSampler", "SeedableRandomSampler")
        if rows != of_earlier_epochs and not is_same:
            raise DataFault(
                "Release 0.3.0 had another order for this epoch than trainer.train() has, so the rest of it would "
                f"repeat some examples and skip others. Give --place data={of_earlier_epochs} to begin the epoch "
                "again, or let that release finish the epoch."
            )
        return Place(place.step, taken=rows, digest=None)

    def _rows_before(self, steps: int) -> tuple[int, int]:
        """Returns the rows of so many steps, and of the epochs that end among them."""
        rows = of_earlier_epochs = epochs = 0
        for step, batch in enumerate(itertools.islice(OnePass(copy.copy(self)), steps + 1)):
            if math.ceil(batch["epoch"]) > epochs:
                of_earlier_epochs, epochs = rows, math.ceil(batch["epoch"])
            rows += sum(map(count_rows, parts_of(batch))) * (step < steps)
            if step + 1 == steps and batch["epoch"] == epochs:  # The data may end here.
                return rows, rows
        return rows, of_earlier_epochs

    def rest(self, batch: Any, rows: int) -> Any:
        ends = list(itertools.accumulate(map(count_rows, parts := parts_of(batch))))
        if rows not in ends:
            raise DataFault(
                "The run's place lies inside one of the trainer's batches. Choose a batch size that divides the "
                "examples so far, or move the place with --place."
            )
        return batch | _with_parts(parts[ends.index(rows) + 1 :], len(batch["parts"]))

    def in_a_fork(self, start: Start) -> Iterator[Item | None]:
        """The trainer's loop calls back, so it needs a thread. That runs only while an item is awaited."""
        items, turns = queue.SimpleQueue[Item | BaseException | None](), threading.Semaphore(0)

        def put(item: Any) -> None:
            items.put(item)
            turns.acquire()

        threading.Thread(target=_IdleTraining(self._loaders(), start.mark, put).run, daemon=True).start()
        while not isinstance(item := items.get(), BaseException):
            yield item
            turns.release()
        raise item


def _with_parts(parts: list[Any], most: int) -> dict[str, Any]:
    """If an epoch's last step has fewer parts, one is repeated, so that the leaves stay."""
    present = {"present": np.ones(len(parts), np.int32)} if most > 1 else {}
    return {"parts": parts + parts[:1] * (most - len(parts))} | present


def parts_of(batch: Any) -> list[Any]:
    """Returns the batches for which a step calls `training_step`."""
    return list(batch["parts"][: len(batch.get("present", batch["parts"]))])


class Refusing(Alarm):
    """Refuses the data's use of a variable, in a fork."""

    def __init__(self, reason: str) -> None:
        super().__init__()
        self._reason = reason

    def ring(self, path: str) -> None:
        raise Crossing(f"{self._reason} Give the evaluation its own collator, in get_eval_dataloader.")


class _IdleTraining:
    """Takes the place of all that a trainer's loop does with its batches. It spoils the trainer."""

    def __init__(self, loaders: Loaders, mark: Any, put: Callable[[Any], None]) -> None:
        self._loaders, self._trainer, self._put = loaders, loaders.trainer, put
        self._first_step: int = mark[0] if mark else 0
        """The count of steps with which the marked epoch begins."""
        self._start = Spot(*mark[1]) if mark else Spot()
        self._skipper, self._watch = Skipper(loaders.training, self._start), Watch(loaders.sharing.reached())
        self._epoch, self._dropped, self._read = -1, 0, 0
        self._parts: list[Any] = []
        self._changed: set[str] = set()

    def run(self) -> None:
        trainer, loader, idle = self._trainer, self._loaders.training, lambda *_, **__: None
        vars(trainer).update(
            dict.fromkeys(("_maybe_log_save_evaluate", "_finalize_training", "_get_learning_rate"), idle),
            optimizer=SimpleNamespace(step=idle),
            lr_scheduler=SimpleNamespace(step=idle),
            get_train_dataloader=lambda: loader,
            _prepare_for_training=lambda *_: (torch.nn.Module(), loader),
            get_batch_samples=self._fetch,
            training_step=lambda *_, **__: torch.zeros(()),
            floating_point_ops=lambda _: 0,
        )
        vars(trainer.callback_handler).update(callbacks=[], on_epoch_begin=self._begin, on_step_end=self._end_step)
        for module in () if self._loaders.keeps_mode else trainer.model.modules():
            vars(module)["training"] = Tripwire(Refusing(_READS_MODE), "training", None)
        vars(gc)["collect"] = idle  # Accelerate would scan the whole heap, for seconds.
        try:
            with self._loaders.generators.in_use():
                trainer._inner_training_loop(trainer._train_batch_size, trainer.args)
            raise DataFault(
                f"trainer.train() ends after {(done := trainer.state.global_step)} steps, since its dataset or its "
                f"sampler gives less than its `len`. Train for {done} steps, or correct that `len`."
            )
        except BaseException as error:
            self._put(error)

    def _begin(self, _: Any, state: Any, control: Any) -> Any:
        self._epoch, self._read = self._epoch + 1, 0
        if self._epoch == self._start.epoch:
            state.global_step = self._first_step
        self._steps_before, state.log_history = state.global_step, None
        self._dropped = self._skipper.begin(self._epoch)
        self._watch.restart()
        return control

    def _fetch(self, batches: Iterator[Any], count: int, _: Any) -> tuple[list[Any], None]:
        """None stands for a batch that was dropped unfetched. One of those has to do for each earlier epoch."""
        if self._epoch < self._start.epoch:
            is_stream = isinstance(self._loaders.training.dataset, IterableDataset)
            parts = [] if self._read else [None] if is_stream else [*batches, None]  # A sampler runs as ever.
        else:
            parts = [None] * min(count, max(self._dropped - self._read, 0))
            parts += itertools.islice(batches, count - len(parts))
        if parts and self._parts:
            raise DataFault("This release of Transformers lets a step span two epochs. Install a later one.")
        self._parts, self._read = self._parts or parts, self._read + len(parts)
        if parts[-1:] != [None] and not self._watch.is_unchanged():
            found = self._watch.changed_variables()
            self._changed.update(name_of(each) for each in found if each.key != "current_gradient_accumulation_steps")
        return parts, None

    def _end_step(self, args: Any, state: Any, control: Any) -> Any:
        parts, self._parts = self._parts, []
        if (self._epoch, self._read) <= (self._start.epoch, self._start.batches):
            self._put(None)
        else:
            batch = _with_parts(parts, args.gradient_accumulation_steps) | {"changed": "\n".join(sorted(self._changed))}
            batch["epoch"] = torch.tensor(state.epoch, dtype=torch.float64)
            self._put(Item(batch, lambda: [self._steps_before, list(self._skipper.spot(self._read))]))
        if parts[-1] is not None:
            self._watch.restart()
        return control
