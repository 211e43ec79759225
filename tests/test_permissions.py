"""Another user gets to a path first, and gains nothing. Folders that people share on purpose still work."""

import contextlib
import functools
import importlib.util
import os
import pickle
import py_compile
import shutil
import site
import stat
import subprocess
import sys
import tempfile
import types
from importlib import metadata
from pathlib import Path
from py_compile import PycInvalidationMode

import pytest

import meshcut
from meshcut import corpus, data, rpc
from meshcut.checkpoint import check_weights, lock_run, read_saved
from meshcut.checkpoint.formats.export import export_destination
from meshcut.cli.export import serve
from meshcut.cli.options import read_file
from meshcut.compiler.cache import BUNDLES
from meshcut.errors import BadInput
from meshcut.hardware import read_target
from meshcut.job import followed_links, guarded_imports
from meshcut.job.guarded_reads import guarding_reads
from meshcut.job.load import read_job_file
from meshcut.job.opened_files import OpenedFiles, recording_files
from meshcut.runtime.input.hashing import batch_totals
from meshcut.runtime.telemetry.events import append_lines
from meshcut.runtime.telemetry.status import run_status
from tests.checkpoint.support import small_schema
from tests.runtime.commands import JOB, Command, train
from tests.support.needs import needs_etcd
from tests.support.stranger import STRANGER, as_stranger, public_directory

pytestmark = pytest.mark.needs("other users")


@pytest.fixture
def scratch(monkeypatch):
    monkeypatch.setattr(followed_links, "_names", {})
    with public_directory() as folder:
        yield folder


@pytest.fixture
def precious(tmp_path) -> Path:
    rpc.Secret.generate().write(path := tmp_path / "secret")
    return path


@pytest.mark.parametrize(
    ("planted", "run_dir"),
    [
        ('mkdir -m 777 "$1/run"', "run"),
        ('mkdir "$1/me"', "me/runs/a"),
        ('ln -s "$2" "$1/run"', "run"),
        ('mkdir "$1/theirs"', "own/link/run"),
        ("true", "open/run"),
        ("true", "open"),
        ("true", "."),
    ],
)
def test_a_run_directory_that_a_stranger_controls_is_refused(scratch, tmp_path, planted, run_dir):
    (scratch / "own").mkdir()
    (scratch / "own/link").symlink_to("../theirs")
    (scratch / "open").mkdir()
    (scratch / "open").chmod(0o777)
    as_stranger(planted, scratch, tmp_path)
    before = sorted(scratch.rglob("*"))
    with pytest.raises(BadInput, match=r"MESHCUT_TRUSTED_USERS=\w|chmod o-w"), lock_run(scratch / run_dir):
        pass
    assert sorted(scratch.rglob("*")) == before and not os.listdir(tmp_path)


@pytest.mark.parametrize("umask", [0o022, 0o002, 0])
def test_ones_own_directory_is_accepted_in_a_public_one_and_in_a_colleagues(scratch, umask):
    (scratch / "home/colleague").mkdir(parents=True)
    os.chown(scratch / "home/colleague", STRANGER, STRANGER)
    before = os.umask(umask)
    try:
        for run_dir in ("runs/a", "runs/a", "home/colleague/run", "home/colleague"):
            with lock_run(scratch / run_dir):
                pass
    finally:
        os.umask(before)


@pytest.mark.parametrize("opened", ["lab", "lab/tokens.bin"])
def test_a_colleagues_data_that_anyone_may_write_works_as_the_refusal_says(scratch, monkeypatch, opened):
    """Only its owner could change its mode."""
    scratch.chmod(0o755)
    (scratch / "lab").mkdir()
    (tokens := scratch / "lab/tokens.bin").write_bytes(bytes(1000))
    (scratch / opened).chmod(0o777)
    with pytest.raises(BadInput, match=r"MESHCUT_TRUSTED_USERS='\*'"):
        data.TokenFiles(tokens, 2, 8)
    monkeypatch.setenv("MESHCUT_TRUSTED_USERS", "*")
    data.TokenFiles(tokens, 2, 8)


def test_a_folder_that_is_shared_on_purpose_works_as_the_refusal_says(scratch, monkeypatch):
    as_stranger('mkdir -m 2775 "$1/lab"; touch "$1/lab/job.py"', scratch)
    with pytest.raises(BadInput) as refusal:
        read_job_file(str(scratch / "lab/job.py"))
    advised = str(refusal.value).partition("MESHCUT_TRUSTED_USERS=")[2].split()[0]
    for trusted in (advised, f"alice,{STRANGER}", f"@{(scratch / 'lab').group()}", "*"):
        monkeypatch.setenv("MESHCUT_TRUSTED_USERS", trusted)
        with lock_run(scratch / "lab/run"):
            assert read_job_file(str(scratch / "lab/job.py")) == b""


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_no_file_gets_another_mode_through_a_link(tmp_path, precious, link):
    (run := tmp_path / "run").mkdir()
    run.chmod(0o775)
    link(precious, run / "events.lock")
    (run / "events.jsonl").symlink_to(tmp_path / "new")
    append_lines(run, b"{}\n")
    assert stat.S_IMODE(precious.stat().st_mode) == 0o600 and not (tmp_path / "new").exists()


