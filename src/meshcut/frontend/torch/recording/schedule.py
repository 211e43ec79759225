"""Runs the user's real scheduler on the host. The values that it sets reach the step with each batch.

So the program does not depend on the schedule, and no scheduler has to be traced or saved.
"""

import array
import dis
import inspect
import sys
import warnings
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from numbers import Integral, Real
from types import FunctionType, MappingProxyType
from typing import Any

import numpy as np
import torch
from torch.optim import lr_scheduler

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.delivery import leaves_of
from meshcut.frontend.torch.recording.watch import state_of_tensor
from meshcut.frontend.torch.state.changes import definition_of
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.state.settings import keeping_settings
from meshcut.frontend.torch.tracing.session import LEAST_DATASET
from meshcut.job.user_code import user_code
from meshcut.project.own_code import is_model_file
from meshcut.support.objects import nested_code

PROBED_STEPS = 1000
"""A setting other than the learning rate follows the schedule if it changes within this many steps."""
_REMEMBERED_STEPS = 4096
"""A recovery goes back to the latest commit, and so mostly finds its steps among these."""
_REMEMBERED_VALUES = 1 << 23
"""So many of the earliest values are kept too, since a recheck asks for them in turn with those of the present step."""
_WITHOUT_MEMORY: tuple[type, ...] = (lr_scheduler.LambdaLR, lr_scheduler.OneCycleLR, lr_scheduler.CyclicLR)
"""The schedulers whose values depend on `last_epoch` alone, unless the user's function counts. They can jump."""
_SET_BY_A_JUMP = ("scheduler.last_epoch", "scheduler._step_count", "scheduler._last_lr", "optimizer.param_groups")
_CHANGERS = {name for kind in (list, dict, set, deque) for name in dir(kind)} - {*dir(tuple), *dir(frozenset)}
_CHANGERS = _CHANGERS - {*dir(MappingProxyType)} | {"setattr", "__setattr__", "delattr", "exec", "fill", "put", "step"}
"""The names of the functions and methods that change an object."""

Settings = dict[str, Any]
"""The optimizer's settings, by names such as "0/lr" and "0/betas/1", which begin with the number of a group."""


def _optimizers_in(nest: Any) -> list[Any]:
    return [each for each in leaves_of(nest).values() if isinstance(each, torch.optim.Optimizer)]


def _groups_of(optimizer: Any) -> list[dict[str, Any]]:
    """Returns the groups of an optimizer, or those of several, one after another."""
    return [group for each in _optimizers_in(optimizer) for group in each.param_groups]


