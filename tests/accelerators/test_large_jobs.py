"""What XLA makes of a few layers of the jobs in benchmarks/large, for H100s."""

import re
from pathlib import Path

import pytest

import meshcut
from meshcut.backends.accelerator import compiler
from meshcut.backends.executable import WAITING
from meshcut.backends.xla_options import as_numerics
from meshcut.hardware.catalogue import TARGETS
from meshcut.job import JobSpec, load_job
from tests.support.buffers import overwritten_too_early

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


@pytest.mark.parametrize(("name", "batch"), [("dense-8b", 32), ("dropless-30b", 64)])
def test_our_order_waits_less_than_xlas_and_overwrites_nothing_that_is_still_read(name, batch, tmp_path):
    plan = plan_of(name, 1, layers=4, vocab=1024, batch=batch, length=4096)
    module, dump = plan.compiled.bundle.functions["step"].code.decode(), as_numerics({"xla_dump_to": str(tmp_path)})
    ours = compiler.compile_module(module, TARGETS["h100"], 16, True, numerics=dump)
    theirs = compiler.compile_module(module.replace("meshcut_target", "unmarked"), TARGETS["h100"], 16)
    waits = [sum(seconds for kind, seconds in each.replayed.items() if WAITING in kind) for each in (ours, theirs)]
    assert waits[0] < 0.8 * waits[1]
    assert ours.device_bytes < 1.15 * theirs.device_bytes
    assert overwritten_too_early(tmp_path) == []
    (thunks,) = tmp_path.glob("*.thunk_sequence.txt")
    assert len(set(re.findall(r"communication_stream\[\d+\]", thunks.read_text()))) == 1
    assert '"is_sync":true' not in ours.hlo, "Two collectives could then run at once."


def test_a_large_state_is_still_overwritten_in_place():
    plan = plan_of("dense-70b", 1, layers=16, vocab=1024, batch=16, length=1024)
    module = plan.compiled.bundle.functions["step"].code.decode()
    assert "input_output_alias=" in compiler.compile_module(module, TARGETS["h100"], 16, True).hlo
