"""Replaces library functions for a while, also where a module has imported them under a name of its own."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from meshcut.own_code import loaded_namespaces


@contextlib.contextmanager
def replaced(substitutes: Mapping[Any, Any], namespaces: Sequence[dict[str, Any]] = ()) -> Iterator[None]:
    """Puts each substitute in place of its original, in the globals of every module and in `namespaces`.

    Modules that are imported in the block get their originals back too.
    """
    _swap({id(original): substitute for original, substitute in substitutes.items()}, namespaces)
    try:
        yield
    finally:
        _swap({id(substitute): original for original, substitute in substitutes.items()}, namespaces)


def _swap(by_id: Mapping[int, Any], namespaces: Sequence[dict[str, Any]]) -> None:
    for variables in (*loaded_namespaces().values(), *namespaces):
        if not by_id.keys().isdisjoint(map(id, list(variables.values()))):
            variables.update({name: by_id[id(value)] for name, value in variables.items() if id(value) in by_id})
