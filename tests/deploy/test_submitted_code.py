"""What was submitted is what runs, whenever it is edited and wherever a machine would find another text."""

import gzip
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
import yaml

from meshcut.deploy.kubernetes import image
from meshcut.deploy.mandate import Mandate, Planned
from meshcut.errors import MeshcutError
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import connection_to, needs_hosts, submit
from tests.runtime.commands import JOB, eventually
from tests.support.ports import free_ports

ONE_HOST = "--workers-per-machine", 4, "--hosts", "a"


def editing(path, text):
    """Returns a line of a job that stands for a user who saves a file while that job is being planned."""
    return f"__import__('subprocess').run(['sh', '-c', 'cat > {path}'], input={text!r}, text=True)\n"


@needs_hosts
def test_an_edit_during_planning_is_not_trained(hosts, tmp_path):
    job, model = tmp_path / "job.py", shutil.copy(JOB, tmp_path / "model.py")
    job.write_text(f"from model import build\n{editing(job, 'half an edit')}{editing(model, 'half an edit')}")
    with submit(tmp_path / "run", *ONE_HOST, "--ssh", hosts.ssh, job=job, steps=2) as run:
        assert run.result()["committed_step"] == 2


def test_a_module_that_is_edited_before_the_planning_has_read_it_is_planned_as_it_was(tmp_path):
    shutil.copy(JOB, tmp_path / "model.py")
    waiting = f"import os, time\nos.mkdir('{tmp_path}/began')\nwhile os.path.isdir('{tmp_path}/began'): time.sleep(.1)"
    (job := tmp_path / "job.py").write_text(f"{waiting}\nfrom model import build")
    with submit(tmp_path / "run", "--dry-run", job=job) as run:
        eventually((tmp_path / "began").exists)
        (tmp_path / "model.py").write_text("half an edit")
        (tmp_path / "began").rmdir()
        assert run.wait() == 0 and (tmp_path / "model.py").read_text() == "half an edit"


@needs_hosts
def test_a_restart_does_not_let_in_an_edit_of_a_module_that_is_imported_by_name(hosts, slowly, hurry, tmp_path):
    late = "        if step == 200:\n            __import__('phase')\n        if hurry and"
    (job := tmp_path / "job.py").write_text(JOB.read_text().replace("        if hurry and", late))
    (phase := tmp_path / "phase.py").touch()
    with submit(tmp_path / "run", *slowly, *ONE_HOST, "--ssh", hosts.ssh, job=job) as run:
        run.await_event("step")
        phase.write_text("raise KeyError")
        killed_at = time.time()
        connection_to(run, "a").kill()
        run.await_event("coordinator_started", killed_at)
        hurry.touch()
        assert run.result()["committed_step"] > 200


@pytest.mark.parametrize("place", ["volume", "image", "elsewhere in the image", "installed", "missing"])
def test_a_pod_trains_the_submitted_text(place, tmp_path, monkeypatch):
    for name in ("project", "image", "lib", "site-packages", "secret"):
        (tmp_path / name).mkdir()
    (tmp_path / "project" / "job.py").write_text("from model import build; open('data.bin').close()")
    shutil.copy(JOB, tmp_path / "project" / "model.py")
    for name in ("project", "image"):
        (tmp_path / name / "data.bin").write_bytes(bytes(2_000_000))
    (tmp_path / "image" / "job.py").write_text("raise KeyError('an older job')")
    older = {"image": "image", "installed": "site-packages", "missing": ""}.get(place, "lib")
    (tmp_path / older / "model.py").write_text(
        "raise KeyError" if place == "installed" else f"{JOB.read_text()}# An older one."
    )
    monkeypatch.chdir(tmp_path / "project")
    flags = "--mesh", "data=1,model=1", "--steps", 1, "--run-dir", tmp_path / "run", "--kubernetes", "--image", "x"
    said = meshcut("submit", "job.py", *flags, *["--volume", os.getcwd()] * (place == "volume"), "--dry-run")
    meshcut("init", tmp_path / "run")
    _, job = yaml.safe_load_all(said[said.index("# Written") :])
    (container,) = job["spec"]["template"]["spec"]["containers"]

    (secret := tmp_path / "secret" / "secret").write_text("x" * 32)
    (kept,) = re.findall(r"source-0=<\(gzip < (\S+)\)", said)
    secret.with_name("source-0").write_bytes(gzip.compress(Path(kept).read_bytes()))
    if place != "volume":
        monkeypatch.chdir(tmp_path / "image")
        shutil.rmtree(tmp_path / "project")
    arguments = container["args"]
    for flag, value in {"--secret-file": str(secret), "--coordinators": f"127.0.0.1:{free_ports(1)}"}.items():
        arguments[arguments.index(flag) + 1] = value
    own = {"JOB_COMPLETION_INDEX": "0", "POD_IP": "127.0.0.1", "NODE_NAME": "n"}
    own["PYTHONPATH"] = f"{tmp_path}/lib:{tmp_path}/site-packages"
    command, folder = [sys.executable, *container["command"][1:], *arguments], container.get("workingDir", "../image")
    pod = subprocess.run(command, cwd=folder, env=os.environ | own, capture_output=True, text=True, timeout=120)
    assert pod.returncode == 0 and meshcut_json("status", tmp_path / "run")["committed_step"] == 1, pod.stderr