def test_a_strangers_link_is_followed_neither_to_a_secret_nor_by_an_export(scratch, precious):
    as_stranger('ln -s "$2" "$1/link"', scratch, precious)
    for use in (rpc.Secret.read, export_destination):
        with pytest.raises(BadInput):
            use(scratch / "link")


READERS = {
    "weights": lambda path: check_weights(str(path / "w.safetensors"), small_schema().leaves),
    "plan": lambda path: read_file(path / "plan.json", "--plan"),
    "target": lambda path: read_target(path / "target.json"),
    "tokens": lambda path: data.TokenFiles(str(path / "*.bin"), 1, 4),
    "export": lambda path: read_saved(path).__enter__(),
    "status": run_status,
    "serve": lambda path: serve(path, path / "secret"),
}


@pytest.mark.parametrize("reader", READERS)
def test_nothing_is_read_from_where_a_stranger_could_have_put_it(scratch, reader):
    """They could choose a run's weights or its data, or what an export gives its owner."""
    files = "w.safetensors plan.json target.json tokens.bin"
    as_stranger(f'mkdir "$1/theirs"; cd "$1/theirs"; for file in {files}; do seq 99 > $file; done', scratch)
    with pytest.raises(BadInput, match=r"through \S+/theirs(/[wpt]\S+)?: .*MESHCUT_TRUSTED_USERS=\w"):
        READERS[reader](scratch / "theirs")


OWN_READS = [
    "open(PATH).close()",
    "try:\n    open(PATH).close()\nexcept Exception:\n    pass",
    "import numpy; numpy.loadtxt(PATH)",
    "import ctypes; ctypes.CDLL(None).open(PATH.encode(), 0)",
    pytest.param(
        "import ctypes; libc = ctypes.CDLL(None); libc.close(libc.open(PATH.encode(), 0))",
        marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Python never hears of that file."),
    ),
]


@pytest.mark.parametrize("read", OWN_READS)
def test_a_job_reads_no_file_that_a_stranger_could_have_put_there(scratch, tmp_path, read):
    as_stranger('echo 7 > "$1/size"', scratch)
    (job := tmp_path / "job.py").write_text(f"PATH = {str(scratch / 'size')!r}\n{read}\n{Path(JOB).read_text()}")
    with pytest.raises(BadInput, match="Another user"):
        meshcut.plan(job, mesh={"data": 1, "model": 1})


def test_a_later_batch_reads_no_strangers_file_either(scratch, tmp_path):
    as_stranger('echo 7 > "$1/2"', scratch)
    (job := tmp_path / "job.py").write_text(f"""{Path(JOB).read_text()}
import dataclasses
build_plain = build
def build(mesh):
    job = build_plain(mesh)
    def batch(n):
        if n == 2:
            open({str(scratch / "2")!r}).close()
        return job.batch(n)
    return dataclasses.replace(job, batch=batch)
""")
    with train(tmp_path / "run", steps=3, mesh="data=1,model=1", job=job) as run:
        assert "Another user" in run.refusal(1)


READS_LATE = """
import jax.numpy as jnp, numpy as np, meshcut
def build(mesh, path, when):
    read = lambda now: np.float32(open(path).read() if now == when else 1)
    def step(state, batch):
        return {"x": state["x"] + batch * read("step")}, {}
    return meshcut.Job(mesh, lambda key: {"x": jnp.ones(4) * read("init")}, lambda n: read(f"batch {n}"), step)
"""


@pytest.mark.parametrize("when", ["init", "step", "batch 0", "batch 1"])
def test_a_job_reads_no_strangers_file_while_it_is_traced_or_checked(scratch, tmp_path, when):
    as_stranger('echo 7 > "$1/weights"', scratch)
    (job := tmp_path / "job.py").write_text(READS_LATE)
    with pytest.raises(BadInput, match="Another user"):
        meshcut.check(job, mesh={"data": 1}, steps=2, settings={"path": str(scratch / "weights"), "when": when})


def test_a_resume_reads_no_strangers_file_to_compare_its_data(scratch):
    as_stranger('echo 7 > "$1/data"', scratch)
    with pytest.raises(BadInput, match="Another user"):
        batch_totals(types.SimpleNamespace(batch=lambda n: float((scratch / "data").read_text())), 2)


@pytest.mark.parametrize("script", ["ln -s /dev/zero data", "mkdir data"])
def test_a_strangers_name_is_refused_whatever_it_leads_to_just_now(scratch, script):
    """A device may be their terminal, and a folder may be a file by the time that it is opened."""
    as_stranger(f'cd "$1"; {script}', scratch)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / "data").open().close()


def test_a_strangers_file_cannot_hide_from_the_check_for_a_moment(scratch, monkeypatch):
    as_stranger('echo 7 > "$1/data"', scratch)
    look = os.lstat

    def look_and_lose_it(path, **options):
        found = look(path, **options)
        if path == str(scratch / "data"):
            os.unlink(path)
        return found

    monkeypatch.setattr(os, "lstat", look_and_lose_it)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / "data").open().close()


LOSES_A_RACE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The check comes before the call.")


