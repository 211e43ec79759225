"""Jobs on several hosts, each in a network namespace of its own."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from meshcut import rpc
from tests.runtime.commands import JOB, RANKS, STEPS, Command, eventually, train
from tests.runtime.hosts import Hosts
from tests.support.needs import needs_etcd, needs_namespaces

pytestmark = [pytest.mark.processes, needs_namespaces]

PORTS = "9000-9019"


class Lab(contextlib.ExitStack):
    """Hosts with two workers each. Their run directories are one and the same, unless there is etcd."""

    def __init__(
        self, root, hosts: int, coordinators: int, job_flags: tuple, engine: str = "native", **training
    ) -> None:
        super().__init__()
        self.root, self.job_flags, self.engine = root, job_flags, engine
        self.training = training
        self.hosts = self.enter_context(Hosts(hosts))
        self.coordinators = [f"{self.hosts[index].address}:7000" for index in range(coordinators)]
        self.etcd_flags: tuple = ()
        self.ports: tuple = "--ports", PORTS
        rpc.Secret.generate().write(root / "secret")

    def start_etcd(self) -> None:
        members = [f"{self.hosts.switch.address}:{port}" for port in (2370, 2372, 2374)]
        command = [sys.executable, "-m", "meshcut.cli", "etcd", self.root / "etcd", "--new"]
        command += ["--secret-file", self.root / "secret", "--members"]
        etcd = subprocess.Popen([*self.hosts.switch.prefix, *command, ",".join(members)], stdout=subprocess.DEVNULL)
        self.callback(etcd.wait)
        self.callback(etcd.terminate)
        self.etcd_flags = "--etcd", ",".join(f"https://{member}" for member in members)

    def run_dir(self, index: int):
        return self.root / (f"disk{index}" if self.etcd_flags else "shared") / "run"

    def start(self, index: int) -> Command:
        flags = "--coordinators", ",".join(self.coordinators), "--secret-file", self.root / "secret"
        flags += "--workers", 2, "--machine", f"host{index}", *self.ports, "--engine", self.engine
        prefix = self.hosts[index].prefix
        if index >= len(self.coordinators):
            return self.enter_context(Command("agent", *flags, run_dir=self.run_dir(index), prefix=prefix))
        flags += "--listen", self.coordinators[index], *self.etcd_flags, *self.job_flags
        return self.enter_context(train(self.run_dir(index), *flags, prefix=prefix, **self.training))


def working(run: Command) -> dict[int, str]:
    events = sorted(run.events("worker_started"), key=lambda event: event["time"])
    return {event["rank"]: event["host"] for event in events}


def ranks_on(run: Command, index: int) -> set[int]:
    return {rank for rank, host in working(run).items() if host == f"host{index}"}


def test_a_run_on_a_shared_file_system_survives_cut_links_a_paused_machine_and_a_lost_one(
    tmp_path, slowly, hurry, undisturbed
):
    with Lab(tmp_path, hosts=3, coordinators=1, job_flags=slowly) as lab:
        run = lab.start(0)
        assert "2 of 4 workers" in run.await_event("waiting")["reason"]
        second = lab.start(1)
        run.await_event("commit")

        cut_at = time.time()  # Only the workers' own links, and only one way. Heartbeats go on.
        lab.hosts[1].drop("tcp sport != 7000")
        run.await_aborts(RANKS, cut_at)
        lab.hosts[1].heal()
        run.await_recovery(cut_at)

        spare = lab.start(2)
        eventually(lambda: len(run.events("agent_started")) == 3)
        paused, paused_at = second.family(), time.time()
        for process in paused:
            process.suspend()
        run.await_aborts(ranks_on(run, 0), paused_at)
        run.await_recovery(paused_at)
        moved, woken_at = ranks_on(run, 2), time.time()
        for process in paused:
            process.resume()
        assert len(run.await_aborts(moved, woken_at)) == 2

        lost_at = time.time()
        spare.kill_all()
        run.await_aborts(RANKS - moved, lost_at)
        run.await_recovery(lost_at)

        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert second.wait() == 0


def test_a_link_that_is_cut_before_workers_connect_aborts_in_time_and_a_spare_takes_over(tmp_path, undisturbed):
    with Lab(tmp_path, hosts=3, coordinators=1, job_flags=()) as lab:
        lab.hosts[1].drop("tcp sport != 7000")
        run, _ = lab.start(0), lab.start(1)
        eventually(lambda: working(run).keys() == RANKS)
        lab.start(2)
        run.await_aborts(RANKS, run.events("worker_started")[-1]["time"])
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert set(working(run).values()) == {"host0", "host2"}


def test_a_standby_that_is_stopped_leaves_and_one_that_missed_the_end_finds_it(tmp_path, slowly, hurry, undisturbed):
    with Lab(tmp_path, hosts=3, coordinators=2, job_flags=slowly) as lab:
        commands = [lab.start(0), lab.start(1)]
        commands[0].await_event("commit")
        lab.start(2)
        led = int(commands[0].events("leading")[-1]["host"][-1])
        commands[1 - led].process.terminate()
        assert commands[1 - led].wait() == 143
        hurry.touch()
        for command in (commands[led].result(), lab.start(1 - led).result()):
            assert command["state_digest"] == undisturbed["state_digest"]


def test_a_standby_that_is_stopped_names_the_latest_commit(tmp_path, slowly):
    with Lab(tmp_path, hosts=2, coordinators=2, job_flags=slowly) as lab:
        commands = [lab.start(0), lab.start(1)]
        eventually(lambda: len(commands[0].events("coordinator_started")) == 2)
        before = commands[0].await_event("commit", time.time())
        standby = commands[1 - int(commands[0].events("leading")[-1]["host"][-1])]
        standby.process.terminate()
        result = standby.result(exit_code=143)
        assert (result["committed_step"] or 0) >= before["step"] and result["state_digest"]


def test_a_standby_does_not_exit_as_if_done_when_the_leader_is_stopped(tmp_path, slowly):
    with Lab(tmp_path, hosts=2, coordinators=2, job_flags=slowly) as lab:
        commands = [lab.start(0), lab.start(1)]
        commands[0].await_event("commit")
        eventually(lambda: len(commands[0].events("coordinator_started")) == 2)
        commands[0].await_event("commit", time.time() + 1)
        commands[int(commands[0].events("leading")[-1]["host"][-1])].process.terminate()
        assert len({command.result(exit_code=143)["committed_step"] for command in commands}) == 1


def test_a_stop_for_a_leader_that_has_just_died_ends_the_standby_that_took_over(tmp_path, slowly):
    with Lab(tmp_path, hosts=2, coordinators=2, job_flags=slowly) as lab:
        commands = [lab.start(0), lab.start(1)]
        eventually(lambda: len(commands[0].events("coordinator_started")) == 2)
        commands[0].await_event("commit", time.time() + 1)
        host = commands[0].events("leading")[-1]["host"]
        (started,) = (event for event in commands[0].events("coordinator_started") if event["host"] == host)
        os.kill(started["pid"], signal.SIGSTOP)  # It is replaced only after the standby has had time to take over.
        commands[int(host[-1])].process.terminate()
        committed = {command.result(exit_code=143)["committed_step"] for command in commands}
        assert committed == {max(event["step"] for event in commands[0].events("step"))}


@needs_etcd
def test_a_standby_gets_the_events_that_the_leaders_disk_refuses(tmp_path, slowly):
    with Lab(tmp_path, hosts=2, coordinators=2, job_flags=slowly) as lab:
        lab.start_etcd()
        commands = [lab.start(0), lab.start(1)]
        commands[0].await_event("commit")
        led = int(commands[0].events("leading")[-1]["host"][-1])
        (link := tmp_path / "link").symlink_to(tmp_path / "nowhere")  # No writer follows a link.
        link.replace(lab.run_dir(led) / "events.jsonl")
        refused_at = time.time()
        eventually(lambda: commands[led].errors.count('"event":"commit"') > 1)
        eventually(lambda: commands[1 - led].events("commit", refused_at), 10)


def test_a_lost_shard_is_named_although_nothing_is_left_to_do_and_other_machines_are_expected(tmp_path):
    with Lab(tmp_path, hosts=1, coordinators=1, job_flags=(), steps=2) as lab:
        with train(lab.run_dir(0), steps=2) as run:
            run.result()
        (missing := next(lab.run_dir(0).glob("shards/step-*2.*/rank-00001*"))).unlink()
        assert missing.name in lab.start(0).refusal(exit_code=1)


@needs_etcd
def test_on_local_disks_a_failed_rollback_keeps_the_later_commit_and_a_finished_run_is_verified(tmp_path):
    def shards(step: int, rank: str) -> list:
        return list(tmp_path.glob(f"disk*/run/shards/step-*{step}.*/rank-0000{rank}*"))

    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=("--commit-every", 2), steps=4) as lab:
        lab.start_etcd()
        run, agent = lab.start(0), lab.start(1)
        digest = run.result()["state_digest"]
        agent.wait()
        for path in shards(2, "1"):
            path.unlink()
        lab.job_flags, agent = ("--from-step", 2), lab.start(1)
        assert "rank-00001" in lab.start(0).refusal(exit_code=1)
        agent.wait()

        shutil.rmtree(lab.run_dir(1))
        lab.job_flags, agent = (), lab.start(1)
        assert lab.start(0).result()["state_digest"] == digest
        assert (len(shards(4, "?")), len(shards(2, "?"))) == (8, 6)


@needs_etcd
def test_a_finished_run_whose_machines_stay_away_is_not_called_done_and_its_addresses_stay_true(tmp_path):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=("--copies", 1), steps=2) as lab:
        lab.ports = ()  # Any port will do, so each agent's first choice is a new one.
        lab.start_etcd()
        run, agent = lab.start(0), lab.start(1)
        run.result()
        agent.wait()
        address = (lab.run_dir(0) / "address").read_text()
        assert "could not be verified" in lab.start(0).refusal(exit_code=1)
        assert (lab.run_dir(0) / "address").read_text() == address


HELD_COMPILING = """
import pathlib, runpy, sys, time
if "train" in sys.argv and "host1" in sys.argv:
    (held := pathlib.Path(__file__).with_name("held")).touch()
    while held.exists():
        time.sleep(0.05)
