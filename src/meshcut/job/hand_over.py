"""Hands the places that a commit records (see places.py) to the sources of a job whose data may have changed.

A source is called with a number of the job's choosing, such as `n // 2` in a mixture by turns. So the command makes the
job's last batches before the commit, and the one after it, to learn which call comes next. That call gets the place.
Nothing is moved for a job that gives the commit's batches, nor for a source whose calls do not count up.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import jax
from msgspec.structs import replace

from meshcut import moves, turns
from meshcut.data import Rows, Schedule
from meshcut.epochs import Epochs, Reach
from meshcut.errors import BadInput
from meshcut.job.definition import Job
from meshcut.places import MOST_PLACES, HandOver, Key, Offset, Order, Place, Record, offsets_of
from meshcut.turns import Calls, Name, Placed, Probed, Turn, probe

MOST_NOTES = 8
MOST_EXAMINED = 32
"""A mixture of more kinds of batch than this makes them by a loop, so that these stand for the others."""
NOT_RECORDED = (
    "The commit of step {step} does not record the place of the job's {source}, so it cannot go on with the next "
    "example. An earlier release wrote the commit. First take one step with the data as it was. For a corpus that "
    "is new, number its calls yourself: source(n - {step})."
)
DROPPED = (
    f"The run has used over {MOST_PLACES:,} sources, and a commit holds the places of only that many, so some could "
    "not go on with their next examples. Keep the batch size and the mixture as they were, or number the calls "
    "yourself, as in source(n - first). A single TokenFiles or Grain dataset can stand for any number of sources."
)
IN_DOUBT = (
    "The job's dataset has a leaf, an example or its records in common with one of the run's, but no more, so "
    "it may be that one or a new one. Say which, by its calls: source(n {shift:+}) goes on from the run's place, and "
    "source(n - {call}) begins at its first example."
)
OUT_OF_SIGHT = (
    "The job's `batch` {does}, so the examples that the run has trained on are not known, and other data cannot go on "
    "from there. Call the sources when their batch is asked for, and take one step so before you change the data. Or "
    "add the change to a meshcut.data.Schedule."
)
AHEAD = OUT_OF_SIGHT.format(does="keeps batches, or makes them ahead on another thread")
PARTED = (
    "A new {source} would begin at its first example, beside a source that is called alike and goes on from its place. "
    "If their rows belong together, as inputs and labels do, put them in one dataset. If not, number the new one's "
    "calls yourself: source(n - {step})."
)


class Commit(NamedTuple):
    """What is known of the commit that a command goes on from."""

    step: int
    record: Record
    is_as_before: Callable[[], bool]
    """Whether the job gives the commit's batches."""
    may_have_same_corpus: Callable[[], bool] = lambda: True
    lacks_places: bool = False
    """Whether its release recorded none."""
    was_given: Callable[[int], bool] = lambda step: False
    """Whether a caller gave the batch of a step, so that no place was recorded for it."""
    has_same_corpus: Callable[[], bool] = lambda: False
    reach: Reach = Reach()


class HandedOver(NamedTuple):
    """The record to go on with, and what to tell the user."""

    record: Record
    notes: list[str]


def hand_over(job: Job, commit: Commit, is_built_again: bool = True) -> HandedOver:
    """Returns where the job's sources go on. It raises BadInput if one cannot go on with its next example.

    `is_built_again` says that the run's batches will come from another build of the job than this one.
    """
    survey = _Survey(job, commit, is_built_again)
    try:
        record = survey.hand_over()
    except BadInput:
        if not survey.is_as_before():
            raise
        record = survey.unchanged()
    if record.hand_over != commit.record.hand_over and survey.is_as_before():
        record = survey.unchanged()
    notes = list(survey.describe(offsets_of(record)))
    if len(notes) > MOST_NOTES:
        notes[MOST_NOTES - 1 :] = [f"{len(notes) - MOST_NOTES + 1} more sources go on in the same way."]
    return HandedOver(record, notes)


