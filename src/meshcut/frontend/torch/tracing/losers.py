"""Selects what follows from the operand that `max` or `min` drops: its hooks do not run, and its weights stay."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch
from jax.extend import source_info_util

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import extremes, refusals
from meshcut.frontend.torch.tracing.forks import Differs, Fork
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import Session
from meshcut.support.contexts import setting

_MAY_BEGIN_EARLY = ("adam", "adamax", "adadelta", "adagrad", "adafactor", "nadam", "radam", "rmsprop", "muon", "sgd")
"""These updates make the same first state for a weight in whichever step it gets its first gradient."""


@contextlib.contextmanager
def selecting(session: Session, replay: Replay) -> Iterator[None]:
    """Returns the context for one call of the user's code."""
    updates = private.replacing_updates(private.OPTIMIZERS_MODULES, private.ALL_UPDATES, partial(_update, replay))
    with setting(extremes.run_only_if, lambda *given: _run_only_if(session, replay, *given)), updates:
        yield


def _run_only_if(session: Session, replay: Replay, holds: torch.Tensor, hook: Callable[[], Any]) -> Any:
    """Calls a hook of the backward pass as `if holds: hook()` would, and returns its result in any case."""
    frame = sys._getframe()
    while frame.f_back and frame.f_code is not private.RUNS_BACKWARD:
        frame = frame.f_back
    fork = Fork(holds, frame, None, (), session, replay)
    try:
        result = hook()
        fork.switch()
        fork.end(None, None)
    except Differs as error:
        reason = "A hook or a `backward` runs only if its operand of Python's `max` or `min` wins. Both cases were "
        refusal = refusals.Untraceable(f"{reason}tried, but {error}", extremes.GIVE_ZEROS)
        raise refusal.at(source_info_util.current().traceback) from None
    finally:
        fork.running.close()
    return result


def _update(replay: Replay, name: str, function: Callable[..., None], *args: Any, **settings: Any) -> None:
    """Runs one of PyTorch's updates, and undoes it for each weight whose gradient is None in eager PyTorch."""
    with private.without_function_modes():
        unsure = [at for at, gradient in enumerate(args[1]) if extremes.is_unsure(gradient)]
    kind = name.rpartition("_")[2]
    if not unsure or (kind == "sgd" and extremes.takes_zeros_for_none(settings)):
        return function(*args, **settings)
    replay.scaling.has_zeroed = True
    if kind not in _MAY_BEGIN_EARLY or settings.get("dampening") or replay.scaling.is_state_read:
        raise extremes.MAY_BE_NONE.at(source_info_util.current().traceback)
    lists = [each for each in (args[0], *args[2:]) if type(each) is list and each]
    conditions = {at: extremes.presence_of(args[1][at]) for at in unsure}
    before = [(each, at, 0 if each[at] is None else each[at].clone()) for each in lists for at in unsure]
    function(*args, **settings)
    for each, at, old in before:
        if each[at] is not None:  # SGD has put a new buffer there.
            each[at].copy_(torch.where(conditions[at], each[at], old))
    return None
