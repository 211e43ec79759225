"""Reads the records of a feed's batches from a cursor, and keeps track of the places that it has come to."""

import bisect
import functools
import itertools
import math
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from meshcut.data.cursor import Cursor, Form, Place, Standing
from meshcut.data.items import Start
from meshcut.data.lanes import BatchLane, Lane, RecordLane
from meshcut.data.looping import Track
from meshcut.data.mixture import Stage
from meshcut.data.placing import tell_progress
from meshcut.data.records import bytes_in, detached
from meshcut.data.seeding import salted
from meshcut.data.sources import Indexed, Source, Streamed
from meshcut.errors import DataFault

RECENT_PLACES = 1024
"""A lane can go back this many batches without starting from the cursor."""
KEPT_BYTES = 1 << 27
"""A reader keeps this much of the recent rows of streams, so that a recovery need not open them again."""
_LEAST_KEPT_BATCHES = 16
"""Whole batches of which fewer would fit are not worth copying."""


def carried_over(name: str, place: Place, form: Form, source: Source) -> Place:
    """Returns the place at which a source goes on from one of another form. It raises if there is none."""
    new = source.form
    if was_taken_apart(form, source):
        assert isinstance(source, Streamed)
        return source.place_of_old(place, form)
    if new == form or not (place.passes or place.taken or place.tokens):
        return place
    if new.lanes != form.lanes:
        raise DataFault(
            f'"{name}" was read in {form.lanes or "no"} lanes, and now has {new.lanes or "none"}, so its place would '
            f"mean other records. Keep the lanes as they were, or give --place {name}=start."
        )
    if new.shuffle != form.shuffle and not form.lanes and place.taken >= form.size:
        return Place(place.step, place.passes + 1)
    if new.shuffle != form.shuffle and place.taken:
        advice = "Leave it as it was, and add any new files as a second source"
        if isinstance(source, Streamed) and source.gives_tensors:
            advice += ". A DataLoader's workers take turns, so keep their number and its batch size too"
        if form.length:
            advice += ". Token files are shuffled in blocks that all their lengths divide, so keep the longest length"
        raise DataFault(
            f'"{name}" is shuffled in another order than it was, so the rest of its pass would repeat some examples '
            f"and skip others. {advice}. Or give --place {name}=start."
        )
    if isinstance(source, Indexed):
        return replace(place, taken=min(source.taken_over(place.taken, form), new.size))
    # A collator may pad its rows otherwise. The sampler's order says that they are the same examples.
    return unproven(place) if new.size and new.batch_size != form.batch_size else place


def was_taken_apart(form: Form, source: Source) -> bool:
    """Returns whether a place is from before its source's own loop gave the batches. Then only its count holds."""
    return isinstance(source, Streamed) and bool(source.form.batch_size) and not form.batch_size


def advanced(place: Place, count: int, size: int, step: int) -> Place:
    """Returns the place of an indexed source after some more records."""
    position = place.passes * size + place.taken + count
    passes = max(position - 1, 0) // size
    return Place(step, passes, position - passes * size)


def standing_at(source: Source, position: int, step: int, seed: int = 0) -> Standing:
    """Returns the standing of an indexed source, or of a stream of whole batches, after so many rows."""
    if isinstance(source, Streamed):
        return Standing(None, source.form, {0: Place(step, taken=position, digest=None)}, seed=seed)
    return Standing(None, source.form, {0: advanced(Place(step), position, source.form.size, step)}, seed=seed)


