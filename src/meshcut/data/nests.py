"""Walks batches whose containers need not be JAX's, such as dataclasses and Transformers' `BatchEncoding`."""

import copy
import dataclasses
from collections.abc import Callable, Mapping, MutableMapping
from functools import partial
from typing import Any

import jax


def map_nests(
    function: Callable[..., Any],
    *nests: Any,
    is_leaf: Callable[[Any], bool] | None = None,
    maps_attributes: bool = True,
    sorts_keys: bool = False,
) -> Any:
    """Does what `jax.tree.map` does, and also opens every mapping and dataclass.

    Unlike JAX, it keeps the order of a dict, which a step may use.
    """
    map_children = partial(map_nests, function, is_leaf=is_leaf, sorts_keys=sorts_keys)

    def with_attributes(result: Any, keys: set[Any], first: Any, *others: Any) -> Any:
        """Maps the arrays that a container holds beside its `keys`, of which a copy has the old values."""
        if (attributes := getattr(first, "__dict__", {})) is first:
            object.__setattr__(result, "__dict__", result)
        for name, value in attributes.items() if maps_attributes and hasattr(result, "__dict__") else ():
            if name in keys and isinstance(result, Mapping):
                vars(result)[name] = result[name]
            elif name not in keys and hasattr(value, "shape"):
                vars(result)[name] = function(value, *(vars(each)[name] for each in others))
        return result

    def inside(first: Any, *others: Any) -> Any:
        if is_leaf and is_leaf(first):
            return function(first, *others)
        if isinstance(first, Mapping):
            result: Any = copy.copy(first) if isinstance(first, MutableMapping) else {}
            for key in first:
                result[key] = map_children(*(each[key] for each in (first, *others)))
            return with_attributes(result, set(first), first, *others)
        if dataclasses.is_dataclass(first) and not isinstance(first, type):
            result = copy.copy(first)
            for field in dataclasses.fields(first):
                children = (getattr(each, field.name) for each in (first, *others))
                object.__setattr__(result, field.name, map_children(*children))
            return with_attributes(result, {field.name for field in dataclasses.fields(first)}, first, *others)
        return function(first, *others)

    def is_not_for_jax(node: Any) -> bool:
        return (isinstance(node, dict) and not sorts_keys) or bool(is_leaf and is_leaf(node))

    return jax.tree.map(inside, *nests, is_leaf=is_not_for_jax)


def leaves_in(nest: Any) -> list[Any]:
    """Returns the leaves as stored runs have hashed them: with dicts sorted, and without the nest's attributes."""
    leaves: list[Any] = []
    map_nests(leaves.append, nest, maps_attributes=False, sorts_keys=True)
    return leaves


def leaves_in_order(nest: Any) -> list[Any]:
    """Returns the leaves that `map_nests` finds."""
    leaves: list[Any] = []
    map_nests(leaves.append, nest)
    return leaves


def in_order_of(like: Any, nest: Any) -> Any:
    """Returns a nest whose dicts, which JAX has sorted, have their keys in the order of another's again."""
    if type(nest) is dict and isinstance(like, Mapping):
        return {key: in_order_of(like[key], nest[key]) for key in like}
    if type(nest) in (list, tuple) and type(like) is type(nest) and len(like) == len(nest):
        return type(nest)(map(in_order_of, like, nest))
    return nest
