"""Tells the tests what the installed release of JAX has."""

import gc
from functools import cache

import jax.scipy.linalg  # noqa: F401  (defines primitives)
from jax.extend.core import Primitive


@cache
def _primitive_names() -> frozenset[str]:
    """JAX keeps no list of its primitives, and exports only some."""
    return frozenset(each.name for each in gc.get_objects() if issubclass(type(each), Primitive))


def existing(*names: str) -> list[str]:
    """Returns those of the names that are primitives in this release."""
    return [name for name in names if name in _primitive_names()]
