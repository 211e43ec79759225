"""Works out the cursor with which a command goes on from a commit, or says why the job's data cannot go on from there.

The rules are in meshcut.data: resuming.py for a feed, and calls.py for a plain function.
"""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from meshcut.data import Examples, Schedule, calls, converting
from meshcut.data.corpus import is_from_grain
from meshcut.data.cursor import Called, Cursor, furthest
from meshcut.data.feed import Feed
from meshcut.data.old_places import OldPlaces
from meshcut.data.reader import was_taken_apart
from meshcut.data.reading import Reading, feed_of, unwrapped
from meshcut.data.resuming import IN_DOUBT, Resumption
from meshcut.data.sources import Indexed, Source, recording_sources
from meshcut.errors import BadInput
from meshcut.job import hashing
from meshcut.job.definition import Job

T = TypeVar("T")

COMING_BATCHES = 2
"""So many of a function's next batches are made, so that a changed source is refused before the run starts."""


@dataclass(frozen=True)
class Old:
    """What is known of a commit of an earlier format."""

    places: OldPlaces
    may_have_sources: bool
    """Whether its job may have had sources, although it holds no places."""
    has_same_corpus: Callable[[], bool]


class GoingOn:
    """The cursors with which a job can go on to the batches `steps`. `sources` are those that it is known to have."""

    def __init__(
        self,
        job: Job,
        sources: Sequence[Source],
        steps: range,
        answers: Mapping[str, str],
        fingerprints: Callable[[str], set[int]],
    ) -> None:
        self._job, self._sources, self._answers = job, sources, answers
        self._steps, self._step = steps, steps.start
        self._feed, self._fingerprints = feed_of(job.batch), fingerprints
        if answers and not self._feed:
            raise BadInput(
                "--place is for the sources of a meshcut.data.Feed, and this job's `batch` is a plain function. Say "
                "where its calls go on in the job, with source.starting(call=K, example=N)."
            )

    def is_told_to_move(self, cursor: Cursor) -> bool:
        """Returns whether a `--place` has yet to be carried out."""
        return bool(self._answers) and bool(self._reading(lambda: self._resumption.pending(cursor, self._answers)))

    def require_same_sources(self, cursor: Cursor) -> None:
        """Refuses a feed with a source whose records have changed."""
        if self._feed:
            self._reading(lambda: self._resumption.require_unchanged(cursor, self._resumption.next_sources, False))

    def require_own_loops(self, cursor: Cursor, change: str) -> None:
        """Refuses a run whose batches differ, if release 0.3.0 has made them of a loader's parts."""
        if names := self._taken_apart(cursor):
            raise BadInput(
                f"The data is not what the run was trained on: {change.rstrip('.')}.\nAn earlier release took a "
                "DataLoader or a Grain pipeline apart, and its own loop may give other batches. To go on from the "
                f"run's place, add {' '.join(f'--place {name}=keep' for name in names)}."
            )

    def _taken_apart(self, cursor: Cursor) -> list[str]:
        def find() -> list[str]:
            known = {name: x for name, x in self._resumption.next_sources.items() if name in cursor.sources}
            return [name for name, source in known.items() if was_taken_apart(cursor.sources[name].form, source)]

        return self._reading(find) if self._feed and cursor.sources else []

    def as_before(self, cursor: Cursor) -> Cursor:
        """Returns the cursor for a job whose earlier batches are to be the run's."""
        if self._feed:
            return self._reading(lambda: self._resumption.as_before(cursor, self._answers))
        return self._with_later_stages(replace(cursor, called=furthest([*cursor.called, *self._held])))

    def renamed(self, cursor: Cursor) -> Cursor:
        """Returns an earlier cursor of the commit's, with the names that `as_before` gives to its sources."""
        return self._reading(lambda: self._resumption.renamed(cursor)) if self._feed and cursor.sources else cursor

    def after_a_change(self, cursor: Cursor, old: Old | None, is_as_before: Callable[[], bool]) -> Cursor:
        """Returns the cursor for a job that may have other batches than the run has had."""
        if feed := self._feed:
            if (old or cursor.called) and self._step:
                cursor = self._with_doubts(feed, cursor, old, is_as_before)
            if (names := self._taken_apart(cursor)) and not self._answers.keys() >= set(names) and not is_as_before():
                doubts = {name: replace(cursor.sources[name], fingerprint=IN_DOUBT) for name in names}
                cursor = replace(cursor, sources=cursor.sources | doubts)
            return self._reading(lambda: self._resumption.after_a_change(cursor, self._answers))
        may_have_others = not cursor.called and bool(cursor.sources or (old and old.may_have_sources))
        if self._step and (self._held or cursor.called or may_have_others):
            coming = self._coming_calls(cursor)
            if (old or may_have_others) and is_as_before():  # The commit does not list the sources, and they are these.
                cursor = replace(cursor, called=furthest([*cursor.called, *self._held, *_as_held(coming)]))
            self._reading(lambda: calls.require_same_orders(cursor, self._sources))
            cursor = calls.after_a_change(cursor, self._step, self._held, coming, may_have_others)
        return self.as_before(cursor)

    def describe(self, cursor: Cursor) -> list[str]:
        """Says where each source of a feed goes on."""
        return self._resumption.describe(cursor) if self._feed else []

    @functools.cached_property
    def _resumption(self) -> Resumption:
        assert self._feed
        return Resumption(self._feed, self._step, self._fingerprints)

    def _reading(self, read: Callable[[], T]) -> T:
        return hashing.reading_data(self._job, read)

    def _with_doubts(self, feed: Feed, cursor: Cursor, old: Old | None, is_as_before: Callable[[], bool]) -> Cursor:
        """A commit that has no fingerprints shows a source to be the run's only by its batches, or by its corpus."""
        if old and is_as_before():
            return cursor
        called = (converting.Trace(each.order, each.reached, seed=each.seed) for each in cursor.called if each.reached)
        traces = list(converting.traces_in(old.places) if old else called)
        may_have_others = old is not None and old.may_have_sources and not traces
        doubts = self._reading(lambda: converting.in_doubt(feed, traces, self._step, may_have_others))
        if not old:
            return replace(cursor, sources=cursor.sources | doubts)
        if old.has_same_corpus():
            found = self._reading(lambda: converting.traced(feed, traces, self._step))
            doubts |= {name: standing for name, (standing, source) in found.items() if _shows_in_corpus(source)}
        return Cursor(sources=doubts)

    @functools.cached_property
    def _held(self) -> list[Called]:
        """A source that only evaluation calls may change."""
        with recording_sources() as evaluated_on:
            if self._sources and self._job.eval_batch:
                hashing.load_first_rows(self._job.eval_batch, 0, "eval_batch")
        sources = [each for each in self._sources if not each.is_for_evaluation and each not in evaluated_on]
        return self._reading(lambda: calls.uncalled(dict.fromkeys(sources))) if sources else []

    def _coming_calls(self, cursor: Cursor) -> list[Called]:
        reading, found = Reading(self._job.batch, replace(cursor, replaced=())), []
        for number in self._steps[:COMING_BATCHES]:
            with reading.batch(number) as made:
                hashing.load_first_rows(self._job.batch, number)
            found += made.block.undeclared
        return found

    def _with_later_stages(self, cursor: Cursor) -> Cursor:
        """Refuses now what the first batch of a Schedule's later stage would."""
        if self._sources and isinstance(unwrapped(self._job.batch), Schedule):
            for number in (each for each in self._job.shape_changes if each >= self._step):
                with Reading(self._job.batch, cursor).batch(number):
                    hashing.load_first_rows(self._job.batch, number)
        return cursor


def _as_held(called: list[Called]) -> list[Called]:
    return [replace(each, reached=0) for each in called]


def _shows_in_corpus(source: Source) -> bool:
    """Returns whether the hash of a source's corpus shows its order. That of a Grain mixture lacks the weights."""
    return isinstance(source, Indexed) and not (isinstance(source, Examples) and is_from_grain(source._dataset))
