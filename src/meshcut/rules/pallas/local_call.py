"""Builds the `pallas_call` that one device runs on its shards. The kernel's arithmetic and block sizes stay the same.

An axis that only indexes split dimensions just gets shorter. For any other, the device is given a table of the steps
that it runs. Suppose that the steps of a grouped matmul read the row tiles [0, 0, 1, 2, 2, 3], and that a device holds
tiles 2 and 3. Its grid has 3 steps and its table is [3, 4, 5]. The kernel and the index maps see those as their
program ids, so they behave as they do on one device, and 2 is subtracted from the index of each row tile.
"""

from collections.abc import Mapping, Sequence
from functools import partial, reduce
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.extend.core import JaxprEqn

from meshcut import jax_compat
from meshcut.ir import ArrayType
from meshcut.rules.pallas.kernel import Kernel, bind, evaluate, needed_for
from meshcut.rules.pallas.splits import Split
from meshcut.rules.pallas.wide_terms import bind_widely

_FIRST_BLOCK, _GRID_SIZE, _HEADER = 0, 1, 2
"""A table of steps starts with the device's first block and the axis's original size."""


class Share(NamedTuple):
    """The blocks of a split that one device holds."""

    split: Split
    first_block: Any
    """This is traced, because it depends on the device. It is None if the split needs no table of steps."""
    num_blocks: int


def local_call(
    kernel: Kernel, shares: Sequence[Share], operands: Sequence[jax.Array], results: Sequence[ArrayType]
) -> tuple[list[jax.Array], dict[str, Any]]:
    """Returns the operands and parameters of the `pallas_call` that computes this device's results.

    A result that is a share of a sum may be wider than the kernel's own.
    """
    mapping = kernel.mapping
    remaining = iter(operands)
    grid = [size if isinstance(size, int) else next(remaining) for size in mapping.grid]
    tables, inputs = [next(remaining) for _ in range(kernel.num_tables)], list(remaining)

    scheduled = [share for share in shares if share.split.most_steps]
    schedules = []
    for share in shares:
        if share.split.most_steps:
            grid[share.split.axis], table = _schedule(kernel, share, grid[share.split.axis], tables)
            schedules.append(table)
        else:
            grid[share.split.axis] = share.num_blocks

    types = [*(ArrayType(array.shape, array.dtype) for array in inputs), *results]
    params = jax_compat.resized_pallas_call(kernel.params, grid, types)
    params["interpret"] = bool(params["interpret"])  # Pallas's simulators of accelerators call back into Python.
    if scheduled:
        params = _with_schedules(kernel, params, scheduled, schedules)
    return [*(size for size in grid if not isinstance(size, int)), *tables, *schedules, *inputs], params


def _schedule(kernel: Kernel, share: Share, size: Any, tables: Sequence[jax.Array]) -> tuple[jax.Array, jax.Array]:
    """Returns how many steps of an axis this device runs, and the table that lists them."""
    split = share.split

    def is_needed(step: Any, size: Any, first_block: Any, *refs: Any) -> list[jax.Array]:
        def apply(equation: JaxprEqn, operands: list[Any]) -> list[Any]:
            answers = {"program_id": [step], "num_programs": [size]}
            return answers.get(equation.primitive.name) or bind(equation, operands)

        predicates = [cond.invars[0] for cond in split.accumulation.bookkeeping] if split.accumulation else []
        arguments = dict(zip(kernel.jaxpr.invars, refs, strict=False))
        needed = _holds(kernel, share, step, first_block, refs)
        for predicate in evaluate(needed_for(kernel.jaxpr, predicates), arguments, predicates, apply):
            needed |= predicate != 0
        return [needed]

    types = [jax.typeof(np.int32(0))] * 3 + [var.aval for var in kernel.jaxpr.invars[: kernel.num_tables]]
    of_step = jax_compat.on_arrays(is_needed, types)
    header = [jnp.asarray(each, np.int32) for each in (share.first_block, size)]
    steps = jnp.arange(split.most_steps, dtype=np.int32)
    needed = jax.vmap(lambda step: of_step(step, header[_GRID_SIZE], header[_FIRST_BLOCK], *tables)[0])(steps)
    needed &= steps < size
    # Pipelines on accelerators look one step ahead, so the table has a spare entry.
    (chosen,) = jnp.nonzero(needed, size=len(steps) + 1)
    return needed.sum(dtype=np.int32), jnp.concatenate([jnp.stack(header), chosen.astype(np.int32)])


