"""The leader's view of the commits: it writes them, and derives the `commit` events from the log.

Whoever leads reports the log's latest commit, and does so before it writes the next. So none goes unreported, however
many leaders die. The event names the commit's entry, and a history takes each entry once, so a late one adds nothing.

With local disks, whoever sees a commit reported may count on all its copies. A disk may have been lost just as the
generation ended, so a commit from an earlier generation is reported only once the machines have healed.
"""

from meshcut.commits import Save
from meshcut.commits.log.retention import least_room
from meshcut.commits.records import bases_of
from meshcut.commits.shards import digest
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.batch_hashes import BatchHistory
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue

COMMITS_AFTER_A_FULL_DISK = 100
"""For this many, the run keeps no more older commits than it has left. A quota does not show in a disk's free space."""
FULL_SAVES_TO_REPORT = 2
"""The first may fail before a machine has given up its surplus copies."""


class Commits:
    """What the log last said, and what has been reported of it."""

    def __init__(self, batches: BatchHistory, log_queue: LogWriteQueue, effects: list[s.Effect]) -> None:
        self.log: s.LogState | None = None
        self.batches = batches
        self.abandoned: Save | None = None
        """The last save that has failed for good."""
        self._damage_found_at = 0
        """The latest step whose save has found a committed file lost. Any commit before it may need that file."""
        self.awaits_healing = False
        """Whether this leader's last commit landed after its generation had failed. The run may not end with it yet."""
        self._log_queue, self._effects = log_queue, effects
        self._unreported: s.LogState | None = None
        self._reported_entry = -1
        self._last_save: m.SaveReport | None = None
        self._frugal_commits = 0
        self._full_saves = 0
        """How many saves have found a disk full since a commit was last made or retired."""

    @property
    def step(self) -> int | None:
        """The step of the latest commit."""
        return self.log.step if self.log else None

    @property
    def is_latest_lost(self) -> bool:
        """Whether the latest commit is damaged. The workers then hold the only whole state, and must keep it."""
        return (self.step or 0) < self._damage_found_at

    @property
    def has_bases(self) -> bool:
        """Whether the latest commit needs files of earlier ones."""
        return self.log is not None and bool(self.log.retained.latest_bases)

    @property
    def is_going_back(self) -> bool:
        """Whether a rollback is proposed."""
        return self.log is not None and self.log.has_proposal

    @property
    def is_frugal(self) -> bool:
        """Whether a disk has lately been full, whatever its free space says. Saves are then written one at a time."""
        return self._frugal_commits > 0

    @property
    def is_making_room(self) -> bool:
        """Whether the log has yet to answer `make_room`."""
        return self._log_queue.has(s.MakeRoom)

    @property
    def is_reported(self) -> bool:
        """Whether the latest commit is known to have all its copies."""
        return self._unreported is None and not self.awaits_healing

    def begin_generation(self, log: s.LogState, has_copies: bool, has_led: bool) -> None:
        """Takes the log as a generation begins. `has_led` says that this coordinator led the one before."""
        self._damage_found_at = 0
        self.awaits_healing |= has_copies and has_led and log.step != self.step
        self.log, self._unreported = log, None if log.has_proposal else log
        if not has_copies:
            self._report()

    def write(self, state: GenerationState, report: m.SaveReport, ranks: int) -> None:
        """Asks the log to commit a save that has succeeded everywhere."""
        self.healed()  # No machine finishes a save before it has.
        self._last_save, self._full_saves = report, 0
        checksums = tuple(report.checksums[rank] for rank in range(ranks))
        nans = state.nan_tracker.excess_after(report.step)
        text, data = digest.to_text(report.partial_digest), self.batches.to_commit(report.step)
        if state.rescue:  # An earlier leader may have compared that step's batches.
            data = state.rescue.data
        room = least_room(report.room, 1 if self._frugal_commits else None)
        self._frugal_commits = max(self._frugal_commits - 1, 0)
        self._log_queue.ask(
            s.WriteCommit(report.step, checksums, text, nans, data, room, bases_of(report.reused, ranks))
        )

    def hear(self, status: m.Status) -> None:
        """Notes the damage that a machine's open saves have found."""
        self._damage_found_at = max([self._damage_found_at, *(one.step for one in status.saves if one.has_lost_base)])

    def may_save_again(self, state: GenerationState | None, missing: s.ShardMissing) -> bool:
        """Takes the log's refusal of a commit, and returns whether only that save fails, and not its generation."""
        if state is None or missing.may_have_landed:
            return False
        if missing.is_latest_lost:
            self._damage_found_at = max(self._damage_found_at, state.window.saves[0])
        if self.is_latest_lost:
            state.lost_shard = missing.reason
        return self.is_latest_lost or state.may_save_again(missing.reason)

    def landed(self, log: s.LogState) -> None:
        """Takes the log after a commit whose copies have just been counted."""
        self.log = self._unreported = log
        self.batches.forget_until(log.step or 0)
        self._report()

    def hold_back(self, log: s.LogState) -> None:
        """Takes the log after a commit that may have lost a copy since. The next generation reports it."""
        self.log, self.awaits_healing = log, True

    def healed(self) -> None:
        """Notes that every kept commit has all its copies."""
        self.awaits_healing = False
        self._report()

    def leave_to_successor(self) -> None:
        """Forgets what is unreported, as this coordinator steps down."""
        self.awaits_healing, self._unreported = False, None

    def make_room(self) -> None:
        """Gives up a commit that no flag asks for. The one before the latest stays if the latest is in any doubt."""
        self._log_queue.ask(s.MakeRoom(may_retire_recent=self.is_reported and not self.is_latest_lost))

    def found_disk_full(self) -> None:
        """Makes room after a save that has failed for lack of it."""
        self._frugal_commits, self._full_saves = COMMITS_AFTER_A_FULL_DISK, self._full_saves + 1
        self.make_room()

    def room_made(self, answer: s.RoomMade) -> None:
        """Takes the log's answer, and says so if the run has come to where it can commit nothing more."""
        if answer.retired:
            self.log, self._full_saves = answer.log, 0
            if answer.log.retained.is_garbage(answer.retired):  # It may be kept for another reason too.
                self._effects.append(s.Record("retired", {"step": answer.retired.step}))
        elif self._full_saves == FULL_SAVES_TO_REPORT:
            reason = (
                f"no step after {self.step or 0} can be committed, since a disk has no room for a save and no commit "
                "may make way; free some room, or resume with a smaller --keep. Until then steps go on unsaved"
            )
            self._effects.append(s.Record("waiting", {"reason": reason}))

    def discard_failed_save(self, state: GenerationState) -> None:
        """Has the files of the save that has just failed deleted. Call it only once that can never be tried again."""
        if (step := state.window.abandoned) is not None and self.abandoned != Save(state.generation, step):
            self.abandoned = Save(state.generation, step)
            self._effects.append(s.Discard(self.abandoned))

    def conclude(self, error: str | None, unverified: str | None) -> m.Outcome:
        """Returns how the run has ended. One that ends well stands by its last commit, and so reports it."""
        log, save = self.log, self._last_save
        if log and log.has_proposal:
            step = log.retained.latest.step if log.retained.latest else None
            note = f"The run has not gone back. Its latest commit is still that of step {step}."
            return m.Outcome(step, error=error, note=note if self._log_queue.idle else None)
        if not (error or unverified or self.awaits_healing):
            self._report()
        return m.Outcome(
            committed_step=self.step,
            state_digest=log.digest if log else None,
            measured_sent_bytes=save.sent_bytes if save else None,
            measured_process_bytes=save.process_bytes if save else None,
            error=error,
            unverified=unverified,
        )

    def _report(self) -> None:
        log, self._unreported = self._unreported, None
        if log and log.entry is not None and log.entry > self._reported_entry:
            self._reported_entry, run = log.entry, log.retained.identity.run if log.retained.identity else ""
            fields = {"step": log.step, "digest": log.digest, "entry": log.entry, "run": run}
            when = {"time": log.led_at} if log.led_at else {}
            self._effects.append(s.Record("commit", {**fields, "slowest": _slowest(self._last_save), **when}))


def _slowest(report: m.SaveReport | None) -> dict[str, float] | None:
    """Returns the `slowest` field of a `commit` event, which compares the busiest worker with the least busy."""
    if report is None or not report.least_busy_s:
        return None
    busy_s, rank = report.busiest
    return {"rank": rank, "busy_s": round(busy_s, 6), "fastest_busy_s": round(report.least_busy_s, 6)}
