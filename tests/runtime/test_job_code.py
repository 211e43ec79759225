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
    assert result.stdout.split() == ["2", "3", "1"] and "afresh" not in result.stderr, result.stderr


def test_a_caller_is_told_that_the_job_does_not_see_what_it_assigned_to_a_module(tmp_path):
    result = sweep(tmp_path, "import config\nsize()\nconfig.size = 5\nsize()")
    assert result.stdout.split() == ["1", "1"] and result.stderr.count("config.size is 1 for the job, and 5 ") == 1


ONLY_ONCE = "import copyreg; copyreg.add_extension('m', str(init), 240)"
BY_PATH = """
from importlib import util
spec = util.spec_from_file_location("small", "sizes/small.py")
spec.loader.exec_module(util.module_from_spec(spec))
"""


@pytest.mark.parametrize(
    "library",
    [
        "",
        "import functools; width = functools.cache(layers.width); init = lambda: numpy.ones(width())",
        "import jax; init = jax.jit(init)",
        "import logging, os; log = logging.getLogger('model'); os.listdir('src')",
    ],
    ids=["plain", "cached", "jitted", "logging"],
)
def test_a_module_may_register_itself_with_a_library_that_allows_that_only_once(tmp_path, library):
    result = sweep(tmp_path, "size(), size(size='2'), size(size='3'), size()", library=f"{library}\n{ONLY_ONCE}")
    assert result.stdout.split() == ["1", "2", "3", "1"], result.stderr


@pytest.mark.parametrize(
    ("change", "library"),
    [
        ("open('config.py', 'w').write('size = 5')", ""),
        ("import os; os.environ['SIZE'] = '5'", ""),
        ("open('size.txt', 'w').write('55')", "open('size.txt').read()"),
        ("", "rng = numpy.random.default_rng(0); init = lambda: rng.random(1)"),
        ("", "class Sizes: seen = []\ninit = lambda: Sizes.seen.append(0) or numpy.ones(1)"),
        ("open('sizes/small.py', 'w').write('55')", "import runpy; runpy.run_path('sizes/small.py')"),
        ("open('sizes/small.py', 'w').write('55')", BY_PATH),
        ("open('sizes/large.py', 'w').write('55')", "import os; os.listdir('sizes')"),
        ("", "def init(seen=[]): return seen.append(0) or numpy.ones(1)"),
        ("", "init = (lambda seen: lambda: seen.append(0) or numpy.ones(1))([])"),
        ("", "import threading; held = threading.Lock(), []\ninit = lambda: held[1].append(0) or numpy.ones(1)"),
        ("", "table = numpy.zeros(9 << 20)\ninit = lambda: table.__iadd__(1)[:1]"),
    ],
    ids=["source", "environ", "file", "rng", "class", "script", "path", "folder", "default", "cell", "lock", "table"],
)
def test_such_a_module_is_not_used_again_if_a_fresh_one_might_differ(tmp_path, change, library):
    (tmp_path / "size.txt").write_text("1")
    (tmp_path / "sizes").mkdir()
    (tmp_path / "sizes/small.py").write_text("1")
    result = sweep(tmp_path, f"size()\n{change}\nsize()", library=f"{library}\n{ONLY_ONCE}")
    assert result.stdout.split() == ["1"] and "start a new one" in result.stderr, result.stderr


@pytest.mark.xfail(strict=True, reason="Only the library could undo the registration (README, Known issues).")
def test_such_a_module_may_be_edited_between_calls(tmp_path):
    result = sweep(tmp_path, "size(), open('config.py', 'w').write('size = 5'), size()", library=ONLY_ONCE)
    assert result.stdout.split() == ["1", "5"]


IN_C = pytest.mark.xfail(strict=True, reason="Python is not told what C code looks for (README, Known issues).")


@pytest.mark.parametrize(
    "lookup",
    [
        "os.path.exists('wider.py')",
        "os.path.getsize('size.txt')",
        "open('wider')",
        "import wider",
        pytest.param("import ctypes; ctypes.CDLL(None).access(b'wider', 0)", marks=IN_C),
    ],
    ids=["test", "size", "open", "import", "in C"],
)
def test_such_a_module_is_not_used_again_once_a_file_that_it_missed_has_appeared(tmp_path, lookup):
    library = f"import contextlib, os\nwith contextlib.suppress(OSError, ImportError): {lookup}\n{ONLY_ONCE}"
    (tmp_path / "size.txt").write_text("1")
    script = "size(), size(), [open(name, 'w') for name in ('wider', 'wider.py', 'size.txt')], size()"
    result = sweep(tmp_path, script, library=library)
    assert result.stdout.split() == ["1", "1"] and "start a new one" in result.stderr, result.stderr


def test_such_a_module_may_name_a_folder_that_is_made_later_and_a_log_that_grows(tmp_path):
    (tmp_path / "log").touch()
    library = "import os, pathlib; pathlib.Path('runs').resolve(); assert pathlib.Path('log').exists()\n"
    library += f"assert os.stat in os.supports_fd\n{ONLY_ONCE}"
    result = sweep(
        tmp_path, "import os; size(), os.mkdir('runs'), open('log', 'a').write('1'), size()", library=library
    )
    assert result.stdout.split() == ["1", "1"], result.stderr


def test_code_that_uses_gin_may_be_edited_between_calls_and_imported_by_the_caller(tmp_path):
    pytest.importorskip("gin")
    script = "import sys; sys.path += ['src']; import model\nsize(), open('config.py', 'w').write('size = 5'), size()"
    result = sweep(tmp_path, script, library="import gin\n@gin.configurable\ndef rate(value=1): return value")
    assert result.stdout.split() == ["1", "5"], result.stderr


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
