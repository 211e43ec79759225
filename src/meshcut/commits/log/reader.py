"""Reads the commit log: its head, the commits that are kept, and the records that they point to."""

import contextlib
import copy
import functools
import heapq
from collections.abc import Callable, Iterator
from typing import Concatenate, ParamSpec, Self, TypeVar

from msgspec.structs import replace

from meshcut.commits.failures import Compacted, Damaged
from meshcut.commits.log import entries, heads
from meshcut.commits.log.entries import Entry, EntryStore, Head, NewGeneration, Rollback, RunPart
from meshcut.commits.log.entry_cache import EntryCache
from meshcut.commits.records import (
    Bar,
    Checkpoint,
    Commit,
    Identity,
    LogExtent,
    Machine,
    Placement,
    Recheck,
    Retained,
    Roster,
    Run,
    Save,
)
from meshcut.errors import BadInput

L = TypeVar("L", bound="LogReader")
P = ParamSpec("P")
T = TypeVar("T")


def keeping_up(method: Callable[Concatenate[L, P], T]) -> Callable[Concatenate[L, P], T]:
    """Makes a method start again from the newest entry if the leader has compacted what it was about to read.

    It raises Compacted if another generation has begun meanwhile, since the caller may have relied on the old one.
    """

    @functools.wraps(method)
    def run(log: L, /, *arguments: P.args, **keywords: P.kwargs) -> T:
        while True:
            try:
                return method(log, *arguments, **keywords)
            except Compacted:
                if not log._catch_up():
                    raise

    return run


