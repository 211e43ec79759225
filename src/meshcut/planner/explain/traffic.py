"""Counts the bytes that a solution's reshards would send, without writing out its per-device program."""

from collections.abc import Sequence

import numpy as np

from meshcut.planner.problem import Edge
from meshcut.planner.reshard import reshard_path
from meshcut.planner.solver import Choice, Solver
from meshcut.sharding.collective_plan import sent_elements


def reshard_bytes(solver: Solver, choice: Choice, edges: Sequence[Edge] | None = None) -> int:
    """Returns what the busiest device sends over `edges`, or over all. Halos and the like are not counted."""
    mesh, strategies = solver.problem.mesh, solver.decode(choice)
    sent = np.zeros(mesh.size, np.int64)
    for edge in solver.edges if edges is None else edges:
        producer, consumer = solver.nodes[edge.producer], solver.nodes[edge.consumer]
        source = producer.sharding(edge.producer_port, strategies[edge.producer])
        destination = consumer.sharding(edge.consumer_port, strategies[edge.consumer])
        if source != destination:
            array = producer.values[edge.producer_port].type
            for step in reshard_path(array, source, destination, mesh, solver.target):
                item_bytes = array.held_in(step.source).dtype.itemsize
                sent += sent_elements(step, mesh, solver.target) * (item_bytes * edge.trips)
    return int(sent.max())
