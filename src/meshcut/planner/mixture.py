"""Mixes two solutions, and prices each mixture without asking the solver again."""

import math

import numpy as np

from meshcut.planner.solver import Solution, Solver


class Mixture:
    """A solution that takes over groups of nodes from another one.

    A group must be a connected component of the nodes on which the two differ. Every node and edge that it touches
    then costs just what it does in the other solution, whichever groups have been taken before.
    """

    def __init__(self, solver: Solver, base: Solution, other: Solution):
        self.choice, self._solver, self._other = list(base.choice), solver, other
        measured = [solver.measure(each.choice) for each in (base, other)]
        self._seconds, self._other_seconds = (np.array(each.node_seconds + each.edge_seconds) for each in measured)
        self._bytes, self._other_bytes = (np.array(each.port_bytes + each.copy_bytes) for each in measured)
        self._port_nodes = np.repeat(np.arange(len(solver.nodes)), [len(node.values) for node in solver.nodes])
        self._ends = np.array([(edge.producer, edge.consumer) for edge in solver.edges], int).reshape(-1, 2).T

    def saved_s(self, group: list[int]) -> float:
        """Returns the time that taking a group would save."""
        touched = np.concatenate(self._touched(group))
        return math.fsum([*self._seconds[touched], *-self._other_seconds[touched]])

    def take_if_it_fits(self, group: list[int], budget_bytes: float) -> None:
        nodes, edges = self._touched(group)
        block_bytes = np.where(np.concatenate([nodes[self._port_nodes], edges]), self._other_bytes, self._bytes)
        if self._solver.memory_of(block_bytes).max() <= budget_bytes:
            self._bytes = block_bytes
            for node in group:
                self.choice[node] = self._other.choice[node]

    def _touched(self, group: list[int]) -> tuple[np.ndarray, np.ndarray]:
        """Returns masks of the group's nodes, and of the edges that have an end among them."""
        nodes = np.zeros(len(self.choice), bool)
        nodes[group] = True
        return nodes, nodes[self._ends[0]] | nodes[self._ends[1]]
