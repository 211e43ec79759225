"""The leader's part in `--audit`: it judges the checks of each step before that can finish or be saved.

    evidence                                           names a worker   what follows
    a repeated step differs, and is run a third time   yes              its machine is barred, and a spare goes on from
    a device is outvoted in the self-test              yes              the latest commit
    the state of a repeated step changes in memory     yes
    a step that a recovery replays has other metrics   no               back to the latest commit, and for a while all
    replicas differ at a save                          no               steps are repeated, to name a fault that recurs

protocol/repeats.py explains how a worker knows that it is at fault.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import xxhash

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator import verdicts
from meshcut.runtime.protocol.coordinator.bars import Bars
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.decisions import Abort, Decision, Tell
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.verdicts import Verdict
from meshcut.runtime.protocol.messages import Cause, Fault, SaveReport, StepMetrics
from meshcut.runtime.protocol.repeats import Checks

WARY_STEPS = 100
"""After a wrong result whose origin is not known, this many further steps are all repeated."""


class _Seen(NamedTuple):
    """What the leader remembers of a step until it is committed."""

    batches: object
    """The hash of all batches up to this step's."""
    results: int
    """A hash of its metrics, its failed check and its NaNs."""


class Corruption:
    """The leader's policy for machines that compute wrongly. It lasts from one generation to the next."""

    def __init__(
        self, membership: Membership, commits: Commits, log_queue: LogWriteQueue, effects: list[s.Effect]
    ) -> None:
        self.bars = Bars(membership, log_queue, effects)
        self._membership, self._commits, self._effects = membership, commits, effects
        self._wary_until = self._generation = self._committed = 0
        self._plan: object = None
        self._seen: dict[int, _Seen] = {}
        self._doubted = frozenset[int]()
        self._slow: set[str] = set()

    def adopt(self, log: s.LogState, config: CoordinatorConfig) -> None:
        """Takes the log as a generation begins. A machine that is let back in is watched for a while."""
        if self.bars.adopt(log.bars, config):
            self.be_wary(log.step or 0)

    def be_wary(self, step: int) -> None:
        """Has later generations repeat every step up to well beyond this one."""
        self._wary_until = step + WARY_STEPS

    def begin(self, config: CoordinatorConfig, state: GenerationState, doubted: frozenset[int]) -> None:
        """Says which steps a new generation repeats. Only steps of one plan, under one leader, are compared."""
        plan, has_led = (config.program, len(state.start.endpoints)), state.generation == self._generation + 1
        if plan != self._plan or not has_led:
            self._seen = {}
        self._plan, self._generation, self._doubted = plan, state.generation, doubted
        self.bars.note_work(state.start.step, has_missed_steps=not has_led and state.start.step > 0)
        if config.repeated_share:
            state.window.repeating.choose(config.repeated_share, self._wary_until, doubted)

    def judge_checks(self, config: CoordinatorConfig, state: GenerationState) -> Iterator[Decision]:
        """Passes the steps whose checks are all in, up to the first that needs a third run or ends the generation."""
        while (step := state.step_to_judge) is not None:
            by_agent, repeating = state.checks.of(step), state.window.repeating
            mesh = Checks.merge(list(by_agent.values()))
            if repeating.disputed == step and mesh.runs < 3:
                return
            verdict = verdicts.judge_self_test(mesh.answers) or verdicts.judge_decay(mesh.decayed, step - 1)
            if repeating.disputed == step:
                verdict = verdicts.judge_three_runs(by_agent, step)
            elif mesh.odd_runs and not verdict:
                repeating.disputed = step
                state.window.keeps.decide(step)  # The slots hold its second run, which may be the wrong one.
                yield Tell.WORKING
                return
            if verdict and config.repeated_share:
                yield from self._act(config, state, step, verdict)
            if mesh.answers and config.is_on_accelerators:
                self._report_slow({agent: checks.self_test_s for agent, checks in by_agent.items()})
            state.checks.let_pass(step)
            if repeating.release(step):
                yield Tell.WORKING

    def judge_step(
        self, config: CoordinatorConfig, state: GenerationState, done: StepMetrics, is_repeated: bool
    ) -> Iterator[Decision]:
        """Compares a step that has just finished with what it gave before a recovery, if it had got that far."""
        step, nans = done.step, state.nan_changes(done.step)
        if not is_repeated:
            self.bars.last_unrepeated = max(self.bars.last_unrepeated, step)
        if not config.repeated_share:
            return
        if self._committed != (committed := self._commits.step or 0):
            self._committed, self._seen = committed, {at: seen for at, seen in self._seen.items() if at > committed}
        results = xxhash.xxh3_64_intdigest(
            msgspec.msgpack.encode((done.metrics, done.failed_check, sorted(nans.items())))
        )
        before, now = self._seen.get(step), _Seen(self._commits.batches.chain_at(step), results)
        self._seen[step] = now
        if now.batches is None:  # A caller gave it, and may have given another before. That changes all later steps.
            self._seen = {}
        elif before and before.batches == now.batches and before.results != now.results:
            self._seen = {}
            reason = f"step {step} gave other metrics or NaNs when a recovery ran it again"
            if (
                step in self._doubted
            ):  # It was bad then, and its two runs now agree. So this generation is the sound one.
                self._record("corruption", step=step, rank=None, host=None, reason=reason)
                self.be_wary(step)
                state.window.repeating.choose(config.repeated_share, self._wary_until, self._doubted)
            else:
                yield from self._act(config, state, step, Verdict((), reason))

    def judge_save(self, config: CoordinatorConfig, state: GenerationState, report: SaveReport) -> Iterator[Decision]:
        """Ends the generation if some worker has saved other bits than its repeated step made."""
        if verdict := verdicts.judge_decay(report.decayed, report.step):
            yield from self._act(config, state, report.step, verdict)

    def _act(self, config: CoordinatorConfig, state: GenerationState, step: int, verdict: Verdict) -> Iterator[Abort]:
        """Reports a verdict, bars the machines that it names, and ends the generation."""
        culprits: dict[Member, str] = {}
        for member in self._membership.working:
            for rank in sorted(set(member.ranks).intersection(verdict.ranks)):
                reason = f"worker {rank} on {member.status.machine} {verdict.reason}"
                culprits.setdefault(member, reason)
                self._record("corruption", step=step, rank=rank, host=member.status.machine, reason=reason)
        if not culprits:
            self._record("corruption", step=step, rank=None, host=None, reason=verdict.reason)
        # Acting on GPUs would keep their wrong steps out of commits. It is off because two runs of a step have not been
        # seen to give equal bits there. Turn it on once 10,000 have (journal/repeats.md).
        if config.is_on_accelerators:
            return
        self._seen = {}  # The steps since the last commit may be wrong too.
        if culprits:
            self.bars.impose(culprits.items(), state.generation, step, verdict.is_repeatable)
            yield Abort(Fault(Cause.CORRUPTION, next(iter(culprits.values())), verdict.ranks[0], step))
        else:
            self.be_wary(step)
            yield Abort(Fault(Cause.DIVERGENCE, verdict.reason, None, step))

    def _report_slow(self, seconds: dict[str, float]) -> None:
        """Reports the machines that were slow in this self-test and in the one before."""
        slow = verdicts.slow_in_self_test(seconds)
        for agent in sorted(self._slow.intersection(slow)):
            reason = f"one of its devices takes {slow[agent]:.1f} times as long for the self-test as the others"
            self._record("slow", host=self._membership.members[agent].status.machine, reason=reason)
        self._slow = set(slow)

    def _record(self, event: str, **fields: object) -> None:
        self._effects.append(s.Record(event, fields))
