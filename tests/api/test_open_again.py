"""A process that opens one job file after another imports each once, and never trains a stale text in silence."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.processes

JOB = """
import jax.numpy as jnp, numpy as np, meshcut
{}
def step(w, x): return w + x, {{"rate": jnp.float32(RATE)}}
def build(mesh): return meshcut.Job(mesh, lambda key: jnp.zeros(1), lambda n: np.ones(1, np.float32), step)
"""
CALLER = """
import itertools, meshcut, os, pathlib, sys
numbers = itertools.count()
def opened(path):
    with meshcut.open(path, {"data": 1}, run_dir=f"runs/{next(numbers)}", observers=[]) as run:
        print(int(run.step()["rate"]))
"""


def printed_by(folder, files, program):
    for name, text in (files | {"caller.py": CALLER + program}).items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)
    done = subprocess.run([sys.executable, "caller.py"], cwd=folder, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout


REFUSED = """
def refused(path, *words):
    try:
        opened(path)
    except meshcut.BadInput as refusal:
        assert all(word in str(refusal) for word in words), refusal
        print("refused")
"""


def test_an_edit_or_another_variable_is_refused_until_the_module_is_reloaded(tmp_path):
    files = {
        "job.py": JOB.format("import os, config; RATE = int(os.environ['RATE']) + config.X"),
        "config.py": "X = 10",
    }
    program = """
from importlib import reload
os.environ["RATE"] = "1"
opened("job.py")
os.environ["RATE"] = "2"
refused("job.py", "$RATE has changed", "importlib.reload")
reload(sys.modules["job"])
opened("job.py")
pathlib.Path("config.py").write_text("X = 200")
refused("job.py", "config.py", "has been edited")
reload(sys.modules["config"]), reload(sys.modules["job"])
opened("job.py")
"""
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["11", "refused", "12", "refused", "202"]


def test_no_job_gets_the_modules_of_another_folders_job(tmp_path):
    files = {f"{name}/job.py": JOB.format("from shared import RATE") for name in "ab"}
    files |= {"a/config.py": "X = 1", "b/config.py": "X = 2", "config.py": "X = 3", "mine.py": "X = 0"}
    files |= {"shared.py": "import config, mine; RATE = config.X + mine.X", "d/job.py": JOB.format("RATE = 4")}
    program = """
import mine
mine.X = 10
opened("a/job.py")
refused("b/job.py", "b/config.py", "a/config.py")
print(int(meshcut.train("c/job.py", {"data": 1}, steps=1, run_dir="runs/c", observers=[]).metrics["rate"]))
opened("d/job.py")
"""
    files["c/job.py"] = JOB.format("from config import X as RATE")
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["11", "refused", "3", "4"]


def test_a_module_of_the_callers_does_not_stand_in_for_the_jobs(tmp_path):
    files = {"a/job.py": JOB.format("from config import RATE"), "a/config.py": "RATE = 1", "config.py": "RATE = 2"}
    program = """
import config
try:
    opened("a/job.py")
except meshcut.BadInput as refusal:
    print(refusal)
"""
    assert "rename one of them" in printed_by(tmp_path, files, program)


def test_a_file_runs_once_and_keeps_what_the_caller_has_done_to_it(tmp_path):
    top = """
import jax, boxes
jax.tree_util.register_pytree_node(boxes.Box, print, print)
RATE, LOADED = 1, {}
def choose(rate):
    global RATE
    RATE = rate
"""
    program = """
with meshcut.open("job.py", {"data": 1}, run_dir="runs/first", observers=[]):
    import job
    job.choose(5)
opened("job.py")
job.LOADED["train"], job.RATE = [1], 7
opened("job.py")
"""
    files = {"job.py": JOB.format(top), "boxes.py": "class Box: pass"}
    assert printed_by(tmp_path, files, program).split() == ["5", "7"]


def test_an_assignment_that_the_top_of_the_job_has_missed_is_refused(tmp_path):
    files = {"job.py": JOB.format("from config import RATE"), "config.py": "RATE = 1"}
    program = """
import config
for config.RATE in 2, 2, 5:
    refused("job.py", "config.RATE", "importlib.reload")
__import__("importlib").reload(sys.modules["job"])
opened("job.py")
"""
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["2", "2", "refused", "5"]


def test_a_second_open_has_no_trace_of_the_first_ones_settings(tmp_path):
    top = "import jax; RATE = 1; layer = jax.checkpoint(lambda x: x * RATE)"
    job = JOB.format(top).replace("jnp.float32(RATE)", "layer(x[0])")
    job = job.replace("build(mesh): return", "build(mesh, rate): globals().update(RATE=int(rate)); return")
    program = """
for rate in "12":
    with meshcut.open("job.py", {"data": 1}, settings={"rate": rate}, run_dir=rate, observers=[]) as run:
        print(int(run.step()["rate"]))
"""
    assert printed_by(tmp_path, {"job.py": job}, program).split() == ["1", "2"]


def test_a_sweep_goes_on_although_the_jobs_batch_has_filled_a_cache(tmp_path):
    text = JOB.format("import config; SHARDS = {}").replace("(RATE)", "(config.RATE)")
    files = {"job.py": text.replace("np.ones(1, np.float32)", "SHARDS.setdefault(n // 50, np.ones(1, np.float32))")}
    program = """
import config
for config.RATE in 2, 5:
    with meshcut.open("job.py", {"data": 1}, run_dir=f"runs/{config.RATE}", observers=[]) as run:
        print([int(run.step()["rate"]) for _ in range(60)][-1])
"""
    assert printed_by(tmp_path, files | {"config.py": "RATE = 1"}, program).split() == ["2", "5"]
