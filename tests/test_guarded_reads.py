"""A job reads and imports nothing that a stranger has planted, and everything that is shared in the ordinary way."""

import contextlib
import json
import os
import sqlite3
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from meshcut.errors import BadInput
from meshcut.job import JobSpec, load_job
from meshcut.job.user_code import user_code
from meshcut.storage.permissions import TRUSTED_VARIABLE
from tests.commits.support import meshcut
from tests.runtime.commands import JOB

pytestmark = pytest.mark.needs("other users")
OTHER = 4242


@pytest.fixture
def top():
    """A folder that every user can reach, with a public one and a colleague's in it."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        for folder, mode in {"": 0o755, "public": 0o1777, "colleague": 0o755}.items():
            Path(name, folder).mkdir(exist_ok=True)
            Path(name, folder).chmod(mode)
        os.chown(Path(name, "colleague"), OTHER, OTHER)
        yield Path(name)


def theirs(path, text="666"):
    path.write_text(text)
    os.chown(path, OTHER, OTHER)
    return path


@pytest.mark.parametrize("read", [Path.read_text, np.loadtxt, lambda path: os.close(os.open(path, os.O_RDONLY))])
def test_a_strangers_file_is_refused_even_if_the_job_catches_that_until_they_are_trusted(read, top, monkeypatch):
    planted = theirs(top / "public" / "scale.txt")
    with pytest.raises(BadInput, match=TRUSTED_VARIABLE), user_code("reading"), contextlib.suppress(BadInput):
        read(planted)
    read(planted)  # This is not the job's code.
    monkeypatch.setenv(TRUSTED_VARIABLE, str(OTHER))
    with user_code("reading"):
        read(planted)


def test_a_strangers_link_to_the_users_own_file_is_refused(top):
    (top / "other.txt").write_text("1")
    (link := top / "public" / "scale.txt").symlink_to(top / "other.txt")
    os.lchown(link, OTHER, OTHER)
    with pytest.raises(BadInput, match=r"scale\.txt"), user_code("reading"):
        link.read_text()


@pytest.mark.parametrize("way", ["public/data", "own"])
def test_a_strangers_link_to_a_folder_is_refused_even_behind_the_users_own_link(way, top):
    (top / "held_out").mkdir()
    (top / "held_out" / "x").write_text("1")
    (link := top / "public" / "data").symlink_to("../held_out/")
    os.lchown(link, OTHER, OTHER)
    os.symlink("public/data/", top / "own")
    with pytest.raises(BadInput, match="public/data belongs to"), user_code("reading"):
        (top / way / "x").read_text()


def test_a_strangers_link_that_is_too_long_to_follow_is_refused(top):
    (folder := top / "public" / ("x" * 100)).mkdir()
    (link := top / "public" / "data").symlink_to(f"{folder.name}/../" * 39 + "./" * 19 + theirs(top / "public/y").name)
    os.lchown(link, OTHER, OTHER)
    with pytest.raises(BadInput, match="belongs to"), user_code("reading"):
        link.read_text()


def test_ordinary_files_are_read(top):
    shared = theirs(top / "colleague" / "data"), theirs(top / "public" / "gpu.lock", "")
    with user_code("reading"):
        for folder in ("/tmp", "/dev/shm"):
            with tempfile.NamedTemporaryFile(dir=folder, buffering=0) as own:
                own.write(b"1")
                assert Path(own.name).read_text() == "1"
        assert [Path(path).read_text() for path in (*shared, os.devnull)] == ["666", "", ""]
        assert Path("/proc/meminfo").read_text()


@pytest.mark.processes
def test_a_strangers_module_in_a_public_folder_on_the_path_is_passed_over(top, tmp_path, monkeypatch):
    theirs(top / "public" / "scale.py", "")
    (top / "public" / "own.py").touch()
    (tmp_path / "job.py").write_text(f"{JOB.read_text()}\nimport own, scale")
    monkeypatch.setenv("PYTHONPATH", str(top / "public"), prepend=os.pathsep)
    assert "No module named 'scale'" in meshcut("plan", tmp_path / "job.py", "--mesh", "data=1,model=1", exit_code=2)


READING_JOB = """
import jax.numpy as jnp, numpy as np, meshcut

def build(mesh, path):
    def batch(step):
        return np.float32(np.loadtxt(f"{path}/scale.txt") if step == 3 else 1)

    return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, lambda total, x: (total + x, {"total": total + x}))
"""


@pytest.mark.processes
def test_no_step_is_trained_on_a_strangers_file_that_a_later_batch_reads(top, tmp_path, monkeypatch):
    (tmp_path / "job.py").write_text(READING_JOB)
    train = "train", tmp_path / "job.py", "--mesh", "data=1", "--steps", 5, "--run-dir", tmp_path / "run"
    train += "--set", f"path={theirs(top / 'public' / 'scale.txt').parent}"

    def totals():
        events = map(json.loads, (tmp_path / "run" / "events.jsonl").read_text().splitlines())
        return {event["metrics"]["total"] for event in events if event["event"] == "step"}

    assert f"{TRUSTED_VARIABLE}={OTHER}" in meshcut(*train, exit_code=1)
    assert totals() <= {1, 2, 3}
    monkeypatch.setenv(TRUSTED_VARIABLE, str(OTHER))
    meshcut(*train)
    assert totals() == {1, 2, 3, 669, 670}


def test_a_strangers_file_is_refused_to_a_setting_a_program_and_sqlite(top):
    planted = theirs(top / "public" / "scale.h5")
    with pytest.raises(BadInput, match=TRUSTED_VARIABLE):
        load_job(JobSpec(str(JOB), {"hurry": str(planted)}), {"data": 1, "model": 1})
    for read in (sqlite3.connect, lambda path: subprocess.check_output(["cat", path])):
        with pytest.raises(BadInput, match=TRUSTED_VARIABLE), user_code("reading"):
            read(planted)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Compiled code raises no audit event.")
def test_a_strangers_file_is_refused_to_a_compiled_library(top):
    save_file({"scale": np.ones(1)}, planted := top / "public" / "scale.safetensors")
    os.chown(planted, OTHER, OTHER)
    with pytest.raises(BadInput), user_code("reading"):
        load_file(planted)
