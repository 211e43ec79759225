"""Flags that mean the same in several commands."""

import json
import subprocess
import sys

import pytest

from meshcut.cli.app import COMMANDS
from tests.runtime.commands import JOB

LARGE_STATE = """
import jax.numpy as jnp, numpy as np, meshcut
def build(mesh):
    def step(w, tokens):
        return 0.9 * w, {"loss": (tokens.astype(float).repeat(4096, 1) @ w).sum()}
    batch = lambda n: np.zeros((64, 8), np.int32)
    return meshcut.Job(mesh, init=lambda key: jnp.zeros((1 << 15, 1 << 16)), batch=batch, step=step)
"""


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
    assert "The graph of step" in run(*arguments, "-v").stderr
    assert all(line.startswith("Planning, ") for line in run(*arguments).stderr.splitlines())


@pytest.mark.processes
def test_a_list_of_device_counts_gets_a_row_for_each(tmp_path):
    (job := tmp_path / "job.py").write_text(LARGE_STATE)
    *table, last = run("plan", job, "--devices", "2,16,32", "--memory", "3GB", "--json").stdout.splitlines()
    refused, *plans = json.loads(last)["plans"]
    assert refused == {"devices": 2, "fits": False} and table[1].split() == ["2", "does", "not", "fit"]
    assert "its state alone would need 4.3 GB a device" in table[-1]
    for each, line in zip(plans, table[2:], strict=False):
        assert each["tokens_per_s"] == pytest.approx(64 * 8 / each["predicted_step_s"]) and each["peak_bytes"] <= 3e9
        assert line.split()[0] == str(each["devices"])
    assert plans[0]["plan_hash"] == plan_hash("plan", job, "--devices", 16, "--memory", "3GB")


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_takes_verbose(command):
    assert "verbose" in run(command, "--help").stdout