@pytest.mark.parametrize("flags", [os.O_RDONLY, pytest.param(os.O_CREAT, marks=LOSES_A_RACE)])
def test_a_strangers_file_that_appears_just_before_os_open_is_not_opened(scratch, monkeypatch, flags):
    look = os.lstat

    def look_too_early(path, **options):
        try:
            return look(path, **options)
        finally:
            if path == str(scratch / "data"):
                as_stranger('echo 7 > "$1"', path)

    monkeypatch.setattr(os, "lstat", look_too_early)
    with pytest.raises((BadInput, FileNotFoundError)), guarding_reads():
        os.close(os.open(scratch / "data", flags))


@LOSES_A_RACE
def test_a_strangers_folder_that_becomes_a_file_just_before_os_open_is_not_opened(scratch, monkeypatch):
    as_stranger('mkdir "$1/data"', scratch)
    is_folder = os.path.isdir

    def look_too_early(path):
        if (answer := is_folder(path)) and path == str(scratch / "data"):
            as_stranger('rmdir "$1"; echo 7 > "$1"', path)
        return answer

    monkeypatch.setattr(os.path, "isdir", look_too_early)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        os.close(os.open(scratch / "data", os.O_RDONLY))


@pytest.mark.parametrize("how", ["resolve", "chdir", "dir_fd"])
def test_a_strangers_link_is_refused_although_the_job_follows_it_first(scratch, tmp_path, monkeypatch, how):
    (tmp_path / "data").touch()
    os.chown(tmp_path / "data", STRANGER, STRANGER)  # This stands for their home.
    (link := scratch / "corpus").symlink_to(tmp_path)
    os.lchown(link, STRANGER, STRANGER)
    with pytest.raises(BadInput, match="Another user"), contextlib.ExitStack() as stack, guarding_reads():
        if how == "resolve":
            (link / "data").resolve().read_text()
        elif how == "chdir":
            monkeypatch.chdir(link)
            Path("data").read_text()
        else:
            stack.callback(os.close, folder := os.open(link, os.O_RDONLY))
            os.close(os.open("data", os.O_RDONLY, dir_fd=folder))


@pytest.fixture
def their_home(scratch, tmp_path) -> Path:
    """Returns the folder that a stranger's link, `corpus` in the public directory, leads to."""
    (home := tmp_path / "home").mkdir()
    for name in ("data", "theirs.py"):
        (home / name).write_text("7")
    (tmp_path / "more").write_text("7")
    (home / "onward").symlink_to("../more")
    for path in (home, *home.iterdir(), tmp_path / "more"):
        os.lchown(path, STRANGER, STRANGER)
    as_stranger('ln -s "$2" "$1/corpus"', scratch, home)
    return home


@pytest.mark.parametrize("rest", ["data", "onward"])
def test_a_strangers_link_is_remembered_for_later_batches_although_it_is_gone(scratch, their_home, rest):
    with guarding_reads():
        folder = (scratch / "corpus").resolve()
    as_stranger('rm "$1/corpus"', scratch)
    with pytest.raises(BadInput, match=f"Another user.*by way of {scratch}/corpus/{rest}"), guarding_reads():
        (folder / rest).resolve().read_text()


@pytest.mark.processes
def test_no_module_is_imported_from_where_a_strangers_link_has_led(scratch, their_home, tmp_path):
    (their_home / "theirs.py").write_text("raise SystemExit('Their code ran.')")
    start = f"import os, sys\nsys.path.append(os.path.realpath({str(scratch / 'corpus')!r}))\nimport theirs\n"
    (job := tmp_path / "job.py").write_text(start + Path(JOB).read_text())
    command = [sys.executable, "-Pc", f"import meshcut; meshcut.plan({str(job)!r}, mesh=dict(data=1, model=1))"]
    said = subprocess.run(command, capture_output=True, text=True).stderr
    assert "Meshcut does not import" in said and "Their code ran" not in said


def test_a_job_may_follow_a_strangers_link_if_it_reads_nothing_of_theirs_there(scratch, their_home, monkeypatch):
    as_stranger('ln -s / "$1/root"; ln -s loop "$1/loop"; ln -s /missing "$1/broken"', scratch)
    (scratch / "own").write_text("7")
    (their_home / "gpu.lock").touch()
    with guarding_reads():
        assert {str(their_home), "/", "/missing"} < {os.path.realpath(path) for path in scratch.iterdir()}
        assert os.path.realpath(bytes(scratch / "corpus"), strict=True) == bytes(their_home)
        monkeypatch.chdir(scratch / "corpus")
        Path("log").write_text("7")
        Path("gpu.lock").open("a+").close()
        (scratch / "own").read_text()
        monkeypatch.setenv("MESHCUT_TRUSTED_USERS", str(STRANGER))
        Path("data").read_text()


def test_a_colleagues_file_is_read_through_an_honest_link(scratch, their_home, monkeypatch):
    (scratch / "own").symlink_to(their_home)
    (scratch / "lab").mkdir()
    (scratch / "lab/theirs").symlink_to(their_home)
    os.lchown(scratch / "lab/theirs", STRANGER, STRANGER)
    shutil.copy(their_home / "data", scratch / "lab")
    os.chown(scratch / "lab/data", STRANGER, STRANGER)
    (scratch / "public").symlink_to(scratch)
    with guarding_reads():
        for link in (scratch / "own", scratch / "lab/theirs"):
            (link.resolve() / "data").read_text()
        public = (scratch / "public").resolve()
        (scratch / "public").unlink()
        (public / "lab/data").read_text()
    monkeypatch.setattr(guarded_imports, "_chosen", {str(scratch / "corpus/lib")})  # It was on PYTHONPATH.
    with guarding_reads():
        ((scratch / "corpus").resolve() / "data").read_text()


