"""Checks the plans that pipeline stages get for the main model, and when the planner takes stages by itself."""

from dataclasses import replace

import pytest

import meshcut
from meshcut.compiler import Options
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.rewrite_search import best_candidate
from meshcut.compiler.variant import Variant
from meshcut.frontend import JobSpec, load_job
from meshcut.frontend.trace import trace_job
from meshcut.passes import PipelineStages
from meshcut.sharding import Mesh
from meshcut.target import Link, Target

JOB = "examples/decoder.py"
MESH = {"data": 64, "model": 8}


def test_the_full_model_in_eight_stages_fits_and_sends_a_third_as_much():
    plan = meshcut.plan(JOB, MESH, settings={"size": "full"}, stages=8)
    assert plan.peak_bytes <= 32e9 and plan.sent_bytes <= 23e9


def test_the_deep_model_in_eight_stages_fits_and_keeps_its_weights_off_the_links():
    plan = meshcut.plan(JOB, MESH, settings={"size": "deep"}, stages=8, workers_per_machine=8)
    assert plan.peak_bytes <= 64 << 20 and plan.machine_sent_bytes <= 160e6


@pytest.mark.parametrize(
    ("size", "mesh", "link_bytes_per_s", "options", "is_staged"),
    [
        ("deep", MESH, 100e6, Options(), True),
        ("deep", MESH, 100e6, Options(stages=1), False),
        ("deep", MESH, 100e6, Options(as_written=True), False),
        ("full", MESH, 300e6, Options(), False),
        ("small", {"data": 4, "model": 4}, 184e6, Options(), False),
    ],
)
def test_stages_are_taken_unasked_only_where_they_win(size, mesh, link_bytes_per_s, options, is_staged):
    per_machine = mesh["model"]
    target = replace(Target.for_machines(per_machine), between=Link(link_bytes_per_s / per_machine, 1e-3))
    step = trace_job(load_job(JobSpec(JOB, {"size": size}), mesh))["step"]
    best = best_candidate(starting_point(Variant.as_written(step, Mesh.of(mesh), target), options), None)
    assert any(isinstance(each, PipelineStages) for each in best.rewrites) == is_staged
