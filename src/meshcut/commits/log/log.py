"""The commit log, which is the only record of which steps are saved.

Its only write is "create entry N if absent". Commits and new generations compete for the same next entry, so a
coordinator that has been replaced cannot commit, however long it was paused and whatever it believes. This is called
fencing. For example:

    entry 7   A commits step 100, and is then paused
    entry 8   B begins generation 3
    entry 8   A wakes and tries to commit step 110; it finds B's entry there, and gets `Fenced`
    entry 9   B commits step 110

Going back to an earlier step takes two entries. The first only proposes it, and the second is written once that step
has been restored. Until then every commit is kept, and readers see the run as it was.

A writer does not trust what it has read earlier. It appends only to a log that still has its last entry, and before a
commit it writes again whatever a reader of that commit would need and could not read.
"""

import contextlib
import itertools
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence

from msgspec.structs import replace

from meshcut.commits.course import Course
from meshcut.commits.failures import Compacted, Damaged, Fenced, LogUnavailable
from meshcut.commits.log import compaction, entries, heads, retention
from meshcut.commits.log.entries import Body, Entry, EntryStore, Head, NewGeneration, Rollback, RunPart
from meshcut.commits.log.files import FileLog
from meshcut.commits.log.reader import LogReader, keeping_up
from meshcut.commits.records import (
    Bar,
    Commit,
    Machine,
    Nan,
    NanCounts,
    Placement,
    Recheck,
    Roster,
    Run,
    Save,
)
from meshcut.job.hashes import DataRecord

RUN_PART_BYTES = 1 << 19
RECENT_WRITES = 16


