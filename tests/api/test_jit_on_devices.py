"""`meshcut.jit` on a `jax.sharding.Mesh`, where it stands in for `jax.jit`."""

import functools
import inspect
import os
import subprocess
import sys
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np
import psutil
import pytest
from jax.sharding import AxisType, Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.jitting.devices import target_of

RNG = np.random.default_rng(0)
SPLIT_EVERYTHING = meshcut.Target(flops_per_s=1e4)


def make_mesh(axis_type=AxisType.Auto, **sizes):
    """The devices are not in their natural order, as they often are not on real hardware."""
    sizes = sizes or {"data": 4, "model": 2}
    devices = np.reshape(jax.devices()[: np.prod(list(sizes.values()))][::-1], list(sizes.values()))
    return Mesh(devices, tuple(sizes), axis_types=(axis_type,) * len(sizes))


MESH = make_mesh()


def floats(*shape):
    return RNG.standard_normal(shape, np.float32)


def put(array, *spec, mesh=MESH):
    return jax.device_put(array, NamedSharding(mesh, P(*spec)))


def assert_close(got, wanted):
    jax.tree.map(functools.partial(np.testing.assert_allclose, rtol=2e-4, atol=2e-5), got, wanted)


def make_params():
    return {"up": floats(16, 32) / 4, "down": floats(32, 16) / 6}


def step(params, x):
    loss, grads = jax.value_and_grad(lambda p: jnp.mean((jnp.tanh(x @ p["up"]) @ p["down"] - x) ** 2))(params)
    return loss, jax.tree.map(lambda p, g: p - 0.1 * g, params, grads)


def counting_traces(function):
    @functools.wraps(function)
    def counted(*args, **kwargs):
        counted.traces += 1
        return function(*args, **kwargs)

    counted.traces = 0
    return counted


@pytest.mark.parametrize("axis_type", [AxisType.Auto, AxisType.Explicit])
@pytest.mark.parametrize("in_context", [False, True])
def test_it_trains_as_one_device_does_in_the_given_shardings_and_starts_no_process(axis_type, in_context):
    mesh = make_mesh(axis_type)
    shardings = {"up": NamedSharding(mesh, P(None, "model")), "down": NamedSharding(mesh, P("model", None))}
    wanted, x = make_params(), floats(8, 16)
    params, children = jax.device_put(wanted, shardings), psutil.Process(os.getpid()).children()
    train = meshcut.jit(step, mesh, (shardings, P("data")), donate_argnums=0)
    for _ in range(3):
        old = params
        with jax.set_mesh(mesh if in_context else None):
            loss, params = train(params, put(x, "data", mesh=mesh))
        wanted_loss, wanted = step(wanted, x)
        # On JAX 0.11.2 an array that NumPy has read is no longer donated, by `jax.jit` either.
        assert_close((loss, jax.tree.map(jnp.copy, params)), (wanted_loss, wanted))
        assert {name: leaf.sharding for name, leaf in params.items()} == shardings
        assert all(leaf.is_deleted() for leaf in old.values())
    assert set(psutil.Process(os.getpid()).children()) <= set(children)


@pytest.mark.parametrize("donated", [(), (0,)])
def test_state_that_starts_on_the_host_is_planned_once_and_keeps_its_shardings(donated):
    counted = counting_traces(step)
    train = meshcut.jit(counted, MESH, donate_argnums=donated, target=SPLIT_EVERYTHING)
    _, first = train(make_params(), floats(8, 16))
    shardings = jax.tree.map(lambda leaf: leaf.sharding, first)
    _, second = train(first, floats(8, 16))
    assert jax.tree.map(lambda leaf: leaf.sharding, second) == shardings
    assert all(sharding.mesh == MESH and not sharding.is_fully_replicated for sharding in shardings.values())
    assert counted.traces == 1


def test_results_follow_their_own_arguments_even_if_they_come_back_in_another_order():
    def update(params, momentum):
        momentum = jax.tree.map(lambda m, p: 0.9 * m + jnp.sin(p.T @ p), momentum, params)
        return momentum, jax.tree.map(lambda p, m: p - m @ m, params, momentum)

    params, momentum = {"w": put(floats(8, 8))}, {"w": put(floats(8, 8), "data", "model")}
    new_momentum, new_params = meshcut.jit(update)(params, momentum)
    assert (new_params["w"].sharding.spec, new_momentum["w"].sharding.spec) == (P(), P("data", "model"))


