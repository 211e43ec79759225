"""Lets code that was written for Python's numbers, as optimizers are, take numbers that only the step will know."""

import builtins
import contextlib
import math
import sys
from collections.abc import Callable, Iterator, Sequence
from functools import reduce
from typing import Any
from unittest import mock

import torch
from torch.optim.optimizer import _get_value

from meshcut.frontend.torch.numbers import Number
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.tensors import TracedTensor, contents_of

_MATH = "sqrt exp expm1 log log1p log2 log10 sin cos tan tanh atan erf isnan isinf isfinite".split()  # noqa: SIM905


class Setting(Number):
    """A setting of the optimizer that follows the schedule, but whose sign is the same at every step.

    So it can answer tests such as `if momentum != 0`.
    """

    def __init__(self, tensor: torch.Tensor, first: float) -> None:
        super().__init__(tensor)
        self._first = float(first)

    def _compared(self, name: str, other: Any) -> Any:
        is_zero = isinstance(other, int | float) and other == 0
        return getattr(self._first, name)(0.0) if is_zero else getattr(Number, name)(self, other)

    def __eq__(self, other: Any) -> Any:
        return self._compared("__eq__", other)

    def __ne__(self, other: Any) -> Any:
        return self._compared("__ne__", other)

    def __gt__(self, other: Any) -> Any:
        return self._compared("__gt__", other)

    def __bool__(self) -> bool:
        return self._first != 0


@contextlib.contextmanager
def tracing_python_math(namespaces: Sequence[dict[str, Any]]) -> Iterator[None]:
    """Returns a context in which `math`'s functions take a `Number`, and so do `min` and `max` in these globals."""
    optimizers = [vars(module) for name, module in list(sys.modules.items()) if name.startswith("torch.optim.")]
    extremes = {"max": _extreme(builtins.max, torch.gt), "min": _extreme(builtins.min, torch.lt)}
    added = [(each, name) for each in (*namespaces, *optimizers) for name in extremes if name not in each]
    for variables, name in added:
        variables[name] = extremes[name]
    try:
        substitutes = {getattr(math, name): _unary(name) for name in _MATH}
        # An optimizer's counter becomes a Number even while it is known, so that the first step is like the others.
        substitutes[_get_value] = lambda x: Number(x) if isinstance(x, torch.Tensor) else x
        # RAdam's rectification cancels most digits of float32, and eager PyTorch computes it in Python.
        in_float64 = mock.patch.object(sys.modules["torch.optim.radam"], "_get_scalar_dtype", lambda: torch.float64)
        with replaced(substitutes, namespaces), in_float64:
            yield
    finally:
        for variables, name in added:
            variables.pop(name, None)


def _unary(name: str) -> Callable[..., Any]:
    original = getattr(math, name)

    def function(x: Any, *others: Any) -> Any:
        if others or not isinstance(x, Number | TracedTensor):
            return original(x, *others)
        return getattr(torch, name)((x.tensor if isinstance(x, Number) else x).detach().double()).item()

    return function


def _extreme(original: Callable[..., Any], is_better: Callable[..., torch.Tensor]) -> Callable[..., Any]:
    def better(one: Any, other: Any) -> Any:
        if isinstance(one, TracedTensor) or isinstance(other, TracedTensor):
            return torch.where(other > one if is_better is torch.gt else other < one, other, one)
        one, other = (each.tensor if isinstance(each, Number) else as_number(each).tensor for each in (one, other))
        return Number(torch.where(is_better(other, one), other, one))

    def function(*args: Any, **kwargs: Any) -> Any:
        are_numbers = all(isinstance(x, Number | int | float) or (type(x) is TracedTensor and not x.ndim) for x in args)
        if kwargs or len(args) < 2 or not are_numbers or all(map(_is_known, args)):
            return original(*args, **kwargs)
        return reduce(better, args)

    return function


def _is_known(number: Any) -> bool:
    if isinstance(number, TracedTensor):
        return (contents := contents_of(number)) is None or contents.value.is_known
    return not isinstance(number, Number)


def as_number(value: Any, kind: type | None = None) -> Number:
    """Returns a `Number` that equals one of Python's or NumPy's, as an int, a float or a bool."""
    value = value.item() if hasattr(value, "item") else value
    dtype = {bool: torch.bool, int: torch.int64, float: torch.float64}[kind or type(value)]
    return Number(torch.full((), value, dtype=dtype))
