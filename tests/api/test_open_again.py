"""A process that opens one job file after another trains what each file says at that time."""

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


def test_the_file_runs_again_and_so_does_an_edited_module(tmp_path):
    files = {
        "job.py": JOB.format("import os, config; RATE = int(os.environ['RATE']) + config.X"),
        "config.py": "X = 10",
    }
    program = """
for rate, text in ("1", "X = 10"), ("2", "X = 10"), ("2", "X = 20"):
    os.environ["RATE"] = rate
    pathlib.Path("config.py").write_text(text)
    opened("job.py")
"""
    assert printed_by(tmp_path, files, program).split() == ["11", "12", "22"]


def test_each_job_gets_the_modules_that_it_would_in_a_fresh_process(tmp_path):
    files = {f"{name}/job.py": JOB.format("from shared import RATE") for name in "ab"}
    files |= {"a/config.py": "X = 1", "b/config.py": "X = 2", "config.py": "X = 3", "mine.py": "X = 0"}
    files["shared.py"] = "import config, mine; RATE = config.X + mine.X"
    program = """
import mine
mine.X = 10
opened("a/job.py")
opened("b/job.py")
mine.X = 0
print(int(meshcut.train("c/job.py", {"data": 1}, steps=1, run_dir="runs/c", observers=[]).metrics["rate"]))
"""
    files["c/job.py"] = JOB.format("from config import X as RATE")
    assert printed_by(tmp_path, files, program).split() == ["11", "12", "3"]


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


REFUSED = """
def refused(path, *words):
    try:
        opened(path)
    except meshcut.BadInput as refusal:
        assert all(word in str(refusal) for word in words), refusal
        print("refused")
"""


def test_a_module_that_the_caller_uses_is_not_replaced_for_an_edit(tmp_path):
    files = {"pkg/__init__.py": "", "pkg/config.py": "RATE = 1; MORE = {'x': [0]}", "pkg/util.py": ""}
    files["job.py"] = JOB.format("from pkg import config, util; RATE = config.RATE")
    program = """
opened("job.py")
pathlib.Path("pkg/util.py").write_text("# A comment.")
from pkg import config
refused("job.py", "pkg.util has been edited", "`config`")
config.MORE["x"][0] = 1
del config
refused("job.py", "pkg.config.MORE")
sys.modules["pkg.config"].RATE = 5
refused("job.py", "pkg.config.RATE", "importlib.reload")
__import__("importlib").reload(sys.modules["pkg.util"])
opened("job.py")
"""
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["1", *["refused"] * 3, "5"]


def test_a_job_module_may_be_held_but_not_be_assigned_to(tmp_path):
    top = "import os; RATE = int(os.getenv('RATE', 1))\ndef look(n): return n"
    program = """
opened("job.py")
from job import look
look(0)
os.environ["RATE"] = "2"
opened("job.py")
import job
job.RATE = 5
refused("job.py", "job.RATE", "`settings`")
del sys.modules["job"]
opened("job.py")
"""
    assert printed_by(tmp_path, {"job.py": JOB.format(top)}, REFUSED + program).split() == ["1", "2", "refused", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each `open` runs the file again.")
def test_a_file_that_registers_a_class_opens_twice(tmp_path):
    top = "import jax, boxes; RATE = 1; jax.tree_util.register_pytree_node(boxes.Box, print, print)"
    program = """
opened("job.py")
refused("job.py", "Duplicate")
"""
    files = {"job.py": JOB.format(top), "boxes.py": "class Box: pass"}
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["1", "1"]


@pytest.mark.parametrize(
    "when",
    [
        "after",
        pytest.param("during", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="So do batches.")),
    ],
)
def test_a_value_given_to_the_jobs_setter_is_kept_or_refused(tmp_path, when):
    top = "RATE = None\ndef choose(rate):\n    global RATE\n    RATE = rate"
    job = JOB.format(top).replace("float32(RATE)", "float32(RATE or 1)")
    program = f"""
with meshcut.open("job.py", {{"data": 1}}, run_dir="runs/first", observers=[]):
    import job
{"    " * (when == "during")}job.choose(5)
refused("job.py", "job.RATE")
"""
    assert printed_by(tmp_path, {"job.py": job}, REFUSED + program).split() in (["5"], ["refused"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a call of a setter.")
def test_the_caller_may_fill_a_jobs_cache_between_two_opens(tmp_path):
    files = {"job.py": JOB.format("RATE, LOADED = 1, {}\ndef data(): return LOADED.setdefault('train', [1])")}
    program = "opened('job.py'); import job; job.data(); refused('job.py', 'job.LOADED')"
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["1", "1"]


def test_a_sweep_goes_on_although_the_jobs_batch_has_filled_a_cache(tmp_path):
    text = JOB.format("from config import RATE; SHARDS = {}")
    files = {"job.py": text.replace("np.ones(1, np.float32)", "SHARDS.setdefault(n // 50, np.ones(1, np.float32))")}
    program = """
import config
for config.RATE in 2, 5:
    with meshcut.open("job.py", {"data": 1}, run_dir=f"runs/{config.RATE}", observers=[]) as run:
        print([int(run.step()["rate"]) for _ in range(60)][-1])
"""
    assert printed_by(tmp_path, files | {"config.py": "RATE = 1"}, program).split() == ["2", "5"]


def test_settings_that_the_file_fills_as_it_is_built_are_no_cache(tmp_path):
    text = JOB.format("RATE, CONFIG = 1, {'rate': 1}; CONFIG['more'] = 2")
    files = {"job.py": text.replace("return meshcut.Job", "CONFIG.update(mesh); return meshcut.Job")}
    program = """
with meshcut.open("job.py", {"data": 1}, run_dir="runs/first", observers=[]):
    import job
    job.CONFIG["rate"] = 5
refused("job.py", "job.CONFIG")
"""
    assert printed_by(tmp_path, files, REFUSED + program).split() == ["refused"]
