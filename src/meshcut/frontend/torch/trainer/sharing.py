"""Keeps a trainer's step apart from its loop and its data, which run ahead of the steps in a fork (loop.py).

In `train` all three share their variables. Here neither side would see what the other changes. So:

- the step may not change the data, nor what tells the loop to go on;
- it may not read what the data changes, which the fork reports with each batch, nor the loop's own records.

The data may hold the trainer or the model, which the step does change. wall.py has put tripwires in those variables.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from functools import cached_property
from types import ModuleType
from typing import Any

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.delivery import leaves_of
from meshcut.frontend.torch.recording.watch import Watch
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same
from meshcut.frontend.torch.state.holders import UNWALKED, attributes, has_users_code
from meshcut.frontend.torch.state.overlay import Overlay, wired
from meshcut.frontend.torch.symbolic import values
from meshcut.frontend.torch.symbolic.dtypes import tensor_of
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, contents_of
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.project.own_code import is_users_file

_DATA = ("train_dataset", "eval_dataset", "data_collator", "processing_class", "_tokenizer", "_eval_dataloaders")
_RECORDS = ("_tr_loss", "_total_loss_scalar", "current_flos")
_ORDERS = ("should_training_stop", "should_epoch_stop", "should_save", "should_evaluate")
_APART = ("pyarrow", "tokenizers", "accelerate.state", "accelerate.accelerator", "transformers.trainer_callback")
"""The objects of these modules are slow to look into, or are the loop's own."""
_MOST_ITEMS = 200
_REMEDY = "Have each side work the value out from `state.global_step` or from `set_epoch`, or put it in the batch."


class _Reached(Snapshot):
    """What a trainer's data reaches, short of some objects."""

    def __init__(self, roots: dict[str, Any], is_apart: Callable[[Any], bool], most: float = _MOST_ITEMS) -> None:
        self._is_apart = is_apart
        super().__init__(roots, most_items=most)

    def _look_into(self, walk: Any, visit: Any) -> Any:
        thing = visit.found.thing
        if type(thing) is ModuleType:
            is_apart = not is_users_file(vars(thing).get("__file__"))
        elif isinstance(thing, type):
            is_apart = not has_users_code(thing)
        else:
            is_apart = str(type(thing).__module__).startswith(_APART) or isinstance(thing, torch.optim.Optimizer)
        return visit.found if is_apart or self._is_apart(thing) else super()._look_into(walk, visit)


def with_real_data(trainer: Any) -> Any:
    """Gives their elements to the tensors in the data of a trainer that has been made in a recording."""

    def is_apart(thing: Any) -> bool:
        is_long = type(thing) in (list, tuple) and len(thing) > _MOST_ITEMS
        has_none = is_long and not any(map(torch.is_tensor, leaves_of(thing[0]).values()))
        return has_none or isinstance(thing, torch.nn.Module)

    data, real = {name: getattr(trainer, name, None) for name in _DATA}, {}
    owned = {id(x) for x in trainer.model.state_dict(keep_vars=True).values()} if trainer.model is not None else set()
    for path, tensor in _Reached(data, lambda x: x is trainer or is_apart(x), math.inf).tensors.items():
        is_data = isinstance(tensor, TracedTensor) and id(tensor) not in owned and not tensor.requires_grad
        contents = contents_of(tensor.clone(memory_format=torch.contiguous_format)) if is_data else None
        if contents and contents.value.is_known:
            array = values.contents(contents.value)
            with private.without_modes(), private.without_function_modes():
                real[id(tensor)] = copy = tensor_of(array).to(tensor.dtype)
                if path.endswith("._epoch"):  # A stream of Hugging Face's tells its workers in this way.
                    copy.share_memory_()
    if real:
        _Reached(data | {"trainer": trainer}, is_apart, math.inf).replace(real)
    return trainer


def name_of(place: Place) -> str:
    """Returns what a variable is known by in both processes."""
    return f"{place.group.owner.path}\t{place.key}"


