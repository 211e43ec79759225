"""Stands in for `torch.cond`, which needs `torch.compile`. Both branches are computed, and one's results are selected.

The other branch must leave no mark. Its gradients are zeros, but a zero times its infinities would be NaN, so they are
selected too. The errors that it would raise, as for an index out of range, do not count.
"""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from functools import reduce
from typing import Any
from unittest import mock

import torch
from jax.extend import source_info_util
from torch.overrides import TorchFunctionMode

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.support.contexts import setting

enclosing: ContextVar[tuple[torch.Tensor, ...]] = ContextVar("enclosing", default=())
"""For each branch that the running code is in, whether it is the one taken."""
_PLACE_IN_AUTOGRAD = ("grad", "_grad", "grad_fn", "data", "is_leaf", "requires_grad")


def cond(pred: Any, true_fn: Callable[..., Any], false_fn: Callable[..., Any], operands: Sequence[Any] = ()) -> Any:
    """Returns `true_fn(*operands) if pred else false_fn(*operands)`, without looking at a tensor `pred`."""
    pred = pred.tensor if isinstance(pred, Number) else pred
    if not isinstance(pred, torch.Tensor):
        return true_fn(*operands) if pred else false_fn(*operands)
    holds = pred.reshape(()) != 0

    def select(one: Any, other: Any) -> Any:
        if isinstance(one, Number) and isinstance(other, Number):
            return Number(select(one.tensor, other.tensor))
        if _form(one) != _form(other):
            reason = f"One branch of torch.cond returns {_form(one)}, and the other {_form(other)}."
            raise _refusal(reason, "Return tensors of the same shapes and dtypes from both.")
        return torch.where(holds, one, other) if isinstance(one, torch.Tensor) else one

    return private.map_leaves(select, _Branch(holds).run(true_fn, operands), _Branch(~holds).run(false_fn, operands))


class _Branch(TorchFunctionMode):
    """Lets gradients out of a branch only if it is taken, whether to its operands or to what it closes over."""

    def __init__(self, is_taken: torch.Tensor) -> None:
        super().__init__()
        self._is_taken = reduce(torch.logical_and, enclosing.get(), is_taken)
        self._inside: dict[torch.Tensor, torch.Tensor] = {}
        """What the branch uses in place of each tensor that it has met."""
        self._outside: dict[torch.Tensor, torch.Tensor] = {}
        """The tensor from outside that each gated one stands for."""
        self._versions: dict[torch.Tensor, int | None] = {}
        """How often each tensor from outside had been written to."""

    def run(self, function: Callable[..., Any], operands: Sequence[Any]) -> Any:
        with setting(enclosing, (*enclosing.get(), self._is_taken)), self, self._gating_custom_functions():
            result = function(*private.map_leaves(self._gated, operands))
        with private.without_function_modes():  # An enclosing branch would show its own copies.
            if any(private.version_of(each) != version for each, version in self._versions.items()):
                raise _written_outside()
        return result

    def _gating_custom_functions(self) -> AbstractContextManager[Any]:
        """Gates the arguments of an `autograd.Function`, which joins them to the graph without calling any mode."""
        apply = vars(torch.autograd.Function)["apply"].__func__

        def gated_apply(cls: type, /, *args: Any, **kwargs: Any) -> Any:
            return apply(cls, *map(self._gated, args), **{name: self._gated(x) for name, x in kwargs.items()})

        return mock.patch.object(torch.autograd.Function, "apply", classmethod(gated_apply))

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(getattr(function, "__self__", None), "__name__", None) in _PLACE_IN_AUTOGRAD:
            return self._attribute(function, *args)
        args, kwargs = private.map_leaves(self._gated, (args, kwargs or {}))
        result = function(*args, **kwargs)
        self._inside |= {each: each for each in private.leaves(result) if isinstance(each, torch.Tensor)}
        return result

    def _attribute(self, accessor: Any, tensor: torch.Tensor, *value: Any) -> Any:
        """Reads or sets an attribute that a tensor does not share with the gated copy which stands for it."""
        outside = self._outside.get(tensor)
        if accessor.__name__ != "__get__" and (outside is not None or tensor not in self._inside):
            raise _written_outside()
        return accessor(tensor if outside is None else outside, *value)

    def _gated(self, x: Any) -> Any:
        if not isinstance(x, torch.Tensor):
            return x
        if x not in self._inside:
            with private.without_function_modes(), torch.enable_grad():
                gated = torch.where(self._is_taken, x, x.detach()) if x.requires_grad else x
                self._versions |= {each: private.version_of(each) for each in (x, gated)}
            self._inside |= {x: gated, gated: gated}
            self._outside[gated] = x
        return self._inside[x]


def _form(result: Any) -> str:
    return f"{result.dtype}{list(result.shape)}" if isinstance(result, torch.Tensor) else repr(result)


def _written_outside() -> Exception:
    return _refusal("A branch of torch.cond writes to a tensor from outside it.", "Return the new value instead.")


def _refusal(reason: str, remedy: str) -> Exception:
    return refusals.Untraceable(reason, remedy).at(source_info_util.current().traceback)
