"""Reads a loop (see items.py) from a place on, and sees to it that the records are those of the loop from its start.

A loop that has skipped to its place gets a *prover*: a second fork, which replays the loop in full beside it. Once that
has caught up, the two must have the same running hashes, and the prover takes over. A short replay is waited for, and
then nothing is skipped. A loop that cannot run in a fork is replayed when it is to settle, at the run's last step.

A stream may hide a passing error by ending early, or by leaving out a file. So a pass of a new length has ended only
once a second reading ends there too, and the first pass that differs in length from the one before it gets a prover.
If the run ends before its second pass does, the end of the first is read once more.
"""

import contextlib
import copy
import enum
import functools
import logging
import math
import os
import time
import weakref
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

import msgspec

from meshcut.data import states
from meshcut.data.cursor import DISPROVED, OTHER_RECORDS, Bookmark
from meshcut.data.forks import POLL_S, Died, NeedsThisProcess
from meshcut.data.items import END, Anchor, Given, Looper, Position, Start, given_by
from meshcut.data.placing import calling_block
from meshcut.data.runs import Run
from meshcut.errors import DataFault

logger = logging.getLogger(__name__)

PATIENCE_S = 2.0
"""A source waits this long in all for replays, before it skips."""
NICENESS = 5
CALLED = "the Stream"
"""The name of one that a function calls."""
_MOST_PROVERS = 3
_SMALL_BYTES = 512
"""Clearing zlib's usual tables would take longer than packing so little."""
_of_runs: "weakref.WeakSet[Looping]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_of_runs.clear)


class Home(enum.Enum):
    """Where a loop runs."""

    FORK = enum.auto()
    HERE = enum.auto()
    """In this process, since it cannot run in a fork. Nothing can replay it beside itself there, so it skips earlier
    passes only if they have left its variables as they were."""
    ANYWHERE = enum.auto()
    """In this process, since it remembers nothing and draws nothing."""


class Looped(Looper, Protocol):
    """What `Looping` needs of a source. sources.py describes it."""

    home: Home
    waited_s: float
    opened_by: object
    may_end_early: bool

    @property
    def has_one_iterator(self) -> bool: ...
    @property
    def users_data(self) -> Any: ...


class StreamChanged(DataFault):
    """A lane does not give the records that led to its place."""

    def __init__(self, name: str) -> None:
        rule = "Each pass must give the same ones whenever it is read."
        advice = f"Put the data back, or say where it goes on, with --place {name}=keep, {name}=start or {name}=N."
        subject, advice = ("A Stream", "") if name == CALLED else (f'"{name}"', f" {advice}")
        super().__init__(f"{subject} {OTHER_RECORDS} read from it. {rule}{advice}")


class Disproved(DataFault):
    """A replay has given other records than the run has trained on."""

    def __init__(self, name: str) -> None:
        super().__init__(
            f'when "{name}" {DISPROVED}. Its files have changed or were away, or it remembers something that a skip to '
            "its place loses, and the run will then skip no more. A file may have been away before any commit that is "
            "named here. The recheck of a resume from that commit will then name the earlier steps"
        )


class _Late(Exception):
    """A replay in this process has used up its time."""


@dataclass(frozen=True)
class Track:
    """Says which lane is read, and for whom."""

    name: str = CALLED
    start: Start = Start()
    """The very start of its loop."""
    on_progress: Callable[[bool], None] = lambda is_behind: None
    """It is called for each record that no batch takes yet, and told whether the run has already had that record."""
    since: int = 0
    """The `Cursor.since`."""
    may_skip: bool = True


class _Saved(msgspec.Struct, array_like=True, tag="loop"):
    """The state in a bookmark."""

    mark: bytes = b""
    earlier: int = 0
    length: int = 0
    anchor: Anchor = (0, 0, 0)
    since: int = -1
    has_forgotten: bool = False
    """The `Run.has_forgotten` at the end of the last pass."""


