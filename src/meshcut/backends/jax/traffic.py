"""Counts the bytes that a StableHLO module sends, from its own collectives, so that padding is included.

Each collective counts as the least that any algorithm must send. In a group of n devices, that is (n - 1) / n of the
larger of its operand and its result, and twice as much for an all-reduce.
"""

import functools
import re

import numpy as np
import xxhash
from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.jax import axes
from meshcut.hardware.target import Target
from meshcut.jax_compat import replica_groups
from meshcut.sharding import Mesh
from meshcut.sharding.machine_traffic import machines_of

_PASSES_OVER_DATA = {
    "stablehlo.all_gather": 1,
    "stablehlo.reduce_scatter": 1,
    "stablehlo.all_to_all": 1,
    "stablehlo.all_reduce": 2,
}


def sent_bytes(module: ir.Module, mesh: Mesh, over_gloo: bool = False, by_machine: Target | None = None) -> int:
    """Returns what the busiest device sends in one call or, given a target, what leaves the busiest machine.

    A branch counts as its costliest case, and a `while` as the trips that the plan assumes for it.
    """
    axis_sizes, functions = axes.stacked(mesh).mesh.shape, ir.SymbolTable(module.operation)
    machines = machines_of(mesh, by_machine) if by_machine else np.arange(mesh.size)

    def leaving(senders: np.ndarray, receivers: np.ndarray, amounts: np.ndarray | int) -> np.ndarray:
        return np.bincount(machines[senders], (machines[senders] != machines[receivers]) * amounts, mesh.size)

    @functools.cache
    def leaving_shares(attribute: ir.Attribute, can_combine: bool) -> np.ndarray:
        """Sums, for each machine, the share of each group that is elsewhere: once, or for each of its devices in it."""
        members = machines[replica_groups(attribute, axis_sizes)]
        pairs, together = np.unique(members + mesh.size * np.arange(len(members))[:, None], return_counts=True)
        shares = (1 if can_combine else together) * (1 - together / members.shape[1])
        return np.bincount(pairs % mesh.size, shares, mesh.size)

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
            ring = np.arange(mesh.size)
            return leaving(ring, np.roll(ring, 1), _gloo_ring_passes(mesh.size) * mlir.size_bytes(op.operands[0]))
        if op.name in _PASSES_OVER_DATA:
            larger = max(sum(map(mlir.size_bytes, values)) for values in (op.operands, op.results))
            shares = leaving_shares(op.attributes["replica_groups"], op.name != "stablehlo.all_to_all")
            return _PASSES_OVER_DATA[op.name] * larger * shares
        if op.name == "stablehlo.collective_permute":
            senders, receivers = _pairs(op).T
            return leaving(senders, receivers, mlir.size_bytes(op.operands[0]))
        if not len(op.regions):
            return 0.0
        inner = [in_region(region) for region in op.regions]
        return trips_of(op) * np.sum(inner, 0) if op.name == "stablehlo.while" else np.max(inner, 0)

    return round(float(np.max(in_operation(mlir.main(module)))))


def figures(module: ir.Module, mesh: Mesh, target: Target, over_gloo: bool = False) -> tuple[int, int]:
    """Returns an executable's `sent_bytes` and `machine_sent_bytes`."""
    by_device = sent_bytes(module, mesh, over_gloo)
    return by_device, sent_bytes(module, mesh, over_gloo, target) if target.devices_per_machine > 1 else by_device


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


def trips_of(loop: ir.Operation) -> float:
    """Returns the trips that `emit` wrote in a `while`'s name, or the length of a scan.

    A scan's test is `counter < length`, with a counter that starts at a constant.
    """
    if named := re.search(r'trips=([\d.]+)/while"', str(loop.location)):
        return float(named[1])
    test = loop.regions[0].blocks[0]
    comparison = mlir.producer(mlir.returned(test)[0], "stablehlo.compare")
    if comparison is None or "LT" not in str(comparison.attributes["comparison_direction"]):
        return 1
    initial = dict(zip(test.arguments, loop.operands, strict=True))
    start, stop = (mlir.constant(initial.get(value, value)) for value in comparison.operands)
    return 1 if start is None or stop is None else max(stop - start, 0)
