"""Gives an evaluation the batches of a trainer's own loader, each with the weight that the trainer gives its loss."""

from collections.abc import Callable, Iterator, Sized
from dataclasses import dataclass, field
from typing import Any

import torch

from meshcut.data.looping import Looping, Track
from meshcut.data.loops import END, Item, Loop, Start
from meshcut.data.seeding import seed_all
from meshcut.data.skipping import Skipper
from meshcut.data.sources import forget_source
from meshcut.errors import DataFault
from meshcut.frontend.torch.trainer.arguments import library_class
from meshcut.frontend.torch.trainer.loop import Loaders, require_fork
from meshcut.job.evaluation import Evaluation, Pass


@dataclass(frozen=True, eq=False)
class TrainersSet(Evaluation):
    """The evaluation on one of a trainer's sets. Its `data` returns the `Loaders`."""

    name: str = field(kw_only=True)

    def _whole_pass(self) -> Pass:
        loader, loop = self.data().sets[self.name], _SetLoop(self.data, self.name)
        is_counted = isinstance(loader.dataset, Sized) and not isinstance(
            loader.dataset, torch.utils.data.IterableDataset
        )
        return Pass(loop.batch, len(loader) if is_counted else loop.count(), is_computed=True)


class _SetLoop(Loop):
    def __init__(self, loaders: Callable[[], Loaders], name: str) -> None:
        self._loaders, self._name = loaders, name
        self._open: tuple[int, Looping] | None = None
        super().__init__()
        forget_source(self)

    def digests(self, record: Any, digest: int) -> list[int]:
        return [digest]

    def loop(self, start: Start) -> Iterator[Item | None]:
        require_fork(start)
        trainer, loader = self._loaders().trainer, self._loaders().sets[self._name]
        keeps_all = library_class(trainer).__name__ == "Seq2SeqTrainer"
        gather = trainer.accelerator.gather if keeps_all else trainer.accelerator.gather_for_metrics
        seed_all(trainer.args.seed)
        Skipper(loader)
        for batch in loader:
            yield Item({"inputs": batch, "weight": len(gather(torch.zeros(trainer.args.eval_batch_size)))})
        yield Item(END)

    def count(self) -> int:
        looping = Looping(self, Track(self._name))
        while looping.next().record is not END:
            pass
        return looping.at.length

    def batch(self, number: int) -> Any:
        opened, self._open = self._open, None
        given, looping = opened if opened and opened[0] <= number else (0, Looping(self, Track(self._name)))
        for _ in range(given, number + 1):
            if (batch := looping.next().record) is END:
                raise DataFault(
                    f'The trainer\'s loader for "{self._name}" gives fewer batches than it did, or than its `len`.'
                )
        self._open = number + 1, looping
        return batch
