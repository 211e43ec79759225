"""How the plans for smaller meshes are made, recorded and kept."""

import asyncio
import contextlib
import sys
import time
from types import SimpleNamespace

import msgspec
import pytest

from meshcut import commits, runtime
from meshcut.backends.executable import Bundle
from meshcut.commits.course import Course, Resize
from meshcut.errors import BadInput
from meshcut.runtime.launch.plans import certify_smaller
from meshcut.runtime.launch.prepare import prepare_run
from meshcut.runtime.other_plans import describe_cost
from meshcut.runtime.services import plan_keeper
from meshcut.runtime.services.plan_keeper import PlanKeeper
from meshcut.system.processes import MemoryFile
from tests.commits.support import run_of
from tests.simulation.arithmetic import schema

JOB = """
import os, jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh, quirk=""):
    assert quirk != "refuses" or mesh["data"] == 4
    assert quirk != "outage" or "OUTAGE" not in os.environ
    if quirk == "crashes" and mesh["data"] == 3:
        os._exit(1)
    rows = 3 * mesh["data"] if quirk == "batch" else 12

    def step(w, x):
        x = jax.lax.with_sharding_constraint(x, P("data"))
        rate = {"rate": mesh, "reads": jax.sharding.get_abstract_mesh().shape}.get(quirk, {"data": 4})["data"]
        return w + rate * x.sum(), {}

    batch = lambda number: np.ones(rows, np.float32)
    valid = meshcut.Evaluation(lambda w, x: {"sum": x.sum()}, np.ones(24, np.float32), batch_size=2 * mesh["data"])
    rules, sets = {".*": P("data")}, {"valid": valid} if quirk == "evaluates" else {}
    return meshcut.Job(mesh, lambda key: jnp.zeros(12_000_000), batch, step, rules, rules, evaluations=sets)
"""


def prepared(tmp_path, quirk: str = "", min_workers: int = 3, **options):
    (path := tmp_path / "shrinking_job.py").write_text(JOB)
    training = runtime.Training(
        path, {"data": 4}, 9, tmp_path / "run", {"quirk": quirk}, compiler_options=options, min_workers=min_workers
    )
    return prepare_run(training, runtime.Cluster(), training.job_source, print)


def results_of(run) -> list:
    return list(certify_smaller(run.program, run.plans.recipe, run.plans.orders(run.policy.min_workers, Course(), 0)))


@pytest.fixture(autouse=True)
def own_importers(monkeypatch):
    monkeypatch.setattr("sys.meta_path", list(sys.meta_path))


@pytest.mark.parametrize("quirk", ["batch", "rate", "refuses"])
def test_a_smaller_mesh_runs_the_very_same_program_whatever_build_makes_of_it(tmp_path, quirk):
    (result,) = results_of(run := prepared(tmp_path, quirk))
    assert result.plan.mesh == {"data": 3} and result.plan.stored.program_hash == run.run.program_hash


def test_a_smaller_mesh_evaluates_the_batches_that_are_made_for_the_runs_own(tmp_path):
    (result,) = results_of(prepared(tmp_path, "evaluates"))
    (leaf,) = msgspec.msgpack.decode(result.bundle, type=Bundle).batch_of("evaluate/valid")
    assert leaf.shape == (8,)


def test_a_step_that_reads_the_mesh_gets_no_smaller_plan(tmp_path):
    (result,) = results_of(prepared(tmp_path, "reads"))
    assert "could not go on. On data=3 the step would compute something else" in describe_cost(result.figures)


