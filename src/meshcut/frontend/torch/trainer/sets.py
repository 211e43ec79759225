"""Gives an evaluation the batches of a trainer's own loader, each with the weight that the trainer gives its loss."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import torch
from torch.utils.data import BatchSampler, IterableDataset

from meshcut.data.loops import END, Item, Start
from meshcut.data.one_pass import OnePass
from meshcut.data.seeding import seed_all
from meshcut.data.skipping import Skipper
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.frontend.torch.trainer.arguments import library_class
from meshcut.frontend.torch.trainer.loop import Loaders, OfTrainer, Refusing
from meshcut.job.evaluation import Evaluation, Pass


@dataclass(frozen=True, eq=False)
class TrainersSet(Evaluation):
    """The evaluation on one of a trainer's sets. Its `data` returns the `Loaders`."""

    name: str = field(kw_only=True)

    def _whole_pass(self) -> Pass:
        loader, batches = self.data().sets[self.name], OnePass(_SetLoop(self.data, self.name))
        is_counted = not isinstance(loader.dataset, IterableDataset) and type(loader.batch_sampler) is BatchSampler
        return Pass(batches.batch, len(loader) if is_counted else sum(1 for _ in batches), is_computed=True)


class _SetLoop(OfTrainer):
    def __init__(self, loaders: Callable[[], Loaders], name: str) -> None:
        self._name = name
        super().__init__(loaders)

    @property
    def loader(self) -> Any:
        return self._loaders().sets[self._name]

    def digests(self, record: Any, digest: int) -> list[int]:
        return [digest]

    def in_a_fork(self, start: Start) -> Iterator[Item | None]:
        trainer, loader = self._loaders().trainer, self.loader
        keeps_all = library_class(trainer).__name__ == "Seq2SeqTrainer"
        gather = trainer.accelerator.gather if keeps_all else trainer.accelerator.gather_for_metrics
        seed_all(trainer.args.seed)
        trainer.model.eval()  # A collator may ask.
        wire = Tripwire(Refusing("An evaluation's data follows the trainer's steps, but a run's never changes."), "", 0)
        trainer.state = copy.copy(trainer.state)
        vars(trainer.state).update(global_step=wire, epoch=wire)
        Skipper(loader)
        for batch in loader:
            yield Item({"inputs": batch, "weight": len(gather(torch.zeros(trainer.args.eval_batch_size)))})
        yield Item(END)
