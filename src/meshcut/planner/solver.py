"""States the problem for the search in native/solver/, and says what a solution costs in time and memory."""

import copy
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from meshcut import _solver
from meshcut.planner.cost import REDUCE_OPS, hardware
from meshcut.planner.liveness import NEVER, lifetimes
from meshcut.planner.problem import Edge, Node, Problem
from meshcut.planner.propagation import propagate
from meshcut.planner.repeats import representatives
from meshcut.rules import Factor, Strategy
from meshcut.sharding import Mesh, ReduceOp
from meshcut.target import Target

FUSED_SHARE = 0.25
"""What touching an array costs when it never reaches memory, relative to one that does."""

Choice = list[list[list[int]]]
"""For each distinct site and each slot of its strategy, the numbers of the mesh's parts."""


@dataclass(frozen=True)
class Solution:
    choice: Choice
    seconds: float
    reshard_seconds: float
    memory: np.ndarray
    """Estimated bytes at each tick."""

    @property
    def peak_bytes(self) -> float:
        return float(self.memory.max())


class Search:
    def __init__(self, problem: Problem, target: Target):
        self.problem, self.target = problem, target
        self.lifetimes = lifetimes(problem)
        self._merge_repeats()
        self._place_buffers()
        self._native = self._native_search()
        self._time_only = self._prices(np.zeros(self.lifetimes.ticks))

    def without(self, annotation: str) -> "Search":
        freed = copy.copy(self)
        freed.sites = [
            replace(site, pin=None) if site.pin and site.pin.origin == annotation else site for site in self.sites
        ]
        freed._native = freed._native_search()
        return freed

    def _native_search(self) -> _solver.Search:
        mesh, target = self.problem.mesh, self.target
        axes = [
            [mesh.sub_axes.index(sub_axis) for sub_axis in mesh.sub_axes_of(name)]
            for name, size in mesh.axes
            if size > 1
        ]
        useful = _sums_that_can_arise(self.sites, self.edges)
        sites = [
            _native_site(site, int(count), sums, mesh, target)
            for site, count, sums in zip(self.sites, self._counts, useful, strict=True)
        ]
        edges = [_solver.Edge(*edge) for edge in self.edges]
        return _solver.Search(_solver.Model(hardware(mesh, target), axes, sites, edges))

    def seeds(self) -> list[Choice]:
        """Propagation from the data first and the state after it, and from every annotation at once."""
        pinned = [index for index, site in enumerate(self.sites) if site.pin and any(site.pin.dims)]
        state = set(self.problem.graph.params[: self.problem.boundary.carried])
        data = [index for index in pinned if self.sites[index].values[-1] not in state]
        orders = [[data, pinned], [pinned]] if state else [[pinned]]
        return [self.encode(propagate(self.sites, self.edges, waves)) for waves in orders]

    def solve(self, starts: Sequence[Choice], rent: np.ndarray | None, fresh_starts: int, sweeps: int) -> Solution:
        """`rent` charges so many seconds for each byte that is held at each tick."""
        prices = self._time_only if rent is None else self._prices(rent)
        if not any(site.pin and any(site.pin.dims) for site in self.sites):
            fresh_starts *= 2  # With no annotation to seed the search, they are all that it has.
        return self.evaluate(self._native.solve(prices, list(starts), fresh_starts, sweeps, False))

    def rearranged(self, solution: Solution, rent: np.ndarray | None) -> Solution:
        """The same split of the arithmetic, with the best choice of what to hold and what to fetch again."""
        prices = self._time_only if rent is None else self._prices(rent)
        return self.evaluate(self._native.solve(prices, [solution.choice], 0, 2, True))

    def avoiding(self, solution: Solution, edge: int) -> Solution:
        return self.evaluate(self._native.avoiding(self._time_only, solution.choice, edge))

    def measure(self, choice: Choice) -> _solver.Measurement:
        return self._native.measure(self._time_only, choice)

    def evaluate(self, choice: Choice) -> Solution:
        measured = self.measure(choice)
        held = np.array([*measured.port_bytes, *measured.copy_bytes])[self.buffers]
        changes = np.bincount(self.first_ticks, held, self.lifetimes.ticks + 1)
        changes -= np.bincount(self.last_ticks + 1, held, self.lifetimes.ticks + 1)
        reshard_seconds = math.fsum(measured.edge_seconds)
        return Solution(
            choice, math.fsum(measured.site_seconds) + reshard_seconds, reshard_seconds, np.cumsum(changes)[:-1]
        )

    def choice_of(self, strategies: Sequence[Strategy]) -> Choice:
        """From one strategy for each of the problem's sites."""
        return self.encode([strategies[first] for first in self._firsts_of_kind])

    def encode(self, distinct: Sequence[Strategy]) -> Choice:
        numbers = {sub_axis: number for number, sub_axis in enumerate(self.problem.mesh.sub_axes)}
        return [[[numbers[sub_axis] for sub_axis in slot] for slot in strategy] for strategy in distinct]

    def decode(self, choice: Choice) -> list[Strategy]:
        sub_axes = self.problem.mesh.sub_axes
        return [tuple(tuple(sub_axes[number] for number in slot) for slot in slots) for slots in choice]

    def strategies(self, choice: Choice) -> list[Strategy]:
        """One for each of the problem's sites."""
        distinct = self.decode(choice)
        return [distinct[index] for index in self.site_numbers]

    def _merge_repeats(self) -> None:
        firsts, numbers = np.unique(np.array(representatives(self.problem), int), return_inverse=True)
        self._firsts_of_kind = firsts.tolist()
        self.sites = [self.problem.sites[first] for first in firsts]
        self.site_numbers: list[int] = numbers.tolist()
        self._counts = np.bincount(numbers)
        trips: dict[tuple[int, int, int, int], int] = {}
        ends = [
            (self.site_numbers[edge.producer], edge.producer_port, self.site_numbers[edge.consumer], edge.consumer_port)
            for edge in self.problem.edges
        ]
        for key, edge in zip(ends, self.problem.edges, strict=True):
            trips[key] = trips.get(key, 0) + edge.trips
        self.edges = [Edge(*key, count) for key, count in trips.items()]
        edge_numbers = {key: number for number, key in enumerate(trips)}
        self.edge_numbers = [edge_numbers[key] for key in ends]

    def _place_buffers(self) -> None:
        """Numbers all ports and then all edges, and notes which of them each block in memory belongs to."""
        self._port_starts = np.cumsum([0, *(len(site.values) for site in self.sites)]).tolist()
        self._work = np.zeros(self._port_starts[-1] + len(self.edges))
        buffers = [
            (self._port_starts[-1] + edge, *span)
            for edge, span in zip(self.edge_numbers, self.lifetimes.copies, strict=True)
        ]
        for edge, number in zip(self.problem.edges, self.edge_numbers, strict=True):
            self._work[self._port_starts[-1] + number] += edge.trips * FUSED_SHARE
        arguments = set(self.problem.graph.params)
        for site, number in zip(self.problem.sites, self.site_numbers, strict=True):
            for port, value in enumerate(site.values, self._port_starts[number]):
                is_stored = value in self.lifetimes.values
                if site.op or value in arguments:
                    self._work[port] += site.trips * (1 if is_stored else FUSED_SHARE)
                if port - self._port_starts[number] >= site.uses:
                    buffers.append((port, *self.lifetimes.values.get(value, NEVER)))
        # The state is held twice while a snapshot of it is being saved.
        for param in self.problem.graph.params[: self.problem.boundary.carried]:
            index, port = self.problem.producers[param]
            buffers.append((self._port_starts[self.site_numbers[index]] + port, 0, self.lifetimes.ticks - 1))
        self.buffers, self.first_ticks, self.last_ticks = np.array(buffers, int).reshape(-1, 3).T

    def _prices(self, rent: np.ndarray) -> _solver.Prices:
        paid = np.concatenate([[0], np.cumsum(rent)])
        rents = np.bincount(self.buffers, paid[self.last_ticks + 1] - paid[self.first_ticks], len(self._work))
        prices = (self._work / self.target.memory_bytes_per_s + rents).tolist()
        ports = [prices[start:stop] for start, stop in zip(self._port_starts, self._port_starts[1:], strict=False)]
        return _solver.Prices(ports, prices[self._port_starts[-1] :])


