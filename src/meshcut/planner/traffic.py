"""The bytes that a solution would send, without writing out its program."""

from collections.abc import Sequence

import numpy as np

from meshcut.planner.problem import Edge
from meshcut.planner.reshard import route
from meshcut.planner.solver import Choice, Search
from meshcut.sharding.collective_plan import sent_elements


def reshard_bytes(search: Search, choice: Choice, edges: Sequence[Edge] | None = None) -> int:
    """On the device that sends most, over all the search's edges by default. What rules send themselves is left out."""
    mesh, strategies = search.problem.mesh, search.decode(choice)
    sent = np.zeros(mesh.size, np.int64)
    for edge in search.edges if edges is None else edges:
        producer, consumer = search.sites[edge.producer], search.sites[edge.consumer]
        source = producer.rule.ports[edge.producer_port].sharding(strategies[edge.producer])
        destination = consumer.rule.ports[edge.consumer_port].sharding(strategies[edge.consumer])
        shape, dtype = producer.values[edge.producer_port].type
        for step in (
            route(shape, dtype.itemsize, source, destination, mesh, search.target) if source != destination else ()
        ):
            sent += sent_elements(step, mesh, search.target) * (dtype.itemsize * edge.trips)
    return int(sent.max())
