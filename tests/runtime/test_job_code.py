"""The code that runs is the code that was there when the command or the call began."""

import os
import subprocess
import sys
import time

import pytest

from tests.runtime.commands import eventually, train

pytestmark = pytest.mark.processes

WITH_A_HELPER = """
import os, jax.numpy as jnp, numpy as np, meshcut
import helper
from nested import constants

size = int(os.environ.get("SIZE", 1)) * helper.SIZE * constants.SIZE

def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.zeros(size), np.int32, lambda x, b: (x + b, {"size": size}))
"""

NOTEBOOK = """
import os, pathlib, sys, meshcut

def size(folder):
    events = []
    meshcut.train(f"{folder}/job.py", {"d": 1}, steps=1, run_dir=f"run{len(sizes)}", observers=[events.append])
    sizes.append(next(event["metrics"]["size"] for event in events if event["event"] == "step"))

sizes = []
sys.path.append("first")
import helper
size("second")
size("first")
pathlib.Path("first/nested/constants.py").write_text("SIZE = 5")
size("first")
os.environ["SIZE"] = "7"
size("first")
assert sys.modules["helper"] is helper
print(sizes)
"""


def test_each_call_in_a_process_runs_the_jobs_own_modules_as_they_are_then(tmp_path):
    for folder, size in (("first", 2), ("second", 3)):
        (tmp_path / folder / "nested").mkdir(parents=True)
        (tmp_path / folder / "job.py").write_text(WITH_A_HELPER)
        (tmp_path / folder / "helper.py").write_text(f"SIZE = {size}")
        (tmp_path / folder / "nested/constants.py").write_text("SIZE = 1")
    result = subprocess.run([sys.executable, "-c", NOTEBOOK], cwd=tmp_path, capture_output=True, text=True)
    assert result.stdout.strip() == "[3, 2, 10, 70]", result.stderr


IMPORTING_LATE = """
import importlib, pathlib, time
import jax.numpy as jnp, numpy as np, meshcut

def batch(number):
    if number < 2:
        return np.int32(1)
    while not pathlib.Path(__file__).with_name("edited").exists():
        time.sleep(0.05)
    {statement}
    return np.int32(second.VALUE)

def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.int32(0), batch, lambda x, b: (x + b, {{"sum": x + b}}))
"""


def edited_while_running(folder, statement):
    (folder / "job.py").write_text(IMPORTING_LATE.format(statement=statement))
    (folder / "phases").mkdir()
    (folder / "phases/second.py").write_text("from .values import VALUE")
    (folder / "phases/values.py").write_text("VALUE = 10")
    run = train(folder / "run", job=folder / "job.py", mesh="d=1", steps=4)
    eventually(lambda: run.events("step") or run.process.poll() is not None)
    (folder / "phases/values.py").write_text("VALUE = 1000")
    os.utime(folder / "phases/values.py", (time.time(),) * 2)
    (folder / "edited").touch()
    return run


def test_a_module_that_a_function_imports_later_is_frozen_too(tmp_path):
    with edited_while_running(tmp_path, "from phases import second") as run:
        run.result()
        assert run.events("step")[-1]["metrics"]["sum"] == 22


def test_an_edit_to_a_module_whose_name_is_computed_ends_the_run_after_a_commit(tmp_path):
    with edited_while_running(tmp_path, "second = importlib.import_module('phases.second')") as run:
        assert "values.py has been edited" in run.refusal(exit_code=1)
        assert run.events("commit")[-1]["step"] == 2
