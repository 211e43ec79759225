"""Finds every operation in which a rounded value may meet itself with other last bits.

On one device an element can meet itself exactly: `e - min(e)` is 0 for one example, and so is `total[group] - e` in a
group of one. A program may rely on that in endless ways, so this module does not look for them. It follows values
through all operations, and reports each *meeting* that is not on the short list in harmless.py.

`find_meetings` follows the copies that a pass has made. `find_forks` follows values that the graph computes once, but
that the executable may compute once for each reader. Sets of values are integers with a bit for each, since a residual
connection makes them as large as the graph.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import cached_property, reduce
from itertools import combinations, permutations
from operator import or_
from typing import NamedTuple

from meshcut.ir import Op, Value
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.floats.harmless import Harmless
from meshcut.rules.rounding import (
    is_cut,
    is_float,
    is_in_place,
    is_product,
    name_of,
    only_moves,
    picks_elements,
    singular_operands,
)


class Meeting(NamedTuple):
    """An operation that two copies of a value reach."""

    op: Op
    first: Value
    second: Value


class _Copies(NamedTuple):
    """A set of copies, with one bit for each."""

    members: int = 0
    others: int = 0
    """The other copies of those same values."""

    def __or__(self, other: "_Copies") -> "_Copies":
        if self is other or not (self.members and other.members):
            return self if self.members else other
        return _Copies(self.members | other.members, self.others | other.others)

    def only(self, bits: int) -> "_Copies":
        """Returns a subset. `bits` must hold all copies of a value or none, or `others` would name one that is gone."""
        return _Copies(self.members & bits, self.others & bits)

    def clashes(self, other: "_Copies") -> int:
        """Returns the copies in either set of which the other set has a different one."""
        unshared = 0 if self is other else self.members ^ other.members
        return unshared and unshared & ((self.members & other.others) | (other.members & self.others))


_NOTHING = _Copies()


def find_meetings(flow: Decisions) -> Iterator[Meeting]:
    """Yields the meetings that may change an answer. Repairing them may uncover others that lie further on."""
    return _Meetings(flow).harmful()


def _shrinks(op: Op, result: Value) -> bool:
    return any(operand.type.size > result.type.size for operand in op.operands)


class _Meetings:
    def __init__(self, flow: Decisions):
        self.flow = flow
        self._harmless = Harmless(flow, sizes_by_tile=True)
        groups: dict[Hashable, list[Value]] = defaultdict(list)
        counts = Counter(op.origin for op in flow.nests)
        for op in (op for op in flow.nests if op.origin is not None):
            for position, result in enumerate(op.results if counts[op.origin] > 1 else ()):
                # The maximum of a large array is exact, but it is the cheaper of the two to store.
                if result in flow.rounded or (result in flow.fractional and _shrinks(op, result)):
                    groups[op.origin, position].append(result)
        copied = [group for group in groups.values() if len(group) > 1]
        self._values = sorted((value for group in copied for value in group), key=flow.position)
        # A carry holds the previous trip's values, which are other values, so those get the lower half of the bits.
        self._bits = {value: 1 << (len(self._values) + number) for number, value in enumerate(self._values)}
        self._others = {value: bits for group in copied for value, bits in self._other_copies(group)}
        # Even a single product may vary here, since XLA may fuse one copy of it into the sum that reads it.
        self._varying_bits = self._in_any_trip(filter(flow.is_rounded, self._values))

        def whole_groups(holds: Callable[[Value], bool], quantifier: Callable[[Iterable[bool]], bool]) -> int:
            return self._in_any_trip(each for group in copied if quantifier(map(holds, group)) for each in group)

        self._gradient_bits = whole_groups(lambda each: self._harmless.is_gradient(flow.producers[each]), all)
        self._data_bits = whole_groups(lambda each: each in self._from_arguments, any)
        self._decisive_bits = whole_groups(lambda each: each in flow.in_cones, any)
        self._small_bits = whole_groups(lambda each: each in self._harmless.small, any)
        self._reaches: dict[Value, _Copies] = {}
        """The copies that each value is made from, if there are any."""
        self._guards: dict[Value, _Copies] = {}
        """The copies behind the decisions whose outcomes have chosen a value's elements."""

    def _in_any_trip(self, values: Iterable[Value]) -> int:
        bits = sum(map(self._bits.__getitem__, values))
        return bits | bits >> len(self._values)

    def harmful(self) -> Iterator[Meeting]:
        for op in self.flow.steps if self._values else ():
            if isinstance(op, Value):
                self._follow_link(op)
                continue
            # Most of a graph reads no copy, and the rows of a stack read the same few.
            reached = [self._reaches[each] for each in op.operands if each in self._reaches]
            operands = list(dict.fromkeys(reached)) if len(reached) > 2 else reached
            if not operands and self._guards.keys().isdisjoint(op.operands):
                for result in filter(self._bits.__contains__, op.results):
                    self._reaches[result] = self._own(result)
                continue
            passed, guard = self._passed_on(op, operands), self._guard_after(op)
            if (clash := self._clash(op, operands)) & self._varying_bits:
                yield Meeting(op, *self._nearest_copies(clash, reduce(or_, operands).members))
                passed = guard = _NOTHING
            elif meeting := self._stale_guard(op):
                yield meeting
                passed = guard = _NOTHING
            for result in filter(self.flow.floats.__contains__, op.results):
                self._set_reach(result, passed | self._own(result))
            self._guards.update(dict.fromkeys(op.results if guard.members else (), guard))

    def _set_reach(self, value: Value, reach: _Copies) -> None:
        if reach.members:
            self._reaches[value] = reach

    def _stale_guard(self, op: Op) -> Meeting | None:
        """`sqrt(where(d > 0, d, 1))` is safe only if the comparison and the root read the same copy of `d`."""
        for value in singular_operands(op):
            guard, reach = self._guard(value), self._reach(value)
            if guard.members and self._harmless.is_variance(value):
                reach = reach.only(self._small_bits)
            if clash := guard.clashes(reach) & self._varying_bits:
                return Meeting(op, *self._nearest_copies(clash, guard.members | reach.members))
        return None

    def _guard_after(self, op: Op) -> _Copies:
        guard = reduce(or_, [self._guards[each] for each in op.operands if each in self._guards], _NOTHING)
        if guard.members and self._harmless.needs_no_guard(op):
            guard = _NOTHING
        return reduce(or_, map(self._reach, self.flow.examined.get(op, ())), guard)

    def _own(self, value: Value, shift: int = 0) -> _Copies:
        return _Copies(self._bits[value] >> shift, self._others[value] >> shift) if value in self._bits else _NOTHING

    def _other_copies(self, group: list[Value]) -> Iterator[tuple[Value, int]]:
        """Yields each value with its copies. What the user wrote twice counts too, since the two share decisions."""
        places: dict[Hashable, list[Value]] = defaultdict(list)
        for value in group:
            places[self.flow.nests[self.flow.producers[value]]].append(value)
        for here in places.values():
            others = (there for there in places.values() if self.flow.both_run(here[0], there[0]))
            bits = sum(self._bits[value] for there in others for value in there)
            yield from ((value, bits & ~self._bits[value]) for value in here)

    @cached_property
    def _from_arguments(self) -> set[Value]:
        """The values that depend on the step's arguments, unlike a table of sines that every layer reads."""
        found, waiting = set[Value](), list(self.flow.graph.params)
        while waiting:
            if (value := waiting.pop()) not in found:
                found.add(value)
                for user in self.flow.users[value]:
                    waiting += [user] if isinstance(user, Value) else user.results
        return found

    def _reach(self, value: Value) -> _Copies:
        return self._reaches.get(value, _NOTHING)

    def _guard(self, value: Value) -> _Copies:
        return self._guards.get(value, _NOTHING)

    def _follow_link(self, name: Value) -> None:
        flow, sources = self.flow, self.flow.links[name]
        updates = flow.sources_of([flow.updates[name]] if name in flow.updates else [])
        parts = [*map(self._reach, sources), *(self._own(each, shift=len(self._values)) for each in updates)]
        self._set_reach(name, reduce(or_, parts))
        guard = reduce(or_, map(self._guard, [*sources, flow.indices.get(name, name)]))
        self._guards.update({name: guard} if guard.members else {})

    def _passed_on(self, op: Op, operands: list[_Copies]) -> _Copies:
        """Returns the copies that an operation's results still depend on, once the exceptions are taken out."""
        if not (reach := reduce(or_, operands, _NOTHING)).members:
            return _NOTHING
        if self._harmless.is_normalizing_mean(op):
            reach = reach.only(self._small_bits)
        if self._harmless.is_derivative(op):
            reach = reach.only(self._gradient_bits)
        return reach.only(self._data_bits) if self._harmless.is_dense_matmul(op) else reach

    def _clash(self, op: Op, operands: list[_Copies]) -> int:
        """Returns the copies that meet in an operation."""
        clash = reduce(or_, (one.clashes(other) for one, other in combinations(operands, 2)), 0)
        if clash and clash & ~self._data_bits and self._harmless.is_dense_matmul(op):
            return clash & (self._data_bits | self._decisive_bits)
        return clash & self._gradient_bits if name_of(op) == "add_any" else clash

    def _nearest_copies(self, clash: int, present: int) -> tuple[Value, Value]:
        """Returns the copies that are the last to be computed. Merging them may cut off all the others."""
        count = len(self._values)
        bit = clash.bit_length() - 1
        shift = 0 if bit >= count else count
        last = self._values[bit % count]
        other = self._values[((present & self._others[last] >> shift).bit_length() - 1) % count]
        first, second = sorted((other, last), key=self.flow.position)
        return first, second


