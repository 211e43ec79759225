"""Flags that mean the same in several commands."""

import json
import subprocess
import sys

import pytest

from meshcut.cli.app import COMMANDS
from tests.runtime.commands import JOB


def run(*arguments):
    done = subprocess.run([sys.executable, "-m", "meshcut.cli", *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done


def plan_hash(*arguments):
    return json.loads(run(*arguments, "--json").stdout.splitlines()[-1])["plan_hash"]


@pytest.mark.processes
@pytest.mark.parametrize("where", [("--mesh", "data=2,model=2"), ("--devices", 4)])
def test_the_same_flags_give_the_same_plan_in_plan_check_and_train(where, tmp_path):
    flags = (JOB, *where, "--workers-per-machine", 2)
    planned = plan_hash("plan", *flags)
    assert plan_hash("check", "--no-force-rewrites", *flags) == planned
    assert plan_hash("train", *flags, "--steps", 1, "--run-dir", tmp_path / "run") == planned
    assert plan_hash("plan", JOB, *where) != planned


def test_logs_are_shown_only_with_verbose():
    arguments = ("plan", JOB, "--mesh", "data=2,model=2")
    assert "Tracing step" in run(*arguments, "-v").stderr
    assert "Tracing step" not in run(*arguments).stderr


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_takes_verbose(command):
    assert "verbose" in run(command, "--help").stdout