class Looping:
    """An open loop. It begins at a bookmark, or else at the start of a pass."""

    def __init__(
        self,
        source: Looped,
        track: Track,
        passes: int = 0,
        bookmark: Bookmark | None = None,
        may_skip: bool = True,
        confirms_ends: bool = True,
    ) -> None:
        self._source, self._track = source, track
        self._reading = block.reading if (block := calling_block()) else ""
        self._may_skip = may_skip = (may_skip and track.may_skip) or source.home is Home.ANYWHERE
        self._confirms_ends = confirms_ends and source.may_end_early
        saved = msgspec.msgpack.decode(zlib.decompress(bookmark.state), type=_Saved) if bookmark else _Saved()
        self._anchor = (passes, bookmark.read, bookmark.digest) if bookmark else (passes, 0, 0)
        self.at = Position(*self._anchor)
        if saved.since == track.since:
            self._anchor, self.at = saved.anchor, Position(*self._anchor, saved.earlier, saved.length)
        self._mark, self._token, self._has_forgotten = saved.mark, object(), saved.has_forgotten
        self._starts = [(self.at, saved.mark)]
        """Where it could skip to in this pass."""
        self._prover: Run | None = None
        self._provers, self._has_skipped, self._has_varied = 0, False, False
        self._run: Run | None = None
        self._owes_a_replay = False
        self._at_first_end: tuple[Looping, int] | None = None
        """A copy of itself at the end of a pass whose length no other has borne out, with the step that needed more."""
        if self._reading:
            _of_runs.add(self)
        self._reopen(self._starts if may_skip else [], then_replays=not may_skip)

    @property
    def is_disturbed(self) -> bool:
        """Whether the user's own objects have been used for another reading since."""
        return self._source.has_one_iterator and self._source.opened_by is not self._token

    @property
    def is_unproven(self) -> bool:
        """Whether it has skipped, and a replay has yet to catch up."""
        return self._prover is not None or self._owes_a_replay

    def state(self) -> bytes:
        """Returns that of a bookmark at its position, or nothing if it could not skip there."""
        if not (self._mark or (self.at.passes and not self.at.read)):
            return b""
        saved = _Saved(
            self._mark, self.at.earlier, self.at.length, self._anchor, self._track.since, self._has_forgotten
        )
        encoded = msgspec.msgpack.encode(saved)
        packer = zlib.compressobj(1, wbits=9, memLevel=1) if len(encoded) < _SMALL_BYTES else zlib.compressobj(1)
        return packer.compress(encoded) + packer.flush()

    def next(self) -> Given:
        """Returns the next record, or `END`, after which the next pass begins."""
        given = self._take()
        is_new_end = given.record is END and self._confirms_ends and 0 < self.at.read != self.at.length
        if is_new_end and (further := self._read_again_anywhere()):
            name, count, given = self._track.name, self.at.read, further
            logger.warning('"%s" has ended early, after %d records. A second reading goes on.', name, count)
        if given.record is END:
            self._note_end()
        before, self.at, self._mark = self.at, given.after, given.mark
        if given.record is END:
            assert self._run
            self._starts, self._has_forgotten = [(self.at, given.mark)], self._run.has_forgotten
            self._after_a_pass(before)
        elif given.mark:
            self._starts = [*self._starts[:1], *self._starts[1:][-1:], (self.at, given.mark)]
        if self._prover:
            self._hear_prover(0.0)
        return given

    def settle(self) -> None:
        """Waits until all that it has given is proved."""
        self._hear_prover(math.inf)
        if self._owes_a_replay:
            self._replay_here(math.inf)
        if self._at_first_end:
            (then, step), further = self._at_first_end, None
            with contextlib.suppress(Exception):  # Only a record counts, since a file may be away now.
                further = copy.copy(then)._read_again()
            if further:
                raise DataFault(
                    f'"{self._track.name}" ended after {then.at.read:,} records at step {step:,}, and now goes on. If '
                    "a file was away then, the run has begun its next pass too early. Go back to a commit from before "
                    "that step, with --from-step."
                )
            self._at_first_end = None

    def _note_end(self) -> None:
        self._at_first_end, block = None, calling_block()
        if self._confirms_ends and self._source.home is Home.FORK and not self.at.length and block:
            then = copy.copy(self)
            then._run = then._prover = None
            self._at_first_end = then, (block.number or 0) + 1

    def _take(self) -> Given:
        for is_last in (False, True):
            try:
                assert self._run
                return self._run.take(self._track.on_progress)
            except NeedsThisProcess:
                self._source.home = Home.HERE
            except Died:
                if is_last:
                    raise
            self._reopen(self._starts[-2::-1] or self._starts if self._may_skip else [], then_replays=True)
        assert self._run
        return self._run.take(self._track.on_progress)

    def _start(self, at: Position, mark: bytes) -> Run:
        """Starts the loop at a position that it skips to. It gives nothing before the present one."""
        source, is_forked = self._source, self._source.home is Home.FORK
        start = self._track.start._replace(passes=at.passes, mark=states.decode(mark) if mark else None)
        giving = functools.partial(given_by, source, start._replace(is_in_a_fork=is_forked), at, self._anchor)
        if source.home is Home.HERE:
            source.opened_by = self._token
        return Run(giving, self.at, is_forked, (source.users_data,) if source.home is Home.HERE else ())

    def _arrived(self, at: Position, mark: bytes, deadline: float = math.inf) -> Run | None:
        """Returns a run that has come to the present position from an earlier one, if it has had the same records."""

        def on_progress(is_behind: bool) -> None:
            if time.monotonic() >= deadline:
                raise _Late
            self._track.on_progress(is_behind)

        run = self._start(at, mark)
        is_same = at == self.at or run.take(on_progress).after.agrees_with(self.at)
        return run if is_same else None

    def _reopen(self, starts: list[tuple[Position, bytes]], then_replays: bool) -> None:
        """Takes the first of these starts that leads to the present position. The last resort is a replay."""
        self._run = None
        try:
            skips = [(at, mark) for at, mark in starts if at[:2] != (0, 0) and self._may_skip_to(at)]
            if skips and self._source.home is not Home.ANYWHERE and not self._prover:
                self._start_prover()
                self._hear_prover_for_a_while(is_trained_on=then_replays)
                if self._run:
                    return
            for at, mark in skips:
                self._has_skipped = True
                with contextlib.suppress(Exception) if then_replays else contextlib.nullcontext():
                    if run := self._arrived(at, mark):
                        self._run = run
                        return
            self._prover, self._owes_a_replay = None, False
            is_plain = self._source.home is Home.ANYWHERE and self.at.passes
            self._run = self._arrived(Position(self.at.passes, 0, 0, *self.at[3:]) if is_plain else Position(), b"")
        except NeedsThisProcess:
            self._source.home = Home.HERE
            self._prover = None
            return self._reopen(starts, then_replays)
        if not self._run:
            raise StreamChanged(self._track.name)

    def _may_skip_to(self, at: Position) -> bool:
        return self._source.home is not Home.HERE or not at.passes or self._has_forgotten

    def _read_again_anywhere(self) -> Given | None:
        with contextlib.suppress(NeedsThisProcess):
            return self._read_again()
        self._source.home = Home.HERE
        return self._read_again()

    def _read_again(self) -> Given | None:
        """Returns the next record, if another reading of the pass goes on where this one has ended.

        A skip can confirm the end. But only a replay can show that it is early, since a pass may depend on the last.
        """
        is_forked = self._source.home is Home.FORK
        skips = [each for each in self._starts[-2::-1] or self._starts if self._may_skip_to(each[0])]
        starts = list(dict.fromkeys([*skips, (Position(), b"")]))
        run = None
        for at, mark in starts:
            if self._has_varied and at.passes < self.at.passes and (is_forked or not skips):
                return None  # It remembers its passes and differs in length, so each would need a replay of all.
            is_last, run = (at, mark) == starts[-1], None
            with contextlib.nullcontext() if is_last else contextlib.suppress(Exception):
                run = self._arrived(at, mark)
                if run and (not is_forked or run.peek(self._track.on_progress).record is END):
                    break
        if not run:
            raise StreamChanged(self._track.name)
        given = run.take(self._track.on_progress)
        if given.record is not END and not is_forked:
            raise DataFault(
                f'A second reading of "{self._track.name}" goes on where the first has ended. If a file was away, '
                "resume the run. If the data counts its own epochs, have it take them from `set_epoch`."
            )
        if given.record is not END or not is_forked:
            self._run = run
        return None if given.record is END else given

    def _after_a_pass(self, end: Position) -> None:
        is_first_to_vary = end.length not in (0, end.read) and not self._has_varied
        self._has_varied |= is_first_to_vary
        if self._source.home is not Home.FORK or not self._confirms_ends:
            return
        if is_first_to_vary:
            if not self._prover:
                self._start_prover()
            self._hear_prover_for_a_while(is_trained_on=True)
        if self._prover and self._has_skipped and not self._begins_as_a_fresh_one():
            self.settle()
        self._has_skipped = False

    def _begins_as_a_fresh_one(self) -> bool:
        """A state that a dataset has loaded may outlast its pass, and make the next one begin in its middle."""
        with contextlib.suppress(Exception):
            assert self._run
            own, fresh = (x.peek(self._track.on_progress) for x in (self._run, self._start(self.at, b"")))
            return own.after == fresh.after
        return False

    def _start_prover(self) -> None:
        if self._source.home is Home.HERE:
            self._owes_a_replay = True
            return
        self._prover = self._start(Position(), b"")
        assert self._prover.fork
        self._prover.fork.set_niceness(NICENESS)

    def _hear_prover_for_a_while(self, is_trained_on: bool) -> None:
        began = time.monotonic()
        try:
            patience_s = max(PATIENCE_S - self._source.waited_s, 0.0)
            self._replay_here(patience_s) if self._owes_a_replay and patience_s else self._hear_prover(patience_s)
        except Disproved:
            if is_trained_on:
                raise
            raise StreamChanged(self._track.name) from None
        finally:
            self._source.waited_s += time.monotonic() - began

    def _replay_here(self, patience_s: float) -> None:
        """Lets a replay in this process take over, if it comes to the present position in time."""
        with contextlib.suppress(_Late):
            if not (run := self._arrived(Position(), b"", time.monotonic() + patience_s)):
                raise Disproved(self._track.name)
            self._run, self._owes_a_replay, self._has_skipped = run, False, False

    def _hear_prover(self, patience_s: float) -> None:
        """Lets the prover take over, if it comes to the present position in time."""
        deadline = time.monotonic() + patience_s
        while prover := self._prover:
            prover.aim.move_to(self.at)
            try:
                while not prover.is_ready(max(min(deadline - time.monotonic(), POLL_S), 0.0)):
                    prover.tell_progress(self._track.on_progress, is_behind=patience_s == math.inf)
                    if time.monotonic() >= deadline:
                        return
                after = prover.take(self._track.on_progress).after
            except NeedsThisProcess:
                return self._drop_prover_for_good()
            except Exception:
                if (provers := self._provers + 1) >= _MOST_PROVERS:
                    raise
                self._provers = provers
                self._start_prover()
                continue
            if after.is_before(self.at):
                deadline = max(deadline, time.monotonic() + POLL_S)  # It is only a few records behind.
                continue
            if not after.agrees_with(self.at):
                raise Disproved(self._track.name)
            assert prover.fork
            prover.fork.set_niceness(0)
            self._run, self._prover, self._has_skipped = prover, None, False

    def _drop_prover_for_good(self) -> None:
        self._source.home = Home.HERE
        self._prover = None
        self._reopen(self._starts[::-1], then_replays=True)


def loops_of(reading: str) -> list[Looping]:
    """Returns the open loops of the reading with this key."""
    return [each for each in list(_of_runs) if each._reading == reading]