def test_a_pod_whose_image_was_pushed_again_is_refused(tmp_path, monkeypatch):
    (package := tmp_path / "site" / "lm-1.dist-info").mkdir(parents=True)
    (package / "RECORD").write_text("lm.py,sha256=first,1")
    monkeypatch.syspath_prepend(package.parent)
    for _ in ("the first pod", "another"):
        image.check_image(str(tmp_path / "run"), "first")
    (package / "RECORD").write_text("lm.py,sha256=second,1")
    with pytest.raises(MeshcutError, match="pushed again"):
        image.check_image(str(tmp_path / "run"), "first")
    image.check_image(str(tmp_path / "run"), "second")


def test_a_permission_is_spent_once_its_submission_has_committed(tmp_path):
    def started(submission, steps, rate, exit_code=0):
        flags = "--mesh", "data=1,model=1", "--run-dir", tmp_path, "--steps", steps, "--allow-change", "program"
        environment = os.environ | Mandate(submission=submission).offer()
        return meshcut("train", JOB, *flags, "--set", f"rate={rate}", environment=environment, exit_code=exit_code)

    started("first", 1, 0.1)
    assert "--allow-change" in started("first", 2, 0.2, exit_code=2)
    started("second", 2, 0.2)


def test_a_submitted_fork_keeps_the_step_that_was_planned(tmp_path):
    common = JOB, "--mesh", "data=1,model=1", "--run-dir"
    meshcut("train", *common, tmp_path / "parent", "--steps", 2)
    script = meshcut(
        "submit", *common, tmp_path / "fork", "--steps", 9, "--fork-from", tmp_path / "parent", "--dry-run"
    )
    assert f"--fork-from {tmp_path}/parent@2" in script


@pytest.mark.parametrize("is_same_program", [True, False])
def test_a_machine_with_an_empty_cache_takes_the_trials_plan_if_it_traces_the_same_program(tmp_path, is_same_program):
    (job := tmp_path / "job.py").write_text(
        "import os, numpy as np, meshcut\n"
        "def build(mesh):\n"
        "    gain = int(os.environ['GAIN'])\n"
        "    return meshcut.Job(mesh, lambda key: 0, np.int32, lambda w, x: (w + gain, {'w': w + gain}))\n"
    )

    def train(cache: str, gain: int, variables: dict[str, str], *flags: str) -> subprocess.CompletedProcess:
        environment = os.environ | variables | {"XDG_CACHE_HOME": str(tmp_path / cache), "GAIN": str(gain)}
        line = ["train", job, "--mesh", "data=1", "--steps", "1", "--run-dir", tmp_path / "run", *flags]
        command = [sys.executable, "-m", "meshcut.cli", *line]
        return subprocess.run(command, env=environment, stderr=subprocess.PIPE, text=True)

    train("here", 3, Mandate(code_path=str(tmp_path / "planned")).offer(), "--dry-run")
    code = msgspec.msgpack.decode((tmp_path / "planned").read_bytes(), type=Planned).code
    assert code.within(len(code.packed) + 1) == msgspec.structs.replace(code, compiled={})
    ended = train("there", 3 if is_same_program else 5, code.offer() | Mandate(submission="mark").offer())
    if is_same_program:
        assert ended.returncode == 0 and not list(tmp_path.glob("there/**/bundles/*"))
        assert '"w":3' in (tmp_path / "run" / "events.jsonl").read_text()
    else:
        assert ended.returncode == 2 and "builds another program" in ended.stderr
