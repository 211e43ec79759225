"""Works out, once for each distinct call of an operator, what tensors it returns and what JAX code computes them.

A model's layers make the same calls, so all but the first cost a look-up. The shapes, strides and dtypes always come
from PyTorch's own rules. The code is the operator's translation, or else PyTorch's decomposition of it, which is
interpreted in turn.
"""

import math
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import refusals, registry
from meshcut.frontend.torch.symbolic.dtypes import WIDE, cast, to_numpy
from meshcut.frontend.torch.symbolic.values import Routine
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.support.contexts import setting

Decomposer = Callable[[Callable[..., Any], Any, Any], tuple[list[Any], dict[int, Any]]]
"""Interprets a PyTorch function of some arguments with a key. Returns its results, and the operands that it wrote."""


class Same(NamedTuple):
    """Stands for a result that is one of the operands, as that of an in-place operator is."""

    operand: int
    shape: tuple[int, ...]
    """An `out=` operand is resized to this."""


@dataclass(eq=False)
class Kernel:
    """How to make one distinct call. Its operands are the tensors among the arguments, and then a key if it draws."""

    routine: Routine
    """Returns the elements of the new tensors, then those of the `written` operands, and then the checks."""
    returned: Any
    """What the call returns, with a `Geometry` for each new tensor."""
    written: list[int]
    checks: list[str]
    """What has gone wrong if each check is false."""


def signature(arguments: Any, operands: list[torch.Tensor]) -> Hashable:
    """Returns all that a kernel may depend on in a tuple of arguments, and adds the tensors in it to `operands`."""
    parts: list[Hashable] = []
    for each in arguments:
        if isinstance(each, torch.Tensor):
            operands.append(each)
            parts.append((each.shape, each.stride(), each.dtype))
        elif isinstance(each, list | tuple):
            parts.append(signature(each, operands))
        elif isinstance(each, float | bool | complex):
            parts.append((repr(each),))  # Otherwise 1, 1.0 and True would be equal, and so would 0.0 and -0.0.
        else:
            parts.append(None if isinstance(each, torch.Generator) else each)
    return tuple(parts)


def substitute(arguments: Any, replacements: Iterator[Any]) -> Any:
    """Replaces the tensors among some arguments, in the order in which `signature` finds them."""
    if isinstance(arguments, torch.Tensor):
        return next(replacements)
    if isinstance(arguments, dict):
        return {name: substitute(each, replacements) for name, each in arguments.items()}
    if isinstance(arguments, list | tuple):
        return (list if isinstance(arguments, list) else tuple)(substitute(each, replacements) for each in arguments)
    return None if isinstance(arguments, torch.Generator) else arguments


@cache
def draws(op: private.Operator) -> bool:
    return torch.Tag.nondeterministic_seeded in op.tags


def written_by(op: private.Operator, args: Any, kwargs: Any) -> list[torch.Tensor]:
    """Returns the tensors that a call writes to, by its operator's schema."""
    parameters = private.schema(op).arguments
    by_name = dict(zip((each.name for each in parameters), args, strict=False)) | kwargs
    written = [by_name.get(each.name) for each in parameters if each.alias_info and each.alias_info.is_write]
    return [each for each in private.leaves(written) if each is not None]


def build(op: private.Operator, args: Any, kwargs: Any, key: Any, decomposer: Decomposer) -> Kernel:
    """Returns the kernel of a call, or raises Untraceable. `key` has the type of a key, if the operator `draws`."""
    operands: list[torch.Tensor] = []
    signature((args, tuple(kwargs.values())), operands)
    returned, written = _infer(op, args, kwargs, operands)
    leaves = _results(returned)
    new = [each for each in leaves if isinstance(each, Geometry)]
    types = [_type(each.shape, each.dtype) for each in operands]
    after = {each.operand: _type(each.shape, operands[each.operand].dtype) for each in written}
    targets = [*leaves, *(each for each in written if each not in leaves)]
    expected = [
        each and (after[each.operand] if isinstance(each, Same) else _type(each[0], each[3])) for each in targets
    ]
    outs = {each.name for each in private.schema(op).arguments if each.is_out}
    described = [(to_numpy(each.dtype), each.is_contiguous()) for each in operands]
    changed: dict[int, Any] = {}
    messages: list[str] = []

    def compute(*arrays: Any) -> list[Any]:
        context = registry.Translating(expected, described, arrays[-1] if key else None, decomposer)
        with setting(registry.translating, context):
            positional, named = substitute((args, kwargs), iter(arrays))
            named = {name: each for name, each in named.items() if name not in outs}
            translate = registry.translation_of(op)
            with _precision(op, operands):
                results = translate(*positional, **named) if translate else NotImplemented
            if results is NotImplemented:
                results, by_decomposition = decomposer(_decomposition(op, outs), (positional, named), context.key)
                changed.update(by_decomposition)
        results = list(results) if isinstance(results, list | tuple) else [results]
        if translate and len(results) < len(targets) - len(changed):
            raise refusals.no_translation(op.name(), f"it has {len(targets)} results, but {len(results)} were returned")
        fresh = []
        for target, like, result in zip(targets, expected, results, strict=False):
            if isinstance(target, Same):
                changed[target.operand] = _fit(result, like)
            elif target is not None:
                fresh.append(_fit(result, like))
        assert len(fresh) == len(new)
        messages.extend(message for message, _ in context.checks)
        return [*fresh, *changed.values(), *(holds for _, holds in context.checks)]

    asked = [to_numpy(each) for each in private.leaves((args, kwargs)) if isinstance(each, torch.dtype)]
    is_wide = not WIDE.isdisjoint([*asked, *(each.dtype for each in expected if each is not None)])
    routine = Routine(compute, [*types, key] if key else types, is_wide)
    if private.schema(op).name.removesuffix("_") in ("aten::add", "aten::sub", "aten::rsub"):
        routine.is_sum = isinstance(args[1], torch.Tensor) or args[1] != 0
    routine.is_quotient = private.schema(op).name.removesuffix("_") == "aten::div" and len(types) == 2
    return Kernel(routine, returned, list(changed), messages)


