"""Steers a plan for GPUs towards few groups of devices.

Each group needs an NCCL communicator, which takes memory outside XLA's pool, and has to be set up again after every
failure. Left alone, the solver would add a group to save a few microseconds, such as one of 16 of the 64 machines.

A sum over edges cannot count distinct groups. But nearly every plan needs the *usual* ones, which take all or none of
each mesh axis inside a machine, and all or none of it between machines. So a reshard over any other group pays a small
charge, once, whatever its number of trips. Tensor parallelism in pairs is still chosen where it gains a few per cent.
"""

import math

from meshcut._solver import GroupCharge
from meshcut.hardware.target import Target
from meshcut.planner.cost import numbered
from meshcut.planner.problem import Problem
from meshcut.sharding import SubAxes

CHARGE_FRACTION = 0.002
"""The charge for one reshard over an unusual group, as a fraction of the time of the step's arithmetic."""


def group_charge(problem: Problem, target: Target) -> GroupCharge:
    """Returns the charge in the solver's terms. Only GPUs have one."""
    mesh = problem.mesh
    if target.platform != "cuda":
        return GroupCharge([], 0)
    inside = target.inside_sub_axes(mesh)
    units: dict[tuple[str, bool, bool], SubAxes] = {}
    for sub_axis in mesh.sub_axes:
        kind = sub_axis.axis, sub_axis in inside, sub_axis in problem.stage_sub_axes
        units[kind] = (*units.get(kind, ()), sub_axis)
    heavy = (node for node in problem.nodes if node.rule.is_heavy)
    work_s = math.fsum(node.trips * target.seconds(node.rule.work) for node in heavy) / mesh.size
    return GroupCharge([numbered(unit, mesh) for unit in units.values()], CHARGE_FRACTION * work_s)