def find_forks(flow: Decisions) -> Iterator[tuple[Value, Op]]:
    """Yields each value with several readers that meets a sum or a selection of its elements, and where they meet."""
    harmless = Harmless(flow, looks_behind_matmuls=True)  # A mistake here only stores a temporary.
    yield from _Forks(flow, harmless).harmful()
    yield from _SparedForks(flow, harmless).harmful()


class _Paths(NamedTuple):
    """The values with several readers that a value is made from."""

    every: int = 0
    pooled: int = 0
    """The copies whose elements were summed or selected on the way."""

    def __or__(self, other: "_Paths") -> "_Paths":
        return _Paths(self.every | other.every, self.pooled | other.pooled)

    def without(self, bits: int) -> "_Paths":
        return _Paths(self.every & ~bits, self.pooled & ~bits)


_NO_PATHS = _Paths()


class _Forks:
    def __init__(self, flow: Decisions, harmless: Harmless):
        self.flow = flow
        self._harmless = harmless
        self._forks: list[Value] = []
        self._argument_bits = 0
        self._product_bits = 0
        """The products that a sum reads, which a fused multiply-add would leave unrounded for that reader alone."""
        self._paths: dict[Value, _Paths] = {}

    def harmful(self) -> Iterator[tuple[Value, Op]]:
        for argument in self.flow.graph.params:
            self._define(argument, _NO_PATHS)
        for op in self.flow.steps:
            if isinstance(op, Value):
                self._define(op, reduce(or_, map(self._paths_to, self.flow.links[op])))
                continue
            read = [] if self._harmless.is_derivative(op) else dict.fromkeys(op.operands)
            floats = [self._paths[each] for each in read if each in self._paths and each in self.flow.floats]
            met, paths = self._joined(op, floats) if floats else (0, _NO_PATHS)
            while met:
                fork = self._forks[met.bit_length() - 1]
                met &= ~self._paths[fork].every  # Storing it cuts off the values that it is made from.
                yield fork, op
            for result in filter(self.flow.floats.__contains__, op.results):
                self._define(result, self._passed_on(op, result, paths))

    def _joined(self, op: Op, operands: list[_Paths]) -> tuple[int, _Paths]:
        """Returns the values that meet in an operation, and the paths that lead on."""
        pairs = () if only_moves(op) else permutations(operands, 2)
        met = reduce(or_, (one.pooled & other.every for one, other in pairs), 0)
        return met, reduce(or_, operands).without(met)

    def _passed_on(self, op: Op, result: Value, paths: _Paths) -> _Paths:
        if not paths.every:
            return paths
        large = (value for value in op.operands if is_float(value) and not self._is_small(value))
        mixes = self._harmless.is_dense_matmul(op) and any(self._paths_to(value).every for value in large)
        if mixes or self._harmless.is_mean_of_many(op):
            paths = paths.without(~self._product_bits)
        if not self._is_small(result):
            paths = paths.without(self._argument_bits)
        return paths if is_in_place(op) and not self._selects(op) else _Paths(paths.every, paths.every)

    def _selects(self, op: Op) -> bool:
        """Returns whether an operation picks elements, or may be one step of a maximum that is taken row by row."""
        if name_of(op) in ("max", "min"):
            return all(each.rank and self.flow.scalar(each) is None for each in op.operands)
        return picks_elements(op) or self._takes_a_row(op)

    def _takes_a_row(self, op: Op) -> bool:
        """Returns whether an operation cuts a dimension down to one element, as `t[0]` does.

        A row that is only joined to others again, as in `roll(t, 1)`, is part of a shift, and not a selection.
        """
        if not is_cut(op) or op.operands[0] in self._taken_apart:
            return False
        parts = (part for part in op.results if not all(map(_joins, self.flow.users[part])))
        sizes = (pair for part in parts for pair in zip(op.operands[0].shape, part.shape, strict=True))
        return name_of(op) == "unstack" or any(before > after == 1 for before, after in sizes)

    @cached_property
    def _taken_apart(self) -> set[Value]:
        """The arrays that are only cut into parts, such as queries, keys and values. No part meets the whole."""
        users, found = self.flow.users, set[Value]()
        for array in {op.operands[0] for op in self.flow.nests if is_cut(op)}:
            cuts = [each for each in users[array] if isinstance(each, Op) and is_cut(each)]
            parts = [part for cut in cuts for part in cut.results if users[part]]
            found.update([array] if len(cuts) == len(users[array]) and len(parts) > 1 else [])
        return found

    def _is_small(self, value: Value) -> bool:
        return value.rank <= 1 or value in self._harmless.small

    def _paths_to(self, value: Value) -> _Paths:
        return self._paths.get(value, _NO_PATHS)

    def _define(self, value: Value, paths: _Paths) -> None:
        is_fork = value in self.flow.floats and len(set(self.flow.users[value])) > 1
        is_small = is_fork and self._is_small(value)
        if is_small or (is_fork and value in self.flow.producers):
            # A small argument has fixed bits, but the same function of it may be computed on both sides.
            is_argument = is_small and value.rank > 0 and not self.flow.is_computed(value)
            if is_argument or self._may_differ(value):
                paths |= _Paths(bit := 1 << len(self._forks))
                self._argument_bits |= bit if is_argument else 0
                self._product_bits |= bit if self._is_fusible_product(value) else 0
                self._forks.append(value)
        if paths.every:
            self._paths[value] = paths

    def _is_fusible_product(self, value: Value) -> bool:
        maker, readers = self.flow.producers.get(value), self.flow.users[value]
        is_summed = any(isinstance(each, Op) and name_of(each) in ("add", "sub") for each in readers)
        return is_summed and maker is not None and is_product(maker)

    def _may_differ(self, value: Value) -> bool:
        """Returns whether two readers may round a value differently. XLA does not repeat a maximum over an axis.

        Gradients are left to `_SparedForks`.
        """
        flow = self.flow
        parts = flow.made_from(value, lambda op: is_in_place(op) and not flow.is_rounded(op.results[0]))
        return not all(self._harmless.is_gradient(flow.producers[part]) for part in parts if flow.is_rounded(part))