def settings() -> tuple[Hashable, ...]:
    """Returns those of PyTorch's settings that a kernel may depend on."""
    return torch.get_default_dtype(), *private.float32_precisions()


def _precision(op: private.Operator, operands: Sequence[torch.Tensor]) -> AbstractContextManager[Any]:
    """On a GPU, JAX multiplies float32 in TF32. PyTorch does so only for convolutions, and where it is asked to."""
    asked = private.float32_precisions()["convolution" in op.name()]
    is_full = asked != "tf32" and any(x.dtype in (torch.float32, torch.complex64) for x in operands[:1])
    return jax.default_matmul_precision("highest") if is_full else nullcontext()


def _infer(op: private.Operator, args: Any, kwargs: Any, operands: Sequence[torch.Tensor]) -> tuple[Any, list[Same]]:
    """Returns what a call returns and the operands that its schema says it writes, by PyTorch's rules for shapes."""
    with private.without_modes(), private.shape_rules():
        stand_ins = [torch.empty_strided(each.shape, each.stride(), dtype=each.dtype) for each in operands]
        args, kwargs = substitute((args, kwargs), iter(stand_ins))
        try:
            returned = registry.SHAPE_RULES.get(private.schema(op).name, op)(*args, **kwargs)
        except private.VALUE_DEPENDS_ON_DATA:
            raise refusals.python_reads_data() from None
        except private.SHAPE_DEPENDS_ON_DATA:
            raise refusals.shape_depends_on_data(op.name()) from None
        except private.NO_SHAPE_RULE:
            raise refusals.no_translation(op.name(), "PyTorch has no rule for its shapes (register_fake)") from None
    positions = {id(each): position for position, each in enumerate(stand_ins)}
    written = {id(each): Same(positions[id(each)], tuple(each.shape)) for each in written_by(op, args, kwargs)}

    def describe(result: Any) -> Any:
        if isinstance(result, list | tuple):
            return (list if isinstance(result, list) else tuple)(map(describe, result))
        if result is None or id(result) in written:
            return written.get(id(result))
        if not isinstance(result, torch.Tensor) or result.layout != torch.strided:
            raise refusals.no_translation(op.name(), "its result is not a dense tensor")
        return Geometry(tuple(result.shape), result.stride(), 0, result.dtype)

    return describe(returned), list(written.values())


def _results(returned: Any) -> list[Any]:
    """Returns the leaves of what a call returns. An operator that returns nothing has none."""
    if type(returned) in (list, tuple):
        return [leaf for each in returned for leaf in ([None] if each is None else _results(each))]
    return [] if returned is None else [returned]


def _decomposition(op: private.Operator, outs: set[str]) -> Callable[..., Any]:
    """Returns a PyTorch function that computes the operator's results. For an in-place one it may be the pure form."""

    def inputs(each: private.Operator) -> list[tuple[str, str]]:
        return [(p.name, str(p.type)) for p in private.schema(each).arguments if not p.is_out]

    namespace, name = private.schema(op).name.split("::")
    forms = [op] if not outs else []
    if outs or name.endswith("_"):
        pure = getattr(getattr(torch.ops, namespace), name.removesuffix("_"), None)
        overloads = [getattr(pure, each) for each in pure.overloads()] if pure else []
        wanted = inputs(op)
        forms[:0] = [each for each in overloads if not private.schema(each).is_mutable and inputs(each) == wanted]
    for form in forms:
        if form is not op and (outs or private.is_composite(form)):
            return form
        if function := registry.DECOMPOSITIONS.get(private.schema(form).name) or private.decomposition(form):
            return function
    if function := private.definition(op):
        return function
    raise refusals.no_translation(op.name())


def _type(shape: Sequence[int], dtype: torch.dtype) -> jax.ShapeDtypeStruct:
    return jax.ShapeDtypeStruct(tuple(shape), to_numpy(dtype))


def _fit(result: Any, like: Any) -> Any:
    """Gives a result the dtype and shape that PyTorch expects. It may differ by a broadcast, or in dimensions of 1."""
    if result is None or not math.prod(like.shape):
        return jnp.zeros(like.shape, like.dtype)
    result = cast(result, like.dtype)
    if result.shape == like.shape:
        return result
    if [size for size in result.shape if size != 1] == [size for size in like.shape if size != 1]:
        return jax.lax.reshape(result, like.shape)
    return jnp.broadcast_to(result, like.shape)
