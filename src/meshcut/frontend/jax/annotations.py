"""Attaches the shardings that the user asked for to the leaves of a function's arguments and results.

A job gives them as partition rules, which map a regular expression over a leaf's path to a `PartitionSpec`. With

    state_rules = {"embed$": P("model"), "^params/": P(None, "model")}

the leaf "params/embed" gets P("model") from the first rule that matches, "params/up" gets P(None, "model"), and the
compiler chooses for "opt/count". `meshcut.jit` gives them as a pytree prefix instead, as `jax.jit` does.
"""

import re
from collections.abc import Mapping
from typing import Any

import jax
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.errors import BadInput
from meshcut.frontend.function import AnnotatedLeaf
from meshcut.frontend.jax.flax_metadata import rule_pairs, specs_from_metadata
from meshcut.frontend.jax.jaxprs import type_of
from meshcut.ir import Spec
from meshcut.job.definition import Job, leaf_name, named_leaves

_MOST_LEAVES_LISTED = 12
_HIGHEST_RANK = 64
"""No array has more dimensions than this, so any rule can be parsed as if for an array of this rank."""


def replicated(tree: Any) -> list[AnnotatedLeaf]:
    """Annotates every leaf as held whole by every device."""
    return [AnnotatedLeaf(name, type_of(leaf), Spec.replicated(leaf.ndim)) for name, leaf in named_leaves(tree).items()]


def by_rules(tree: Any, rules: Mapping[str, Any], field: str, allow_unused: bool = False) -> list[AnnotatedLeaf]:
    """Annotates each leaf by the first rule that matches its path. `field` is the name of the rules in the job.

    A rule that matches no leaf is probably misspelt, so it is an error unless `allow_unused` is set.
    """
    leaves = named_leaves(tree)
    for pattern in rules:
        if not _matches_any(pattern, list(leaves), field) and leaves and not allow_unused:
            names = ", ".join(list(leaves)[:_MOST_LEAVES_LISTED]) + ", ..." * (len(leaves) > _MOST_LEAVES_LISTED)
            raise BadInput(
                f'The rule "{pattern}" of {field} matches no leaf. The leaves are: {names}\nCorrect or remove it.'
            )

    def annotate(name: str, leaf: Any) -> AnnotatedLeaf:
        pattern = next((pattern for pattern in rules if re.search(pattern, name)), None)
        if pattern is None or rules[pattern] is None:
            return AnnotatedLeaf(name, type_of(leaf), Spec.open(leaf.ndim))
        spec = Spec.parse(rules[pattern], leaf.ndim, f'"{name}" ({type_of(leaf)})')
        return AnnotatedLeaf(name, type_of(leaf), spec, f'{field}["{pattern}"]')

    return [annotate(name, leaf) for name, leaf in leaves.items()]


def of_state(job: Job, state: Any, use_metadata: bool) -> list[AnnotatedLeaf]:
    """Annotates the state by the job's rules and, where none matches, by Flax's partitioning metadata."""
    specs = specs_from_metadata(state, job.logical_axis_rules, job.mesh) if use_metadata else {}

    def with_metadata(leaf: AnnotatedLeaf) -> AnnotatedLeaf:
        if leaf.name not in specs or any(re.search(pattern, leaf.name) for pattern in job.state_rules):
            return leaf
        origin = f'the Flax metadata of "{leaf.name}"'
        return leaf._replace(spec=Spec.parse(specs[leaf.name], leaf.type.rank, origin), origin=origin)

    return [with_metadata(leaf) for leaf in by_rules(state, job.state_rules, "state_rules")]


def by_prefix(tree: Any, shardings: Any, argument: str) -> list[AnnotatedLeaf]:
    """Annotates the leaves from a pytree prefix of `tree`, where one sharding applies to all of the subtree below it.

    `argument` is "in_shardings" or "out_shardings". None in place of a sharding leaves the choice to the compiler.
    """
    specs = leaf_shardings(tree, shardings, argument)

    def annotate(name: str, leaf: Any, spec: Any) -> AnnotatedLeaf:
        if spec is None:
            return AnnotatedLeaf(name, type_of(leaf), Spec.open(leaf.ndim))
        origin = f"{argument}[{name}]" if name else argument
        return AnnotatedLeaf(name, type_of(leaf), Spec.parse(spec, leaf.ndim, origin), origin)

    leaves = zip(jax.tree.leaves_with_path(tree), specs, strict=True)  # Two may have one name, since none is saved.
    return [annotate(leaf_name(path), leaf, spec) for (path, leaf), spec in leaves]


def leaf_shardings(tree: Any, shardings: Any, argument: str) -> list[Any]:
    """Expands a pytree prefix of `tree` into one sharding, or None, for each leaf."""

    def is_sharding(node: Any) -> bool:
        return node is None or isinstance(node, PartitionSpec | NamedSharding)

    prefixes, structure = jax.tree.flatten(shardings, is_sharding)
    try:
        subtrees = structure.flatten_up_to(tree)  # type: ignore[attr-defined]
    except ValueError as error:
        raise BadInput(
            f"{argument} does not match its arrays: {str(error)[:300]}\nGive one sharding, or None, for each."
        ) from None
    return [sharding for sharding, subtree in zip(prefixes, subtrees, strict=True) for _ in jax.tree.leaves(subtree)]


def axes_named_by(job: Job) -> list[str]:
    """Returns the mesh axes that the job's partition rules name.

    The batch's come first, because the search for a mesh starts by giving every device to the first axis.
    """
    shardings = (*job.batch_rules.values(), *job.state_rules.values())
    specs = [Spec.parse(sharding, _HIGHEST_RANK, "a rule") for sharding in shardings if sharding is not None]
    groups = [*(spec.axes for spec in specs), *(axes for _, axes in rule_pairs(job.logical_axis_rules))]
    return list(dict.fromkeys(axis for axes in groups for axis in axes))


def _matches_any(pattern: str, names: list[str], field: str) -> bool:
    try:
        return any(re.search(pattern, name) for name in names)
    except (re.error, TypeError) as error:
        raise BadInput(f"The key {pattern!r} of {field} is not a regular expression: {error}. Correct it.") from None