class Reader:
    """Reads any batch from the cursor's on. The next one costs the least, and it opens only the lanes that it must."""

    def __init__(self, stages: Sequence[Stage], cursor: Cursor, on_progress: Callable[[bool], None] | None = None):
        self.cursor, self._stages = cursor, stages
        self.on_progress = on_progress or tell_progress
        self._firsts = [stage.first for stage in stages]
        self._latest: dict[str, tuple[Place, Form]] = {}
        self._lanes: dict[tuple[str, int], _Follower] = {}
        own = weakref.proxy(self)  # With no cycle, its lanes' forks end as soon as it is dropped.
        self.slots = functools.lru_cache(4)(lambda step: own.stage_of(step).slots(step))

    def go_on_from(self, cursor: Cursor) -> None:
        """Takes another cursor, and keeps what it knows of the lanes that have been at their places there."""
        is_same_chain = (cursor.seed, cursor.since) == (self.cursor.seed, self.cursor.since)
        is_same_future, self.cursor, self._latest = cursor.idle == self.cursor.idle, cursor, {}
        vars(self).pop("_salts", None)
        known = {(name, lane): x for name, each in cursor.sources.items() for lane, x in each.places.items()}
        lanes = self._lanes.items() if is_same_chain else ()
        self._lanes = {key: lane for key, lane in lanes if key in known and lane.has_been_at(known[key])}
        for key, lane in () if is_same_future else self._lanes.items():
            lane.keep_only(known[key].step)

    @property
    def kept_bytes_a_lane(self) -> int:
        """Each open lane's share of `KEPT_BYTES`."""
        return KEPT_BYTES // max(len(self._lanes), 1)

    def stage_of(self, step: int) -> Stage:
        """Returns the stage that a batch is in."""
        return self._stages[max(bisect.bisect_right(self._firsts, step) - 1, 0)]

    def seed_of(self, name: str) -> int:
        """Returns the seed that a source's order follows."""
        standing = self.cursor.sources.get(name)
        if standing and standing.seed is not None:
            return standing.seed
        source = next(stage.sources[name] for stage in self._stages if name in stage.sources)
        return self.cursor.seed if source.follows_runs_seed else 0

    def salt_of(self, name: str) -> int:
        """Returns the `Standing.salt`. A new source takes the lowest that is free."""
        return self._salts[name]

    @functools.cached_property
    def _salts(self) -> dict[str, int]:
        salts = {name: each.salt for name, each in self.cursor.sources.items() if each.seed is not None}
        taken = set(salts.values())
        free = (number for number in itertools.count() if number not in taken)
        for stage in self._stages:
            for name, source in stage.sources.items():
                if name not in salts:
                    salts[name] = next(free) if source.follows_runs_seed and source.is_in_a_feed else 0
        return salts

    def spans(self, name: str, first: int, stop: int) -> Iterator[tuple[Stage, range]]:
        """Yields the stages in which a source has a weight, each with those of these batches that lie in it."""
        for stage, end in zip(self._stages, [*self._firsts[1:], math.inf], strict=True):
            steps = range(max(stage.first, first), int(min(end, stop)))
            if steps and name in stage.sources:
                yield stage, steps

    def busy(self, first: int, stop: int) -> Iterator[range]:
        """Yields those of these batches that take rows from the sources."""
        idle = self.cursor.idle
        for number in range(bisect.bisect_right(idle, first, key=lambda each: each[1]), len(idle)):
            if idle[number][0] >= stop:
                break
            yield range(first, max(idle[number][0], first))
            first = idle[number][1]
        if first < stop:
            yield range(first, stop)

    def origin(self, name: str, lane: int, step: int) -> tuple[Place, Form | None]:
        """Returns the cursor's place, from which this batch is to be reached."""
        standing = self.cursor.sources.get(name)
        place = standing.places.get(lane) if standing else None
        if max(place.step if place else 0, self.cursor.since) > step:
            raise DataFault(f'batch({step}) lies before the place from which "{name}" is being read.')
        return (place, standing.form) if place and standing else (Place(self.cursor.since), None)

    def place_at(self, name: str, step: int) -> Place:
        """Returns where an indexed source stands before a batch that takes rows from it."""
        place, form = self._latest.get(name, (None, None))
        if not place or place.step > step:
            place, form = self.origin(name, 0, step)
        for stage, steps in self.spans(name, place.step, step + 1):
            source, stop = stage.sources[name], min(steps.stop, step)
            place, form = carried_over(name, place, form or source.form, source), source.form
            count = sum(stage.count(name, each) for each in self.busy(steps.start, stop))
            place = advanced(place, count, form.size, stop)
        assert form
        self._latest[name] = place, form
        return place

    def lane(self, name: str, lane: int) -> "_Follower":
        """Returns what reads one lane of a stream."""
        if (name, lane) not in self._lanes:
            self._lanes[name, lane] = _Follower(self, name, lane)
        return self._lanes[name, lane]

    def open_lane(self, name: str, lane: int, step: int) -> None:
        """Takes a lane to the place before a batch, only to raise if it does not lead there."""
        _Follower(self, name, lane).go_to(step)

    def count_in_lane(self, name: str, lane: int, step: int) -> int:
        """Returns how many rows a batch takes from a lane."""
        stage = self.stage_of(step)
        width, slots = (stage.batch_size or 1) // stage.sources[name].lanes, self.slots(step).get(name, ())
        if stage.sources[name].lanes == 1:
            return len(slots)
        first, stop = np.searchsorted(slots, [lane * width, (lane + 1) * width])
        return int(stop - first)

    def follows_other_records(self, name: str, stage: Stage) -> bool:
        """Returns whether a stage gives an earlier stage's name to a source with other records."""
        earlier = [each.sources[name] for each, _ in self.spans(name, 0, stage.first)]
        return bool(earlier) and not stage.sources[name].has_order_of(earlier[-1])