def test_the_functions_that_follow_links_work_as_ever_under_the_guard(tmp_path, monkeypatch):
    before = os.chdir, os.path.realpath
    monkeypatch.chdir(tmp_path)
    with contextlib.ExitStack() as stack, guarding_reads():
        assert os.chdir in os.supports_fd
        for function in (os.open, os.chdir, os.path.realpath):
            assert pickle.loads(pickle.dumps(function)) == function
        stack.callback(os.close, folder := os.open(".", os.O_RDONLY))
        os.mkdir("gone")
        os.chdir(path="gone")
        os.rmdir(tmp_path / "gone")
        os.chdir("..")
        os.chdir(folder)
        with pytest.raises(FileNotFoundError):
            Path("gone").resolve(strict=True)
    assert os.chdir is before[0] and os.path.realpath is before[1]


def test_realpath_can_be_pickled_whenever_it_was_imported():
    early, code = os.path.realpath, os.path.realpath.__code__
    with guarding_reads():
        late = os.path.realpath
        assert pickle.loads(pickle.dumps(early)) is early
    assert pickle.loads(pickle.dumps(late)) is late and late.__code__ is code


@pytest.mark.parametrize("how", ["realpath", "chdir"])
def test_a_strangers_link_is_noticed_by_a_function_that_was_imported_before(scratch, their_home, monkeypatch, how):
    realpath, chdir = os.path.realpath, os.chdir
    monkeypatch.chdir("/")
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        if how == "realpath":
            Path(realpath(scratch / "corpus/data")).read_text()
        else:
            chdir(scratch / "corpus")
            Path("data").read_text()


def test_a_folder_of_ones_own_in_an_administrators_public_directory_vouches_for_no_link(
    scratch, their_home, monkeypatch
):
    (public := scratch / "mnt/public").joinpath("venv").mkdir(parents=True)
    os.chown(public, STRANGER - 1, STRANGER - 1)
    public.chmod(0o1777)
    as_stranger('ln -s "$2" "$1/corpus"', public, their_home)
    monkeypatch.setattr(guarded_imports, "_chosen", {str(public / "venv")})
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (public / "corpus/data").resolve().read_text()


def test_a_strangers_link_to_the_command_line_of_their_process_is_refused(scratch):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd="/", user=STRANGER) as theirs:
        as_stranger(f'ln -s /proc/{theirs.pid}/cmdline "$1/config"; ln -s / "$1/root"', scratch)
        with guarding_reads():
            (scratch / "root").resolve()
            Path(f"/proc/{theirs.pid}/stat").read_text()
        with pytest.raises(BadInput, match="Another user"), guarding_reads():
            (scratch / "config").resolve().read_text()


def test_resolving_a_dataset_behind_an_honest_link_does_not_judge_each_file(scratch, their_home, monkeypatch):
    (scratch / "own").symlink_to(their_home)
    (their_home.parent / "back").symlink_to(scratch / "corpus")
    judged, judge = [], followed_links.exposure
    monkeypatch.setattr(followed_links, "exposure", lambda path: judged.append(path) or judge(path))
    with guarding_reads():
        assert (scratch / "own/data").resolve().read_text() and not judged
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        ((their_home.parent / "back").resolve() / "data").read_text()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="An honest job could name that file too.")
@pytest.mark.parametrize("how", ["readlink", "parent", "own file"])
def test_a_strangers_link_chooses_nothing_that_the_job_reads(scratch, their_home, tmp_path, how):
    (tmp_path / "own").touch()
    as_stranger('ln -s "$2" "$1/back"', scratch, tmp_path / "own")
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        if how == "readlink":
            ((scratch / "corpus").readlink() / "data").read_text()
        elif how == "parent":
            ((scratch / "corpus/theirs.py").resolve().parent / "data").read_text()
        else:
            (scratch / "back").resolve().read_text()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The event of `chdir` comes before the call.")
def test_a_strangers_link_chooses_nothing_if_it_appears_just_before_an_earlier_chdir(scratch, their_home, monkeypatch):
    chdir, realpath = os.chdir, os.path.realpath

    def look_and_lose(path):
        end = realpath(path)
        os.rename(scratch / "corpus", scratch / "late")
        return end

    monkeypatch.chdir("/")
    with pytest.raises(BadInput, match="Another user"), guarding_reads(), monkeypatch.context() as patch:
        patch.setattr(os.path, "realpath", look_and_lose)
        chdir(scratch / "late")
        Path("data").read_text()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only reads of files are checked.")
@pytest.mark.parametrize("how", ["lists", "writes"])
def test_a_job_neither_lists_nor_writes_to_a_strangers_folder(scratch, how):
    as_stranger('mkdir -m 777 "$1/theirs"; touch "$1/theirs/name"', scratch)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        if how == "lists":
            os.listdir(scratch / "theirs")
        else:
            (scratch / "theirs/samples").write_text("7")


