"""Decides where each source of a feed goes on at a resume or in a fork. Nothing is guessed.

A source that has its name and its records goes on from its place, and a new one begins at its start. One whose records
have changed is refused, until `--place` says where it goes on.
"""

import contextlib
import functools
import re
from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec.structs import replace

from meshcut.data.cursor import Cursor, Place, Standing
from meshcut.data.feed import UNNAMED, Feed
from meshcut.data.lanes import StreamChanged, TooFar, impatient
from meshcut.data.reader import Reader, advanced, carried_over, unproven, was_taken_apart
from meshcut.data.records import is_hashed_whole
from meshcut.data.sources import Source, Streamed
from meshcut.errors import BadInput, DataFault

IN_DOUBT = 0
"""The fingerprint of a source of which the commit does not show whether it has changed."""
MOST_NOTES = 8
_UNNAMED_NAMES = re.compile(rf"{UNNAMED}\d*")


class Resumption:
    """The places with which a feed goes on after a commit. `fingerprints` returns those of a name's sources."""

    def __init__(self, feed: Feed, step: int, fingerprints: Callable[[str], set[int]]) -> None:
        self._feed, self._step = feed, step
        self._fingerprints = functools.cache(fingerprints)
        self._names = list(dict.fromkeys(name for stage in feed.stages for name in stage.sources))
        self.next_sources: dict[str, Source] = {}
        """The source from which each name's next rows come."""
        for stage, following in zip(feed.stages, [*feed.stages[1:], None], strict=True):
            if following is None or following.first > step:
                self.next_sources |= {name: x for name, x in stage.sources.items() if name not in self.next_sources}

    def pending(self, cursor: Cursor, answers: Mapping[str, str]) -> dict[str, str]:
        """Returns the answers that have yet to be carried out. A job that is requeued gives the same ones again."""
        for name in answers.keys() - self._names:
            known = " and ".join(f'"{each}"' for each in self._names[:MOST_NOTES])
            raise BadInput(f'--place names "{name}", which is not a source of the job. It has {known}.')
        done = {name for name, each in cursor.sources.items() if each.answer and each.answer == answers.get(name)}
        done = {
            name for name in done if not self._has_changed(name, cursor) and not self._has_other_lanes(name, cursor)
        }
        return {name: answer for name, answer in answers.items() if name in self.next_sources and name not in done}

    def as_before(self, cursor: Cursor, answers: Mapping[str, str]) -> Cursor:
        """Returns the cursor for a job whose earlier batches are to be the run's. It raises if a source has changed."""
        cursor = self.renamed(cursor)
        cursor = replace(cursor, sources=self._with_departed_aside(cursor.sources))
        self.require_unchanged(cursor, self.next_sources, reads_lanes=False)
        sources = {name: x if name in answers else replace(x, answer="") for name, x in cursor.sources.items()}
        return self._checked(replace(cursor, sources=sources))

    def after_a_change(self, cursor: Cursor, answers: Mapping[str, str]) -> Cursor:
        """Returns the cursor for a job that may have other weights, sizes and sources, from the commit on."""
        sources = {name: from_step(standing, self._step) for name, standing in self.renamed(cursor).sources.items()}
        sources = self._with_departed_aside(self._with_heir(sources, answers))
        cursor = replace(cursor, since=self._step, sources=sources, called=(), replaced=(), offsets=(), idle=())
        pending = self.pending(cursor, answers)
        self.require_unchanged(cursor, [name for name in self.next_sources if name not in answers], reads_lanes=True)
        sources = {name: x if name in answers else replace(x, answer="") for name, x in sources.items()}
        for name, answer in pending.items():
            known = sources.get(name)
            if known and known.fingerprint and answer == "start" and name in self._feed.unnamed:
                sources[_set_aside(name, known)] = known
            sources[name] = self._answered(name, known, answer)
        return self._checked(replace(cursor, sources=sources))

    def describe(self, cursor: Cursor) -> list[str]:
        """Says where each source goes on."""
        notes = []
        for name in self.next_sources:
            subject = "The data" if self._names == [UNNAMED] else f'"{name}"'
            count = examples_before(self._carried_over(name, cursor.sources[name])) if name in cursor.sources else 0
            notes.append(f"{subject} {f'goes on with example {count:,}' if count else 'begins at its start'}.")
        if len(notes) > MOST_NOTES:
            notes[MOST_NOTES - 1 :] = [f"{len(notes) - MOST_NOTES + 1} more sources go on in the same way."]
        return notes

    def _carried_over(self, name: str, standing: Standing) -> Standing:
        is_old = was_taken_apart(standing.form, self.next_sources[name])
        return self._answered(name, standing, "keep") if is_old else standing

    def _has_changed(self, name: str, cursor: Cursor) -> bool:
        standing = cursor.sources.get(name)
        if standing is None or standing.fingerprint is None or name not in self._names:
            return False
        if standing.fingerprint != IN_DOUBT and was_taken_apart(standing.form, self._feed.sources_of(name)[0]):
            return False  # Its batches are compared instead.
        return standing.fingerprint == IN_DOUBT or standing.fingerprint not in self._fingerprints(name)

    def _has_other_lanes(self, name: str, cursor: Cursor, on_progress: Callable[[bool], None] | None = None) -> bool:
        """Returns whether a lane does not lead to its place. That takes little reading if the stream has a state."""
        source, standing = self.next_sources.get(name), cursor.sources.get(name)
        if not (standing and isinstance(source, Streamed)) or standing.form != source.form:
            return False
        reader = Reader(self._feed.stages, cursor, on_progress)
        first = next(steps.start for _, steps in reader.spans(name, self._step, 2**63))
        try:
            for lane in (lane for lane, place in standing.places.items() if place.digest):
                reader.open_lane(name, lane, first)
        except (StreamChanged, TooFar) as outcome:
            return isinstance(outcome, StreamChanged)
        return False

    def require_unchanged(self, cursor: Cursor, names: Iterable[str], reads_lanes: bool) -> None:
        """Refuses those of these sources whose records have changed."""
        changed = [
            x
            for x in names
            if self._has_changed(x, cursor) or (reads_lanes and self._has_other_lanes(x, cursor, impatient()))
        ]
        if changed:
            raise BadInput("\n".join(self._explain(name, cursor.sources[name]) for name in changed[:MOST_NOTES]))

    def _explain(self, name: str, standing: Standing) -> str:
        subject = "The data" if name == UNNAMED else f'The source "{name}"'
        what = (
            "may not be what the run has read" if standing.fingerprint == IN_DOUBT else "has other records than it had"
        )
        choices = f"{name}=start to begin at its start, or {name}=N to go on with example N."
        try:
            kept = self._answered(name, standing, "keep")
            choices = f"{name}=keep to go on with example {examples_before(kept):,}, {choices}"
        except DataFault as reason:
            choices += f" Its place cannot be kept: {reason}"
        return f"{subject} {what}. Put it back as it was, or say where it goes on: --place {choices}"

    def renamed(self, cursor: Cursor) -> Cursor:
        """Gives a source the place that its records had under another name, unless the job still uses that name."""
        sources, unnamed = cursor.sources, self._feed.unnamed
        settled = {name for name in self._names if name in sources and not self._has_changed(name, cursor)}
        free = [name for name in sources if name not in settled and (name not in self._names or name in unnamed)]
        moves: dict[str, str] = {}
        for name in self._names:
            if free and name not in settled and (name in unnamed or name not in sources):
                own = self._fingerprints(name)
                for old in (old for old in free if sources[old].fingerprint in own and old not in moves.values()):
                    moves[name] = old
        left = {name: standing for name, standing in sources.items() if name not in moves.values()}
        kept = {_set_aside(name, x) if name in moves else name: x for name, x in left.items()}
        for name, old in moves.items():
            if self._is_hashed_whole(name):
                kept[name] = sources[old]
            else:  # Other data may have the same hash.
                kept |= {name: replace(sources[old], fingerprint=IN_DOUBT), _set_aside(old, sources[old]): sources[old]}
        return replace(cursor, sources=kept)

    def _departed(self, sources: Mapping[str, Standing]) -> list[str]:
        """Returns the names of the run's unnamed sources that the job no longer has."""
        return [name for name in sources if name not in self._names and _UNNAMED_NAMES.fullmatch(name)]

    def _with_heir(self, sources: dict[str, Standing], answers: Mapping[str, str]) -> dict[str, Standing]:
        """Unnamed data may be among the new names in another form, so an answer has to say whether it is."""
        departed, new = self._departed(sources), [name for name in self.next_sources if name not in sources]
        heirs = [name for name in new if answers.get(name) == "keep"]
        if len(heirs) == len(departed) == 1:
            return sources | {heirs[0]: replace(sources[departed[0]], answer="")}
        if departed and new and not answers.keys() & new and not self._feed.unnamed:
            raise BadInput(
                f'The run\'s data had no name, and none of the new sources is shown to be it. If "{new[0]}" is, give '
                f"--place {new[0]}=keep to go on with example {examples_before(sources[departed[-1]]):,}, and likewise "
                f"for another. If all are new, give --place {new[0]}=start."
            )
        if heirs and self._step:
            known = ", ".join(f'"{x}" at {examples_before(sources[x]):,}' for x in list(sources)[:MOST_NOTES])
            raise BadInput(
                f'"{heirs[0]}" has no place to keep. The commit has {known or "none"}. Give it the name that it had, '
                f"or --place {heirs[0]}=N."
            )
        return sources

    def _with_departed_aside(self, sources: dict[str, Standing]) -> dict[str, Standing]:
        departed = self._departed(sources)
        return {_set_aside(name, each) if name in departed else name: each for name, each in sources.items()}

    def _is_hashed_whole(self, name: str) -> bool:
        source = self._feed.sources_of(name)[0]
        return is_hashed_whole(source.first() if isinstance(source, Streamed) else getattr(source, "like", None))

    def _answered(self, name: str, known: Standing | None, answer: str) -> Standing:
        source = self.next_sources[name]
        form, step = source.form, self._step
        if answer != "keep":
            places = dict(_places_at(0 if answer == "start" else int(answer), source, step))
        elif known and known.fingerprint == IN_DOUBT and not known.places:
            raise DataFault(f'The commit does not show how far "{name}" has come. Give --place {name}=N.')
        else:
            places = {lane: _kept(name, x, known, source) for lane, x in known.places.items()} if known else {}
        return Standing(None, form, places, answer, known.seed if known else None, known.salt if known else 0)

    def _checked(self, cursor: Cursor) -> Cursor:
        """Returns the cursor, once it is clear that each source can go on through all the stages that are left."""
        reader = Reader(self._feed.stages, cursor, impatient())
        for name in self.next_sources:
            for stage, steps in reader.spans(name, self._step, 2**63):
                if not isinstance(stage.sources[name], Streamed):
                    reader.place_at(name, steps.start)
                elif standing := cursor.sources.get(name):
                    for lane, place in standing.places.items():
                        carried_over(name, place, standing.form, stage.sources[name])
                        if place.digest is None and place.read and stage.sources[name].is_shuffled:
                            with contextlib.suppress(TooFar):  # It raises if the place's window has another length.
                                reader.open_lane(name, lane, steps.start)
        return cursor


