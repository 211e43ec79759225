"""Lowers a per-device function to one StableHLO module for the whole mesh.

Every argument and result is a stack of blocks, of which each device holds one, so XLA has nothing left to partition.
"""

from collections.abc import Callable

import jax
import numpy as np
from jax.extend.mlir import ir

from meshcut.backends import lowering, mlir
from meshcut.backends.assumptions import expect
from meshcut.backends.interface import DeviceFunction, Lowered, Platform
from meshcut.backends.jax import axes
from meshcut.backends.jax.reports import Reports
from meshcut.backends.jax.tiled import TiledCollectives
from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.hardware.target import Target
from meshcut.rules.helpers.row_sums import ADD_ROWS, add_rows
from meshcut.sharding import Mesh

GLOO_COPIES = 2
"""How many copies of a collective's operand Gloo is assumed to allocate at most."""
COLLECTIVES = ("all_gather", "all_reduce", "all_to_all", "collective_permute", "reduce_scatter")


def collectives_for(
    mesh: Mesh, target: Target, platform_name: str, over_gloo: bool = False, checksums: bool = False
) -> ShardMapCollectives:
    """Returns the lowering of transfers. A plan for accelerators keeps theirs when CPUs stand in for them."""
    if target.accelerator or platform_name != "cpu":
        collectives = TiledCollectives(mesh, target, platform_name, over_gloo, checksums)
        if platform_name == "tpu":  # XLA has a kernel for this on TPUs alone.
            collectives.kernels = {"ragged_dot_general": jax.lax.ragged_dot_general}
        elif target.platform == "cuda":
            collectives.kernels = {ADD_ROWS: add_rows}
        return collectives
    return ShardMapCollectives(mesh, platform_name, checksums)


def lower(function: DeviceFunction, platform: Platform) -> Lowered:
    """Returns the module that workers on this platform run. TPUs have no workers, so theirs has no checks."""
    mesh, uses_gloo = function.mesh, platform.name == "cpu"
    has_workers = platform.name != "tpu"
    collectives = collectives_for(mesh, function.target, platform.name, uses_gloo, checksums=has_workers)
    collectives.kernels |= platform.kernels()
    collectives.reports = Reports(collectives, function.target, platform.name) if has_workers else None
    with lowering.settings_for(function):
        on_stacks = _on_stacks(function, collectives)
        lowered = platform.lower(on_stacks, _stacked_inputs(function), function.donated, axes.stacked(mesh))
    scratch_bytes = _gloo_scratch_bytes(lowered.module, collectives) if uses_gloo else 0
    return lowered._replace(num_devices=mesh.size, collective_scratch_bytes=scratch_bytes)


def export(function: DeviceFunction, platform_name: str) -> ir.Module:
    """Returns a self-contained module for "cpu", "cuda" or "tpu". That platform need not be installed."""
    on_stacks = _on_stacks(function, collectives_for(function.mesh, function.target, platform_name))
    with lowering.settings_for(function):
        traced = lowering.trace(on_stacks, _stacked_inputs(function), function.donated, axes.stacked(function.mesh))
        module = lowering.to_stablehlo(traced, platform_name)
    lowering.keep_slices_apart(module)
    return module


def _on_stacks(function: DeviceFunction, collectives: ShardMapCollectives) -> Callable[..., list[jax.Array]]:
    return axes.on_stacks(function.trace(collectives), axes.stacked(function.mesh))


def _stacked_inputs(function: DeviceFunction) -> list[jax.ShapeDtypeStruct]:
    mesh, sharding = function.mesh, axes.stacked(function.mesh)
    return [
        jax.ShapeDtypeStruct((mesh.size, *leaf.block_shape), np.dtype(leaf.dtype), sharding=sharding)
        for leaf in function.inputs
    ]


def _gloo_scratch_bytes(module: ir.Module, collectives: ShardMapCollectives) -> int:
    """Estimates what Gloo allocates for the module's largest collective."""
    found = mlir.operations(module, *(f"stablehlo.{name}" for name in COLLECTIVES))
    expect(found or collectives.mesh.size == 1, "the collective that compares checksums can be found in the module")
    return GLOO_COPIES * max((mlir.size_bytes(op.operands[0]) for op in found), default=0)
