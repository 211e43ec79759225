"""The grouped matmul and the sum of an embedding's gradient compile for GPUs inside a plan. Nothing runs on one."""

import math
import re
from dataclasses import replace

import jax
import jax.numpy as jnp
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.backends.accelerator.compiler import compile_module
from meshcut.compiler import Options, compile_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.report.plan_experts import expert_warnings

pytest.importorskip("jax_cuda12_plugin")


def loss(table, w, tokens):
    chosen = jnp.clip(tokens, 0, 5)
    order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=6)
    return jnp.square(jax.lax.ragged_dot(table[tokens][order], w, sizes)).sum(dtype=jnp.float32)


def compiled(target):
    shapes = [((1000, 192), jnp.bfloat16), ((6, 192, 100), jnp.bfloat16), ((8192,), jnp.int32)]
    arguments, specs = [jax.ShapeDtypeStruct(*each) for each in shapes], (P(), P(), P("x"))
    return compile_function(
        jax.grad(loss, (0, 1)), arguments, {"x": 2}, specs, P(), Options(target=target, cache=False)
    )


def test_each_matmul_is_one_kernel_with_a_trial_and_only_tokens_are_sorted():
    with jax.enable_x64():
        bundle = compiled(TARGETS["h100"]).bundle
    hlo = compile_module(bundle.functions["call"].code.decode(), TARGETS["h100"], 2, with_hlo=True).hlo
    assert sorted(re.findall(r'= (\w+)\[\S+ custom-call\(.*"mosaic_gpu', hlo)) == ["bf16", "bf16", "f32"]
    assert " while(" not in hlo
    sorted_shapes = re.findall(r"= \(?\w+\[([\d,]+)\].* (?:sort\(|custom-call\(.*RadixSort)", hlo)
    assert max(math.prod(map(int, each.split(","))) for each in sorted_shapes) <= 8192
    assert [each.kernel for each in bundle.trials] == ["grouped"] * 3
    assert all(compile_module(each.code.decode(), TARGETS["h100"], 1).device_bytes for each in bundle.trials)


def test_a_plan_goes_without_the_kernel_if_that_has_failed():
    bundle = compiled(replace(TARGETS["h100"], failed_kernels=("grouped",))).bundle
    assert not bundle.trials and "mosaic" not in " ".join(bundle.functions["call"].call_targets)


def test_experts_that_mixed_precision_has_left_in_float32_get_a_warning():
    def layer(x, router, w, sizes):
        return jax.lax.ragged_dot((x @ router).astype(w.dtype), w, sizes)

    shapes = [((8, 4), jnp.bfloat16), ((4, 4), jnp.bfloat16), ((2, 4, 4), jnp.float32), ((2,), jnp.int32)]
    arguments, options = [jax.ShapeDtypeStruct(*each) for each in shapes], Options(target=TARGETS["h100"], cache=False)
    warnings = expert_warnings(compile_function(layer, arguments, {"x": 1}, P(), P(), options).main)
    assert sum("multiply in float32" in each for each in warnings) == 1