def _holds(kernel: Kernel, share: Share, step: Any, first_block: Any, table_refs: Sequence[Any]) -> jax.Array:
    """Tells whether this device holds the blocks that a step of the split's axis uses."""
    array, dim = next(iter(share.split.dims.items()))
    index_map = kernel.mapping.block_mappings[array].index_map_jaxpr.jaxpr
    arguments = dict(zip(index_map.invars, [step] * len(kernel.mapping.grid) + list(table_refs), strict=True))
    wanted = index_map.outvars[dim : dim + 1]
    (block,) = evaluate(needed_for(index_map, wanted), arguments, wanted)
    return (first_block <= block) & (block < first_block + share.num_blocks)


def _with_schedules(
    kernel: Kernel, params: Mapping[str, Any], shares: Sequence[Share], schedules: Sequence[jax.Array]
) -> dict[str, Any]:
    """Adds the tables of steps to a call, and makes its kernel and its index maps take their program ids from them."""
    from jax.experimental import pallas as pl  # It is slow to import, and most jobs have no kernel.

    rank, num_tables = len(kernel.mapping.grid), kernel.num_tables
    by_axis = {share.split.axis: position for position, share in enumerate(shares)}
    summed = [array for array in kernel.outputs if any(array not in share.split.dims for share in shares)]
    is_widened = [each.dtype for each in params["out_avals"]] != [each.dtype for each in kernel.params["out_avals"]]

    def index_map(array: int, *arguments: Any) -> list[Any]:
        ids, tables, steps = list(arguments[:rank]), arguments[rank:][:num_tables], arguments[rank + num_tables :]
        for axis, position in by_axis.items():
            ids[axis] = steps[position][_HEADER + ids[axis]]
        original = kernel.mapping.block_mappings[array].index_map_jaxpr.jaxpr
        indices = evaluate(original.eqns, dict(zip(original.invars, (*ids, *tables), strict=True)), original.outvars)
        for share, table in zip(shares, steps, strict=True):
            if (dim := share.split.dims.get(array)) is not None:
                # A step that is run only for its bookkeeping has no block here. It loads one and does not use it.
                indices[dim] = lax.clamp(
                    np.int32(0), indices[dim] - table[_FIRST_BLOCK], np.int32(share.num_blocks - 1)
                )
        return indices

    def body(*refs: Any) -> list[Any]:
        tables, steps, blocks = refs[:num_tables], refs[num_tables:][: len(shares)], refs[num_tables + len(shares) :]
        ids = {
            axis: steps[by_axis[axis]][_HEADER + pl.program_id(number)]
            for number, axis in enumerate(kernel.visible_axes)
            if axis in by_axis
        }
        state = [*(blocks[array] for array in summed), *blocks[kernel.outputs.stop :]]
        run = partial(bind_widely, state if is_widened else [])

        def apply(equation: JaxprEqn, operands: list[Any]) -> list[Any]:
            if (axis := kernel.queried_axis(equation)) in by_axis:
                return [ids[axis] if equation.primitive.name == "program_id" else steps[by_axis[axis]][_GRID_SIZE]]
            conditions = [
                _holds(kernel, share, ids[share.split.axis], table[_FIRST_BLOCK], tables)
                for share, table in zip(shares, steps, strict=True)
                if share.split.accumulation and any(equation is each for each in share.split.accumulation.contributions)
            ]
            if not conditions:
                return run(equation, operands)

            @pl.when(reduce(jnp.logical_and, conditions))
            def contribute() -> None:
                run(equation, operands)

            return [None] * len(equation.outvars)

        return evaluate(kernel.jaxpr.eqns, dict(zip(kernel.jaxpr.invars, (*tables, *blocks), strict=True)), [], apply)

    index_maps = [partial(index_map, array) for array in range(len(kernel.mapping.block_mappings))]
    return jax_compat.with_more_tables(params, schedules, body, index_maps)
