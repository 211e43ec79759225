"""Lets `torch.amp.GradScaler` be traced. It skips a step whose gradients overflow, which here becomes a selection."""

from collections.abc import Sequence
from functools import reduce
from typing import Any

import jax.numpy as jnp
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.dtypes import widened
from meshcut.frontend.torch.ops.helpers import Array
from meshcut.frontend.torch.registry import SHAPE_RULES, entry, translation

_START_AT_ZERO = ("SGD", "Adam", "AdamW", "Adamax", "Adadelta", "RAdam", "RMSprop")
"""For these optimizers, a state of zeros is the same as none."""


def step_unless_overflowed(optimizer: torch.optim.Optimizer, overflows: Sequence[torch.Tensor], step: Any) -> Any:
    """Calls `step`, and then undoes what it did to the weights and the optimizer's state if a gradient overflowed."""

    def state() -> dict[Any, Any]:
        weights = [each for group in optimizer.param_groups for each in group["params"]]
        slots = {(id(x), name): each for x in weights for name, each in optimizer.state.get(x, {}).items()}
        return slots | {id(each): each for each in weights}

    is_skipped = torch.stack(list(overflows)).sum() != 0
    before = {key: each.detach().clone() for key, each in state().items() if isinstance(each, torch.Tensor)}
    result = step()
    after = state()
    starts_at_zero = any(type(optimizer) is getattr(torch.optim, name) for name in _START_AT_ZERO)
    if after.keys() - before.keys() and (not starts_at_zero or any(x.get("dampening") for x in optimizer.param_groups)):
        private.assert_in_step(~is_skipped, "GradScaler cannot skip this step of this optimizer, so lower its scale")
    with torch.no_grad():
        for key, each in after.items():
            if isinstance(each, torch.Tensor):
                each.copy_(torch.where(is_skipped, before.get(key, 0), each))
    return result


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