def test_a_product_that_happens_to_have_an_operands_shape_is_not_moved_to_match_it():
    x, w = put(floats(512, 512), "data"), put(floats(512, 512), None, "model")
    product = meshcut.jit(jnp.matmul, MESH)
    assert product.plan(x, w).sent_bytes == 0
    assert product(x, w).sharding.spec == P("data", "model")


def test_static_and_keyword_arguments_and_the_decorator():
    @meshcut.jit(mesh=MESH, in_shardings=P("data"), static_argnames="power", donate_argnames="total")
    @counting_traces
    def accumulate(x, power, *, total, scale=1.0):
        """Adds up powers."""
        return total + scale * (x**power).sum(0) if power else total

    x = floats(8, 4)
    for power in (2, 3, 0, 2):
        for by_name in (False, True, True):
            total = put(np.ones(4, np.float32), "model")
            got = accumulate(x, power=power, total=total, scale=2.0) if by_name else accumulate(x, power, total=total)
            assert_close(got, 1 + (1 + by_name) * (x**power).sum(0) * bool(power))
            assert total.is_deleted()
    assert (accumulate.__name__, accumulate.__doc__) == ("accumulate", "Adds up powers.")
    assert list(inspect.signature(accumulate).parameters) == ["x", "power", "total", "scale"]
    assert accumulate.__wrapped__.traces == 6


def test_it_can_wrap_a_method():
    class Model:
        scale = 3

        @functools.partial(meshcut.jit, mesh=MESH, static_argnums=0)
        def apply(self, x):
            return self.scale * x

    assert_close(Model().apply(np.arange(8.0)), 3 * np.arange(8.0))


def test_a_call_that_has_been_seen_runs_no_python_of_meshcut_or_jax():
    def noisy(params, key, x, scale):
        return step(params, scale * x + jax.random.normal(key, x.shape))

    train = meshcut.jit(noisy, MESH)
    calls = [
        (
            jax.device_put(make_params(), put(0).sharding),
            put(jax.random.key(0)),
            put(floats(rows, 16), "data"),
            put(2.0),
        )
        for rows in (8, 16)
    ]
    firsts = [train(*arguments) for arguments in calls]
    entered = []
    sys.setprofile(lambda frame, event, _: event == "call" and entered.append(frame.f_code.co_name))
    try:
        seconds = train(*calls[0]), train(*calls[1])
    finally:
        sys.setprofile(None)
    assert not {"__call__", "cache_miss", "_on_miss"} & set(entered)
    assert_close(list(seconds), firsts)


def test_other_shardings_get_another_plan_unless_they_were_given():
    x, counted = floats(8, 8), counting_traces(lambda x: jnp.cumsum(x, 0))
    follows = meshcut.jit(counted, MESH)
    for spec in [("data",), (None, "data"), ("data",)]:
        assert_close(follows(put(x, *spec)), np.cumsum(x, 0))
    assert counted.traces == 2
    fixed = meshcut.jit(counted, MESH, P("model"), P("model"))
    for argument in (put(x, "data"), put(x, "data"), jax.device_put(x, jax.devices()[9]), x):
        assert_close(fixed(argument), np.cumsum(x, 0))
    assert counted.traces == 3


def test_keys_and_weak_types_survive():
    def function(key, count):
        key, noise = jax.random.split(key)
        return key, count + 1, jax.random.bits(noise, (8, 4))

    partitioned = meshcut.jit(function, MESH, out_shardings=(None, None, P("data", "model")))
    got = wanted = (jax.random.key(1), 0, None)
    for _ in range(3):
        got, wanted = partitioned(*got[:2]), jax.jit(function)(*wanted[:2])
        assert (got[0].dtype, got[1].weak_type, int(got[1])) == (wanted[0].dtype, True, int(wanted[1]))
        np.testing.assert_array_equal(got[2], wanted[2])


def test_shapes_that_do_not_divide_are_held_in_the_axes_that_do():
    x, w = floats(10, 7), floats(7, 6)
    product = meshcut.jit(jnp.matmul, MESH, (P(("data", "model")), None), P("data", "model"), target=SPLIT_EVERYTHING)
    with pytest.warns(meshcut.IgnoredAnnotation, match="does not divide"):
        got = product(x, w)
    assert_close(got, x @ w)
    assert got.sharding.spec == P(None, "model")