def _sums_that_can_arise(sites: Sequence[Node], edges: Sequence[Edge]) -> list[set[int]]:
    """For each site, the slots for deferred sums that a partial result could ever reach. The rest need no search."""
    leaving: list[list[Edge]] = [[] for _ in sites]
    for edge in edges:
        leaving[edge.producer].append(edge)
    reached: list[set[int]] = [set() for _ in sites]
    waiting = [index for index, site in enumerate(sites) if site.rule.reduce_op is ReduceOp.SUM]
    while waiting:
        for edge in leaving[waiting.pop()]:
            if slots := set(sites[edge.consumer].rule.ports[edge.consumer_port].partial) - reached[edge.consumer]:
                reached[edge.consumer] |= slots
                waiting.append(edge.consumer)
    return reached


def _native_site(site: Node, count: int, sums: set[int], mesh: Mesh, target: Target) -> _solver.Site:
    def slot(factor: Factor | None, pinned: tuple | None) -> _solver.Slot:
        moved = (
            {num_shards: factor.moved(num_shards) for num_shards in _divisors(mesh.size)}
            if factor and factor.moved
            else {}
        )
        numbers = None if pinned is None else [mesh.sub_axes.index(sub_axis) for sub_axis in pinned]
        return _solver.Slot(size=max(factor.size, 1) if factor else 0, pinned=numbers, moved=moved)

    rule, trips = site.rule, site.trips * count
    slots = [slot(*pair) for pair in zip(rule.factors, site.pinned, strict=False)]
    slots += [slot(None, None if index in sums else ()) for index in range(len(slots), len(site.pinned))]
    ports = [
        _solver.Port(
            _solver.ArrayType(value.shape, value.dtype.itemsize),
            port.dims,
            port.partial,
            REDUCE_OPS.index(port.reduce_op),
            index < site.uses,
        )
        for index, (port, value) in enumerate(zip(rule.ports, site.values, strict=True))
    ]
    return _solver.Site(slots, rule.products, ports, float(trips), trips * rule.flops / target.flops_per_s)


@cache
def _divisors(number: int) -> list[int]:
    return [divisor for divisor in range(2, number + 1) if number % divisor == 0]
