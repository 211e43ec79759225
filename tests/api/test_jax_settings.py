"""Whatever JAX's settings are, globally or around a few lines, Meshcut computes what `jax.jit` does."""

import contextlib
import gc
import weakref

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.experimental import pallas as pl
from jax.extend.core import Primitive
from jax.interpreters import mlir
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut import jax_compat
from meshcut.frontend.trace import trace_function
from meshcut.ir import settings
from meshcut.ir.keys import to_stored
from tests.support import partitioned

MESH = {"a": 2, "b": 2}
DEVICES = jax.sharding.Mesh(np.reshape(jax.devices()[:4], (2, 2)), ("a", "b"))
RNG = np.random.default_rng(0)
X, IDS = RNG.standard_normal((12, 8), np.float32), RNG.integers(0, 12, 12, np.int32)

OTHER_VALUES = {
    "jax_default_device": jax.devices()[-1],
    "jax_default_matmul_precision": "BF16_BF16_F32",
    "jax_default_prng_impl": "rbg",
    "jax_embedded_constants_max_bytes": 4,
    "jax_error_checking_behavior_oob": "raise",
    "jax_explicit_x64_dtypes": "error",
    "jax_legacy_prng_key": "error",
    "jax_numpy_dtype_promotion": "strict",
    "jax_numpy_rank_promotion": "raise",
    "jax_random_normal_mode": "high",
    "jax_random_seed_offset": 7,
    "jax_transfer_guard_device_to_device": "disallow",
    "jax_transfer_guard_device_to_host": "disallow",
    "jax_transfer_guard_host_to_device": "disallow",
    "jax_use_hlo_logistic_lowering": True,
}
NAMES = sorted(jax_compat.traced_setting_names() | dict(settings.NEUTRAL).keys() & jax_compat.SETTINGS.keys())
CHANGED = {
    name: OTHER_VALUES.get(name, not jax_compat.SETTINGS[name].value)
    for name in (*NAMES, "jax_default_prng_impl")
    if name in OTHER_VALUES or isinstance(jax_compat.SETTINGS[name].value, bool)
}
"""Another value for each setting that affects tracing. One that a new release adds is here too, if it is a switch."""


def double(x, out):
    out[...] = x[...] + x[...]


def every_kind_of_rule(x, ids, key):
    """Keeps to the strictest settings itself, and uses the rules that trace the most code of their own."""
    one, two, three = jax.random.split(key, 3)
    rows, image = pl.BlockSpec((3, 8), lambda i: (i, 0 * i)), x[None, None]
    return (
        jnp.take(x, ids, 0, mode="clip"),
        x.at[ids].add(x, mode="clip"),
        (jnp.cumsum(x, 0), jnp.sort(x, 0), lax.top_k(x, 2), lax.argmax(x, 0, np.int32), jnp.roll(x, 1, 0)),
        lax.dynamic_slice(x, (ids[0], ids[1]), (3, 2)),
        lax.conv(image, image[:, :, :3, :3], (1, 1), "SAME", precision="highest"),
        lax.reduce_window(x, np.float32(-np.inf), lax.max, (3, 1), (2, 1), "SAME"),
        lax.scan(lambda total, row: (total + lax.logistic(row), total), x[0], x),
        lax.fft(x, "RFFT", (8,)),
        jnp.sum(x.astype(jnp.bfloat16) > jnp.bfloat16(0), 0, dtype=np.int32),
        jax.random.bits(one, (12, 8), np.uint32),
        jax.random.normal(two, (12,), np.float32),
        jax.random.split(three, 20),
        pl.pallas_call(double, x, grid=(4,), in_specs=[rows], out_specs=rows, interpret=True)(x),
    )


@contextlib.contextmanager
def globally(changes):
    before = {name: jax_compat.SETTINGS[name].value for name in changes}
    try:
        for name, value in changes.items():
            jax.config.update(name, value)
        yield
    finally:
        for name, value in before.items():
            jax.config.update(name, value)


def under(changes, function):
    def with_changes(*arguments):
        with settings.applied(tuple(changes.items())):
            return function(*arguments)

    return with_changes


def leaves(results):
    return [np.asarray(to_stored(leaf)) for leaf in jax.tree.leaves(results)]


def assert_like_jax(function, changes, mesh=DEVICES):
    on_one_device = jax.device_put((X, IDS, jax.random.key(3)), jax.devices()[0])
    arguments = jax.device_put(on_one_device, jax.NamedSharding(DEVICES, P()))
    options = {"target": meshcut.Target(flops_per_s=1e2)}
    with globally(changes):
        wanted = jax.jit(lambda *each: function(*each))(*on_one_device)
        got = meshcut.jit(function, mesh, (P("a", "b"), P("a"), P()), **options)(*arguments)
    partitioned.assert_all_close(leaves(got), leaves(wanted), 1e-5, str(changes))


