"""`meshcut train` with data that differs between machines, between a step and its replay, or at a resume."""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

from meshcut.checkpoint import open_log
from meshcut.rpc import Address, Secret
from meshcut.runtime.os.addresses import open_listener
from tests.runtime.commands import Command, eventually, files_of, train

pytestmark = pytest.mark.processes

JOB = """
import os, pathlib, runpy, time
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P
from meshcut.data import Rows, TokenFiles

folder = pathlib.Path(os.environ["DATA"])

def noted(n, row):
    with open(folder / "log", "a+") as log:
        log.write(f"{n} {row} {os.getpid()}\\n")
    (folder / "log").read_text()

def build(mesh, kind="array", rule="data", waits_at="", shift="0"):
    table, generator = None if "file" in kind else np.load(folder / "table.npy"), np.random.default_rng(0)
    tokens = TokenFiles(folder / "tokens*.npy", 4, 2) if kind == "tokens" else None
    if kind == "cache":
        if not (folder / "cache.npy").exists():
            np.save(draft := folder / f"draft{os.getpid()}.npy", table + np.load(folder / "tokens.npy")[0])
            draft.rename(folder / "cache.npy")
        table = np.load(folder / "cache.npy")
    make = {
        "array": lambda n: table[n],
        "file_of_code": lambda n: np.int32(runpy.run_path(folder / "table.py")["TABLE"][n]),
        "cache": lambda n: (folder / f"made{n}").touch() or table[n],
        "rows": lambda n: Rows((4,), "int32", table[n].__getitem__),
        "tokens": lambda n: Rows((4,), "int32", lambda row: tokens(n)["inputs"][row, 0]),
        "file_a_row": lambda n: Rows((4,), "int32", lambda row: int((folder / f"row{4 * n + row}").read_text())),
        "no_file": lambda n: Rows((4,), "int32", lambda row: (n, row, folder.name) == (3, 2, "stale")),
        "by_setting": lambda n: table[n] + (n == 1) * int(os.environ.get("SHIFT", shift)),
        "by_proxy": lambda n: table[n] + (n == 1) * int(os.environ.get("proxy_shift".upper(), 0)),
        "noted": lambda n: Rows((4,), "int32", lambda row: noted(n, row) or table[n, row]),
        "generator": lambda n: generator.integers(0, 1000, 4),
        "rounds": lambda n: table[n] + np.float32(1e-6 * ("PJRT_NPROC" in os.environ)),
        "by_process": lambda n: table[n] + os.getpid(),
        "by_mesh": lambda n: table[n] + mesh["data"],
    }[kind]

    def batch(n):
        if str(n) == waits_at and not (folder / "go").exists():
            (folder / "loader").write_text(str(os.getpid()))
            time.sleep(3600)
        return {"x": make(n)}

    step = lambda total, batch: (3 * total + batch["x"].sum(), {})
    return meshcut.Job(mesh, lambda key: jnp.float32(0), batch, step, {}, {"x": P(rule or None)})
"""
NOTHING_SHOWS_IT = pytest.mark.xfail(strict=True, reason="No file and no code shows it (README, Known issues).")


