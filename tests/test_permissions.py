"""Another user gets to a path first, and gains nothing. Folders that people share on purpose still work."""

import os
import py_compile
import shutil
import stat
import subprocess
import sys
from importlib import metadata
from pathlib import Path
from py_compile import PycInvalidationMode

import msgspec
import pytest

from meshcut import data, rpc
from meshcut.cli.export import serve
from meshcut.cli.options import read_file
from meshcut.commits import lock_run, read_saved
from meshcut.compiler.cache import BUNDLES
from meshcut.data import corpus
from meshcut.errors import BadInput
from meshcut.hardware.catalogue import read_target
from meshcut.job.load import read_job_file
from meshcut.project import packing
from meshcut.report.status import run_status
from meshcut.runtime.history.events import append_lines
from meshcut.weights.export import export_destination
from tests.commits.support import small_schema
from tests.runtime.commands import JOB, Command, train
from tests.support.needs import needs_etcd
from tests.support.stranger import STRANGER, as_stranger, public_directory
from tests.support.weights import describe_weights

pytestmark = pytest.mark.needs("other users")


@pytest.fixture
def scratch():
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
        data.TokenFiles(tokens, 2, 8, dtype="uint16")
    monkeypatch.setenv("MESHCUT_TRUSTED_USERS", "*")
    data.TokenFiles(tokens, 2, 8, dtype="uint16")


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
    "weights": lambda path: describe_weights(str(path / "w.safetensors"), small_schema().leaves),
    "plan": lambda path: read_file(path / "plan.json", "--plan"),
    "target": lambda path: read_target(path / "target.json"),
    "tokens": lambda path: data.TokenFiles(str(path / "*.bin"), 1, 4, dtype="uint16"),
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
    folder = BUNDLES.folder
    os.chown(scratch / "cache", STRANGER, STRANGER)
    BUNDLES.put("another", b"")
    assert BUNDLES.get("key") is None and len(os.listdir(folder)) == 1


@needs_etcd
@pytest.mark.processes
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


IMPORTING = """
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(sys.argv[1]).parent.parent))
import wave, sched, cmd, helper
print(helper.WHOSE)
raise SystemExit
"""
LOADER = """
import sys, msgspec
from meshcut.job.load import JobSpec, load_job
from meshcut.project import code, command

command.move_in(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=code.JobCode))
try:
    load_job(JobSpec(sys.argv[1]), {"d": 1})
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
    (scratch / "project").mkdir()
    (scratch / "project/job.py").write_text(IMPORTING)
    code = msgspec.msgpack.encode(packing.pack(str(scratch / "project/job.py")))
    shutil.rmtree(scratch / "project")
    (scratch / "helper.py").write_text("WHOSE = 'ours'")
    (tmp_path / "cmd.py").write_text(harm)
    (scratch / "home/them").mkdir(parents=True)
    os.chown(scratch / "home/them", STRANGER, STRANGER)
    subprocess.run([sys.executable, "-m", "zipfile", "-c", scratch / "modules.zip", tmp_path / "cmd.py"], check=True)
    bytecode = f"__pycache__/helper.{sys.implementation.cache_tag}.pyc"
    py_compile.compile(tmp_path / "cmd.py", scratch / "code", invalidation_mode=PycInvalidationMode.UNCHECKED_HASH)
    as_stranger(f'cd "$1"; echo "$2" > wave.py; mkdir __pycache__; cp code {bytecode}; {folder}', scratch, harm)
    result = subprocess.run([sys.executable, "-c", LOADER, scratch / "project/job.py"], input=code, capture_output=True)
    assert result.stdout == b"ours\n" and not (tmp_path / "harm").exists(), result.stderr
    assert f"does not import {scratch}/wave.py" in result.stderr.decode()


CALLER = """
import sys
import tests.support.stranger
from meshcut.job.load import JobSpec, load_job
from meshcut.project.command import copied

with copied(sys.argv[1]):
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
