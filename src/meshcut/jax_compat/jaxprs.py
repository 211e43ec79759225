"""Traces functions, and reads and rewrites their jaxprs."""

import itertools
import operator
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import fields, replace
from functools import cache, lru_cache, partial
from typing import Any

import jax
from jax._src import array, checkify, effects, literals
from jax._src.core import internal_mutable_array_effect, pytype_aval_mappings
from jax._src.interpreters.partial_eval import lower_jaxpr2
from jax._src.literals import TypedNdArray
from jax._src.random import prng
from jax._src.state.discharge import discharge_state
from jax.extend.core import ClosedJaxpr, Jaxpr, JaxprEqn, Literal, Var
from jax.sharding import AbstractMesh, AxisType

from meshcut.support.contexts import setting

INFERRED_SHARDINGS = ("sharding", "out_sharding")
"""The parameters in which primitives record the sharding of their whole result."""
DeviceArray, KeyDtype = array.ArrayImpl | prng.PRNGKeyArray, prng.KeyTy
TypedScalar = literals.TypedInt | literals.TypedFloat | literals.TypedComplex
"""Python numbers with a dtype, which are the values of some literals."""

SOURCE_LOCATIONS = {"DebugInfo", "NameAndSrcInfo", "SourceInfo"}
"""The classes in which parameters record where their code was written."""


def global_name(value: Any) -> str | None:
    """Returns the name that an object has at the top level of one of JAX's or Meshcut's modules, if it has one."""
    home = sys.modules.get(getattr(value, "__module__", ""))
    if (name := getattr(value, "__qualname__", None)) is not None:
        return name if getattr(home, name, None) is value else None
    packages = ("jax._src.", "jax.experimental.", "meshcut.")
    modules = [module for name, module in list(sys.modules.items()) if name.startswith(packages) and module]
    modules = [each for each in modules if any(map(partial(operator.is_, value), list(vars(each).values())))]
    return min((name for module in modules for name, each in vars(module).items() if each is value), default=None)


def abstract_mesh(sizes: Mapping[str, int]) -> AbstractMesh:
    """Returns a mesh without devices, whose axes are left to the compiler. JAX 0.11 made them explicit by default."""
    return AbstractMesh(tuple(sizes.values()), tuple(sizes), (AxisType.Auto,) * len(sizes))


_hides_explicit_axes = ContextVar("hides_explicit_axes", default=False)


@contextmanager
def explicit_axes_hidden() -> Iterator[None]:
    """Runs a block in which an array on a mesh with explicit axes has the type that it would have on one device.

    A function that closes over such an array could otherwise be traced only under that very mesh.
    """
    _wrap_array_types()
    with setting(_hides_explicit_axes, True):
        yield


@cache
def _wrap_array_types() -> None:
    def type_of(original: Callable[[Any], Any], array: Any) -> Any:
        aval = original(array)
        if _hides_explicit_axes.get() and aval.sharding.mesh.explicit_axes:
            return jax.core.ShapedArray(aval.shape, aval.dtype, aval.weak_type)
        return aval

    for kind, original in list(pytype_aval_mappings.items()):
        if kind.__name__ in ("ArrayImpl", "PRNGKeyArray"):
            pytype_aval_mappings[kind] = partial(type_of, original)


def map_equations(code: Any, change: Callable[[JaxprEqn], JaxprEqn]) -> Any:
    """Returns a jaxpr with `change` applied to each equation, those inside other equations' parameters included."""
    if isinstance(code, ClosedJaxpr | Jaxpr):
        equations = [change(each.replace(params=map_equations(each.params, change))) for each in code.eqns]
        if isinstance(code, Jaxpr):  # From JAX 0.11 on, the two classes are one.
            return code.replace(eqns=equations)
        return ClosedJaxpr(code.jaxpr.replace(eqns=equations), code.consts)
    if type(code) is dict:
        return {key: map_equations(value, change) for key, value in code.items()}
    return tuple(map_equations(each, change) for each in code) if type(code) is tuple else code