def write_data(folder, changed=np.s_[:0]):
    folder.mkdir(exist_ok=True)
    table = np.zeros((8, 4), np.int32)
    table[changed] = 1
    np.save(folder / "table.npy", table)
    (folder / "table.py").write_text(f"TABLE = {table.tolist()}")
    np.save(folder / "tokens.npy", np.concatenate([np.arange(5000), table.ravel(), np.arange(5000)]))
    for row, value in enumerate(table.flat):
        (folder / f"row{row}").write_text(str(value))
    return folder


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a command on the data in `tmp_path / "data"`. Keywords become settings."""
    (tmp_path / "job.py").write_text(JOB)
    monkeypatch.setenv("DATA", str(write_data(tmp_path / "data")))
    with contextlib.ExitStack() as stack:

        def start(*flags, steps=6, mesh="data=2", **settings) -> Command:
            sets = [f"--set={key}={value}" for key, value in settings.items()]
            command = train(tmp_path / "run", *flags, *sets, job=tmp_path / "job.py", mesh=mesh, steps=steps)
            return stack.enter_context(command)

        yield start


@contextlib.contextmanager
def second_machine(tmp_path, data):
    """Runs an agent that reads `data`, and yields the flags of the command that it is to join."""
    Secret.generate().write(tmp_path / "secret")
    with open_listener(Address()) as free:
        address = Address(*free.getsockname())
    shared, own = ("--secret-file", tmp_path / "secret", "--workers", 1), ("env", f"DATA={data}")
    with Command("agent", "--coordinators", address, "--machine=b", *shared, run_dir=tmp_path / "run", prefix=own):
        yield "--listen", address, "--machine=a", *shared


@pytest.mark.parametrize(
    ("kind", "rule", "what", "committed"),
    [
        ("rows", "", 'the leaf "x" of batch(3)', [3]),
        ("array", "data", 'the leaf "x" of batch(3)', [3]),
        ("tokens", "data", "the corpus", []),
        ("rows", "data", 'the leaf "x" of batch(3)', [3]),
        ("file_a_row", "data", 'the leaf "x" of batch(3)', [3]),
        pytest.param("no_file", "data", 'the leaf "x" of batch(3)', [3], marks=NOTHING_SHOWS_IT),
    ],
    ids=[
        "a block that both hold",
        "rows that one holds",
        "a token that no batch has yet",
        "lazy rows that one holds",
        "a file that one opens",
        "rows from no file",
    ],
)
def test_a_machine_with_a_stale_file_ends_the_run_after_the_steps_before(tmp_path, start, kind, rule, what, committed):
    with second_machine(tmp_path, write_data(tmp_path / "stale", changed=np.s_[3, 2])) as flags:
        run = start(*flags, "--commit-every=100", kind=kind, rule=rule)
        assert f"{what} has other values on a than on b" in run.refusal(exit_code=1)
    assert [event["step"] for event in run.events("commit")] == committed
    assert len(run.events("step")) == max(committed, default=0) and run.events("abort")


@pytest.mark.parametrize("kind", ["array", "rows"])
def test_a_resume_on_another_mesh_notices_one_value_that_changed_after_the_first_batch(tmp_path, start, kind):
    start(steps=3, kind=kind).result()
    write_data(tmp_path / "data", changed=np.s_[2:, 3])
    before = files_of(tmp_path / "run")
    message = start("--allow-change=mesh", mesh="data=3", kind=kind).refusal()
    assert 'data: the leaf "x" of batch(2) has other values' in message and files_of(tmp_path / "run") == before
    write_data(tmp_path / "data")
    start("--allow-change=mesh", mesh="data=3", kind=kind).result()


def test_a_resume_notices_a_change_anywhere_in_the_corpus_unless_that_is_allowed(tmp_path, start):
    start(steps=2, kind="tokens").result()
    write_data(tmp_path / "data", changed=np.s_[7, 3])
    assert "data: the corpus has other values" in start(kind="tokens").refusal()
    start("--allow-change=data", kind="tokens").result()


@pytest.mark.parametrize("kind", ["array", "file_a_row", "file_of_code"])
def test_a_resume_notices_a_change_in_any_batch_that_was_trained_on(tmp_path, start, kind):
    start(steps=3, kind=kind).result()
    write_data(tmp_path / "data", changed=np.s_[1::3])
    assert "data: at least one of batch(0) to batch(2) has other values" in start(kind=kind).refusal()


def test_the_history_spans_commands_and_meshes_and_begins_again_where_the_data_may_change(start):
    start(steps=2, kind="by_setting").result()
    start("--allow-change=mesh", steps=3, mesh="data=1", kind="by_setting").result()
    assert "one of batch(0) to batch(2)" in start(mesh="data=1", kind="by_setting", shift=1).refusal()
    start("--allow-change=data", steps=4, mesh="data=1", kind="by_setting", shift=1).result()
    start(mesh="data=1", kind="by_setting", shift=2).result()


def test_files_that_differ_in_what_no_batch_has_used_end_no_run(tmp_path, start):
    with second_machine(tmp_path, write_data(tmp_path / "other", changed=np.s_[7])) as flags:
        run = start(*flags, steps=3, kind="noted")
        assert run.result()["committed_step"] == 3 and not run.events("abort")
    write_data(tmp_path / "data", changed=np.s_[3:])
    assert start(kind="noted").result()["committed_step"] == 6


def test_a_cache_that_the_first_command_made_does_not_have_the_earlier_batches_made_again(tmp_path, start):
    start(steps=4, kind="cache").result()
    (tmp_path / "data/made1").unlink()
    start(kind="cache").result()
    assert not (tmp_path / "data/made1").exists()
    np.save(tmp_path / "data/cache.npy", np.int64(np.arange(32).reshape(8, 4) == 5))
    assert "at least one of batch(0) to batch(5)" in start(steps=7, kind="cache").refusal()


@pytest.mark.xfail(strict=True, reason="Nothing else vouches for those rows (README, Known issues).")
def test_a_machine_with_a_copy_of_the_data_loads_only_its_rows(tmp_path, start):
    with second_machine(tmp_path, write_data(tmp_path / "copy")) as flags:
        start(*flags, steps=3, kind="noted").result()
    assert len({line.split()[1] for line in (tmp_path / "copy/log").read_text().splitlines() if line[0] == "2"}) == 2


@pytest.mark.parametrize(
    ("kind", "variable"), [("by_setting", "SHIFT"), pytest.param("by_proxy", "PROXY_SHIFT", marks=NOTHING_SHOWS_IT)]
)
def test_a_resume_notices_a_change_in_a_batch_that_comes_from_no_file(start, monkeypatch, kind, variable):
    start(steps=3, kind=kind).result()
    monkeypatch.setenv(variable, "1")
    assert start(kind=kind).wait() == 2


LONG_RUN = """
import os, numpy as np, meshcut
from meshcut.runtime.launch import data_check