def fingerprints_of(feed: Feed, name: str) -> set[int]:
    """Returns the fingerprints of the sources that have a name in a feed."""
    return {source.hash_records() for source in feed.sources_of(name)}


def examples_before(standing: Standing) -> int:
    """Returns how many records a source has given. Of one that cannot be counted, only those of the present pass."""
    places, size = standing.places.values(), standing.form.size
    lanes = max(standing.form.lanes, 1)
    return sum(place.passes * size // lanes + place.taken for place in places)


def _set_aside(name: str, standing: Standing) -> str:
    """Returns a name under which the place of unnamed data is kept, since the run may come back to that data."""
    return f"{name}~{standing.fingerprint or 0:x}"


def from_step(standing: Standing, step: int) -> Standing:
    """Returns a standing whose places all hold at a step. What one that lags would skip was never trained on."""
    return replace(standing, places={lane: replace(place, step=step) for lane, place in standing.places.items()})


def _kept(name: str, place: Place, known: Standing, source: Source) -> Place:
    place = carried_over(name, place, known.form, source)
    return unproven(place) if isinstance(source, Streamed) else place


def _places_at(example: int, source: Source, step: int) -> Iterator[tuple[int, Place]]:
    """Yields the places after some examples, which lanes share equally."""
    size = source.form.size
    if not isinstance(source, Streamed):
        yield 0, advanced(Place(step), example, size, step)
        return
    passes, taken = divmod(example, size) if size else (0, example)
    for lane in range(source.lanes if example else 0):
        yield lane, Place(step, passes, len(range(lane, taken, source.lanes)), digest=None)