def settings_of(optimizer: Any) -> Settings:
    """Returns all that the optimizer's groups hold, but for their parameters."""

    def flat(name: str, value: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(value, tuple | list):
            yield from ((f"{name}/{index}", each) for index, each in enumerate(value))
        else:
            yield name, value

    groups = [(index, item) for index, group in enumerate(_groups_of(optimizer)) for item in group.items()]
    wanted = [(f"{index}/{key}", value) for index, (key, value) in groups if key not in ("params", "param_names")]
    return dict(item for name, value in wanted for item in flat(name, value))


def apply_settings(optimizer: Any, settings: Settings) -> None:
    """Writes some settings to the optimizer's groups."""
    groups = _groups_of(optimizer)
    for name, value in settings.items():
        index, key, *place = name.split("/")
        group = groups[int(index)]
        if place:
            items = group.get(key, ())
            value = (*items[: int(place[0])], value, *items[int(place[0]) + 1 :])
        group[key] = value


def stepping(scheduler: Any) -> Callable[[], object]:
    """Returns what steps a scheduler, or each of a list, a tuple or a dict of them in turn."""
    if hasattr(scheduler, "step") or not isinstance(scheduler, list | tuple | dict):
        return scheduler.step  # type: ignore[no-any-return]
    steps = [stepping(each) for each in (scheduler.values() if isinstance(scheduler, dict) else scheduler)]
    for step in steps:
        inspect.signature(step).bind()
    return lambda: [step() for step in steps]


def _is_pure(scheduler: Any) -> bool:
    """Tells whether the functions that a scheduler was given have no way to remember anything, at any step."""
    given = [value for name, value in vars(scheduler).items() if name != "optimizer"]
    reached = Snapshot({"given": given}, most_items=LEAST_DATASET)
    codes = [each.__code__ for each in reached.instances(FunctionType) if is_model_file(each.__code__.co_filename)]
    for code in (inner for each in codes if not each.co_name.endswith("init__") for inner in nested_code(each)):
        for each in dis.get_instructions(code):
            is_outer = each.opname.endswith(("ATTR", "SUBSCR", "SLICE", "GLOBAL")) or each.argval in code.co_freevars
            if each.opname.startswith(("STORE", "DELETE")) and is_outer:
                return False
        if not _CHANGERS.isdisjoint(code.co_names):
            return False
    return not reached.instances(Iterator)


class Schedule:
    """The values that a scheduler gives an optimizer's settings at each step.

    Between calls the optimizer has its first values for those that vary. The tape judges any other change.
    """

    def __init__(self, function: Callable[[Any], Any], optimizer: Any) -> None:
        self.function, self._optimizer = function, optimizer
        self._scheduler: Any = None
        self._latest: Settings = {}
        self._undoing, unmade = list[Overlay](), self.snapshot()
        self.restart()
        self.first = settings_of(optimizer)
        """Every setting at the first step."""
        self._require_plain_step()
        made = self.snapshot()
        self.exact = {name: torch.int64 for name in self.first if not name.endswith("/lr")}
        """The dtypes of the settings that are not rounded, since a step may count with them or subtract them from 1."""
        self.tested: set[str] = set()
        """The settings whose sign the step has tested, as in `if momentum != 0`."""
        self.varying = self._probe(unmade)
        """The names of the settings that follow the schedule."""
        changed = [new for _, new in made.changes_until(self.snapshot()) if not new.group.is_in_cache]
        changed = [place for place in changed if not place.path.startswith(_SET_BY_A_JUMP)]
        self._can_jump = type(self._scheduler) in _WITHOUT_MEMORY and not changed and _is_pure(self._scheduler)
        self._is_seen_outside = any(unmade.has(x := place.group.owner.thing) or callable(x) for place in changed)
        """Whether it sets a variable that `batch` might read. It then has to be at the very step that is asked for."""
        self._stepped = {"last_epoch", "_step_count", "_last_lr", *(place.key for place in changed)}
        """The attributes that a step of the scheduler sets."""
        self._own: tuple[Any, list[Place]] = None, []
        self._recent: dict[int, Sequence[float]] = {}
        self._earliest = array.array("d", self._values(self.first))
        """The values of each step so far, one after the other."""
        self.restart()
        self._require_as_new(made)

    def __call__(self, step: int, moves: bool = False) -> dict[str, np.float32]:
        """Returns the varying settings after the scheduler has been stepped `step` times. See `has_passed`.

        If it `moves`, the scheduler itself is at that step afterwards, although its values may be remembered.
        """
        if (values := None if moves else self._remembered(step)) is None:
            apply_settings(self._optimizer, self._latest)
            try:
                with user_code(f"running the schedule to step {step}", remedy="Correct the schedule."):
                    self._go_to(step)
                    values = self._recent[step] = self._values(settings_of(self._optimizer))
            finally:
                apply_settings(self._optimizer, {name: self.first[name] for name in self.varying})
            self._latest = dict(zip(self.varying, values, strict=True))
            if len(self._recent) > _REMEMBERED_STEPS:
                del self._recent[next(iter(self._recent))]
        return self._checked(dict(zip(self.varying, values, strict=True)), step)

    def _values(self, settings: Settings) -> list[float]:
        return [settings[name] for name in self.varying]

    def _remembered(self, step: int) -> Sequence[float] | None:
        if self._is_seen_outside:
            return None
        return self._earliest[step * len(self.varying) : (step + 1) * len(self.varying)] or self._recent.get(step)

    def snapshot(self) -> Snapshot:
        """Returns all that the scheduler can reach."""
        roots = {"optimizer": self._optimizer, "scheduler": self._scheduler, "schedule": self.function}
        return Snapshot(roots, identify=lambda tensor, _: state_of_tensor(tensor), most_items=LEAST_DATASET)

    @property
    def own_variables(self) -> list[Place]:
        """The scheduler's attributes that may be those of another step than the one that was last asked for."""
        if self._own[0] is not self._scheduler and not self._is_seen_outside:
            groups = [group for group in self.snapshot().groups() if hasattr(type(group.owner.thing), "step")]
            groups = [group for group in groups if group.owner.path.startswith("scheduler")]
            places = [group.place(key) for group in groups for key in self._stepped & group.contents.keys()]
            self._own = self._scheduler, places
        return self._own[1]

    def has_passed(self, step: int, moves: bool = False) -> bool:
        """Tells whether the scheduler has to start again for this step."""
        is_behind = step < self.position and not (self._can_jump and step)
        return is_behind and (moves or self._remembered(step) is None)

    def restart(self) -> None:
        """Puts back what the scheduler has changed, and makes a new one."""
        for overlay in self._undoing:
            overlay.apply()
        self.position, self._latest = 0, Settings()
        with user_code("calling schedule", remedy="It must take the optimizer and return a scheduler."):
            self._scheduler = self.function(self._optimizer)
            self._step = stepping(self._scheduler)
        self._first_epoch = getattr(self._scheduler, "last_epoch", 0)
        for each in _optimizers_in(self._optimizer):
            each._opt_called = True  # Or PyTorch warns of the order of the calls.

    def _require_as_new(self, made: Snapshot) -> None:
        for old, new in made.changes_until(self.snapshot()):
            if not new.group.is_in_cache and (not new.is_writable or isinstance(old.was, torch.Tensor)):
                path = copied.group.owner.path if (copied := new.outermost_copy) else new.path
                reason = f"The job's `schedule` changes `{path}`, which cannot be put back when a run goes back."
                remedy = "Compute the optimizer's settings from the number of the step, and change no tensor."
                raise BadInput(
                    "\n".join([reason, *(definition_of(self._step) or definition_of(self.function)), remedy])
                )

    def _go_to(self, step: int) -> None:
        if self._can_jump and step and step != self.position:
            self._scheduler.last_epoch = self._first_epoch + step - 1
            self.position = step - 1
        passed, self.position = self.position, sys.maxsize  # If the scheduler raises, it has to start again.
        for position in range(passed + 1, step + 1):
            self._step()
            if len(self._earliest) == position * len(self.varying) < _REMEMBERED_VALUES and not self._can_jump:
                self._earliest.extend(self._values(settings_of(self._optimizer)))
        self.position = step

    def _require_plain_step(self) -> None:
        try:
            inspect.signature(self._step).bind()
        except TypeError as error:
            code = getattr(self.function, "__code__", None)
            raise BadInput(
                f"The schedule{f' at {code.co_filename}:{code.co_firstlineno}' if code else ''} is a "
                f"{type(self._scheduler).__name__}, whose step() is {error}.\nA schedule may depend only on the "
                "number of the step. To react to the loss, keep a factor in a buffer, update it with torch.where, and "
                'set group["lr"] from it in the step.'
            ) from None

    def _probe(self, unmade: Snapshot) -> list[str]:
        """Returns the settings that vary. It notes often what has to be undone, since a value may come round again."""
        varying = {name for name, value in self.first.items() if name.endswith("/lr") and value is not None}
        self._note_kinds(self.first)
        with warnings.catch_warnings(action="ignore"), keeping_settings("schedule", self.function):
            for count in range(PROBED_STEPS):
                if count.bit_count() <= 1:
                    self._undoing.append(Overlay.back_to(unmade))
                try:
                    self._step()
                except Exception:  # A short schedule has ended. A run that gets here will report that.
                    break
                varying.update(self._changed(settings := settings_of(self._optimizer)))
                self._note_kinds(settings)
        self._undoing.append(Overlay.back_to(unmade))
        numbers = [
            name for name, value in self.first.items() if isinstance(value, Real) and not isinstance(value, bool)
        ]
        return [name for name in numbers if name in varying]

    def _note_kinds(self, settings: Settings) -> None:
        for name in self.exact:
            if not isinstance(settings.get(name), Integral):
                self.exact[name] = torch.float64

    def leaves(self, name: str) -> list[str]:
        """Returns the leaves of the batch whose sum is a setting. Each has what those before it have rounded away."""
        return [name, f"{name}/second", f"{name}/third"] if name in self.exact else [name]

    def _changed(self, settings: Settings) -> list[str]:
        numbers = {name: value for name, value in settings.items() if isinstance(value, Real)}
        return [name for name, value in numbers.items() if value != self.first.get(name, value)]

    def _checked(self, settings: Settings, step: int) -> dict[str, np.float32]:
        """Returns the leaves for some settings, if the compiled step is right for them."""
        leaves = {}
        for name, new in settings.items():
            old, rule = self.first[name], ""
            if name in self.tested and np.sign(old) != np.sign(new):
                rule = "A setting that the step compares with zero must keep its sign."
            elif self.exact.get(name) == torch.int64 and not (new % 1 == 0 and abs(new) < 1 << 53):
                rule = "A setting that begins as an integer must stay one, below 2**53."
            if rule:
                reason = f'The schedule takes the setting "{name}" from {old} to {new} by step {step + 1}'
                lines = definition_of(self._step) or definition_of(self.function)
                raise BadInput("\n".join([f"{reason}, but the step is compiled once.", *lines, rule]))
            rest = float(new)
            for leaf in self.leaves(name):
                leaves[leaf] = np.float32(rest)
                rest = rest - float(leaves[leaf]) if np.isfinite(leaves[leaf]) else 0.0
        return leaves
