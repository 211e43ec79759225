"""Pallas kernels and `custom_partitioning` functions are split only where that gives one device's answer."""

import contextlib
from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.experimental import pallas as pl
from jax.experimental.custom_partitioning import custom_partitioning
from jax.experimental.pallas import tpu as pltpu
from jax.experimental.pallas.ops.tpu import megablox
from jax.experimental.pallas.ops.tpu import splash_attention as splash
from jax.extend.core import Primitive
from jax.interpreters import mlir
from jax.sharding import Mesh
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.checking.variants import for_one_cpu
from meshcut.frontend.trace import trace_function
from tests.support import partitioned

MESH = {"a": 3, "b": 2}
KERNELS = ("pallas_call", "custom_partitioning")
ONE_DEVICE = Mesh(jax.devices()[:1], ["x"])


def normal(*shape):
    return np.random.default_rng(shape).normal(size=shape).astype(np.float32)


def by_rows(kernel, x, index_map=lambda i: (i, 0), **options):
    spec = pl.BlockSpec((2, x.shape[1]), index_map)
    shape = jax.ShapeDtypeStruct(x.shape, x.dtype)
    out_spec = pl.BlockSpec((2, x.shape[1]), lambda i: (i, 0))
    return pl.pallas_call(kernel, shape, grid=(len(x) // 2,), in_specs=[spec], out_specs=out_spec, **options)(x)


def double(x, out):
    out[...] = 2 * x[...]


def add_position(x, out):
    out[...] = x[...] + pl.program_id(0) * 100 + pl.num_programs(0)


def running_total(x, out, total):
    @pl.when(pl.program_id(0) == 0)
    def _():
        total[...] = jnp.zeros_like(total)

    total[...] += x[...]
    out[...] = total[...]


def cumulative(x):
    return by_rows(running_total, x, scratch_shapes=[pltpu.VMEM((2, x.shape[1]), x.dtype)])


def matmul(x, y, update=jnp.add, start=0.0, finish=lambda total: total):
    def kernel(x, y, out, total):
        @pl.when(pl.program_id(2) == 0)
        def _():
            total[...] = jnp.full_like(total, start)

        total[...] = update(total[...], x[...] @ y[...])

        @pl.when(pl.program_id(2) == pl.num_programs(2) - 1)
        def _():
            out[...] = finish(total[...])

    return pl.pallas_call(
        kernel,
        jax.ShapeDtypeStruct((len(x), y.shape[1]), x.dtype),
        grid=(len(x) // 2, y.shape[1] // 2, len(y) // 2),
        in_specs=[pl.BlockSpec((2, 2), lambda i, j, k: (i, k)), pl.BlockSpec((2, 2), lambda i, j, k: (k, j))],
        out_specs=pl.BlockSpec((2, 2), lambda i, j, k: (i, j)),
        scratch_shapes=[pltpu.VMEM((2, 2), x.dtype)],
    )(x, y)


def rows_and_their_sum(x):
    def kernel(x, rows, total):
        @pl.when(pl.program_id(0) == 0)
        def _():
            total[...] = jnp.zeros_like(total)

        rows[...] = jnp.sin(x[...])
        total[...] += jnp.cos(x[...])

    rows, first = pl.BlockSpec((2, 4), lambda i: (i, 0)), pl.BlockSpec((2, 4), lambda i: (0, 0))
    shapes = [jax.ShapeDtypeStruct(shape, x.dtype) for shape in (x.shape, (2, 4))]
    return pl.pallas_call(kernel, shapes, grid=(len(x) // 2,), in_specs=[rows], out_specs=[rows, first])(x)


def gradients(function):
    return lambda *arrays: jax.grad(lambda *each: jnp.sum(jnp.sin(function(*each))), range(len(arrays)))(*arrays)


def grouped_matmul(x, weights):
    return megablox.gmm(x, weights, jnp.array([13, 0, 30, 5]), jnp.float32, (8, 128, 128))


def splash_attention(q, k, v):
    mask = splash.MultiHeadMask([splash.CausalMask((256, 256))] * 2)
    return jax.vmap(splash.make_splash_mha_single_device(mask))(q, k, v)


def in_shard_map(function):
    return jax.shard_map(function, mesh=ONE_DEVICE, in_specs=P("x"), out_specs=P("x"), check_vma=False)


@custom_partitioning
def declared(x):
    def kernel(x, out):
        out[...] = jnp.cumsum(x[...], axis=-1)

    return pl.pallas_call(kernel, jax.ShapeDtypeStruct(x.shape, x.dtype))(x)


def partition_by_rows(mesh, arguments, result):
    sharding = jax.NamedSharding(mesh, P(*arguments[0].sharding.spec[:-1], None))
    return mesh, declared.fun, sharding, (sharding,)


declared.def_partition(partition_by_rows, sharding_rule="... i -> ... i")


def one_factor_at_a_time(mesh, arguments, result):
    """Splits the first dimension, or else the second, and into three shards at most."""
    first, second, _ = (*arguments[0].sharding.spec, None, None)[:3]
    assert max(mesh.shape.values()) <= 3
    sharding = jax.NamedSharding(mesh, P(first) if first else P(None, second))
    return mesh, declared.fun, sharding, (sharding,)


choosy = custom_partitioning(declared.fun)
choosy.def_partition(one_factor_at_a_time, sharding_rule="b h i -> b h i")

foreign_p = Primitive("foreign")
foreign_p.def_abstract_eval(lambda x: x)
mlir.register_lowering(foreign_p, lambda context, x: mlir.lower_fun(jnp.sort, multiple_results=False)(context, x))
foreign = custom_partitioning(lambda x: foreign_p.bind(x))
foreign.def_partition(
    lambda mesh, arguments, result: (mesh, foreign_p.bind, result.sharding, (result.sharding,)),
    sharding_rule=lambda mesh, arguments, results: ("b i -> b i", {"need_replication_factors": ("i",)}),
)

MATRICES = [normal(12, 24), normal(24, 12)]
CASES = {
    "rows": (partial(by_rows, double), [normal(12, 4)], [[6]]),
    "in place": (partial(by_rows, double, input_output_aliases={0: 0}), [normal(12, 4)], [[6]]),
    "simulated TPU": (partial(by_rows, double, interpret=pltpu.InterpretParams()), [normal(12, 4)], [[6]]),
    "program id": (partial(by_rows, add_position), [normal(12, 4)], [[6]]),
    "reversed input": (partial(by_rows, double, index_map=lambda i: (5 - i, 0)), [normal(12, 4)], [[6]]),
    "vmap of a carry": (jax.vmap(cumulative), [normal(7, 12, 4)], [[7]]),
    "matmul": (matmul, MATRICES, [[6, 6, 12]]),
    "maximum over k": (partial(matmul, update=jnp.maximum), MATRICES, [[6, 6]]),
    "decay over k": (partial(matmul, update=lambda total, term: total / 2 + term), MATRICES, [[6, 6]]),
    "start at one": (partial(matmul, start=1.0), MATRICES, [[6, 6]]),
    "activation": (partial(matmul, finish=jnp.tanh), MATRICES, [[6, 6]]),
    "split and summed outputs": (rows_and_their_sum, [normal(12, 4)], [[6]]),
    "splash": (
        gradients(in_shard_map(splash_attention)),
        [normal(3, 2, 256, 128) * scale for scale in (0.1, 0.2, -1)],
        None,
    ),
    "megablox": (
        gradients(jax.shard_map(grouped_matmul, mesh=ONE_DEVICE, in_specs=P(), out_specs=P(), check_vma=False)),
        [normal(48, 128) / 10, normal(4, 128, 256)],
        [[2, 6], [1, 6], [2, 6]],
    ),
    "custom_partitioning": (declared, [normal(6, 2, 4)], [[2, 6]]),
    "foreign primitive": (foreign, [normal(12, 4)], [[12]]),
}
with contextlib.suppress(ImportError):  # JAX 0.12 has removed it.
    from jax.experimental.pallas.ops.gpu.attention import BlockSizes, mha

    CASES["flash"] = (
        gradients(partial(mha, segment_ids=None, causal=True, block_sizes=BlockSizes(*[16] * 6))),
        [normal(5, 32, 3, 16) * scale for scale in (1, 0.5, -1)],
        [[3, 5], [2, 3, 5], [3, 5]],
    )


@pytest.mark.parametrize("name", CASES)
def test_a_kernel_gives_one_devices_answer_however_it_is_split(name):
    function, arguments, factor_sizes = CASES[name]
    problem = partitioned.problem_of(function, arguments, MESH)
    rules = [node.rule for node in problem.nodes if node.op and node.op.name in KERNELS]
    assert rules and all(rule.factors for rule in rules)
    assert factor_sizes in (None, [sorted(factor.size for factor in rule.factors) for rule in rules])
    expected = jax.tree.leaves(jax.jit(for_one_cpu(function))(*arguments))
    programs = [partitioned.one_factor_program(problem, KERNELS, n) for n in range(max(len(r.factors) for r in rules))]
    if len(rules) == 1:  # Random strategies split several factors at once, but are slow to compile for a long program.
        programs += [partitioned.forced_program(problem, seed) for seed in range(2)]
    for program in programs:
        results = partitioned.run_poisoned(program, arguments)
        for result, wanted in zip(results, expected, strict=True):
            np.testing.assert_allclose(result, wanted, rtol=1e-4, atol=1e-4, equal_nan=False)


def test_a_callback_that_splits_one_factor_at_a_time_runs_on_arrays_that_are_split_along_two():
    x, sharding = normal(6, 4, 5), [P("a", "b")]
    problem = partitioned.problem_of(choosy, [x], MESH, sharding, sharding)
    program = partitioned.propagated_program(problem)
    (call,) = [each for each in program.main.walk() if getattr(each, "op", None) and each.op.name in KERNELS]
    assert call.operands[0].block_type.shape == (2, 2, 5) and call.transfers
    np.testing.assert_allclose(partitioned.run_poisoned(program, [x])[0], x.cumsum(-1), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_kernel_that_writes_to_an_input_is_split_only_if_each_step_has_its_own_block(is_shared):
    def kernel(x, total, out):
        pl.when(pl.program_id(0) >= 0)(lambda: total.__setitem__(..., total[...] + x[...]))
        out[...] = total[...]

    def function(x, start):
        rows = pl.BlockSpec((2, 4), lambda i: (i, 0))
        specs = [rows, pl.BlockSpec((2, 4), lambda i: (0, 0)) if is_shared else rows]
        return pl.pallas_call(kernel, x, grid=(6,), in_specs=specs, out_specs=rows, interpret=True)(x, start)

    arguments = [normal(12, 4), normal(2 if is_shared else 12, 4)]
    problem = partitioned.problem_of(function, arguments, MESH, [P("a"), P()], [P("a")])
    assert bool(problem.unsplit) == is_shared
    (result,) = partitioned.run_poisoned(partitioned.propagated_program(problem), arguments)
    np.testing.assert_allclose(result, jax.jit(function)(*arguments), rtol=1e-5, atol=1e-5)


def test_a_kernel_that_carries_state_is_flagged_when_small_and_refused_when_large():
    def job(rows):
        def step(state, x):
            return state + cumulative(x).sum(0), {}

        return meshcut.Job(MESH, lambda key: jnp.zeros(4), lambda step: normal(rows, 4), step)

    result = meshcut.check(job(12), virtual=True)
    assert result.passed and "will be refused" in str(result) and "test_kernels.py:" in result.warnings[0]
    with pytest.raises(meshcut.BadInput, match="no grid axis whose steps are independent"):
        meshcut.plan(job(1 << 16))


@pytest.mark.parametrize("kernel", [double, add_position])
def test_microbatches_keep_a_kernels_program_ids(kernel):
    def step(weights, x):
        row = pl.BlockSpec((None, 4), lambda i: (i, 0))
        call = pl.pallas_call(
            kernel, jax.ShapeDtypeStruct(x.shape, x.dtype), grid=len(x), in_specs=[row], out_specs=row
        )
        return weights - 0.1 * jax.grad(lambda w: jnp.sum(jnp.tanh(x @ w) * call(x)))(weights), {}

    job = meshcut.Job({"a": 2}, lambda key: jnp.eye(4), lambda step: normal(12, 4), step, {}, {"": P("a")})
    assert meshcut.check(job, virtual=True, microbatches=2).passed


def test_a_kernel_passes_check_in_a_shard_map_that_tracks_varying_axes():
    @jax.shard_map(mesh=ONE_DEVICE, in_specs=P("x"), out_specs=P())
    def doubled(x):
        shape = jax.ShapeDtypeStruct(x.shape, x.dtype, manual_axis_type=jax.typeof(x).manual_axis_type)
        return jax.lax.psum(pl.pallas_call(double, shape)(x) + jnp.ones(4), "x")

    job = meshcut.Job({"a": 2}, lambda key: jnp.zeros(4), lambda step: normal(4), lambda w, x: (w + doubled(x), {}))
    assert meshcut.check(job, virtual=True).passed


def test_a_kernel_that_cannot_be_interpreted_is_bad_input():
    def draw(x, out):
        out[...] = pltpu.prng_random_bits(x.shape).astype(x.dtype)

    with pytest.raises(meshcut.BadInput, match=r"cannot compile the program for cpu.*prng_random_bits"):
        meshcut.jit(partial(by_rows, draw), {"a": 2}).plan(normal(12, 4))


def test_kernels_that_differ_only_in_an_index_map_are_different_programs():
    functions = [partial(by_rows, double, index_map=each) for each in (lambda i: (i, 0), lambda i: (5 - i, 0))]
    assert len({trace_function(each, [normal(12, 4)], MESH, None, None).fingerprint for each in functions}) == 2


def test_a_grouped_matmul_stays_a_kernel_when_it_is_lowered_for_a_tpu():
    def function(x, weights, sizes):
        return gradients(lambda *arrays: megablox.gmm(*arrays, sizes, jnp.float32, (128, 128, 128)))(x, weights)

    shapes = [jax.ShapeDtypeStruct(shape, np.float32) for shape in [(1 << 16, 256), (4, 256, 256)]]
    plan = meshcut.jit(function, {"a": 8}, (P("a"), None, None)).plan(*shapes, np.zeros(4, np.int32))
    assert plan.stablehlo("tpu").count("tpu_custom_call") == 3
    assert plan.sent_bytes < 4 * shapes[1].size * 4, "only the weights and their gradient should move"


def test_a_sum_that_also_writes_to_its_input_is_not_split():
    def kernel(x, out):
        @pl.when(pl.program_id(0) == 0)
        def start():
            out[...] = jnp.zeros_like(out)

        x[...] = x[...] * 2
        out[...] += x[...]

    blocks = {"in_specs": [pl.BlockSpec((2, 4), lambda i: (i, 0))], "out_specs": pl.BlockSpec((2, 4), lambda i: (0, 0))}
    call = pl.pallas_call(kernel, jax.ShapeDtypeStruct((2, 4), np.int32), grid=(6,), **blocks, interpret=True)
    x = np.ones((12, 4), np.int32)
    program = partitioned.propagated_program(partitioned.problem_of(call, [x], MESH, [P("a")]))
    np.testing.assert_array_equal(partitioned.run_poisoned(program, [x])[0], 12)


def trailing_zeros(n, out):
    out[0] = jax.lax.while_loop(lambda s: s[0] % 2 == 0, lambda s: (s[0] // 2, s[1] + 1), (n[0], 0))[1]


def counted(n, out):
    out[0] = jax.lax.fori_loop(0, n[0], lambda i, total: total + i, 0)


@pytest.mark.parametrize(("kernel", "rows", "block"), [(trailing_zeros, 7, 7), (trailing_zeros, 8, 4), (counted, 7, 4)])
def test_a_loop_runs_on_padding_only_if_it_is_sure_to_end(kernel, rows, block):
    x, one = np.arange(1, 1 + rows, dtype=np.int32), pl.BlockSpec((1,), lambda i: (i,))
    shape = jax.ShapeDtypeStruct(x.shape, x.dtype)
    call = pl.pallas_call(kernel, shape, grid=x.shape, in_specs=[one], out_specs=one, interpret=True)
    program = partitioned.one_factor_program(partitioned.problem_of(call, [x], {"a": 2}), KERNELS, 0)
    (launch,) = (each for each in program.main.walk() if hasattr(each, "op") and each.op.name in KERNELS)
    assert launch.results[0].block_type.shape == (block,)
    np.testing.assert_array_equal(partitioned.run_poisoned(program, [x])[0], jax.jit(call)(x))
