"""Overlaps slow reshards with arithmetic in straight-line code, by list scheduling.

Heavy instructions keep their order. A slow reshard is split into a start, which moves up to where its operands exist,
and a done, which moves down to where its result is needed. Light instructions move along with them:

    y = matmul(x, a)                    s = start all_gather(b)
    b' = all_gather(b)        ->        y = matmul(x, a)
    z = matmul(y, b')                   b' = done(s)
                                        z = matmul(y, b')
"""

import itertools
from collections.abc import Sequence

from meshcut.spmd.memory import block_bytes
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Instruction,
    OptimizationBarrier,
    Reshard,
    is_light,
)

LOOKAHEAD = 16
"""How many of the slow reshards that could start are considered before each heavy instruction."""


def make_reshards_async(body: Body, estimates: Estimates) -> None:
    """Reorders one body in place."""
    if any(map(estimates.is_slow, body.instructions)):
        body.instructions = _Reorderer(body, estimates).run()


def async_pair(reshards: Sequence[Reshard]) -> tuple[AsyncStart, AsyncDone]:
    """Returns a start and a done that together do the work of some reshards."""
    results = [result for each in reshards for result in each.results]
    in_flight = [Array(result.value, result.sharding) for result in results]
    operands = [operand for each in reshards for operand in each.operands]
    sources = [source for each in reshards for source in each.sources]
    return AsyncStart(operands, in_flight, sources), AsyncDone(in_flight, results, sources[0])


def skip_barriers(body: Body, estimates: Estimates) -> None:
    """Lets slow reshards read from before an optimization barrier.

    A checkpoint's barrier holds back recomputation, but need not hold back the gathers of the weights that it will use.
    """
    producers = {result: each for each in body.instructions for result in each.results}
    for first in filter(estimates.is_slow, body.instructions):
        while (producer := producers.get(first.operands[0])) and is_light(producer) and len(producer.operands) == 1:
            first = producer
        if isinstance(producer, OptimizationBarrier):
            first.operands = [producer.operands[producer.results.index(first.operands[0])]]


