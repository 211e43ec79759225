"""The fixed-seed share of the campaign: every kind of fault once, and some pairs. See docs/internals/checker.md."""

import fcntl
import json
import subprocess
import time

import pytest

from checker import report
from checker.campaign import default_lanes, judge_campaign, play, run_campaign
from checker.judge import judge
from checker.kinds import KINDS
from checker.record import Record
from checker.schedule import FLIPS, NOT_ON_ENGINE, PASSING_FAULTS, REWRITTEN, STAGED, draw_for_a_bucket, draw_scenarios
from checker.system import System
from tests.support.needs import needs_checker

PROMISES = """one-device same-bits memory synced-first no-lost-commit whole-steps readable fencing damage history abort
    stall slow-machine audit resize own-directory no-false-abort progress exit-codes clean-stop kept-step"""
SCENARIOS = draw_scenarios(rounds=1, seed=0, only=None, layouts=None)


@pytest.fixture
def out(tmp_path_factory, worker_id):
    """The campaign's folder, which all of pytest's workers share."""
    own = tmp_path_factory.getbasetemp()
    folder = (own if worker_id == "master" else own.parent) / "campaign"
    folder.mkdir(exist_ok=True)
    return folder


@pytest.fixture(autouse=True)
def keep_a_failing_record(request, out, tmp_path):
    """Copies a failed test's records to build/failed-records, since later runs of pytest delete its own folders."""
    failures = request.session.testsfailed
    yield
    if request.session.testsfailed > failures:
        folder = out if "system" in request.fixturenames else tmp_path
        if scenario := request.node.funcargs.get("scenario"):
            folder /= scenario.name
        kept = request.config.rootpath / "build" / "failed-records" / time.strftime("%Y%m%d-%H%M%S")
        kept.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", "-a", folder, kept], check=True)
        print(f"The record is kept in {kept}.")


@pytest.fixture
def system(out):
    return System(cache=str(out / "cache"))


def play_once(system, scenario, out):
    """Plays a scenario unless another test has, and waits if another test is playing it."""
    with (out / f"{scenario.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (out / scenario.name).exists():
            play(system, scenario, out / scenario.name)


@pytest.mark.processes
@pytest.mark.first
@pytest.mark.timeout(2400)
@needs_checker
@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario.name)
def test_no_promise_breaks_in_a_scenario(system, scenario, out):
    """This judges the run by itself. The next test also holds it against a run without faults."""
    play_once(system, scenario, out)
    verdict = judge(Record.read(out / scenario.name))
    assert not verdict.violations, f"{report.violations(verdict)}\nThe record is in {out / scenario.name}."


@pytest.mark.processes
@pytest.mark.timeout(2400)
@needs_checker
def test_no_promise_breaks_under_any_kind_of_fault(system, out):
    for scenario in SCENARIOS:
        play_once(system, scenario, out)
    verdict = judge_campaign(system, SCENARIOS, out, default_lanes())
    print(report.summary(verdict))
    assert not verdict.violations, report.violations(verdict)
    assert verdict.faults.keys() == KINDS.keys() - NOT_ON_ENGINE["native"]
    assert verdict.checked.keys() >= set(PROMISES.split())


@pytest.mark.parametrize(("workload", "words"), [(REWRITTEN, ["microbatches", "recompute"]), (STAGED, ["pipeline"])])
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_the_campaign_has_the_rewrites_that_it_claims(workload, words, engine):
    system = System(engine=engine)
    flags = [*workload.arguments(), *system.train_flags(workload), f"--engine={engine}", "--json"]
    printed = subprocess.check_output([*system.command, "plan", *flags], text=True)
    rewrites = " ".join(json.loads(printed.splitlines()[-1])["rewrites"])
    assert all(word in rewrites for word in words), rewrites


@pytest.mark.processes
@needs_checker
def test_the_jax_engine_under_flipped_bits(tmp_path):
    scenarios = draw_scenarios(rounds=1, seed=0, only=FLIPS, layouts=["shared"], engine="jax")
    verdict = run_campaign(System(cache=str(tmp_path / "cache"), engine="jax"), scenarios, tmp_path, default_lanes())
    assert not verdict.violations, report.violations(verdict)
    assert verdict.faults.keys() >= set(FLIPS)


@pytest.mark.processes
@needs_checker
def test_the_jax_engine_under_a_lost_address_lost_packets_and_a_rejecting_firewall(tmp_path):
    scenarios = draw_scenarios(rounds=1, seed=0, only=PASSING_FAULTS, layouts=["shared-spare"], engine="jax")
    verdict = run_campaign(System(cache=str(tmp_path / "cache"), engine="jax"), scenarios, tmp_path, default_lanes())
    assert not verdict.violations, report.violations(verdict)
    assert verdict.faults.keys() >= {"lost-address", "lost-large-packets", "rejecting-firewall"}


@pytest.mark.processes
@pytest.mark.needs("minio")
@pytest.mark.timeout(2400)
@needs_checker
def test_a_run_in_a_bucket_under_ordinary_faults(tmp_path):
    kinds = ["kill-worker-in-save", "pause-leader-in-commit", "kill-machine", "partition", "clock-jump"]
    scenarios = draw_for_a_bucket(rounds=1, seed=0, only=kinds, layouts=["shared-spare"])
    verdict = run_campaign(System(cache=str(tmp_path / "cache")), scenarios, tmp_path, default_lanes())
    assert not verdict.violations, report.violations(verdict)
    assert verdict.faults.keys() >= set(kinds)
