"""Which casts to 8 bits may be recomputed and shared, and what a plan for float8 sends."""

import re

import jax
import jax.numpy as jnp
import pytest

import meshcut
from meshcut.compiler import Options
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_job
from meshcut.hardware.catalogue import TARGETS
from meshcut.job import JobSpec, load_job
from meshcut.passes import MultiplyInFloat8, RematerializeScans
from meshcut.planner.memory_budget import QUICK
from meshcut.sharding import Mesh
from meshcut.spmd.printer import print_program
from tests.passes.support import as_written, assert_unchanged, draw
from tests.support.examples import EXAMPLES


def coarse(x):
    return (x * 8).astype(jnp.float8_e4m3fn)


def product(x, w):
    return jnp.matmul(x, coarse(w), preferred_element_type=jnp.float32)


def test_projections_of_one_input_share_its_8_bit_copy():
    def function(x, w, v):
        return product(coarse(x), w) + product(coarse(x), v)

    arguments = draw(8, 16), draw(16, 4), -draw(16, 4) / 3
    variant = as_written(function, *arguments).then(MultiplyInFloat8())
    assert [op.name for op in variant.graph.walk()].count("quantize") == 3
    assert_unchanged(variant, function, arguments)


@pytest.mark.parametrize("use", [lambda x: x, jnp.argmax, lambda x: 1 / x.astype(jnp.float32)])
def test_a_cast_that_anything_else_reads_stays_a_decision(use):
    def function(x, w):
        codes = coarse(x)
        return jnp.matmul(codes, w, preferred_element_type=jnp.float32), use(codes)

    assert not MultiplyInFloat8.applies_to(as_written(function, draw(8, 16), coarse(draw(16, 4))).graph)


@pytest.mark.parametrize("scaling", ["tensor", "row", "block"])
def test_the_example_agrees_with_one_device(scaling):
    result = meshcut.check(
        EXAMPLES / "float8.py",
        {"data": 2, "model": 2},
        settings={"scaling": scaling},
        virtual=True,
        force_rewrites=False,
    )
    assert result, result.failures


def test_weights_are_gathered_in_8_bits_and_the_step_is_shorter():
    def best(name, **settings):
        job = load_job(JobSpec(str(EXAMPLES.parent / "benchmarks/large/jobs.py"), settings | {"name": name}), mesh)
        written = Variant.as_written(trace_job(job)["step"], Mesh.of(mesh), TARGETS["h100"], QUICK)
        return best_candidate(starting_point(written, Options("job", written.target, stages=1)), 70e9).lower()

    mesh, sizes = {"data": 8, "model": 8}, {"batch": "128", "length": "4096", "vocab": "1024"}
    narrow, wide = best("dense-8b", float8="tensor", **sizes), best("dense-8b", **sizes)
    gathers = [
        line
        for line in print_program(narrow.program, narrow.target).splitlines()
        if re.search("all_gather.*MB x 32", line)
    ]
    assert gathers and not any(re.search(r"bf16\[(4096|14336)[^,]*, \d{4}", line) for line in gathers)
    assert narrow.timeline.seconds < 0.9 * wide.timeline.seconds


def test_layers_whose_gradients_are_scaled_by_their_maxima_can_be_recomputed(monkeypatch):
    """torchao's scales are no powers of two, and it clamps. Neither makes a gradient an activation."""
    monkeypatch.syspath_prepend(EXAMPLES)
    import float8

    def quantize(x, dtype, axis):
        most = float(jnp.finfo(dtype).max)
        return jnp.clip(x / (scale := jnp.abs(x).max() / most), -most, most).astype(dtype), scale

    def layer(x, w):
        return x + float8.matmul(jax.nn.silu(float8.matmul(x, w, "tensor")), w.T, "tensor"), None

    monkeypatch.setattr(float8, "quantize", quantize)
    function = jax.grad(lambda weights, x: jax.lax.scan(layer, x, weights)[0].sum())
    variant = as_written(function, draw(4, 16, 32), draw(64, 16)).then(MultiplyInFloat8())
    forward = next(op for op in variant.then(RematerializeScans((0,))).graph.ops if op.name == "scan")
    assert [row.shape for row, _ in forward.outputs if row.rank] == [(64, 16)]
