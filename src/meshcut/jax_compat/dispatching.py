"""The parts of `jax.jit` from which `meshcut.jit` is built: its dispatcher, its checks for NaNs and its caches."""

import inspect
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, cast

import jax
from jax._src import config, dispatch, tree_util, util
from jax._src.api_util import InternalFloatingPointError, maybe_recursive_nan_check, resolve_argnums
from jax._src.core import trace_ctx
from jax._src.interpreters import pxla
from jax._src.mesh import get_concrete_mesh

from meshcut.jax_compat.clients import jaxlib_core


def marked_parameters(function: Callable[..., Any], static: tuple[Any, Any], donated: tuple[Any, Any]) -> Sequence[Any]:
    """Completes (argnums, argnames) from the signature, as `jax.jit` does. Returns both for donated, then static."""
    try:
        signature = inspect.signature(function)
    except (TypeError, ValueError):
        signature = None
    return resolve_argnums(function, signature, *donated, *static)


def jit_would_execute() -> bool:
    """Returns False inside a transformation, such as `jax.jit` or `jax.grad`, and under `jax.disable_jit`."""
    return trace_ctx.is_top_level() and not config.disable_jit.value


def current_mesh() -> jax.sharding.Mesh:
    """Returns the mesh of `jax.set_mesh`, which may be empty. `jax.sharding.get_mesh` raises while JAX traces."""
    return get_concrete_mesh()


def dispatcher(
    name: str,
    on_miss: Callable[..., tuple[Any, Any]],
    uncompiled: Callable[..., Any],
    static_argnums: Sequence[int] = (),
    static_argnames: Sequence[str] = (),
) -> Callable[..., Any]:
    """Returns the C++ function that `jax.jit` returns, with `on_miss` in place of JAX's tracing and compiling.

    It calls `on_miss` with arguments whose types, shardings or static values it has not seen. That returns the results,
    and a shortcut from `call_for_shortcut` or None. With a shortcut, later calls like this one run no Python.
    It calls `uncompiled` under `jax.disable_jit`, and to find the line that made a NaN under `jax_debug_nans`.
    """

    def cache_miss(*args: Any, **kwargs: Any) -> tuple[Any, Any, bool]:
        return *on_miss(*args, **kwargs), False

    settings = pxla.JitGlobalCppCacheKeys(), tree_util.dispatch_registry, pxla.cc_shard_arg
    function: Any = jaxlib_core.pjit(name, uncompiled, cache_miss, static_argnums, static_argnames, *settings)
    function._fun = uncompiled  # JAX's check for NaNs looks for it here.
    return cast(Callable[..., Any], function)


def call_for_shortcut(compiled: jax.stages.Compiled, leaves: Sequence[Any]) -> tuple[Any, Any]:
    """Calls a function of flat arguments. Returns its results, and what a `dispatcher` needs to call it directly."""
    direct = compiled._executable.create_cpp_call(compiled._params)
    if direct is None:  # It has effects, which only Python can handle.
        return compiled(*leaves), None
    results, shortcut = direct._cache_miss(*leaves)[:2]
    return results, shortcut


def accept_packed_arguments(compiled: jax.stages.Compiled) -> None:
    """Drops a check of layouts that `jax.jit` never makes, and that every int4 array fails on CPUs under JAX 0.10."""
    executable: Any = compiled._executable
    layouts = executable._xla_in_layouts
    executable._xla_in_layouts = [None if each and each.sub_byte_element_size_in_bits else each for each in layouts]


def checks_for_nans() -> bool:
    """Tells whether `jax_debug_nans` or `jax_debug_infs` is on."""
    return bool(config.debug_nans.value or config.debug_infs.value)


def check_for_nans(name: str, results: Sequence[Any]) -> None:
    """Checks arrays as those settings ask, for a call that did not go through JAX. See `locating_nans`."""
    dispatch.check_special(name, results)


@contextmanager
def locating_nans(function: Callable[..., Any] | None, *args: Any, **kwargs: Any) -> Iterator[None]:
    """Does what `jax.jit` does when that check fails: it calls the function uncompiled, to raise at the right line."""
    try:
        yield
    except InternalFloatingPointError as error:
        if function is None:
            raise FloatingPointError(f"invalid value ({error.ty}) encountered in {error.name}") from None
        maybe_recursive_nan_check(error, function, args, kwargs)


class _OwnCaches:
    """The objects whose `clear_cache` method `jax.clear_caches` is to call."""

    def __init__(self) -> None:
        self.owners: weakref.WeakSet[Any] = weakref.WeakSet()

    def cache_clear(self) -> None:
        for owner in list(self.owners):
            owner.clear_cache()


_OWN_CACHES = _OwnCaches()
util.register_cache(_OWN_CACHES, "meshcut.jit")


def clear_with_jax_caches(owner: Any) -> None:
    """Has `jax.clear_caches` call `owner.clear_cache`, for as long as the owner lives."""
    _OWN_CACHES.owners.add(owner)
