"""No edit reaches a run that has begun or been submitted, however the job gets at the file."""

import os

import numpy as np
import pytest

from tests.project.support import JOB, settings, submitted, sum_if_edited_while_running, write
from tests.runtime.commands import eventually, train

pytestmark = pytest.mark.processes

IN_A_CHILD = """
import by_name
def late():
    with multiprocessing.get_context({!r}).Pool(1) as pool:
        return pool.apply(by_name.rate)
"""
LATE_READERS = {
    "spawn": IN_A_CHILD.format("spawn"),
    "forkserver": IN_A_CHILD.format("forkserver"),
    "fork": IN_A_CHILD.format("fork"),
    "other Pythons": """late = lambda: max(
    int(subprocess.check_output([sys.executable, "-c", "import settings; print(settings.RATE)"], cwd=HERE)),
    subprocess.call([sys.executable, "-m", "tool"], cwd=HERE),
    os.system(f"{sys.executable} {HERE}/tool.py") >> 8,
)""",
    "a computed name": "late = lambda: __import__('settings').RATE",
    "an absolute path": "late = lambda: runpy.run_path(ORIGINAL + '/settings.py')['RATE']",
}


@pytest.mark.parametrize("reader", LATE_READERS)
def test_an_edit_does_not_reach_a_late_batch(reader, tmp_path):
    files = {"by_name.py": "def rate():\n    return __import__('settings').RATE"}
    files |= {"tool.py": "import settings, sys; sys.exit(min(settings.RATE, 99))"}
    write(tmp_path, files)
    assert sum_if_edited_while_running(tmp_path, LATE_READERS[reader], tmp_path / "settings.py") == 4


def test_a_run_ends_with_its_steps_committed_if_a_late_program_reads_an_edit(tmp_path):
    text = "late = lambda: int(subprocess.check_output('head -1 settings.py | cut -c8-', shell=True))"
    with pytest.raises(AssertionError, match=r"(?s)Resuming from step 3.*settings\.py has changed since"):
        sum_if_edited_while_running(tmp_path, text, tmp_path / "settings.py")


def test_a_run_goes_on_with_the_copy_of_a_file_that_each_batch_reads(tmp_path):
    text = "late = lambda: int(open('rate').read()); late()"
    write(tmp_path, {"job.py": JOB.format(folder=str(tmp_path), text=text), "rate": "1"})
    with train(tmp_path / "run", job=tmp_path / "job.py", mesh="d=1", steps=4) as run:
        eventually(lambda: run.events("step") or run.process.poll() is not None)
        write(tmp_path, {"rate": "1000", "edited": ""})
        assert run.result()["metrics"]["sum"] == 4


EDITABLE_FINDER = """
import importlib.util, sys
class Finder:
    def find_spec(name, path, target=None):
        return importlib.util.spec_from_file_location(name, f"{}/{{name}}.py") if name in ("data", "settings") else None
sys.meta_path.append(Finder)
"""


@pytest.mark.parametrize("way", ["PYTHONPATH", "an absolute path", "a relative path", "an editable install", "a link"])
def test_an_edit_does_not_reach_a_late_import_from_another_folder(way, tmp_path, monkeypatch):
    write(tmp_path, {"src/data.py": "def late():\n    return __import__('settings').RATE", "jobs/.keep": ""})
    monkeypatch.chdir(tmp_path / "jobs")
    lines = {"an absolute path": f"sys.path.append('{tmp_path}/src')", "a relative path": "sys.path.append('../src')"}
    if way == "PYTHONPATH":
        monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"), prepend=os.pathsep)
    elif way == "an editable install":
        write(tmp_path, {"site-packages/sitecustomize.py": EDITABLE_FINDER.format(tmp_path / "src")})
        monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=os.pathsep)
    elif way == "a link":
        (tmp_path / "jobs" / "lib").symlink_to(tmp_path / "src")
        lines[way] = "sys.path.append(HERE + '/lib')"
    text = f"{lines.get(way, '')}\nfrom data import late"
    assert sum_if_edited_while_running(tmp_path / "jobs", text, tmp_path / "src" / "settings.py") == 4


WITH_A_HOOK = """
class Loader(importlib.machinery.SourceFileLoader): pass
spec = importlib.util.spec_from_loader("settings", Loader("settings", FILE))
sys.modules["settings"] = settings = importlib.util.module_from_spec(spec)
spec.loader.exec_module(settings)
RATES = [settings.RATE]
exec(inspect.getsource(settings.rate))
exec(open(FILE).read())
RATE = max(*RATES, RATE, rate(), runpy.run_path(FILE)["RATE"])
"""


def test_a_queued_job_runs_the_submitted_text_of_every_module_at_every_start(tmp_path):
    write(tmp_path, {"next.py": settings(1000)})
    start = submitted(tmp_path, WITH_A_HOOK)
    (tmp_path / "next.py").rename(tmp_path / "settings.py")
    assert start() == 4
    (tmp_path / "job.py").unlink()
    assert start(steps=5) == 5