class _Follower:
    """Keeps one lane open, and takes it to whichever batch is asked for."""

    def __init__(self, reader: Reader, name: str, lane: int) -> None:
        self._reader: Reader = weakref.proxy(reader)
        self._name, self._number = name, lane
        self._recent: dict[int, tuple[Place, Form]] = {}
        """The places before recent batches."""
        self._kept: dict[int, tuple[list[Any], Place, int]] = {}
        """What `read` has returned for recent batches, with its size."""
        self._kept_bytes = 0
        self._open: tuple[int, Lane] | None = None
        """The lane, with the batch that it stands before."""
        self._lock = threading.Lock()

    def read(self, step: int) -> tuple[list[Any], Place]:
        """Returns a batch's rows of this lane, and the place after them, which lacks a bookmark that is not new."""
        with self._lock:
            if step in self._kept:
                rows, place, _ = self._kept[step]
                return rows if self._reader.stage_of(step).batch_size else [*map(detached, rows)], place
            stage, lane = self._reader.stage_of(step), self.go_to(step)
            before = lane.place(step)
            rows = self._take(lane, stage, step)
            place = lane.place(step + 1)
            self._open, self._recent[step + 1] = (step + 1, lane), (place, lane.source.form)
            if len(self._recent) > RECENT_PLACES:
                del self._recent[next(iter(self._recent))]
            room = self._reader.kept_bytes_a_lane
            if place.bookmark == before.bookmark and step in self._recent:
                place = replace(place, bookmark=None)
            if stage.batch_size:
                self._keep(step, rows, place, room)
            elif not step or bytes_in(rows[0]) < room // _LEAST_KEPT_BATCHES:
                self._keep(step, [detached(rows[0])], place, room)  # The job may change a whole batch.
            return rows, place

    def _keep(self, step: int, rows: list[Any], place: Place, room: int) -> None:
        """Keeps a batch's rows, and earlier ones as far as there is room."""
        size = sum(map(bytes_in, rows)) if room else 0
        self._kept[step], self._kept_bytes = (rows, place, size), self._kept_bytes + size
        while len(self._kept) > 1 and (self._kept_bytes >= room or len(self._kept) > RECENT_PLACES):
            self._kept_bytes -= self._kept.pop(next(iter(self._kept)))[2]

    def has_been_at(self, place: Place) -> bool:
        """Returns whether the lane has recently stood at a place."""
        own = self._recent.get(place.step)
        return own is not None and replace(own[0], bookmark=None) == replace(place, bookmark=None)

    def keep_only(self, step: int) -> None:
        """Forgets all but its place before a batch, since what it has read from there on is now for later batches."""
        self._recent, self._kept, self._kept_bytes = {step: self._recent[step]}, {}, 0

    def _take(self, lane: Lane, stage: Stage, step: int) -> list[Any]:
        return [lane.take(stage.length) for _ in range(self._reader.count_in_lane(self._name, self._number, step))]

    def go_to(self, step: int) -> Lane:
        """Returns the lane before a batch. Until that has been read, an error leaves no lane open."""
        nearest = step if step in self._recent else max((each for each in self._recent if each <= step), default=None)
        place, form = self._reader.origin(self._name, self._number, step) if nearest is None else self._recent[nearest]
        lane = self._open[1] if self._open and self._open[0] == nearest and not self._open[1].is_disturbed else None
        self._open = None
        for stage, steps in self._reader.spans(self._name, place.step, step + 1):
            source = stage.sources[self._name]
            assert isinstance(source, Streamed)
            if lane is None or lane.source is not source:
                place = lane.place(steps.start) if lane else place
                lane = self._opened(stage, source, carried_over(self._name, place, form or source.form, source))
            form = source.form
            for behind in itertools.chain.from_iterable(self._reader.busy(steps.start, min(steps.stop, step))):
                self._take(lane, stage, behind)
                self._reader.on_progress(True)
        assert lane
        return lane

    def _opened(self, stage: Stage, source: Streamed, place: Place) -> Lane:
        if place.step <= stage.first and self._reader.follows_other_records(self._name, stage):
            place = unproven(place)
        reader, name = self._reader, self._name
        start = Start(reader.seed_of(name), lane=self._number, salt=reader.salt_of(name))
        track = Track(name, start, reader.on_progress, reader.cursor.since, may_skip=not reader.cursor.replays)
        return (RecordLane if stage.batch_size else BatchLane)(source, track, place)


