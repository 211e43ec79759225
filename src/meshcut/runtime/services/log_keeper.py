"""A coordinator's hold on the commit log and on the shards beside it. It uses threads, so no disk delays a lease."""

import asyncio
import contextlib
import functools
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from meshcut.commits import (
    CommitLog,
    Damaged,
    Fenced,
    Identity,
    LogExtent,
    LogUnavailable,
    Machine,
    Save,
    SaveFailed,
    Shards,
    WrongDirectory,
    last_seen,
)
from meshcut.commits.log.retention import least_room
from meshcut.commits.replication.lines import Lines
from meshcut.commits.replication.log_copier import SCRUB_SHARE, LogCopier
from meshcut.commits.replication.recount import Census
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.config import CoordinatorSetup, events_dir_of
from meshcut.runtime.history.events import append_lines, encode_event
from meshcut.runtime.protocol import events as s
from meshcut.runtime.services.log_requests import answer, check_copies
from meshcut.storage.kinds import is_rehearsal
from meshcut.system.threads import in_background

NOTE_PATIENCE_S, CACHE_PATIENCE_S = 1.0, 0.05
LAST_COPIES_PATIENCE_S = 2.0
PROGRESS_EVERY_S = 0.5
ROSTER_EVERY_S, SCRUB_REST_S, STANDBY_NOTES_EVERY_S = 0.25, 10.0, 10.0
ROSTER_REST_S = 0.02
"""Every machine gets each roster, so the leader rests this long for each machine before it writes another."""
LONGEST_SCRUB_REST_S = 300.0
TRIES_OF_A_BASE = 10
"""A save whose base cannot be read this often is made again, since one bad sector must not stop all commits."""

T = TypeVar("T")


class _Event(msgspec.Struct):
    event: str
    host: str = ""
    keep_disk: bool = True


