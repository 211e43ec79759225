"""Drives loop tiling and microbatches through the commands, on real workers."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

FLAGS = (Path(__file__).with_name("long_job.py"), "--mesh", "data=2", "--memory", "24MB")


def meshcut(command, *flags):
    arguments = [sys.executable, "-m", "meshcut.cli", command, *map(str, (*FLAGS, *flags))]
    return subprocess.run(arguments, capture_output=True, text=True)


def summary(command, *flags):
    done = meshcut(command, *flags, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


@pytest.mark.processes
def test_a_job_that_is_refused_as_written_matches_one_device_and_resumes_with_the_same_bits(tmp_path):
    assert meshcut("plan", "--as-written").returncode == 3
    planned = summary("plan", "--microbatches", 2)
    assert "2 microbatches" in planned["rewrites"][0] and "tile " in " ".join(planned["rewrites"])
    assert summary("check", "--no-force-rewrites", "--microbatches", 2)["plan_hash"] == planned["plan_hash"]
    straight = summary("train", "--microbatches", 2, "--steps", 4, "--run-dir", tmp_path / "straight")
    summary("train", "--microbatches", 2, "--steps", 2, "--run-dir", tmp_path / "resumed")
    resumed = summary("train", "--microbatches", 2, "--steps", 4, "--run-dir", tmp_path / "resumed")
    assert resumed["plan_hash"] == planned["plan_hash"]
    assert resumed["state_digest"] == straight["state_digest"]


@pytest.mark.parametrize(("count", "reason"), [(5, "the batch has 4 examples"), (0, "at least 1")])
def test_impossible_microbatches_are_bad_input(count, reason):
    refused = meshcut("plan", "--microbatches", count)
    assert refused.returncode == 2 and reason in refused.stderr