data_check.QUICK_S = 0  # As if the batches so far had taken days to make.
SKIPPED, END, SCRATCH = {7}, "</s>", "/tmp/" + os.environ.get("NODE", "")

def batch(n):
    open(f"{os.environ['DATA']}/made{n}", "w").close()
    shift = int(os.environ.get("SHIFT", 0)) + len(END)
    return np.int32(n * (n not in SKIPPED) * bool(SCRATCH) + (n == 1) * shift)

def build(mesh, logs=""):
    return meshcut.Job(mesh, lambda key: np.int32(0), batch, lambda total, x: (total + x, {}), {}, {})
"""


@pytest.mark.parametrize("edit", [("{7}", "{1}"), ("</s>", "</end>")])
def test_a_long_run_notices_an_edit_to_its_batch(tmp_path, start, edit):
    (tmp_path / "job.py").write_text(LONG_RUN)
    start(steps=3, mesh="data=1").result()
    (tmp_path / "job.py").write_text(LONG_RUN.replace(*edit))
    assert "at least one of batch(0) to batch(2)" in start(mesh="data=1").refusal()


def test_a_long_run_is_held_up_once_by_an_edit_and_never_by_a_comment_a_path_or_a_node(tmp_path, start, monkeypatch):
    def is_held_up(text, steps):
        (tmp_path / "job.py").write_text(text)
        (tmp_path / "data/made1").unlink(missing_ok=True)
        monkeypatch.setenv("NODE", f"node{steps}")
        run = start(steps=steps, mesh="data=1", logs=f"/scratch/{steps}")
        assert run.result()["committed_step"] == steps
        assert ("--allow-change data" in run.errors) == (steps > 3 and (tmp_path / "data/made1").exists())
        return "made again" in run.errors

    edited = LONG_RUN.replace("{7}", "{70}")
    assert not is_held_up(LONG_RUN, 3)
    assert is_held_up(edited, 4)
    assert not is_held_up(edited + "# A comment.", 5)


def test_a_long_run_of_a_job_that_a_script_passes_notices_an_edit_to_a_constant(tmp_path, start):
    call = "\nmeshcut.train(build({'d': 1}), {'d': 1}, steps=int(os.environ['STEPS']), run_dir='run')"

    def run(text, steps):
        (tmp_path / "script.py").write_text(text + call)
        environment = os.environ | {"STEPS": str(steps), "NODE": str(steps)}
        return subprocess.run(
            [sys.executable, "script.py"], cwd=tmp_path, env=environment, capture_output=True, text=True
        )

    assert run(LONG_RUN, 3).returncode == 0
    (tmp_path / "data/made1").unlink()
    assert run(LONG_RUN + "# A comment.", 4).returncode == 0 and not (tmp_path / "data/made1").exists()
    assert "at least one of batch(0) to batch(3)" in run(LONG_RUN.replace("{7}", "{1}"), 5).stderr


def test_the_dry_run_behind_submit_says_why_it_takes_long(tmp_path, start):
    (tmp_path / "job.py").write_text(LONG_RUN)
    start(steps=3, mesh="data=1").result()
    (tmp_path / "job.py").write_text(LONG_RUN.replace("{7}", "{70}"))
    run = start("--dry-run", mesh="data=1")
    assert run.result() and "--allow-change data" in run.errors


BY_PATH = """
import importlib.util, sys
spec = importlib.util.spec_from_file_location("config", os.environ["DATA"] + "/config.py")
sys.modules["config"] = config = importlib.util.module_from_spec(spec)
spec.loader.exec_module(config)
SKIPPED = config.SKIPPED
"""
ONLY_IN_ONE_BATCH = """
def batch(n):
    if n == 1:
        from library import SKIPPED
        return np.int32(n not in SKIPPED)
    return np.int32(n)
