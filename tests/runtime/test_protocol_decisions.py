"""Single decisions of the protocol. tests/simulation has whole runs."""

import pytest
from msgspec.structs import replace

from meshcut.commits import Placement, Retained, Save
from meshcut.runtime.protocol import Agent, Coordinator, CoordinatorConfig, Timing
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.pacing import CheckpointInterval, StepWindow


def run_without_commits(window: StepWindow) -> None:
    now = 0.0
    while window.extend(now, batches_until=window.last_step):
        for step in range(window.finished + 1, window.run_until + 1):
            now += 0.2
            window.finish(now, step)


def test_training_waits_at_the_third_save_point_when_commits_fall_behind():
    window = StepWindow(None, 1000, 10, CheckpointInterval(0.0))
    run_without_commits(window)
    assert (window.saves, window.run_until) == ([10, 20], 29)
    window.settle(60.0, 10)
    run_without_commits(window)
    assert (window.saves, window.run_until) == ([20, 30], 39)


def test_automatic_saves_are_left_out_instead_of_waited_for():
    window = StepWindow(None, 1000, None, CheckpointInterval(0.0))
    run_without_commits(window)
    assert (len(window.saves), window.run_until) == (2, 999)


def test_an_agent_collects_once_it_knows_its_disk_and_copies_the_oldest_save_first():
    agent, retained = Agent("agent", "here", 1, Timing()), Retained(1, None, None)

    def handle(kind: type, *events) -> list:
        return [effect for event in events for effect in agent.handle(0.0, event) if isinstance(effect, kind)]

    def assignment(serial: int, **fields) -> s.CoordinatorSaid:
        given = {"generation": 1, "serial": serial, "lease_until": 5.0, "program": "program", "ranks": (0,)}
        return s.CoordinatorSaid(0, m.Assignment(**given, sent_at=0.0, retained=retained, **fields))

    worker = next(spawn.child for spawn in handle(s.Spawn, assignment(1)) if spawn.role is s.Role.WORKER)
    assert handle(s.Collect, s.ProgramFetched("program", 8, 100)) == [s.Collect(retained)]
    start = assignment(2, grant=m.Grant(2, (1, 2), 0, -1), start=m.Start(0, None, Placement((), 2), (b"worker",)))
    handle(s.Effect, s.ChildStarted(worker, 1), s.ChildSaid(worker, m.Ready(b"worker")), start)
    written = [s.ChildSaid(worker, m.Saved(1, m.SaveReport(step, {0: 7}))) for step in (1, 2)]
    assert [copy.save.step for copy in handle(s.Replicate, *written)] == [1]
    assert [copy.save.step for copy in handle(s.Replicate, s.Replicated(Save(1, 1), None))] == [2]


def test_an_agent_without_a_lease_starts_no_worker_for_the_ranks_that_it_had():
    agent = Agent("agent", "here", 1, Timing())
    assignment = m.Assignment(generation=1, serial=1, lease_until=5.0, sent_at=0.0, program="program", ranks=(0,))
    spawns = [effect for effect in agent.handle(0.0, s.CoordinatorSaid(0, assignment)) if isinstance(effect, s.Spawn)]
    agent.handle(0.0, s.ProgramFetched("program", 8, 100))
    effects = [effect for spawn in spawns for effect in agent.handle(60.0, s.ChildStarted(spawn.child, 1))]
    assert not any(isinstance(effect, s.Record) for effect in effects)
    renewed = agent.handle(60.0, s.CoordinatorSaid(0, replace(assignment, serial=2, lease_until=65.0)))
    assert [effect.event for effect in renewed if isinstance(effect, s.Record)] == ["worker_started"]


def test_a_standby_does_not_depose_a_leader_of_whom_only_one_agent_has_told_it_yet():
    standby = Coordinator(0.0, CoordinatorConfig("program", (0, 1), last_step=10, index=1, num_coordinators=2))
    statuses = [m.Status(name, name, slots=1) for name in ("first", "second", "spare")]
    effects = [effect for status in statuses for effect in standby.handle(0.0, status)]
    effects += standby.handle(0.9, replace(statuses[0], generation=2, led=True, ranks=(0,)))
    assert not any(isinstance(effect, s.BeginGeneration) for effect in effects)


@pytest.mark.parametrize(
    ("cost_s", "age_s", "failures", "interval_s"),
    [(0.03, 10, 0, 1.5), (0.03, 86_400, 0, 72.2), (2.0, 10, 0, 49.4), (2.0, 300, 9, 12.0)],
    ids=["cheap and young", "proven reliable", "dear and young", "dear and failing"],
)
def test_the_commit_interval_is_short_while_that_is_cheap_and_the_failure_rate_unknown(
    cost_s, age_s, failures, interval_s
):
    interval = CheckpointInterval(now=0.0)
    interval.cost_s, interval.failures = cost_s, failures
    assert interval.interval_s(age_s) == pytest.approx(interval_s, rel=0.01)


@pytest.mark.parametrize("cut_off", ["a", "b"])
def test_a_machine_that_is_cut_off_is_replaced_even_if_it_always_names_its_peer_first(cut_off):
    membership = Membership((0, 1))
    members = {name: membership.hear(0.0, m.Status(name, name, slots=1)) for name in "abc"}
    membership.assign()
    for failures in range(4):
        (rank,) = members[cut_off].ranks
        membership.suspect(m.Fault(m.Cause.LINK, "cut", suspect=1 - rank, found_by=rank), is_recurring=failures > 0)
        membership.assign()
    assert {member.status.machine for member in membership.working} == set("abc") - {cut_off}


def test_one_stall_of_the_disk_does_not_lengthen_the_commit_interval_but_a_slow_disk_does():
    interval = CheckpointInterval(now=0.0)
    for began_at, settled_at in [(1.0, 1.1), (2.0, 42.0), (3.0, 42.1)]:  # The stall holds up two saves.
        interval.time_save(began_at, settled_at)
        assert interval.interval_s(settled_at) == interval.SHORTEST_S
    for began_at in (50.0, 70.0):
        interval.time_save(began_at, began_at + 10)
    assert interval.interval_s(80.0) == 15
