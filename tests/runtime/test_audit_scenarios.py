"""The recheck finds a changed batch whatever has changed it, and on local disks and under a standby too."""

import importlib.util
import shutil
import sys

import pytest

from meshcut.project.modules import own_modules
from tests.runtime.commands import eventually, train
from tests.runtime.test_audited_resume import JOB as HELD_UP
from tests.runtime.test_cluster import Lab
from tests.support.needs import needs_etcd, needs_namespaces

JOB = """
import importlib, os, pathlib, runpy, subprocess, sys, time
import numpy as np, meshcut

folder, CONSTANT = pathlib.Path(__file__).parent, 0

def in_a_late_folder():
    sys.path.append(str(folder / "late"))
    return importlib.import_module("HIDDEN".lower()).VALUE

def generated():
    (file := folder / f"generated{os.getpid()}.py").write_text(f"VALUE = 0  # {time.time()}")
    return runpy.run_path(file)["VALUE"]

def build(mesh, path):
    ways = [
        generated,
        lambda: CONSTANT,
        lambda: int((folder / "file").read_text()),
        lambda: runpy.run_path(folder / "script.py")["VALUE"],
        lambda: int(os.environ.get("shift".upper(), 0)),
        lambda: int(path.endswith("1")),
        lambda: importlib.import_module("COMPUTED".lower()).VALUE,
        in_a_late_folder,
        lambda: int(subprocess.check_output([sys.executable, "-Bc", "import child; print(child.VALUE)"], cwd=folder)),
        lambda: __import__("last") and 0,
    ]
    return meshcut.Job(mesh, lambda key: np.int32(0), lambda n: np.int32(ways[n]()), lambda total, x: (total + x, {}))
"""
WAYS = ["job.py", "file", "script.py", "variable", "path", "computed.py", "late/hidden.py", "child.py"]
"""What chooses batch(1), batch(2) and so on."""


def command(folder, changed=None, path="/scratch/0"):
    (folder / "late").mkdir(exist_ok=True)
    for name in ("script.py", "computed.py", "late/hidden.py", "child.py", "last.py"):
        (folder / name).write_text(f"VALUE = {int(name == changed)}")
    (folder / "file").write_text(str(int(changed == "file")))
    (folder / "job.py").write_text(JOB.replace("parent, 0", "parent, 1") if changed == "job.py" else JOB)
    prefix = "env", "PYTHONDONTWRITEBYTECODE=1", f"SHIFT={int(changed == 'variable')}"
    setting = f"--set=path={'/scratch/1' if changed == 'path' else path}"
    return train(folder / "run", setting, job=folder / "job.py", mesh="d=1", steps=10, prefix=prefix)


@pytest.mark.processes
def test_a_change_to_one_batch_is_found_whatever_it_comes_from(tmp_path):
    with command(tmp_path) as run:
        run.result()
    for number, way in enumerate(WAYS, 1):
        with command(tmp_path, way) as run:
            assert f"batch({number}), which step {number + 1} trained on" in run.refusal(exit_code=1), way


@pytest.mark.processes
def test_a_job_that_moves_generates_code_or_imports_late_is_neither_refused_nor_called_edited(tmp_path):
    (first := tmp_path / "first").mkdir()
    with command(first) as run:
        run.result()
    with command(shutil.move(first, tmp_path / "second"), path="/scratch/2") as run:
        run.result()
        assert "All 10 earlier batches" in run.errors and "has been edited" not in run.errors


def test_freezing_runs_no_lazy_module_and_passes_over_a_file_that_is_too_deep_to_parse(tmp_path, monkeypatch):
    (path := tmp_path / "lazy.py").write_text("open(__file__ + '.ran', 'w').close()")
    spec = importlib.util.spec_from_file_location("lazy", path)
    monkeypatch.setitem(sys.modules, "lazy", module := importlib.util.module_from_spec(spec))
    importlib.util.LazyLoader(spec.loader).exec_module(module)
    (tmp_path / "job.py").write_text("x = " + "+".join(["1"] * 12_000))
    own_modules(str(tmp_path / "job.py"))
    assert not (tmp_path / "lazy.py.ran").exists()


@pytest.mark.processes
@needs_namespaces
@needs_etcd
def test_on_local_disks_a_standby_ends_the_audit_of_a_lost_leader_and_the_held_commit_is_whole(tmp_path, monkeypatch):
    (job := tmp_path / "job.py").write_text(HELD_UP)
    monkeypatch.setenv("MARKERS", str(tmp_path))
    flags = "--commit-every=5", "--keep=1"
    with Lab(tmp_path, hosts=3, coordinators=2, job_flags=flags, job=job, steps=40) as lab:
        lab.start_etcd()
        for each in [lab.start(index) for index in range(3)]:
            assert each.wait() == 0, each.errors
        monkeypatch.setenv("SHIFT", "1")
        (tmp_path / "hold").touch()
        lab.training["steps"] = 60
        commands = [lab.start(index) for index in range(3)]
        eventually(lambda: all(any(event["step"] == 60 for event in each.events("commit")) for each in commands[:2]))
        led = int(commands[0].events("leading")[-1]["host"][-1])
        commands[led].kill_all()
        (tmp_path / "hold").unlink()
        assert "--from-step 40" in commands[1 - led].refusal(exit_code=1)
        commands[2].wait()

        monkeypatch.delenv("SHIFT")
        lab.coordinators, lab.job_flags = lab.coordinators[:1], (*flags, "--from-step=40")
        repaired, *_ = [lab.start(index) for index in range(3)]
        assert repaired.result()["metrics"] == {"sum": sum(range(60))}
