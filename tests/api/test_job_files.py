"""A job file runs in a process of its own, and its caller notices as little of that as it can."""

import enum
import gc
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import jax
import psutil
import pytest

import meshcut
from meshcut.api import file_plan
from meshcut.job import JobSpec, load_job
from tests.runtime.commands import eventually, is_gone

pytestmark = pytest.mark.processes

JOB = """
import os, time, warnings
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

class Own(DeprecationWarning, UserWarning):
    pass

def build(mesh, action="None"):
    eval(action)
    step = lambda w, x: ({"w": w["w"] + x.T @ x}, {"bytes": jnp.zeros((), float).dtype.itemsize})
    batch = lambda n: np.float32(jax.random.normal(jax.random.key(n), (8, 4)))
    return meshcut.Job(mesh, lambda key: {"w": jnp.zeros((4, 4))}, batch, step, {}, {"": P("d")})
"""
MESH = {"d": 2}


@pytest.fixture
def job(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB)
    return path


def answers(plan, other):
    members = plan.parallelism, plan.time_spent, plan.warnings, plan.transfers, plan.reasons(plan.transfers)
    return *members, plan.why(array="w"), plan.text(), plan.compare(other), "<html" in plan.html(), repr(plan)


def test_a_plan_answers_as_one_of_a_built_job_does_even_after_its_process_has_gone_and_its_file_too(job, tmp_path):
    built = meshcut.plan(load_job(JobSpec(str(job)), MESH))
    built.title = job.name
    expected = answers(built, built)
    before = set(psutil.Process().children())  # Compiling here has left an idle compiler, which ends in its own time.
    plans = [meshcut.plan(job, MESH) for _ in range(file_plan.MOST_PROCESSES + 1)]
    assert len(children := set(psutil.Process().children()) - before) == file_plan.MOST_PROCESSES
    job.write_text("")
    assert answers(plans[-1], built) == answers(plans[0], plans[1]) == expected
    with pytest.raises(meshcut.BadInput, match="No array is called"):
        plans[0].why("nothing")
    plans[0].save(tmp_path / "plan")
    assert (tmp_path / "plan").read_bytes() == built.compiled.plan_file and "stablehlo" in plans[0].stablehlo()
    del plans
    gc.collect()
    assert all(map(is_gone, children)) and not set(psutil.Process().children()) - before


def test_errors_and_warnings_come_back_to_any_thread(job):
    with pytest.warns(DeprecationWarning, match="careful"), pytest.raises(meshcut.DoesNotFit):
        meshcut.plan(
            job,
            MESH,
            memory=8,
            settings={"action": "warnings.simplefilter('default') or warnings.warn('careful', Own)"},
        )
    with ThreadPoolExecutor() as pool:
        calls = [pool.submit(meshcut.check, job, MESH, settings={"action": each}) for each in ("1 / 0", "os._exit(7)")]
        plan = pool.submit(meshcut.plan, job, MESH)
    assert "ZeroDivisionError" in str(error := calls[0].exception()) and "job.py:10" in str(error)
    assert type(error) is meshcut.BadInput and "exited with code 7" in str(calls[1].exception())
    assert plan.result().text()


def test_the_callers_settings_of_jax_count(job, tmp_path):
    with jax.enable_x64():
        assert meshcut.train(job, MESH, steps=1, run_dir=tmp_path / "run", observers=[]).metrics == {"bytes": 8}


def test_a_setting_of_a_class_that_only_the_caller_has_is_passed_as_a_string_or_refused(job):
    class Action(enum.StrEnum):
        NOTHING = "None"

    class Other:
        pass

    assert meshcut.plan(job, MESH, settings={"action": Action.NOTHING}).plan_hash
    with pytest.raises(meshcut.BadInput, match="cannot be given a Other"):
        meshcut.plan(job, MESH, settings={"action": Other()})


def test_an_observers_exception_ends_the_run_and_is_the_callers_own(job, tmp_path):
    class Enough(Exception):
        pass

    def observe(event):
        if event["event"] == "step":
            family.extend(psutil.Process().children(recursive=True))
            raise Enough

    family, before = [], psutil.Process().children(recursive=True)
    with pytest.raises(Enough):
        meshcut.train(job, MESH, steps=10**9, run_dir=tmp_path / "run", observers=[observe])
    eventually(lambda: all(is_gone(each) for each in family if each not in before), 10)


CALLER = """
import meshcut, sys
def observe(event):
    if event["event"] == "step" and event["step"] == 1:
        print(flush=True)
try:
    options = {"settings": {"action": sys.argv[1]}, "observers": [observe]}
    meshcut.train("job.py", {"d": 2}, steps=10**9, run_dir="run", **options)
except meshcut.StoppedEarly as stop:
    result = stop.result
    print(*(result.stopped_by, result.committed_step > 0, "jax" in sys.modules) if result else [stop.code])
    raise
"""
STUCK = "print(flush=True) or time.sleep(600)"


@pytest.mark.parametrize(
    ("action", "send", "number", "printed"),
    [
        ("None", os.kill, signal.SIGINT, "2 True False"),
        ("None", os.killpg, signal.SIGINT, "2 True False"),
        ("None", os.kill, signal.SIGTERM, "15 True False"),
        ("None", os.kill, signal.SIGKILL, ""),
        (STUCK, os.killpg, signal.SIGINT, "130"),
    ],
)
def test_a_signal_to_the_caller_reaches_the_run_and_leaves_no_process(job, action, send, number, printed):
    command, pipes = [sys.executable, "-c", CALLER, action], {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with psutil.Popen(command, cwd=job.parent, text=True, start_new_session=True, **pipes) as caller:
        caller.stdout.readline()
        family = caller.children(recursive=True)
        send(caller.pid, number)
        output, errors = caller.communicate(timeout=60)
    assert output.strip() == printed and (not printed or "Traceback" not in errors), errors
    assert caller.returncode == (128 + number if printed else -number)
    eventually(lambda: all(map(is_gone, family)), 10)
