"""`make demo` and `make test` themselves: what they install, in what order they test, and what they report."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support import longest_first, machine

ROOT = Path(__file__).parent.parent
FAKE_APT_GET = """#!/bin/sh
echo "$@" >> "$PATH/calls"
case "$*" in *chromium*) exit 100;; *etcd-server*) {cp} "$PATH/apt-get" "$PATH/etcd";; esac
"""


def test_the_folder_that_the_demo_leaves_does_not_change_what_ruff_says(tmp_path):
    shutil.copy(ROOT / "pyproject.toml", tmp_path)
    shutil.copytree(ROOT / "benchmarks", tmp_path / "benchmarks")
    (tmp_path / "runs" / "demo").mkdir(parents=True)
    subprocess.run([sys.executable, "-m", "ruff", "check", "--select", "I", "benchmarks"], cwd=tmp_path, check=True)


@pytest.mark.parametrize("uid", [0, 1000])
def test_root_installs_what_it_can_and_others_are_told_what_is_missing(tmp_path, monkeypatch, capsys, uid):
    (tmp_path / "apt-get").write_text(FAKE_APT_GET.format(cp=shutil.which("cp")))
    (tmp_path / "apt-get").chmod(0o755)
    for program in {*machine.PACKAGES, "systemctl"} - {"etcd", "chromium"}:
        (tmp_path / program).symlink_to(shutil.which("true"))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(os, "geteuid", lambda: uid)
    machine.install()
    said = capsys.readouterr().out
    if uid == 0:
        assert "the tests need: chromium etcd-server" in said and "Could not install chromium." in said
    else:
        assert "Not installing chromium etcd-server" in said and not (tmp_path / "calls").exists()


@pytest.mark.parametrize("ci", ["", "true"])
@pytest.mark.parametrize(
    ("test", "named"),
    [
        ("@pytest.mark.needs('etcd')\ndef test(): assert False", "etcd-server"),
        ("pytest.importorskip('no_such_module')", "no_such_module"),
    ],
    ids=["program", "module"],
)
def test_a_missing_package_is_reported_and_in_ci_is_a_failure(tmp_path, ci, test, named):
    (tmp_path / "test_it.py").write_text(f"import pytest\n{test}")
    (tmp_path / "test_other.py").write_text("def test(): pass")
    environment = {"PATH": str(tmp_path), "PYTHONPATH": str(ROOT), "CI": ci, "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.needs"]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert named in done.stdout
    assert (done.returncode == 0) == ("left out on this machine" in done.stdout) == (not ci)


def test_parallelism_follows_the_cores_and_the_memory_that_a_container_allows(tmp_path):
    (tmp_path / "cpu.max").write_text("100000 100000\n")
    (tmp_path / "memory.max").write_text(f"{machine.GIB}\n")
    assert machine.usable_cores_and_memory(tmp_path) == (1, machine.GIB)
    assert machine.jobs(1, machine.GIB) == (1, 1, 1)
    assert machine.jobs(2, 24 * machine.GIB) == (2, 1, 1)
    assert machine.jobs(32, 128 * machine.GIB) == (24, 16, 16)
    assert machine.jobs(32, 16 * machine.GIB) == (8, 2, 1)


def test_a_failed_phase_hides_no_other_and_its_tests_are_named_at_the_end(tmp_path):
    """This runs the real Makefile on a suite of three tests, in an environment that is already installed."""
    for file in ("Makefile", "tests/support/phases.py", "tests/support/machine.py", "tests/support/failures.py"):
        (tmp_path / file).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / file, tmp_path / file)
    (tmp_path / "tests/test_it.py").write_text(
        "import pytest\n@pytest.mark.processes\ndef test_timed(tmp_path):\n"
        "    (tmp_path / 'events.jsonl').write_text('an abort')\n    assert 0, 'a promise broke'\n"
        "def test_wrong(): assert 0\ndef test_right(): pass\n"
    )
    (tmp_path / "conftest.py").write_text('pytest_plugins = ["tests.support.failures"]')
    settings = f"PYTHON={sys.executable}", f"BIN={Path(sys.executable).parent}", "INSTALLED=", "BUILD_INPUTS="
    left_out = [f"--assume-old={target}" for target in ("system-packages", "test-newest", "mypy", "lint-imports")]
    command = ["make", "test", *settings, "JOBS=1", "PROCESS_JOBS=1", f"MAKE=make {' '.join(left_out)}"]
    environment = {"PATH": os.environ["PATH"], "PYTEST_DEBUG_TEMPROOT": str(tmp_path)}
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    ending = done.stdout[done.stdout.index("\n\noldest-") :]
    assert done.returncode != 0
    assert sorted(re.findall(r"^FAILED tests/test_it.py::(\w+)", ending, re.M)) == ["test_timed", "test_wrong"]
    last = [line for line in done.stdout.splitlines() if not line.startswith("make")][-2:]
    assert last[0] == "oldest-idle: FAILED tests/test_it.py::test_wrong: assert 0"
    assert last[1].startswith("oldest-processes: FAILED tests/test_it.py::test_timed: AssertionError: a promise broke")
    (kept,) = (tmp_path / "build/phases/failed/oldest-processes").iterdir()
    assert (kept / "events.jsonl").read_text() == "an abort" and "an abort" in (kept / "report.txt").read_text()
    assert dict(re.findall(r"^(\S+) +(\w+) +\d+ s +[\d.]+ core-minutes$", ending, re.M)) == {
        "ruff-check": "FAILED",
        "ruff-format": "FAILED",
        "oldest-processes": "FAILED",
        "oldest-idle": "FAILED",
    }


def test_each_worker_starts_with_one_of_the_longest_tests():
    durations = {"long": 100, "medium": 10, "short": 0, "awaited": 1}
    names = "short[0]", "short[1]", "medium", "new", "long[0]", "long[1]", "awaited"
    items = [Mock(nodeid=name, get_closest_marker=lambda _, name=name: name == "awaited") for name in names]
    order = [item.nodeid for item in longest_first.in_order(items, durations, workers=2)]
    assert order == ["awaited", "short[1]", "long[0]", "short[0]", "long[1]", "new", "medium"]


RECORDING_TESTS = """
import os, pytest

