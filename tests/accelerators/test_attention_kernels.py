"""Each kernel for attention compiles for GPUs inside a plan, and so does its trial. Nothing here runs on a GPU."""

from dataclasses import replace

import jax
import jax.numpy as jnp
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.backends.accelerator.compiler import compile_module
from meshcut.compiler import Options, compile_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.report.plan_attention import attention_kernels

pytest.importorskip("jax_cuda12_plugin")


def compiled(softmax_type, spec, length=1024, features=128, values=128, **changes):
    def attend(q, k, v):
        scores = jnp.einsum("bshd,bthd->bhst", q, k) * features**-0.5
        scores = jnp.where(jnp.tri(length, dtype=bool), scores, -1e4).astype(softmax_type)
        return jnp.einsum("bhst,bthd->bshd", jax.nn.softmax(scores).astype(v.dtype), v)

    def both_ways(q, k, v, dout):
        out, pull_back = jax.vjp(attend, q, k, v)
        return out, *pull_back(dout)

    batch, heads = (2, 4) if spec[0] else (1, 1)
    shapes = [
        jax.ShapeDtypeStruct((batch, length, heads, x), jnp.bfloat16) for x in (features, features, values, values)
    ]
    options = Options(target=replace(TARGETS["h100"], **changes), cache=False)
    return compile_function(both_ways, shapes, {"x": 2}, spec, spec, options)


def assert_calls(result, kernel):
    targets = " ".join(result.bundle.functions["call"].call_targets)
    assert ("cudnn" in targets, "mosaic" in targets) == (kernel == "cudnn", kernel == "exact")
    assert result.bundle.numerics.get("gpu kernels", "loop") == kernel
    assert all(kernel in line.lower().split(",")[0] for line in attention_kernels(result.main))


@pytest.mark.parametrize(
    ("softmax_type", "asked", "kernel"),
    [(jnp.bfloat16, "cudnn", "cudnn"), (jnp.bfloat16, "auto", "exact"), (jnp.float32, "auto", "exact")],
)
def test_plain_code_gets_the_exact_kernel_unless_it_asks_and_the_trials_compile(softmax_type, asked, kernel):
    result = compiled(softmax_type, P("x"), attention=asked)
    assert_calls(result, kernel)
    assert result.peak_bytes < 4 * 1024 * 1024 * 2 + 8 * 1024 * 4 * 128 * 2, "No array of scores may be held."
    _, backward = result.bundle.trials
    assert (backward.workspace_bytes > 0) == (kernel == "cudnn")
    assert compile_module(backward.code.decode(), TARGETS["h100"], 1).device_bytes


def test_split_queries_of_any_length_and_latent_heads_get_our_kernel_even_with_64_bit_types():
    with jax.enable_x64():
        assert_calls(compiled(jnp.bfloat16, P(None, "x"), length=16001, features=192), "exact")


def test_a_bias_and_an_array_for_a_mask_get_our_kernel_and_its_trial_compiles():
    def attend(q, k, v, bias, mask):
        return jax.nn.dot_product_attention(q, k, v, bias, mask)

    def gradients(*arrays):
        return jax.grad(lambda *qkv: attend(*qkv, *arrays[3:]).sum(), (0, 1, 2))(*arrays[:3])

    shapes = [*[((2, 1000, 4, 64), jnp.bfloat16)] * 3, ((1, 4, 1, 1000), jnp.float32), ((2, 1, 1000, 1000), bool)]
    options = Options(target=TARGETS["h100"], cache=False)
    result = compile_function(gradients, [jax.ShapeDtypeStruct(*each) for each in shapes], {"x": 1}, options=options)
    assert_calls(result, "exact")
    assert compile_module(result.bundle.trials[-1].code.decode(), TARGETS["h100"], 1).device_bytes


def test_a_plan_leaves_out_the_kernels_that_have_failed():
    assert_calls(compiled(jnp.bfloat16, P("x"), failed_kernels=("cudnn", "exact")), "loop")
