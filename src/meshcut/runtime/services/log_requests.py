"""Carries out a coordinator's requests on a commit log. The service and the simulator share these functions."""

import contextlib
from collections.abc import Callable, Iterable

import msgspec

from meshcut.commits import (
    Commit,
    CommitLog,
    LogUnavailable,
    Placement,
    Save,
    SaveFailed,
)
from meshcut.commits.course import Course, Resize
from meshcut.commits.replication.recount import Answer, Loss, recount
from meshcut.commits.shards.peers import ShowCopies
from meshcut.errors import MeshcutError
from meshcut.runtime.config import (
    ADMISSION,
)
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Outcome
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.protocol.recheck import take_up_recheck

LONGEST_ERROR = 4000


def answer(
    log: CommitLog,
    request: s.LogRequest,
    leader: str,
    run_key: bytes | None = None,
    proposal_at: int | None = None,
) -> s.Event:
    """Carries out one request on the commit log, and returns the event that answers it. It raises whatever the log
    raises.

    `leader` is this coordinator's name in the log, and `run_key` is that of the run which it would lead. `proposal_at`
    is the entry in which its own command proposed a rollback. It withdraws any other, since the command that asked for
    that one has ended or is now fenced.
    """
    match request:
        case s.BeginGeneration(reason, takeover, seen, known_generation, known_length, length_at_start):
            if takeover:
                log.refresh(seen)
            if outcome := end_since(log, length_at_start):
                return s.RunEnded(outcome)
            # A rival whose generation no agent has heard of yet may be about to tell them.
            is_rivals = not log.leads and log.leader not in ("", ADMISSION, leader)
            is_stale = known_generation is not None and known_generation < log.generation
            if is_rivals and (is_stale or (known_length is not None and known_length < log.extent.length)):
                return s.Fenced(log.generation, log.extent.length)
            had_leader = log.leader not in ("", ADMISSION)
            # The first check spares the new run an abort. The second is the one that no other writer can overtake.
            _check_run(log, run_key, proposal_at)
            log.begin_generation(leader, reason[:1000])
            _check_run(log, run_key, proposal_at)
            if proposal_at is None or log.stage_of(proposal_at) != "proposed":
                log.withdraw_proposal()
                log.require(seen)
            is_first = not had_leader and log.as_proposed().latest is None
            policy, course = Policy.of(run := log.as_proposed().run), run.course if run else Course()
            return s.GenerationBegun(
                log.generation, _state_of(log), log.last_placement, is_first, policy, course=course
            )
        case s.RecordPlacement(placement):
            if placement:
                log.record_placement(placement)
            return s.Placed(log.as_proposed().checkpoint(), _record_plan(log, request))
        case s.RecordHeirs(heirs):
            log.record_heirs(heirs.placement.machines)
            return s.HeirsRecorded(heirs)
        case s.WriteCommit(step, checksums, digest, nans, data, room, bases):
            policy = Policy.of(log.run)
            recent, older = policy.kept_commits
            log.commit(step, checksums, recent, digest, nans, data, older, policy.keep_every, room, bases)
            return s.Committed(_state_of(log))
        case s.BeginRecheck(asked):
            task = take_up_recheck(log, asked)
            return s.RecheckRecorded(_state_of(log), task is not None, task)
        case s.RecordRecheck(recheck):
            log.record_recheck(recheck)
            return s.RecheckRecorded(_state_of(log), recheck.is_open)
        case s.RecordNan(nan):
            log.record_nan(nan)
            return s.NanRecorded(nan, _state_of(log))
        case s.RecordBars(bars):
            log.record_bars(bars)
            return s.BarsRecorded(_state_of(log), tuple(sorted(commit.step for commit, _ in log.intact_commits())))
        case s.MakeRoom(may_retire_recent):
            retired = None
            with contextlib.suppress(LogUnavailable, SaveFailed):  # Waiting for the log would hold up the steps.
                retired, policy = log.retire_older(), Policy.of(log.run)
                if not retired and may_retire_recent and policy.fewest_kept:
                    retired = log.retire_recent(policy.fewest_kept, policy.keep_every)
            return s.RoomMade(retired, _state_of(log))
        case s.RollBack():
            log.roll_back()
            return s.RolledBack(_state_of(log))
        case s.CheckLog(seen):
            log.confirm_lead()
            log.require(seen)
            return s.LogChecked()
        case s.RecordEnd(outcome):
            brief = msgspec.structs.replace(outcome, error=outcome.error and outcome.error[-LONGEST_ERROR:])
            log.record_end(msgspec.json.encode(brief).decode())
            return s.LogChecked()
        case s.RecordHeartbeat():
            log.record_heartbeat()
            return s.LogChecked()


def end_since(log: CommitLog, length: int | None) -> Outcome | None:
    """Returns the outcome with which the run has ended since the log had this length, unless it has gone on."""
    text = None if length is None else log.end_since(length)
    return msgspec.json.decode(text, type=Outcome) if text else None


def check_copies(
    log: CommitLog,
    request: s.WriteCommit,
    ask: Callable[[Placement, ShowCopies], Iterable[Answer]],
    is_running: Callable[[], bool],
) -> s.Event | None:
    """Returns the event that refuses a commit on local disks, or None if it may be written now.

    An outage of the log is waited out first, so that the count is fresh when the write lands. A generation that has
    failed commits nothing, since its fault may be the loss of a machine that has shown its copies already.
    """
    log.await_store()
    placement = log.placement
    assert placement
    for part in (*request.bases, Commit.of(Save(log.generation, request.step), request.checksums)):
        question = ShowCopies(part.save, log.run_id)
        shortfall = recount(placement, part, ask(placement, question) if is_running() else ())
        if not is_running():
            return s.CopiesUnconfirmed(0, "the generation has failed")
        if shortfall and shortfall.is_certain:
            is_latest_lost = isinstance(shortfall, Loss) and part in request.bases
            return s.ShardMissing(shortfall.rank, shortfall.reason, log.is_in_doubt, is_latest_lost)
        if shortfall:
            return s.CopiesUnconfirmed(shortfall.rank, shortfall.reason)
    return None


def _record_plan(log: CommitLog, request: s.RecordPlacement) -> tuple[Resize, ...]:
    """Notes the plan with which a generation is about to begin, and returns the run's resizes."""
    if (plan := request.plan) is None or (run := log.as_proposed().run) is None:
        return ()
    smaller = plan.stored if request.is_smaller else None
    course = run.course.going_on(Resize(request.step, plan.mesh), run.schema.mesh.sizes, plan.schema, smaller)
    log.record_course(course)
    return course.resizes


def _check_run(log: CommitLog, run_key: bytes | None, proposal_at: int | None) -> None:
    stage = None if proposal_at is None else log.stage_of(proposal_at)
    if stage == "withdrawn":
        raise MeshcutError(
            "Another `meshcut train` took over this run before it had gone back, so it has kept its commits. "
            "Stop that command, which may be a standby, and run this one again."
        )
    view = log.as_proposed() if stage == "proposed" else log
    if run_key is not None and ((run := view.run) is None or run.key != run_key):
        raise MeshcutError(
            "Another `meshcut train` has changed this run with --allow-change, so this command may not lead it. "
            "Start it again with the same job and flags as that one."
        )


def _state_of(log: CommitLog) -> s.LogState:
    latest = log.as_proposed().latest
    step, digest = (latest.step, latest.digest) if latest else (None, None)
    return s.LogState(step, digest, log.retained, log.has_proposal, log.latest_at, bars=log.bars)
