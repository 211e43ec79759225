"""Tells the tests what the installed release of JAX has."""

import gc
import importlib
from functools import cache

import jax.scipy.linalg
from jax.extend.core import Primitive

from meshcut.jax_compat import OLDEST_TESTED
from tests.support.between import NEWEST_WITH_NNX

IS_OLDEST = jax.__version_info__ == OLDEST_TESTED


@cache
def _primitive_names() -> frozenset[str]:
    """JAX keeps no list of its primitives, and exports only some."""
    return frozenset(each.name for each in gc.get_objects() if issubclass(type(each), Primitive))


def existing(*names: str) -> list[str]:
    """Returns those of the names that are primitives in this release."""
    return [name for name in names if name in _primitive_names()]


@cache
def why_no_nnx() -> str | None:
    """Returns why Flax NNX cannot be imported, if it cannot. It uses JAX's private modules, and lags behind them."""
    try:
        if jax.__version_info__ > tuple(map(int, NEWEST_WITH_NNX.split("."))):  # Elsewhere, a broken Flax must fail.
            importlib.import_module("flax.nnx")
    except ImportError as error:
        return f"Flax NNX does not work with JAX {jax.__version__}: {str(error).partition(' (')[0]}"
    return None
