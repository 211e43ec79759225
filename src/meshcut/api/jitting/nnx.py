"""Defines `meshcut.nnx_jit`."""

import functools
import threading
from collections.abc import Callable
from typing import Any

import jax

from meshcut.api.jitting.jit import jit
from meshcut.api.plan_options import PlanOptions
from meshcut.backends.assumptions import expect

_lock = threading.Lock()


def nnx_jit(
    function: Callable[..., Any] | None = None, /, mesh: jax.sharding.Mesh | None = None, **options: Any
) -> Any:
    """Like `flax.nnx.jit`, but Meshcut partitions the function. Modules and optimizers are updated in place as usual.

    It takes the arguments of `nnx.jit`, and `mesh` and the fields of `PlanOptions` as `meshcut.jit` does.
    """
    if function is None:
        return functools.partial(nnx_jit, mesh=mesh, **options)
    from flax.nnx.transforms import compilation

    ours = {name: options.pop(name) for name in PlanOptions.__annotations__ if name in options}
    stand_in = _Jax(functools.partial(jit, mesh=mesh, **ours))
    # Flax has no hook for this. It calls `jax.jit` once, here, and its own code then splits and updates the modules.
    with _lock:
        vars(compilation)["jax"] = stand_in
        try:
            wrapped = compilation.jit(function, **options)
        finally:
            vars(compilation)["jax"] = jax
    expect(stand_in.was_used, "nnx.jit calls jax.jit when it wraps a function")
    return wrapped


class _Jax:
    """The module `jax`, with another `jit` for the thread that made this object."""

    def __init__(self, replacement: Callable[..., Any]) -> None:
        self._replacement, self._thread = replacement, threading.get_ident()
        self.was_used = False

    def __getattr__(self, name: str) -> Any:
        if name != "jit" or threading.get_ident() != self._thread:
            return getattr(jax, name)
        self.was_used = True
        return self._replacement