NOT_FOR_CPU_JIT = {"jax_no_execution", "jax_no_tracing", "jax_disable_jit", "jax_to_pallas"}
SWEPT = sorted(CHANGED.keys() - NOT_FOR_CPU_JIT - {"eager_constant_folding"})
# A group holds every fourth setting, to keep the sweep short.
GROUPS = [{name: CHANGED[name] for name in SWEPT[start::4]} for start in range(4)]
GROUPS.append({"eager_constant_folding": True})  # With `jax_debug_nans`, JAX's own functions fail under this.


@pytest.mark.parametrize("changes", GROUPS)
def test_any_setting_may_be_changed_for_the_whole_process(changes):
    assert_like_jax(every_kind_of_rule, changes)


@pytest.mark.parametrize("changes", GROUPS)
def test_any_setting_may_be_changed_inside_the_function(changes):
    assert_like_jax(under(changes, every_kind_of_rule), {})


def test_the_older_partitioner_is_not_given_meshcuts_loops():
    def layer(h, row):
        t = jnp.tanh(h @ row[0]) * jax.random.bernoulli(row[1], 0.8, h.shape)
        t = jax.nn.softmax(t) + jax.nn.relu(t)
        return h + t / t.max(-1, keepdims=True) + jnp.take_along_axis(t, lax.top_k(t + h, 1)[1], -1), None

    def loss(weights, x):
        return (lax.scan(jax.checkpoint(layer), x, (weights, jax.random.split(jax.random.key(0), 4)))[0] ** 2).mean()

    rng, mesh = np.random.default_rng(0), jax.sharding.Mesh(jax.devices()[:2], ("a",))
    arguments = rng.standard_normal((4, 8, 8), np.float32) / 2, rng.standard_normal((12, 200, 8), np.float32)
    with globally({"jax_use_shardy_partitioner": False}):
        got = meshcut.jit(jax.grad(loss), mesh, (P(), P("a")), microbatches=5)(*arguments)
    np.testing.assert_allclose(got, jax.jit(jax.grad(loss))(*arguments), rtol=1e-2, atol=1e-2)


def test_a_setting_may_be_changed_back_inside_the_function():
    changes = {"jax_threefry_partitionable": False, "jax_enable_x64": True}
    assert_like_jax(under({name: not value for name, value in changes.items()}, every_kind_of_rule), changes)


def mixing_contexts(x, ids, key):
    """The same draws in both contexts must not be taken for one another, and the sum needs all of its 64 bits."""

    def draws(row):
        return jax.random.bits(key, (12, 2), np.uint32), jax.random.split(key), jax.random.gamma(key, jnp.abs(row))

    with jax.threefry_partitionable(False):
        legacy = draws(x[0])
    with jax.enable_x64(True):
        total = ((x.astype(np.float64) + 1e9) - 1e9).sum(0).astype(np.float32)
    return legacy, draws(x[1]), total


@pytest.mark.parametrize("mesh", [DEVICES, pytest.param(MESH, marks=pytest.mark.processes)], ids=["devices", "workers"])
def test_each_equation_keeps_its_own_context(mesh):
    strict = {name: CHANGED[name] for name in CHANGED if "transfer_guard" in name or "rank_promotion" in name}
    assert_like_jax(mixing_contexts, strict, mesh)


@pytest.mark.parametrize("rewrite", [{"microbatches": 4}, {"stages": 2, "microbatches": 4}], ids=str)
def test_rewrites_keep_the_contexts(rewrite):
    def layer(hidden, weights_and_key):
        def mask():
            return jax.random.bernoulli(jax.random.split(weights_and_key[1])[0], 0.8, hidden.shape)

        with jax.threefry_partitionable(False):
            legacy = mask()
        hidden = jnp.tanh(hidden @ weights_and_key[0]) * (legacy & mask())
        with jax.enable_x64(True):
            return ((hidden.astype(np.float64) + 1e6) - 1e6).astype(np.float32), None

    step = jax.grad(lambda weights, key, x: lax.scan(layer, x, (weights, jax.random.split(key, 4)))[0].sum())
    arguments = RNG.standard_normal((4, 8, 8), np.float32), jax.random.key(0), X
    rewritten = meshcut.jit(step, jax.sharding.Mesh(jax.devices()[:2], ["a"]), **rewrite)
    assert rewritten.plan(*arguments).compiled.bundle.rewrites
    partitioned.assert_all_close(leaves(rewritten(*arguments)), leaves(jax.jit(step)(*arguments)), 1e-5, "")