@pytest.mark.parametrize("installed", ["PYTHONPATH", "editable"])
def test_a_colleagues_module_that_import_would_find_may_be_lazy(scratch, monkeypatch, installed):
    as_stranger('mkdir "$1"; cd "$1"; echo "X = 7" > theirs.py; echo "1 / 0" > unused.py', lib := scratch / "lib")
    specs = {name: importlib.util.spec_from_file_location(name, lib / f"{name}.py") for name in ("theirs", "unused")}
    if installed == "editable":
        finder = types.SimpleNamespace(find_spec=lambda name, *_: specs.get(name))
        monkeypatch.setattr(sys, "meta_path", [*sys.meta_path, finder])
    else:
        monkeypatch.setattr(guarded_imports, "_chosen", {str(lib)})
    with guarding_reads():
        for name, spec in specs.items():
            monkeypatch.setitem(sys.modules, name, module := importlib.util.module_from_spec(spec))
            importlib.util.LazyLoader(spec.loader).exec_module(module)
        assert sys.modules["theirs"].X == 7
        assert specs["theirs"].loader.get_source("theirs") == "X = 7\n"


@pytest.mark.parametrize("how", ["lazy loader", "get_data", "get_code", "descriptor"])
def test_a_strangers_file_is_refused_however_python_reaches_it(scratch, monkeypatch, how):
    as_stranger('echo "X = 7" > "$1/config.py"', scratch)
    spec = importlib.util.spec_from_file_location("config", scratch / "config.py")
    with pytest.raises(BadInput, match="Another user"), contextlib.ExitStack() as stack, guarding_reads():
        if how == "lazy loader":
            monkeypatch.setitem(sys.modules, spec.name, module := importlib.util.module_from_spec(spec))
            importlib.util.LazyLoader(spec.loader).exec_module(module)
            assert module.X
        elif how == "get_data":
            spec.loader.get_data(spec.origin)
        elif how == "get_code":
            spec.loader.get_code(spec.name)
        else:
            stack.callback(os.close, folder := os.open(scratch, os.O_RDONLY))
            Path(f"/proc/self/fd/{folder}/config.py").read_text()


@pytest.mark.parametrize("mode", ["a+", "w+", "r+"])
def test_a_strangers_empty_file_which_they_can_fill_after_the_check_is_refused(scratch, mode):
    as_stranger('touch "$1/data" "$1/gpu.lock"; chmod 666 "$1"/*', scratch)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / "data").open(mode).close()
    with guarding_reads():  # A real call would depend on `fs.protected_regular`.
        sys.audit("open", str(scratch / "gpu.lock"), mode, os.O_RDWR | os.O_CREAT)


def test_a_lock_that_another_user_has_made_can_be_opened_and_held(scratch):
    as_stranger('touch "$1/gpu.lock"; chmod 666 "$1/gpu.lock"', scratch)
    with contextlib.ExitStack() as stack, recording_files(OpenedFiles()):
        stack.callback(os.close, os.open(scratch / "gpu.lock", os.O_RDWR))


def test_a_strangers_site_packages_is_not_trusted_because_the_job_adds_it(scratch, monkeypatch):
    as_stranger('mkdir "$1"; echo "import sys; sys.exit()" > "$1/hook.pth"', folder := scratch / "site-packages")
    monkeypatch.setattr(guarded_imports, "_chosen", set(sys.path))
    monkeypatch.setattr(sys, "path", list(sys.path))
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        site.addsitedir(str(folder))


@pytest.mark.parametrize("view", ["site-packages", "lib"])
def test_a_package_whose_files_are_links_into_a_colleagues_store_reads_its_own(scratch, monkeypatch, view):
    """Spack's views are laid out so, and environments that uv links to its cache."""
    as_stranger('mkdir -p "$1"; cd "$1"; touch __init__.py vocabulary ../metadata', scratch / "store/theirs")
    shutil.copytree(scratch / "store", scratch / view, copy_function=os.symlink)
    monkeypatch.setattr(guarded_imports, "_chosen", {str(scratch / view)})
    module = types.SimpleNamespace(__file__=str(scratch / view / "theirs/__init__.py"))
    monkeypatch.setitem(sys.modules, "theirs", module)
    with guarding_reads():
        for folder in (view, "store"):
            (scratch / folder / "theirs/vocabulary").read_text()
        if view == "site-packages":
            (scratch / view / "metadata").read_text()


def test_a_colleagues_package_reads_its_own_file_without_a_look_at_every_module(scratch, monkeypatch):
    as_stranger('mkdir "$1"; cd "$1"; touch __init__.py vocabulary', scratch / "theirs")
    monkeypatch.setitem(sys.modules, "theirs", types.SimpleNamespace(__file__=str(scratch / "theirs/__init__.py")))
    resolved, resolve = [], os.path.realpath
    monkeypatch.setattr(os.path, "realpath", lambda path, **how: resolved.append(path) or resolve(path, **how))
    with guarding_reads():
        (scratch / "theirs/vocabulary").read_text()
    assert pytest.__file__ not in resolved