"""


@pytest.mark.parametrize("code", [BY_PATH, ONLY_IN_ONE_BATCH], ids=["by_path", "only_in_one_batch"])
def test_a_long_run_notices_an_edit_to_a_module_outside_its_folder(tmp_path, monkeypatch, code):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "library"), prepend=os.pathsep)
    monkeypatch.setenv("DATA", str(tmp_path / "library"))
    (tmp_path / "library").mkdir()
    (tmp_path / "library/library.py").write_text("from config import SKIPPED")
    (tmp_path / "library/config.py").write_text("SKIPPED = {70}")
    (tmp_path / "job").mkdir()
    (job := tmp_path / "job/job.py").write_text(LONG_RUN + code)
    with train(tmp_path / "run", job=job, mesh="data=1", steps=3) as run:
        run.result()
    (tmp_path / "library/config.py").write_text("SKIPPED = {1}")
    with train(tmp_path / "run", job=job, mesh="data=1", steps=4) as run:
        assert "at least one of batch(0) to batch(2)" in run.refusal()


MAKES_A_CACHE = """
if not os.path.exists(cache := os.environ["DATA"] + "/cache.npy"):
    np.save(cache, __import__("tokenizer").TOKENS)
np.load(cache)
"""


def test_a_long_run_is_not_held_up_by_a_module_that_only_made_its_cache(tmp_path, start):
    (tmp_path / "tokenizer.py").write_text("TOKENS = [1]")
    (tmp_path / "job.py").write_text(LONG_RUN + MAKES_A_CACHE)
    start(steps=3, mesh="data=1").result()
    (tmp_path / "data/made1").unlink()
    start(mesh="data=1").result()
    assert not (tmp_path / "data/made1").exists()


GENERATES_CODE = """
import runpy
with open(generated := f"{os.environ['DATA']}/generated{os.getpid()}.py", "w") as file:
    file.write(f"HERE = {generated!r}")
