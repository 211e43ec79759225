"""Finds which results of a plain function its caller will pass back as arguments, so that they can be sharded alike.

A job says what its state is. A function under `meshcut.jit` does not, so this module infers it. In

    def step(params, opt_state, batch):
        ...
        return loss, opt_state, params

the results `opt_state` and `params` have the same structure and types as two of the arguments. A wrong guess can cost
a transfer, but never a right answer.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import jax

from meshcut.frontend.annotations import AnnotatedLeaf
from meshcut.frontend.function import TracedFunction
from meshcut.ir import Region, Spec, Value
from meshcut.ir.printer import fingerprint

_CONTRACTIONS = ("dot_general", "conv_general_dilated")
"""A result of these may have the type of an operand by chance, as when a square matrix is applied to a batch."""


class Reordered(NamedTuple):
    """A function whose fed-back leaves come first, as a step's state does."""

    function: TracedFunction
    input_order: list[int]
    """For each of the function's inputs, its position among the original arguments' leaves."""
    output_order: list[int]


def with_state_first(function: TracedFunction, arguments: Sequence[Any], donated: Collection[int]) -> Reordered:
    """Ties each fed-back result to its argument. `donated` has positions among the leaves of `arguments`."""
    inputs, outputs = list(function.inputs), list(function.outputs)
    pairs: dict[int, int] = {}
    paired_results: set[int] = set()
    for group in _candidates(function, arguments, donated):
        if any(argument in pairs or result in paired_results for argument, result in group):
            continue
        for argument, result in group:
            if (spec := _merged(inputs[argument].spec, outputs[result].spec)) is not None:
                origin = inputs[argument].origin or outputs[result].origin
                inputs[argument] = inputs[argument]._replace(spec=spec, origin=origin)
                outputs[result] = outputs[result]._replace(spec=spec, origin=origin)
                pairs[argument] = result
                paired_results.add(result)
    batch = _batch_positions(arguments, inputs, pairs)
    input_order = [*pairs, *(each for each in range(len(inputs)) if each not in pairs and each not in batch), *batch]
    output_order = [*pairs.values(), *(each for each in range(len(outputs)) if each not in paired_results)]
    old = function.graph
    graph = Region([old.params[each] for each in input_order], old.ops, [old.results[each] for each in output_order])
    reordered = replace(
        function,
        graph=graph,
        fingerprint=fingerprint(graph),
        inputs=[inputs[each] for each in input_order],
        outputs=[outputs[each] for each in output_order],
        carried=len(pairs),
        batch_leaves=len(batch),
    )
    return Reordered(reordered, input_order, output_order)


def _batch_positions(arguments: Sequence[Any], inputs: Sequence[AnnotatedLeaf], state: Collection[int]) -> list[int]:
    """Guesses which leaves are the batch, in case the step has to run as microbatches.

    It is the last argument that is an array or holds one, other than state and keys, as in (state, batch, key, rate).
    """
    stop = len(inputs)
    for argument in reversed(arguments):
        start = stop - len(jax.tree.leaves(argument))
        positions, stop = [each for each in range(start, stop) if each not in state], start
        if any(inputs[each].type.rank and not inputs[each].type.is_key for each in positions):
            return positions
    return []


def _candidates(
    function: TracedFunction, arguments: Sequence[Any], donated: Collection[int]
) -> Iterator[list[tuple[int, int]]]:
    """Yields groups of (argument, result) positions that could be tied, with the best evidence first."""
    graph = function.graph
    updated = _updated_params(graph)

    def updates(argument: int, result: int) -> bool:
        return updated.get(graph.results[result], 0) >> argument & 1 == 1

    def doubt(group: list[tuple[int, int]]) -> tuple[int, ...]:
        """New weights are an update of the momentum too, but the new momentum is an update of nothing else."""
        sources = sum(updated.get(graph.results[result], 0).bit_count() for _, result in group)
        return -len(group), -sum(updates(*pair) for pair in group), sources

    results = defaultdict(list)
    for signature, positions in _containers(function.result_shapes):
        results[signature].append(positions)
    groups = [
        list(zip(positions, others, strict=True))
        for signature, positions in _containers_inside(tuple(arguments))
        for others in results[signature]
    ]
    yield from sorted(groups, key=doubt)

    of_type = defaultdict(list)
    for position, leaf in enumerate(function.outputs):
        of_type[leaf.type].append(position)
    alike = [(argument, result) for argument, leaf in enumerate(function.inputs) for result in of_type[leaf.type]]
    yield from sorted(([pair] for pair in alike if pair[0] in donated), key=doubt)
    yield from sorted(([pair] for pair in alike if updates(*pair)), key=doubt)


def _containers(tree: Any, first: int = 0) -> Iterator[tuple[Any, range]]:
    """Yields the structure and types of each container in a pytree, and the positions of its leaves."""
    leaves, structure = jax.tree.flatten(tree)
    if not leaves or jax.tree_util.treedef_is_leaf(structure):
        return
    yield (structure, *((leaf.shape, leaf.dtype) for leaf in leaves)), range(first, first + len(leaves))
    yield from _containers_inside(tree, first)


def _containers_inside(tree: Any, first: int = 0) -> Iterator[tuple[Any, range]]:
    for child in jax.tree.leaves(tree, is_leaf=lambda node: node is not tree):
        yield from _containers(child, first)
        first += len(jax.tree.leaves(child))


def _updated_params(graph: Region) -> dict[Value, int]:
    """Maps each value to a bit mask of the parameters that reach it through values of its own shape, as in w - g."""
    masks = {param: 1 << position for position, param in enumerate(graph.params)}
    for op in graph.ops:
        if op.name not in _CONTRACTIONS:
            by_shape: dict[tuple[int, ...], int] = defaultdict(int)
            for operand in op.operands:
                by_shape[operand.shape] |= masks.get(operand, 0)
            masks.update((result, by_shape[result.shape]) for result in op.results)
    return masks


def _merged(one: Spec, other: Spec) -> Spec | None:
    """Returns the spec that meets both, or None if there is none."""
    pairs = list(zip(one.dims, other.dims, strict=True))
    spec = Spec(tuple(theirs if ours is None else ours for ours, theirs in pairs))
    disagree = any(None not in pair and pair[0] != pair[1] for pair in pairs)
    return None if disagree or len(set(spec.axes)) < len(spec.axes) else spec