def unproven(place: Place) -> Place:
    """Returns the place of a lane whose records have changed, so that only their number counts."""
    return Place(place.step, place.passes, place.taken, place.tokens, place.read, digest=None)


class Draw:
    """The records of one batch. Each is read when it is first asked for."""

    def __init__(self, reader: Reader, step: int) -> None:
        self.step, self.stage, self._reader = step, reader.stage_of(step), reader
        self._slots = reader.slots(step)
        self._places: dict[str, dict[int, Place]] = {name: {} for name in self._slots}
        self._positions: dict[str, int] = {}
        self._names = np.empty(self.stage.batch_size or 1, object)
        self._of_lanes: dict[int, Any] = {}
        for name, slots in self._slots.items():
            self._names[slots] = name
            if isinstance(self.stage.sources[name], Indexed):
                place, size = reader.place_at(name, step), self.stage.sources[name].form.size
                self._positions[name] = place.passes * size + place.taken
                self._places[name][0] = advanced(place, len(slots), size, step + 1)

    @property
    def positions(self) -> range | None:
        """The positions of its records, if its stage has only one source and that is indexed."""
        if len(self.stage.sources) > 1 or not self._positions:
            return None
        (first,) = self._positions.values()
        return range(first, first + len(self._names))

    @property
    def seed_of_first(self) -> int:
        """The seed of its stage's first source."""
        return self._seed_of(next(iter(self.stage.sources)))

    def _seed_of(self, name: str) -> int:
        return salted(self._reader.seed_of(name), self._reader.salt_of(name))

    def load(self, rows: Sequence[int]) -> list[Any]:
        """Returns the records of some rows."""
        found, names = dict[int, Any](), self._names.tolist()
        for name in dict.fromkeys(names[row] for row in rows):
            source, own = self.stage.sources[name], [row for row in rows if names[row] == name]
            if isinstance(source, Indexed):
                positions = [self._positions[name] + int(x) for x in np.searchsorted(self._slots[name], own)]
                found |= zip(own, source.records(positions, self._seed_of(name)), strict=True)
            else:
                for row in own:
                    if row not in self._of_lanes:
                        self._read_lane(name, row)
                    record = self._of_lanes[row]  # The lane keeps it, and a collator may change it.
                    found[row] = detached(record) if self.stage.batch_size else record
        return [found[row] for row in rows]

    def _read_lane(self, name: str, row: int) -> None:
        width, slots = len(self._names) // self.stage.sources[name].lanes, self._slots[name]
        records, self._places[name][row // width] = self._reader.lane(name, row // width).read(self.step)
        self._of_lanes |= zip(slots[slots // width == row // width].tolist(), records, strict=True)

    def reached(self, fingerprint: Callable[[Source], int]) -> dict[str, Standing]:
        """Returns the places after the batch: those of indexed sources, and of the lanes that have been read."""
        reader, found = self._reader, {}
        for name, places in self._places.items():
            source, seeds = self.stage.sources[name], (reader.seed_of(name), reader.salt_of(name))
            found[name] = Standing(fingerprint(source), source.form, dict(places), "", *seeds)
        return found
