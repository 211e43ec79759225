"""Spends spare memory on keeping products that `jax.checkpoint` would compute again.

A checkpoint says that memory matters more than arithmetic. Under a cap we know how much it matters: whatever room
the plan leaves is free. Recomputations are found by value numbering that sees through barriers, and through the
arrays that one scan stacks and another unstacks.
"""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from meshcut.ir import Op, Region, Value
from meshcut.ir.printer import describe_constant, likeness
from meshcut.passes.simplify import remove_dead
from meshcut.rules import rule_for

LEAST_FLOPS_PER_BYTE = 40
"""Below this, writing a result out and reading it back takes longer than computing it."""


@dataclass(frozen=True)
class _Place:
    op: Op
    region: Region
    loop: Op | None
    """The scan whose body `region` is, if the original and the repeat are in different scans."""


@dataclass(frozen=True)
class _Repeat:
    original: _Place
    repeat: _Place
    flops_per_byte: float
    trips: int
    """Of the loops around both places."""

    @property
    def flops_saved(self) -> float:
        return self.flops_per_byte * self.kept_bytes * self.trips

    @property
    def kept_bytes(self) -> int:
        loop = self.original.loop
        return self.original.op.results[0].type.bytes * (loop.params["length"] if loop else 1)


class Offer(NamedTuple):
    kept_bytes: int
    flops_saved: float


def offer(graph: Region, room_bytes: int) -> Offer:
    """What `keep_activations` would do with this room. Both figures are for whole arrays."""
    bargains = _best_bargains(graph, room_bytes)
    return Offer(sum(each.kept_bytes for each in bargains), sum(each.flops_saved for each in bargains))


def keep_activations(graph: Region, room_bytes: int) -> None:
    if bargains := _best_bargains(graph, room_bytes):
        for found in bargains:
            _reuse(found.original, found.repeat)
        remove_dead(graph)


def _best_bargains(graph: Region, room_bytes: int) -> list[_Repeat]:
    chosen = []
    for found in sorted(_repeats(graph), key=lambda found: -found.flops_per_byte) if room_bytes > 0 else ():
        if found.flops_per_byte >= LEAST_FLOPS_PER_BYTE and found.kept_bytes <= room_bytes:
            room_bytes -= found.kept_bytes
            chosen.append(found)
    return chosen


def _reuse(original: _Place, repeat: _Place) -> None:
    value, again = original.op.results[0], repeat.op.results[0]
    if original.loop and repeat.loop:
        stacked = Value(value.type._replace(shape=(original.loop.params["length"], *value.shape)))
        original.region.results.append(value)
        original.loop.results.append(stacked)
        repeat.loop.operands.append(stacked)
        repeat.region.params.append(again)
    else:
        # Through the barrier, or XLA would merge the cheap work after it with the forward pass, and keep that too.
        between = repeat.region.ops[repeat.region.ops.index(original.op) : repeat.region.ops.index(repeat.op)]
        barrier = next((op for op in reversed(between) if op.name == "barrier"), None)
        if barrier is None:
            return
        barrier.operands.append(value)
        barrier.results.append(again)
    repeat.op.results = [Value(again.type)]


def _repeats(region: Region, trips: int = 1) -> Iterator[_Repeat]:
    numbering = _Numbering(trips)
    numbering.visit(region, None)
    yield from numbering.repeats
    for op in region.ops:
        for inner in op.regions:
            yield from _repeats(inner, trips * op.params.get("length", 1))


class _Numbering:
    """Equal numbers mean equal values. Inside scans they mean equal at the same position of the stack."""

    def __init__(self, trips: int) -> None:
        self.trips = trips
        self.numbers: dict[Hashable, int] = {}
        self.known: dict[Value, int] = {}
        self.firsts: dict[tuple[int, int | None], _Place] = {}
        self.repeats: list[_Repeat] = []

    def number(self, key: Hashable) -> int:
        return self.numbers.setdefault(key, len(self.numbers))

    def of(self, value: Value) -> int:
        if value not in self.known:
            self.known[value] = self.number(value if value.constant is None else describe_constant(value))
        return self.known[value]

    def visit(self, region: Region, loop: Op | None) -> None:
        after_barrier = False
        for op in region.ops:
            if op.name in ("barrier", "constrain"):
                after_barrier |= op.name == "barrier"
                self.known.update(zip(op.results, map(self.of, op.operands), strict=True))
            elif op.name == "scan" and not loop:
                self.visit_scan(op)
            elif not op.regions:
                key = (likeness(op), *map(self.of, op.operands))
                self.known.update((result, self.number((key, index))) for index, result in enumerate(op.results))
                self.note(_Place(op, region, loop), after_barrier)

    def visit_scan(self, loop: Op) -> None:
        consts, carries, body = loop.params["num_consts"], loop.params["num_carry"], loop.regions[0]
        self.known.update(zip(body.params[:consts], map(self.of, loop.operands[:consts]), strict=True))
        for param, stacked in list(zip(body.params, loop.operands, strict=True))[consts + carries :]:
            self.known[param] = self.number(("element of", self.of(stacked)))
        self.visit(body, loop)
        for result, stacked in list(zip(body.results, loop.results, strict=True))[carries:]:
            self.numbers["element of", self.of(stacked)] = self.of(result)

    def note(self, place: _Place, after_barrier: bool) -> None:
        op = place.op
        key = (self.of(op.results[0]), place.loop.params["length"] if place.loop else None)
        first = self.firsts.setdefault(key, place)
        if (
            first is place
            or len(op.results) > 1
            or not after_barrier
            or not op.source.backward
            or first.op.source.backward
        ):
            return
        if (first.loop is None or first.loop is not place.loop) and (rule := rule_for(op)) and rule.flops:
            self.repeats.append(_Repeat(first, place, rule.flops / op.results[0].type.bytes, self.trips))
