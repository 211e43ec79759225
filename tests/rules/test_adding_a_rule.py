"""Runs the examples in docs/internals/adding-a-rule.md."""

import re
from pathlib import Path
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.interpreters import mlir
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.errors import BadInput
from meshcut.rules import registry
from tests.support.at_scale import assert_holds_a_share
from tests.support.partitioned import assert_matches_one_device, problem_of

PAGE = Path(__file__).parents[2] / "docs" / "internals" / "adding-a-rule.md"
POINTS, CENTRES = (np.random.default_rng(0).normal(size=shape).astype(np.float32) for shape in [(3, 7, 5), (4, 5)])
MANY_POINTS = jax.ShapeDtypeStruct((1 << 24, 64), np.float32)


@pytest.fixture
def page():
    names = {}
    with mock.patch.dict(registry.RULES), mock.patch.dict(registry.DECOMPOSITIONS):
        exec("".join(re.findall(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)), names)
        yield names


def test_the_rules_give_the_right_answers(page):
    assert_matches_one_device(page["distance_p"].bind, POINTS, CENTRES, seeds=range(6))
    assert_matches_one_device(page["decayed_sum_p"].bind, POINTS, seeds=range(6))
    assert_matches_one_device(page["subtract_max_p"].bind, POINTS[0], seeds=range(6))
    assert_matches_one_device(page["smooth_p"].bind, np.arange(10, dtype=np.float32), seeds=range(8))
    assert_matches_one_device(page["softmax_p"].bind, POINTS)


def test_a_rule_splits_the_work(page):
    assert_holds_a_share(page["decayed_sum_p"].bind, MANY_POINTS, shardings=[P("all")])


def test_a_halo_rule_sends_only_the_halo(page):
    signal = jax.ShapeDtypeStruct((1 << 30,), np.float32)
    assert assert_holds_a_share(page["smooth_p"].bind, signal, shardings=[P("all")]).sent_bytes == 8


def test_without_a_rule_only_small_arrays_run(page):
    unknown = page["define"]("unknown", lambda x: x + 1)
    unknown.def_impl(np.negative)  # Neither is JAX code, so nothing says how it could be split.
    mlir.register_lowering(unknown, lambda context, x: [x])
    assert [op.name for op in problem_of(unknown.bind, [POINTS], {"x": 2}).unsplit] == ["unknown"]
    with pytest.raises(BadInput, match=r'test_adding_a_rule.py:\d+ uses "unknown"'):
        problem_of(lambda x: unknown.bind(x), [MANY_POINTS], {"x": 2})


@pytest.mark.parametrize("dtype", [np.int8, jnp.bfloat16])
def test_a_primitive_that_always_rounds_its_sum_is_split_only_in_other_ways(page, dtype):
    """Each half of the sum is too large for bfloat16 to hold exactly, and the halves nearly cancel."""
    product = page["define"]("rounding", lambda a, b: (a.T.astype(np.float32) @ b).astype(jnp.bfloat16))
    meshcut.rule(product)(lambda op: meshcut.Rule.einsum(op, "ki,kj->ij", reduce_op=meshcut.ReduceOp.SUM))
    a, b = np.ones((64, 4), dtype), np.repeat([101, -100], 32)[:, None].astype(dtype)
    a[0] = 2
    mesh = jax.make_mesh((2,), ("x",), devices=jax.devices()[:2])
    assert (meshcut.jit(product.bind, mesh, P("x"))(a, b) == 133).all()


def only_in_bfloat16(a, b):
    assert a.dtype == jnp.bfloat16, "this kernel takes only bfloat16"
    return a.T @ b


@pytest.mark.parametrize("lower", [None, lambda context, *blocks: context.apply(*blocks)], ids=["plain", "with lower"])
def test_a_primitive_whose_lowering_rejects_float32_is_split_only_in_other_ways(page, lower):
    product = page["define"]("narrow", lambda a, b: a.T @ b)
    mlir.register_lowering(product, mlir.lower_fun(only_in_bfloat16, multiple_results=False))
    meshcut.rule(product)(lambda op: meshcut.Rule.einsum(op, "ki,kj->ij", reduce_op=meshcut.ReduceOp.SUM, lower=lower))
    a, b = np.ones((64, 4), jnp.bfloat16), np.repeat([101, -100], 32)[:, None].astype(jnp.bfloat16)
    a[0] = 2
    mesh = jax.make_mesh((2,), ("x",), devices=jax.devices()[:2])
    assert (meshcut.jit(product.bind, mesh, P("x"))(a, b) == 133).all()


@pytest.mark.parametrize(("on_gpus", "is_split"), [(lambda a, b: a.T @ b, True), (only_in_bfloat16, False)])
def test_a_narrow_sum_is_split_if_the_lowerings_for_all_platforms_take_float32(page, on_gpus, is_split):
    product = page["define"]("narrow", lambda a, b: a.T @ b)
    mlir.register_lowering(product, mlir.lower_fun(on_gpus, multiple_results=False), platform="cuda")
    meshcut.rule(product)(lambda op: meshcut.Rule.einsum(op, "ki,kj->ij", reduce_op=meshcut.ReduceOp.SUM))
    rows = jax.ShapeDtypeStruct((1 << 16, 4), jnp.bfloat16)
    assert (meshcut.jit(product.bind, {"x": 2}, P("x")).plan(rows, rows).sent_bytes < 1000) == is_split