class CommitLog(LogReader):
    """Appends to a commit log. Its properties show the log as of the last `refresh` or write."""

    def __init__(
        self, entry_store: EntryStore, *, skip_damaged: bool = False, etcd_name: str | None = None, run_id: str = ""
    ) -> None:
        self.proposal_at: int | None = None
        """The index of the entry in which this object proposed a rollback, if it has."""
        self.recent_writes: dict[int, bytes] = {}
        """The last few entries that this object has written, as they are stored. Each write makes a new dictionary."""
        self.own_roster: Roster | None = None
        """The roster that this object has last recorded, which it can write again if that entry is damaged."""
        self.is_in_doubt = False
        """Whether its last write has had no answer, and so may have landed or may yet."""
        self._writer = secrets.token_hex(8)
        self._attempts = itertools.count()
        self._own_generation: int | None = None
        self._recorded_placement: Placement | None = None
        """The placement of this writer's generation, which it can write again if that entry is damaged."""
        self._kept_every: int | None = None
        """The `keep_every` whose earlier multiples this generation has kept already."""
        self._bases_at: dict[int, Sequence[Save]] = {}
        """The bases of each commit that is set aside, so that a new commit need not read all their entries."""
        self._window: deque[tuple[int, Commit]] = deque()
        self._window_since: int | None = None
        """The last rollback before `_window` was filled with the recent commits."""
        self._sweeper = compaction.Sweeper(entry_store) if isinstance(entry_store, compaction.Compactable) else None
        super().__init__(entry_store, skip_damaged=skip_damaged, etcd_name=etcd_name, run_id=run_id)

    @property
    def own_placement(self) -> Placement | None:
        """The placement that this writer has recorded in the current generation. It reads nothing."""
        return self._recorded_placement if self._own_generation == self.generation else None

    @property
    def placement(self) -> Placement | None:
        return self.own_placement or super().placement

    def confirm_lead(self) -> None:
        """Raises Fenced if another writer has appended an entry since this object last did."""
        if self._stored(self._length) is not None:
            successor = self._entry(self._length)
            if successor.writer != self._writer:
                raise self._fenced(successor.head)

    @property
    def leads(self) -> bool:
        """Whether this object wrote the latest entry, even if it never heard that the write had landed."""
        return self._length > 0 and self._entry(self._length - 1).writer == self._writer

    @keeping_up
    def begin_generation(
        self,
        leader: str,
        reason: str = "",
        back_to_step: int | None = None,
        leads: bool = True,
        names_step: bool = False,
    ) -> int:
        """Begins a generation, which fences every earlier writer, and returns its number.

        It raises Fenced if another coordinator has begun one since this object last looked. With `back_to_step`, that
        step becomes the latest commit and the later ones are given up. Unless it `leads`, a recorded end stands.
        `names_step` says that the user has given --from-step.
        """

        def entry() -> tuple[Head, Body]:
            run_id = self.run_id or secrets.token_hex(8)
            generation = self.generation + 1
            if not self.generation and isinstance(self._entry_store, entries.NumbersGenerations):
                generation = self._entry_store.first_generation()
            head = replace(self._head, generation=generation, leader=leader, run_id=run_id)
            head = replace(head, ended_at=None) if leads else head
            head = heads.with_step_named(head, int(time.time() * 1000)) if names_step else head
            if back_to_step is not None:
                head = replace(self._rolled_back(head, back_to_step), went_back_at=self._length)
            return head, NewGeneration(leader, reason, back_to_step, int(time.time() * 1000))

        self._append(entry, overtake=True)
        self._own_generation, self._recorded_placement, self._kept_every = self.generation, None, None
        return self.generation

    def record_run(self, run: Run, back_to_step: int | None = None) -> None:
        """Appends the run's record, unless the log has the same one, and withdraws any proposed rollback.

        With `back_to_step` it proposes a rollback, and the record takes effect only if `roll_back` carries that out.
        """
        self.withdraw_proposal()
        earlier = self._head if back_to_step is None else self._rolled_back(self._head, back_to_step)
        goes_back = earlier != self._head or (back_to_step is not None and self._has_lost_commits)
        run_at = self._head.run_at if run == self.run else self._append_run(run, None if goes_back else "run_at")
        if goes_back:
            proposed = replace(earlier, run_at=run_at, went_back_at=self._length)
            self._append(lambda: (replace(self._head, proposed=proposed), Rollback("proposed", back_to_step)))
            self.proposal_at = self._length - 1

    def record_course(self, course: Course) -> None:
        """Appends the run's record with this course, unless it has it. It shares the fate of a proposed rollback."""
        if (run := self.as_proposed().run) is None or run.course == course:
            return
        run_at = self._append_run(replace(run, course=course), None if self.has_proposal else "run_at")
        if proposed := self._head.proposed:
            self._append(
                lambda: (replace(self._head, proposed=replace(proposed, run_at=run_at)), entries.LeaderHeartbeat())
            )

    def roll_back(self) -> None:
        """Carries out the proposed rollback, if there is one. The later commits become garbage."""
        if self.has_proposal:
            self._append(lambda: (heads.after_rollback(self._head), Rollback("done")))

    def withdraw_proposal(self) -> None:
        """Withdraws the proposed rollback, if there is one."""
        if self.has_proposal:
            self._append(lambda: (replace(self._head, proposed=None), Rollback("withdrawn")))

    def _append_run(self, run: Run, pointer: str | None) -> int:
        """Appends a run's record in parts, and returns the index of the last, to which `pointer` is set."""
        data = entries.encode_run(run)
        previous_at = None
        for start in range(0, len(data), RUN_PART_BYTES):
            part = RunPart(data[start : start + RUN_PART_BYTES], previous_at)
            previous_at = self._record(part, pointer if start + RUN_PART_BYTES >= len(data) else None)
        return self._length - 1

    def record_placement(self, placement: Placement) -> None:
        """Appends the placement, unless it is the current one."""
        self._recorded_placement = None
        if placement != self._placement(self._head):
            self._record(placement, "placement_at")
        self._recorded_placement = placement

    def record_roster(self, present: Iterable[Machine], gone: Iterable[str] = ()) -> Roster:
        """Adds these machines to the roster, takes off those that have left for good, and returns it."""
        try:
            known = recorded = self.roster
        except Damaged:
            placed = self.last_placement or Placement(())
            known, recorded = self.own_roster or Roster().updated(placed.machines), Roster()
        self.own_roster = known.updated(present, gone)
        if self.own_roster != recorded or self._head.roster_at is None:
            self._record(self.own_roster, "roster_at")
        return self.own_roster

    def record_heirs(self, heirs: Sequence[Machine]) -> None:
        """Adds to the last placement the machines that may be handed copies, unless it names them all."""
        if (placement := self.last_placement) is None:
            return
        known = {(machine.name, machine.address) for machine in (*placement.machines, *placement.heirs)}
        if new := [Machine(one.name, one.address, ()) for one in heirs if (one.name, one.address) not in known]:
            by_name = {machine.name: machine for machine in (*placement.heirs, *new)}
            self.record_placement(replace(placement, heirs=tuple(by_name.values())))

    def record_heartbeat(self) -> None:
        """Appends an entry that changes nothing, for a rival that can see this leader only through the log."""
        self._record(entries.LeaderHeartbeat(), None)

    def record_end(self, outcome: str) -> None:
        """Appends how the run has ended."""
        self._record(entries.End(outcome), "ended_at")

    def record_nan(self, nan: Nan) -> None:
        """Notes a NaN, and protects the latest commit for good. Call it before committing the NaN's step or later."""

        def entry() -> tuple[Head, Body]:
            head = self._head
            latest = {(head.latest_at, head.latest)} if head.latest_at is not None and head.latest else set()
            return replace(head, protected=tuple(sorted({*head.protected, *latest}))), nan

        self._append(entry)

    def record_bars(self, bars: tuple[Bar, ...]) -> None:
        """Replaces the list of machines that are barred for computing wrongly."""
        self._append(lambda: (replace(self._head, bars=bars), entries.BarsChanged()))

    def record_recheck(self, recheck: Recheck, holds_latest: bool = False) -> None:
        """Replaces the recheck. With `holds_latest` it holds the latest commit too."""

        def entry() -> tuple[Head, Body]:
            head, held = self._head, recheck.held
            if holds_latest and head.latest_at is not None and head.latest:
                held = tuple(sorted({*held, (head.latest_at, head.latest)}))
            return replace(head, recheck=replace(recheck, held=held)), entries.RecheckProgress()

        self._append(entry)

    def commit(
        self,
        step: int,
        checksums: Sequence[int],
        keep: int | None = 2,
        digest: str = "",
        nans: NanCounts = (),
        data: DataRecord | None = None,
        older: int = 0,
        keep_every: int | None = None,
        room: int | None = None,
        bases: tuple[Commit, ...] = (),
    ) -> Commit:
        """Commits a step. The caller must first make sure that every shard is durable.

        The same entry retires all but the last `keep` commits and `older` more, or none if `keep` is None. A step that
        is a multiple of `keep_every` is kept for good. `room` is how many more saves the fullest disk can take.
        """
        run = self.run
        if self.has_proposal:
            raise ValueError("A proposed rollback must be done or withdrawn before the next commit.")
        if run is None or len(checksums) != run.saved_schema.mesh.size:
            raise ValueError("A commit needs a recorded run, and a checksum from each of its ranks.")
        commit = replace(Commit.of(Save(self.generation, step), checksums, digest, nans, data), bases=bases)
        self._check_bases(commit)
        rewritten = self._rewrite_damaged_records(run)

        def entry() -> tuple[Head, Body]:
            if self._head.latest and step < self._head.latest.step:
                raise ValueError(f"Step {step} cannot be committed after step {self._head.latest.step}.")
            oldest_commit = self._oldest_after(commit, keep)
            oldest = oldest_commit.save if oldest_commit else self._head.oldest or commit.save
            head = replace(self._head, latest_at=self._length, latest=commit.save, oldest=oldest)
            head = replace(head, gaps=heads.gaps_after(self._head, commit.save, oldest))
            if keep is not None and keep_every and keep_every != self._kept_every:
                head = replace(head, protected=tuple(sorted({*head.protected, *self._unkept_multiples(keep_every)})))
            if keep is not None:
                most = retention.affordable(older, len(head.older), room)
                head = replace(head, older=retention.thin(self._aging(keep + most, oldest), most, oldest, commit.save))
            if keep_every and step % keep_every == 0:
                series = retention.with_milestone(head.milestones, commit.save, keep_every)
                for_good = tuple(sorted({*head.milestone_bases, *commit.saves[1:]}))
                head = replace(head, milestone_at=self._length, milestones=series, milestone_bases=for_good)
            head = self._with_bases(head, oldest_commit) if oldest_commit else head
            return replace(head, rewritten=rewritten, latest_bases=commit.saves[1:]), commit

        self._append(entry)
        self._kept_every = None if keep is None else keep_every
        if older and isinstance(self._entry_store, FileLog):
            self._entry_store.reserve()  # Giving a commit up takes an entry.
        if keep is not None:
            self._compact()
        return commit

    def _compact(self) -> None:
        """Deletes some old entries, if that is due. After a failure they go another time."""
        if self._sweeper and (floor := self._sweeper.due_floor(self._length)):
            with contextlib.suppress(LogUnavailable, Damaged, Compacted):
                self._sweeper.sweep(self._entry(floor))

    def retire_older(self) -> Save | None:
        """Gives up one of the commits that are kept for their age, and returns it. A rollback may need any of them."""
        head = self._head
        if not (head.older and head.oldest and head.latest) or self.has_proposal:
            return None
        older = retention.thin(head.older, len(head.older) - 1, head.oldest, head.latest)
        _, retired = min({*head.older} - {*older})

        def entry() -> tuple[Head, Body]:
            thinned, recent = (
                replace(self._head, older=older),
                [commit for _, commit in self._recent(skip_damaged=True)],
            )
            return self._with_bases(thinned, recent[-1]) if recent else thinned, entries.Retirement(retired.step)

        self._append(entry)
        return retired

    def retire_recent(self, keep: int, keep_every: int | None) -> Save | None:
        """Gives up the oldest of the recent commits if there are over `keep`, and returns it."""
        window = self._recent_commits()
        if len(window) <= keep or self.has_proposal:
            return None
        (_, retired), (_, oldest) = window[0], window[1]

        def entry() -> tuple[Head, Body]:
            protected = {*self._head.protected, *(self._unkept_multiples(keep_every) if keep_every else ())}
            head = replace(self._head, oldest=oldest.save, protected=tuple(sorted(protected)))
            return self._with_bases(head, oldest), entries.Retirement(retired.step)

        self._append(entry)
        return retired.save

    def _rewrite_damaged_records(self, run: Run) -> tuple[tuple[int, int], ...]:
        """Appends again the records that the store has lost, and returns `Head.rewritten`."""
        head, rewritten = self._head, dict(self._head.rewritten)
        if (placement := self.placement) and not self._is_stored(head.placement_at):
            self._record(placement, "placement_at")
        if self.own_roster and not self._is_stored(head.roster_at):
            self._record(self.own_roster, "roster_at")
        if head.run_at is not None and not self._is_stored(rewritten.get(head.run_at, head.run_at)):
            rewritten[head.run_at] = self._append_run(run, None)
        return tuple(rewritten.items())

    def _is_stored(self, index: int | None) -> bool:
        """Returns whether the store itself, and not just the cache, has an entry intact with all its earlier parts."""
        while index is not None:
            try:
                body = self._read(index).body
            except Damaged:
                return False
            index = body.previous_at if isinstance(body, RunPart) else None
        return True

    def _record(self, body: Body, pointer: str | None) -> int:
        """Appends an entry, sets the field `pointer` of the head to its index, and returns that index."""
        self._append(lambda: (replace(self._head, **({pointer: self._length} if pointer else {})), body))
        return self._length - 1

    def _append(self, make: Callable[[], tuple[Head, Body]], overtake: bool = False) -> None:
        """Appends the entry that `make` builds, or raises Fenced if another writer takes its place.

        The place may hold an earlier write of our own whose outcome was unknown, and then the entry is built again for
        the next place. With `overtake`, the same goes for entries that the current leader adds meanwhile.
        """
        if not overtake and self._own_generation != self.generation:
            raise self._fenced(self._head)
        self._check_last_entry()
        while True:
            ours = Entry(entries.FORMAT, self._length, self._writer, next(self._attempts), *make())
            data, self.is_in_doubt = entries.encode_readable(ours), True
            winner = ours if self._entry_store.create(ours.index, data) else self._winner(ours.index)
            self.answers += 1
            if winner.writer != self._writer and (not overtake or winner.head.generation != self.generation):
                raise self._fenced(winner.head)
            self._head, self._length, self._head_entry = winner.head, winner.index + 1, (winner.index, winner.writer)
            self._remember(winner)
            if winner == ours:
                self.is_in_doubt = False
                self.recent_writes = dict([*self.recent_writes.items(), (ours.index, data)][-RECENT_WRITES:])
                return

    def _check_last_entry(self) -> None:
        """Raises Damaged if the store has gone back. An entry after the gap would fence nobody."""
        index, writer = self._head_entry
        if not writer:
            return
        if (data := self._stored(index)) is None:
            raise self._damaged(index, "is missing")
        with contextlib.suppress(ValueError):  # The next entry supersedes one that only fails its checksum.
            if entries.decode(data, index).writer != writer:
                raise self._damaged(index, "was lost, and another has taken its place")

    def _winner(self, index: int) -> Entry:
        """Returns the entry that took a place which we had tried to create."""
        if self._stored(index) is None:
            raise LogUnavailable(f"{self._entry_store.place(index)} exists, but cannot be read yet.")
        return self._entry(index)

    def _fenced(self, head: Head) -> Fenced:
        return Fenced(f"The run is led by {head.leader or 'another coordinator'}, in generation {head.generation}.")

    def _check_bases(self, commit: Commit) -> None:
        """Raises ValueError if a commit uses a file that the latest does not, since that may have been collected."""
        if not commit.bases:
            return
        with contextlib.suppress(Damaged):
            latest = self.latest
            usable = {part.save: part.shards for part in latest.parts} if latest else {}
            if not all(base.shards.items() <= usable.get(base.save, {}).items() for base in commit.bases):
                raise ValueError(f"Step {commit.step} uses a file that the latest commit does not.")

    def _oldest_after(self, commit: Commit, keep: int | None) -> Commit | None:
        """Returns the oldest of the recent commits once this one is added, or None if all are kept."""
        if keep is None:
            return None
        window = self._recent_commits()
        repeats = bool(window) and window[-1][1].step == commit.step
        count = min(keep - 1, len(window) - repeats)
        return window[-count - repeats][1] if count > 0 else commit

    def _recent_commits(self) -> deque[tuple[int, Commit]]:
        """Returns the entry and the commit of each recent one, oldest first. Only what is new is read from the log."""
        window, head = self._window, self._head
        if self._window_since != head.went_back_at:
            self._window_since = head.went_back_at
            window.clear()
        known_at = window[-1][0] if window else -1
        new = list(itertools.takewhile(lambda each: each[0].index > known_at, self._recent(skip_damaged=True)))
        if new and window and window[-1][1].step == new[-1][1].step:
            window.pop()
        window.extend((entry.index, commit) for entry, commit in reversed(new))
        while window and head.oldest and window[0][1].save < head.oldest:
            window.popleft()
        return window

    def _with_bases(self, head: Head, oldest: Commit) -> Head:
        """Returns the head with its `bases` worked out again."""
        bases, known, self._bases_at = set(oldest.saves[1:]), self._bases_at, {}
        for at, _ in heads.set_aside(head):
            try:
                self._bases_at[at] = known[at] if at in known else self._body(at, Commit).saves[1:]
                bases.update(self._bases_at[at])
            except Damaged:
                bases.update(head.bases)  # The entry may yet be restored.
        return replace(head, bases=tuple(sorted(bases)))

    def _unkept_multiples(self, every: int) -> Iterator[retention.Located]:
        """Yields the commits that `every` would have kept for good, had it been given when they were made."""
        recent = ((entry.index, commit.save) for entry, commit in self._recent(skip_damaged=True))
        for at, save in itertools.chain(heads.set_aside(self._head), recent):
            if save.step % every == 0 and not any(series.includes(save) for series in self._head.milestones):
                yield at, save

    def _aging(self, most: int, oldest: Save) -> list[retention.Located]:
        """Returns the commits that may be kept for their age: those that are, and the recent ones before `oldest`.

        Of the recent ones, only the last `most` count.
        """
        window = self._recent_commits()
        leaving = [(at, each.save) for at, each in itertools.takewhile(lambda one: one[1].save < oldest, window)]
        return [*self._head.older, *leaving[max(len(window) - most, 0) :]]

    def _rolled_back(self, head: Head, step: int) -> Head:
        """Returns the head with `step` as its latest commit. Step 0 has none, so that the state is made afresh."""
        if head.recheck:  # What it has checked may be given up, so it only holds its commits for the next one.
            held = tuple(each for each in head.recheck.held if each[1].step <= step)
            failure = head.recheck.failure if held and held[0][1].step < step else ""
            head = replace(head, recheck=Recheck(0, held=held, failure=failure))
        if step == 0:
            head = replace(head, older=(), milestone_at=None, milestones=(), milestone_bases=(), bases=())
            return replace(
                head, latest_at=None, latest=None, latest_bases=(), oldest=None, protected=(), skipped_at=None
            )
        entry, commit = self._find(step)
        older = tuple((at, save) for at, save in head.older if save < commit.save)
        head = replace(head, older=older, milestone_at=entry.head.milestone_at, milestones=entry.head.milestones)
        head = replace(head, milestone_bases=entry.head.milestone_bases, latest_bases=commit.saves[1:])
        protected = tuple((at, save) for at, save in head.protected if save <= commit.save)
        oldest = min(head.oldest or commit.save, commit.save)
        return replace(
            head, latest_at=entry.index, latest=commit.save, oldest=oldest, protected=protected, skipped_at=None
        )
