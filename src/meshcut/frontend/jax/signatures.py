"""Compares the signatures of pytrees. `jax.jit` traces a function again whenever its arguments' signature changes.

A signature is more than shapes and dtypes. It includes the containers, their static fields (such as
`eqx.field(static=True)`), and whether each leaf is weakly typed, as a Python number is.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import jax

from meshcut.frontend.jax.jaxprs import type_of
from meshcut.ir import ArrayType
from meshcut.job.definition import leaf_name, named_leaves

MOST_LEAVES_NAMED = 5


class Change(NamedTuple):
    """How one signature differs from another, in words, and what the user can do about it."""

    description: str
    remedy: str


def leaf_types(tree: Any) -> dict[str, ArrayType]:
    """Returns each leaf's shape and dtype, by name."""
    return {name: type_of(leaf) for name, leaf in named_leaves(tree).items()}


def same_signature(one: Any, other: Any) -> bool:
    """Tells whether `jax.jit` would reuse one trace for these two pytrees of `ShapeDtypeStruct`s."""

    def types(tree: Any) -> list[tuple[object, ...]]:
        return [(leaf.shape, leaf.dtype, leaf.weak_type) for leaf in jax.tree.leaves(tree)]

    return _structure(one) == _structure(other) and types(one) == types(other)


def with_shapes(tree: Any, shapes: Iterable[tuple[int, ...]]) -> Any:
    """Returns a pytree of `ShapeDtypeStruct`s with other shapes. That of a typed key may be given as it is stored."""
    leaves, structure = jax.tree.flatten(tree)
    reshaped = [
        jax.ShapeDtypeStruct(shape[: leaf.ndim], leaf.dtype, weak_type=leaf.weak_type)
        for leaf, shape in zip(leaves, shapes, strict=True)
    ]
    return jax.tree.unflatten(structure, reshaped)


def describe_change(before: Any, after: Any) -> Change:
    """Says how two pytrees with the same leaves differ: in a container or its static fields, or else in weak types."""
    if description := _changed_container(before, after, ()):
        return Change(
            description,
            "Keep containers and static fields the same at every step. Hold what changes in an array, and choose with "
            "jnp.where or lax.cond.",
        )
    pairs = zip(named_leaves(before).items(), jax.tree.leaves(after), strict=True)
    changed = [(name, old) for (name, old), new in pairs if old.weak_type != new.weak_type]
    name, old = changed[0]
    kinds = ["weakly typed, as a Python number is", f"of type {old.dtype}"]
    first, then = kinds if old.weak_type else reversed(kinds)
    others = ", ".join(f'"{other}"' for other, _ in changed[1:MOST_LEAVES_NAMED])
    return Change(
        f'the leaf "{name}" is first {first}, and then {then}' + (f" (see also {others})" if others else ""),
        f"Give the leaf its type wherever it is made, as in np.{old.dtype}(0) or jnp.asarray(x, jnp.{old.dtype}).",
    )


def _changed_container(before: Any, after: Any, path: tuple[Any, ...]) -> str | None:
    """Describes the outermost container that differs in its class or its static fields."""
    if _structure(before) == _structure(after):
        return None
    (old_children, old), (new_children, new) = _one_level(before), _one_level(after)
    if old != new:
        place = f'the container at "{leaf_name(path)}"' if path else "the outermost container"
        return f"{place} changes from {_describe_node(old)} to {_describe_node(new)}"
    pairs = zip(old_children, new_children, strict=True)
    return next(filter(None, (_changed_container(one, other, path + key) for (key, one), (_, other) in pairs)), None)


def _structure(tree: Any) -> Any:
    return jax.tree.structure(tree)


def _one_level(node: Any) -> tuple[list[tuple[Any, Any]], Any]:
    """Returns a container's children with their keys, and the structure of that container alone."""
    return jax.tree.flatten_with_path(node, is_leaf=lambda child: child is not node)


def _describe_node(structure: Any) -> str:
    if (node := structure.node_data()) is None:
        return "an array"
    container, static = node
    return str(container.__name__) + ("" if static is None else f" with the static data {str(static)[:200]}")
