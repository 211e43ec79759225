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
    (folder / ".meshcutignore").write_text("edited")
    (folder / "phases").mkdir()
    (folder / "phases/second.py").write_text("from .values import VALUE")
    (folder / "phases/values.py").write_text("VALUE = 10")
    run = train(folder / "run", job=folder / "job.py", mesh="d=1", steps=4)
    eventually(lambda: run.events("step") or run.process.poll() is not None)
    (folder / "phases/values.py").write_text("VALUE = 1000")
    os.utime(folder / "phases/values.py", (time.time(),) * 2)
    (folder / "edited").touch()
    return run


@pytest.mark.parametrize(
    "statement", ["from phases import second", "second = importlib.import_module('phases.second')"]
)
def test_a_module_that_a_function_imports_later_is_frozen_too(statement, tmp_path):
    with edited_while_running(tmp_path, statement) as run:
        run.result()
        assert run.events("step")[-1]["metrics"]["sum"] == 22


WITH_SHARED_SETTINGS = """
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).with_name("src")))
import jax.numpy as jnp, numpy as np, meshcut, config, model

def build(mesh, size=""):
    config.size = int(size or config.size)
    return meshcut.Job(mesh, lambda key: model.init(), np.int32, lambda x, b: (x + b, {}))
"""

SWEEP = """
import meshcut

def size(**settings):
    print(meshcut.plan("job.py", {"d": 1}, settings=settings).compiled.bundle.state[0].shape[0])

"""


def sweep(folder, script, library=""):
    (folder / "src").mkdir()
    (folder / "job.py").write_text(WITH_SHARED_SETTINGS)
    (folder / "config.py").write_text("size = 1")
    (folder / "src/layers.py").write_text("import config\nwidth = lambda: config.size")
    (folder / "src/model.py").write_text(f"import layers, numpy\ninit = lambda: numpy.ones(layers.width())\n{library}")
    return subprocess.run([sys.executable, "-c", SWEEP + script], cwd=folder, capture_output=True, text=True)


def test_a_library_sees_the_same_copy_of_a_module_as_the_job(tmp_path):
    result = sweep(tmp_path, "size(size='2'), size(size='3'), size()")
    assert result.stdout.split() == ["2", "3", "1"], result.stderr


REGISTERS_ONCE = """
import copyreg, ctypes, gin
copyreg.add_extension("m", str(init), 240)
gin.configurable("rate")(lambda value=1: value), gin.finalize()
config.size += not ctypes.CDLL(None).access(b"wider", 0)
"""


def test_code_that_can_run_only_once_sees_every_change_between_calls(tmp_path):
    script = "size(), open('config.py', 'w').write('size = 5'), size(), open('wider', 'w'), size()"
    result = sweep(tmp_path, script, library=f"import config\n{REGISTERS_ONCE}")
    assert result.stdout.split() == ["1", "5", "6"], result.stderr


@pytest.mark.parametrize("call", ["plan(*job)", "check(*job)", "train(*job, steps=1, run_dir='run')"])
def test_a_value_that_the_caller_has_assigned_is_refused_before_anything_is_written(tmp_path, call):
    result = sweep(tmp_path, f"import config\nconfig.size = 5\njob = 'job.py', {{'d': 1}}\nmeshcut.{call}")
    assert "BadInput: config.size has another value" in result.stderr and not (tmp_path / "run").exists()


def test_a_script_may_be_its_own_job_and_may_not_assign_to_its_globals(tmp_path):
    job = "import meshcut, numpy as np\nSIZE = 1\ndef build(mesh):\n"
    job += "    return meshcut.Job(mesh, lambda key: np.ones(SIZE), np.int32, lambda x, b: (x + b, {}))\n"
    call = "print(meshcut.plan(__file__, {'d': 1}).mesh)"

    def run(text):
        (tmp_path / "job.py").write_text(job + text)
        return subprocess.run([sys.executable, "job.py"], cwd=tmp_path, capture_output=True, text=True)

    result = run(f"if __name__ == '__main__':\n    other = 1; {call}; SIZE = 2; {call}")
    assert result.stdout == "{'d': 1}\n" and "__main__.SIZE has another value" in result.stderr
    assert "names itself as a job" in run(call).stderr


def test_a_module_of_the_callers_that_only_a_later_batch_names_is_compared_too(tmp_path):
    (tmp_path / "job.py").write_text(IMPORTING_LATE.format(statement="second = importlib.import_module('second')"))
    (tmp_path / "second.py").write_text("VALUE = 1")
    (tmp_path / "edited").touch()
    script = "import meshcut, second; second.VALUE = 5; meshcut.train('job.py', {'d': 1}, steps=4, run_dir='run')"
    result = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1 and "BadInput: The job depends on" in result.stderr


WITH_A_GLOBAL = """
import jax, jax.numpy as jnp, numpy as np, meshcut

def build(mesh):
    global DEVICES
    DEVICES = mesh["d"]
    return meshcut.Job(mesh, lambda key: jnp.int32(0), lambda n: np.int32(DEVICES), step)

devices = jax.jit(lambda: jnp.int32(DEVICES))

def step(x, batch):
    return x, {"in_step": devices(), "in_batch": batch}
"""


def test_a_resume_on_another_mesh_sees_nothing_that_was_built_for_the_old_one(tmp_path):
    (job := tmp_path / "job.py").write_text(WITH_A_GLOBAL)
    for devices in (1, 2):
        with train(tmp_path / "run", "--allow-change=mesh", job=job, mesh=f"d={devices}", steps=devices) as run:
            assert run.result()["metrics"] == {"in_step": devices, "in_batch": devices}