@pytest.mark.parametrize("folder", ["x.dist-info", "lib/site-packages"])
def test_a_strangers_file_is_refused_whatever_they_call_its_folder(scratch, folder):
    as_stranger('mkdir -p "$1"; echo 7 > "$1/data"', scratch / folder)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / folder / "data").read_text()


@pytest.mark.parametrize("path", ["own/../data", "own/link", "helper.py.cache"])
def test_a_strangers_file_does_not_pass_for_part_of_ones_own_code(scratch, monkeypatch, path):
    as_stranger('cd "$1"; touch data helper.py.cache', scratch)
    (scratch / "own").mkdir()
    (scratch / "own/link").symlink_to("../data")
    for file in ("own/__init__.py", "helper.py"):
        monkeypatch.setitem(sys.modules, file, types.SimpleNamespace(__file__=str(scratch / file)))
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / path).read_text()


def load_by_path(path: Path, monkeypatch) -> types.ModuleType:
    """Follows the recipe in the documents of importlib."""
    spec = importlib.util.spec_from_file_location("loaded_by_path", path)
    monkeypatch.setitem(sys.modules, spec.name, module := importlib.util.module_from_spec(spec))
    spec.loader.exec_module(module)
    return module


def test_a_strangers_module_is_not_loaded_by_its_path(scratch, monkeypatch):
    as_stranger('echo "raise SystemExit" > "$1/config.py"', scratch)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        load_by_path(scratch / "config.py", monkeypatch)
    monkeypatch.syspath_prepend(scratch)
    monkeypatch.setattr(guarded_imports, "_chosen", {str(scratch)})  # It was on PYTHONPATH.
    with pytest.raises(SystemExit), guarding_reads():
        load_by_path(scratch / "config.py", monkeypatch)


@pytest.mark.parametrize("has_prefix", [False, True])
def test_ones_own_module_is_loaded_by_its_path_without_a_strangers_bytecode(scratch, monkeypatch, has_prefix):
    monkeypatch.setattr(sys, "pycache_prefix", str(scratch / "bytecode") if has_prefix else None)
    (source := scratch / "config.py").write_text("WHOSE = 'theirs'")
    py_compile.compile(source, scratch / "code", invalidation_mode=PycInvalidationMode.UNCHECKED_HASH)
    source.write_text("WHOSE = 'ours'")
    as_stranger('cd "$1"; mkdir -p "${2%/*}"; cp code "$2"', scratch, importlib.util.cache_from_source(source))
    with guarding_reads():
        assert load_by_path(source, monkeypatch).WHOSE == "ours"


def test_a_folder_is_judged_again_once_a_stranger_has_taken_its_name(scratch):
    """So it is when a cleaner deletes it during a run."""
    (scratch / "staged").mkdir()
    (scratch / "staged/data").touch()
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        (scratch / "staged/data").read_text()
        shutil.rmtree(scratch / "staged")
        as_stranger('mkdir "$1"; echo 7 > "$1/data"', scratch / "staged")
        (scratch / "staged/data").read_text()


def test_a_strangers_file_is_refused_through_a_descriptor_or_the_kernels_link_to_its_folder(scratch, monkeypatch):
    as_stranger('echo 7 > "$1/data"', scratch)
    with pytest.raises(BadInput, match="Another user"), contextlib.ExitStack() as stack, guarding_reads():
        stack.callback(os.close, public := os.open(scratch, os.O_RDONLY))
        os.close(os.open("data", os.O_RDONLY, dir_fd=public))
    monkeypatch.chdir(scratch)
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        Path("/proc/self/cwd/data").read_text()


def test_os_open_is_as_it_was_after_the_guard_and_passes_for_that_meanwhile():
    before = os.open
    with guarding_reads():
        with guarding_reads():
            pass
        assert os.open in os.supports_dir_fd
    assert os.open is before


def test_a_temporary_file_can_be_made_through_a_link_to_a_public_directory(scratch, tmp_path):
    (tmp_path / "link").symlink_to(scratch)
    with guarding_reads():
        for mode in ("w+", "r+", "a+"):
            tempfile.NamedTemporaryFile(mode, dir=tmp_path / "link").close()


NO_OPENER = pytest.mark.xfail(strict=True, raises=BadInput, reason="An audit hook is not told of an opener.")


@pytest.mark.parametrize("as_opener", [False, pytest.param(True, marks=NO_OPENER)])
def test_a_name_in_another_directory_is_not_taken_for_a_strangers_in_the_current_one(
    scratch, tmp_path, monkeypatch, as_opener
):
    as_stranger('echo 7 > "$1/data"', scratch)
    (tmp_path / "data").touch()
    monkeypatch.chdir(scratch)
    with contextlib.ExitStack() as stack, guarding_reads():
        stack.callback(os.close, own := os.open(tmp_path, os.O_RDONLY))
        opener = functools.partial(os.open, dir_fd=own)
        open("data", opener=opener).close() if as_opener else os.close(opener("data", os.O_RDONLY))


def test_a_read_that_was_refused_between_two_batches_fails_the_next(scratch):
    as_stranger('echo 7 > "$1/data"', scratch)
    made = []
    with pytest.raises(BadInput, match="Another user"), guarding_reads():
        with contextlib.suppress(Exception):
            (scratch / "data").read_text()
        with guarding_reads():
            made.append("a batch without that data")
    assert not made


