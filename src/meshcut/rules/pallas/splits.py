"""Finds the ways to share a kernel's grid steps out among devices, from its block specs.

Take a matmul with the grid (i, j, k) and these index maps:

    lhs (i, k)      rhs (k, j)      out (i, j)

The dimensions that one expression indexes are split alike, and a device runs the steps whose blocks it holds. `i` and
`j` index the output, so their steps are independent unless scratch memory links them. `k` does not, so it can be split
only if the output is a sum over its steps. dataflow.py proves both.

The expression may also be a lookup, such as `tile_ids[step]` in a grouped matmul. Which steps a device runs is then
known only at run time.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from jax.extend.core import Literal

from meshcut.ir.fingerprint import describe, equation_key
from meshcut.rules.pallas.dataflow import Accumulation, accumulation_along, has_independent_steps, writes_shared_inputs
from meshcut.rules.pallas.kernel import Kernel, nested_equations
from meshcut.sharding import ceil_div


@dataclass(frozen=True)
class Split:
    """One grid axis, and the dimensions that are split with it."""

    axis: int
    dims: dict[int, int]
    """Maps the position of an array to its dimension that is split."""
    num_blocks: int
    """How many blocks each of those dimensions has."""
    most_steps: int | None
    """A bound on the axis's size, if each device needs a table of its steps. None if it only needs a shorter grid."""
    accumulation: Accumulation | None = None
    """How the kernel sums over the axis, if some output does not have the dimension."""


class _Index(NamedTuple):
    """A value in an index map."""

    expression: Hashable
    """A key that is equal for values which are computed in the same way. For a program id it is the grid axis."""
    axes: frozenset[int]
    """The grid axes that it depends on."""


def splits_of(kernel: Kernel) -> list[Split]:
    """Returns a split for each grid axis that has one. Among several for one axis, that with most blocks is taken."""
    mapping = kernel.mapping
    if kernel.params.get("mesh") or mapping.grid_names or mapping.get_grid_indices or mapping.local_grid_env:
        return []  # The kernel has other ways than `program_id` to learn its place in the grid.
    indices = [_indices(kernel, each.index_map_jaxpr.jaxpr) for each in mapping.block_mappings]
    found = (_splits_along(kernel, axis, indices) for axis in range(len(mapping.grid)))
    best = [max(splits, key=lambda split: split.num_blocks, default=None) for splits in found]
    return [split for split in best if split]


def _splits_along(kernel: Kernel, axis: int, indices: list[list[_Index]]) -> Iterator[Split]:
    groups: dict[tuple[Hashable, int], dict[int, int]] = defaultdict(dict)
    for array, (mapping, block_index) in enumerate(zip(kernel.mapping.block_mappings, indices, strict=True)):
        for dim, index in enumerate(block_index):
            if index.axes == {axis} and (block_size := kernel.block_size(array, dim)):
                groups[index.expression, ceil_div(mapping.array_aval.shape[dim], block_size)].setdefault(array, dim)

    num_uses = sum(axis in index.axes for dims in indices for index in dims)
    for (expression, num_blocks), dims in groups.items():
        is_direct = expression == axis and kernel.mapping.grid[axis] == num_blocks
        split_outputs = [array for array in kernel.outputs if array in dims]
        if not _keeps_aliases(kernel, dims) or writes_shared_inputs(kernel, dims):
            continue
        if len(split_outputs) == len(kernel.outputs):
            if not has_independent_steps(kernel, axis):
                continue
            if is_direct and num_uses == len(dims) and axis not in _queried_axes(kernel):
                yield Split(axis, dims, num_blocks, most_steps=None)
            elif most_steps := _table_length(kernel, axis):
                yield Split(axis, dims, num_blocks, most_steps)
        elif axis in kernel.visible_axes and (is_direct or not split_outputs):
            most_steps, accumulation = _table_length(kernel, axis), accumulation_along(kernel, axis, split_outputs)
            if most_steps and accumulation:
                yield Split(axis, dims, num_blocks, most_steps, accumulation)


def _indices(kernel: Kernel, index_map: Any) -> list[_Index]:
    """Returns the block index of each dimension, by value numbering of an index map."""
    rank = len(kernel.mapping.grid)
    values = {
        var: _Index(position, frozenset([position] if position < rank else []))
        for position, var in enumerate(index_map.invars)
    }
    values.update((var, _Index(var, frozenset())) for var in index_map.constvars)

    def read(atom: Any) -> _Index:
        return _Index(("literal", describe(atom.val)), frozenset()) if isinstance(atom, Literal) else values[atom]

    for equation in index_map.eqns:
        operands = [read(atom) for atom in equation.invars]
        call = (equation_key(equation), *(operand.expression for operand in operands))
        axes = frozenset[int]().union(*(operand.axes for operand in operands))
        values.update((var, _Index((call, position), axes)) for position, var in enumerate(equation.outvars))
    return [read(atom) for atom in index_map.outvars]


def _keeps_aliases(kernel: Kernel, dims: dict[int, int]) -> bool:
    """Tells whether each output that starts out as an input is split, and along the same dimension as that input."""
    return all(
        dims.get(operand - kernel.num_tables, -1) == dims.get(kernel.outputs[output])
        for operand, output in kernel.params["input_output_aliases"]
    )


def _queried_axes(kernel: Kernel) -> set[int | None]:
    return set(map(kernel.queried_axis, (*kernel.jaxpr.eqns, *nested_equations(kernel.jaxpr.eqns))))


def _table_length(kernel: Kernel, axis: int) -> int | None:
    """Returns the most steps that an axis can have, or None if the kernel cannot take its steps from a table.

    A dynamic axis can be no longer than a table that its program id indexes.
    """
    if not kernel.can_prefetch or axis in map(kernel.queried_axis, nested_equations(kernel.jaxpr.eqns)):
        return None
    if isinstance(size := kernel.mapping.grid[axis], int):
        return size
    index_maps = [each.index_map_jaxpr.jaxpr for each in kernel.mapping.block_mappings]
    lengths = [
        equation.invars[0].aval.shape[0]
        for index_map in index_maps
        for equation in index_map.eqns
        if equation.primitive.name == "get" and len(equation.invars[0].aval.shape) == 1
        if len(equation.invars) == 2 and equation.invars[1] is index_map.invars[axis]
    ]
    return min(lengths, default=None)
