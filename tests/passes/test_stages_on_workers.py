"""Drives pipeline stages through the commands, on real workers."""

import json
import subprocess
import sys

import pytest

import meshcut

MIXTURE = ("examples/moe.py", "--mesh", "data=2,expert=2,model=1")


def run(command, *flags):
    arguments = [sys.executable, "-m", "meshcut.cli", command, *map(str, (*MIXTURE, *flags))]
    return subprocess.run(arguments, capture_output=True, text=True)


def summary(command, *flags):
    done = run(command, "--stages", 2, "--microbatches", 3, "--workers-per-machine", 2, *flags, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


@pytest.mark.processes
def test_a_mixture_of_experts_in_stages_matches_one_device_and_resumes_with_the_same_bits(tmp_path):
    planned = summary("plan")
    assert "over 2 stages, with 3 microbatches" in planned["rewrites"][-1]
    assert summary("check", "--no-force-rewrites")["plan_hash"] == planned["plan_hash"]
    straight = summary("train", "--steps", 4, "--run-dir", tmp_path / "straight")
    summary("train", "--steps", 2, "--run-dir", tmp_path / "resumed")
    resumed = summary("train", "--steps", 4, "--run-dir", tmp_path / "resumed")
    assert resumed["plan_hash"] == planned["plan_hash"]
    assert resumed["state_digest"] == straight["state_digest"]
    assert resumed["measured_sent_bytes"] == planned["sent_bytes"]
    assert resumed["machine_sent_bytes"] == planned["machine_sent_bytes"] > 0


def test_more_stages_than_layers_are_bad_input():
    refused = run("plan", "--stages", 4)
    assert refused.returncode == 2 and "has only 2 layers" in refused.stderr


def test_two_unrolled_layers_are_enough_for_two_stages():
    plan = meshcut.plan("examples/decoder_unrolled.py", {"data": 2, "model": 1}, stages=2)
    assert "over 2 stages" in plan.compiled.bundle.rewrites[-1]
