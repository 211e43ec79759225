"""The recheck of a resumed run's earlier batches: the chain, the log, and the leader's part, with no process."""

import itertools
import random

import pytest

from meshcut import commits
from meshcut.commits.records import SlurmAllocation
from meshcut.job.hashes import MOST_MARKS, Chain, DataRecord
from meshcut.job.recheck import OVERDUE_S, ChainRecheck
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.rechecking import MACHINES_PATIENCE_S, Rechecking
from meshcut.runtime.protocol.recheck import RecheckRequest, take_up_recheck
from meshcut.runtime.services.log_requests import answer
from tests.commits.support import assert_holds_step, small_schema, start_run, write_step


def chain_of(last, first=1):
    """The hash of each step's batch is its number."""
    chain = Chain(first, first - 1)
    for step in range(first, last + 1):
        chain = chain.then(step)
    return chain


def rechecked(chain, changed=(), machines=3, seed=0):
    """Runs a recheck on machines that answer in any order, and lose a fifth of their ranges."""
    recheck, draw, out, now = ChainRecheck(chain, chain.first - 1, 0), random.Random(seed), [], itertools.count()
    while not (recheck.has_passed or recheck.changed):
        while len(out) < machines and (steps := recheck.hand_out(next(now))):
            out.append(steps)
        first, last = steps = out.pop(draw.randrange(len(out)))
        if draw.random() < 0.2:
            recheck.take_back(steps)
        else:
            recheck.answer(first, [step + (step in changed) for step in range(first, last + 1)], draw.random())
    return recheck


def test_the_hash_of_a_chain_is_the_one_that_released_versions_stored():
    assert chain_of(3).hash == 6793653040760349096


@pytest.mark.parametrize(("first", "last"), [(1, 1), (1, 2), (1, 32), (1, 33), (7, 200)])
def test_a_change_to_any_one_batch_is_found_and_placed_within_a_sixteenth_of_the_run(first, last):
    chain = chain_of(last, first)
    assert rechecked(chain).has_passed and len(chain.marks) <= MOST_MARKS + 1
    for step in range(first, last + 1):
        low, high = rechecked(chain, {step}, seed=step).changed
        assert low <= step <= high and high - low < max((last - first + 1) / 16, 1)


def test_a_chain_with_no_marks_is_checked_whole():
    chain = Chain(1, 50, chain_of(50).hash)
    assert rechecked(chain).has_passed and rechecked(chain, {20}).changed == (1, 50)


def test_ranges_are_sized_by_time_and_one_that_is_overdue_is_repeated():
    recheck = ChainRecheck(chain_of(1000), 0, 0)
    sizes = []
    while steps := recheck.hand_out(0.0):
        sizes.append(size := steps[1] - steps[0] + 1)
        if steps[1] < 1000:
            recheck.answer(steps[0], range(steps[0], steps[1] + 1), size * 0.02)
    assert sizes[:5] == [1, 8, 64, 100, 100]
    assert recheck.hand_out(OVERDUE_S) == (1001 - sizes[-1], 1000) and not recheck.hand_out(OVERDUE_S)


class Run:
    """A run directory, and the leader of its latest command."""

    def __init__(self, run_dir):
        self.shards, self.log = commits.Shards(run_dir), start_run(run_dir, small_schema())
        self.now = 0.0

    def commit(self, *steps, first=1):
        for step in steps:
            checksums = write_step(self.shards, self.log.run.schema, commits.Save(self.log.generation, step))
            self.log.commit(step, checksums, 1, data=DataRecord(chain_of(step, first), {}))
            self.shards.collect(self.log.retained)

    def request(self, **options):
        latest = self.log.latest
        return RecheckRequest(self.log.generation, latest and latest.step, **options)

    def lead(self, request):
        self.log.begin_generation("leader")
        self.effects = []
        self.queue = LogWriteQueue(self.effects)
        self.rechecking = Rechecking(request, self.queue, self.effects)
        self.rechecking.begin(s.LogState(None, None, self.log.retained))
        self.write()

    def write(self):
        while not self.queue.idle:
            self.queue.send(self.now)
            result = answer(self.log, self.effects.pop(), "leader")
            self.queue.answered()
            self.rechecking.recorded(self.now, result)
            self.rechecking.begin(result.log)
        self.shards.collect(self.log.retained)

    def work(self, agent="a", changed=(), error=None):
        """Has a machine make one range, and returns the first step of that, or None if it is given none."""
        if order := self.rechecking.order_for(self.now, agent, may_begin=True):
            batches = tuple(step + (step in changed) for step in range(order.first, order.last + 1))
            assert self.rechecking.hear(self.now, order.answer(agent, batches, 0.01, error))
            self.write()
        return order and order.first

    def wait(self, seconds, agents=("a",), is_trained=False):
        self.now += seconds
        self.rechecking.tick(self.now, list(agents), is_trained, list(agents))
        self.write()

    def finish(self, changed=()):
        while not self.rechecking.failure and self.work(changed=changed):
            pass

    @property
    def kept(self):
        for commit in self.log.commits:
            with self.shards.reader(self.log.checkpoint(commit.step)) as reader:
                assert_holds_step(reader)
        return [commit.step for commit in self.log.commits]


