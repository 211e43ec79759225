"""The bytes that a choice of strategies would send, without writing out its program."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from meshcut.layout import Links
from meshcut.layout.flows import sent_elements
from meshcut.planner.problem import Edge, Problem
from meshcut.planner.routes import route
from meshcut.rules import Strategy


def reshard_bytes(
    problem: Problem, strategies: Sequence[Strategy], links: Links, edges: Sequence[Edge] | None = None
) -> int:
    """On the device that sends most, over all edges by default. What rules send themselves is left out."""
    reshards: Counter = Counter()
    for edge in problem.edges if edges is None else edges:
        producer, consumer = problem.sites[edge.producer], problem.sites[edge.consumer]
        source = producer.rule.ports[edge.producer_port].layout(strategies[edge.producer])
        target = consumer.rule.ports[edge.consumer_port].layout(strategies[edge.consumer])
        if source != target:
            reshards[producer.values[edge.producer_port].type, source, target] += edge.trips
    sent = np.zeros(problem.mesh.size, np.int64)
    for (array, source, target), trips in reshards.items():
        for step in route(array.shape, array.dtype.itemsize, source, target, problem.mesh, links):
            sent += sent_elements(step, problem.mesh, links) * (array.dtype.itemsize * trips)
    return int(sent.max())