def test_a_mesh_that_does_not_fit_under_the_runs_cap_gets_no_plan(tmp_path):
    three, two = (result.plan.bounds["peak_bytes"] for result in results_of(prepared(tmp_path, min_workers=2)))
    results = results_of(prepared(tmp_path, min_workers=2, memory=(three + two) // 2))
    assert [result.figures["fits"] for result in results] == [True, False]


def test_the_keeper_outlasts_its_planner_and_its_coordinator_and_follows_the_log(tmp_path):
    run, offers = prepared(tmp_path, "crashes", min_workers=2), []

    async def keep(path: str, may_plan: bool, course: Course = Course()) -> None:
        plans = msgspec.structs.replace(run.plans, results_path=path, course=course)
        setup = SimpleNamespace(plans=plans, policy=run.policy, program=msgspec.msgpack.encode(run.program), machine="")
        keeper = PlanKeeper(setup, SimpleNamespace(feed=offers.append, perform=print, done=asyncio.Future()))
        task = asyncio.create_task(keeper.keep_planning(SimpleNamespace(may_plan_ahead=may_plan, slots=4)))
        await asyncio.sleep(0)
        while may_plan and offers[-1].pending and not task.done():
            await asyncio.sleep(0.05)
        keeper.close()

    with contextlib.closing(MemoryFile("plans")) as file:
        asyncio.run(keep(file.path, may_plan=True))
        (plan,) = offers[-1].ready
        assert plan.workers == 2 and not offers[-1].pending

        with open(file.path, "ab") as results:
            results.write(b"torn")
        asyncio.run(keep(file.path, may_plan=False, course=Course(plans=(plan.stored,))))
        assert offers[-1].ready == (plan,) and not offers[-1].pending

        rivals = msgspec.structs.replace(plan.stored, plan_hash="another coordinator's")
        asyncio.run(keep(file.path, may_plan=False, course=Course(plans=(rivals,))))
        assert not offers[-1].ready and offers[-1].pending == ((0, 2),)


def test_a_mesh_that_a_passing_error_left_without_a_plan_gets_one_when_it_is_needed(tmp_path, monkeypatch):
    run, fits = prepared(tmp_path, "outage", min_workers=3), []
    monkeypatch.setenv("OUTAGE", "1")
    monkeypatch.setattr(plan_keeper, "RETRY_S", 0.0, raising=False)

    def record(event) -> None:
        fits.append(event.fields["fits"])
        monkeypatch.delenv("OUTAGE", raising=False)

    async def keep(path: str) -> None:
        plans = msgspec.structs.replace(run.plans, results_path=path)
        setup = SimpleNamespace(plans=plans, policy=run.policy, program=msgspec.msgpack.encode(run.program), machine="")
        keeper = PlanKeeper(setup, SimpleNamespace(feed=print, perform=record, done=asyncio.Future()))
        coordinator = SimpleNamespace(may_plan_ahead=True, slots=3, plan=SimpleNamespace(workers=4))
        task, deadline = asyncio.create_task(keeper.keep_planning(coordinator)), time.monotonic() + 240
        while not (any(fits) or task.done()) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        keeper.close()

    with contextlib.closing(MemoryFile("plans")) as file:
        asyncio.run(keep(file.path))
    assert fits == [False, True]


@pytest.mark.parametrize("goes_back", [True, False])
def test_a_resize_shares_the_fate_of_a_proposed_rollback(tmp_path, goes_back):
    log, own = commits.open_log(tmp_path), {"data": 4}

    def go_on(step: int, workers: int) -> None:
        course = log.as_proposed().run.course
        log.record_course(course.going_on(Resize(step, {"data": workers}), own, schema(workers), None))

    log.begin_generation("leader")
    log.record_run(run_of(schema(4)))
    log.commit(5, [1] * 4, keep=None)
    go_on(10, 3)
    log.commit(20, [1] * 3, keep=None)
    log.begin_generation("leader")
    log.record_run(log.run, back_to_step=5)
    go_on(5, 2)
    log.roll_back() if goes_back else log.withdraw_proposal()

    log = commits.open_log(tmp_path)
    assert log.run.course.resizes == ((5, {"data": 2}) if goes_back else (10, {"data": 3}),)
    assert (log.checkpoint().schema.mesh.size, log.checkpoint().batch_mesh.size) == (4 if goes_back else 3, 4)


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        ({"min_workers": 5}, "the whole mesh has 4"),
        ({"min_workers": 0}, "at least 1"),
        ({"shrink_after_s": -1.0}, "0 or more"),
        ({"shrink_after_s": float("nan")}, "0 or more"),
        ({"min_workers": 2, "meshes_from": "other"}, "Drop --min-workers"),
    ],
)
def test_bad_flags_are_refused(flags, words):
    with pytest.raises(BadInput, match=words):
        runtime.Training("job.py", {"data": 4}, 9, "run", **flags)