class LogReader(EntryCache):
    """Shows a commit log as of the last `refresh`. Only one thread may use it at a time.

    With `skip_damaged` it looks past damaged entries, which is for a user who has named a step to go back to. Given a
    `run_id`, it counts the entries of any other run as damaged.
    """

    def __init__(
        self, entry_store: EntryStore, *, skip_damaged: bool = False, etcd_name: str | None = None, run_id: str = ""
    ) -> None:
        super().__init__(entry_store, run_id)
        self._etcd_name = etcd_name
        self._skip_damaged = skip_damaged
        self._head_entry = (0, "")
        """The index and the writer of the last intact entry."""
        self._edits: tuple[Callable[[Head], Head], ...] = ()
        """For a view, how its head follows from the log's."""
        self._has_lost_commits = False
        self.refresh()

    def refresh(self, seen: LogExtent | None = None) -> None:
        """Catches up with the entries that others have appended.

        A log cannot tell that its newest entries have been lost. A caller that knows how far it had come passes that as
        `seen`, and gets Damaged if those entries are gone.
        """
        while True:
            with contextlib.suppress(Compacted):  # This process was paused after it had found the newest entry.
                return self._refresh(seen)

    def _refresh(self, seen: LogExtent | None) -> None:
        length = max(self._entry_store.last() + 1, seen.length if seen else 0)
        self._newest_at = length - 1
        if length > self._length:
            head = self._head_before(length, self._skip_damaged)
            if length - 1 not in self._entries:
                head = replace(head, skipped_at=head.skipped_at or length - 1)
            elif head.skipped_at is not None:
                head = self._with_restored_entry(head, head.skipped_at)
            self._head = replace(head, run_id=head.run_id or self.run_id)
            self._length = length
            if last := self._entries.get(max(self._entries, default=0)):
                self._head_entry = last.index, last.writer
        if seen and self._skip_damaged:
            self._has_lost_commits |= seen.exceeds(self.extent)
        elif seen:
            self.require(seen)

    def refreshed(self) -> Self:
        """Returns a view, for reading only, of the log as it is now."""
        (newer := copy.copy(self)).refresh()
        return newer

    def _catch_up(self) -> bool:
        """Refreshes the log, unless another generation has begun. Returns whether it has."""
        newer = self.refreshed()
        if newer.generation != self.generation or newer._length == self._length:
            return False
        newer._head = functools.reduce(lambda head, edit: edit(head), self._edits, newer._head)
        vars(self).update(vars(newer))
        return True

    def require(self, seen: LogExtent) -> None:
        """Raises Damaged if the log has lost what a machine has seen, unless a proposed rollback gives that up."""
        if seen.length > self._length:
            raise self._damaged(seen.length - 1, "is missing")
        if seen.exceeds(self.as_proposed().extent):
            raise self._damaged(seen.committed - 1, "has replaced a commit that is missing")

    def await_store(self) -> None:
        """Returns once the store has answered a read, or raises LogUnavailable."""
        self._entry_store.read(self._length - 1)

    def _with_restored_entry(self, head: Head, index: int) -> Head:
        """Returns the head with the commits of an entry that was looked past, if the user has since restored it."""
        try:
            restored = self._entry(index).head
        except Damaged:
            return head
        return heads.with_machines_of(head, replace(restored, proposed=head.proposed))

    @property
    def head(self) -> Head:
        """The state of the log after its last entry."""
        return self._head

    @property
    def generation(self) -> int:
        """The number of the latest generation, or 0 in an empty log."""
        return self._head.generation

    @property
    def leader(self) -> str:
        """The name of the coordinator that began the latest generation."""
        return self._head.leader

    @property
    def identity(self) -> Identity | None:
        """What tells this log from all others and from its copies, or None if there is no identifier yet."""
        if not self.run_id or not self._length:
            return None
        index, writer = self._head_entry
        return Identity(self.run_id, index, writer, self._etcd_name, self._head.jumped)

    @property
    def started_at(self) -> float | None:
        """The Unix time at which the run was first started, if the log's first entry is intact and records it."""
        with contextlib.suppress(Damaged):
            if self._length and (time_ms := self._body(0, NewGeneration).time_ms):
                return time_ms / 1000
        return None

    @property
    @keeping_up
    def run(self) -> Run | None:
        """The record of the run, or None if there is none yet."""
        return None if self._head.run_at is None else self._run(self._head.run_at)

    @keeping_up
    def run_of_commit(self, save: Save) -> Run:
        """Returns the record under which a save was committed. Later commands may have replaced it."""
        head = self._head
        if found := next((entry for entry, commit in self._kept(skip_damaged=True) if commit.save == save), None):
            head = found.head
        else:  # It is retired. A commit follows its record, and no record is written between two of one generation.
            while head.run_at and self._entry(head.run_at).head.generation > save.generation:
                head = self._head_before(head.run_at, skip_damaged=True)
        if head.run_at is None:
            raise self._damaged(found.index if found else 0, "names no run")
        return self._run(head.run_at)

    @keeping_up
    def runs_between(self, start: int, step: int) -> list[Run]:
        """Returns the records under which the steps after `start` were taken, up to `step`, with the latest first."""
        found, until = [], step
        for since, at in self._records():
            if since < until:
                found.append(self._run(at))
                if (until := since) <= start:
                    break
        return found

    def _records(self) -> Iterator[tuple[int, int]]:
        """Yields each record's entry after the step from which the run went on with it, newest first."""
        head = self._head
        while (at := head.run_at) is not None:
            changed_at = max(at, head.went_back_at or 0)
            written = self._head_before(changed_at + 1, skip_damaged=True)
            resumed = (written.proposed or written).latest
            yield resumed.step if resumed else 0, at
            head = self._head_before(changed_at, skip_damaged=True)

    @keeping_up
    def last_runs_until(self, last_format: int) -> list[Run]:
        """Returns the records that the last command of a format, or of an earlier one, may have had."""
        index = self._length
        while (index := index - 1) >= 0:
            with contextlib.suppress(Damaged):
                entry = self._entry(index)
                head, at = entry.head, entry.head.run_at
                if entry.format <= last_format and (head.proposed or isinstance(entry.body, Commit | RunPart)):
                    return [self._run(each.run_at) for each in (head, head.proposed) if each and each.run_at]
                if at and self._entry(at).format > last_format:
                    index = at
        return []

    @property
    @keeping_up
    def placement(self) -> Placement | None:
        """The current assignment of shards to machines, or None on a shared file system."""
        at = self._head.placement_at
        return None if at is None else self._body(at, Placement)

    @property
    @keeping_up
    def last_placement(self) -> Placement | None:
        """The placement under which the run last worked, if the log can tell."""
        return self._placement(self._head)

    @property
    @keeping_up
    def roster(self) -> Roster:
        """The machines that may have confirmed a commit. Those of a later placement are among them."""
        at, placed_at = self._head.roster_at, self._head.placement_at
        roster = Roster() if at is None else self._body(at, Roster)
        is_placed_since = placed_at is not None and (at is None or at < placed_at)
        return roster.updated(placement.machines) if is_placed_since and (placement := self.placement) else roster

    @property
    @keeping_up
    def latest(self) -> Commit | None:
        """The latest commit, or None if there is none yet."""
        return next((commit for _, commit in self._kept(self._skip_damaged)), None)

    @property
    def latest_at(self) -> int | None:
        """The index of the latest commit's entry."""
        return self._head.latest_at

    @property
    @keeping_up
    def commits(self) -> list[Commit]:
        """The commits that have not been retired, oldest first."""
        return [commit for _, commit in self._kept(self._skip_damaged)][::-1]

    @property
    def extent(self) -> LogExtent:
        """How far the log has come."""
        head = self._head
        decided = (at + 1 for at in (head.latest_at, head.went_back_at, head.restored_at) if at is not None)
        return LogExtent(self._length, max(decided, default=0))

    @property
    def retained(self) -> Retained:
        """The summary that garbage collectors work from."""
        return replace(heads.retained(self._head), extent=self.extent, identity=self.identity)

    @property
    def keeps_older(self) -> bool:
        """Whether the run keeps some commits for their age (see retention.py)."""
        return bool(self._head.older)

    @property
    def bars(self) -> tuple[Bar, ...]:
        """The machines that are barred for computing wrongly."""
        return self._head.bars

    @property
    def recheck(self) -> Recheck | None:
        """The latest recheck, or None if the run has had none."""
        return self._head.recheck

    @property
    def has_proposal(self) -> bool:
        """Whether a rollback has been proposed, and is neither done nor withdrawn."""
        return self._head.proposed is not None

    def end_since(self, length: int) -> str | None:
        """Returns the outcome that a leader has recorded since the log had this length, unless the run has gone on."""
        at = self._head.ended_at
        return self._body(at, entries.End).outcome if at is not None and at >= length else None

    def stage_of(self, proposal_at: int) -> str:
        """Returns whether the rollback that an entry proposed is "done", "withdrawn" or still "proposed"."""
        for index in range(proposal_at + 1, self._length):  # No commit comes before the answer, so these are few.
            with contextlib.suppress(Damaged):
                return "done" if self._body(index, Rollback).stage == "done" else "withdrawn"
        return "proposed"

    def as_proposed(self) -> Self:
        """Returns a view, for reading only, of the log as it will be once any proposed rollback is done."""
        return self._view(heads.after_rollback)

    def as_rechecked(self) -> Self:
        """Returns a view, for reading only, without the commits that are held only until a recheck has passed."""
        return self._view(lambda head: replace(head, recheck=None))

    def _view(self, edit: Callable[[Head], Head]) -> Self:
        view = copy.copy(self)
        view._head, view._edits = edit(self._head), (*self._edits, edit)
        return view

    @keeping_up
    def intact_commits(self) -> list[tuple[Commit, Placement | None]]:
        """Returns the kept commits whose entries are intact, newest first, each with the placement of its time."""
        return [(commit, self._placement(entry.head)) for entry, commit in self._kept(skip_damaged=True)]

    @keeping_up
    def damaged_steps(self) -> list[int]:
        """Returns the steps that are to be kept, but cannot be read, as far as other entries name them."""
        whole, head = set(), self._head
        for entry, commit in self._kept(skip_damaged=True):
            with contextlib.suppress(Damaged):
                self._checkpoint(entry, commit)
                whole.add(commit.step)
        kept, oldest = {save.step for _, save in heads.set_aside(head)}, head.oldest
        try:
            kept |= {self._body(at, Commit).step for at in self._milestones()}
        except Damaged:
            kept |= {step for first, last, every in head.milestones for step in range(first.step, last.step + 1, every)}
        while head.latest_at is not None and head.latest and oldest and head.latest >= oldest:
            kept |= {head.latest.step, oldest.step}
            if head.latest == oldest:
                break
            head = self._head_before(head.latest_at, skip_damaged=True)
        return sorted(kept - whole)

    def commits_to_keep(self) -> list[tuple[Commit, Placement | None]]:
        """Returns the parts of the `intact_commits`, whether or not a proposed rollback is carried out.

        A base is given as the oldest commit has it, since later ones can only use fewer of its shards.
        """
        views = (self, self.as_proposed()) if self.has_proposal else (self,)
        kept = sorted((each for view in views for each in view.intact_commits()), key=lambda each: each[0].save)
        by_save = {part.save: (part, written) for commit, written in reversed(kept) for part in commit.parts}
        return [by_save[save] for save in sorted(by_save, reverse=True)]

    @keeping_up
    def checkpoint(self, step: int | None = None) -> Checkpoint | None:
        """Returns what is needed to read the commit of a step, or raises BadInput if that step is not kept.

        Without a step it returns the latest commit, or None if there is none yet.
        """
        found = next(self._kept(self._skip_damaged), None) if step is None else self._find(step)
        return found and self._checkpoint(*found)

    def retired_checkpoint(self, save: Save) -> Checkpoint | None:
        """Returns what is needed to read a retired commit, for a caller who has its shards, unless it is compacted."""
        if self._head.oldest is None or save >= self._head.oldest:
            return None
        floor = self._floor()
        for entry, commit in self._recent(skip_damaged=True, oldest=save):
            if commit.save == save:
                return self._checkpoint(entry, commit)
            if entry.index <= floor or (self._head_before(entry.index, skip_damaged=True).latest_at or 0) < floor:
                break
        return None

    def _checkpoint(self, entry: Entry, commit: Commit) -> Checkpoint:
        if entry.head.run_at is None:
            raise self._damaged(entry.index, "names no run")
        run = self._run(entry.head.run_at)
        schema, own_mesh = run.saved_schema, run.schema.mesh if run.course.schema else None
        written, current = self._placement(entry.head), self._placement(self._head)
        former = (*(written.heirs if written else ()), *self._machines_since(entry.index))
        return Checkpoint(commit, schema, written, current, run=self.run_id, former=former, own_mesh=own_mesh)

    def _find(self, step: int) -> tuple[Entry, Commit]:
        steps = []
        for entry, commit in self._kept(self._skip_damaged):
            if commit.step == step:
                return entry, commit
            steps.append(str(commit.step))
        choice = f"Choose among the steps that are kept: {', '.join(steps[:20])}." if steps else "No step is kept."
        raise BadInput(f"Step {step} was never committed, or has been retired. {choice}")

    def _kept(self, skip_damaged: bool) -> Iterator[tuple[Entry, Commit]]:
        """Yields the commits that can be read, newest first: the recent ones, then the older ones."""
        if self._head.skipped_at is not None and not skip_damaged:
            raise self._damaged(self._head.skipped_at, "could not be read, and the run has not gone back past it")
        yield from self._recent(skip_damaged)
        set_aside, newer = (at for at, _ in reversed(heads.set_aside(self._head))), self._head.oldest
        for at in heapq.merge(set_aside, self._milestones(), reverse=True):
            with contextlib.suppress(*([Damaged] if skip_damaged else [])):
                if newer and (commit := self._body(at, Commit)).save < newer:
                    newer = commit.save
                    yield self._entry(at), commit

    def _milestones(self) -> Iterator[int]:
        """Yields the entries of the commits that are kept for good, newest first."""
        at = self._head.milestone_at
        while at is not None:
            yield at
            at = self._head_before(at, skip_damaged=True).milestone_at

    def _recent(self, skip_damaged: bool, oldest: Save | None = None) -> Iterator[tuple[Entry, Commit]]:
        """Yields the commits from the latest back to `oldest`, which by default is the oldest that is kept.

        A step that was committed twice, because the first outcome was unknown, appears once.
        """
        oldest, head, step = oldest or self._head.oldest, self._head, None
        while head.latest_at is not None and head.latest and oldest and head.latest >= oldest:
            try:
                commit = self._body(head.latest_at, Commit)
            except Damaged:
                if not skip_damaged:
                    raise
            else:
                if commit.step != step:
                    yield self._entry(head.latest_at), commit
                step = commit.step
            if head.latest == oldest:
                return
            head = self._head_before(head.latest_at, skip_damaged)

    def _placement(self, head: Head) -> Placement | None:
        """Returns a head's placement, or None if that is damaged. It is only a hint of where to look for shards."""
        with contextlib.suppress(Damaged):
            return None if head.placement_at is None else self._body(head.placement_at, Placement)
        return None

    def _machines_since(self, index: int) -> tuple[Machine, ...]:
        """Returns the machines of all placements after the entry at `index`, each at its latest address."""
        found: dict[str, Machine] = {}
        at = self._head.placement_at
        with contextlib.suppress(Damaged):
            while at is not None and at > index:
                placement = self._body(at, Placement)
                for machine in (*placement.heirs, *placement.machines):
                    found.setdefault(machine.name, machine)
                at = self._head_before(at, skip_damaged=True).placement_at
        return tuple(found.values())
