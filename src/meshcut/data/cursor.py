"""Defines the cursor: the value that says where a run stands in its data. Every commit holds one.

    reached = ...                      # each batch loader reports the places that its rows have come to
    cursor = cursor.after(reached)     # the leader merges the reports of a step

A place names the batch at which it holds. So one that nobody has reported on is still true, and a reader catches up
from there. On its way it takes nothing for the steps to which a caller has given a batch.
"""

import zlib
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

MOST_CALLED = 4096
"""A commit has room for this many `Called`. A function that keeps making sources loses the oldest."""
MOST_PACKED_BYTES = 900_000
"""A commit must fit in one request to etcd, with room to spare."""
PLACE_BYTES, PLACES_A_SOURCE = 64, 2
"""What a place takes at most in the three packed cursors of a commit, and for how many more a source itself counts."""
_BOOKMARK_BYTES = 20


OTHER_RECORDS = "does not give the records that the run has"
DISPROVED = f"is read from its start, it {OTHER_RECORDS} had"
"""These words mark the failure of a skip's proof, on its way to the log."""


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """A stream's own state after some records of a pass. It counts only if it leads to the place that holds it."""

    read: int
    digest: int
    state: bytes


class Place(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Where an indexed source stands, or one lane of a stream."""

    step: int
    """The number of the batch that begins here."""
    passes: int = 0
    taken: int = 0
    """How many records the pass has given. It ends only when a record beyond its last is needed."""
    tokens: int = 0
    """How much of the next record has been packed."""
    read: int = 0
    """How many records of the pass a lane has looked at."""
    digest: int | None = 0
    """A hash of those records, or None if the user has vouched for the place."""
    bookmark: Bookmark | None = None


class Form(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What gives a source's places their meaning."""

    size: int = 0
    """The records of a pass, or 0 if they cannot be counted."""
    lanes: int = 0
    """0 for a source whose rows are read by their positions."""
    shuffle: int = 0
    """A hash of all that its shuffle depends on, or 0 if it has none."""
    length: int = 0
    """The tokens of a record, for a source that cuts its own rows."""
    block: int = 0
    """The tokens that such a source keeps together."""
    batch_size: int = 0
    """That of a DataLoader's or a Grain pipeline's own loop, or -1 if it has none. Release 0.3.0 took those apart."""


class Standing(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Where one named source stands."""

    fingerprint: int | None
    """None if no batch has come from the source since the user said where it goes on."""
    form: Form
    places: dict[int, Place] = {}
    """By lane. A source that has no lanes has the key 0."""
    answer: str = ""
    """The last `--place` that was carried out, so that a command which is run again does not repeat it."""
    seed: int | None = None
    """The seed that its order follows. It stays with the place, however the job has the source later."""
    salt: int = 0
    """Keeps its random numbers apart from those of the feed's other sources."""


class Called(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A source that a plain `batch` function has called. It is never moved, and is recorded only to notice changes."""

    order: int
    batch_size: int
    reached: int = 0
    """The example after the furthest call."""
    seed: int = 0


class Offset(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where release 0.2.0 or an earlier one has moved the calls of a source. The names are those in its commits."""

    order: int
    """The source's `order_hash`, plus the first batch of its stage."""
    batch_size: int
    calls: int = 0
    """In format 2, one more than the highest number that the source was called with."""
    offset: int = 0
    offset_from: int = 0
    """The first call to which the offset applies."""
    epoch: int = 0
    """If the calls go back once they reach this number, as in `source(n % 100)`, the offset wraps around there too."""

    def examples(self, call: int) -> range | list[int]:
        """Returns the positions of a call's examples."""
        size, first = self.batch_size, call * self.batch_size
        if call < self.epoch:
            return [(first + self.offset + row) % (self.epoch * size) for row in range(size)]
        first += self.offset if call >= self.offset_from and not self.epoch else 0
        return range(first, first + size)


class Reached(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one machine can vouch for after a batch. A place lacks its bookmark if that has not changed."""

    sources: dict[str, Standing] = {}
    called: tuple[Called, ...] = ()
    is_unproven: bool = False
    """Whether a loop has skipped to its place, and the replay that proves that has yet to catch up."""


class Cursor(msgspec.Struct, frozen=True, omit_defaults=True):
    """All that decides a run's batches, other than its job."""

    seed: int = 0
    """What the shuffles and the transform follow. It is the seed with which the run, or its first parent, began."""
    since: int = 0
    """The batch at which the data last changed. A source or a lane that has no place yet begins there."""
    sources: dict[str, Standing] = {}
    """A source that has left the feed stays here."""
    called: tuple[Called, ...] = ()
    replaced: tuple[Called, ...] = ()
    """What had been called before the data last changed."""
    offsets: tuple[Offset, ...] = ()
    replays: bool = False
    """Whether a skip to a place has been found wrong, so that loops are replayed from their start."""
    idle: tuple[tuple[int, int], ...] = ()
    """Ranges of batches that move no place, each as its first and its stop. A caller has given others instead."""

    @property
    def last_read(self) -> int:
        """The batch before which a feed was last read. The cursor can make any batch from there on."""
        return max([self.since, *(place.step for each in self.sources.values() for place in each.places.values())])

    def after(self, reports: Iterable[Reached]) -> "Cursor":
        """Returns the cursor after a batch."""
        reports = list(reports)
        news: dict[str, Standing] = {}
        for name, standing in (item for report in reports for item in report.sources.items()):
            if name not in news:
                known = self.sources.get(name, Standing(None, standing.form))
                news[name] = replace(standing, places=dict(known.places), answer=known.answer)
            places = news[name].places
            places |= {lane: _with_bookmark(place, places.get(lane)) for lane, place in standing.places.items()}
        called = [each for report in reports for each in report.called]
        if not (news or called):
            return self
        return replace(self, sources=self.sources | news, called=furthest([*self.called, *called]))

    def idle_until(self, stop: int) -> "Cursor":
        """Returns a cursor that has had all its reports, after given batches. Its places hold at this batch."""
        return replace(self, idle=((0, stop),))

    def within(self, room: int) -> "Cursor":
        """Returns the cursor with no more than so many bytes of bookmarks. The smallest ones stay."""
        places = (place for standing in self.sources.values() for place in standing.places.values())
        sizes = sorted(len(place.bookmark.state) for place in places if place.bookmark)
        for size in sizes:
            room -= size + _BOOKMARK_BYTES
            if room < 0:
                return replace(self, sources={name: _without_states(x, size) for name, x in self.sources.items()})
        return self


class Cursors(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a commit holds: the cursor after its step, and the two from which a resume makes earlier batches again."""

    step: int = 0
    now: Cursor = Cursor()
    first: Cursor = Cursor()
    """The cursor before the first batch of the commit's chain of hashes."""
    undone: dict[str, Standing] = {}
    """Where the sources of the last batch stood before it."""
    is_unproven: bool = False
    """The `Reached.is_unproven` of any machine, for the last batch."""

    @staticmethod
    def beginning(step: int, cursor: Cursor) -> "Cursors":
        """Returns those of a chain that has no batch yet."""
        return Cursors(step, cursor, replace(cursor, called=(), replaced=()))

    @property
    def start(self) -> Cursor:
        """The `first` cursor, with the salts that its sources have been given since."""
        later = {name: replace(standing, places={}) for name, standing in self.now.sources.items()}
        return replace(self.first, sources=later | self.first.sources, replays=self.now.replays)

    @property
    def before_last(self) -> Cursor:
        """The cursor before the last batch."""
        return replace(self.now, sources=self.now.sources | self.undone, replaced=())

    def after(self, step: int, reports: Iterable[Reached]) -> "Cursors":
        """Returns the cursors after a step."""
        reports = list(reports)
        before, now = self.now.sources, self.now.after(reports)
        moved = (name for name, standing in now.sources.items() if standing is not before.get(name))
        undone = {name: before.get(name) or replace(now.sources[name], places={}) for name in moved}
        return Cursors(step, now, self.first, undone, any(each.is_unproven for each in reports))

    def after_given(self, step: int) -> "Cursors":
        """Returns the cursors after a step whose batch a caller has given."""
        idle, first = self.first.idle, self.now.last_read
        if idle and first <= idle[-1][1]:
            idle, first = idle[:-1], min(idle[-1][0], first)
        start = replace(self.first, idle=(*idle, (first, step)))
        return Cursors(step, self.now.idle_until(step), start, is_unproven=self.is_unproven)

    def packed(self) -> bytes:
        """Returns what a commit holds. The streams' own states get the room that is left, most of it for `now`."""
        places = sum(len(standing.places) + PLACES_A_SOURCE for standing in self.now.sources.values())
        eighth = max(MOST_PACKED_BYTES - PLACE_BYTES * (places + len(self.now.called)), 0) // 8
        undone = Cursor(sources=self.undone).within(eighth).sources
        kept = Cursors(self.step, self.now.within(6 * eighth), self.first.within(eighth), undone, self.is_unproven)
        return zlib.compress(msgspec.msgpack.encode(kept), 1)

    @staticmethod
    def unpacked(packed: bytes) -> "Cursors":
        """Returns the cursors that a commit holds."""
        return msgspec.msgpack.decode(zlib.decompress(packed), type=Cursors)


def find_misread(reports: Mapping[str, Reached]) -> tuple[str, str, str] | None:
    """Returns the name of a source that two machines have read differently, and those two, if there is one."""
    seen: dict[tuple[str, int | None], tuple[object, str]] = {}
    for machine, report in reports.items():
        for name, standing in report.sources.items():
            facts: dict[int | None, object] = {
                None: (standing.fingerprint, standing.form, standing.seed, standing.salt)
            }
            facts |= {lane: replace(place, bookmark=None) for lane, place in standing.places.items()}
            for lane, fact in facts.items():
                first, its_machine = seen.setdefault((name, lane), (fact, machine))
                if first != fact:
                    return name, its_machine, machine
    return None


def furthest(calls: Iterable[Called]) -> tuple[Called, ...]:
    """Returns the furthest call of each source. Those that came last stay last."""
    found: dict[tuple[int, int], Called] = {}
    for call in calls:
        known = found.pop((call.order, call.batch_size), call)
        found[call.order, call.batch_size] = call if call.reached >= known.reached else known
    return tuple(found.values())[-MOST_CALLED:]


def _with_bookmark(place: Place, before: Place | None) -> Place:
    if place.bookmark or not before or before.passes != place.passes:
        return place
    return replace(place, bookmark=before.bookmark)


def _without_states(standing: Standing, size: int) -> Standing:
    def without(place: Place) -> Place:
        return replace(place, bookmark=None) if place.bookmark and len(place.bookmark.state) >= size else place

    return replace(standing, places={lane: without(place) for lane, place in standing.places.items()})