def test_lower_compile_and_plan_share_one_executable():
    counted = counting_traces(lambda params, x, times: (times * step(params, x)[0], step(params, x)[1]))
    train = meshcut.jit(counted, MESH, static_argnums=2)
    params, x = make_params(), put(floats(8, 16), "data")
    lowered = train.lower(params, jax.ShapeDtypeStruct(x.shape, x.dtype, sharding=x.sharding), 2)
    compiled = lowered.compile()
    assert "stablehlo.dot_general" in lowered.as_text()
    assert compiled.input_shardings[0][1] == x.sharding
    assert compiled.memory_analysis().temp_size_in_bytes < compiled.plan.peak_bytes
    assert train.plan(params, x, 2) is lowered.plan
    for _ in range(2):
        assert_close(compiled(params, x), train(params, x, 2))
    assert counted.traces == 1
    with pytest.raises(TypeError):
        compiled(params, put(floats(16, 16), "data"))
    assert train.trace(params, x, 2).lower().plan is lowered.plan


def deep_gradient(weights, x):
    def loss(weights):
        return jax.lax.scan(lambda h, w: (jnp.sin(jnp.tanh(h @ w) @ w.T) + h, None), x, weights)[0].mean()

    return jax.grad(loss)(weights)


def test_a_memory_cap_is_met_by_rewriting_or_the_function_is_refused():
    weights, x = floats(16, 8, 64) / 8, put(floats(4096, 8), ("data", "model"))
    cap = meshcut.jit(deep_gradient, MESH).plan(weights, x).peak_bytes // 2
    capped = meshcut.jit(deep_gradient, MESH, memory=cap)
    memory = capped.lower(weights, x).compile().memory_analysis()
    assert capped.plan(weights, x).compiled.bundle.rewrites
    assert memory.temp_size_in_bytes + memory.argument_size_in_bytes + memory.output_size_in_bytes <= cap
    assert_close(capped(weights, x), deep_gradient(weights, np.asarray(x)))
    with pytest.raises(meshcut.DoesNotFit):
        meshcut.jit(deep_gradient, MESH, memory=cap, as_written=True)(weights, x)


ONE_CAPPED_CALL = """
import jax, numpy as np, meshcut
from meshcut.system.processes import memory_bytes

attention = jax.grad(lambda x: (jax.nn.softmax(x @ x.mT) @ x).sum())
function = meshcut.jit(attention, jax.sharding.Mesh(np.array(jax.devices()[:1]), ("data",)), memory="200MB")
x = jax.numpy.ones((2, 8192, 64))
peak_bytes = function.lower(x).compile().plan.peak_bytes
with open("/proc/self/clear_refs", "w") as file:
    file.write("5")  # Starts a new high-water mark.
before = memory_bytes("VmRSS")
function(x).block_until_ready()
print(memory_bytes("VmHWM") - before, peak_bytes)
"""


def test_a_cap_on_cpus_covers_the_scratch_of_xlas_kernels():
    growth_bytes, peak_bytes = map(int, subprocess.check_output([sys.executable, "-c", ONE_CAPPED_CALL]).split())
    assert growth_bytes <= peak_bytes


def test_kernels_that_can_run_at_once_each_count_their_scratch():
    def scratch_bytes(function):
        compiled = meshcut.jit(function, make_mesh(data=1)).lower(list(floats(4, 1 << 16))).compile()
        memory = compiled.memory_analysis()
        arrays = memory.temp_size_in_bytes + memory.argument_size_in_bytes + memory.output_size_in_bytes
        return compiled.plan.peak_bytes - arrays

    in_turn = scratch_bytes(lambda xs: functools.reduce(lambda total, x: jnp.sort(total + x), xs, 0.0))
    assert scratch_bytes(lambda xs: [jnp.sort(x) for x in xs]) == 4 * in_turn > 0


def test_under_a_transformation_it_is_part_of_the_outer_function():
    inner = meshcut.jit(lambda w, x: jnp.sin(x @ w).sum(), MESH, (None, P("data")))
    w, x = floats(4, 4), floats(8, 4)
    wanted = jax.grad(lambda w: jnp.sin(x @ w).sum())(w)
    inner(w, x)
    assert_close(jax.grad(inner)(w, x), wanted)
    assert_close(jax.jit(jax.grad(inner))(w, x), wanted)
    assert_close(meshcut.jit(jax.grad(inner), MESH)(w, x), wanted)
    with jax.disable_jit():
        assert_close(inner(w, x), np.sin(x @ w).sum())


