"""No edit reaches a run through a reader of source that goes past Python's usual import."""

import os
import time
from pathlib import Path

import msgspec
import pytest

from meshcut.deploy.mandate import Mandate, Planned
from meshcut.job import frozen
from meshcut.job.submitted import SubmittedCode
from tests.checkpoint.support import meshcut, meshcut_json
from tests.runtime.commands import eventually, train

pytestmark = pytest.mark.processes

JOB = """
import importlib.machinery, importlib.util, inspect, multiprocessing, os, runpy, sys, time
import jax.numpy as jnp, numpy as np, meshcut

HERE = os.path.dirname(__file__)
FILE = HERE + "/settings.py"
RATE, late = 1, lambda: 1
{}

def batch(number):
    while number == 3 and not os.path.exists(HERE + "/edited"):
        time.sleep(0.02)
    return np.int32(late() if number == 3 else 1)

def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.int32(0), batch, lambda x, b: (x + RATE * b, dict(sum=x + RATE * b)))
"""
IN_A_CHILD = """
import settings
def late():
    with multiprocessing.get_context({!r}).Pool(1) as pool:
        return pool.apply(settings.rate)
"""
WITH_A_HOOK = """
class Loader(importlib.machinery.SourceFileLoader): pass
spec = importlib.util.spec_from_loader("settings", Loader("settings", FILE))
sys.modules["settings"] = settings = importlib.util.module_from_spec(spec)
spec.loader.exec_module(settings)
RATE = settings.RATE
"""


def settings(rate):
    return f"RATE = {rate}\r\ndef rate():\r\n    return {rate}\r\n"


def edited_while_running(folder, text, file):
    (folder / "job.py").write_text(JOB.format(text))
    file.write_text(settings(1))
    run = train(folder / "run", job=folder / "job.py", mesh="d=1", steps=4)
    eventually(lambda: run.events("step") or run.process.poll() is not None)
    file.write_text(settings(1000))
    (folder / "edited").touch()
    return run


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_process_that_the_job_starts_imports_the_frozen_text(method, tmp_path):
    with edited_while_running(tmp_path, IN_A_CHILD.format(method), tmp_path / "settings.py") as run:
        run.result()
        assert run.events("step")[-1]["metrics"]["sum"] == 4


@pytest.mark.parametrize("statement", ["import settings", "settings = __import__('settings')"])
def test_an_edit_does_not_reach_a_late_import_outside_the_jobs_folder(statement, tmp_path, monkeypatch):
    for name in ("jobs", "src"):
        (tmp_path / name).mkdir()
    (tmp_path / "src" / "data.py").write_text(f"def late():\n    {statement}\n    return settings.RATE")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"), prepend=os.pathsep)
    with edited_while_running(tmp_path / "jobs", "from data import late", tmp_path / "src" / "settings.py") as run:
        if "__import__" in statement:
            assert "settings.py has been edited" in run.refusal(1)
        else:
            run.result()
            assert run.events("step")[-1]["metrics"]["sum"] == 4


def test_a_spawned_process_does_not_import_an_edit_by_a_computed_name(tmp_path):
    (tmp_path / "by_name.py").write_text("def rate():\n    return __import__('settings').RATE")
    text = IN_A_CHILD.format("spawn").replace("settings", "by_name")
    with edited_while_running(tmp_path, text, tmp_path / "settings.py") as run:
        assert "settings.py has been edited" in run.refusal(1)


STARTING_PYTHONS = """
import settings, subprocess
def late():
    custom = dict(os.environ, PYTHONPATH=HERE + "/site")
    return max(
        int(subprocess.check_output([sys.executable, "-c", "import settings; print(settings.RATE)"], cwd=HERE)),
        subprocess.call([sys.executable, "-c", "import settings; exit(settings.RATE * OWN)"], cwd=HERE, env=custom) - 1,
        subprocess.call([sys.executable, "-m", "tool"], cwd=HERE),
        os.system(f"{sys.executable} {HERE}/tool.py") >> 8,
    ) * subprocess.call([sys.executable, "-c", "exit(OWN)"], env=custom) // 2
"""


def test_another_python_that_the_job_starts_does_not_import_an_edit(tmp_path):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text("import builtins; builtins.OWN = 2")
    (tmp_path / "tool.py").write_text("import settings; exit(settings.RATE)")
    with edited_while_running(tmp_path, STARTING_PYTHONS, tmp_path / "settings.py") as run:
        run.result()
        assert run.events("step")[-1]["metrics"]["sum"] == 4


RUNNING_A_SCRIPT = """
def late():
    {}
    return os.system(f"{{sys.executable}} {{HERE}}/tool.py") >> 8
"""


