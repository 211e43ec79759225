"""Checks that large models get an expert's plan, and that planning is bounded. Nothing large is built here."""

import cProfile
import pstats
from dataclasses import replace
from functools import cache
from pathlib import Path

import jax
import jax.numpy as jnp
import pytest

import meshcut
from meshcut.compiler import Options, allowance, compile_job
from meshcut.compiler.frontier import Frontier
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.proposals.keep_activations import propose_keeping_activations
from meshcut.compiler.variant import Variant
from meshcut.compiler.variant_tree import VariantTree
from meshcut.frontend.trace import trace_job
from meshcut.hardware.catalogue import ACCELERATOR_WORK, TARGETS
from meshcut.hardware.target import Link
from meshcut.job import JobSpec, load_job
from meshcut.passes import AddReshardPoints, DecideOnce, RematerializeScans, Simplify, run_passes
from meshcut.passes.base import sharing_work
from meshcut.report.plan_time import time_spent, why_slow
from meshcut.sharding import Mesh
from meshcut.support.units import parse_bytes
from meshcut.support.watchers import watching_builds
from tests.compiler.test_search import residual_job, variant_of
from tests.passes.support import as_written, draw

JOBS = Path(__file__).parents[2] / "benchmarks" / "large" / "jobs.py"
MESH = {"data": 64, "model": 8}


@cache
def step_of_72b():
    return trace_job(load_job(JobSpec(str(JOBS), {"name": "dense-72b"}), MESH))["step"]


def root_of_72b(target=TARGETS["h100"], **flags):
    return starting_point(Variant.as_written(step_of_72b(), Mesh.of(MESH), target), Options(**flags))


@sharing_work()
def test_no_number_of_microbatches_beats_the_default_plan_of_a_72b_decoder():
    default, *forced = (Frontier(root_of_72b(microbatches=count)).best(70e9).lower() for count in (None, 1, 2))
    assert default.estimated_bytes <= 70e9
    assert default.timeline.seconds <= 1.05 * min(each.timeline.seconds for each in forced)
    assert default.predicted_s == pytest.approx(default.timeline.seconds, rel=0.05)
    spent = time_spent(default)
    assert spent.useful_s > 0.6 * sum(spent) and not why_slow(default, spent)


@sharing_work()
def test_gpus_get_stages_where_their_links_cannot_hide_the_weights():
    mesh, target = {"data": 8, "model": 8}, replace(TARGETS["h100"], between=Link(3e9, 1e-4))
    job = load_job(JobSpec(str(JOBS), {"name": "dense-8b", "length": "512", "vocab": "1024"}), mesh)
    as_traced = Variant.as_written(trace_job(job)["step"], Mesh.of(mesh), target)
    default, plain = (Frontier(starting_point(as_traced, Options(stages=n))).best(None).lower() for n in (None, 1))
    assert default.problem.stage_sub_axes and default.timeline.seconds < 0.9 * plain.timeline.seconds


def test_the_openings_recompute_nothing_everything_and_what_is_cheap():
    tree = VariantTree([root_of_72b()], 70e9, lambda: 1)
    nothing, *_, everything, cheap = (each.variant for each in tree.openings(tree.entries[0]))
    assert not nothing.recomputations and everything.recomputations and cheap.recomputations
    assert nothing.microbatches >= cheap.microbatches > everything.microbatches == 1
    assert 35e9 < nothing.least_bytes <= 70e9


def test_a_plan_far_from_its_arithmetic_says_why():
    plan = root_of_72b(microbatches=128).candidate(None).lower()
    (reason,) = (each for each in why_slow(plan, time_spent(plan)) if "communication" in each)
    assert "at jobs.py:" in reason and "each of 128 microbatches" in reason


def test_something_is_kept_although_the_best_results_bring_others_that_do_not_fit():
    # With slower attention, one activation would save too small a share of the step to be worth keeping.
    target = replace(TARGETS["h100"], work_costs=replace(ACCELERATOR_WORK, attention=1.5))
    variant = root_of_72b(target).then(RematerializeScans((0,)))
    budget_bytes = variant.solutions.fastest.peak_bytes + 50e9  # One activation of all the layers takes 21 GB.
    kept = list(propose_keeping_activations(variant, budget_bytes))
    assert any(each.least_bytes <= budget_bytes for each in kept)


def test_a_proposal_that_outgrows_its_graph_is_dropped_unless_it_is_forced(monkeypatch):
    monkeypatch.setattr("meshcut.compiler.variant.MOST_GROWTH", 0)
    monkeypatch.setattr("meshcut.compiler.variant.FREE_OPERATIONS", 10)
    variant = variant_of(residual_job({"data": 2}, 4, 64, 16))
    assert variant.attempt(RematerializeScans((0,))) is None
    assert variant.then(RematerializeScans((0,))).recomputations


def test_a_refusal_builds_less_once_the_allowance_is_used_up_and_the_cap_that_it_suggests_still_fits(monkeypatch):
    job = residual_job({"data": 2}, 2, 4, 16)

    def refuse():
        builds = []
        with watching_builds(lambda *plan: builds.append(plan)), pytest.raises(meshcut.DoesNotFit) as refusal:
            compile_job(job, Options(memory=5000, microbatches=1))
        return len(builds), parse_bytes(str(refusal.value).split("needs ")[1].split(" a device")[0])

    unlimited, _ = refuse()
    monkeypatch.setattr(allowance, "MOST_OPERATIONS", 1)
    limited, suggested_bytes = refuse()
    assert limited < unlimited
    assert compile_job(job, Options(memory=suggested_bytes, microbatches=1)).peak_bytes <= suggested_bytes


@pytest.mark.parametrize("each", [Simplify(), DecideOnce(), AddReshardPoints()], ids=lambda each: each.name)
def test_the_calls_that_a_pass_makes_grow_linearly_with_the_layers(each):
    @jax.checkpoint
    def layer(x, w):
        h = x * jax.lax.rsqrt(jnp.mean(x * x, -1, keepdims=True) + 1e-6) @ w
        return x + jax.nn.softmax(h @ h.T) @ jax.nn.relu(h)

    def loss(weights, x):
        for w in weights:
            x = layer(x, w)
        return x.mean()

    def calls(layers):
        graph = as_written(jax.grad(loss), [draw(64, 64)] * layers, draw(32, 64)).graph
        with cProfile.Profile() as profile:
            run_passes(graph, [each])
        return pstats.Stats(profile).total_calls

    assert calls(32) < 4.6 * calls(8)
