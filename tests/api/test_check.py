"""`meshcut check`: it must pass what is right, and fail what is not."""

import json
import math
import subprocess
import sys

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.checking.check import check_job
from meshcut.api.checking.comparison import Expectation, default_rtol
from meshcut.compiler import Options
from meshcut.frontend.jax import from_jaxpr
from meshcut.jax_compat import abstract_mesh
from meshcut.rules.context import COMBINE
from tests.runtime.commands import JOB

MESH = {"data": 3, "model": 2}
WRONG_RULE = """
import jax.numpy as jnp, numpy as np, meshcut

@meshcut.decomposition("sin")
def sine(op):
    return lambda x: x

def build(mesh):
    def step(state, batch):
        return {"bent": jnp.sin(state["bent"] + batch), "count": state["count"] + 1}, {}

    return meshcut.Job(mesh, lambda key: {"bent": jnp.ones(5), "count": 0}, lambda step: np.ones(5), step)
"""


def small_job(annotate=lambda x: x, dtype=jnp.float32, batch=lambda step: np.full((8, 6), step + 1.0), **fields):
    def step(state, x):
        hidden = annotate(x.astype(dtype) @ state["w"].astype(dtype))
        key, _ = jax.random.split(state["key"])
        return {"w": state["w"] + jnp.tanh(hidden).mean(), "key": key}, {"positive": (x > 0).sum()}

    def init(key):
        return {"w": jax.random.normal(key, (6, 4)), "key": key}

    return meshcut.Job(MESH, init, batch, step, {"w": P("model")}, {"": P("data")}, **fields)


def run_command(job, *flags):
    command = [sys.executable, "-m", "meshcut.cli", "check", job, "--mesh", "data=3,model=2", *flags]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.processes
@pytest.mark.parametrize("flags", [(), ("--engine", "jax"), ("--virtual",)])
def test_a_right_job_passes(flags):
    done = run_command(JOB, "--steps", "2", "--json", *flags)
    assert done.returncode == 0, done.stderr
    figures = json.loads(done.stdout.splitlines()[-1])
    assert figures["passed"] and figures["mesh"] == MESH
    assert {leaf["stage"] for leaf in figures["leaves"]} == {"init", "step 1", "step 2", "evaluate"}
    assert "microbatches" in figures["covered"] and "recomputation in groups" in figures["not_covered"]
    assert all(run["passed"] and run["rewrites"] and run["leaves"] for run in figures["forced"])
    assert {leaf["leaf"] for leaf in figures["leaves"] if leaf["rtol"] is None} >= {"key", "count"}


@pytest.mark.processes
def test_a_wrong_rule_fails_and_its_leaf_is_named(tmp_path):
    (job := tmp_path / "wrong.py").write_text(WRONG_RULE)
    done = run_command(job, "--json")
    assert done.returncode == 1 and "Traceback" not in done.stderr
    assert [line.split()[2] for line in done.stdout.splitlines() if "FAILED" in line] == ["bent"]
    assert not json.loads(done.stdout.splitlines()[-1])["passed"]


@pytest.mark.parametrize(
    ("flags", "exit_code"), [(("--memory", "1MB"), 3), (("--steps", "-1"), 2), (("--set", "x=1"), 2)]
)
def test_refusals(flags, exit_code):
    done = run_command(JOB, *flags)
    assert done.returncode == exit_code and "Traceback" not in done.stderr


def layered_job():
    def loss(weights, x):
        return (jax.lax.scan(lambda h, w: (h + jnp.tanh(h @ w) @ w, None), x, weights)[0] ** 2).mean()

    def step(weights, x):
        return weights - jax.grad(loss)(weights, x), {}

    def batch(number):
        return np.random.default_rng(number).standard_normal((4, 16, 8), np.float32)

    return meshcut.Job({"data": 2}, lambda key: jax.random.normal(key, (2, 8, 8)) / 8, batch, step, {}, {"": P("data")})


def test_a_wrong_rewrite_fails_although_this_size_does_not_need_it(monkeypatch):
    monkeypatch.setattr("meshcut.passes.tiling.loops.COMBINE", dict.fromkeys(COMBINE, lambda total, term: term))
    result = meshcut.check(layered_job(), virtual=True)
    assert not result.bundle.rewrites and all(each.passed for each in result.comparisons)
    assert "step 1 with microbatches" in {each.stage for each in result.failures} and not result
    assert "run the batch as 2 microbatches" in str(result)
    assert set(result.covered) == {"recomputation", "kept activations", "loop tiling", "microbatches", "stages"}
    assert "Not covered: rerolling, because it has no layers that Python unrolled." in str(result)


@pytest.mark.parametrize("given", [{"as_written": True}, {"force_rewrites": False}, {"steps": 0}])
def test_it_says_so_when_it_forces_nothing(given):
    result = meshcut.check(layered_job(), virtual=True, **given)
    assert result and not result.covered and "Not covered: recomputation, recomputation in groups, kept" in str(result)