NAMES = "config.yaml", "configs/a.json", "a/b.env", "kv_cache.json", "corpus/mix.json", "configs/data/mix.json"


def test_a_queued_job_has_the_texts_that_it_read_by_any_path(tmp_path):
    write(tmp_path, dict.fromkeys(NAMES, "1") | {"corpus/part.bin": " " * 2_000_000, "other": "9"})
    (tmp_path / "current").symlink_to("config.yaml")
    text = f"""
read = lambda: max(int(open(place + name).read()) for name in {(*NAMES, "current")} for place in ("", ORIGINAL + "/"))
RATE, late = read(), read
"""
    start = submitted(tmp_path, text)
    write(tmp_path, dict.fromkeys([*NAMES, "configs/new.json"], "1000"))
    (tmp_path / "current").unlink()
    (tmp_path / "current").symlink_to("other")
    assert start() == 4


@pytest.mark.parametrize("looks", ["os.path.exists('configs/new')", "len(os.listdir('configs')) - 1"])
def test_a_queued_job_is_refused_if_a_new_file_changes_its_program(looks, tmp_path):
    write(tmp_path, {"configs/old": ""})
    start = submitted(tmp_path, f"RATE = 1 + {looks}")
    write(tmp_path, {"configs/new": ""})
    assert "another program than when it was submitted" in start(exit_code=2)


def test_a_queued_job_is_refused_if_a_file_that_it_read_is_gone(tmp_path):
    write(tmp_path, {"moved/rate": "1"})
    start = submitted(tmp_path, "ROW = int(open('moved/rate').read()) if os.path.exists('moved') else 9")
    (tmp_path / "moved").rename(tmp_path / "elsewhere")
    assert "moved/rate has changed since" in start(exit_code=2)


def test_an_edit_does_not_reach_a_late_read_by_an_absolute_path(tmp_path):
    write(tmp_path, {"rate": "1"})
    start = submitted(tmp_path, "late = lambda: int(open(ORIGINAL + '/rate').read())")
    write(tmp_path, {"rate": "100"})
    assert "rate has changed since" in start(exit_code=1)
    write(tmp_path, {"rate": "1"})
    assert start() == 4


def test_old_texts_are_not_trained_beside_the_new_files_of_their_folder(tmp_path):
    write(tmp_path, {"shards/0": "1"})
    start = submitted(tmp_path, "ROWS = [int(x.read_text()) for x in pathlib.Path('shards').iterdir()]")
    write(tmp_path, {"shards/0": "2", "shards/1": "2"})
    assert "shards/0 has changed since" in start(exit_code=2)


def test_find_and_tar_see_the_large_files_beside_a_job(tmp_path):
    write(tmp_path, {"large.bin": " " * 2_000_000})
    text = """RATE = subprocess.check_output('find -type f', shell=True).count(b'large.bin')
RATE *= len(subprocess.check_output('tar c large.bin | tar xO', shell=True)) // 2_000_000"""
    assert submitted(tmp_path, text)() == 4


PAST_THE_COPY = {
    "outside the project": ("other/model.toml", "HERE + '/../other/model.toml'"),
    "hidden": ("job/.env", "'.env'"),
    "in a folder of data": ("job/data/mix.json", "'data/mix.json'"),
}


@pytest.mark.parametrize("case", PAST_THE_COPY)
def test_a_file_that_is_read_past_the_copy_must_stay_as_it_was(case, tmp_path, monkeypatch):
    name, path = PAST_THE_COPY[case]
    write(tmp_path, {name: "1", "job/data/part.bin": " " * 11_000_000})
    monkeypatch.chdir(tmp_path / "job")
    start = submitted(tmp_path / "job", f"ROW = int(open({path}).read()); late = lambda: ROW")
    write(tmp_path, {name: "100"})
    assert f"{tmp_path / name} has changed since" in start(exit_code=2)
    write(tmp_path, {name: "1"})
    assert start() == 4


def test_a_new_loader_does_not_take_up_an_edit_by_an_absolute_path(tmp_path):
    text = """ROW = runpy.run_path(ORIGINAL + '/settings.py')['RATE']
late = lambda: ROW if os.path.exists('died') else open('died', 'w').close() or os._exit(1)"""
    assert sum_if_edited_while_running(tmp_path, text, tmp_path / "settings.py") == 4


def test_python_that_is_run_by_its_path_from_outside_the_project_must_stay_as_it_was(tmp_path, monkeypatch):
    write(tmp_path, {"other/settings.py": settings(1), "job/.keep": ""})
    monkeypatch.chdir(tmp_path / "job")
    start = submitted(tmp_path / "job", "RATE = runpy.run_path('../other/settings.py')['RATE']")
    write(tmp_path, {"other/settings.py": settings(1000)})
    assert "other/settings.py has changed since" in start(exit_code=2)


