"""The planner chooses a sharding for every value of a graph, by predicted time under a memory budget.

    problem.py        states the choice as nodes that each need a strategy, joined by edges that cost a reshard
    propagation.py    spreads the user's annotations through the nodes, which gives the search its starting points
    solver.py         adds starts and a lower bound from a relaxation, and searches locally, in C++ (native/solver/)
    memory_budget.py  puts a price on memory (prices.py), and solves again until the solution fits
    reshard.py        finds the collectives that take an array from one sharding to another

docs/internals/planner.md describes the whole with examples.
"""

from meshcut.planner.problem import Boundary, Constraint, Problem
from meshcut.planner.reshard import reshard_path
from meshcut.planner.sharded_graph import ShardedGraph
