"""Orders the steps of one computation on two streams, one for kernels and one for collectives.

The collectives run in the order in which they start, and that order decides the rest. Each starts as soon as it can.
The next kernel is one that the earliest collective needs, and otherwise the first in XLA's order that need not wait.
A search moves single collectives forwards and backwards, for as long as the simulated time falls.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

PATIENCE = 0.25
"""The kernels' stream may idle for this part of a kernel's time, if a collective can then start before that kernel."""


class Graph(NamedTuple):
    """A computation's steps, which are numbered in XLA's order."""

    before: Sequence[set[int]]
    seconds: Sequence[float]
    """The time of a kernel, or of the collective that a step starts."""
    dones: dict[int, int]
    """The step that awaits each one that starts a collective."""
    blocking: set[int]
    """The steps that need both streams, as loops with collectives do."""
    buffers: Sequence[tuple[int, int, set[int]]]
    """The size, the writer and the readers of each."""


@dataclass(frozen=True)
class _Choice:
    collectives: tuple[int, ...]
    most_bytes: float
    """No step goes ahead of its turn in XLA's order if the memory in use would then exceed this."""
    patience: float


class Order(NamedTuple):
    """An order of the steps, with what it costs."""

    steps: list[int]
    seconds: float
    peak_bytes: int


class Scheduler:
    """Searches among the orders of one graph."""

    def __init__(self, graph: Graph) -> None:
        self.graph, count = graph, len(graph.before)
        self.ends = set(graph.dones.values())
        self.after: list[list[int]] = [[] for _ in range(count)]
        self.sources = [0] * count
        """For each step, the number of steps that it is after."""
        self._needs = [0] * count
        """For each step, the starts that it depends on, as bits."""
        for step, sources in enumerate(graph.before):
            for source in sorted(sources.difference(*(graph.before[each] for each in sources))):
                self.after[source].append(step)
                self.sources[step] += 1
                self._needs[step] |= self._needs[source] | (source in graph.dones) << source
        self.written, self.read = [0] * count, [list[int]() for _ in range(count)]
        for number, (size, writer, readers) in enumerate(graph.buffers):
            self.written[writer] += size
            for reader in readers:
                self.read[reader].append(number)
        self.given = _Simulation(self, _Choice((), 0, 0)).run(range(count))

    def best(self, byte_s: float, most_trials: int) -> Order:
        """Returns the cheapest order that it finds, if each byte beyond XLA's peak costs as much as `byte_s`."""

        def cost(order: Order) -> float:
            return order.seconds + byte_s * max(order.peak_bytes - self.given.peak_bytes, 0)

        largest = max(self.written[each] for each in self.graph.dones)
        limits = [self.given.peak_bytes + count * largest for count in (2, 0, 1, 4)]
        openings = [_Choice(each, limits[0], PATIENCE) for each in self._openings()]
        order, choice = min(((self._run(each), each) for each in openings), key=lambda pair: cost(pair[0]))
        trials, is_improving = len(openings), True
        while is_improving and trials < most_trials:
            is_improving = False
            for start in (None, *choice.collectives):
                for other in self._moves(choice, start) if start is not None else _settings(choice, limits):
                    trials += 1
                    if trials <= most_trials and cost(tried := self._run(other)) < cost(order) * (1 - 1e-5):
                        order, choice, is_improving = tried, other, True
        return min(self.given, order, key=cost)

    def _openings(self) -> list[tuple[int, ...]]:
        """Returns the starts in XLA's order, by how early they could come, and by how late they might."""
        graph, count = self.graph, len(self.after)
        heads, tails = [0.0] * count, [0.0] * count
        for step in range(count):
            for later in self.after[step]:
                heads[later] = max(heads[later], heads[step] + graph.seconds[step])
        for step in reversed(range(count)):
            tails[step] = graph.seconds[step] + max((tails[each] for each in self.after[step]), default=0)
        keys = (float, heads.__getitem__, lambda step: -tails[step], lambda step: heads[step] - tails[step])
        return [tuple(sorted(graph.dones, key=key)) for key in keys]

    def _moves(self, choice: _Choice, start: int) -> Iterator[_Choice]:
        """Yields the choice with one collective 1, 2, 3, 4, 8 and so on places away, as far as dependences allow."""
        others, place = [each for each in choice.collectives if each != start], choice.collectives.index(start)
        for direction, passed in ((-1, others[:place][::-1]), (1, others[place:])):
            ties = (self._needs[start] >> each & 1 or self._needs[each] >> start & 1 for each in passed)
            farthest = next((number for number, is_tied in enumerate(ties) if is_tied), len(passed))
            for distance in sorted({min(each, farthest) for each in (1, 2, 3, 4, 6, 9, 14, 32)} - {0}):
                new = place + direction * distance
                yield replace(choice, collectives=(*others[:new], start, *others[new:]))

    def _run(self, choice: _Choice) -> Order:
        simulation = _Simulation(self, choice)
        return simulation.run(simulation.pick() for _ in self.after)


