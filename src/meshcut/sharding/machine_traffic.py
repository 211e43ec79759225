"""Counts the part of a transfer that leaves a machine, round by round as collective_plan.py sends it."""

from functools import lru_cache

import numpy as np

from meshcut.sharding.collective_plan import (
    Ints,
    Topology,
    crossed_sub_axes,
    is_even_all_to_all,
    offsets,
    phases_of,
    pieces,
    sent_elements,
    totals_by_device,
    without,
)
from meshcut.sharding.mesh import Mesh, SubAxes, num_shards
from meshcut.sharding.transfer import Transfer


@lru_cache(maxsize=64)
def machines_of(mesh: Mesh, target: Topology) -> Ints:
    """Returns the number of each device's machine."""
    return np.argsort(target.placement(mesh)) // target.devices_per_machine


@lru_cache(maxsize=2048)
def leaving_elements(transfer: Transfer, mesh: Mesh, target: Topology) -> Ints:
    """Returns how many elements each device sends to devices of other machines."""
    if target.devices_per_machine == 1:
        return sent_elements(transfer, mesh, target)
    machines, devices, phases = machines_of(mesh, target), np.arange(mesh.size), phases_of(transfer, mesh, target)
    if is_even_all_to_all(transfer, phases):
        group = crossed_sub_axes(transfer, mesh, phases)
        each = sent_elements(transfer, mesh, target) // (num_shards(group) - 1)
        return each * _sum_over_remote_peers(np.ones(mesh.size, np.int64), group, machines)

    moving, leaving = pieces(transfer, mesh, phases), np.zeros(mesh.size, np.int64)
    remaining = transfer.reduced
    for sub_axes in phases.reduce:
        remaining = tuple(sub_axis for sub_axis in remaining if sub_axis not in sub_axes)
        collected = totals_by_device(without(remaining, moving.sender), moving.count, mesh)[without(remaining, devices)]
        leaving += _sum_over_remote_peers(collected, sub_axes, machines)
    first_senders = without(phases.exchange_terms, moving.sender)
    for offset in offsets(phases.exchange_terms):
        crosses = machines[first_senders + offset] != machines[moving.receiver]
        leaving += totals_by_device(first_senders + offset, moving.count * crosses, mesh)
    held = totals_by_device(moving.receiver, moving.count, mesh)
    for sub_axes in phases.broadcast:
        leaving += held * _sum_over_remote_peers(np.ones(mesh.size, np.int64), sub_axes, machines)
        held = totals_by_device(without(sub_axes, devices), held, mesh)[without(sub_axes, devices)]
    return leaving


@lru_cache(maxsize=2048)
def busiest_elements(transfer: Transfer, mesh: Mesh, target: Topology) -> tuple[int, int]:
    """Returns the most elements that any device sends or receives in the exchange: inside its machine, and outside."""
    moving, machines = pieces(transfer, mesh, phases_of(transfer, mesh, target)), machines_of(mesh, target)
    crosses = machines[moving.sender] != machines[moving.receiver]

    def most(is_counted: np.ndarray) -> int:
        ends = moving.sender, moving.receiver
        return max(int(totals_by_device(end, moving.count * is_counted, mesh).max()) for end in ends)

    return most(~crosses & (moving.sender != moving.receiver)), most(crosses)


def _sum_over_remote_peers(amounts: Ints, sub_axes: SubAxes, machines: Ints) -> Ints:
    """Returns, for each device, the total amount of those members of its group that are on other machines."""
    groups = without(sub_axes, np.arange(len(machines)))

    def total_among_equals(keys: Ints) -> Ints:
        distinct, numbers = np.unique(keys, return_inverse=True)
        totals = np.zeros(len(distinct), np.int64)
        np.add.at(totals, numbers, amounts)
        return totals[numbers]

    return total_among_equals(groups) - total_among_equals(groups * len(machines) + machines)
