"""Defines `Schedule`, which users import from meshcut.data."""

import bisect
import collections
import contextlib
import dataclasses
import functools
import math
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from meshcut import moves, turns
from meshcut.corpus import Source
from meshcut.epochs import Epochs
from meshcut.errors import BadInput
from meshcut.places import Order
from meshcut.turns import LEAST_PROBED, MOST_PROBED, Calls, Placed, Stage, Turn


class Schedule:
    """A `batch` function whose batch size or length changes. It maps the number of a batch to the source from there on.

    Meshcut's own sources go on where an earlier one for the same data has stopped, so no row is repeated or skipped,
    and begin other data at its start. Any other function is called with the batch's number, and the same holds for the
    sources that it calls.
    """

    _working_state = ("_turns", "_ends", "_epochs", "_held", "_called", "_errors", "_is_spoilt")

    def __init__(self, sources: Mapping[int, Callable[[int], Any]]) -> None:
        is_valid = isinstance(sources, Mapping) and 0 in sources and all(map(callable, sources.values()))
        if not is_valid or not all(isinstance(first, int | np.integer) and first >= 0 for first in sources):
            raise BadInput("A Schedule maps numbers of batches to sources, from 0 on: {0: small, 1000: large}.")
        self._given = sources = dict(_stages(sources))
        self._firsts = firsts = list(sources)
        self.shape_changes = tuple(firsts[1:])
        self._sources: list[Any] = [sources[first] for first in firsts]
        own = {at: source for at, source in enumerate(self._sources) if isinstance(source, Source)}
        for at, source in own.items():
            self._sources[at] = source.among(list(own.values()))
        self._turns: dict[int, Stage] = {0: Stage(0)}
        self._called: dict[int, set[Order]] = collections.defaultdict(set)
        self._ends: dict[int, list[Calls]] = {}
        self._epochs: dict[int, Epochs] = {}
        self._errors: dict[int, Exception] = {}
        self._is_spoilt = False
        """Whether a stage has kept what a Stream gave to a probe, which is not the batch of that number."""

    def __call__(self, step: int) -> Any:
        at = bisect.bisect_right(self._firsts, step) - 1
        _ = self._held  # It is the same in every process only until a stage has run.
        token = turns.passing_errors.set(self._errors)
        try:
            self._look_ahead(max(at, 0), step)
        finally:
            turns.passing_errors.reset(token)
        for number, error in self._errors.items():
            if self._firsts[at] <= number <= step:
                raise error
        with turns.stage(self._turns_of(max(at, 0))):
            if self._is_spoilt:
                raise BadInput(
                    "A stage of a Schedule keeps the batches of a Stream, as a cache does, so the Stream's place is "
                    "not known. Call the Stream each time that its batch is asked for."
                )
            return self._sources[at](step)

    def function_of(self, step: int) -> Callable[[int], Any]:
        """Returns the stage that makes a batch, as it was given."""
        return self._given[self._firsts[bisect.bisect_right(self._firsts, step) - 1]]

    @functools.cached_property
    def _held(self) -> list[list[Placed]]:
        return [moves.sources_in(each) for each in self._sources]

    def _look_ahead(self, at: int, step: int) -> None:
        """Finds the end of each epoch that a source of this stage has passed by this batch, or has been moved past."""
        for name, turn in self._turns_of(at).items():
            with contextlib.suppress(BadInput):  # The source's call raises it again.
                if at in self._epochs and (offset := turn.offset(turns.hand_over_in_force())).offset:
                    self._epochs[at].look_past(name, step, max(offset.offset // offset.batch_size + 2, 0))

    def _turns_of(self, at: int) -> Stage:
        if at not in self._turns:
            self._turns[at] = self._find_turns(at)
        return self._turns[at]

    def _find_turns(self, at: int) -> Stage:
        """Returns the turn of each source of a stage that may be moved (see moves.py)."""
        function, begins = self._sources[at], self._firsts[at]
        called, shifted, own = [Calls(Turn(function), begins, begins + 1)], set[int](), set[int]()
        if not isinstance(function, Source):
            called = self._calls(at, self._numbers(at), self._held[:at])
            if called:
                back = {order for _, order in moves.going_back(function, begins + LEAST_PROBED)}
                own = back | moves.with_own_positions(function, [each for each in called if each.first])
                shifted = own - back
            self._epochs[at] = Epochs(function, begins, [(each.batch, each.first) for each in called])
        epochs = self._epochs[at].found if at in self._epochs else None
        found = {}
        for calls in called:
            if not calls.turn.begins and (source := calls.turn.source).order.hash not in own:
                earlier = self._last_before(at, source)
                if earlier or not self._is_hidden_before(at, source):
                    tied = functools.cache(functools.partial(moves.is_tied, function, source, calls.batch, not earlier))
                    turn = Turn(source, begins, calls.first, earlier, None, epochs, tied)
                    found[calls] = dataclasses.replace(
                        turn, fixed=calls.turn.fixed, looks_back=calls.turn.looks_back, is_lazy=calls.turn.is_lazy
                    )
        for calls, turn in list(found.items()):
            if calls.first and not turn.earlier and (partner := self._partner(at, calls, found)):
                if (last := found[partner].earlier) and last[0].turn.source.order != partner.turn.source.order:
                    found[partner] = dataclasses.replace(found[partner], earlier=None)  # It only resembles that one.
                else:
                    found[calls] = dataclasses.replace(turn, beside=found[partner])
        stage = Stage(begins, found.values())
        for calls in (each for each in called if each.turn.source.order.hash in shifted and not each.turn.begins):
            earlier = self._last_before(at, source := calls.turn.source)
            stage.shifted[source.own_name] = Turn(source, begins, calls.first, earlier, is_shifted=True)
        orders = collections.Counter(order for _, order in stage)
        names = (each.turn.source.own_name for each in called)
        stage.proven = {x for x in names if x[1] in own or orders[x[1]] > 1 or (x in stage and stage[x].earlier)}
        return stage

    def _partner(self, at: int, new: Calls, stage: dict[Calls, Turn]) -> Calls | None:
        """Returns the `Turn.beside` of a new source. One of unknown length has it only if it replaces such a one."""
        present, before = {turn.source.order.hash for turn in stage.values()}, self._last_calls(at - 1)
        gone = [each for each in before if each.turn.source.order.hash not in present]
        replaced = [each for each in gone if each.turn.source.is_sequential and new.turn.source.is_sequential]
        for calls, turn in stage.items():
            if turn.earlier:
                had_one = any(turns.may_belong_together(each, turn.earlier[0], True) for each in replaced)
                if turns.may_belong_together(new, calls, had_one and turn.source.is_sequential):
                    return calls
        return None

    def _last_before(self, at: int, source: Placed) -> tuple[Calls, int] | None:
        """Returns the `Turn.earlier` of a source in a stage."""
        for before in reversed(range(at)):
            if followed := [each for each in self._last_calls(before) if source.follows(each.turn.source.order)]:
                return max(followed, key=lambda each: each.turn.source.order == source.order), self._firsts[before + 1]
        return None

    def _is_hidden_before(self, at: int, source: Placed) -> bool:
        """Returns whether an earlier stage has called this corpus but keeps its batches, and so shows no calls."""
        hiding = [before for before in range(at) if not self._last_calls(before)]
        return any(source.follows(order) for x in hiding for order in self._called[x] | self._turns[x].called)

    def _last_calls(self, at: int) -> list[Calls]:
        if at not in self._ends:
            function, numbers, own = self._sources[at], self._numbers(at), self._turns_of(at)
            if isinstance(function, Source):
                called = [Calls(Turn(function), numbers.start, numbers.stop)]
            else:
                called = self._calls(at, numbers[::-1], self._held[at + 1 :])
            self._look_ahead(at, numbers[-1])
            self._ends[at] = [
                each if each.turn.begins else each._replace(turn=own.get(each.turn.source.own_name, each.turn))
                for each in called
            ]
        return self._ends[at][::-1]

    def _calls(self, at: int, numbers: range, others: list[list[Placed]]) -> list[Calls]:
        """Returns the calls that these batches make. A function that begins with none is taken to have no sources.

        Only calls that repeat count. Others come from a function that keeps its batches, or from an unrelated thread.
        It looks further for a source that the stage holds if one of the `others` holds the same corpus.
        """
        function, shared = self._sources[at], {each.order for held in others for each in held}
        rare = {each.order.hash for each in self._held[at] if any(map(each.follows, shared))}
        seen = turns.find_kept_streams(function, numbers[: len(turns.FIRST_BATCHES)])
        self._called[at] |= {each.order for each in seen}
        if not (opening := turns.probe(function, numbers[: len(turns.FIRST_BATCHES)])):
            return []
        first = turns.survey(function, numbers, rare=rare)
        second = turns.survey(function, numbers, rare=rare & {order for _, order in first})
        kept = [calls for name, calls in (opening | first).items() if name not in second]
        self._is_spoilt |= any(calls.turn.source.has_given_samples for calls in kept)
        return [calls for name, calls in second.items() if name in first]

    def _numbers(self, at: int) -> range:
        return range(self._firsts[at], [*self._firsts, self._firsts[-1] + MOST_PROBED][at + 1])


def _stages(sources: Mapping[int, Callable[[int], Any]]) -> Iterator[tuple[int, Callable[[int], Any]]]:
    """Yields the stages in order, with those of any inner schedule in its place."""
    firsts = sorted(map(int, sources))
    for first, stop in zip(firsts, [*firsts[1:], math.inf], strict=True):
        inner = source._given if isinstance(source := sources[first], Schedule) else {0: source}
        yield from ((max(at, first), each) for at, each in inner.items() if at < stop)