class LogKeeper:
    """Answers the state machine's requests to the log. `is_running` tells whether its generation still runs."""

    def __init__(self, setup: CoordinatorSetup, is_running: Callable[[], bool]) -> None:
        self._setup, self._is_running = setup, is_running
        self._storage = setup.storage
        self._shards = self._storage.shards()
        self._shards.owner = setup.welcome.identity
        lines = Lines(setup.secret)
        self._census = Census(lines)
        self._log: CommitLog | None = None
        self._log_thread = ThreadPoolExecutor(1)
        self._cleanup_thread = ThreadPoolExecutor(1)
        self._noting: asyncio.Future[None] | None = None
        self._remembering: asyncio.Future[None] | None = None
        self._stages = 0
        """It grows as a commit gets further, which takes a dozen round trips to a bucket."""
        copied = self._storage.copied_log
        self._copier = LogCopier(copied, setup.welcome.identity.run, lines) if copied else None
        self._unconfirmed: tuple[Save, s.Committed] | None = None
        """A commit that has landed, but whose entry lacks copies. The leader asks for it again."""
        self._unreadable_bases = 0
        self._reported_damage = ""
        self._is_known_to_last = is_rehearsal()
        """Whether the storage has been asked if it will delete a save of this run's size."""
        self._turn = asyncio.Lock()
        """Keeps a change of the roster from coming between a commit and the count of its copies."""
        self._gone: set[str] = set()
        self._has_placed, self._is_placed = asyncio.Event(), asyncio.Event()
        """Whether it has ever recorded a placement, and whether it has since it last looked for a restoration."""

    @property
    def identity(self) -> Identity | None:
        """The log as of the newest entry that is known."""
        return self._shards.owner

    @property
    def _progress(self) -> int:
        return self._stages + self._storage.answers + (self._log.answers if self._log else 0)

    async def ask(self, request: s.LogRequest, on_progress: Callable[[], object] = bool) -> s.Event:
        """Returns the event that answers a request, and starts deleting the saves that it has made garbage."""
        stages, answering = self._progress, asyncio.create_task(self._carry_out(request))
        while not (await asyncio.wait([answering], timeout=PROGRESS_EVERY_S))[0]:
            if stages != self._progress:
                stages = self._progress
                on_progress()
        return answering.result()

    async def _carry_out(self, request: s.LogRequest) -> s.Event:
        if self._copier and (shown := self._copier.restored_on):
            await self._note(LogExtent(shown.sealed + 1))  # So the next command here does not believe this log either.
            return s.LogFailed(
                f"The commit log has been restored since this command began, as {shown.machine} shows, so it may "
                "commit no more. Resume with the --etcd that `meshcut restore` was given.",
                permanent=True,
            )
        async with self._turn:
            result = await asyncio.get_running_loop().run_in_executor(self._log_thread, self._use_log, request)
            if self._copier and self._log and not isinstance(result, s.Fenced | s.LogFailed):
                result = await self._copy(self._copier, self._log, request, result)
        if isinstance(result, s.Committed):
            await self._note(result.log.retained.extent)
            await self._remember(result.log)
        if isinstance(result, s.GenerationBegun | s.Committed | s.RolledBack | s.RecheckRecorded | s.RoomMade):
            self._cleanup_thread.submit(self._shards.collect, result.log.retained)
        return result

    async def _copy(self, copier: LogCopier, log: CommitLog, request: s.LogRequest, result: s.Event) -> s.Event:
        """Has the machines copy the log, and returns the answer as far as those copies bear it out."""
        if isinstance(request, s.RecordPlacement | s.RecordHeirs) and log.own_placement:
            copier.place(log.own_placement)
            self._has_placed.set()
            self._is_placed.set()
        copier.offer(log.extent, log.recent_writes)
        is_owed = copier.confirmed < log.extent.committed
        match result:
            case s.Committed() if shortfall := await copier.confirm(self._is_running):
                assert isinstance(request, s.WriteCommit)
                self._unconfirmed, log.is_in_doubt = (Save(log.generation, request.step), result), True
                return s.CopiesUnconfirmed(shortfall.rank, shortfall.reason)
            case s.Committed():
                log.is_in_doubt = False
            case s.Placed(checkpoint) if checkpoint and is_owed and await copier.confirm():
                return replace(result, checkpoint=replace(checkpoint, is_confirmed=False))
            case s.RolledBack():
                await copier.confirm(self._is_running)
            case s.HeirsRecorded():
                await copier.settle()
        state = getattr(result, "log", None)
        if isinstance(state, s.LogState) and copier.confirmed < log.extent.committed:
            return replace(result, log=replace(state, retained=replace(state.retained, is_confirmed=False)))
        return result

    async def keep_records(self, leads: Callable[[], bool], present: Callable[[], Sequence[Machine]]) -> None:
        """Keeps up, for ever, the records by which a later command tells whether a log is the latest."""
        if self._copier:
            chores = self._keep_looking(self._copier, leads), self._keep_scrubbing(self._copier, leads)
            await asyncio.gather(self._keep_roster(self._copier, leads, present), *chores)
        while self._setup.others:
            await asyncio.sleep(STANDBY_NOTES_EVERY_S)
            if not leads():
                await asyncio.wrap_future(in_background(self._remember_as_standby, "remember"))

    def hear_events(self, machine: str, lines: Sequence[bytes]) -> None:
        """Takes a machine off the roster once it has itself said that its disk is no longer needed."""
        for line in (each for each in lines if b"keep_disk" in each):
            with contextlib.suppress(msgspec.DecodeError):
                if msgspec.json.decode(line, type=_Event) == _Event("left", machine, keep_disk=False):
                    self._gone.add(machine)

    async def _keep_roster(
        self, copier: LogCopier, leads: Callable[[], bool], present: Callable[[], Sequence[Machine]]
    ) -> None:
        """Tells the copies of each machine as it joins. By the time that it takes over, some may be out of reach.

        It begins with the first placement, since hundreds of machines may arrive before that.
        """
        recorded = None
        await self._has_placed.wait()
        while True:
            await asyncio.sleep(ROSTER_EVERY_S)
            if not ((log := self._log) and leads()):
                continue
            machines, gone = [replace(one, ranks=()) for one in present()], set(self._gone)
            if gone or recorded != (log.generation, machines):
                async with self._turn:
                    write = functools.partial(self._record_roster, log, machines, gone)
                    if leads() and await asyncio.get_running_loop().run_in_executor(self._log_thread, write):
                        recorded, self._gone = (log.generation, machines), self._gone - gone
                        copier.include(machines)
                        copier.offer(log.extent, log.recent_writes)
                await asyncio.sleep(ROSTER_REST_S * len(machines))

    def _record_roster(self, log: CommitLog, machines: Sequence[Machine], gone: set[str]) -> bool:
        """Returns whether it is recorded. Whether a commit may have landed stays as uncertain as it was."""
        was_in_doubt = log.is_in_doubt
        try:
            log.record_roster(machines, gone)
        except (MeshcutError, OSError):  # The state machine's own next request meets the same fault.
            return False
        finally:
            log.is_in_doubt = was_in_doubt
        return True

    async def _keep_looking(self, copier: LogCopier, leads: Callable[[], bool]) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_placed.wait(), SCRUB_REST_S)
            self._is_placed.clear()
            if leads() and self._log and (roster := self._log.own_roster):
                await copier.look_for_restoration(roster)

    async def _keep_scrubbing(self, copier: LogCopier, leads: Callable[[], bool]) -> None:
        took_s = 0.0
        while True:
            await asyncio.sleep(min(max(SCRUB_REST_S, took_s / SCRUB_SHARE), LONGEST_SCRUB_REST_S))
            began_at = time.monotonic()
            if leads():
                await copier.scrub()
            took_s = time.monotonic() - began_at

    def _remember_as_standby(self) -> None:
        with contextlib.suppress(MeshcutError, OSError):
            last_seen.remember(self._storage.run_dir, last_seen.Seen.of(self.open()))

    def discard(self, save: Save) -> None:
        """Starts deleting a save that has failed."""
        self._cleanup_thread.submit(self._shards.discard, save)

    async def after_cleanup(self, look: Callable[[Shards], T]) -> T:
        """Looks at the shards once the deletions that have been started are done."""
        return await asyncio.get_running_loop().run_in_executor(self._cleanup_thread, look, self._shards)

    async def close(self) -> None:
        """Waits for the deletions that have been started, and briefly for the last copies of the log."""
        if self._copier:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LAST_COPIES_PATIENCE_S):
                    await self._copier.settle()
                    await self._copier.scrub()  # Nothing looks at the copies of a run that has ended.
        elif self._setup.others:
            remembering = asyncio.wrap_future(in_background(self._remember_as_standby, "remember"))
            await asyncio.wait([remembering], timeout=NOTE_PATIENCE_S)
        await asyncio.to_thread(self._cleanup_thread.shutdown)

    def open(self) -> CommitLog:
        """Opens the log, provided that it is still the one in which the command recorded the run."""
        setup = self._setup
        self._storage.confirm_log(self._shards)
        try:
            log = self._storage.open_log()
        except BadInput as error:  # The command has opened it with the same settings, so the directory was swapped.
            raise WrongDirectory(str(error)) from None
        if log.run_id != setup.welcome.identity.run:
            raise WrongDirectory("the commit log is no longer the one in which this command recorded its run")
        return log

    def _check_shards(self, log: CommitLog, request: s.WriteCommit) -> s.Event | None:
        """Returns the event that refuses a commit, if a shard is not where the commit needs it."""
        if not self._storage.is_shared:
            ask = functools.partial(self._census.ask_all, is_wanted=self._is_running)
            return check_copies(log, request, ask, self._is_running)
        save = Save(log.generation, request.step)
        self._stages += 1
        if missing := self._shards.find_missing(save, request.checksums):
            rank, reason = missing
            return s.ShardMissing(rank, f"worker {rank} saves to another directory: {reason}", log.is_in_doubt)
        for base in request.bases:
            self._stages += 1
            try:
                if missing := self._shards.find_missing(base.save, base.by_rank):
                    return s.ShardMissing(*missing, log.is_in_doubt)
            except LogUnavailable as error:  # The storage works, since it has just shown the new shards.
                self._unreadable_bases += 1
                if self._unreadable_bases % TRIES_OF_A_BASE:
                    raise
                return s.ShardMissing(min(base.shards), str(error), log.is_in_doubt)
        if not self._is_known_to_last:
            self._storage.refuse_if_expiring(save)
            self._is_known_to_last = True
        self._stages, self._unreadable_bases = self._stages + 1, 0
        return None

    def _is_latest_lost(self, log: CommitLog) -> bool:
        """Returns whether the latest commit cannot be shown to have all its files."""
        parts = latest.parts if (latest := log.latest) else ()
        try:
            for part in parts:
                if missing := self._shards.find_missing(part.save, part.by_rank):
                    log.confirm_lead()  # A successor may have collected it.
                    self._report_damage(part.step, missing[1])
                    return True
        except LogUnavailable:
            return True
        return False

    def _report_damage(self, step: int, reason: str) -> None:
        """Records a lost file. No worker looks at it again if all that it held has changed by the next save."""
        if reason != self._reported_damage:
            self._reported_damage, line = reason, encode_event("damaged", {"step": step, "reason": reason})
            append_lines(events_dir_of(self._setup), line, self._setup.welcome.identity.run)

    def _answer(self, log: CommitLog, request: s.LogRequest) -> s.Event:
        setup = self._setup
        try:
            if self._copier and isinstance(request, s.RecordPlacement) and request.placement:
                log.record_roster(request.placement.machines)
            return answer(log, request, f"{setup.machine}:{os.getpid()}", setup.run_key, setup.proposal_at)
        except Damaged:
            self._storage.confirm_log(self._shards)  # A directory that has just been swapped may come back.
            if isinstance(request, s.BeginGeneration | s.CheckLog):
                self._shards.note_log_extent(request.seen)  # So the next command here knows what the agents know.
            raise

    def _use_log(self, request: s.LogRequest) -> s.Event:
        try:
            log = self._log = self._log or self.open()
            self._storage.confirm_log(self._shards)
            if isinstance(request, s.WriteCommit) and (refusal := self._check_shards(log, request)):
                if isinstance(refusal, s.ShardMissing) and self._storage.is_shared:
                    return replace(refusal, is_latest_lost=self._is_latest_lost(log))
                return refusal
            if isinstance(request, s.WriteCommit) and self._storage.is_shared:
                room = least_room(request.room, self._shards.room([Save(log.generation, request.step)]))
                request = replace(request, room=room)
            if isinstance(request, s.WriteCommit) and self._unconfirmed:
                save, landed = self._unconfirmed
                if save == Save(log.generation, request.step):
                    return replace(landed, log=self._dated(log, landed.log, time.time()))
            asked_at, result = time.time(), self._answer(log, request)
            self._shards.owner = log.identity
            if isinstance(result, s.GenerationBegun | s.Committed):
                return replace(result, log=self._dated(log, result.log, asked_at))
            return result
        except Fenced:
            return s.Fenced()
        except (LogUnavailable, SaveFailed, WrongDirectory, OSError) as error:
            return s.LogFailed(str(error), is_wrong_directory=isinstance(error, WrongDirectory))
        except MeshcutError as error:
            return s.LogFailed(str(error), permanent=True)

    def _dated(self, log: CommitLog, state: s.LogState, asked_at: float) -> s.LogState:
        """Adds the time by which commits are reported, or raises Fenced.

        A pause can follow any look at the log. So the clock is read first, and no report is dated after a successor's.
        """
        led_at = time.time()
        if self._setup.others:
            try:
                log.confirm_lead()
            except (LogUnavailable, OSError):
                led_at = asked_at
        return replace(state, led_at=led_at)

    async def _note(self, extent: LogExtent) -> None:
        """Notes a commit beside the shards before it is reported, so that a log which loses its entry is found out.

        A run whose log is in etcd does not need this disk, and so does not wait for one that is stuck.
        """
        if self._noting is None or self._noting.done():
            note = functools.partial(self._shards.note_log_extent, extent)
            self._noting = asyncio.wrap_future(in_background(note, "note"))
            await asyncio.wait([self._noting], timeout=None if self._storage.is_shared else NOTE_PATIENCE_S)

    async def _remember(self, log: s.LogState) -> None:
        """Notes a commit in the user's cache, unless that is stuck."""
        if self._remembering is None or self._remembering.done():
            named_ms = self._log.head.named_ms if self._log else 0
            seen = last_seen.Seen(
                self._setup.welcome.identity.run, log.step or 0, log.retained.extent.committed, named_ms
            )
            remember = functools.partial(last_seen.remember, self._storage.run_dir, seen)
            self._remembering = asyncio.wrap_future(in_background(remember, "remember"))
            await asyncio.wait([self._remembering], timeout=CACHE_PATIENCE_S)
