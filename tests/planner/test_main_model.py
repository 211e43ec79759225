"""The main model, unchanged, against the best plans that experts have written for it by hand."""

import pytest

import meshcut
from meshcut.compiler import Options, compile_job
from meshcut.job import JobSpec, load_job
from meshcut.support.watchers import watching_builds

BEST_HAND_PLAN_BYTES = {"full": 94.7e9 + 38.4e9, "deep": 291e6, "small": 210e6}
"""What JAX sends with an expert's constraints. The full model is bfloat16, and JAX rounds each share of a sum. Sending
those in float32 adds 38.4 GB to the same plan (docs/internals/hand-plans.md)."""


def plan(size, data, model, job="examples/decoder.py"):
    return meshcut.plan(job, {"data": data, "model": model}, settings={"size": size})


@pytest.mark.parametrize(
    ("size", "data", "model"),
    [("full", 64, 8), ("full", 128, 4), ("full", 256, 2), ("full", 512, 1), ("deep", 64, 8), ("small", 4, 4)],
)
def test_it_fits_its_cap_and_sends_less_than_an_expert(size, data, model):
    found = plan(size, data, model)
    assert found.peak_bytes <= found.compiled.cap_bytes
    assert found.sent_bytes <= BEST_HAND_PLAN_BYTES[size]


def test_one_build_fills_the_room_with_kept_activations():
    job, builds = load_job(JobSpec("examples/decoder.py", {"size": "full"}), {"data": 64, "model": 8}), []
    with watching_builds(lambda planned, _: builds.append(planned)):
        compile_job(job, Options(cache=False))
    (planned,) = builds
    assert len(planned.rewrites[-1].chosen) == 5  # Attention, its three operands, and the residual.


@pytest.fixture(scope="module")
def unrolled_over_scanned():
    return plan("full", 64, 8, "examples/decoder_unrolled.py").sent_bytes / plan("full", 64, 8).sent_bytes


def test_unrolling_its_layers_adds_under_five_percent_to_the_traffic(unrolled_over_scanned):
    assert 0.9 <= unrolled_over_scanned <= 1.05


def test_scanning_its_layers_misses_no_plan_that_sends_five_percent_less(unrolled_over_scanned):
    assert unrolled_over_scanned >= 0.95
