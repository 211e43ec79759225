"""Reads Pallas kernels, and rebuilds the parameters of their calls."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import jax
from jax._src.state.discharge import discharge_state
from jax._src.state.types import AccumEffect, WriteEffect
from jax.extend.core import Jaxpr, jaxpr_as_fun


def on_arrays(function: Callable[..., Any], avals: Sequence[Any]) -> Callable[..., list[jax.Array]]:
    """Traces a function of refs, and returns one that takes arrays for them. Their final values follow its results."""
    discharged: Callable[..., list[jax.Array]] = jaxpr_as_fun(discharge_state(jax.make_jaxpr(function)(*avals)))
    return discharged


def load_in_layout(ref: Any, layout: Any, is_shared: bool = True) -> jax.Array:
    """Loads an array into a Mosaic GPU kernel's registers. JAX 0.10 also wants an index."""
    from jax.experimental.pallas import mosaic_gpu

    arguments: Any = (ref, ()) if jax.__version_info__ < (0, 11) else (ref,)
    return mosaic_gpu.load(*arguments, layout=layout, optimized=is_shared)


def store_from_registers(ref: Any, array: jax.Array) -> None:
    """Stores an array of a Mosaic GPU kernel in the device's memory. JAX 0.12 must be told that any pattern will do."""
    from jax.experimental.pallas import mosaic_gpu

    if hasattr(mosaic_gpu, "store"):
        mosaic_gpu.store(ref, array, optimized=False)
    else:
        ref[...] = array


def written_refs(jaxpr: Jaxpr) -> set[Any]:
    """Returns those of a jaxpr's arguments that are refs to which it may write."""
    return {each.input for each in jaxpr.effects if isinstance(each, WriteEffect | AccumEffect)}


def with_kernel_metadata(params: Mapping[str, Any], **entries: str) -> dict[str, Any]:
    """Returns a `pallas_call`'s parameters with more `metadata`, which does not change what the kernel computes."""
    from jax._src.frozen_dict import FrozenDict

    return {**params, "metadata": FrozenDict({**(params["metadata"] or {}), **entries})}


def resized_pallas_call(
    params: Mapping[str, Any], grid: Sequence[Any], types: Sequence[tuple[tuple[int, ...], Any]]
) -> dict[str, Any]:
    """Returns a `pallas_call`'s parameters for another grid, and other shapes and dtypes of its inputs and outputs.

    A size of the grid that is not an integer is dynamic, and the caller passes it as an operand. If a dtype changes,
    `with_more_tables` must then trace the kernel again.
    """
    from jax._src.pallas.core import dynamic_grid_dim

    def resized(block: Any, shape: tuple[int, ...], dtype: Any) -> Any:
        if dtype != block.array_aval.dtype:
            field = "transformed_block_aval" if hasattr(block, "transformed_block_aval") else "block_aval"
            block = replace(block, **{field: _with_dtype(block.block_aval, dtype)})
        return replace(block, array_aval=jax.core.ShapedArray(shape, dtype))

    mapping = params["grid_mapping"]
    blocks = tuple(resized(block, *each) for block, each in zip(mapping.block_mappings, types, strict=True))
    grid = tuple(size if isinstance(size, int) else dynamic_grid_dim for size in grid)
    out_avals = tuple(block.array_aval for block in blocks[mapping.num_inputs :])
    return {**params, "grid_mapping": mapping.replace(grid=grid, block_mappings=blocks), "out_avals": out_avals}


def _with_dtype(ref_aval: Any, dtype: Any) -> Any:
    return ref_aval.update(inner_aval=ref_aval.inner_aval.update(dtype=dtype))


def with_more_tables(
    params: Mapping[str, Any],
    tables: Sequence[jax.Array],
    kernel: Callable[..., Any],
    index_maps: Sequence[Callable[..., Any]],
) -> dict[str, Any]:
    """Returns a `pallas_call`'s parameters with more operands for scalar prefetch, after those that it has.

    The new kernel and index maps take flat arguments, and are traced here.
    """
    from jax.experimental.pallas import tpu

    mapping, count = params["grid_mapping"], params["grid_mapping"].num_index_operands
    added = [tpu.SMEM(table.shape, table.dtype).get_ref_aval() for table in tables]
    index_avals = (*mapping.index_map_avals, *added)
    ref_avals = [var.aval for var in params["jaxpr"].invars]
    for position, output in enumerate(params["out_avals"], count + mapping.num_inputs):
        ref_avals[position] = _with_dtype(ref_avals[position], output.dtype)
    with mapping.trace_env():
        body = jax.make_jaxpr(kernel)(*ref_avals[:count], *added, *ref_avals[count:]).jaxpr
        blocks = tuple(
            replace(block, index_map_jaxpr=jax.make_jaxpr(index_map)(*index_avals))
            for block, index_map in zip(mapping.block_mappings, index_maps, strict=True)
        )
    mapping = mapping.replace(
        block_mappings=blocks,
        num_index_operands=count + len(added),
        index_map_avals=index_avals,
        index_map_tree=jax.tree.structure((index_avals, {})),
    )
    aliases = tuple((operand + len(added), output) for operand, output in params["input_output_aliases"])
    return {**params, "jaxpr": body, "grid_mapping": mapping, "input_output_aliases": aliases}