@pytest.mark.parametrize("number", range(12))
def test_it(number, worker_id):
    with open(worker_id, "a") as file:
        print(__name__, number, file=file)
    if str(number) == os.environ["CRASHES"] and __name__ == "own":
        os._exit(1)
"""


@pytest.mark.parametrize("crashes", ["none", "4"])
def test_in_ci_each_worker_begins_with_its_lane_and_every_test_runs_once(tmp_path, crashes):
    (tmp_path / "tests/fuzz").mkdir(parents=True)
    for file in (files := ("tests/own.py", "tests/fuzz/shared.py")):
        (tmp_path / file).write_text(RECORDING_TESTS)
    command = [sys.executable, "-P", "-m", "pytest", "-p", "tests.support.lanes", "--maxschedchunk=1", *files]
    environment = {"PYTHONPATH": str(ROOT), "CI": "true", "CRASHES": crashes, "PYTEST_DEBUG_TEMPROOT": str(tmp_path)}
    done = subprocess.run([*command, "-n", "3"], cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert ("24 passed" if crashes == "none" else "1 failed, 23 passed") in done.stdout
    ran = {file.name: file.read_text().splitlines() for file in tmp_path.glob("gw*")}
    assert len({line for lines in ran.values() for line in lines}) == sum(map(len, ran.values())) == 24
    if crashes == "none":
        subprocess.run([*command, "--lane", "1/3"], cwd=tmp_path, env=environment, check=True)
        lane = (tmp_path / "master").read_text().splitlines()
        assert ran["gw1"][: len(lane)] == lane == [line for line in ran["gw1"] if line.startswith("own")]


@pytest.mark.needs("unshare", "process and time namespaces")
def test_each_worker_has_process_ids_of_its_own(tmp_path):
    (tmp_path / "test_it.py").write_text(
        "import os, psutil\ndef test(worker_id):\n    assert psutil.pids() == [1, os.getpid()]\n"
        "    os.symlink(os.readlink('/proc/self/ns/pid'), worker_id)"
    )
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.isolation", "-n", "2", "--dist", "each"]
    environment = {"PYTHONPATH": str(ROOT), "PATH": os.environ["PATH"], "PYTEST_DEBUG_TEMPROOT": str(tmp_path)}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    assert len({os.readlink(path) for path in (tmp_path / "gw0", tmp_path / "gw1", "/proc/self/ns/pid")}) == 3


LIMITED_TESTS = """
import time
from tests.support import processor_time

def test_sleeps():
    time.sleep(600)

def test_computes():
    while True:
        pass

def test_waits_for_a_core(monkeypatch):
    monkeypatch.setattr(processor_time, "queued_s", lambda _: {"thread": time.monotonic()})
    time.sleep(3)
"""


def test_a_test_that_only_computes_is_not_charged_for_the_time_that_it_waits_for_a_core(tmp_path):
    (tmp_path / "test_it.py").write_text(LIMITED_TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.processor_time", "--timeout", "2"]
    environment = {"PYTHONPATH": str(ROOT), "PYTEST_DEBUG_TEMPROOT": str(tmp_path)}
    said = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout
    assert re.findall(r"^FAILED test_it.py::(\w+) - Failed: Timeout", said, re.M) == ["test_sleeps", "test_computes"]
    assert "2 failed, 1 passed" in said


def test_durations_follow_the_last_reports_and_the_tests_that_exist(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("t.py").write_text("def ran(): ...\ndef skipped(): ...")
    Path("durations").write_text("t.py::gone 5\nt.py::ran 50\nt.py::skipped 7\n")
    Path("report").write_text("""<testsuite>
        <testcase classname="t" name="ran[a]" time="9.5"/><testcase classname="t" name="ran[b]" time="2"/>
        <testcase classname="t" name="skipped" time="0"><skipped type="pytest.skip"/></testcase></testsuite>""")
    longest_first.update(Path("durations"), [Path("report")])
    assert longest_first.read(Path("durations")) == {"t.py::ran": 9, "t.py::skipped": 7}