runpy.run_path(generated)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its text may choose the data (README, Known issues).")
def test_a_long_run_is_not_held_up_by_code_that_it_generates_anew_at_each_start(tmp_path, start):
    (tmp_path / "job.py").write_text(LONG_RUN + GENERATES_CODE)
    start(steps=3, mesh="data=1").result()
    (tmp_path / "data/made1").unlink()
    start(mesh="data=1").result()
    assert not (tmp_path / "data/made1").exists()


A_BATCH_GENERATES_CODE = """
import importlib, sys, time
sys.path.append(os.environ["GENERATED"])

def batch(n, batch=batch):
    if n == 2:
        with open(f"{os.environ['GENERATED']}/generated.py", "w") as file:
            file.write(f"# Made at {time.time()}")
        importlib.invalidate_caches()
        importlib.import_module("generated")
    return batch(n)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its text may choose the data (README, Known issues).")
def test_a_long_run_is_not_held_up_by_code_that_a_batch_generates_anew(tmp_path, tmp_path_factory, start, monkeypatch):
    monkeypatch.setenv("GENERATED", str(tmp_path_factory.mktemp("generated")))
    (tmp_path / "job.py").write_text(LONG_RUN + A_BATCH_GENERATES_CODE)
    start(steps=3, mesh="data=1").result()
    (tmp_path / "data/made1").unlink()
    start(mesh="data=1").result()
    assert not (tmp_path / "data/made1").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a resume imports it (README, Known issues).")
def test_a_job_is_not_called_edited_for_what_its_last_batch_imports(tmp_path, start):
    (tmp_path / "late.py").write_text("")
    imports_late = "def batch(n, batch=batch):\n    n and __import__('late')\n    return batch(n)\n"
    (tmp_path / "job.py").write_text(LONG_RUN + imports_late)
    start(steps=3, mesh="data=1").result()
    (resume := start(mesh="data=1")).result()
    assert "has been edited" not in resume.errors


@pytest.mark.xfail(strict=True, reason="A variable may differ on each node (README, Known issues).")
def test_a_long_run_notices_a_variable_that_changes_its_earlier_batches(tmp_path, start, monkeypatch):
    (tmp_path / "job.py").write_text(LONG_RUN)
    start(steps=3, mesh="data=1").result()
    monkeypatch.setenv("SHIFT", "1")
    assert start(mesh="data=1").wait() == 2


BY_A_SETTING = """
def build(mesh, data, build=build):
    SKIPPED.add(int(data[1:]))
    return build(mesh)
"""
BY_A_COMPUTED_NAME = """
def batch(n):
    return np.int32(__import__("CONFIG".lower()).SKIPPED != n if n == 1 else n)
