"""What XLA makes of a few layers of the jobs in benchmarks/large, for H100s."""

import re
from dataclasses import replace
from pathlib import Path

import pytest

import meshcut
from meshcut.backends.accelerator import compiler
from meshcut.backends.executable import WAITING
from meshcut.compiler import Options, compile_job
from meshcut.hardware.catalogue import TARGETS
from meshcut.job import JobSpec, load_job

pytest.importorskip("jax_cuda12_plugin")

JOBS = Path(__file__).parents[2] / "benchmarks" / "large" / "jobs.py"


def plan_of(name, microbatches, **changes):
    settings = {"name": name} | {field: str(value) for field, value in changes.items()}
    job = load_job(JobSpec(str(JOBS), settings), {"data": 2, "model": 8})
    return meshcut.plan(job, target="h100", microbatches=microbatches)


def test_no_token_is_multiplied_by_every_expert():
    plan = plan_of("dropless-30b", 1, layers=2, vocab=1024, batch=16)
    copies_bytes = 2 * 128 * (8 * 4096) * 2048  # What XLA's own lowering makes of one device's rows.
    assert plan.compiled.peak_bytes < copies_bytes / 2
    assert "grouped" in plan.compiled.bundle.numerics["gpu kernels"]


def test_xla_compiles_the_layers_inside_microbatches_only_once():
    plan = plan_of("dense-8b", 8, layers=6, vocab=1024, batch=64)
    hlo = compiler.compile_module(plan.stablehlo(), TARGETS["h100"], 16, True).hlo
    trips = re.findall(r'known_trip_count":{"n":"(\d+)', hlo)
    assert trips.count("8") == 1 and trips.count("3") <= 2


def test_the_figures_before_the_kernels_are_generated_are_the_final_ones():
    plan = plan_of("dense-8b", 1, layers=4, vocab=1024, batch=16)
    module = plan.stablehlo()
    assert len(module) > compiler.LARGE_MODULE_BYTES
    early, whole = (compiler.compile_module(module, TARGETS["h100"], 16, with_hlo) for with_hlo in (False, True))
    assert early.device_bytes == whole.device_bytes
    assert early.replayed == pytest.approx(whole.replayed)
    bundle = plan.compiled.bundle
    assert bundle.replayed_step_s == pytest.approx(bundle.timeline_step_s, rel=0.2)
    assert plan.predicted_step_s == max(bundle.replayed_step_s, bundle.timeline_step_s)
    assert sum(plan.time_spent) == pytest.approx(plan.predicted_step_s)


def test_a_compiler_that_passes_its_deadline_ends_the_planning(monkeypatch):
    monkeypatch.setenv(compiler.DEADLINE_VARIABLE, "0")
    with pytest.raises(compiler.CompilerTooSlow, match=compiler.DEADLINE_VARIABLE):
        plan_of("dense-8b", 1, layers=2, vocab=512, batch=16)


def test_a_plan_that_waits_takes_the_deadlines_that_replay_fastest_and_keeps_them(monkeypatch):
    compile_module, steps = compiler.compile_module, []

    def with_the_second_step_fastest(module, *args, **named):
        steps.extend([module] * ("dot_general" in module and module not in steps))
        replayed = {f"{WAITING} collectives": 10 if module in steps[1:2] else 20}
        return compile_module(module, *args, **named)._replace(replayed=replayed)

    monkeypatch.setattr(compiler, "compile_module", with_the_second_step_fastest)
    settings = {"name": "dense-8b", "layers": "8", "vocab": "1024", "batch": "32", "length": "4096"}
    job = load_job(JobSpec(str(JOBS), settings), {"data": 4, "model": 8})
    first = compile_job(job, options := Options(70 * 10**9, TARGETS["h100"], microbatches=1, stages=1, cache=False))
    assert len(steps) == 3 and first.bundle.predicted_step_s == 10
    resumed = compile_job(job, replace(options, replay=first.plan_file))
    assert resumed.bundle.functions["step"].code == steps[1].encode()
    assert (resumed.bundle.plan_hash, resumed.bundle.numerics) == (first.bundle.plan_hash, first.bundle.numerics)