def test_data_that_is_made_anew_is_not_trained_with_the_copy_of_its_old_description(tmp_path):
    write(tmp_path, {"set/prepare.py": "", "set/meta.json": "1", "set/train.bin": "a" * 2_000_000})
    start = submitted(tmp_path, "RATE = json.load(open('set/meta.json')); np.memmap('set/train.bin', mode='r')")
    write(tmp_path, {"set/meta.json": "2", "set/train.bin": "b" * 2_000_000})
    assert "train.bin has changed since" in start(exit_code=2)


def test_declared_data_and_the_caches_of_libraries_may_change(tmp_path):
    write(tmp_path, {".meshcutignore": "data/\nlater.txt", "data/index.json": "1", ".cache/hub/config.yaml": "1"})
    text = "ROW = int(open('data/index.json').read()); open('.cache/hub/config.yaml').read()"
    start = submitted(tmp_path, f"{text}; late = lambda: ROW * int(open('later.txt').read())")
    write(tmp_path, {"data/index.json": "2", ".cache/hub/config.yaml": "2", "later.txt": "3"})
    assert start() == 9


@pytest.mark.parametrize("name", ["data", "data/*.npy", "data/0.npy"])
def test_only_the_named_tokens_are_data_and_not_what_begins_like_them(name, tmp_path):
    neighbour = name.replace("*", "0") + "_rate.txt"
    write(tmp_path, {neighbour: "1", "data/.keep": ""})
    np.save(tmp_path / "data/0.npy", np.arange(400, dtype=np.uint16))
    text = f"import meshcut.data; meshcut.data.TokenFiles({name!r}, batch_size=1, length=8)"
    start = submitted(tmp_path, f"{text}; late = lambda: int(open({neighbour!r}).read())")
    write(tmp_path, {neighbour: "100"})
    assert f"{neighbour} has changed" in start(exit_code=1)


def test_a_star_in_the_name_of_tokens_covers_no_folder_below(tmp_path):
    write(tmp_path, {"assets/rate.npy": "1"})
    np.save(tmp_path / "0.npy", np.arange(400, dtype=np.uint16))
    text = "import meshcut.data; meshcut.data.TokenFiles('*.npy', batch_size=1, length=8)"
    start = submitted(tmp_path, f"{text}; late = lambda: int(open('assets/rate.npy').read())")
    write(tmp_path, {"assets/rate.npy": "100"})
    assert "rate.npy has changed" in start(exit_code=1)


def test_a_cache_beside_the_job_may_grow(tmp_path):
    write(tmp_path, {"stats.json": '{"own": 1}'})
    start = submitted(tmp_path, "STATS = json.load(open('stats.json')); late = lambda: max(STATS.values())")
    write(tmp_path, {"stats.json": '{"other": 2, "own": 1}'})
    assert start() == 4


def test_settings_that_a_program_renders_never_come_from_an_edited_template(tmp_path):
    write(tmp_path, {"rate.in": "1"})
    text = "os.system('cp rate.in rate$$; mv rate$$ rate.txt; date +%N > started.txt'); open('started.txt').read()"
    start = submitted(tmp_path, f"{text}; RATE = int(open('rate.txt').read())")
    assert start() == 4 and start(steps=5) == 5
    write(tmp_path, {"rate.in": "100"})
    assert "rate.in has changed since" in start(steps=6, exit_code=2)


def test_a_script_that_a_late_batch_rewrites_must_be_declared(tmp_path):
    write(tmp_path, {"tool.py": "exit(100)"})
    text = """late = lambda: os.system(f"echo 'exit(1)' > $$; mv $$ tool.py; {sys.executable} tool.py") >> 8"""
    assert "tool.py has changed since" in submitted(tmp_path, text)(exit_code=1)
    write(tmp_path, {".meshcutignore": "tool.py", "tool.py": "exit(100)"})
    assert submitted(tmp_path, text)() == 4 and (tmp_path / "tool.py").read_text() == "exit(1)\n"


OWN_FILES = """
if not os.path.exists("cache/rate"):
    os.makedirs("cache", exist_ok=True)
    pathlib.Path("cache/rate").write_text("1")
    open("computed", "a").write("x")
RATE = int(open("cache/rate").read()) + 0 * json.load(open("lengths.json"))
def late():
    open("log.csv", "a" if os.path.exists("log.csv") else "w").write("x")
    pathlib.Path(draft := f"draft{os.getpid()}").write_text("2")
    os.replace(draft, "lengths.json")
    return 1
"""


def test_a_job_finds_its_own_caches_and_logs_at_its_later_starts(tmp_path):
    write(tmp_path, {"lengths.json": "1"})
    start = submitted(tmp_path, OWN_FILES)
    assert start() == 4
    logged = (tmp_path / "log.csv").read_text()
    assert start(steps=5) == 5 and len((tmp_path / "log.csv").read_text()) > len(logged) > 0
    assert [(tmp_path / name).read_text() for name in ("computed", "lengths.json")] == ["x", "2"]
    assert not list(tmp_path.glob("draft*"))