build = runpy.run_path({job!r})["build"]
"""


@needs_etcd
def test_a_standby_on_its_own_disk_ends_well_if_the_run_ends_while_it_compiles(tmp_path):
    (project := tmp_path / "project").mkdir()  # Apart from etcd's files, which change while the job is held.
    job, held = project / "held.py", project / "held"
    job.write_text(HELD_COMPILING.format(job=str(JOB)))
    with Lab(tmp_path, hosts=3, coordinators=2, job_flags=("--workers", 0), job=job, steps=2) as lab:
        lab.start_etcd()
        standby = lab.start(1)
        eventually(held.exists)
        lab.job_flags = ()
        lab.start(2)
        digest = lab.start(0).result()["state_digest"]
        held.unlink()
        assert standby.result()["state_digest"] == digest


def test_a_machine_that_is_told_to_stop_leaves_after_a_commit(tmp_path, hurry):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=("--set", f"hurry={hurry}", "--commit-every", STEPS)) as lab:
        run, agent = lab.start(0), lab.start(1)
        run.await_event("step")
        agent.process.send_signal(signal.SIGTERM)
        assert agent.wait() == 143
        (commit,) = run.events("commit")
        assert "2 of 4 workers" in run.await_event("waiting", commit["time"])["reason"]


@needs_etcd
def test_local_disks_survive_losing_the_coordinator_and_a_return_with_an_empty_disk(
    tmp_path, slowly, hurry, undisturbed
):
    with Lab(tmp_path, hosts=3, coordinators=2, job_flags=slowly) as lab:
        lab.start_etcd()
        commands = [lab.start(index) for index in (0, 1)]
        commands[0].await_event("commit")
        spare = lab.start(2)
        spare.await_event("agent_started")
        led = int(commands[0].events("leading")[-1]["host"][-1])
        leader, standby = commands[led], commands[1 - led]
        eventually(lambda: working(standby).keys() == RANKS)

        cut_at, cut_ranks = time.time(), ranks_on(leader, led)
        lab.hosts.unplug(led)
        leader.await_aborts(cut_ranks, cut_at)  # In its own directory, since nobody else can hear it.
        standby.await_aborts(RANKS - cut_ranks, cut_at)
        standby.await_recovery_on_local_disks(cut_at)

        leader.kill_all()
        shutil.rmtree(leader.run_dir)
        lab.hosts.plug(led)
        back_at, returned = time.time(), lab.start(led)
        standby.await_event("agent_started", back_at)
        lost_at = time.time()
        spare.kill_all()
        standby.await_recovery_on_local_disks(lost_at)
        assert ranks_on(standby, led) == cut_ranks

        hurry.touch()
        for command in (standby, returned):
            assert command.result()["state_digest"] == undisturbed["state_digest"]
            assert {event["step"] for event in command.events("step")} == set(range(1, STEPS + 1))
