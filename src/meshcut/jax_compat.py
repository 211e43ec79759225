"""Hides the differences between the supported releases of JAX, and is the only module that imports JAX's private ones.

So supporting a new release means checking one file. docs/jax-versions.md has the steps.
"""

import inspect
import logging
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import Any

import jax
from jax.extend.core import ClosedJaxpr, Jaxpr, JaxprEqn
from jax.sharding import AbstractMesh, AxisType

from meshcut.errors import MeshcutError

try:
    from jax._src import config, lib
    from jax._src.core import internal_mutable_array_effect
    from jax._src.interpreters import mlir
    from jax._src.interpreters.partial_eval import lower_jaxpr2
    from jax._src.lax import lax as lax_core
    from jax._src.lax.scaled_dot import _scaled_dot_impl
    from jax._src.random import core as random_core
    from jax._src.random import philox4x32, prng
    from jax._src.random import threefry2x32 as threefry
    from jax._src.state.discharge import discharge_state
except ImportError as error:
    raise MeshcutError(
        f"Meshcut does not work with JAX {jax.__version__}: {error}.\n"
        "Install a release that it supports (docs/jax-versions.md), or upgrade Meshcut."
    ) from None

logger = logging.getLogger(__name__)

OLDEST_TESTED, NEWEST_TESTED = (0, 10, 2), (0, 12, 2)
"""The releases in constraints.txt and constraints-newest.txt. Those in between are supported too."""


@cache
def warn_if_untested(version: tuple[int, ...] = jax.__version_info__) -> None:
    """Logs a warning, once in a process, if the installed JAX is outside the range that the tests cover."""
    if not OLDEST_TESTED <= version[:3] <= NEWEST_TESTED:
        installed, oldest, newest = (".".join(map(str, each)) for each in (version, OLDEST_TESTED, NEWEST_TESTED))
        logger.warning(
            f"Meshcut is tested with JAX {oldest} to {newest}, and this is JAX {installed}. "
            f"Run `meshcut check` on your job before you trust it, or install 'jax>={oldest},<={newest}'."
        )


# JAX's own implementations of primitives, which rules apply to blocks so that they compute the same bits.
dense_ragged_dot = lax_core._ragged_dot_general_impl
scaled_dot = _scaled_dot_impl
sorts_before = lax_core._sort_lt_comparator
gamma_one = random_core._gamma_one
iota_2x32_shape = prng.iota_2x32_shape
philox4x32_p = philox4x32.philox4x32_p
unrolled_threefry = partial(threefry._threefry2x32_lowering, use_rolled_loops=False)

jaxlib_core, xla_client, lapack = lib._jax, lib.xla_client, lib.lapack
"""jaxlib's bindings, with which workers load and run executables below `jax.jit`."""

LOADER_OVERFLOWS_ITS_STACK = jax.__version_info__ < (0, 12)
"""Whether XLA's CPU loader can crash on a program with over a thousand kernels."""

COMPOSITE_BODY = "jaxpr" if jax.__version_info__ < (0, 11) else "call_jaxpr"
"""The parameter of `composite` that holds its decomposition."""


def abstract_mesh(sizes: Mapping[str, int]) -> AbstractMesh:
    """Returns a mesh without devices, whose axes are left to the compiler. JAX 0.11 made them explicit by default."""
    return AbstractMesh(tuple(sizes.values()), tuple(sizes), (AxisType.Auto,) * len(sizes))


def to_stablehlo(traced: jax.stages.Traced, platform: str) -> Any:
    """Lowers a function to a module that takes the function's arguments and no others.

    By default, JAX 0.12 would add an argument for each constant of more than 1 KiB.
    """
    with config.embedded_constants_max_bytes(-1):
        return traced.lower(lowering_platforms=(platform,)).compiler_ir("stablehlo")


def with_equations(code: ClosedJaxpr | Jaxpr, equations: list[JaxprEqn]) -> ClosedJaxpr | Jaxpr:
    """Returns a jaxpr with other equations and the same constants. From JAX 0.11 on, the two classes are one."""
    if isinstance(code, Jaxpr):
        return code.replace(eqns=equations)
    return ClosedJaxpr(code.jaxpr.replace(eqns=equations), code.consts)


def compute_type(equation: JaxprEqn) -> str | None:
    """Returns where a `compute_on` context asks an equation to run. Later releases have only the primitive."""
    return getattr(equation.ctx, "compute_type", None)


def scan_arity(params: Mapping[str, Any]) -> tuple[int, int]:
    """Returns how many of a scan's leading operands are constants, and how many after those are carried."""
    if "num_consts" in params:
        return params["num_consts"], params["num_carry"]
    constants, carries, _ = params["ft_in"].unpack()  # From JAX 0.11 on.
    return len(constants), len(carries)


def draw_poisson(keys: jax.Array, rates: jax.Array, dtype: Any) -> jax.Array:
    """Computes `random_poisson`, a primitive from JAX 0.12 on, from ordinary operations."""
    return random_core._poisson_impl_local(keys, rates, dtype=dtype)  # type: ignore[attr-defined]


def key_implementation(dtype: Any) -> Any:
    """Returns the functions behind a typed key's dtype, which work on its raw words."""
    return dtype._impl


def lowered_as(primitive: Any) -> Callable[..., Any] | None:
    """Returns the JAX function from which `mlir.lower_fun` made the primitive's lowering, if it did."""
    rule: Any = getattr(mlir._lowerings.get(primitive), "rule", None)
    if getattr(rule, "__code__", None) is not mlir.lower_fun(print).__code__:
        return None
    return inspect.getclosurevars(rule).nonlocals["fun"]


def to_plain_jaxpr(closed: ClosedJaxpr) -> ClosedJaxpr:
    """Lowers what JAX itself leaves until it compiles: high-level primitives such as searchsorted, and Refs."""
    if closed.jaxpr.is_high:
        closed = lower_jaxpr2(closed)
    return discharge_state(closed) if internal_mutable_array_effect in closed.effects else closed