@pytest.mark.parametrize("target", ["cpu", "h100"])
def test_an_index_out_of_range_is_clamped_in_a_slice_of_a_slice(target):
    def function(x, outer, inner):
        return jax.lax.dynamic_slice(jax.lax.dynamic_slice(x, (outer,), (4,)), (inner,), (2,))

    np.testing.assert_array_equal(meshcut.jit(function, MESH, target=target)(np.arange(16), 1, 9), [3, 4])


@pytest.mark.parametrize(
    ("platform", "kind", "name"),
    [
        ("gpu", "NVIDIA A100-PCIE-40GB", "a100"),
        ("gpu", "NVIDIA H200", "h200"),
        ("gpu", "NVIDIA L40S", "h100"),
        ("tpu", "TPU v4", "tpu-v4"),
    ],
)
def test_an_accelerator_gets_its_own_plan_and_lowering_under_the_cap_of_its_pool(platform, kind, name):
    stats = {"bytes_limit": (30 << 30) + 12345}
    target = target_of(SimpleNamespace(platform=platform, device_kind=kind, memory_stats=lambda: stats))
    assert target.accelerator.name == name
    params, x = {name: put(leaf, "data") for name, leaf in make_params().items()}, put(floats(8, 16), "data")
    train = meshcut.jit(step, MESH, target=target)
    assert train.plan(params, x).compiled.cap_bytes == 30 << 30
    assert_close(train(params, x), step(params, x))


def test_a_saved_plan_is_replayed(tmp_path):
    params, x = make_params(), floats(8, 16)
    plan = meshcut.jit(step, MESH, target=SPLIT_EVERYTHING).plan(params, x)
    plan.save(tmp_path / "plan")
    replayed = meshcut.jit(step, MESH, replay=(tmp_path / "plan").read_bytes())
    assert replayed.plan(params, x).plan_hash == plan.plan_hash
    assert_close(replayed(params, x), step(params, x))


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda: meshcut.jit(jnp.sin, MESH, backend="cpu"), "only one"),
        (lambda: meshcut.jit(jnp.sin, MESH, P("expert"))(floats(8)), 'names axis "expert"'),
        (lambda: meshcut.jit(jnp.sin, {"data": 2}, donate_argnums=0), "needs a jax.sharding.Mesh"),
        (lambda: meshcut.jit(jnp.sin, MESH, memroy="1GB"), "no option `memroy`"),
    ],
)
def test_mistakes_are_explained(call, message):
    with pytest.raises(meshcut.BadInput, match=message):
        call()


