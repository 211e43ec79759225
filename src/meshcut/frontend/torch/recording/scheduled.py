"""Gives the optimizer what stands for its scheduled settings, while the job's functions run."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.recording.schedule import Schedule, apply_settings, settings_of
from meshcut.frontend.torch.state import changes
from meshcut.frontend.torch.state.heap import Place
from meshcut.frontend.torch.state.overlay import wired
from meshcut.frontend.torch.state.scalars import Setting
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.tracing.session import Session

SCHEDULED = "_schedule/"
"""The prefix of the batch's leaves that hold the schedule's values."""
_REMEDY = (
    "For an evaluation or a call, have the step copy it into a buffer. "
    "In `batch`, work it out from the number of the step."
)

Placeholder = Callable[[str, tuple[int, ...], torch.dtype], torch.Tensor]
"""Returns the tensor that stands for the batch's leaf with this name, shape and dtype."""


@contextlib.contextmanager
def as_inputs(schedule: Schedule | None, session: Session, placeholder: Placeholder) -> Iterator[None]:
    """Returns the context for a step, in which the settings are leaves of its batch."""
    if not schedule:
        yield
        return
    numbers: dict[str, Number] = {}
    for name in schedule.varying:
        tensor, *rest = (placeholder(SCHEDULED + leaf, (), torch.float32) for leaf in schedule.leaves(name))
        if rest:
            tensor = sum((each.double() for each in rest), tensor.double()).to(schedule.exact[name])
        on_test = partial(schedule.tested.add, name)
        numbers[name] = Number(tensor) if name.endswith("/lr") else Setting(tensor, schedule.first[name], on_test)
    with _replaced(schedule, session, numbers):
        yield
        changed = [name for name, now in settings_of(session.optimizer).items() if numbers.get(name, now) is not now]
    if changed:
        reason = f'The step changes the optimizer\'s "{changed[0]}", and so does the schedule.'
        raise BadInput("\n".join([reason, *changes.definition_of(session.code.step), "Choose one."]))


@contextlib.contextmanager
def forbidden(schedule: Schedule | None, session: Session, title: str, more: Iterable[Place] = ()) -> Iterator[None]:
    """Returns the context for any other function, which may use neither the settings nor `more` variables."""
    if not schedule:
        yield
        return
    alarm = Alarm()
    wires = {name: Tripwire(alarm, f'the optimizer\'s "{name}"', schedule.first[name]) for name in schedule.varying}
    try:
        with _replaced(schedule, session, wires), wired(more, alarm):
            yield
    finally:
        if alarm.path:
            reason = f"`{title}` reads {alarm.path}, which the schedule gives only to the step."
            raise Crossing("\n".join([reason, *alarm.lines, _REMEDY])) from None


@contextlib.contextmanager
def _replaced(schedule: Schedule, session: Session, settings: dict[str, Any]) -> Iterator[None]:
    apply_settings(session.optimizer, settings)
    try:
        yield
    finally:
        apply_settings(session.optimizer, {name: schedule.first[name] for name in settings})