def test_a_script_that_a_late_batch_writes_is_run_as_written(tmp_path):
    (tmp_path / "tool.py").write_text("exit(100)")
    writing = """os.system(f"cd {HERE}; echo 'exit(1)' > $$; mv $$ tool.py")"""
    assert submitted(tmp_path, RUNNING_A_SCRIPT.format(writing))() == 4


def fail_if_trained_otherwise(start):
    """A refusal raises AssertionError, and so ends an expected failure too."""
    if start() != 4:
        pytest.fail("the change was trained")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only what the job imports is frozen.")
def test_an_edit_does_not_reach_a_script_that_the_job_starts(tmp_path):
    (tmp_path / "tool.py").write_text("exit(1)")
    start = submitted(tmp_path, RUNNING_A_SCRIPT.format(""))
    (tmp_path / "tool.py").write_text("exit(100)")
    fail_if_trained_otherwise(start)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The frozen texts are passed on in PYTHONPATH.")
def test_an_edit_does_not_reach_a_python_with_a_path_of_its_own(tmp_path):
    command = "PYTHONPATH={HERE} {sys.executable} -c 'import settings; exit(settings.RATE)'"
    start = submitted(tmp_path, f'import settings; late = lambda: os.system(f"{command}") >> 8')
    (tmp_path / "settings.py").write_text(settings(100))
    fail_if_trained_otherwise(start)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Python has no audit event for `stat`.")
def test_a_new_file_that_a_queued_job_only_tests_for_is_not_trained(tmp_path):
    start = submitted(tmp_path, "RATE = 2 if os.path.exists(HERE + '/double') else 1")
    (tmp_path / "double").touch()
    fail_if_trained_otherwise(start)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="They are taken for an index, which may grow.")
def test_edited_settings_among_data_are_not_trained(tmp_path):
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus" / "part.bin").touch()
    (file := tmp_path / "corpus" / "mix.json").write_text("1")
    start = submitted(tmp_path, f"ROW = int(open('{file}').read()); late = lambda: ROW")
    file.write_text("100")
    fail_if_trained_otherwise(start)