"""
ALREADY_IMPORTED = 'SKIPPED = {__import__("CONFIG".lower()).SKIPPED}'
CALLER = (
    "import config, meshcut, os; meshcut.train('job/job.py', {'d': 1}, steps=int(os.environ['STEPS']), run_dir='run')"
)
TRAINS = "meshcut.train(build({'d': 1}), {'d': 1}, steps=int(os.environ['STEPS']), run_dir='run')"
TRAIN_FILE = "-m meshcut.cli train job.py --mesh d=1 --steps STEPS --run-dir run"
UNHASHED = {
    "path": (BY_A_SETTING, f"{TRAIN_FILE} --set data=/CHOICE"),
    "computed_name": (BY_A_COMPUTED_NAME, TRAIN_FILE),
    "computed_name_that_the_caller_has": (ALREADY_IMPORTED, "caller.py"),
    "computed_name_in_a_script": (BY_A_COMPUTED_NAME + TRAINS, "job.py"),
    "computed_name_atop_a_script": (f"{ALREADY_IMPORTED}\n{TRAINS}", "job.py"),
    "library_atop_a_script": (f"import sys\nsys.path.append('.')\n{ALREADY_IMPORTED}\n{TRAINS}", "job/job.py"),
    "argument": (f"import sys\nSKIPPED = {{int(sys.argv[1])}}\n{TRAINS}", "job.py CHOICE"),
    "launcher": (f"SKIPPED = {{CHOICE}}\n{TRAINS}", "launcher.py"),
}
"""For each way to choose the skipped step that is no plain edit, the job's last lines and Python's arguments."""
NO_EDIT = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Taken for no edit (README, Known issues)."
)


@pytest.mark.parametrize("way", [pytest.param(way, marks=() if "computed" in way else NO_EDIT) for way in UNHASHED])
def test_a_resume_notices_any_other_choice_that_changes_its_earlier_batches(tmp_path, way):
    code, arguments = UNHASHED[way]
    (tmp_path / "launcher.py").write_text("exec(open('job.py').read())")
    (tmp_path / "caller.py").write_text(CALLER)
    (tmp_path / "job").mkdir()
    (tmp_path / "job/job.py").write_text(LONG_RUN + code)

    def run(skipped, steps):
        (tmp_path / "config.py").write_text(f"SKIPPED = {skipped}")
        (tmp_path / "job.py").write_text(LONG_RUN + code.replace("CHOICE", skipped))
        command = [sys.executable, *arguments.replace("CHOICE", skipped).replace("STEPS", steps).split()]
        environment = os.environ | {"DATA": str(tmp_path), "STEPS": steps}
        time.sleep(0.05)  # A process knows its start only to 10 ms, and imports afresh what may be newer.
        return subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)

    assert run("70", "3").returncode == 0
    if (resumed := run("1", "4")).returncode == 0:
        pytest.fail("The run went on, although batch(1) has changed.")
    assert "at least one of batch(0) to batch(2)" in resumed.stderr


FROM_A_FOLDER_OF_ITS_OWN = """
data_check.QUICK_S = 10

def batch(n):
    if n == 1:
        __import__("sys").path.append(os.environ["DATA"])
        return np.int32(__import__("TABLE".lower()).TABLE[1][0])
    return np.int32(n)
"""


def test_a_module_that_a_resume_cannot_find_is_compared_by_its_batches_and_may_be_gone(tmp_path, start):
    (tmp_path / "job.py").write_text(LONG_RUN + FROM_A_FOLDER_OF_ITS_OWN)
    start(steps=3, mesh="data=1").result()
    write_data(tmp_path / "data", changed=np.s_[1])
    assert "at least one of batch(0) to batch(2)" in start(mesh="data=1").refusal()
    (tmp_path / "data/table.py").unlink()
    start(mesh="data=1").result()


INDENTED = """
def skipped():
    from config import SKIPPED
    return SKIPPED
"""
BY_A_LIBRARY = """
import library

def batch(n, noted=batch):
    return noted(n) + np.int32(n == 1 and n in library.skipped())
"""


def test_a_module_that_one_batch_imported_is_watched_ever_after_and_holds_up_once_an_edit(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("DATA", str(tmp_path))
    (tmp_path / "library.py").write_text(INDENTED)
    (tmp_path / "job").mkdir()
    (job := tmp_path / "job/job.py").write_text(LONG_RUN + BY_A_LIBRARY)

    def run(skipped, steps):
        (tmp_path / "config.py").write_text(f"SKIPPED = [{skipped}]")
        (tmp_path / "made1").unlink(missing_ok=True)
        with train(tmp_path / "run", job=job, mesh="data=1", steps=steps) as command:
            return command.wait(), (tmp_path / "made1").exists()

    assert run(70, steps=3) == (0, True)
    assert run(70, steps=4) == (0, False)
    assert run(700, steps=5) == (0, True)
    assert run(700, steps=6) == (0, False)
    assert run(1, steps=7) == (2, True)


def run_python(folder, arguments, steps, **variables):
    """Runs Python in a folder that is also on its path and holds the job's data."""
    path = os.pathsep.join([str(folder), *filter(None, [os.environ.get("PYTHONPATH")])])
    environment = os.environ | {"DATA": str(folder), "STEPS": str(steps), "PYTHONPATH": path} | variables
    time.sleep(0.05)  # A process knows its start only to 10 ms.
    command = [sys.executable, *arguments.replace("STEPS", str(steps)).split()]
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)