class Sharing:
    """The variables between one trainer's step and its loaders."""

    def __init__(self, trainer: Any, loaders: dict[str, Any]) -> None:
        self._trainer, self._loaders = trainer, loaders
        self._places: dict[str, list[Place]] = {}

    def hide_from_recordings(self) -> None:
        """Spares each snapshot of the step a walk through the data and the tokenizer. `guarding` stands in for that."""
        trainer = self._trainer
        for owner in (trainer, trainer.callback_handler, trainer.accelerator):
            vars(owner)[UNWALKED] = frozenset({*_DATA, "train_dataloader", "eval_dataloader", "_dataloaders"})

    def reached(self, is_apart: Callable[[Any], bool] = lambda _: False) -> Snapshot:
        """Returns the variables that the data can read or change."""
        return _Reached({name: vars(self._trainer).get(name) for name in _DATA} | self._loaders, is_apart)

    @cached_property
    def _of_data_alone(self) -> tuple[Snapshot, Watch]:
        own = (self._trainer, self._trainer.args, self._trainer.lr_scheduler)
        found = self.reached(lambda thing: id(thing) in map(id, own) or isinstance(thing, torch.nn.Module))
        if found.has(self._trainer.optimizer) or found.has(self._trainer.lr_scheduler):
            raise Crossing(
                f"The trainer's data holds its optimizer or its scheduler, but runs ahead of them.\n{_REMEDY}"
            )
        return found, Watch(found)

    def _places_of(self, changed: str) -> list[Place]:
        if changed not in self._places:
            names = [each.split("\t", 1) for each in changed.splitlines()]
            groups = list(self.reached().groups()) if names else []
            found = [place for path, key in names for x in groups if x.owner.path == path for place in _named(x, key)]
            self._places[changed] = [place for place in found if place.is_variable]
        return self._places[changed]

    def _orders(self) -> dict[str, Any]:
        trainer = self._trainer
        found = {f"control.{name}": getattr(trainer.control, name) for name in _ORDERS}
        return found | {"state.max_steps": trainer.state.max_steps} | {x: vars(trainer).get(x) for x in _DATA}

    @contextlib.contextmanager
    def guarding(self, who: str, changed: str = "") -> Iterator[None]:
        """Returns the context for a step or an evaluation. Each line of `changed` is the name of a variable."""
        watch, orders, places, alarm = self._of_data_alone[1], self._orders(), self._places_of(changed), Alarm()
        unmade = Overlay.of((x.group.holder, x.key, None) for x in places if x.key not in x.group.holder.read())
        watch.restart()
        try:
            with unmade.shown(), wired(places, alarm) as assigned:
                yield
        finally:
            if alarm.path:
                reason = f"{who} reads `{alarm.path}`, which the trainer's data changes. It would never see that."
                raise Crossing("\n".join([reason, *alarm.lines, _REMEDY])) from None
        assigned += [name for name, now in self._orders().items() if not is_same(orders[name], now)]
        if not watch.is_unchanged():
            assigned += [place.path for place in watch.changed_variables()]
            self._of_data_alone[0].restore()
        if assigned:
            reason = f"{who} changes `{assigned[0]}`, but the trainer's loop and its data run ahead of the steps."
            raise Crossing(f"{reason}\n{_REMEDY} To end a run early, steer it under meshcut.open.")

    @contextlib.contextmanager
    def without_records(self) -> Iterator[None]:
        """Returns the context for `training_step`. What the loop has noted of earlier steps is the run's to keep."""
        trainer, alarm, history = self._trainer, Alarm(), self._trainer.state.log_history
        owners = [*((trainer, name) for name in _RECORDS), (trainer.state, "total_flos")]
        wires = Overlay.of((attributes(owner, [name]), name, Tripwire(alarm, name, None)) for owner, name in owners)
        history.insert(0, Tripwire(alarm, "state.log_history", None))
        try:
            with wires.shown(), alarm.armed():
                yield
        finally:
            del history[:1]
            if alarm.path:
                reason = f"The step reads `{alarm.path}`, which a run does not keep."
                raise Crossing("\n".join([reason, *alarm.lines, "Keep what it needs in an attribute."])) from None


def _named(group: Any, name: str) -> list[Place]:
    """Returns a group's variable of some name. An object's attributes may have yet to gain it."""
    keys = [key for key in group.contents if str(key) == name]
    are_attributes = group.holder.live is getattr(group.owner.thing, "__dict__", group)
    return [group.place(key) for key in keys or [name] * are_attributes]
