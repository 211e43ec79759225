"""The planning problem as an integer program, solved exactly by HiGHS. Only small graphs are within its reach."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

import highspy
import numpy as np

from meshcut.planner.problem import Node
from meshcut.planner.solver import Solution, Solver
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.sharding import Mesh


def all_strategies(node: Node, mesh: Mesh) -> Iterator[Strategy]:
    """Every way to give sub-axes to slots, in every order. The solver's own moves play no part."""
    required = node.required
    free = [sub_axis for sub_axis in mesh.sub_axes if not any(sub_axis in (sub_axes or ()) for sub_axes in required)]
    open_slots = [slot for slot, sub_axes in enumerate(required) if sub_axes is None]
    for slots in itertools.product([None, *open_slots], repeat=len(free)):
        orders = []
        for slot, sub_axes in enumerate(required):
            given = tuple(sub_axis for sub_axis, chosen in zip(free, slots, strict=True) if chosen == slot)
            is_sum = slot >= len(node.rule.factors)
            orders.append([sub_axes] if sub_axes is not None else [given] if is_sum else itertools.permutations(given))
        yield from (strategy for strategy in itertools.product(*orders) if is_valid(node.rule, strategy))


def optimum(search: Solver, budget_bytes: float | None = None, tolerance: float = 1e-3) -> Solution:
    options = [list(all_strategies(node, search.problem.mesh)) for node in search.nodes]
    base = search.encode([each[0] for each in options])
    scale = 1e3 / search.evaluate(search.seeds()[0]).seconds
    port_starts = np.cumsum([0, *(len(node.values) for node in search.nodes)])
    solver = highspy.Highs()
    solver.silent()
    held = defaultdict(list)  # for each buffer, the (bytes, variable) that may fill it

    def measure(changes: dict[int, Strategy]):
        choice = list(base)
        for node, strategy in changes.items():
            choice[node] = search.encode([strategy])[0]
        return search.measure(choice)

    picks = [[] for _ in options]
    for node, strategies in enumerate(options):
        for strategy in strategies:
            measured = measure({node: strategy})
            picks[node].append(solver.addBinary(obj=scale * measured.node_seconds[node]))
            for port in range(port_starts[node], port_starts[node + 1]):
                held[port].append((measured.port_bytes[port], picks[node][-1]))
        solver.addConstr(solver.qsum(picks[node]) == 1)

    def by_sharding(node: int, port: int) -> list[list[int]]:
        groups = defaultdict(list)
        for index, strategy in enumerate(options[node]):
            groups[search.nodes[node].rule.ports[port].sharding(strategy)].append(index)
        return list(groups.values())

    for number, edge in enumerate(search.edges):
        sources, destinations = (
            by_sharding(edge.producer, edge.producer_port),
            by_sharding(edge.consumer, edge.consumer_port),
        )
        pairs = np.empty((len(sources), len(destinations)), object)
        for (i, source), (j, destination) in itertools.product(enumerate(sources), enumerate(destinations)):
            measured = measure(
                {
                    edge.producer: options[edge.producer][source[0]],
                    edge.consumer: options[edge.consumer][destination[0]],
                }
            )
            pairs[i, j] = solver.addVariable(obj=scale * measured.edge_seconds[number])
            held[port_starts[-1] + number].append((measured.copy_bytes[number], pairs[i, j]))
        for node, groups, rows in ((edge.producer, sources, pairs), (edge.consumer, destinations, pairs.T)):
            for group, row in zip(groups, rows, strict=True):
                solver.addConstr(solver.qsum(row) == solver.qsum([picks[node][index] for index in group]))

    for point in range(search.liveness.points if budget_bytes else 0):
        live = search.buffers[(search.first_points <= point) & (point <= search.last_points)]
        solver.addConstr(
            solver.qsum([size / budget_bytes * used for buffer in live for size, used in held[buffer]]) <= 1
        )

    solver.setOptionValue("mip_rel_gap", tolerance)
    solver.run()
    assert solver.getModelStatus() == highspy.HighsModelStatus.kOptimal
    values = solver.getSolution().col_value
    chosen = [
        each[int(np.argmax([values[pick.index] for pick in row]))] for each, row in zip(options, picks, strict=True)
    ]
    return search.evaluate(search.encode(chosen))