IN_A_LATE_FOLDER = """
def batch(n):
    if n == 1:
        __import__("sys").path.append(os.environ["DATA"] + "/late")
        return np.int32(__import__("HIDDEN".lower()).SKIPPED != n)
    return np.int32(n)
"""
NOTES_BATCHES = """
def batch(n, batch=batch):
    open(f"{os.environ['DATA']}/made{n}", "w").close()
    return batch(n)
"""
IN_A_SUBPROCESS = """
import subprocess, sys
data_check.QUICK_S = 10

def batch(n):
    command = [sys.executable, "-Bc", "import config; print(config.SKIPPED)"]
    return np.int32(int(subprocess.check_output(command)) != n if n == 1 else n)
"""
AFTER_TOO_MANY = """
def batch(n):
    names = [*(f"part{number}" for number in range(1024)), "config"] if n == 1 else []
    return np.int32([__import__(name) for name in names][-1].SKIPPED != n if names else n)
"""


@pytest.mark.parametrize(
    ("code", "arguments", "texts"),
    [
        pytest.param(f"import default\n{BY_A_COMPUTED_NAME}", TRAIN_FILE, (1, 70), id="made_like_another"),
        pytest.param(f"import default\n{ALREADY_IMPORTED}\n{TRAINS}", "job.py", (70, 1), id="once_like_another"),
        pytest.param(IN_A_LATE_FOLDER, TRAIN_FILE, (70, 1), id="late_folder", marks=NO_EDIT),
        pytest.param(IN_A_SUBPROCESS, TRAIN_FILE, (70, 1), id="subprocess", marks=NO_EDIT),
        pytest.param(f"data_check.QUICK_S = 10{AFTER_TOO_MANY}", TRAIN_FILE, (70, 1), id="too_many_in_a_short_run"),
        pytest.param(AFTER_TOO_MANY, TRAIN_FILE, (70, 1), id="too_many", marks=NO_EDIT),
    ],
)
def test_a_resume_notices_an_edit_to_a_module_that_no_statement_leads_to(tmp_path, code, arguments, texts):
    (tmp_path / "late").mkdir()
    (tmp_path / "job.py").write_text(LONG_RUN + code)
    (tmp_path / "default.py").write_text("SKIPPED = 70")
    for number in range(1024 * (AFTER_TOO_MANY in code)):
        (tmp_path / f"part{number}.py").touch()

    def run(skipped, steps):
        for name in ("config.py", "late/hidden.py"):
            (tmp_path / name).write_text(f"SKIPPED = {skipped}")
        return run_python(tmp_path, arguments, steps)

    assert run(texts[0], 3).returncode == 0
    if (resumed := run(texts[1], 4)).returncode == 0:
        pytest.fail("The run went on, although batch(1) has changed.")
    assert "at least one of batch(0) to batch(2)" in resumed.stderr


NAMES_ITS_MODULES = """
import config

def batch(n):
    if n == 1:
        import later
        __import__("COMPUTED".lower())
    return np.int32(n)
"""


@pytest.mark.parametrize(("code", "arguments"), [("", "caller.py"), (TRAINS, "job/job.py")], ids=["file", "script"])
def test_commits_are_not_swollen_by_modules_that_import_statements_lead_to(tmp_path, code, arguments):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/job.py").write_text(LONG_RUN + NAMES_ITS_MODULES + code)
    (tmp_path / "caller.py").write_text(CALLER)
    for name in ("config", "later", "computed"):
        (tmp_path / f"{name}.py").write_text(f"NAME = {name!r}")
    assert run_python(tmp_path, arguments, 3).returncode == 0
    commit = open_log(tmp_path / "run").latest
    assert [name for (kind, name), _ in commit.data if kind == "import"] == ["computed"]