class _Reorderer:
    """Builds the new order in `ordered`.

    A slow reshard goes from `unsent` to `in_flight` to `issued`. Light instructions stay in `deferred` until they
    need not wait for any of those.
    """

    def __init__(self, body: Body, estimates: Estimates):
        self.instructions, self.estimates = body.instructions, estimates
        self.producers = {result: each for each in body.instructions for result in each.results}
        self.position = {each: position for position, each in enumerate(body.instructions)}
        self.clock_s = list(itertools.accumulate(map(estimates.work_s, body.instructions), initial=0.0))
        """The time of all the arithmetic before each position."""
        self.needed_at = self._first_needs()
        self.unsent = dict.fromkeys(filter(estimates.is_slow, body.instructions))
        self.waits_for = self._last_dependencies()
        self.travel_s: dict[Instruction, float] = {
            each: estimates.travel_s(each) for each in self.unsent if isinstance(each, Reshard)
        }
        self.held_bytes = {each: block_bytes([*each.operands, *each.results]) for each in self.unsent}
        self.ordered: list[Instruction] = []
        self.issued: set[Instruction] = set()
        self.in_flight: dict[Instruction, AsyncDone] = {}
        self.deferred: list[Instruction] = []

    def run(self) -> list[Instruction]:
        for position, instruction in enumerate(self.instructions):
            if is_light(instruction):
                self.deferred.append(instruction)
                continue
            self._issue_deferred()
            for operand in instruction.operands:
                self._issue_with_dependencies(self.producers.get(operand))
            if self.clock_s[position + 1] > self.clock_s[position]:
                self._start_what_can(position)
            self._issue_deferred()
            self._issue(instruction)
        for instruction in self.deferred:
            self._issue_with_dependencies(instruction)
        return self.ordered

    def _first_needs(self) -> dict[Instruction, int]:
        """Returns, for each instruction, the position of the first heavy instruction that depends on it."""
        needs = dict.fromkeys(self.instructions, len(self.instructions))
        for instruction in reversed(self.instructions):
            need = needs[instruction] if is_light(instruction) else self.position[instruction]
            for producer in filter(None, map(self.producers.get, instruction.operands)):
                needs[producer] = min(needs[producer], need)
        return needs

    def _last_dependencies(self) -> dict[Instruction, Instruction | None]:
        """Returns, for each instruction, the last heavy instruction or slow reshard that it depends on."""
        last: dict[Instruction, Instruction | None] = {}
        for instruction in self.instructions:
            producers = filter(None, map(self.producers.get, instruction.operands))
            found = (last[each] if is_light(each) and each not in self.unsent else each for each in producers)
            last[instruction] = max(filter(None, found), key=self.position.__getitem__, default=None)
        return last

    def _issue(self, instruction: Instruction) -> None:
        """Appends an instruction to the order, or its done if it is in flight."""
        self.ordered.append(self.in_flight.pop(instruction, instruction))
        self.issued.add(instruction)
        self.unsent.pop(instruction, None)

    def _issue_deferred(self) -> None:
        """Issues the deferred light instructions, except those that would have to wait for a slow reshard."""
        for instruction in self.deferred:
            is_waiting = instruction in self.issued or instruction in self.unsent or instruction in self.in_flight
            if not is_waiting and not self._missing(instruction):
                self._issue(instruction)
        self.deferred = [each for each in self.deferred if each not in self.issued]

    def _missing(self, instruction: Instruction) -> list[Instruction]:
        """Returns the producers of an instruction's operands that have not been issued."""
        producers = filter(None, map(self.producers.get, instruction.operands))
        return [producer for producer in producers if producer not in self.issued]

    def _dependencies(self, instruction: Instruction, only_light: bool) -> list[Instruction] | None:
        """Returns, in order, all that must still be issued before an instruction.

        With `only_light`, it returns None if that includes heavy work or a slow reshard.
        """
        found, stack = set(), self._missing(instruction)
        while stack:
            if (each := stack.pop()) not in found:
                if only_light and (not is_light(each) or each in self.unsent or each in self.in_flight):
                    return None
                found.add(each)
                stack += self._missing(each)
        return sorted(found, key=self.position.__getitem__)

    def _issue_with_dependencies(self, instruction: Instruction | None) -> None:
        if instruction is not None and instruction not in self.issued:
            for each in (*(self._dependencies(instruction, only_light=False) or ()), instruction):
                self._issue(each)

    def _start_what_can(self, position: int) -> None:
        """Starts the reshards that can travel during the work at `position`, as far as memory allows."""
        # Gradients are made in the reverse of the order in which the optimizer needs them, so the next few reshards
        # of the program are often the last to be ready.
        least_s = self.estimates.least_work_s
        ready = (each for each in self.unsent if not self.waits_for[each] or self.waits_for[each] in self.issued)
        useful = (each for each in ready if self.position[each] < position or self.travel_s[each] >= least_s)
        for reshard in list(itertools.islice(useful, LOOKAHEAD)):
            assert isinstance(reshard, Reshard)
            is_overdue = self.position[reshard] < position
            spare_s = self.clock_s[self.needed_at[reshard]] - self.clock_s[position]
            worth_it = min(spare_s, self.travel_s[reshard]) >= self.estimates.least_work_s
            before = self._dependencies(reshard, only_light=True) if worth_it else None
            if before is not None and self._make_room(reshard, is_overdue):
                self._start(reshard, before)
            elif is_overdue and not self._missing(reshard):
                self._issue(reshard)

    def _make_room(self, reshard: Reshard, is_overdue: bool) -> bool:
        """Returns whether a reshard fits in memory. If it is overdue, older ones are awaited until it does."""
        spare_bytes = self.estimates.room_bytes - self.held_bytes[reshard]
        while sum(map(self.held_bytes.__getitem__, self.in_flight)) > spare_bytes:
            if not is_overdue or spare_bytes < 0:
                return False
            self._issue(next(iter(self.in_flight)))
        return True

    def _start(self, reshard: Reshard, before: list[Instruction]) -> None:
        for instruction in before:
            self._issue(instruction)
        start, self.in_flight[reshard] = async_pair([reshard])
        self.ordered.append(start)
        del self.unsent[reshard]