def test_the_reference_does_not_go_through_the_importer(monkeypatch):
    monkeypatch.setattr(from_jaxpr, "IDENTITIES", from_jaxpr.IDENTITIES | {"tanh"})
    result = check_job(small_job(), 1, 0, Options(cache=False), virtual=True)
    assert [(each.stage, each.leaf) for each in result.failures] == [("step 1", "w")]


@pytest.mark.parametrize(
    "sharding",
    [
        P(None, "model"),
        NamedSharding(abstract_mesh(MESH), P(None, "model")),
        NamedSharding(Mesh(np.full((3, 2), jax.devices()[0]), tuple(MESH)), P(None, "model")),
    ],
)
def test_constraints_bind_the_plan_and_not_the_reference(sharding):
    job = small_job(jax.jit(lambda x: jax.lax.with_sharding_constraint(x, sharding)))
    first, second = (meshcut.check(job, virtual=True) for _ in range(2))
    assert first.passed and second.passed
    assert (
        first.bundle.program_hash
        == second.bundle.program_hash
        != meshcut.check(small_job(), steps=0, virtual=True).bundle.program_hash
    )


@pytest.mark.parametrize(
    ("fields", "rtol"), [({}, 5e-4), ({"dtype": jnp.bfloat16}, 5e-2), ({"dtype": jnp.bfloat16, "rtol": 0.5}, 0.5)]
)
def test_the_tolerance_is_the_jobs_or_that_of_the_narrowest_type(fields, rtol):
    result = meshcut.check(small_job(**fields), virtual=True)
    assert {each.leaf: each.rtol for each in result.comparisons if each.stage == "step 1"} == {
        "w": rtol,
        "key": None,
        "metrics/positive": None,
    }


def test_the_reference_keeps_a_nan_in_a_large_maximum():
    batch = np.where(np.arange(8192) == 5000, np.nan, 1).astype(np.float32)
    job = meshcut.Job(MESH, lambda key: (), lambda step: batch, lambda state, x: (state, x.max()), {}, {"": P("data")})
    assert meshcut.check(job, virtual=True).passed


def test_a_batch_may_change_its_sizes_but_not_its_rank():
    assert meshcut.check(small_job(batch=lambda step: np.ones((8 + step, 6))), steps=2, virtual=True).passed
    with pytest.raises(meshcut.BadInput, match="unlike the first"):
        meshcut.check(small_job(batch=lambda step: np.ones((8,) * (1 + step) + (6,))), steps=2, virtual=True)


def test_a_job_too_large_for_this_machine():
    job = meshcut.Job(
        {"a": 512}, lambda key: jnp.ones((1 << 20, 1 << 20)), lambda step: (), lambda w, _: (w, ()), {"": P("a")}
    )
    with pytest.raises(meshcut.BadInput, match="scaled-down"):
        meshcut.check(job)


@pytest.mark.parametrize(
    ("got", "want", "error"),
    [
        ([3.0, 5.0], [3.0, 4.0], 0.2),
        ([3e200, 5e200], [3e200, 4e200], 0.2),
        ([3 + 5j], [3 + 4j], 0.2),
        ([0.0, -0.0], [0.0, 0.0], 0),
        ([1e-30], [0.0], math.inf),
        ([np.nan, 1.0], [1.0, 1.0], math.inf),
        ([np.nan, np.inf, 1.0], [np.nan, np.inf, 1.0], 0),
        ([-np.inf], [np.inf], math.inf),
        ([2**62 + 1, 1], [2**62, 1], 0.5),
        ([1], [1.0], math.inf),
    ],
)
def test_error(got, want, error):
    comparison = Expectation("step 1", "leaf", np.array(want), default_rtol=0.1).compare(np.array(got))
    assert comparison.error == pytest.approx(error)
    assert comparison.passed == (error == 0)


def test_complex_types_take_the_tolerance_of_their_parts():
    assert default_rtol([np.dtype(np.complex128), np.dtype(np.int8)]) == 1e-10


@pytest.mark.parametrize("scale", [1e-200, 1.0, 1e200])
def test_a_large_leaf_has_the_error_of_its_whole_norm(scale):
    want = np.random.default_rng(0).standard_normal(50_001)
    got = want.copy()
    got[[5, -1]] += [3, 4]
    want[20_000] = got[20_000] = np.nan
    expectation = Expectation("step 1", "w", want * scale, 1e-10)
    comparison = expectation.compare(got * scale)
    assert comparison.error == pytest.approx(5 / np.sqrt(np.nansum(want**2))) and comparison.not_finite == 1
    got[40_000] = np.inf
    assert expectation.compare(got * scale).error == np.inf