class _Simulation:
    """Runs the steps once."""

    def __init__(self, scheduler: Scheduler, choice: _Choice) -> None:
        self._scheduler, self._graph, self._choice = scheduler, scheduler.graph, choice
        self._ranks = [len(choice.collectives)] * len(scheduler.after)
        """For each step, the place of the first collective that depends on it."""
        for place, start in enumerate(choice.collectives):
            self._ranks[start] = place
        for step in reversed(range(len(self._ranks))):
            for later in scheduler.after[step]:
                self._ranks[step] = min(self._ranks[step], self._ranks[later])
        self._missing, self._unstarted = list(scheduler.sources), list(choice.collectives[::-1])
        ready = (step for step, count in enumerate(self._missing) if not count and step not in self._graph.dones)
        self._kernels = sorted((self._ranks[step], step) for step in ready)
        """A heap of the steps that could run without waiting, apart from starts."""
        self._arriving: list[tuple[float, int]] = []
        """A heap of the dones that could run, by when their collectives end."""
        self._now_s, self._live_bytes, self._turn = 0.0, 0, 0

    def run(self, order: Iterable[int]) -> Order:
        scheduler, graph, missing = self._scheduler, self._graph, self._missing
        unread, arrivals = [len(readers) for _, _, readers in graph.buffers], dict[int, float]()
        steps, free_s, peak_bytes = [], 0.0, 0
        for step in order:
            steps.append(step)
            if step in graph.dones:
                free_s = arrivals[graph.dones[step]] = max(free_s, self._now_s) + graph.seconds[step]
            else:
                ready_s = free_s if step in graph.blocking else arrivals.get(step, 0)
                self._now_s = max(self._now_s, ready_s) + graph.seconds[step]
            self._live_bytes += scheduler.written[step]
            peak_bytes = max(peak_bytes, self._live_bytes)
            for buffer in scheduler.read[step]:
                unread[buffer] -= 1
                self._live_bytes -= 0 if unread[buffer] else graph.buffers[buffer][0]
            missing[step] = -1
            while self._turn < len(missing) and missing[self._turn] < 0:
                self._turn += 1
            for later in scheduler.after[step]:
                missing[later] -= 1
                if not missing[later] and later in scheduler.ends:
                    heapq.heappush(self._arriving, (arrivals[later], later))
                elif not missing[later] and later not in graph.dones:
                    heapq.heappush(self._kernels, (self._ranks[later], later))
        return Order(steps, self._now_s, peak_bytes)

    def pick(self) -> int:
        """Returns the next step. It exceeds the memory only if nothing else can happen."""
        kernels, arriving = self._kernels, self._arriving
        can_start = self._unstarted and not self._missing[self._unstarted[-1]]
        if can_start and self._fits(self._unstarted[-1]):
            return self._unstarted.pop()
        while arriving and arriving[0][0] <= self._now_s:
            _, done = heapq.heappop(arriving)
            heapq.heappush(kernels, (self._ranks[done], done))
        kernel = kernels[0] if kernels and self._fits(kernels[0][1]) else None
        kernel = kernel or min((each for each in kernels if self._fits(each[1])), default=None)
        if arriving and (not kernel or self._is_worth_awaiting(*arriving[0], kernel[1])):
            return heapq.heappop(arriving)[1]
        if can_start and not kernel:
            return self._unstarted.pop()
        if kernel and kernel is not kernels[0]:
            kernels.remove(kernel)
            heapq.heapify(kernels)
            return kernel[1]
        return heapq.heappop(kernels)[1]

    def _fits(self, step: int) -> bool:
        size = self._scheduler.written[step]
        return step == self._turn or not size or self._live_bytes + size <= self._choice.most_bytes

    def _is_worth_awaiting(self, arrival_s: float, done: int, kernel: int) -> bool:
        is_soon = arrival_s - self._now_s < self._choice.patience * self._graph.seconds[kernel]
        return is_soon and self._ranks[done] < self._ranks[kernel]


def _settings(choice: _Choice, limits: Sequence[float]) -> list[_Choice]:
    return [replace(choice, most_bytes=limit, patience=patience) for limit in limits for patience in (0, PATIENCE)]