def _joins(user: Op | Value) -> bool:
    return isinstance(user, Op) and name_of(user) == "concatenate"


class _SparedForks(_Forks):
    """Follows the values that `_Forks` leaves out, and reports only a sum or a difference with their own statistic.

    A gradient may be scaled by such a statistic, or clipping by the norm would store them all. A large argument has
    fixed bits, so only its products are followed: a fused multiply-add would leave `w * w` unrounded on one side.
    """

    def __init__(self, flow: Decisions, harmless: Harmless):
        super().__init__(flow, harmless)
        self._exact_bits = 0

    def _joined(self, op: Op, operands: list[_Paths]) -> tuple[int, _Paths]:
        pairs = () if only_moves(op) else permutations(operands, 2)
        is_sum = name_of(op) in ("add", "sub")
        cut = self._exact_bits if is_sum else 0  # A microbatch of an argument looks like a selection.
        met = reduce(or_, (one.pooled & other.every & (~other.pooled | cut) for one, other in pairs), 0)
        paths = reduce(or_, operands)
        if met and not is_sum:
            return 0, _Paths(paths.every & ~paths.pooled | met)
        return met, paths.without(met)

    def _passed_on(self, op: Op, result: Value, paths: _Paths) -> _Paths:
        if self.flow.is_rounded(result) and not is_product(op):
            paths = paths.without(self._exact_bits)
        return super()._passed_on(op, result, paths)

    def _define(self, value: Value, paths: _Paths) -> None:
        flow = self.flow
        if value in flow.fractional and len(set(flow.users[value])) > 1:
            makers = [flow.producers[each] for each in flow.sources_of([value]) if flow.is_rounded(each)]
            if any(map(self._harmless.is_gradient, makers)) or not (makers or self._is_small(value)):
                paths |= _Paths(bit := 1 << len(self._forks))
                self._exact_bits |= 0 if makers else bit
                self._forks.append(value)
        if paths.every:
            self._paths[value] = paths
