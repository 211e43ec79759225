"""Reads the partitioning metadata that Flax attaches to parameters, so that it can annotate the state.

Flax boxes a parameter together with a name for each dimension. Linen does so with `nn.with_partitioning` and
`nn.with_logical_partitioning`, and NNX with `nnx.with_partitioning`. An optimizer's moments inherit the boxes. With

    names = ("embed", "mlp", None)        logical_axis_rules = {"mlp": "model"}

the leaf gets P(UNCONSTRAINED, "model", UNCONSTRAINED). A name is a logical axis that the rules map to mesh axes, or a
mesh axis itself. Every other dimension is left to the compiler, because metadata that was written for another mesh
says nothing about this one.
"""

import sys
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import jax
from jax.sharding import PartitionSpec

from meshcut.job.definition import AxisRules, leaf_name

_NNX_KEYS = ("out_sharding", "sharding_names", "sharding")
"""The metadata under which NNX has kept the names, latest release first."""


def specs_from_metadata(tree: Any, rules: AxisRules, mesh_axes: Collection[str]) -> dict[str, PartitionSpec]:
    """Returns a spec for each leaf whose metadata splits it over an axis of this mesh, by the leaf's name."""
    specs = {}
    for box_path, box in jax.tree.leaves_with_path(tree, is_leaf=lambda node: _metadata(node) is not None):
        if (metadata := _metadata(box)) is None:
            continue
        names, own_rules = metadata
        dims = _resolve(names, [*rule_pairs(rules), *rule_pairs(own_rules or ())], mesh_axes)
        for path, leaf in jax.tree.leaves_with_path(box):
            # A factored optimizer keeps the box around an array of lower rank, which the names do not describe.
            if any(dims) and leaf.ndim == len(dims):
                specs[leaf_name(box_path + path)] = PartitionSpec(*(dim or PartitionSpec.UNCONSTRAINED for dim in dims))
    return specs


def rule_pairs(rules: AxisRules) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yields each logical axis with its mesh axes, from a dict or from Flax's list of pairs."""
    for name, axes in rules.items() if hasattr(rules, "items") else rules:
        yield name, _as_tuple(axes)


def _metadata(node: Any) -> tuple[Sequence[Any], AxisRules | None] | None:
    """Returns a box's names and its own rules, or None for any other node. It never imports Flax."""
    linen, nnx = sys.modules.get("flax.core.meta"), sys.modules.get("flax.nnx")
    if linen and isinstance(node, linen.Partitioned):
        return node.names, getattr(node, "rules", None)
    if nnx and isinstance(node, nnx.Variable):
        metadata = node.get_metadata()
        for key in _NNX_KEYS:
            if isinstance(metadata.get(key), tuple | list | PartitionSpec):
                return tuple(metadata[key]), metadata.get("sharding_rules")
    return None


def _resolve(
    names: Sequence[Any], rules: list[tuple[str, tuple[str, ...]]], mesh_axes: Collection[str]
) -> list[tuple[str, ...]]:
    """Returns each dimension's mesh axes. As in Flax, earlier rules go first, and no axis is used twice."""
    assigned: dict[str, tuple[str, ...]] = {}
    mentioned = [name for entry in names for name in _as_tuple(entry)]
    for name, axes in [*rules, *((axis, (axis,)) for axis in mesh_axes)]:
        known = tuple(axis for axis in axes if axis in mesh_axes)
        is_free = not any(axis in used for used in assigned.values() for axis in known)
        if name in mentioned and name not in assigned and is_free:
            assigned[name] = known
    return [tuple(axis for name in _as_tuple(entry) for axis in assigned.pop(name, ())) for entry in names]


def _as_tuple(entry: Any) -> tuple[str, ...]:
    if isinstance(entry, str):
        return (entry,)
    return tuple(entry) if isinstance(entry, tuple | list) else ()
