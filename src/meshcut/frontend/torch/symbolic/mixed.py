"""Answers questions about the class of a scalar that is a tensor or a number, depending on what the step chooses.

    penalty = max(0.0, drift - limit)
    shown = penalty.item() if torch.is_tensor(penalty) else penalty

One tensor stands for both. It comes with the condition under which eager PyTorch has a tensor, and that is the answer.
"""

import sys
from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
import torch
from jax.extend import source_info_util

from meshcut.frontend.torch.symbolic import identity, refusals
from meshcut.frontend.torch.symbolic.extremes import Extremes, present_choices
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.project.own_code import is_model_file

_COMPARISONS = {"eq", "ne", "lt", "le", "gt", "ge"}
_ARITHMETIC = {"add", "sub", "mul", "div", "truediv", "floordiv", "mod", "remainder", "pow", "neg", "abs", "positive"}
_OPERATORS = _COMPARISONS | _ARITHMETIC | {f"{side}{name}" for name in _ARITHMETIC for side in "ri"}
_UNKNOWN_CLASS = refusals.Untraceable(
    "This asks for the class of something that is a tensor or a number, depending on what an `if`, `max` or `min` "
    "has chosen.",
    "Choose between two tensors, or between two numbers.",
)
_UNKNOWN_NODE = refusals.Untraceable(
    "This asks for a `grad_fn` that is None if Python's `max` or `min` has chosen a constant.",
    "Ask for `requires_grad`.",
)


class _Mixed(NamedTuple):
    is_tensor: torch.Tensor | None
    """It is None if an earlier step has decided that."""
    kinds: frozenset[type]
    """The classes that the number may have."""
    owner: Extremes | None


def _mixed(thing: Any) -> _Mixed | None:
    found = identity.may_be_numbers.get(thing) if issubclass(type(thing), torch.Tensor) else None
    return found and (found if found.owner is present_choices.get() else found._replace(is_tensor=None))


def _mark(result: torch.Tensor, is_tensor: torch.Tensor | None, kinds: frozenset[type]) -> None:
    identity.stand_ins[id(result)] = result
    identity.may_be_numbers[result] = _Mixed(is_tensor, kinds, present_choices.get())


def note_choice(result: torch.Tensor, holds: torch.Tensor, one: Any, other: Any) -> None:
    """Notes that a tensor is `one if holds else other`."""
    tests: list[Any] = []
    kinds = frozenset[type]()
    for each in (one, other):
        if found := _mixed(each):
            tests, kinds = [*tests, found.is_tensor], kinds | found.kinds
        elif isinstance(each, torch.Tensor):
            tests.append(True)
        else:
            kind = type(np.asarray(each.kind())[()]) if isinstance(each, Number) and each.is_numpys else None
            tests, kinds = [*tests, False], kinds | {kind or (each.kind if isinstance(each, Number) else type(each))}
    if kinds:
        _mark(result, None if any(each is None for each in tests) else torch.where(holds, tests[0], tests[1]), kinds)


def after_call(result: Any, function: Any, name: str, args: Sequence[Any]) -> Any:
    """Returns the result of one of PyTorch's functions. One of Python's operators gives a number for numbers."""
    if not args or not (first := _mixed(args[0])):
        return result
    if function is torch.as_tensor or function is torch.asarray:
        return result.view(())
    if (name := name.strip("_")) not in _OPERATORS or function is getattr(torch, name, None):
        return result
    operands = [each for each in args if isinstance(each, torch.Tensor)]
    found = [each for each in map(_mixed, operands) if each]
    if len(found) < len(operands) or not isinstance(result, torch.Tensor):
        identity.may_be_numbers.pop(result, None)
        return result
    tests: list[Any] = [each.is_tensor for each in found]
    kinds = {bool} if name in _COMPARISONS else {float} if first.kinds == {float} else {int, float, *first.kinds}
    _mark(result, None if any(x is None for x in tests) else reduce(torch.logical_or, tests), frozenset(kinds))
    return result


def answering(question: Callable[..., bool]) -> Callable[..., Any]:
    """Returns a stand-in for `isinstance` or its like, which gives a model's code a `Number` if that varies."""

    def ask_for_class(obj: Any, *more: Any) -> Any:
        as_it_is = question(obj, *more)
        if not (found := _mixed(obj)) or not is_model_file(sys._getframe(1).f_code.co_filename):
            return as_it_is
        answers = {question(kind(), *more) for kind in found.kinds}
        if answers == {as_it_is}:
            return as_it_is
        if len(answers) > 1 or found.is_tensor is None or not found.owner:
            raise _UNKNOWN_CLASS.at(source_info_util.current().traceback)
        found.owner.has_told_classes = True
        return Number(found.is_tensor if as_it_is else ~found.is_tensor)

    return ask_for_class


def place_in_autograd(tensor: torch.Tensor, name: str, as_it_is: Any) -> Any:
    """Returns a tensor's `requires_grad`, `is_leaf` or `grad_fn`. If a constant has won, it has no place there.

    A function mode calls this. Only a model's code that asks that mode directly is told of the choice.
    """
    choices = present_choices.get()
    if not (choices and choices.has_choices and is_model_file(sys._getframe(2).f_code.co_filename)):
        return as_it_is
    if (has_gradient := choices.has_gradient(tensor)) is None:
        return as_it_is
    if name == "grad_fn":
        raise _UNKNOWN_NODE.at(source_info_util.current().traceback)
    choices.has_told_classes = True
    return Number(has_gradient if name == "requires_grad" else ~has_gradient)


def require_one_class(thing: Any) -> None:
    """Refuses to name the class of something that may be a number."""
    if _mixed(thing):
        raise _UNKNOWN_CLASS.at(source_info_util.current().traceback)


def in_branch(thing: Any, is_first: bool, is_the_test: Callable[[Number], bool]) -> Any:
    """Returns what a branch has left as a `Number`, if the branch is for the case that it is one."""
    found = _mixed(thing)
    if found and found.is_tensor is not None and is_the_test(Number(~found.is_tensor if is_first else found.is_tensor)):
        return Number(thing)
    return thing
