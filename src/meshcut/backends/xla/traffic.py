"""Counts the bytes that a StableHLO module sends, from its own collectives, so that padding is included.

Each collective counts as the least that any algorithm must send. In a group of n devices, that is (n - 1) / n of the
larger of its operand and its result, and twice as much for an all-reduce.
"""

import re

import numpy as np
import xxhash
from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.xla import axes
from meshcut.jax_compat import replica_group_size
from meshcut.sharding import Mesh

_PASSES_OVER_DATA = {
    "stablehlo.all_gather": 1,
    "stablehlo.reduce_scatter": 1,
    "stablehlo.all_to_all": 1,
    "stablehlo.all_reduce": 2,
}


def sent_bytes(module: ir.Module, mesh: Mesh, over_gloo: bool = False) -> int:
    """Returns what the busiest device sends in one call.

    A branch counts as its costliest case, and a `while` as the trips that the plan assumes for it.
    """
    axis_sizes, functions = axes.stacked(mesh).mesh.shape, ir.SymbolTable(module.operation)

    def in_region(region: ir.Region) -> np.ndarray:
        total = np.zeros(mesh.size)
        for block in region.blocks:
            for op in block.operations:
                total += in_operation(op.operation)
        return total

    def in_operation(op: ir.Operation) -> np.ndarray | float:
        if op.name == "func.call":
            return in_operation(functions[ir.FlatSymbolRefAttr(op.attributes["callee"]).value].operation)
        if op.name == "stablehlo.all_reduce" and over_gloo:
            return _gloo_ring_passes(mesh.size) * mlir.size_bytes(op.operands[0])
        if op.name in _PASSES_OVER_DATA:
            group = replica_group_size(op.attributes["replica_groups"], axis_sizes)
            larger = max(sum(map(mlir.size_bytes, values)) for values in (op.operands, op.results))
            return _PASSES_OVER_DATA[op.name] * larger * (group - 1) / group
        if op.name == "stablehlo.collective_permute":
            senders, receivers = _pairs(op).T
            return np.isin(np.arange(mesh.size), senders[senders != receivers]) * mlir.size_bytes(op.operands[0])
        if not len(op.regions):
            return 0.0
        inner = [in_region(region) for region in op.regions]
        return _trips(op) * np.sum(inner, 0) if op.name == "stablehlo.while" else np.max(inner, 0)

    return round(float(np.max(in_operation(mlir.main(module)))))


def groups_of(module: ir.Module) -> tuple[str, ...]:
    """Returns a short name for each way in which a module's collectives group the devices. All permutes share one."""
    found = {str(op.attributes["replica_groups"]) for op in mlir.operations(module, *_PASSES_OVER_DATA)}
    names = sorted(map(xxhash.xxh3_64_hexdigest, map(str.encode, found)))
    return (*names, "permutes") if mlir.operations(module, "stablehlo.collective_permute") else tuple(names)


def _gloo_ring_passes(devices: int) -> np.ndarray:
    """Returns how often each device sends the two words that compare checksums, which are Gloo's only all-reduce.

    They are too few to be split. So they go round the ring to rank 0, and from there round it again to rank 1.
    """
    return 2 - (np.arange(devices) < 2) if devices > 1 else np.zeros(1)


def _pairs(permute: ir.Operation) -> np.ndarray:
    return np.array(ir.DenseIntElementsAttr(permute.attributes["source_target_pairs"])).reshape(-1, 2)


def _trips(loop: ir.Operation) -> int:
    """Returns the trips that `emit` wrote in a `while`'s name, or the length of a scan.

    A scan's test is `counter < length`, with a counter that starts at a constant.
    """
    if named := re.search(r'trips=(\d+)/while"', str(loop.location)):
        return int(named[1])
    test = loop.regions[0].blocks[0]
    comparison = mlir.producer(mlir.returned(test)[0], "stablehlo.compare")
    if comparison is None or "LT" not in str(comparison.attributes["comparison_direction"]):
        return 1
    initial = dict(zip(test.arguments, loop.operands, strict=True))
    start, stop = (mlir.constant(initial.get(value, value)) for value in comparison.operands)
    return 1 if start is None or stop is None else max(stop - start, 0)
