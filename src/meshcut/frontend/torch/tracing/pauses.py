"""Lets a called function go on with what `generate` has returned, whose width only the workers find out.

A recording's only results are those of that call. Once the workers have answered, the function runs again from its top,
and the call returns the answer at once. So all that follows sees the shapes of eager PyTorch (journal/generate.md).
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any

from meshcut.frontend.torch.symbolic.values import Value
from meshcut.frontend.torch.tracing.replay import Replay

Answer = Mapping[str, Any]
"""The tensors that one call of `generate` has produced, by name."""


class Paused(dict[str, Any]):
    """What stands for a function's results if it has come to a call of `generate`: that call's answer."""


class _Leave(BaseException):
    """Leaves the user's function."""


class Pauses:
    """The calls of `generate` in one run of a function. The first few have `answers`."""

    def __init__(self, replay: Replay, answers: Sequence[Answer]) -> None:
        self._replay, self._answers, self._paused = replay, iter(answers), Paused()
        self._conditions: dict[str, list[Value]] = {}

    def run(self, function: Callable[[], Any]) -> Any:
        """Returns the function's result, or else a `Paused`.

        After a pause the function goes on at the greatest width, so that it tidies up. Nothing of that is kept.
        """
        try:
            with self._replay.raising_caught_refusals(), setting(self):
                result = function()
        except (Exception, _Leave):
            if not self._paused:
                raise
        if not self._paused:
            return result
        self._replay.conditions.clear()
        self._replay.conditions.update(self._conditions)
        return self._paused

    def next_answer(self) -> Answer | None:
        """Returns the answer for the call that is being made, if the workers have given one."""
        if self._paused:
            raise _Leave
        return next(self._answers, None)

    def pause(self, answer: Answer) -> None:
        """Makes the answer of the present call the function's result."""
        self._paused = Paused({name: None if x is None else x.clone() for name, x in answer.items()})
        self._conditions = {text: list(each) for text, each in self._replay.conditions.items()}


class Padded:
    """Stands in for `Pauses` where the user has asked for the greatest width."""


current = ContextVar[Pauses | Padded | None]("pauses", default=None)


@contextlib.contextmanager
def setting(value: Pauses | Padded) -> Iterator[None]:
    token = current.set(value)
    try:
        yield
    finally:
        current.reset(token)
