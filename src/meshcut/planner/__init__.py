"""Chooses a sharding for every value: propagation seeds, and predicted time under the memory cap decides."""

from meshcut.passes.reshard_points import add_reshard_points
from meshcut.planner.plan import WHILE_TRIPS, Plan
from meshcut.planner.problem import Boundary, Constraint, Problem
from meshcut.planner.reshard import route

__all__ = ["WHILE_TRIPS", "Boundary", "Constraint", "Plan", "Problem", "add_reshard_points", "route"]
