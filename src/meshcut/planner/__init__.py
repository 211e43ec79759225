"""Chooses a layout for every value: propagation seeds, and predicted time under the memory cap decides."""

from meshcut.planner.plan import WHILE_TRIPS, Plan
from meshcut.planner.problem import Boundary, Pin, Problem
from meshcut.planner.routes import route
from meshcut.planner.sharing import add_shares

__all__ = ["WHILE_TRIPS", "Boundary", "Pin", "Plan", "Problem", "add_shares", "route"]
