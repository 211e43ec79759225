"""Holds the translations, which say how JAX computes each of PyTorch's operators, and what they can ask for."""

from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

import jax
import jax.numpy as jnp
import torch

from meshcut.frontend.torch import private
from meshcut.support.contexts import setting

Function = TypeVar("Function", bound=Callable[..., Any])

LIBRARY = torch.library.Library("meshcut", "DEF")
"""Holds the operators that the front end calls in place of some of PyTorch's."""
TRANSLATIONS: dict[str, Callable[..., Any]] = {}
"""Each translation by its operator's full name, such as "aten::add", or "aten::max.dim" for one overload."""
DECOMPOSITIONS: dict[str, Callable[..., Any]] = {}
"""PyTorch functions that define an operator by simpler ones, where PyTorch has none that can be traced."""
SHAPE_RULES: dict[str, Callable[..., Any]] = {}
"""PyTorch functions that make an operator's empty results, where PyTorch's own rule is missing or too strict."""
on_change: list[Callable[[], None]] = []
"""Functions that clear whatever was derived from the translations."""


def translation(*operators: Any) -> Callable[[Function], Function]:
    """Returns a decorator that registers a JAX function as the translation of PyTorch operators.

        @meshcut.torch.translation("mylib::softcap")
        def softcap(x, limit):
            return limit * jnp.tanh(x / limit)

    An operator is a name, an entry of `torch.ops`, or a function made by `torch.library.custom_op`. A name with no
    namespace is ATen's, and a string may hold several. The function gets the operator's arguments, with a JAX array for
    each tensor, and must be pure. It returns the operator's results, and then the new elements of any other argument
    that the operator writes to. They are cast and broadcast to the types that PyTorch expects. It also serves the
    in-place and `out=` forms. It may return NotImplemented, to leave a call to PyTorch's decomposition.
    """

    def register(function: Function) -> Function:
        for operator in operators:
            for name in operator.split() if isinstance(operator, str) else [private.full_name(operator)]:
                TRANSLATIONS[name if "::" in name else f"aten::{name}"] = function
        for clear in on_change:
            clear()
        return function

    return register


def entry(table: dict[str, Callable[..., Any]], names: str) -> Callable[[Function], Function]:
    """Returns a decorator that puts a function in `DECOMPOSITIONS` or `SHAPE_RULES`, for these ATen operators."""

    def register(function: Function) -> Function:
        table.update((f"aten::{name}", function) for name in names.split())
        return function

    return register


def translation_of(op: private.Operator) -> Callable[..., Any] | None:
    """Returns the translation of this overload or of all overloads, or else that of the operator's pure form."""
    name, overload = private.schema(op).name, private.overload_name(op)
    names = (f"{each}{suffix}" for each in (name, name.removesuffix("_")) for suffix in (f".{overload}", ""))
    return next((TRANSLATIONS[each] for each in names if each in TRANSLATIONS), None)


@dataclass
class Translating:
    """What is known of the call that is being translated, and what its translation has required so far."""

    results: list[jax.ShapeDtypeStruct | None]
    operands: list[tuple[Any, bool]]
    """The dtype of each tensor among the arguments, and whether it is contiguous."""
    key: Any
    interpret: Callable[..., tuple[list[Any], dict[int, Any]]]
    """Interprets a PyTorch function of some arguments with a key. Returns its results, and what it wrote."""
    checks: list[tuple[str, Any]] = field(default_factory=list)


translating = ContextVar[Translating]("translating")


def expected(index: int = 0) -> Any:
    """Returns the shape and dtype that PyTorch gives a result of the call that is being translated."""
    return translating.get().results[index]


def is_contiguous(index: int = 0) -> bool:
    """Tells whether one of the tensors among the arguments is contiguous, for the few results that depend on it."""
    return translating.get().operands[index][1]


def operand_type(index: int = 0) -> Any:
    """Returns the dtype that one of the tensors among the arguments had before any promotion."""
    return translating.get().operands[index][0]


def random_key() -> Any:
    """Returns the key for the call that is being translated. Its operator must be tagged `nondeterministic_seeded`."""
    return translating.get().key


def decomposed(op: private.Operator, *args: Any) -> list[Any]:
    """Returns an operator's results by PyTorch's decomposition, so that JAX can differentiate it. It checks nothing."""
    context = translating.get()
    with setting(translating, replace(context, checks=[])):
        return context.interpret(private.decomposition(op), (args, {}), None)[0]


def require(holds: Any, otherwise: str) -> None:
    """Fails the step unless every element of `holds` is true, where eager PyTorch would raise an error."""
    if holds.size:
        translating.get().checks.append((otherwise, jnp.all(holds)))