@pytest.mark.parametrize("late", [False, True], ids=["launchers_module", "old_copy"])
def test_a_long_run_is_not_held_up_by_a_module_that_it_does_not_use(tmp_path, late):
    def run(node, steps):
        (tmp_path / "site_config.py").write_text(f"NODE = {node!r}")
        (tmp_path / node / "late").mkdir(parents=True)
        (tmp_path / node / "late/hidden.py").write_text("SKIPPED = 70")
        (tmp_path / node / "job.py").write_text(LONG_RUN + (IN_A_LATE_FOLDER + NOTES_BATCHES if late else TRAINS))
        arguments = TRAIN_FILE.replace("job.py", f"{node}/job.py") if late else f"launcher.py {node}/job.py"
        assert run_python(tmp_path, arguments, steps, DATA=str(tmp_path / node)).returncode == 0

    (tmp_path / "launcher.py").write_text("import runpy, site_config, sys; runpy.run_path(sys.argv[1], {}, '__main__')")
    run("a", 3)
    (tmp_path / "a/late/hidden.py").write_text("SKIPPED = 1")
    run("b", 4)
    assert not (tmp_path / "b/made1").exists()


@pytest.mark.parametrize(("kind", "mesh"), [("rounds", "data=2"), ("by_mesh", "data=1")])
def test_a_resume_is_not_refused_for_the_commands_own_rounding_or_for_what_the_mesh_changes(start, kind, mesh):
    start(steps=2, kind=kind).result()
    assert start("--allow-change=mesh", mesh=mesh, kind=kind).result()["committed_step"] == 6


@pytest.mark.parametrize(("victim", "changed"), [(None, np.s_[4:]), ("coordinator_started", np.s_[2])])
def test_a_new_loader_must_make_the_batches_that_the_old_one_made(tmp_path, start, victim, changed):
    """If the coordinator is lost too, the steps are replayed, and only the agent remembers their first time."""
    run = start("--commit-every=100", kind="rows", waits_at=5)
    eventually(lambda: len(run.events("step")) == 5 and (tmp_path / "data/loader").exists())
    write_data(tmp_path / "data", changed)
    (tmp_path / "data/go").touch()
    if victim:
        os.kill(run.pid(victim), signal.SIGKILL)
        run.await_event("resume")
    os.kill(int((tmp_path / "data/loader").read_text()), signal.SIGKILL)
    committed = 2 if victim else 5
    assert f'the leaf "x" of batch({2 if victim else 4}) has other values' in run.refusal(exit_code=1)
    assert run.events("commit")[-1]["step"] == committed


def test_a_batch_that_draws_from_one_generator_is_refused(start):
    assert "Two calls of batch(0) gave different values" in start(kind="generator").refusal()


def test_a_loader_must_build_the_job_that_the_step_was_traced_from(start):
    """A vocabulary in the order of a set is another in each process, so the step's constants would not fit a batch."""
    run = start(kind="by_process")
    assert "batch(0) has other values than when the command started" in run.refusal(exit_code=1)
    assert not run.events("step")


def test_a_command_that_holds_thousands_of_files_can_train(tmp_path):
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 2048:
        pytest.skip("the hard limit on open files is too low")
    script = 'ulimit -Sn 2048; for n in {3..1100}; do eval "exec $n</dev/null"; done; exec "$@"'
    with train(tmp_path, steps=2, prefix=("bash", "-c", script, "-")) as run:
        assert run.result()["committed_step"] == 2


def test_a_resume_notices_an_edit_to_a_callers_module_that_only_a_later_batchs_library_uses(tmp_path):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/job.py").write_text(LONG_RUN + ONLY_IN_ONE_BATCH)
    (tmp_path / "caller.py").write_text(CALLER)
    (tmp_path / "library.py").write_text("from inner import SKIPPED")
    (tmp_path / "inner.py").write_text("from config import SKIPPED")
    (tmp_path / "config.py").write_text("SKIPPED = {70}")
    assert run_python(tmp_path, "caller.py", 3).returncode == 0
    (tmp_path / "config.py").write_text("SKIPPED = {1}")
    assert "at least one of batch(0) to batch(2)" in run_python(tmp_path, "caller.py", 4).stderr
