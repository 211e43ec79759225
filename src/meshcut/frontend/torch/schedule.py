"""Runs the user's real scheduler on the host. The values that it sets reach the step with each batch.

So the program does not depend on the schedule, and no scheduler has to be traced or saved.
"""

import copy
import inspect
import sys
import warnings
from collections.abc import Callable, Iterator
from numbers import Real
from typing import Any

import numpy as np
import torch
from torch.optim import lr_scheduler

from meshcut.errors import BadInput
from meshcut.job.user_code import user_code

PROBED_STEPS = 1000
"""A setting other than the learning rate follows the schedule if it changes within this many steps."""
_REMEMBERED_STEPS = 4096
"""A recovery goes back to the latest commit, and so mostly finds its steps among these."""
_WITHOUT_MEMORY = (lr_scheduler.LambdaLR, lr_scheduler.OneCycleLR, lr_scheduler.CyclicLR)
"""The schedulers whose values depend on `last_epoch` alone, so that they can jump to any step."""
_SET_BY_SCHEDULERS = ("param_groups", "step", "_opt_called")

Settings = dict[str, Any]
"""The optimizer's settings, by names such as "0/lr" and "0/betas/1", which begin with the number of a group."""


def settings_of(optimizer: torch.optim.Optimizer) -> Settings:
    """Returns all that the optimizer's groups hold, but for their parameters."""

    def flat(name: str, value: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(value, tuple | list):
            yield from ((f"{name}/{index}", each) for index, each in enumerate(value))
        else:
            yield name, value

    groups = [(index, item) for index, group in enumerate(optimizer.param_groups) for item in group.items()]
    wanted = [(f"{index}/{key}", value) for index, (key, value) in groups if key not in ("params", "param_names")]
    return dict(item for name, value in wanted for item in flat(name, value))


def apply_settings(optimizer: torch.optim.Optimizer, settings: Settings) -> None:
    """Writes some settings to the optimizer's groups."""
    for name, value in settings.items():
        index, key, *place = name.split("/")
        group = optimizer.param_groups[int(index)]
        if place:
            items = group.get(key, ())
            value = (*items[: int(place[0])], value, *items[int(place[0]) + 1 :])
        group[key] = value


class Schedule:
    """The values that a scheduler gives an optimizer's settings at each step."""

    def __init__(self, make: Callable[[Any], Any], optimizer: torch.optim.Optimizer) -> None:
        self._make, self._original = make, _stand_in(optimizer)
        self._start()
        self.first = settings_of(self._optimizer)
        """Every setting at the first step."""
        self._require_plain_step()
        self.varying = self._find_varying()
        """The names of the settings that follow the schedule."""
        self._recent: dict[int, dict[str, np.float32]] = {}
        self._start()

    def __call__(self, step: int) -> dict[str, np.float32]:
        """Returns the varying settings after the scheduler has been stepped `step` times."""
        if step not in self._recent:
            with user_code(f"running the schedule to step {step}", remedy="Correct the schedule."):
                self._go_to(step)
            if len(self._recent) == _REMEMBERED_STEPS:
                del self._recent[next(iter(self._recent))]
            self._recent[step] = self._checked(settings_of(self._optimizer))
        return self._recent[step]

    def _start(self) -> None:
        self._optimizer, self._position = _stand_in(self._original), 0
        with user_code("calling schedule", remedy="It must take the optimizer and return a scheduler."):
            self._scheduler = self._make(self._optimizer)
            self._step = self._scheduler.step
        self._first_epoch = getattr(self._scheduler, "last_epoch", 0)
        self._optimizer._opt_called = True  # type: ignore[attr-defined]  # Or PyTorch warns of the order of the calls.

    def _go_to(self, step: int) -> None:
        if type(self._scheduler) in _WITHOUT_MEMORY and step:
            self._scheduler.last_epoch = self._first_epoch + step - 1
            self._position = step - 1
        elif step < self._position:
            self._start()
        count, self._position = step - self._position, sys.maxsize  # If the scheduler raises, it has to start again.
        for _ in range(count):
            self._step()
        self._position = step

    def _require_plain_step(self) -> None:
        try:
            inspect.signature(self._step).bind()
        except TypeError as error:
            code = getattr(self._make, "__code__", None)
            raise BadInput(
                f"The schedule{f' at {code.co_filename}:{code.co_firstlineno}' if code else ''} is a "
                f"{type(self._scheduler).__name__}, whose step() is {error}.\nA schedule may depend only on the "
                "number of the step. To react to the loss, keep a factor in a buffer, update it with torch.where, and "
                'set group["lr"] from it in the step.'
            ) from None

    def _find_varying(self) -> list[str]:
        varying = {name for name, value in self.first.items() if name.endswith("/lr") and value is not None}
        with warnings.catch_warnings(action="ignore"):
            for _ in range(PROBED_STEPS):
                try:
                    self._step()
                except Exception:  # A short schedule has ended. A run that gets here will report that.
                    break
                varying.update(self._changed(settings_of(self._optimizer)))
        odd = [name for name in varying if isinstance(self.first[name], bool) or not isinstance(self.first[name], Real)]
        own, original = vars(self._optimizer), vars(self._original)
        odd += [name for name in own.keys() - _SET_BY_SCHEDULERS if original.get(name) is not own[name]]
        if odd:
            raise BadInput(
                f'The schedule changes the optimizer\'s "{min(odd)}". Only the numbers in its param_groups may change.'
            )
        return [name for name in self.first if name in varying]

    def _changed(self, settings: Settings) -> list[str]:
        return [name for name, value in self.first.items() if value is not settings[name] and value != settings[name]]

    def _checked(self, settings: Settings) -> dict[str, np.float32]:
        """The optimizer may have tested a setting's sign, as in `if momentum != 0`, so that must not change either."""
        for name in self._changed(settings):
            old, new = self.first[name], settings[name]
            if name not in self.varying or (not name.endswith("/lr") and np.sign(old) != np.sign(new)):
                raise BadInput(
                    f'The schedule takes the setting "{name}" from {old} to {new} by step {self._position + 1}, but '
                    "the step is compiled once. A setting other than the learning rate must keep its sign, and may "
                    f"change only if it begins to within {PROBED_STEPS} steps."
                )
        return {name: np.float32(settings[name]) for name in self.varying}


def _stand_in(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Returns an optimizer with the same parameters, and with settings of its own."""
    other = object.__new__(type(optimizer))
    vars(other).update(vars(optimizer))
    other.param_groups = [copy.copy(group) for group in optimizer.param_groups]
    return other