class _Survey:
    """The calls that a job's batches make around a commit."""

    def __init__(self, job: Job, commit: Commit, is_built_again: bool) -> None:
        self._commit, self._job, self._is_built_again = commit, job, is_built_again
        step, old = commit.step, offsets_of(commit.record)

        def with_a_row(number: int) -> None:
            for leaf in jax.tree.leaves(job.batch(number)):
                _ = leaf[:1] if isinstance(leaf, Rows) else None

        held = moves.sources_in(self._function_of(step))
        turns.find_kept_streams(job.batch, [step], old)
        self._past = turns.survey(
            job.batch, range(step)[::-1], old, [each.order.hash for each in commit.record.reached]
        )
        self._next, self._again = probe(job.batch, [step], old), probe(job.batch, [step], old)
        self._going_back = moves.going_back(job.batch, step + turns.LEAST_PROBED, old)
        later = [number for number in job.shape_changes if number > step]
        in_use = {order for _, order in self._past | self._next}
        self._coming = dict(self._next)
        """The first calls of the next batches, but for those that are to follow another turn of the same order."""
        is_mixture = len(self._past | self._next) > len(self._next)
        known = {each.order.hash for each in (*commit.record.reached, *old.left)}
        rare = (known - in_use) & {each.order.hash for each in held} if known - in_use else set()
        ahead = range(step + 1, step + 1 + (turns.MOST_PROBED if is_mixture or rare else len(turns.FIRST_BATCHES)))
        for name, calls in turns.survey(job.batch, ahead, old, rare=rare).items():
            if name[1] not in in_use and calls.turn.begins <= step:
                self._coming[name] = calls
                in_use.add(name[1])
        self._all = probe(with_a_row, [step, *later], old) | self._past | self._coming
        later_calls = [each for each in (self._past | self._coming).values() if each.first]
        self._own_positions = moves.with_own_positions(job.batch, later_calls, old, known | set(self._in_format_2()))
        self._next_call = {name: calls.stop for name, calls in self._past.items()}
        for name, calls in self._coming.items():
            self._next_call[name] = min(calls.first, self._next_call.get(name, calls.first))
        self._latest_stage = max((self._all[name].turn.begins for name in self._next_call), default=0)
        self._examined: set[tuple[int, int, bool]] = set()

    def _function_of(self, number: int) -> moves.Batch:
        return batch.function_of(number) if isinstance(batch := self._job.batch, Schedule) else batch

    def _is_in_use(self, name: Name) -> bool:
        return name in self._next or self._all[name].turn.begins == self._latest_stage

    def _require_no_other_rows(self, name: Name, offset: Offset, is_new: bool) -> None:
        """Asks `moves.is_tied`, but only once for the sources that one batch calls with one size."""
        calls = self._next.get(name, self._all[name])
        kind = calls.batch, offset.batch_size, is_new
        is_due = kind not in self._examined and len(self._examined) < MOST_EXAMINED
        if offset.offset and is_due and self._is_in_use(name):
            self._examined.add(kind)
            if moves.is_tied(self._function_of(calls.batch), calls.turn.source, calls.batch, is_new):
                raise turns.parting(calls.turn.source, offset)

    def _stays_in_doubt(self, source: Placed, call: int, base: HandOver) -> bool:
        """Returns whether a dataset may be one of the run's and is called at that place. At any other, it raises."""
        in_use = {order for _, order in self._all}
        for place in base.left:
            if place.order.hash not in in_use and source.may_be(place.order):
                if shift := -(-source.take_over(place) // source.batch_size) - call:
                    raise BadInput(IN_DOUBT.format(shift=shift, call=call))
                return True
        return False

    def _in_format_2(self) -> Iterator[int]:
        """Yields the `Order.hash` of each source whose last call is one that a commit of format 2 has recorded."""
        stops = {each.calls for each in self._commit.record.hand_over.offsets}
        return (order for (_, order), calls in self._past.items() if calls.stop in stops)

    def is_as_before(self) -> bool:
        """Returns whether the job gives the commit's batches, and has lately made no call that the run has not."""
        commit, old = self._commit, self._commit.record.hand_over
        if stops := {place.key: place.calls for place in sorted(commit.record.reached, key=lambda each: each.calls)}:
            stops = {each.key: each.calls for each in old.offsets if each.calls} | stops
            made = (number for number in range(old.step, commit.step)[::-1] if not commit.was_given(number + 1))
            lately = turns.survey(self._job.batch, list(itertools.islice(made, turns.MOST_PROBED)), old)
            if any(key not in stops or calls.stop > stops[key] for (key, _), calls in lately.items()):
                return False
        return commit.is_as_before()

    def unchanged(self) -> Record:
        """Returns the commit's record, with any place that it lacks taken from the job, which is as it was."""
        record = self._commit.record
        known = {(place.key, place.order.hash) for place in record.reached}
        lacking = [calls for name, calls in self._past.items() if name not in known]
        old = offsets_of(record)
        for calls in self._all.values():
            calls.turn.offset(old)  # A later stage may still be unable to go on.
        return record.after(each.turn.place(each.turn.offset(old), each.stop) for each in lacking)

    def hand_over(self) -> Record:
        """Returns the record with which each source goes on with its next example."""
        commit, old = self._commit, offsets_of(self._commit.record)
        self._require_plain_calls()
        base = self._places_left()
        offsets: dict[Key, Offset] = {}
        new: list[Calls] = []
        doubtful: list[Calls] = []
        is_edited = False
        called = [(each.batch, each.first) for each in (self._past | self._coming).values()]
        epochs = Epochs(self._job.batch, commit.step, called)
        for name, call in self._next_call.items():
            turn, place = self._all[name].turn, self._place_for(name, base)
            is_shifted = name[1] in self._own_positions or turn.is_shifted
            if is_shifted and place:  # Its shift counts from the place.
                self._require_no_other_rows(name, turn.under(base).offset(base), is_new=False)
            if is_shifted or not (place or name in self._past or call == commit.step):
                continue
            if place and place.is_threaded and place.calls != call:
                raise BadInput(AHEAD)
            if name in self._going_back:
                is_in_use = any(each.key == turn.key for each in commit.record.reached)
                kept = replace(turn.offset(old), calls=0) if is_in_use else Offset(*turn.key)
                offsets[turn.key] = kept
                continue
            self._require_recorded(turn, call, place, base)
            if call and not place and self._stays_in_doubt(turn.source, call, base):
                offsets[turn.key], is_edited = Offset.of(turn.key, call, call * turn.key[1]), True
                doubtful.append(self._all[name])
                continue
            is_edited |= place is not None and place.order.hash != name[1]
            new += [self._all[name]] if call and not place else []
            offset = Offset.of(turn.key, call, turn.source.take_over(place) if place else 0)
            if offset.offset:
                self._require_no_other_rows(name, offset, is_new=not place)
                offset = replace(offset, epoch=epochs.of(name, offset, commit.reach))
            if offsets.setdefault(turn.key, offset).offset != offset.offset:
                raise BadInput(
                    "Two of the job's sources have the same length, batch size and first example, and have come to "
                    "different places. Give one of them another batch size."
                )
            offsets[turn.key] = min(offset, offsets[turn.key], key=lambda each: each.offset_from)
        for each in (x for x in new if any(turns.may_belong_together(x, other, True) for other in doubtful)):
            raise BadInput(PARTED.format(source=type(each.turn.source).__name__, step=commit.step))
        offsets |= self._beginning_with(new, base, offsets)
        handed = replace(base, offsets=(*(each for each in base.offsets if each.key not in offsets), *offsets.values()))
        starts = self._starts(handed)
        with contextlib.suppress(BadInput):
            if starts and not is_edited and (starts, self._epochs(handed)) == (self._starts(old), self._epochs(old)):
                return self.unchanged()
        is_whole = commit.record.is_whole and len(base.left) <= MOST_PLACES
        if not is_whole and self._returns_to_sources() and any(each.offset for each in offsets.values()):
            raise BadInput(DROPPED)
        return Record((), replace(handed, left=base.left[-MOST_PLACES:]), is_whole, commit.record.disabled_features)

    def describe(self, hand_over: HandOver) -> Iterator[str]:
        """Says where each source that is in use goes on."""
        starts = self._starts(hand_over)
        in_use = list(filter(self._is_in_use, self._next_call))
        for number, name in enumerate(in_use, 1):
            source = f"Source {number} of the data" if len(in_use) > 1 else "The data"
            yield f"{source} {f'goes on with example {starts[name]:,}' if starts[name] else 'begins at its start'}."

    def _beginning_with(self, new: list[Calls], base: HandOver, given: dict[Key, Offset]) -> dict[Key, Offset]:
        """Keeps new sources level with those that their rows may belong to, or raises BadInput.

        A source that only resembles one of the run's, as labels with the same first class do, begins with them.
        """
        offsets = {}
        for name, calls in self._all.items():
            source = calls.turn.source
            for each in new if (place := self._place_for(name, base)) else ():
                if place and place.order.hash != name[1] and turns.may_belong_together(each, calls, False):
                    start = Offset.of(name[0], self._next_call.get(name, calls.first), 0)
                    offsets[name[0]] = replace(start, epoch=given[each.turn.key].epoch)
                elif turns.may_belong_together(each, calls, source.batch_size == each.turn.source.batch_size):
                    raise BadInput(PARTED.format(source=type(each.turn.source).__name__, step=self._commit.step))
        return offsets

    def _starts(self, hand_over: HandOver) -> dict[Name, int]:
        """Returns the example at which each turn's next call begins."""
        numbers = {name: calls.first for name, calls in self._all.items()}
        numbers |= {name: calls.stop for name, calls in self._past.items() if name not in self._next}
        offsets = {name: calls.turn.under(hand_over).offset(hand_over) for name, calls in self._all.items()}
        return {name: offset.position(numbers[name]) for name, offset in offsets.items()}

    def _epochs(self, hand_over: HandOver) -> list[int]:
        return [self._all[name].turn.offset(hand_over).epoch for name in self._next_call]

    def _returns_to_sources(self) -> bool:
        """Returns whether the job goes on with a source that it has not called lately, whose place may be dropped."""
        return any(calls.first and name not in self._past for name, calls in self._coming.items())

    def _require_plain_calls(self) -> None:
        def numbers(probed: Probed) -> object:
            return {name: calls[1:] for name, calls in probed.items()}

        if numbers(self._next) != numbers(self._again) and (self._again or not self._is_built_again):
            raise BadInput(AHEAD)
        if turns.is_called_in_a_fork(self._job.batch, self._commit.step, self._commit.record.hand_over):
            raise BadInput(OUT_OF_SIGHT.format(does="calls a source in another process"))

    def _places_left(self) -> HandOver:
        """Returns the latest place in each order, and those of format 2 that belong to none of the known sources."""
        record = self._commit.record
        stored = HandOver(self._commit.step, offsets=tuple(each for each in record.hand_over.offsets if each.calls))
        sources = dict.fromkeys(turn.source for calls in self._all.values() for turn in _with_earlier(calls.turn))
        converted = {each: source for source in sources for each in turns.stored_in_format_2(source, stored)}
        old = [Turn(source).place(each, each.calls) for each, source in converted.items()]
        left = _by_order(old) | _by_order(_not_taken_over(record)) | _by_order(record.reached)
        last = {place.order.hash: at for at, place in enumerate(record.reached)}
        for at, place in enumerate(record.reached):  # A later stage of a schedule may have taken a place over too.
            for name in (each for each in place.order.kin if last.get(each, at) < at):
                left.pop(name, None)
        unclaimed = [each for each in stored.offsets if each not in converted]
        edited = self._edited_since_format_2([each for each in sources if each.order.hash not in left], unclaimed)
        left = _by_order(edited.values()) | left
        for name, place in list(left.items()):
            # Only an order that has gone can be the earlier form of another, and only of one that has no place yet.
            kin = {each.order.hash for each in sources if _are_kin(each, place.order)}
            if kin - {name} and kin & left.keys():
                left[name] = replace(place, order=replace(place.order, kin=()))
        others = tuple(each for each in unclaimed if each not in edited)
        return replace(stored, left=tuple(left.values()), offsets=others)

    def _edited_since_format_2(self, sources: list[Placed], unclaimed: list[Offset]) -> dict[Offset, Place]:
        """Returns the places of datasets that have another length now, or whose records Grain now maps otherwise."""
        record, found = self._commit.record, {}
        known = [each.order for each in (*record.reached, *record.hand_over.left)]
        for source in {each.order.hash: each for each in sources}.values() if unclaimed else ():
            if any(_are_kin(source, each) for each in known):
                continue
            length, own = _stored_under(source.hashes_before_growing(), unclaimed, self._commit.step)
            if len(sources) == len(unclaimed) == 1 and not known and source.former_kin():
                own = unclaimed if self._commit.has_same_corpus() else own
            for each in own:
                found[each] = replace(
                    Turn(source).place(each, each.calls),
                    order=Order(own[0].order, source.order.kin, source.order.block, length * source.example_size),
                )
        return found

    def _place_for(self, name: Name, base: HandOver) -> Place | None:
        """Returns the place of a turn's order, or its own if all that go through that order do so as before."""
        places = {place.key: place for place in self._commit.record.reached if place.order.hash == name[1]}
        if name[0] in places and all(self._next_call.get((key, name[1])) == places[key].calls for key in places):
            return places[name[0]]
        return turns.left_for(self._all[name].turn.source, base)

    def _require_recorded(self, turn: Turn, call: int, place: Place | None, base: HandOver) -> None:
        commit, record = self._commit, self._commit.record
        is_known = place in (*record.reached, *record.hand_over.left)
        may_be_hidden = commit.lacks_places or (base.offsets and not record.reached and not record.hand_over.left)
        if call and not place and not record.is_whole:
            raise BadInput(DROPPED)
        stored = turn.source.key_in_format_2()[0]
        was_uncounted = not place and any((each.order - stored) % 2**64 <= commit.step for each in base.offsets)
        if was_uncounted or (not is_known and may_be_hidden and commit.may_have_same_corpus()):
            raise BadInput(NOT_RECORDED.format(step=commit.step, source=type(turn.source).__name__.strip("_")))


def _are_kin(source: Placed, other: Order) -> bool:
    return source.order.block == other.block and not source.kin.isdisjoint(other.kin)


def _stored_under(hashes: Iterable[tuple[int, int]], stored: list[Offset], step: int) -> tuple[int, list[Offset]]:
    """Returns the first length whose hash has offsets of format 2, in any stage of a schedule, with those offsets."""
    shift = step.bit_length()
    near = {(each.order - back) % 2**64 >> shift for each in stored for back in (0, step)}
    for length, key in hashes:
        if key >> shift in near and (found := [each for each in stored if (each.order - key) % 2**64 <= step]):
            return length, found
    return 0, []


def _not_taken_over(record: Record) -> Iterator[Place]:
    """Yields the places that the last hand-over left, but for those from which an edited dataset has gone on."""
    left = {each.order.hash for each in record.hand_over.left}
    reached = {each.order.hash for each in record.reached}
    heirs = [each for each in record.reached if each.order.hash not in left]
    by_kin = {kin: each for each in heirs for kin in each.order.kin}
    for place in record.hand_over.left:
        heir = next((by_kin[kin] for kin in place.order.kin if kin in by_kin), None)
        if not heir or place.order.hash in reached:
            yield place
        elif _began_anew(heir, place, record.hand_over):
            yield replace(place, order=replace(place.order, kin=()))  # That one only resembled it, and began anew.


def _began_anew(heir: Place, place: Place, hand_over: HandOver) -> bool:
    start = hand_over.by_key.get(heir.key)
    return not start.position(start.offset_from) if start else heir.position <= place.position


def _with_earlier(turn: Turn) -> Iterator[Turn]:
    yield turn
    if turn.earlier:
        yield from _with_earlier(turn.earlier[0].turn)


def _by_order(places: Iterable[Place]) -> dict[int, Place]:
    """Returns the furthest place in each order."""
    found: dict[int, Place] = {}
    for place in places:
        found[place.order.hash] = max(place, found.get(place.order.hash, place), key=lambda each: each.position)
    return found
