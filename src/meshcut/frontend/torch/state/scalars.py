"""Lets code that was written for Python's numbers, as optimizers are, take numbers that only the step will know."""

import contextlib
import dis
import inspect
import math
import operator
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from functools import cache, partial, reduce
from types import CodeType, FunctionType, GeneratorType
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.patching import replaced, replaced_at, sites_of, stand_in
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import mixed, refusals
from meshcut.frontend.torch.symbolic.callers import is_called_by_model, is_only_shown
from meshcut.frontend.torch.symbolic.dtypes import to_numpy
from meshcut.frontend.torch.symbolic.extremes import Extremes
from meshcut.frontend.torch.symbolic.numbers import NOT_CAUGHT, Number
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, contents_of, note_chosen
from meshcut.project.own_code import is_model_file, is_users_file

_DTYPES = {bool: torch.bool, int: torch.int64, float: torch.float64}
_MATH = "sqrt exp expm1 log log1p log2 log10 sin cos tan tanh atan erf isnan isinf isfinite".split()  # noqa: SIM905
_QUESTIONS = {"isinstance": mixed.answering(isinstance), "hasattr": mixed.answering(hasattr)}


class Setting(Number):
    """A setting of the optimizer that follows the schedule.

    It answers tests such as `if momentum != 0` by its first value, and calls `on_test`, since its sign must then stay.
    """

    def __init__(self, tensor: torch.Tensor, first: float, on_test: Callable[[], object]) -> None:
        super().__init__(tensor)
        self._first, self._on_test = float(first), on_test

    def _compared(self, name: str, other: Any) -> Any:
        if not (isinstance(other, int | float) and other == 0):
            return getattr(Number, name)(self, other)
        self._on_test()
        return getattr(self._first, name)(0.0)

    def __eq__(self, other: Any) -> Any:
        return self._compared("__eq__", other)

    def __ne__(self, other: Any) -> Any:
        return self._compared("__ne__", other)

    def __gt__(self, other: Any) -> Any:
        return self._compared("__gt__", other)

    def __bool__(self) -> bool:
        return bool(self != 0)


class PythonMath:
    """Has `math`'s functions take a `Number`.

    So do `min`, `max`, `float`, `int` and `type`, in the user's functions and the optimizers in a snapshot.
    The user's functions also get an `isinstance` and a `hasattr` for what may be a tensor or a number.
    A library's class that keeps such a number, as an average of weights does, gets `min` and `max`.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        functions = [each for each in snapshot.instances(FunctionType) if is_users_file(each.__code__.co_filename)]
        self._of_user = list({id(each.__globals__): each.__globals__ for each in functions}.values())
        self._optimizers = snapshot.instances(torch.optim.Optimizer)
        kinds = {kind for each in self._optimizers for kind in type(each).__mro__}
        functions += [function for kind in kinds for function in _functions_beside(kind)]
        functions += _functions_beside(private.BatchNorm)
        self._namespaces = list({id(each.__globals__): each.__globals__ for each in functions}.values())
        kinds = {type(place.group.owner.thing) for place in snapshot.numbers.values()}
        counting = [x for kind in kinds for x in _functions_beside(kind) if is_model_file(x.__code__.co_filename)]
        self._counting, functions = (
            list({id(x.__globals__): x.__globals__ for x in counting}.values()),
            functions + counting,
        )
        self._as_objects = {(id(x.__globals__), name) for x in functions for name in _not_only_called(x.__code__)}
        self._substitutes: dict[Any, Any] = {getattr(math, name): _unary(name) for name in _MATH}
        self._substitutes[math.pow] = partial(_power, math.pow)
        self._substitutes |= {each: _identity_test(each) for each in (operator.is_, operator.is_not)}
        self._substitutes[torch.is_tensor] = mixed.answering(torch.is_tensor)
        # An optimizer's counter becomes a Number even while it is known, so that the first step is like the others.
        self._substitutes[private.count_to_python] = lambda x: Number(x) if isinstance(x, torch.Tensor) else x
        self._sites = sites_of(self._substitutes, self._namespaces)

    @contextlib.contextmanager
    def shown(self, may_import: bool = False) -> Iterator[None]:
        """Returns the context in which that holds. Looking for the modules that the block imports takes time."""
        extremes = Extremes(self._optimizers)
        builtins: dict[str, Any] = {"max": _extreme(max, torch.gt, extremes), "min": _extreme(min, torch.lt, extremes)}
        builtins |= {"float": _conversion(float), "int": _conversion(int), "type": _TYPE}
        added = [(each, name) for each in self._namespaces for name in builtins if name not in each]
        added += [(each, name) for each in self._counting for name in ("max", "min") if name not in each]
        builtins |= _QUESTIONS
        added += [(each, name) for each in self._of_user for name in _QUESTIONS if name not in each]
        added = [(each, name) for each, name in added if name == "type" or (id(each), name) not in self._as_objects]
        for variables, name in added:
            variables[name] = builtins[name]
        try:
            patches = replaced(self._substitutes, self._namespaces) if may_import else replaced_at(self._sites)
            with patches, private.radam_in_float64(), extremes.followed():
                yield
        finally:
            for variables, name in added:
                variables.pop(name, None)


def _functions_beside(kind: type) -> list[FunctionType]:
    """Returns a class's methods and the other functions of their modules."""
    methods = _functions_among(vars(kind))
    namespaces = {id(each.__globals__): each.__globals__ for each in methods}
    others = [each for variables in namespaces.values() for each in _functions_among(variables)]
    return methods + [each for each in others if id(each.__globals__) in namespaces]