def test_the_cap_counts_an_array_that_the_function_closes_over():
    table, ids = floats(512, 1024), np.arange(4, dtype=np.int32)
    lookup = functools.partial(meshcut.jit, lambda ids: jnp.asarray(table)[ids].sum(), MESH, P("data"))
    assert lookup().plan(ids).peak_bytes >= table.nbytes
    with pytest.raises(meshcut.DoesNotFit):
        lookup(memory=table.nbytes // 2).plan(ids)


def test_the_plan_for_unsharded_arguments_does_not_depend_on_earlier_calls():
    mesh, w, x = (
        make_mesh(data=4),
        RNG.standard_normal((16, 16), np.float32),
        RNG.standard_normal((256, 16), np.float32),
    )
    fresh, used = (meshcut.jit(jax.grad(lambda w, x: jnp.tanh(x @ w).sum()), mesh) for _ in range(2))
    used(w, jax.device_put(x, NamedSharding(mesh, P("data"))))
    np.testing.assert_array_equal(used(w, x), fresh(w, x))


@pytest.mark.parametrize(("rows", "width", "hidden"), [(8, 516, 256), (260, 64, 256), (2048, 516, 256)])
def test_a_restarted_loop_gets_the_plan_of_one_whose_state_began_on_the_host(rows, width, hidden):
    def update(weights, x):
        def loss(weights):
            y = jnp.tanh(x @ weights["up"]) @ weights["down"]
            return jnp.mean((y - x) ** 2), y

        gradients, y = jax.grad(loss, has_aux=True)(weights)
        return jax.tree.map(lambda w, g: w - 0.1 * g, weights, gradients), y

    used, restarted = (meshcut.jit(update, make_mesh(data=4, model=2)) for _ in range(2))
    x = floats(rows, width)
    weights, _ = used({"up": floats(width, hidden), "down": floats(hidden, width)}, x)
    assert used.plan(weights, x).plan_hash == restarted.plan(weights, x).plan_hash
    assert used._cache_size() == 1


def test_an_argument_that_is_already_sharded_as_an_earlier_plan_chose_is_planned_for_itself():
    product, x, w = meshcut.jit(jnp.matmul, MESH, target=SPLIT_EVERYTHING), floats(64, 32), floats(32, 16)
    first = product.lower(x, w).compile()
    held = jax.device_put(x, first.input_shardings[0][0])
    assert product.plan(held, w) is not first.plan  # With `x` fixed, the planner may choose otherwise for the rest.


def test_later_stages_use_the_values_and_settings_of_the_trace():
    table, factors, x = np.arange(4, dtype=np.float32), [2], np.ones(4)
    function = meshcut.jit(lambda x: x * factors[0] + table, MESH)
    with jax.enable_x64(True):
        traced = function.trace(x)
    table += 1
    factors[0] = 3
    for options in (None, {"xla_cpu_enable_fast_min_max": False}):
        compiled = traced.lower().compile(options)
        with jax.enable_x64(True):
            np.testing.assert_array_equal(compiled(x), np.arange(4.0) + 2, strict=True)


def test_two_leaves_may_have_the_same_path():
    tree = {"a/b": floats(8), "a": {"b": floats(8)}}
    jax.tree.map(np.testing.assert_array_equal, meshcut.jit(lambda tree: tree, MESH)(tree), tree)


def gradient_of_a_layer(weights, x, *unused):
    return jax.grad(lambda weights: (jnp.tanh(x @ weights) ** 2).mean())(weights)


def test_an_axis_of_size_one_does_not_choose_where_microbatches_cut():
    mesh = make_mesh(data=1, model=2)
    weights, x = (np.random.default_rng(0).standard_normal(shape, np.float32) for shape in [(32, 32), (16, 24, 32)])
    first, second = (
        meshcut.jit(gradient_of_a_layer, mesh, microbatches=4)(weights, jax.device_put(x, NamedSharding(mesh, spec)))
        for spec in (P(), P(None, "data"))
    )
    np.testing.assert_array_equal(first, second)


@pytest.mark.parametrize(
    "step", [gradient_of_a_layer, lambda weights, _, batch: gradient_of_a_layer(weights, batch["x"])]
)
def test_microbatches_ignore_an_array_that_is_never_read(step):
    weights, x = (np.random.default_rng(0).standard_normal(shape, np.float32) for shape in [(4, 4), (8, 4)])
    last = np.ones((6, 99), np.float32)
    arguments = weights, x, last if step is gradient_of_a_layer else {"x": x, "unused": last}
    got = meshcut.jit(step, make_mesh(data=2), microbatches=4)(*arguments)
    np.testing.assert_allclose(got, gradient_of_a_layer(weights, x), atol=1e-6)


def test_a_function_may_read_only_constants_with_no_elements():
    def total(x):
        return ((x + 1)[:, :0][1:] * np.ones(0, np.float32) - (x + 1)[:, :0][0] * np.ones(0, np.float32)).sum()

    function = meshcut.jit(total, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P(),))
    assert function(np.ones((64, 24), np.float32)) == 0


@pytest.mark.parametrize("dtype", [np.float32, jnp.bfloat16])
def test_large_matmuls_run_on_meshcuts_kernel_on_all_devices_at_once(dtype):
    def layers(x, weights):
        return jax.lax.scan(lambda h, w: (jnp.sign(h @ w), None), x, weights)[0]

    x, weights = (RNG.integers(-1, 2, shape).astype(dtype) for shape in ((2048, 512), (3, 512, 512)))
    jitted, arguments = meshcut.jit(layers, MESH), (put(x, ("data", "model")), put(weights))
    assert "meshcut_contract" in jitted.lower(*arguments).as_text()
    np.testing.assert_array_equal(jitted(*arguments), layers(x, weights))