def without_meshes(params: Any) -> Any:
    """Returns an equation's parameters as if the jaxprs among them had been traced with no mesh in context.

    Types and equations remember the mesh that they were traced under, and JAX refuses to run them under another.
    """
    if isinstance(params, Jaxpr | ClosedJaxpr):
        return _jaxpr_without_meshes(params)
    if isinstance(params, jax.core.ShapedArray):
        return jax.core.ShapedArray(params.shape, params.dtype, params.weak_type, memory_space=params.memory_space)
    if isinstance(params, TypedNdArray):  # The value of a literal.
        return TypedNdArray(params, without_meshes(params.aval))
    if hasattr(params, "inner_aval"):  # The type of a ref.
        return params.update(inner_aval=without_meshes(params.inner_aval))
    if type(params).__name__ in ("GridMapping", "BlockMapping"):
        return replace(params, **{each.name: without_meshes(getattr(params, each.name)) for each in fields(params)})
    if type(params) is dict:
        return {key: None if key in INFERRED_SHARDINGS else without_meshes(value) for key, value in params.items()}
    return tuple(map(without_meshes, params)) if type(params) is tuple else params


@lru_cache(maxsize=256)  # Operations that shared a jaxpr still do, which lets them share a rule.
def _jaxpr_without_meshes(code: Any) -> Any:
    if not isinstance(code, Jaxpr):
        return ClosedJaxpr(_jaxpr_without_meshes(code.jaxpr), code.consts)
    new_var = cache(lambda var: type(var)(without_meshes(var.aval)))

    def atoms(old: Sequence[Any]) -> list[Any]:
        return [
            Literal(without_meshes(x.val), without_meshes(x.aval)) if isinstance(x, Literal) else new_var(x)
            for x in old
        ]

    def effects(old: Any) -> set[Any]:
        return {
            each.replace(new_var(each.input)) if isinstance(getattr(each, "input", 0), Var) else each for each in old
        }

    def equation(old: JaxprEqn) -> Any:
        with old.ctx.manager, jax.sharding.use_abstract_mesh(abstract_mesh({})):
            context = type(old.ctx)()
        ends: Any = {"invars": atoms(old.invars), "outvars": atoms(old.outvars), "effects": effects(old.effects)}
        return old.replace(params=without_meshes(old.params), ctx=context, **ends)

    ends = {name: atoms(getattr(code, name)) for name in ("constvars", "invars", "outvars")}
    consts: Any = {"consts": code.consts} if isinstance(code, ClosedJaxpr) else {}
    return code.replace(eqns=list(map(equation, code.eqns)), effects=effects(code.effects), **ends, **consts)


def compute_type(equation: JaxprEqn) -> str | None:
    """Returns where a `compute_on` context asks an equation to run. Later releases have only the primitive."""
    return getattr(equation.ctx, "compute_type", None)


def to_plain_jaxpr(closed: ClosedJaxpr) -> ClosedJaxpr:
    """Lowers what JAX itself leaves until it compiles: high-level primitives such as searchsorted, and Refs."""
    if closed.jaxpr.is_high:
        closed = lower_jaxpr2(closed)
    return discharge_state(closed) if internal_mutable_array_effect in closed.effects else closed


@contextmanager
def keeping_checks() -> Iterator[None]:
    """Has JAX keep a check where it keeps a print. Otherwise it drops those in a scan that it differentiates."""
    kept = effects.partial_eval_kept_effects
    usual, kept._effect_types = kept._effect_types, kept._effect_types | {checkify.ErrorEffect}
    try:
        yield
    finally:
        kept._effect_types = usual


@contextmanager
def repeatable_check_codes() -> Iterator[None]:
    """Has checkify number its checks from the same start, so that tracing a function again gives the same program."""
    if not hasattr(checkify, "next_code"):  # Later releases do so by themselves.
        yield
        return
    first, usual = 1 << 24, checkify.next_code
    checkify.next_code = own = itertools.count(first).__next__
    try:
        yield
    finally:
        checkify.next_code = usual
        if own() > first:
            jax.clear_caches()  # A trace that JAX has kept would bring its numbers into the next one.
