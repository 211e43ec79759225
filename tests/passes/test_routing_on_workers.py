"""Drives expert parallelism through the commands, on real workers."""

import json
import subprocess
import sys
from pathlib import Path

import pytest


def output(command, *flags):
    job = (Path(__file__).with_name("mixture_job.py"), "--mesh", "data=4")
    arguments = [sys.executable, "-m", "meshcut.cli", command, *map(str, (*job, *flags))]
    done = subprocess.run(arguments, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.processes
@pytest.mark.parametrize("flags", [(), ("--engine", "jax")], ids=["kernels", "slots"])
def test_workers_match_one_device_when_experts_are_empty_or_get_every_token(flags):
    plan = output("plan", *flags)
    assert "4-way expert parallelism" in plan and "all_to_all in expert_block" in plan
    assert json.loads(output("check", "--steps", 3, "--no-force-rewrites", "--json", *flags).splitlines()[-1])["passed"]
