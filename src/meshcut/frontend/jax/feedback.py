"""Finds which results of a plain function its caller will pass back as arguments, so that they can be sharded alike.

A job says what its state is. A function under `meshcut.jit` does not, so this module infers it. In

    def step(params, opt_state, batch):
        ...
        return loss, opt_state, params

the results `opt_state` and `params` have the same structure and types as two of the arguments. A wrong guess can cost
a transfer, but never a right answer.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import jax

from meshcut.frontend.function import AnnotatedLeaf, TracedFunction
from meshcut.ir import Region, Spec, Value
from meshcut.ir.fingerprint import fingerprint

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
    for argument, result in _Matching(function, arguments, donated).pairs.items():
        if (spec := _merged(inputs[argument].spec, outputs[result].spec)) is not None:
            origin = inputs[argument].origin or outputs[result].origin
            inputs[argument] = inputs[argument]._replace(spec=spec, origin=origin)
            outputs[result] = outputs[result]._replace(spec=spec, origin=origin)
            pairs[argument] = result
    paired_results = set(pairs.values())
    # A forward pass may return an array like its last argument, as a stack of layers does. That is still the batch.
    is_training = any(op.source.is_backward for op in function.graph.walk())
    is_array = bool(arguments) and jax.tree_util.all_leaves(arguments[-1:])
    passes_through = {len(inputs) - 1} - set(donated) if is_array and not is_training else set()
    batch = _batch_positions(arguments, inputs, pairs.keys() - passes_through)
    others = [each for each in range(len(inputs)) if each not in pairs]
    input_order = [*pairs, *sorted(others, key=batch.__contains__)]
    output_order = [*pairs.values(), *(each for each in range(len(outputs)) if each not in paired_results)]
    old = function.graph
    graph = Region([old.params[each] for each in input_order], old.ops, [old.results[each] for each in output_order])
    reordered = replace(
        function,
        graph=graph,
        fingerprint=fingerprint(function.fingerprint, input_order, output_order),
        inputs=[inputs[each] for each in input_order],
        outputs=[outputs[each] for each in output_order],
        carried=len(pairs),
        batch=tuple(map(input_order.index, batch)),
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


class _Matching:
    """Matches arguments with results, best evidence first: large containers, then small ones, then arrays."""

    def __init__(self, function: TracedFunction, arguments: Sequence[Any], donated: Collection[int]) -> None:
        self.pairs: dict[int, int] = {}
        """The position of the result for each matched argument."""
        self._matched_results: set[int] = set()
        updated = _updated_params(function.graph)
        self._sources = [updated.get(result, 0) for result in function.graph.results]

        given, returned = _grouped(_containers_inside(tuple(arguments))), _grouped(_containers(function.result_shapes))
        for signature in sorted(given, key=lambda each: -len(given[each][0])):
            self._match(given[signature], returned[signature])
        given, returned = (
            _grouped((leaf.type, range(position, position + 1)) for position, leaf in enumerate(leaves))
            for leaves in (function.inputs, function.outputs)
        )
        for array_type, arrays in given.items():
            self._match([each for each in arrays if each[0] in donated], returned[array_type])
            self._match(arrays, returned[array_type], needs_update=True)

    def _match(self, arguments: list[range], results: list[range], needs_update: bool = False) -> None:
        """Pairs up runs of leaves that all have the same structure and types, and that are still unmatched."""
        free = [each for each in arguments if self.pairs.keys().isdisjoint(each)]
        free_results = [each for each in results if self._matched_results.isdisjoint(each)]
        for ours, theirs in sorted(itertools.product(free, free_results), key=lambda pair: self._doubt(*pair)):
            is_free = ours[0] not in self.pairs and theirs[0] not in self._matched_results
            if is_free and (self._updates(ours, theirs) or not needs_update):
                self.pairs.update(zip(ours, theirs, strict=True))
                self._matched_results.update(theirs)

    def _updates(self, arguments: range, results: range) -> int:
        return sum(self._sources[result] >> argument & 1 for argument, result in zip(arguments, results, strict=True))

    def _doubt(self, arguments: range, results: range) -> tuple[int, int]:
        """New weights are an update of the momentum too, but the new momentum is an update of nothing else."""
        return -self._updates(arguments, results), sum(self._sources[result].bit_count() for result in results)


def _grouped(runs: Iterable[tuple[Any, range]]) -> dict[Any, list[range]]:
    groups = defaultdict(list)
    for signature, positions in runs:
        groups[signature].append(positions)
    return groups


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