def _functions_among(variables: Mapping[str, Any]) -> list[FunctionType]:
    functions = [inspect.unwrap(each) for each in variables.values() if isinstance(each, FunctionType | staticmethod)]
    return [each for each in functions if isinstance(each, FunctionType)]


@cache
def _not_only_called(code: CodeType) -> frozenset[str]:
    """Returns the globals that code uses as objects, as in `isinstance(x, float)`. Those cannot be replaced."""
    loads = [each for each in dis.get_instructions(code) if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")]
    names = frozenset(each.argval for each in loads if each.opname == "LOAD_NAME" or not (each.arg or 0) & 1)
    return names.union(*(_not_only_called(each) for each in code.co_consts if isinstance(each, CodeType)))


def _conversion(kind: type) -> Callable[..., Any]:
    def convert(*args: Any, **kwargs: Any) -> Any:
        if kwargs or len(args) != 1 or _is_known(args[0]):
            return kind(*args, **kwargs)
        return Number((args[0].tensor if isinstance(args[0], Number) else args[0]).to(_DTYPES[kind]))

    return convert


def _unary(name: str) -> Callable[..., Any]:
    original = getattr(math, name)

    def function(x: Any, *others: Any) -> Any:
        if others or not isinstance(x, Number | TracedTensor):
            return original(x, *others)
        result = getattr(torch, name)(operand := (x.tensor if isinstance(x, Number) else x).detach().double())
        if name.startswith(("sqrt", "log", "exp")) and is_called_by_model():
            error = f"{'OverflowError' if name.startswith('exp') else 'ValueError'} in math.{name}"
            private.assert_in_step(result.isfinite() | ~operand.isfinite(), NOT_CAUGHT.format(error))
        return result.item()

    return function


def _type_of(*args: Any, **kwargs: Any) -> Any:
    if (kind := type(*args, **kwargs)) is TracedTensor:
        if is_called_by_model() and not is_only_shown():
            mixed.require_one_class(args[0])
        return torch.nn.Parameter if isinstance(args[0], torch.nn.Parameter) else torch.Tensor
    return args[0].kind if isinstance(args[0], Number) else _TYPE if kind is type else kind


_TYPE = stand_in(type, _type_of, __class_getitem__=lambda kind: type[kind])
"""Passes for `type` wherever code names it, as in `map(type, values)` and `isinstance(x, type)`."""


def _identity_test(original: Callable[[Any, Any], bool]) -> Callable[[Any, Any], bool]:
    """Two flags are one object if they are equal, so Python needs their values."""

    def test(one: Any, other: Any) -> bool:
        are_flags = all(type(x) is bool or (type(x) is Number and x.kind is bool) for x in (one, other))
        return original(bool(one), bool(other)) if are_flags and one is not other else original(one, other)

    return test


def _power(original: Callable[..., Any], base: Any, exponent: Any) -> Any:
    if not isinstance(base, Number) and not isinstance(exponent, Number):
        return original(base, exponent)
    return (base * 1.0) ** exponent


def _extreme(
    original: Callable[..., Any], is_better: Callable[..., torch.Tensor], extremes: Extremes
) -> Callable[..., Any]:
    def better(one: Any, other: Any) -> Any:
        if isinstance(one, TracedTensor) or isinstance(other, TracedTensor):
            wins = other > one if is_better is torch.gt else other < one
            mixed.note_choice(result := extremes.chosen(wins, *widened(other, one)), wins, other, one)
            note_chosen(result, (one, other), refusals.selected_and_written())
            return result
        one, other = (each if isinstance(each, Number) else as_number(each) for each in (one, other))
        return Number(torch.where(is_better(other.tensor, one.tensor), other.tensor, one.tensor)).like(one, other)

    def function(*args: Any, **kwargs: Any) -> Any:
        if len(args) == 1 and not kwargs and type(args[0]) in (list, tuple, deque, GeneratorType):
            args = items if len(items := tuple(args[0])) > 1 else (items,)
        are_numbers = all(isinstance(x, Number | int | float) or (type(x) is TracedTensor and not x.ndim) for x in args)
        if kwargs or len(args) < 2 or not are_numbers or all(map(_is_known, args)):
            return original(*args, **kwargs)
        return reduce(better, args)

    return function


def widened(one: Any, other: Any) -> tuple[Any, Any]:
    """Gives a tensor a dtype that also holds the number which may be chosen in its place, and 1 minus that number."""
    if torch.is_tensor(one) == torch.is_tensor(other):
        return one, other
    tensor, number = (one, other) if torch.is_tensor(one) else (other, one)
    dtype = tensor.dtype
    if tensor.is_floating_point() and type(number) is not bool:
        for wider in (torch.float32, torch.float64):
            if isinstance(number, Number):
                is_held = dtype.itemsize >= 4
            else:
                error = abs(float(np.asarray(number, np.float64).astype(to_numpy(dtype))) - number)
                is_held = not error > 1e-4 * min(abs(number), abs(1 - number))
            dtype = dtype if is_held else torch.promote_types(dtype, wider)
    return (tensor.to(dtype), number) if tensor is one else (number, tensor.to(dtype))


def _is_known(number: Any) -> bool:
    if isinstance(number, TracedTensor):
        return (contents := contents_of(number)) is None or contents.value.is_known
    return not isinstance(number, Number)


def as_number(value: Any, kind: type | None = None) -> Number:
    """Returns a `Number` that equals one of Python's or NumPy's, as an int, a float or a bool."""
    plain = value.item() if hasattr(value, "item") else value
    return Number(torch.full((), plain, dtype=_DTYPES[kind or type(plain)])).like(value)
