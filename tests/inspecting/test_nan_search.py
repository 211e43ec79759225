"""The search names the operation whose NaN reaches the state, under every kind of plan. It runs on virtual devices."""

from dataclasses import fields, replace
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends import blocks
from meshcut.backends.jax import axes
from meshcut.backends.jax.virtual import KEEPS_NANS, collectives_for, virtual_devices
from meshcut.compiler import Options, compile_job, proposals
from meshcut.compiler.probe import Probe
from meshcut.compiler.proposals.stages import in_waves, with_stages
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_job
from meshcut.hardware.target import Link, Target
from meshcut.ir.settings import own_settings
from meshcut.runtime.launch.inspecting.diagnosis import Diagnosis, diagnose
from meshcut.runtime.worker.nan_search import find_first_nan
from meshcut.sharding import Mesh
from meshcut.spmd import PipelinedScan
from tests.inspecting import jax_job
from tests.inspecting.support import line_of

MESH = {"data": 2, "model": 2}


def as_written(job, target=Target()):
    return Variant.as_written(trace_job(job)["step"], Mesh.of(job.mesh), target).candidate(None)


def search(job, step, number: int = 0) -> Diagnosis:
    probe, mesh = Probe(**{each.name: getattr(step, each.name) for each in fields(step)}), Mesh.of(job.mesh)
    function, stacked = probe.device_function, axes.stacked(mesh, virtual_devices(mesh.size))
    traced = axes.on_stacks(function.trace(collectives_for(mesh, Target(), "cpu", checksums=False)), stacked)
    run, state = jax.jit(traced, compiler_options=KEEPS_NANS), jax.tree.leaves(job.init(jax.random.key(0)))

    def spoils(allowed) -> bool:
        arguments = zip([*state, *jax.tree.leaves(job.batch(number)), np.int32(allowed)], function.inputs, strict=True)
        results = run(*(blocks.split(np.asarray(whole), leaf.sharding, mesh) for whole, leaf in arguments))
        joined = (
            blocks.join(np.asarray(x), leaf.shape, leaf.sharding)
            for x, leaf in zip(results, function.outputs, strict=False)
        )
        return any(np.isnan(new).sum() > np.isnan(old).sum() for old, new in zip(state, joined, strict=False))

    with own_settings():
        assert spoils((0, 2**30, mesh.size, 2**30))
        return diagnose(find_first_nan(spoils, probe.timetable.whole.length, mesh.size), probe.timetable, mesh)


@pytest.mark.parametrize(
    ("plant", "operation", "options"),
    [
        ("loss", "div", {"microbatches": 2}),
        ("backward", "mul", {"stages": 2}),
    ],
)
def test_a_planted_nan_is_traced_to_its_line(plant, operation, options):
    job = jax_job.build(MESH, plant, rows="8")
    found = search(job, compile_job(job, Options(**options)).main, jax_job.BAD_STEP - 1)
    assert (found.made_at.line, found.made_at.operation) == (line_of(plant), operation)
    assert found.made_at.is_backward == (plant == "backward")
    infinity = line_of("backward") if plant == "backward" else None
    assert (found.infinity and found.infinity.line) == infinity


def test_a_nan_is_traced_through_a_pipeline_in_waves(monkeypatch):
    monkeypatch.setattr(proposals, "with_stages", lambda *arguments: in_waves(with_stages(*arguments)))
    job = jax_job.build(MESH, "backward", rows="8")
    step = compile_job(job, Options(stages=2, microbatches=4, cache=False)).main
    assert step.rewrites[-1].waves == 2
    assert search(job, step, jax_job.BAD_STEP - 1).made_at.line == line_of("backward")


def test_the_layer_is_found_in_a_loop_that_fetches_its_weights_ahead():
    job = replace(jax_job.build({"data": 3}, "backward", rows="512"), state_rules={"weights": P(None, None, "data")})
    step = as_written(job, Target(1, Link(1e9, 1e-9), Link(1e6, 1e-7), flops_per_s=1e6)).lower()
    assert any(isinstance(each, PipelinedScan) for each in step.program.main.walk())
    found = search(job, step, jax_job.BAD_STEP - 1)
    assert (found.made_at.line, found.made_at.rows, found.device) == (line_of("backward"), (jax_job.BAD_LAYER,), 2)


def sliced_away(x):
    both = jnp.log(x - 0.5) + jnp.sqrt(3.5 - x)  # The first NaN is in element 0, and the second in element 4.
    return both[1:].sum()


def infinities_meet_between_devices(x):
    huge = jnp.exp(30 * (x - 2) ** 2) * jnp.sign(x - 2)
    return huge.sum()


def in_a_while_loop(x):
    return lax.while_loop(lambda it: it[0] < 3, lambda it: (it[0] + 1, jnp.log(it[1])), (x[0], x.max()))[1] ** 0.5


def in_a_branch(x):
    return lax.cond(x.sum() > 0, lambda: jnp.arccos(x).sum(), lambda: jnp.log(-x).sum())


def constant(x):
    return jnp.where(x > 3, jnp.nan, x).sum()


def index_out_of_range(x):
    return jnp.take(x, jnp.int32(x) + 1).sum()


def masked_row(x):
    return jax.nn.softmax(jnp.where(x > 9, x, -jnp.inf)).sum()


def narrowed(x):
    return ((x * 2e4).astype(jnp.float16) * (4 - x).astype(jnp.float16)).max()


@pytest.mark.parametrize(
    ("function", "operation", "device", "infinity"),
    [
        (sliced_away, "sqrt", 1, None),
        (infinities_meet_between_devices, "reduce_sum", None, "exp"),
        (in_a_while_loop, "pow", 0, None),
        (in_a_branch, "acos", 0, None),
        (constant, "constant", 0, None),
        (index_out_of_range, "gather", 0, None),
        (masked_row, "sub", 0, "constant"),
        (narrowed, "mul", 1, "convert_element_type"),
    ],
)
def test_the_cause_is_told_from_what_only_looks_like_one(function, operation, device, infinity):
    def step(w, x):
        return w + function(meshcut.constrain(x, P("data"))), {}

    job = meshcut.Job({"data": 2}, lambda key: jnp.zeros(()), lambda n: np.arange(5.0, dtype="f4"), step)
    found = search(job, as_written(replace(job, batch_rules={"": P("data")})).lower())
    assert (found.made_at.operation, found.device) == (operation, device)
    assert (found.infinity and found.infinity.operation) == infinity
    assert Path(found.made_at.file) == Path(__file__)


@pytest.mark.parametrize(("state", "batch", "text"), [(np.nan, 1, "state had before"), (1, np.nan, 'leaf "x"')])
def test_a_nan_that_no_operation_made_is_traced_to_where_it_came_in(state, batch, text):
    init, make = (lambda key: jnp.array([state, 1.0])), (lambda n: {"x": np.float32([1, batch])})
    job = meshcut.Job({"data": 2}, init, make, lambda w, batch: (w + w.sum() * batch["x"], {}))
    assert text in search(job, as_written(job).lower()).text
