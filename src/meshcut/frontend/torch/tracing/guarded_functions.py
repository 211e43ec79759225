"""Keeps a function mode from changing what the user's patches and real tensors do."""

import gc
import sys
from collections.abc import Callable
from functools import cache
from types import CodeType, FunctionType
from typing import Any

import torch
from jax.extend import source_info_util
from torch import is_autocast_enabled
from torch.overrides import handle_torch_function

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import mixed, refusals
from meshcut.frontend.torch.symbolic.callers import is_called_by_operator
from meshcut.frontend.torch.symbolic.dtypes import tensor_of
from meshcut.frontend.torch.symbolic.extremes import require_certain
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, forbid, note_written
from meshcut.frontend.torch.tracing.devices import OnCpu
from meshcut.frontend.torch.tracing.functions import Functions
from meshcut.project.own_code import is_users_file

_QUESTIONS = {getattr(torch.Tensor, name).__get__ for name in ("shape", "dtype", "ndim", "grad", "is_sparse")}
_QUESTIONS |= {torch.Tensor.size, torch.Tensor.dim, torch.Tensor.numel, torch.is_complex, torch.is_floating_point}
"""These are over half of a step's calls, and no mode has anything to add to their answers."""
_OF_AUTOGRAD = {getattr(torch.Tensor, name).__get__: name for name in ("requires_grad", "is_leaf", "grad_fn")}
_AUGMENTED = {"add_", "sub_", "mul_", "div_", "pow_"}


class Unpatched(OnCpu):
    """Calls the very function that has asked for the mode.

    `F.dropout` hands a mode whatever its module calls `dropout`. If that is the user's wrapper, it would run twice.
    """

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in _QUESTIONS:
            answer = function(*args, **kwargs or {})
            if type(answer) is TracedTensor:
                require_certain(args[0], answer)
            return answer
        if function in _OF_AUTOGRAD:
            return mixed.place_in_autograd(args[0], _OF_AUTOGRAD[function], function(*args))
        if type(function) is FunctionType and is_users_file(function.__code__.co_filename):
            frame = sys._getframe(1)
            if frame.f_code is handle_torch_function.__code__ and not is_users_file(
                (code := sys._getframe(2).f_code).co_filename
            ):
                function = _function_of(code)
        return super().__torch_function__(function, types, args, kwargs)


@cache
def _function_of(code: CodeType) -> FunctionType:
    return next(each for each in gc.get_referrers(code) if type(each) is FunctionType)


class GuardedFunctions(Unpatched, Functions):
    """Never gives a real tensor the `data` of a traced one, which has no memory."""

    def call(self, function: Callable[..., Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
        if is_autocast_enabled("cuda") and refusals.lines_of_the_job():
            refusal = refusals.Untraceable("CUDA's autocast was turned on by hand.", "Use `with torch.autocast(...)`.")
            raise refusal.at(source_info_util.current().traceback)
        sets_data = name == "__set__" and function == torch.Tensor.data.__set__  # type: ignore[attr-defined]
        if sets_data and isinstance(args[1], TracedTensor) and not isinstance(args[0], TracedTensor) and args[0].is_cpu:
            args = args[0], self._as_real(*args)
        if name in _AUGMENTED and "may_be_number" in vars(args[0].untyped_storage()) and is_called_by_operator():
            with self:  # A number stays as it is, so no other variable can tell what it holds now.
                result = function(args[0].clone(), *args[1:], **kwargs)
            vars(result.untyped_storage())["may_be_number"] = True
            note_written(args[0])
            forbid(args[0].untyped_storage(), refusals.selected_and_written())
        else:
            result = super().call(function, name, args, kwargs)
        return mixed.after_call(result, function, name, args)

    def _as_real(self, old: torch.Tensor, new: torch.Tensor) -> torch.Tensor:
        """Allows what `Module.to` does to a model that was made outside `make`: a move, or a cast."""
        if self._knowledge.is_known(new):
            array = self._knowledge.concrete(new)
            with private.without_modes():
                if torch.equal(cast := old.detach().to(new.dtype), tensor_of(array)):
                    return cast.clone()
        self._knowledge.memory.note_real_write(old)
        raise refusals.writes_to_real_tensor().at(source_info_util.current().traceback)