@pytest.fixture
def run(tmp_path):
    (run := Run(tmp_path)).commit(100)
    return run


def test_the_resumed_commit_is_kept_until_the_audit_has_passed(run):
    run.lead(run.request())
    run.commit(110, 120)
    assert run.kept == [100, 120] and not run.rechecking.is_over
    run.finish()
    assert run.kept == [120] and run.rechecking.is_over


def test_commands_that_end_midway_leave_the_first_commit_held_and_each_checks_from_the_start(run):
    for step in (110, 120, 130):
        run.lead(run.request())
        assert run.work() == 1
        run.wait(60)
        run.commit(step)
    assert run.kept == [100, 120, 130]
    run.lead(run.request())
    run.finish(changed={115})
    assert "steps 113 to 120" in run.rechecking.failure and "--from-step 100" in run.rechecking.failure
    assert run.kept == [100, 130] and not run.rechecking.is_over


@pytest.mark.parametrize("changed", [50, 105, 115, 125, None])
def test_chains_that_began_on_other_meshes_are_all_checked_until_an_audit_has_passed(run, changed):
    for first, step in ((1, 110), (111, 120), (121, 125), (121, 130)):
        run.lead(run.request())
        run.commit(step, first=first)
    run.lead(run.request())
    assert run.kept == [100, 110, 120, 130]
    run.finish(changed={changed})
    assert "--from-step 100" in run.rechecking.failure if changed else run.rechecking.is_over and run.kept == [130]


def test_going_back_to_the_held_commit_audits_only_up_to_there(run):
    run.lead(run.request())
    run.work(), run.wait(60), run.commit(110)
    request = RecheckRequest(run.log.generation, 100)
    run.log.record_run(run.log.run, back_to_step=100)
    run.log.roll_back()
    run.lead(request)
    run.finish(changed={105})
    assert run.rechecking.is_over and run.kept == [100]


def test_going_back_to_the_start_or_allowing_other_data_releases_the_commit(run):
    run.lead(run.request())
    run.commit(110)
    run.lead(run.request(is_waived=True))
    assert run.rechecking.is_over and run.kept == [110]
    run.lead(run.request())
    run.log.begin_generation("leader", back_to_step=0)
    assert take_up_recheck(run.log, run.request()) is None and not run.kept


@pytest.mark.parametrize("is_resume", [True, False], ids=["started with it", "started with the run"])
def test_a_standby_goes_on_with_the_leaders_audit_and_does_not_repeat_one_that_has_passed(run, is_resume):
    standbys = run.request() if is_resume else RecheckRequest(0)
    run.lead(run.request())
    run.work(), run.work(), run.wait(60), run.commit(110)
    run.lead(standbys)
    assert run.work() == 10
    run.finish()
    run.lead(standbys)
    assert run.rechecking.is_over and not run.work()


def test_a_standby_that_started_after_the_audit_began_runs_its_own(run):
    run.lead(run.request())
    run.finish()
    run.lead(run.request())
    assert run.work() == 1


def test_a_requeued_job_gets_through_an_audit_that_outlasts_every_allocation(run):
    for restarts in itertools.count():
        run.lead(run.request(allocation=SlurmAllocation("7", str(restarts))))
        run.work(), run.work(), run.wait(60)
        if run.rechecking.is_over:
            break
        run.commit(101 + restarts)
    assert restarts == 12 and run.kept == [112]


@pytest.mark.parametrize("allocation", [("7", "0"), ("8", "1"), None])
def test_any_other_command_in_slurm_checks_from_the_start(run, allocation):
    run.lead(run.request(allocation=SlurmAllocation("7", "0")))
    run.work(), run.wait(60)
    run.lead(run.request(allocation=allocation and SlurmAllocation(*allocation)))
    assert run.work() == 1


def test_the_range_of_a_machine_that_is_lost_or_lacks_the_data_goes_to_another(run):
    run.lead(run.request())
    assert run.rechecking.order_for(0, "lost", may_begin=True).first == 1
    for _ in range(5):
        run.work("b", error="no such file")
        run.wait(5, agents="ab")
    assert not run.work("b") and not run.rechecking.failure
    run.finish()
    assert run.rechecking.is_over


def test_the_run_fails_once_no_machine_can_make_an_earlier_batch(run):
    run.lead(run.request())
    for _ in range(3):
        assert not run.rechecking.failure
        run.work(error="no such file")
        run.wait(5)
    assert "no such file" in run.rechecking.failure and run.log.recheck.is_open


def test_the_audit_of_a_finished_run_does_not_wait_for_machines_for_ever(run):
    run.lead(run.request())
    run.wait(MACHINES_PATIENCE_S, agents=())
    assert not run.rechecking.lacks_machines
    run.wait(MACHINES_PATIENCE_S, agents=(), is_trained=True)
    assert run.rechecking.lacks_machines and not run.rechecking.is_over