def test_a_matmul_in_a_primitives_lowering_gets_the_default_precision():
    square_p = Primitive("matrix_square")
    square_p.def_abstract_eval(lambda x: x)
    mlir.register_lowering(square_p, mlir.lower_fun(lambda x: x @ x, multiple_results=False))
    with jax.default_matmul_precision("highest"):
        assert "HIGHEST" in jax.jit(square_p.bind).lower(X[:8]).as_text()
        assert "HIGHEST" in meshcut.jit(square_p.bind, DEVICES).lower(X[:8]).as_text()


def test_a_lookup_in_a_large_table_is_planned_under_the_strictest_settings():
    table, ids = jax.ShapeDtypeStruct((400_000, 64), np.float32), jax.ShapeDtypeStruct((4096,), np.int32)
    with globally({"jax_numpy_rank_promotion": "raise", "jax_numpy_dtype_promotion": "strict"}):
        lookup = meshcut.jit(lambda table, ids: table[ids], {"data": 16}, (P("data"), P("data")), P("data"))
        assert "all_to_all" in lookup.plan(table, ids).stablehlo("cpu")


def test_a_setting_is_in_the_fingerprint_unless_it_is_neutral():
    def fingerprint_under(changes):
        with globally(changes):
            return trace_function(lambda x: lax.neg(x), [X], MESH, None, None).fingerprint

    usual = fingerprint_under({})
    for name in set(SWEPT) & set(NAMES):
        assert (fingerprint_under({name: CHANGED[name]}) == usual) == (name in dict(settings.NEUTRAL)), name


@pytest.mark.parametrize("mesh", [DEVICES, pytest.param(MESH, marks=pytest.mark.processes)], ids=["devices", "workers"])
class TestJitsOwnCache:
    def test_it_traces_again_when_jax_would(self, mesh):
        scale = [1.0]

        def draw(key):
            return scale[0] * jax.random.normal(key, (8,))

        ours, theirs = meshcut.jit(draw, mesh), jax.jit(draw)

        def assert_same():
            partitioned.assert_all_close(*(leaves(each(jax.random.key(0))) for each in (ours, theirs)), 1e-5, "")

        for changes in ({}, {"jax_threefry_partitionable": False}, {"jax_enable_x64": True}, {}):
            with settings.applied(tuple(changes.items())):
                assert_same()
        scale[0] = 0.1
        assert_same()
        jax.clear_caches()
        assert_same()

    def test_jax_does_not_keep_the_function_alive(self, mesh):
        reference = weakref.ref(meshcut.jit(lambda x: x, mesh))
        gc.collect()
        assert reference() is None

    def test_a_nan_is_traced_to_its_operation(self, mesh):
        options = {"donate_argnums": 0} if mesh is DEVICES else {}
        logarithm = meshcut.jit(lambda x: jnp.log(x), mesh, P("a"), **options)

        def call(value):
            return logarithm(jax.device_put(np.full(4, value, np.float32), jax.NamedSharding(DEVICES, P("a"))))

        with jax.debug_nans(True):
            for value in (-1, 1, 1, -1):
                with pytest.raises(FloatingPointError, match="in log") if value < 0 else contextlib.nullcontext():
                    call(value)


def test_a_nan_is_traced_when_the_call_takes_the_dispatchers_shortcut():
    logarithm = meshcut.jit(lambda x: jnp.log(x), DEVICES, P())
    ones = jnp.ones(4, device=jax.NamedSharding(DEVICES, P()))
    compiled = logarithm.lower(ones).compile()
    with jax.debug_nans(True):
        for function in (logarithm, compiled):
            function(ones), function(ones)
            with pytest.raises(FloatingPointError, match="nan"):
                function(-ones)


@pytest.mark.skipif("jax_cpu_flush_subnormals" not in CHANGED, reason="this release of JAX always flushes")
def test_subnormals_are_kept_on_request_or_the_request_is_refused():
    tiny = np.full(4, 1e-38, np.float32)
    with globally({"jax_cpu_flush_subnormals": False}):
        np.testing.assert_array_equal(meshcut.jit(lambda x: x / 4, DEVICES, P("a"))(tiny), tiny / 4)
        with pytest.raises(meshcut.BadInput, match="jax_cpu_flush_subnormals"):
            meshcut.jit(lambda x: x / 4, MESH).plan(tiny)