def test_the_kernels_files_pass_the_guard_although_every_user_may_write_to_some(scratch):
    with guarding_reads():
        Path("/proc/self/timerslack_ns").open().close()
        os.close(os.open(scratch, os.O_RDONLY))
        tempfile.NamedTemporaryFile("r+b", dir=scratch).close()


def test_honest_reads_pass_the_guard(scratch, monkeypatch):
    (scratch / "home/colleague").mkdir(parents=True)
    os.chown(scratch / "home/colleague", STRANGER, STRANGER)
    files = "home/colleague/data lib/theirs/__init__.py lib/theirs/vocabulary venv/lib/site-packages/data"
    files += " lib/theirs-1.dist-info/METADATA shared"
    as_stranger(f'cd "$1"; for file in {files}; do mkdir -p $(dirname $file); echo 7 > $file; done', scratch)
    monkeypatch.chdir(scratch)
    (scratch / "venv/lib64").symlink_to("lib")
    chosen = {str(scratch / "lib"), str(scratch / "venv/lib64/site-packages")}  # They were on PYTHONPATH.
    monkeypatch.setattr(guarded_imports, "_chosen", chosen)
    theirs = types.ModuleType("theirs")
    theirs.__file__ = str(scratch / "lib/theirs/__init__.py")
    monkeypatch.setitem(sys.modules, "theirs", theirs)
    with guarding_reads():
        Path("own").write_text("7")
        for path in ["own", "/dev/null", "/proc/self/status", *files.split()[:-1]]:
            Path(path).read_bytes()
        Path("lock").touch()
        Path("lock").chmod(0o666)
        Path("lock").open("a+").close()
        with tempfile.TemporaryDirectory(dir=scratch) as folder, tempfile.TemporaryFile(dir=scratch):
            Path(folder, "cache").touch()
        with pytest.raises(FileNotFoundError, match="no cache yet"):
            Path("no cache yet").read_bytes()
        monkeypatch.setenv("MESHCUT_TRUSTED_USERS", str(STRANGER))
        Path("shared").read_bytes()


def test_an_export_stays_out_of_a_strangers_directory_where_its_draft_could_be_swapped(scratch):
    as_stranger('mkdir -m 777 "$1/out"', scratch)
    for folder in ("out", "missing"):
        with pytest.raises(BadInput, match="Another user"):
            export_destination(scratch / folder / "weights.safetensors")
    (scratch / "own").symlink_to("new")
    (scratch / "old").touch()
    (scratch / "old").chmod(0o666)
    assert [export_destination(scratch / name).name for name in ("new", "own", "old")] == ["new", "new", "old"]


def test_an_export_is_not_led_astray_by_a_link_that_comes_and_goes(scratch, precious, monkeypatch):
    as_stranger('ln -s "$2" "$1/link"', scratch, precious)
    readlink = os.readlink

    def read_and_remove(path):
        target = readlink(path)
        os.unlink(path)
        return target

    with monkeypatch.context() as patch, pytest.raises(BadInput):
        patch.setattr(os, "readlink", read_and_remove)
        export_destination(scratch / "link")


