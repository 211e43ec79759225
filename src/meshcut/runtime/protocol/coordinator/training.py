"""Decides what a running generation does next: grant steps, commit or skip a save, move ranks, or end."""

from collections.abc import Iterator

import msgspec

from meshcut.commits import Checkpoint, Placement
from meshcut.commits.shards import replicas
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.bad_steps import BadStep, Doubts, explain_failed_check
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.corruption import Corruption
from meshcut.runtime.protocol.coordinator.decisions import Abort, Decision, End, Tell
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.keeping import Keeping
from meshcut.runtime.protocol.coordinator.late_saves import LateSaves
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.moves import Moves
from meshcut.runtime.protocol.coordinator.pacing import (
    LARGE_SHARD_BYTES,
    BucketInterval,
    CheckpointInterval,
    StepWindow,
)
from meshcut.runtime.protocol.coordinator.planned_ends import Party, PlannedEnds
from meshcut.runtime.protocol.coordinator.resizing import Resizing
from meshcut.runtime.protocol.coordinator.stragglers import Stragglers
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.runtime.protocol.metrics import to_json
from meshcut.runtime.protocol.nans import find_failed_check


class Training:
    """The leader's policy in the RUNNING phase. It lasts from one generation to the next, as its measurements do."""

    def __init__(
        self,
        now: float,
        config: CoordinatorConfig,
        membership: Membership,
        commits: Commits,
        log_queue: LogWriteQueue,
        effects: list[s.Effect],
    ) -> None:
        self.interval = (BucketInterval if config.are_saves_dear else CheckpointInterval)(now)
        self.doubts = Doubts()
        self.keeping = Keeping(membership, commits, self.interval)
        self.stragglers = Stragglers(membership, config.stall_limit_s, effects)
        self.late_saves = LateSaves(membership, effects)
        self.corruption = Corruption(membership, commits, log_queue, effects)
        self.resizing = Resizing(now, config, membership, effects)
        self.moves = Moves(membership, config, commits, self.interval, effects)
        self._membership, self._commits, self._log_queue, self._effects = membership, commits, log_queue, effects

    def adopt(self, config: CoordinatorConfig) -> None:
        """Takes the settings of a new generation."""
        self.stragglers.stall_limit_s = config.stall_limit_s
        self.moves.adopt(config)

    def begin(
        self,
        config: CoordinatorConfig,
        generation: int,
        checkpoint: Checkpoint | None,
        placement: Placement | None,
        endpoints: tuple[m.Endpoint, ...],
        early_save: int | None,
        kept: m.Kept | None,
    ) -> GenerationState:
        """Returns a generation on the working machines, which goes on from a kept step or else the latest commit."""
        commits, working = self._commits, self._membership.working
        # A save of step 0 would take the place of all the commits, although no step has run.
        settled = (commits.step or 0) if commits.is_going_back and config.last_step else commits.step
        last_step = min(config.last_step, config.plan_until or config.last_step)
        may_skip = config.shard_bytes >= LARGE_SHARD_BYTES and not (config.commit_every and config.keeps_all)
        window = StepWindow(settled, last_step, config.commit_every, self.interval, config.keep_every, may_skip)
        commit = checkpoint.commit if checkpoint else config.parent
        if kept:
            # A second try runs no step beside the save, since that step may be what ends the generations.
            window.begin_uncommitted(kept.save.step, saves_it=True, may_go_on=self.keeping.rescues == 1)
        elif commit and not checkpoint:
            window.begin_uncommitted(commit.step, config.copies_parent)
        if early_save is not None:
            window.save_at(early_save)
        for step in self.doubts.steps:
            window.save_at(step - 1)
        checkpoint = checkpoint and msgspec.structs.replace(checkpoint, spares=self._membership.spares())
        identity = commits.log.retained.identity if commits.log else None
        start = m.Start(window.finished, checkpoint, placement, endpoints, identity, kept=kept.save if kept else None)
        # A run that is to stop at a NaN does so even if the NaN only spreads from one that an earlier command allowed.
        nans = commit.nans if commit and not config.stops_on_nan else ()
        if kept:
            nans = kept.nans
        if kept and kept.data:
            commits.batches.begin_at(kept.data)
        elif checkpoint and checkpoint.commit.data and checkpoint.commit.save != config.commit_of_other_data:
            commits.batches.begin_at(checkpoint.commit.data)
        cursor = commits.batches.cursor_after(start.step)
        start = msgspec.structs.replace(start, disabled_features=commits.batches.disabled_features, cursor=cursor)
        state = GenerationState(generation, start, window, [member.status.agent for member in working], nans)
        state.rescue, state.machine_of = kept, {rank: one.status.machine for one in working for rank in one.ranks}
        state.ends = PlannedEnds(window, state.confirming, min(self.doubts.last_reported(config), last_step))
        state.ends.program_until = last_step if last_step < config.last_step else None
        if commits.log and not commits.is_going_back:
            state.confirming.committed(commits.log, bool(config.copies))
        state.pair_machines([member.ranks for member in working])
        self.moves.begin(state)
        self.corruption.begin(config, state, frozenset(self.doubts.steps))
        return state

    def follow(
        self, now: float, config: CoordinatorConfig, state: GenerationState, member: Member
    ) -> Iterator[Decision]:
        """Records the steps that a working machine's status completes."""
        state.hear(now, member.status)
        if state.call_off_saves(member.status) and not state.complete_save():
            yield Tell.WORKING
        if state.confirming.is_answered:
            if error := state.confirming.judge(now):
                self._record("save_failed", step=self._commits.step, reason=error)
            yield Tell.WORKING
        yield from self.corruption.judge_checks(config, state)
        yield from self._take_steps(now, config, state)
        if member.status.batches_failed and state.window.save_before_failure(member.status.batches_until):
            yield Tell.WORKING

    def committed(self, now: float, config: CoordinatorConfig, state: GenerationState) -> Iterator[Decision]:
        """Takes a commit of the running generation. That of a rescue releases the events that have waited for it."""
        if state.rescue:
            state.rescue = None
            self._record("resume", step=state.start.step, generation=state.generation)
            yield from self._take_steps(now, config, state)

    def _take_steps(self, now: float, config: CoordinatorConfig, state: GenerationState) -> Iterator[Decision]:
        for done in state.take_finished(now):
            self._membership.stepped_in = state.generation
            if state.bad_step or (config.stops_on_nan and state.unlogged_nans):
                break  # Workers run a few steps ahead. Those after a bad one are thrown away.
            is_repeated = state.window.repeating.take_repeated(done.step)
            yield from self.corruption.judge_step(config, state, done, is_repeated)
            self._take_step(now, config, state, done, is_repeated)
            if not (state.bad_step or (config.stops_on_nan and state.unlogged_nans)):
                state.reported = done.step
            # A NaN has to be in the log before any later commit, which protects the one before it.
            self.keeping.take(now, config, state, done.step, is_sound=not (state.bad_step or state.unlogged_nans))

    def _take_step(
        self, now: float, config: CoordinatorConfig, state: GenerationState, done: m.StepMetrics, is_repeated: bool
    ) -> None:
        """Records a step that every worker has finished, unless it is bad and has to be run again first."""
        if not config.stops_on_nan and (error := find_failed_check(state.nan_changes(done.step))):
            done = msgspec.structs.replace(done, failed_check=error)
        step, nan = done.step, state.find_nan(done.step)
        if done.first_nans:
            self._record("first_nans", step=step, found=msgspec.to_builtins(done.first_nans))
        if self.doubts.is_first_sight(state.generation, step, bool(done.failed_check or (nan and config.stops_on_nan))):
            state.bad_step = BadStep(step, None, now)
            self.keeping.forget()  # An earlier step may have been computed wrongly.
            symptom = "failed a check" if done.failed_check else "made a NaN"
            self._record("waiting", reason=f"step {step} {symptom}, and is run again once the one before is committed")
            return
        if self.doubts.is_replayed(state.generation, step) and step not in self.doubts.steps:
            return
        for text in done.prints:
            self._record("print", step=step - done.is_inspection, text=text)
        if done.failed_check:
            self._record("check_failed", step=step, text=done.failed_check)
            state.bad_step = BadStep(step, explain_failed_check(step, done.failed_check), now)
            return
        if done.is_inspection:
            self._record("inspected", step=step)
            state.bad_step = BadStep(step, "", now)
        else:
            repeated = {"repeated": True} if is_repeated else {}
            self._record("step", step=step, metrics=to_json(done.metrics, step), **repeated)
        if done.evaluation is not None:
            self._record("eval", step=step - done.is_inspection, metrics=to_json(done.evaluation))
        if nan:
            state.unlogged_nans.append(nan)
            self._record("nan", step=step, leaf=nan.leaf)

    def review(
        self, now: float, config: CoordinatorConfig, state: GenerationState, is_stopping: bool, may_end: bool
    ) -> Iterator[Decision]:
        """Commits the oldest complete save, and grants more steps."""
        window, commits = state.window, self._commits
        is_ending = window.run_until == window.last_step if is_stopping else state.ends.has_leavers
        is_ending |= Party.MOVE in state.ends and not is_stopping and not (config.commit_every and config.keeps_all)
        if self._admit_saves(now, state) | (is_ending and state.call_off_superseded(now)):
            yield Tell.WORKING
        yield from self._grant_set_batches(now, config, state, is_stopping)
        if state.sets.dispute:
            yield Abort(Fault(Cause.ERROR, state.sets.dispute, None, window.finished + 1))
            return
        if is_healed := self._is_healed(state):
            commits.healed()
        if commits.is_going_back and self._log_queue.idle and _has_restored(config, state, is_healed):
            self._log_queue.ask(s.RollBack())
        yield from self._confirm(now, state, is_stopping)
        if window.settled >= window.last_step and not state.confirming.allows(state.ends.restarts):
            return
        if window.settled == config.plan_until and window.settled < config.last_step and not is_stopping:
            yield Abort(Fault(Cause.MOVE, "the next step has another plan"))
            return
        if window.settled >= window.last_step:
            is_in_doubt = config.verifies_last_commit or commits.awaits_healing
            is_verified = not is_in_doubt or _has_restored(config, state, is_healed)
            if may_end and ((is_stopping and self._log_queue.idle) or (is_verified and not commits.is_going_back)):
                yield End(self.doubts.explain_early_stop(config, window.settled))
            return
        if (bad := state.bad_step) and all(save >= bad.step for save in window.saves) and not state.unlogged_nans:
            if self._log_queue.idle and (decision := bad.decide(now, window, self.interval.step_s)):
                yield decision
            return
        yield from self._compare_batches(state)
        if window.grant_retry(now) or state.ends.give_up_if_stuck(now, config, state.batches_until):
            yield Tell.WORKING
        if self._log_queue.idle and (nan := state.nan_to_log()):
            self._log_queue.ask(s.RecordNan(nan))
        elif self._log_queue.idle and (report := state.complete_save()):
            yield from self._settle_save(now, config, state, report, is_stopping)
        if state.rescue and state.start.step not in window.saves:
            yield Abort(Fault(Cause.MOVE, f"step {state.start.step} cannot be saved, so the run goes back"))
            return
        yield from self.moves.review(now, state, is_healed)
        yield from self._grow(state)
        if state.ends.is_reached or state.bad_step or (config.stops_on_nan and state.unlogged_nans):
            return
        self.keeping.review(now, window.finished)
        window.note_healing(now, bool(config.copies) and not is_healed)
        had_skipped_save = bool(window.why_skipped)
        if window.extend(now, state.batches_until, self.moves.is_near, state.computed):
            commits.discard_failed_save(state)
            self._admit_saves(now, state)
            yield Tell.WORKING
        if self.keeping.is_news and self.interval.has_long_steps:  # Otherwise the next grant is soon enough.
            yield Tell.WORKING
        if window.why_skipped and not had_skipped_save:
            self._record("waiting", reason=window.why_skipped)

    def watch_stragglers(self, now: float, is_running: bool) -> Iterator[Decision]:
        """Reports machines that are stuck, and replaces one that has reached the stall limit."""
        self.stragglers.watch(now, self._commits.step or 0)
        if is_running and (member := self.stragglers.machine_to_replace(self._commits.step or 0)):
            yield self._reassign(member, str(member.status.slowdown))
        elif is_running and self.stragglers.lacks_spare and self.resizing.would_shrink:
            stuck = next(member for member in self._membership.working if member.is_stuck)
            reason = f"the run goes on without {stuck.status.machine}: {stuck.status.slowdown}"
            stuck.is_set_aside = True
            yield Abort(Fault(Cause.STRAGGLER, reason, min(stuck.ranks)))

    def _admit_saves(self, now: float, state: GenerationState) -> bool:
        statuses = (member.status for member in self._membership.working)
        rooms = (status.room if status.joined == state.generation else None for status in statuses)
        return state.ledger.review(now, self._commits, rooms, self._effects)

    def _confirm(self, now: float, state: GenerationState, is_stopping: bool) -> Iterator[Decision]:
        """Has the workers confirm the latest commit if that is due. They keep trying, unless the run is to stop."""
        confirming, step = state.confirming, state.window.run_until
        if is_stopping and confirming.has_given_up:
            yield End(f"Could not save step {step} before stopping: {confirming.error}")
        elif confirming.ask(now, state.ends.restarts):
            yield Tell.WORKING

    def _compare_batches(self, state: GenerationState) -> Iterator[Decision]:
        """If a batch is disputed, this saves the step before, and then ends the generation."""
        members, window = self._membership.members, state.window
        state.compare_batches(self._commits.batches, lambda agent: members[agent].status.machine)
        if (dispute := state.dispute) is None or dispute.step > window.last_step:
            return
        if window.save_before_failure(dispute.step - 1):
            yield Tell.WORKING
        if max(window.settled, state.start.step) >= dispute.step - 1 and not state.rescue:
            suspect = min(members[dispute.agent].ranks) if dispute.agent else None
            yield Abort(Fault(Cause.ERROR, dispute.reason, suspect, dispute.step))

    def _grant_set_batches(
        self, now: float, config: CoordinatorConfig, state: GenerationState, is_stopping: bool
    ) -> Iterator[Decision]:
        step, patience_s = state.window.finished + 1, config.stall_limit_s if state.ends.owes_steps else 0.0
        if state.sets.extend(lambda agent: self._membership.members[agent].status.machine):
            yield Tell.WORKING
        elif (is_stopping or state.ends.has_leavers) and state.sets.give_up_if_stuck(step, now, patience_s):
            reason = f"step {step} is left for later, because the next batch of its evaluation has not come"
            self._record("waiting", reason=reason)
            if state.window.abandoned == step - 1:  # Its files are being deleted, so only a replay can save it.
                yield Abort(Fault(Cause.STRAGGLER, reason))
            state.window.close_at_finished()
            state.ends.settle_for_granted()
            yield Tell.WORKING

    def _is_healed(self, state: GenerationState) -> bool:
        """Returns whether every working machine has all its copies of the kept commits."""
        statuses = (member.status for member in self._membership.working)
        return all(status.joined == state.generation and status.is_healed for status in statuses)

    def _grow(self, state: GenerationState) -> Iterator[Decision]:
        """Asks for a save when a larger mesh can be filled, and ends the generation once that is committed."""
        window, committed = state.window, self._commits.step or 0
        is_in_time = state.start.step < window.run_until < window.last_step and window.abandoned is None
        if not (is_in_time and self.resizing.would_grow):
            state.ends.withdraw(Party.GROWTH)  # The save has failed, or a machine has gone again.
        elif Party.GROWTH not in state.ends:
            state.ends.ask(Party.GROWTH)
            yield Tell.WORKING
        elif state.confirming.has_given_up:
            state.ends.withdraw(Party.GROWTH)
        elif committed >= state.ends.step_of(Party.GROWTH) and state.ends.is_settled(Party.GROWTH):
            yield Abort(Fault(Cause.MOVE, "the run goes on with a larger mesh"))

    def _settle_save(
        self, now: float, config: CoordinatorConfig, state: GenerationState, report: m.SaveReport, is_stopping: bool
    ) -> Iterator[Decision]:
        """Commits a save that succeeded. One that failed is skipped, unless nothing later can be saved instead."""
        yield from self.corruption.judge_save(config, state, report)
        if differing := replicas.find_disagreement(report.replicas, report.step):
            self.corruption.be_wary(report.step)
            yield Abort(Fault(Cause.DIVERGENCE, differing.reason, differing.suspect, report.step))
            return
        if state.lost_shard:
            self._record("save_failed", step=report.step, reason=state.lost_shard)
            state.save_error = state.lost_shard
            state.settle(now, report.step, is_committed=False)
            if state.window.save_soon() > report.step:
                self._commits.discard_failed_save(state)
            yield Tell.ALL
            return
        if not report.error:
            self.interval.cost_s = report.cost_s
            self._commits.write(state, report, len(config.rank_order))
            return
        if not report.is_called_off:
            self._record("save_failed", step=report.step, reason=report.error)
            state.save_error = report.error
            if report.is_disk_full or report.room == 0:
                self._commits.found_disk_full()
        failed = [self._membership.members[agent] for agent in state.failed_to_save(report.step)]
        state.settle(now, report.step, is_committed=False)
        is_awaited = is_stopping or state.ends.is_left_after(report.step)
        may_move = config.copies and failed and not is_awaited
        if (is_awaited or state.window.is_wanted(report.step)) and state.window.may_try_again:
            state.window.save_soon()
        elif may_move and (member := self.stragglers.machine_to_leave_out(failed, self._commits.step or 0)):
            yield self._reassign(member, f"every save has failed, last with: {report.error}")
        elif report.step < state.window.last_step:
            if report.step < state.window.run_until:
                self._commits.discard_failed_save(state)
            yield Tell.ALL
        elif is_stopping:
            self._commits.discard_failed_save(state)
            yield End(f"Could not save step {report.step} before stopping: {report.error}")
        elif report.step < config.last_step and not is_awaited:
            state.window.save_soon()  # Only its plan ends here. The workers keep the state until the disk takes it.
        else:
            ranks = {rank for member in failed for rank in member.ranks}
            unsaved = (rank for rank in config.rank_order if rank in ranks and rank not in report.checksums)
            yield Abort(Fault(Cause.STORAGE, report.error, next(unsaved, min(failed[0].ranks) if may_move else None)))

    def _reassign(self, member: Member, reason: str) -> Abort:
        """Moves a machine's ranks to spares. Work goes on from the latest commit."""
        fault = Fault(Cause.STRAGGLER, f"a spare takes over from {member.status.machine}: {reason}", min(member.ranks))
        committed = self._commits.step or 0
        self._membership.reassign([member], self._membership.spares_for([member], committed), committed)
        return Abort(fault)

    def _record(self, event: str, **fields: object) -> None:
        self._effects.append(s.Record(event, fields))


def _has_restored(config: CoordinatorConfig, state: GenerationState, is_healed: bool) -> bool:
    """Returns whether the state that the generation starts from has proved to be whole.

    A step shows that, or the save of a run that has no steps. With neither to do, each machine must have verified its
    copies.
    """
    if state.window.finished > state.start.step or ((report := state.complete_save()) and not report.error):
        return True
    return config.verifies_last_commit and is_healed
