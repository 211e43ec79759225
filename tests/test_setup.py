"""`make demo` and `make test` on a machine that lacks the system packages."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support import machine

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
    assert machine.jobs(1, machine.GIB) == (1, 1)
    assert machine.jobs(32, 128 * machine.GIB) == (24, 8)
    assert machine.jobs(32, 16 * machine.GIB) == (8, 2)
