"""Lets `torch.amp.GradScaler` be traced. It skips a step whose gradients overflow, which here becomes a selection."""

import itertools
import sys
from collections.abc import Collection, Sequence
from contextlib import AbstractContextManager
from functools import reduce
from numbers import Real
from typing import Any
from unittest import mock

import jax.numpy as jnp
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.operators.helpers import Array
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.overlay import Overlay, TensorStates
from meshcut.frontend.torch.state.scalars import as_number
from meshcut.frontend.torch.symbolic.conditionals import enclosing
from meshcut.frontend.torch.symbolic.dtypes import widened
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, entry, translation
from meshcut.project.own_code import is_users_file
from meshcut.support.contexts import setting

_START_AT_ZERO = ("SGD", "Adam", "AdamW", "Adamax", "Adadelta", "RAdam", "RMSprop", "Muon")
"""For these optimizers, a state of zeros is the same as none."""


class Scaling:
    """Stands in for `GradScaler`'s decision in one recording. Its calls are numbered in their order."""

    def __init__(self, skipped: Collection[int] = (), is_state_read: bool = False) -> None:
        """In the `skipped` calls, it undoes the changes that cannot be selected. In the others it keeps them."""
        self._skipped, self._calls = skipped, itertools.count()
        self.is_state_read = is_state_read
        """Whether the user's code looks at an optimizer's state, and so might tell zeros from none."""
        self.has_zeroed = False
        self.forks: dict[int, torch.Tensor] = {}
        """For each call that has made such a change, whether a gradient has overflowed (skipped_steps.py)."""

    def noticing_reads(self) -> AbstractContextManager[Any]:
        """Returns a context that sets `is_state_read`."""

        def get(optimizer: Any) -> Any:
            self.is_state_read |= is_users_file(sys._getframe(1).f_code.co_filename)
            return vars(optimizer)["state"] if "state" in vars(optimizer) else optimizer.__getattr__("state")

        watched = property(get, lambda optimizer, state: vars(optimizer).update(state=state))
        return mock.patch.object(torch.optim.Optimizer, "state", watched, create=True)

    def step(self, optimizer: torch.optim.Optimizer, overflows: Sequence[torch.Tensor], step: Any) -> Any:
        """Calls `step`, and then undoes all that it and its hooks have changed if a gradient overflowed."""
        roots = {"optimizer": optimizer, "hooks": private.HOOKS_OF_ALL_OPTIMIZERS, "step": step}
        call, is_skipped = next(self._calls), torch.stack(list(overflows)).sum() != 0
        states = TensorStates(before := Snapshot(roots))
        with setting(enclosing, (*enclosing.get(), ~is_skipped)):  # A hook may assert that the gradients are finite.
            result = step()
        as_zeros = starts_at_zero(optimizer) and not self.is_state_read
        self.has_zeroed |= as_zeros
        after, written = Snapshot(roots), states.written()
        with states.shown():
            copies = {id(each): each.detach().clone() for each in written}
        with torch.no_grad():
            for each in written:
                each.copy_(torch.where(is_skipped, copies[id(each)], each))
            others = [each for each in before.assignments_until(after) if not _select(is_skipped, *each, as_zeros)]
        if others or result is not None:
            self.forks[call] = is_skipped
        if call not in self._skipped:
            return result
        if not all(new.group.holder.write for _, new in others):
            raise BadInput("A skipped step cannot be undone.")
        Overlay.undoing(others).apply()
        return None


def _select(is_skipped: torch.Tensor, old: Place, new: Place, as_zeros: bool) -> bool:
    """Gives a place its old value if the step is skipped, and tells whether that could be done."""
    was, now = old.was, new.was
    if new.path.startswith("optimizer.state[") and was is None and as_zeros:
        for each in filter(torch.is_tensor, private.leaves(now)):
            each.copy_(torch.where(is_skipped, 0, each))
    elif not new.is_writable:
        return False
    elif all(isinstance(each, Number | Real) and not isinstance(each, bool) for each in (was, now)):
        was, now = (each if isinstance(each, Number) else as_number(each) for each in (was, now))
        new.put(Number(torch.where(is_skipped, was.tensor, now.tensor)))
    elif torch.is_tensor(was) and torch.is_tensor(now) and (was.shape, was.dtype) == (now.shape, now.dtype):
        new.put(torch.where(is_skipped, was, now))
    else:
        return (
            new.key in ("grad", "_opt_called")
            or new.group.is_in_cache
            or isinstance(new.group.owner.thing, torch.Generator)
        )
    return True


def starts_at_zero(optimizer: Any) -> bool:
    """Tells whether an optimizer takes a state of zeros for none."""
    is_listed = any(type(optimizer) is getattr(torch.optim, name) for name in _START_AT_ZERO)
    return is_listed and not any(group.get("dampening") for group in optimizer.param_groups)


@translation("_amp_foreach_non_finite_check_and_unscale_")
def unscale(gradients: Sequence[Array], overflow: Array, factor: Array) -> list[Array]:
    is_finite = reduce(jnp.logical_and, (jnp.isfinite(each).all() for each in gradients))
    return [*(widened(each) * factor.reshape(()) for each in gradients), jnp.where(is_finite, overflow, 1)]


@translation("_amp_update_scale_")
def update_scale(
    scale: Array, streak: Array, overflow: Array, growth: float, backoff: float, interval: int
) -> tuple[Array, Array]:
    """Shrinks the scale after an overflow, and grows it after `interval` steps without one."""
    is_due, grown = streak + 1 == interval, scale * growth
    scale = jnp.where(overflow != 0, scale * backoff, jnp.where(is_due & jnp.isfinite(grown), grown, scale))
    return scale, jnp.where((overflow != 0) | is_due, 0, streak + 1)


entry(SHAPE_RULES, "_amp_foreach_non_finite_check_and_unscale_")(lambda *_: None)
entry(SHAPE_RULES, "_amp_update_scale_")(lambda scale, *_: scale)
