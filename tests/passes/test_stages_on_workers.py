"""Drives pipeline stages through the commands, on real workers."""

import json
import random
import subprocess
import sys
from dataclasses import replace

import pytest

import meshcut
from meshcut.compiler.frontier import best_candidate
from meshcut.hardware.target import Link, Target
from meshcut.passes import PipelineStages
from meshcut.runtime import LocalPool
from meshcut.spmd import Compute, ScanLoop, overlap
from meshcut.spmd.lowering import lower
from meshcut.spmd.program import communicates
from meshcut.spmd.traffic import traffic
from tests.passes import test_stages as models
from tests.passes.support import SLOW_DEVICES, draw
from tests.support.native import run_on_workers
from tests.support.partitioned import assert_all_close, outline, run_on_one_device
from tests.support.strategies import random_strategies

MIXTURE = ("examples/moe.py", "--mesh", "data=2,expert=2,model=1")
SLOW_LINKS = Target(1, Link(1e9, 1e-9), Link(1e6, 1e-9), flops_per_s=1e6)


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


@pytest.mark.processes
@pytest.mark.parametrize(
    ("model", "layers", "laps"), [(models.nested, 4, 1), (models.checkpointed, 5, 2), (models.dropout_and_masks, 3, 1)]
)
def test_idle_stages_skip_their_layers_only_where_no_other_stage_depends_on_it(model, layers, laps):
    """The random plans send arrays across stages inside a layer, and would hang or go wrong if a stage skipped."""
    function, arguments = models.training(model), (draw(layers, 4, 4), draw(8, 4))
    staged = models.variant_of(function, *arguments).pipelined(PipelineStages(2, laps, 2, models.BATCH)).frozen()
    plans = [
        best_candidate(staged, None).strategies,
        *(random_strategies(staged.problem, random.Random(n)) for n in (0, 1)),
    ]
    programs = [lower(staged.problem.sharded(each, SLOW_DEVICES), overlaps=False) for each in plans]
    skipped = [each for each in programs[0].main.walk() if isinstance(each, ScanLoop) and each.only_if]
    assert skipped and (model is not models.nested or any(map(communicates, skipped)))
    with LocalPool() as workers:
        for program in programs:
            got = run_on_workers(program, arguments, SLOW_DEVICES, workers)
            assert_all_close(got, run_on_one_device(function, arguments), 1e-4, outline(program))
            assert program is not programs[0] or workers.sent_bytes == traffic(program, SLOW_DEVICES).sent_bytes


@pytest.mark.processes
@pytest.mark.parametrize(
    ("model", "stages", "microbatches"),
    [(models.checkpointed, 4, 8), (models.normalized, 4, 5), (models.plain, 4, 2), (models.encoder_and_decoder, 2, 3)],
)
def test_microbatches_stream_in_and_out_while_the_pipeline_runs(model, stages, microbatches, monkeypatch):
    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 10)
    function, arguments = models.training(model), (draw(5, 4, 4), draw(16, 4))
    variant = replace(models.variant_of(function, *arguments), target=SLOW_LINKS)
    staged = variant.pipelined(PipelineStages(stages, 1, microbatches, models.BATCH)).frozen()
    program = best_candidate(staged, None).lower().program
    streamed = {each.op.name for each in program.main.walk() if isinstance(each, Compute) and each.stream}
    assert streamed == {"to_stage", "from_stage"}
    with LocalPool() as workers:
        got = run_on_workers(program, arguments, SLOW_LINKS, workers)
        assert_all_close(got, run_on_one_device(function, arguments), 1e-4, outline(program))
        assert workers.sent_bytes == traffic(program, SLOW_LINKS).sent_bytes


def test_more_stages_than_layers_are_bad_input():
    refused = run("plan", "--stages", 4)
    assert refused.returncode == 2 and "has only 2 layers" in refused.stderr


def test_two_unrolled_layers_are_enough_for_two_stages():
    plan = meshcut.plan("examples/decoder_unrolled.py", {"data": 2, "model": 1}, stages=2)
    assert "over 2 stages" in plan.compiled.bundle.rewrites[-1]