def test_an_unreadable_module_that_is_never_imported_is_passed_over(tmp_path, monkeypatch):
    def read_source(path):
        if Path(path).stem == "private":
            raise PermissionError
        return b""

    (tmp_path / "private.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(frozen, "read_source", read_source)
    assert "private" not in frozen.JobCode.capture(str(tmp_path / "job.py"), b"def never(): import private").modules


def submitted(folder, text):
    """Plans the job as a launcher does, and returns a function that starts it as one does."""
    (folder / "job.py").write_text(JOB.format(text))
    (folder / "settings.py").write_text(settings(1))
    (folder / "edited").touch()
    command, reply = ("train", folder / "job.py", "--mesh", "d=1", "--run-dir", folder / "run"), folder / "planned"
    given = SubmittedCode({}, time.time(), (str(folder),)).offer() | Mandate(code_path=str(reply)).offer()
    meshcut(*command, "--steps", 4, "--dry-run", environment=os.environ | given)
    code = msgspec.msgpack.decode(Path(reply).read_bytes(), type=Planned).code
    environment = os.environ | code.offer() | Mandate(submission="mark").offer()

    def start(steps=4, exit_code=0):
        said = meshcut(*command, "--steps", steps, environment=environment, exit_code=exit_code)
        return said if exit_code else meshcut_json("status", folder / "run")["metrics"]["sum"]

    return start


@pytest.mark.parametrize(
    "text",
    [WITH_A_HOOK, "import settings; exec(inspect.getsource(settings.rate)); RATE = rate()", "LOG = open(FILE).read()"],
    ids=["import hook", "getsource", "only read"],
)
def test_a_queued_job_trains_the_submitted_text(text, tmp_path):
    start = submitted(tmp_path, text)
    (tmp_path / "settings.py").write_text(settings(1000))
    assert start() == 4


@pytest.mark.parametrize(
    "text",
    ["RATE = runpy.run_path(FILE)['RATE']", "exec(open(FILE).read())", WITH_A_HOOK + "del sys.modules['settings']"],
    ids=["runpy", "exec", "spec"],
)
def test_a_file_that_is_run_by_its_path_must_be_as_submitted_at_every_start(text, tmp_path):
    start = submitted(tmp_path, text)
    (tmp_path / "settings.py").write_text(settings(1000))
    assert "settings.py, which configures the job, has been edited" in start(exit_code=2)
    (tmp_path / "settings.py").write_text(settings(1))
    assert start() == 4
    (tmp_path / "settings.py").write_text(f"{settings(1)}LATER_RATE = 2")
    assert "has been edited" in start(steps=5, exit_code=2), "a commit says nothing of the later batches"


@pytest.mark.parametrize(
    "name", ["config.yaml", "../other/model.toml", "config.json", "configs/a.json", "rate.txt", "a/b.env"]
)
def test_a_queued_job_does_not_train_an_edited_configuration(name, tmp_path):
    (folder := tmp_path / "job").mkdir()
    (file := folder / name).parent.mkdir(exist_ok=True)
    file.write_text("1")
    start = submitted(folder, f"RATE = int(open(HERE + '/{name}').read())")
    file.write_text("1000")
    assert f"{file.name}, which configures the job, has been edited" in start(exit_code=2)


def test_a_file_among_data_may_change_the_batches_but_not_the_program(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "part.bin").touch()
    (index := tmp_path / "data" / "index.json").write_text("[1, 1]")
    start = submitted(tmp_path, f"import json; RATE, ROW = json.load(open('{index}')); late = lambda: ROW")
    index.write_text("[2, 1]")
    assert "index.json, which configures the job" in start(exit_code=2)
    index.write_text("[1, 2]")
    assert start() == 5


def test_a_module_with_a_computed_name_is_not_imported_if_an_older_file_has_replaced_it(tmp_path):
    (tmp_path / "next.py").write_text(settings(1000))
    start = submitted(tmp_path, "late = lambda: __import__('settings').RATE")
    (tmp_path / "next.py").rename(tmp_path / "settings.py")
    assert "settings.py has been edited" in start(exit_code=1)


READING_OTHER_FILES = """
for name in ("data/index.json", "data/part.txt", ".cache/hub/config.yaml", "starts.json"):
    open(f"{HERE}/{name}").read()
open(HERE + "/starts.json", "a").write("1")
"""


def test_growing_data_caches_and_the_jobs_own_logs_are_no_configuration(tmp_path):
    files = [tmp_path / name for name in ("data/index.json", "data/part.txt", ".cache/hub/config.yaml", "starts.json")]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("1")
    start = submitted(tmp_path, READING_OTHER_FILES)
    for file in files:
        file.write_text("2")
    assert start() == 4


def test_numba_gets_another_cache_once_a_frozen_module_has_been_edited(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", "usual")
    start = submitted(tmp_path, "import settings; RATE = 1 + (os.environ['NUMBA_CACHE_DIR'] != 'usual')")
    (tmp_path / "settings.py").write_text(settings(1000))
    assert start() == 8


OPTIONAL = "RATE = int(open(HERE + '/configs/a.json').read()) if os.path.exists(HERE + '/configs/a.json') else 1000"


@pytest.mark.parametrize("is_written_anew", [True, False])
def test_a_configuration_is_compared_although_it_was_moved_to_a_backup(is_written_anew, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (file := tmp_path / "configs" / "a.json").parent.mkdir()
    file.write_text("1")
    start = submitted(tmp_path, OPTIONAL)
    file.rename(f"{file}~")
    if is_written_anew:
        file.write_text("1000")
    assert "a.json, which configures the job" in start(exit_code=2)


def test_a_configuration_that_is_created_while_the_job_is_queued_is_not_trained(tmp_path):
    (tmp_path / "configs").mkdir()
    start = submitted(tmp_path, OPTIONAL)
    (tmp_path / "configs" / "a.json").write_text("1")
    assert "a.json, which configures the job, has been created" in start(exit_code=2)
    (tmp_path / "configs" / "a.json").write_text("1000")
    assert start() == 4000


TAKEN_FOR_SETTINGS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It looks like settings.")


@pytest.mark.parametrize("name", ["stats_cache.json", pytest.param("stats.json", marks=TAKEN_FOR_SETTINGS)])
def test_a_cache_beside_the_job_may_grow(name, tmp_path):
    (tmp_path / name).write_text('{"own": 1}')
    text = f"import json; STATS, T0 = json.load(open(HERE + '/{name}')), time.perf_counter()"
    start = submitted(tmp_path, f"{text}; late = lambda: T0 and STATS['own']")
    (tmp_path / name).write_text('{"other": 2, "own": 1}')
    try:
        assert start() == 4
    except AssertionError as error:
        if "which configures the job" in str(error):
            pytest.fail("the job was refused")
        raise
    (tmp_path / name).write_text('{"other": 2, "own": 1, "third": 3}')
    assert start(steps=5) == 5


@pytest.mark.parametrize("name", ["configs/data/mix.json", "first/data/mix.json"])
def test_settings_in_a_folder_that_is_only_called_data_are_compared(name, tmp_path):
    (file := tmp_path / name).parent.mkdir(parents=True)
    file.write_text("1")
    start = submitted(tmp_path, f"ROW = int(open('{file}').read()); late = lambda: ROW")
    file.write_text("100")
    assert "mix.json, which configures the job" in start(exit_code=2)


@pytest.mark.parametrize(
    ("name", "use"),
    [("kv_cache.json", "RATE = X"), ("configs/kv_cache.json", "late = lambda: X"), ("kv_cache/config.json", "")],
)
def test_settings_that_are_called_a_cache_may_not_grow(name, use, tmp_path):
    (file := tmp_path / name).parent.mkdir(exist_ok=True)
    file.write_text('{"axis": 0}')
    start = submitted(tmp_path, f"import json; X = int(np.var([0, 0, 3], **json.load(open('{file}')))); {use}")
    file.write_text('{"axis": 0, "ddof": 1}')
    assert f"{file.name}, which configures the job" in start(exit_code=2)


WRITING = """
import json, pathlib
json.loads((LENGTHS := pathlib.Path(HERE, "lengths.json")).read_text())
DRAFT = pathlib.Path(HERE, f"draft{os.getpid()}")
"""
WRITERS = {
    "a late batch": "late = lambda: LENGTHS.write_text('2')",
    "by a rename": "late = lambda: DRAFT.write_text('2') and DRAFT.replace(LENGTHS) and 1",
    "a program": "os.system(f'date +%N > {HERE}/started.txt'); open(HERE + '/started.txt').read()",
}
UNKNOWN_WRITER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A program may have rendered an edit.")


@pytest.mark.parametrize("writer", ["a late batch", "by a rename", pytest.param("a program", marks=UNKNOWN_WRITER)])
def test_a_job_starts_again_although_it_has_written_a_file_that_it_reads(writer, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / ".cache"))
    for name in ("lengths.json", "rate.txt"):
        (tmp_path / name).write_text("1")
    start = submitted(tmp_path, f"{WRITING}{WRITERS[writer]}; RATE = int(open(HERE + '/rate.txt').read())")
    assert start() == 4
    assert start(steps=5) == 5
    (tmp_path / "rate.txt").write_text("2")
    assert "rate.txt, which configures the job" in start(steps=6, exit_code=2)


def test_an_edit_of_settings_that_a_program_renders_is_refused(tmp_path):
    (tmp_path / "rate.in").write_text("1")
    start = submitted(
        tmp_path, "os.system(f'cp {HERE}/rate.in {HERE}/rate.txt'); RATE = int(open(HERE + '/rate.txt').read())"
    )
    (tmp_path / "rate.in").write_text("100")
    assert "rate.txt, which configures the job" in start(exit_code=2)
    (tmp_path / "rate.in").write_text("1")
    assert start() == 4


@pytest.mark.parametrize("name", ["config.json", "configs/a.json"])
def test_an_edit_is_refused_wherever_the_job_keeps_the_value(name, tmp_path):
    (file := tmp_path / name).parent.mkdir(exist_ok=True)
    file.write_text("1")
    file.with_name("sweep.csv").touch()
    start = submitted(tmp_path, f"import functools; (late := functools.cache(lambda: int(open('{file}').read())))()")
    file.write_text("100")
    assert f"{file.name}, which configures the job, has been edited" in start(exit_code=2)


def test_a_cache_that_the_trial_has_written_is_no_new_configuration(tmp_path):
    cached = (
        "FILE = HERE + '/stats.json'\nONE = open(FILE).read() if os.path.exists(FILE) else open(FILE, 'w').write('1')"
    )
    assert submitted(tmp_path, f"{cached}\nlate = lambda: int(ONE)")() == 4


@pytest.mark.parametrize(
    ("text", "edit"),
    [
        ("END = 2 * read()['end']; late = lambda: END", '{"end": 2}'),
        ("ALL = read(); late = lambda: ALL.get('new', 1)", '{"end": 1, "new": 2}'),
        ("import types; np = types.SimpleNamespace(int32=lambda x, f=np.int32: read() and f(x))", '{"end": 2}'),
    ],
    ids=["derived", "added", "read by each batch"],
)
def test_an_edit_that_only_a_late_batch_would_show_is_refused_whatever_the_name(text, edit, tmp_path):
    (file := tmp_path / "kv_cache.json").write_text('{"end": 1}')
    start = submitted(tmp_path, f"import json; read = lambda: json.load(open(HERE + '/{file.name}'))\n{text}")
    file.write_text(edit)
    assert "kv_cache.json, which configures the job, has been edited" in start(exit_code=2)