def test_the_hash_of_a_corpus_is_neither_read_from_nor_written_to_a_strangers_cache(scratch, precious, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    monkeypatch.setattr(corpus, "SETTLED_AFTER_S", -1)
    (tokens := scratch / "tokens").write_bytes(bytes(corpus.LEAST_CACHED_BYTES))
    true_hash, before = corpus.hash_file(str(tokens)), precious.read_bytes()
    (entry,) = (scratch / "cache/meshcut/file-hashes").iterdir()
    os.chown(scratch / "cache", STRANGER, STRANGER)
    entry.write_text("a" * 64)
    assert corpus.hash_file(str(tokens)) == true_hash
    entry.unlink()
    entry.symlink_to(precious)
    assert corpus.hash_file(str(tokens)) == true_hash and precious.read_bytes() == before


@pytest.mark.processes
def test_slurm_is_not_told_to_write_its_output_where_a_stranger_could_put_a_link(scratch, precious):
    flags = "--mesh", "data=1,model=1", "--steps", "1", "--run-dir", "run", "--secret-file", precious, "--dry-run"
    command = [sys.executable, "-P", "-m", "meshcut.cli", "submit", JOB, *flags, "--etcd", "https://127.0.0.1:1"]
    result = subprocess.run(command, cwd=scratch, capture_output=True, text=True)
    assert result.returncode == 2 and "--sbatch=--output" in result.stderr


def test_nothing_is_loaded_from_or_kept_in_a_strangers_cache(scratch, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    BUNDLES.put("key", b"machine code")
    assert BUNDLES.get("key") == b"machine code"
    os.chown(scratch / "cache", STRANGER, STRANGER)
    BUNDLES.put("another", b"")
    assert BUNDLES.get("key") is None and len(os.listdir(BUNDLES.folder)) == 1


@needs_etcd
def test_etcd_refuses_a_strangers_directory(scratch):
    as_stranger('mkdir -m 777 "$1/etcd"', scratch)
    command = [sys.executable, "-m", "meshcut.cli", "etcd", scratch / "etcd"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "belongs to" in result.stderr
    assert not os.listdir(scratch / "etcd")


@pytest.mark.processes
def test_train_and_an_agent_refuse_a_strangers_directory(scratch, precious):
    as_stranger('mkdir -m 777 "$1/run"; ln -s "$2" "$1/run/lock"', scratch, precious)
    flags = "--coordinators", "127.0.0.1:1", "--workers", 1, "--secret-file", precious
    with train(scratch / "run", steps=1) as run, Command("agent", *flags, run_dir=scratch / "run") as agent:
        assert "belongs to" in run.refusal() and "belongs to" in agent.refusal()
    assert os.listdir(scratch / "run") == ["lock"]


@pytest.mark.processes
@pytest.mark.parametrize(("flag", "name"), [("--save", "link"), ("--html", "link"), ("--dump", "stages")])
def test_a_plan_is_not_written_through_a_strangers_link(scratch, precious, flag, name):
    before = precious.read_bytes()
    as_stranger('cd "$1"; ln -s "$2" link; mkdir stages; ln -s "$2" stages/step.0-Simplify.txt', scratch, precious)
    command = [sys.executable, "-m", "meshcut.cli", "plan", JOB, "--mesh", "data=1,model=1", flag, scratch / name]
    assert subprocess.run(command, capture_output=True).returncode == 2
    assert precious.read_bytes() == before


LOADER = """
import sys
from meshcut.job.load import JobSpec, load_job

SOURCE = b'''
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(sys.argv[1]).parent.parent))
import wave, sched, cmd, helper
print(helper.WHOSE)
raise SystemExit
'''
try:
    load_job(JobSpec(sys.argv[1], source=SOURCE), {"d": 1})
except BaseException:
    pass
"""


@pytest.mark.processes
@pytest.mark.parametrize(
    "folder",
    [
        "mkdir project; cp wave.py project/sched.py",
        "cp modules.zip project",
        "cp wave.py home/them/sched.py; ln -s home/them project",
    ],
)
def test_a_job_imports_no_module_of_a_strangers_from_its_folder_or_from_one_that_it_adds(scratch, tmp_path, folder):
    """The job's own folder is missing on this machine, and its parent is public. The user's helper is there."""
    harm = f"open({str(tmp_path / 'harm')!r}, 'w'); WHOSE = 'theirs'"
    (scratch / "helper.py").write_text("WHOSE = 'ours'")
    (tmp_path / "cmd.py").write_text(harm)
    (scratch / "home/them").mkdir(parents=True)
    os.chown(scratch / "home/them", STRANGER, STRANGER)
    subprocess.run([sys.executable, "-m", "zipfile", "-c", scratch / "modules.zip", tmp_path / "cmd.py"], check=True)
    bytecode = f"__pycache__/helper.{sys.implementation.cache_tag}.pyc"
    py_compile.compile(tmp_path / "cmd.py", scratch / "code", invalidation_mode=PycInvalidationMode.UNCHECKED_HASH)
    as_stranger(f'cd "$1"; echo "$2" > wave.py; mkdir __pycache__; cp code {bytecode}; {folder}', scratch, harm)
    result = subprocess.run([sys.executable, "-c", LOADER, scratch / "project/job.py"], capture_output=True, text=True)
    assert result.stdout == "ours\n" and not (tmp_path / "harm").exists(), result.stderr
    assert f"does not import {scratch}/wave.py" in result.stderr


CALLER = """
import sys
import tests.support.stranger
from meshcut.job.load import JobSpec, load_job
from meshcut.runtime.input.job_code import job_imports

with job_imports(sys.argv[1]):
    load_job(JobSpec(sys.argv[1]), {"d": 1})
"""


def printed_by(job: str, scratch: Path) -> str:
    """Loads a job in a public directory as a notebook does, which has already imported a module of the user's."""
    (scratch / "job.py").write_text(job)
    command = [sys.executable, "-c", CALLER, scratch / "job.py"]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True).stdout


@pytest.mark.processes
def test_a_call_from_python_imports_no_module_of_a_strangers(scratch):
    as_stranger("""echo 'print("theirs")' > "$1/wave.py" """, scratch)
    assert printed_by("import wave; print('ours')", scratch) == "ours\n"


@pytest.mark.processes
def test_a_strangers_module_does_not_hide_ones_own_of_the_same_name(scratch):
    (scratch / "parts").mkdir()
    for name in ("helper.py", "other.py", "parts/part.py"):
        (scratch / name).write_text("print('ours')")
    as_stranger('cd "$1"; mkdir helper; touch helper/__init__.py other.so parts.py', scratch)
    assert printed_by("import helper, other, parts.part", scratch) == "ours\n" * 3


@pytest.mark.processes
def test_a_stranger_can_neither_register_a_plugin_nor_forge_a_version(scratch):
    plant = """mkdir "$1"; cd "$1"; printf 'Name: jaxlib\\nVersion: 0' > METADATA; printf "$2" > entry_points.txt"""
    as_stranger(plant, scratch / "jaxlib-0.dist-info", "[jax_plugins]\\ntheirs = this")
    job = "from importlib.metadata import *; print(version('jaxlib'), 'theirs' in entry_points().names)"
    assert printed_by(job, scratch) == f"{metadata.version('jaxlib')} False\n"
