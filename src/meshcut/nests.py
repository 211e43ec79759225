"""Walks batches whose containers need not be JAX's, such as dataclasses and Transformers' `BatchEncoding`."""

import copy
import dataclasses
from collections.abc import Callable, Mapping, MutableMapping
from typing import Any

import jax


def map_nests(function: Callable[..., Any], *nests: Any, is_leaf: Callable[[Any], bool] | None = None) -> Any:
    """Does what `jax.tree.map` does, and also opens every mapping and dataclass."""

    def inside(first: Any, *others: Any) -> Any:
        if is_leaf and is_leaf(first):
            return function(first, *others)
        if isinstance(first, Mapping):
            result: Any = copy.copy(first) if isinstance(first, MutableMapping) else {}
            for key in first:
                result[key] = map_nests(function, *(each[key] for each in (first, *others)), is_leaf=is_leaf)
            return result
        if dataclasses.is_dataclass(first) and not isinstance(first, type):
            result = copy.copy(first)
            for field in dataclasses.fields(first):
                children = (getattr(each, field.name) for each in (first, *others))
                object.__setattr__(result, field.name, map_nests(function, *children, is_leaf=is_leaf))
            return result
        return function(first, *others)

    return jax.tree.map(inside, *nests, is_leaf=is_leaf)


def leaves_in(nest: Any) -> list[Any]:
    """Returns the leaves that `map_nests` finds."""
    leaves: list[Any] = []
    map_nests(leaves.append, nest)
    return leaves
