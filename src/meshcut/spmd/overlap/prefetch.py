"""Overlap within straight-line code. Real work keeps its order; slow reshards and light work move around it."""

import itertools
from collections.abc import Sequence

from meshcut.spmd.bucketing import block_bytes, is_light
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.program import Array, AsyncDone, AsyncStart, Body, Control, Instruction, Reshard

LOOKAHEAD = 16
"""How many of the coming slow reshards are considered before each piece of real work."""


def prefetch(body: Body, estimates: Estimates) -> float:
    """Returns the seconds that it should save."""
    if not any(map(estimates.is_slow, body.instructions)):
        return 0.0
    prefetcher = _Prefetcher(body, estimates)
    body.instructions = prefetcher.run()
    return prefetcher.saved_s


def in_background(reshards: Sequence[Reshard]) -> tuple[AsyncStart, AsyncDone]:
    results = [result for each in reshards for result in each.results]
    flying = [Array(result.value, result.sharding) for result in results]
    operands = [operand for each in reshards for operand in each.operands]
    sources = [source for each in reshards for source in each.sources]
    return AsyncStart(operands, flying, sources), AsyncDone(flying, results, sources[0])


def skip_barriers(body: Body, estimates: Estimates) -> None:
    """A checkpoint's barrier holds back recomputation. It need not hold back the weights that this will use."""
    makers = {result: each for each in body.instructions for result in each.results}
    for first in filter(estimates.is_slow, body.instructions):
        while (maker := makers.get(first.operands[0])) and is_light(maker) and len(maker.operands) == 1:
            first = maker
        if isinstance(maker, Control) and maker.op.name == "barrier":
            first.operands = [maker.operands[maker.results.index(first.operands[0])]]


class _Prefetcher:
    def __init__(self, body: Body, estimates: Estimates):
        self.instructions, self.estimates = body.instructions, estimates
        self.makers = {result: each for each in body.instructions for result in each.results}
        self.position = {each: position for position, each in enumerate(body.instructions)}
        self.clock_s = list(itertools.accumulate(map(estimates.work_s, body.instructions), initial=0.0))
        """The work before each position."""
        self.needed_at = self._first_needs()
        self.unsent = dict.fromkeys(filter(estimates.is_slow, body.instructions))
        self.travel_s = {each: estimates.travel_s([each]) for each in self.unsent}
        self.held_bytes = {each: block_bytes([*each.operands, *each.results]) for each in self.unsent}
        self.ordered: list[Instruction] = []
        self.issued: set[Instruction] = set()
        self.flying: dict[Instruction, AsyncDone] = {}
        self.put_off: list[Instruction] = []
        self.link_free_s = self.saved_s = 0.0

    def run(self) -> list[Instruction]:
        for position, instruction in enumerate(self.instructions):
            if is_light(instruction):
                self.put_off.append(instruction)
                continue
            self._catch_up()
            for operand in instruction.operands:
                self._demand(self.makers.get(operand))
            if self.clock_s[position + 1] > self.clock_s[position]:
                self._launch(position)
            self._catch_up()
            self._issue(instruction)
        for instruction in self.put_off:
            self._demand(instruction)
        return self.ordered

    def _first_needs(self) -> dict[Instruction, int]:
        """For each instruction, the position of the first real work that depends on it."""
        needs = dict.fromkeys(self.instructions, len(self.instructions))
        for instruction in reversed(self.instructions):
            need = needs[instruction] if is_light(instruction) else self.position[instruction]
            for maker in filter(None, map(self.makers.get, instruction.operands)):
                needs[maker] = min(needs[maker], need)
        return needs

    def _issue(self, instruction: Instruction) -> None:
        self.ordered.append(self.flying.pop(instruction, instruction))
        self.issued.add(instruction)
        self.unsent.pop(instruction, None)

    def _catch_up(self) -> None:
        """Does the light work whose turn has passed, unless it would have to wait for a slow reshard."""
        for instruction in self.put_off:
            is_waiting = instruction in self.issued or instruction in self.unsent or instruction in self.flying
            if not is_waiting and not self._lacks(instruction):
                self._issue(instruction)
        self.put_off = [each for each in self.put_off if each not in self.issued]

    def _lacks(self, instruction: Instruction) -> list[Instruction]:
        makers = filter(None, map(self.makers.get, instruction.operands))
        return [maker for maker in makers if maker not in self.issued]

    def _closure(self, instruction: Instruction, only_quick: bool) -> list[Instruction] | None:
        """All that must still come before it, in order. With `only_quick`, None if that is not all quick."""
        found, stack = set(), self._lacks(instruction)
        while stack:
            if (each := stack.pop()) not in found:
                if only_quick and (not is_light(each) or each in self.unsent or each in self.flying):
                    return None
                found.add(each)
                stack += self._lacks(each)
        return sorted(found, key=self.position.__getitem__)

    def _demand(self, instruction: Instruction | None) -> None:
        if instruction is not None and instruction not in self.issued:
            for each in (*(self._closure(instruction, only_quick=False) or ()), instruction):
                self._issue(each)

    def _launch(self, position: int) -> None:
        """Begins what can travel during the work at `position`, as far as there is room."""
        for reshard in list(itertools.islice(self.unsent, LOOKAHEAD)):
            assert isinstance(reshard, Reshard)
            is_overdue = self.position[reshard] < position
            spare_s = self.clock_s[self.needed_at[reshard]] - self.clock_s[position]
            worth_it = min(spare_s, self.travel_s[reshard]) >= self.estimates.least_work_s
            before = self._closure(reshard, only_quick=True) if worth_it else None
            if before is not None and self._make_room(reshard, is_overdue):
                self._begin(reshard, before, position)
            elif is_overdue and not self._lacks(reshard):
                self._issue(reshard)

    def _make_room(self, reshard: Reshard, is_overdue: bool) -> bool:
        """A reshard that is overdue holds memory while it waits, so older ones are finished to let it go."""
        spare_bytes = self.estimates.room_bytes - self.held_bytes[reshard]
        while sum(map(self.held_bytes.__getitem__, self.flying)) > spare_bytes:
            if not is_overdue or spare_bytes < 0:
                return False
            self._issue(next(iter(self.flying)))
        return True

    def _begin(self, reshard: Reshard, before: list[Instruction], position: int) -> None:
        for instruction in before:
            self._issue(instruction)
        begin, self.flying[reshard] = in_background([reshard])
        self.ordered.append(begin)
        del self.unsent[reshard]

        # A loop in between may be keeping the link busy by itself, so only plain work counts as a saving.
        between = self.instructions[position : self.needed_at[reshard]]
        loops = (self.position[each] for each in between if isinstance(each, Control) and each.op.name == "pipeline")
        start_s = max(self.link_free_s, self.clock_s[position])
        deadline_s = self.clock_s[next(loops, self.needed_at[reshard])]
        self.link_free_s = max(start_s, min(start_s + self.travel_s[reshard], deadline_s))
        self.saved_s += self.link_free_s - start_s
