"""`meshcut.jit` accepts what the installed `jax.jit` accepts, and offers what it offers."""

import inspect
import pickle

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.experimental.jet import jet
from jax.experimental.layout import Format
from jax.sharding import AxisType, Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut

MESH = Mesh(jax.devices()[:2], ("data",))
X = np.arange(8, dtype=np.float32)


def scale(weights, mode, x, *, shift):
    return {"w": weights["w"] * x + shift}


def stages_of(jit):
    function = jit(scale, static_argnums=1, donate_argnums=0)
    x = jax.device_put(X, NamedSharding(MESH, P("data")))
    traced = function.trace({"w": x}, "train", x, shift=x)
    lowered = traced.lower(lowering_platforms=("cpu",))
    return function, traced, lowered, lowered.compile(compiler_options=None)


def parameters_of(function):
    return {name for name in inspect.signature(function).parameters if not name.startswith("_")}


def test_it_takes_every_argument_and_has_every_attribute():
    defaults = {name: each.default for name, each in inspect.signature(jax.jit).parameters.items()}
    given = {name: None if name.endswith("shardings") else default for name, default in defaults.items()}
    del given["fun"]  # JAX takes it only by position.
    assert meshcut.jit(**given)(abs)(-2.0) == 2
    for theirs, ours in zip(stages_of(jax.jit), stages_of(meshcut.jit), strict=True):
        for name in [each for each in dir(theirs) if not each.startswith("_") or each.endswith(("_cache", "_size"))]:
            wanted, got = getattr(theirs, name), getattr(ours, name)
            if inspect.ismethod(wanted):
                assert parameters_of(wanted) - {"self"} <= parameters_of(got), name
            elif name.endswith(("_tree", "_argnums", "_shardings", "_formats")):
                assert got == wanted, name
            elif name.endswith("_info") or name == "in_avals":
                assert jax.tree.structure(got) == jax.tree.structure(wanted), name


def test_options_may_be_given_when_compiling():
    lowered = meshcut.jit(jnp.sin, MESH).lower(X)
    compiled = lowered.compile({"xla_embed_ir_in_executable": True}, device_assignment=tuple(MESH.devices))
    np.testing.assert_allclose(compiled(X), np.sin(X), 1e-6)
    with pytest.raises(jax.errors.JaxRuntimeError, match="xla_no_such_option"):
        lowered.compile({"xla_no_such_option": True})


def test_without_a_mesh_it_runs_on_the_device_that_jax_would_choose():
    first, other = jax.devices()[0], jax.devices()[3]
    for options, x, device in [
        ({"device": None, "backend": None}, X, first),
        ({"backend": "cpu"}, X, first),
        ({"device": other}, X, other),
        ({"out_shardings": Format(None, jax.device_put(X, other).sharding)}, X, other),
        ({}, jax.device_put(X, other), other),
    ]:
        assert meshcut.jit(jnp.negative, **options)(x).devices() == {device}
    assert pickle.loads(pickle.dumps(meshcut.jit(abs)))(-2.0) == 2


@pytest.mark.parametrize("spec", [P(), P("data")])
def test_it_closes_over_arrays_on_a_mesh_with_explicit_axes(spec):
    with jax.set_mesh(Mesh(MESH.devices, ("data",), axis_types=(AxisType.Explicit,))):
        closed, key, x = jax.device_put(X, spec), jax.random.key(1), jax.device_put(X, P("data"))

        def function(x):
            return jnp.where(x > 2, x * closed, closed) + jax.random.uniform(key)

        np.testing.assert_allclose(meshcut.jit(function)(x), np.where(X > 2, X * X, X) + jax.random.uniform(key), 1e-6)


def test_an_argument_on_the_same_devices_in_another_order_is_planned_once():
    negate = meshcut.jit(jnp.negative, MESH)
    x = jax.device_put(X, NamedSharding(Mesh(MESH.devices[::-1], ("data",)), P("data")))
    for _ in range(3):
        np.testing.assert_array_equal(negate(x), -X)
    assert negate._cache_size() == 1


def split(x=X):
    return jax.device_put(x, NamedSharding(MESH, P("data")))


def deleted_after(function, jit, **options):
    arguments = split(), split()
    jit(function, **options)(*arguments)
    return [each.is_deleted() for each in arguments]


def with_one_array_twice(jit, donated):
    function = jit(lambda read, unread: read * 2, donate_argnums=donated)
    return [function(*[split()] * 2).tolist() for _ in range(2)]  # The second call takes the dispatcher's shortcut.


def placement(jit, function, *arguments, device=None):
    with jax.default_device(device):
        results = [jitted(*arguments) for jitted in [jit(function)] * 2]
    return [(each.committed, each.devices(), each.tolist()) for each in results]


def on(shape, *names):
    return NamedSharding(Mesh(np.reshape(jax.devices()[:4], shape), names), P("data"))


def blocks_of(jit, in_shardings, out_shardings):
    function = jit(lambda x: x * 2, in_shardings=in_shardings, out_shardings=out_shardings)
    return [[shard.data.tolist() for shard in function(X).addressable_shards] for _ in range(2)]


def scaling_in_place(jit):
    def scaled(w, x):
        x /= 4
        return (w * x).sum()

    batch = X.copy()
    return [float(jax.grad(jit(scaled))(1.0, batch)) for _ in range(2)], batch.tolist()


def traces_of_repeated_gradients(jit):
    traces = []
    function = jit(lambda x, power: traces.append(power) or x**power, static_argnames="power")
    return [float(jax.grad(function)(2.0, power)) for power in (2, 2, 3)], traces


def order_of_keywords(jit):
    seen = []
    jit(lambda x, **keywords: seen.extend(keywords) or x, static_argnames="b")(1.0, a=1, b=2, c=3)
    return seen


BEHAVIOURS = {
    "the order of keywords": order_of_keywords,
    "an unread argument": lambda jit: deleted_after(lambda a, b: a * 2, jit, donate_argnums=1),
    "an unread argument that is kept": lambda jit: deleted_after(
        lambda a, b: a * 2, jit, donate_argnums=1, keep_unused=True
    ),
    "an argument that only dead code reads": lambda jit: deleted_after(
        lambda a, b: jax.lax.scan(lambda c, _: ((c[0] * 2, c[1] + 1), None), (a, b), length=2)[0][0],
        jit,
        donate_argnums=1,
    ),
    "a negative position": lambda jit: deleted_after(jnp.multiply, jit, donate_argnums=-1),
    "one array, donated where it is unread": lambda jit: with_one_array_twice(jit, 1),
    "one array, donated where it is read": lambda jit: with_one_array_twice(jit, 0),
    "no device chosen": lambda jit: placement(jit, lambda x: jnp.sin(x * 0) + (x == x.max()), X),
    "a stored value with no device chosen": lambda jit: placement(jit, jax.grad(lambda x: (x * x * x).max()), X),
    "another default device": lambda jit: placement(jit, jnp.negative, jnp.asarray(X), device=jax.devices()[2]),
    "a committed argument": lambda jit: placement(jit, jnp.negative, jax.device_put(X, jax.devices()[1])),
    "parameters that meet a batch": lambda jit: jit(jnp.add)(jit(lambda: jnp.ones(8))(), split()).sharding.spec,
    "results on a mesh of another shape": lambda jit: blocks_of(jit, on((2, 2), "data", "model"), on((4,), "data")),
    "results on other axes": lambda jit: blocks_of(jit, on((2, 2), "data", "model"), on((2, 2), "other", "data")),
    "arguments on two meshes": lambda jit: jit(jnp.add, in_shardings=(on((4,), "data"), on((2, 2), "a", "data")))(
        X, X
    ).tolist(),
    "a nested flag": lambda jit: jit(lambda x: jit(lambda x, frozen: x * ~frozen)(x, True))(X).tolist(),
    "a nested table": lambda jit: jax.vmap(jit(lambda table, i: table[i]), (None, 0))(X, jnp.arange(2)).tolist(),
    "a nested update in place": scaling_in_place,
    "repeated gradients": traces_of_repeated_gradients,
}


@pytest.mark.parametrize("observe", BEHAVIOURS.values(), ids=BEHAVIOURS)
def test_a_caller_sees_what_it_would_with_jax(observe):
    assert observe(meshcut.jit) == observe(jax.jit)


def test_results_on_the_devices_in_another_order_are_refused():
    backwards = NamedSharding(Mesh(jax.devices()[1::-1], ("data",)), P("data"))
    with pytest.raises(meshcut.BadInput, match=r"out_shardings is on the devices \[1, 0\]"):
        meshcut.jit(jnp.negative, MESH, out_shardings=backwards)(X)


@pytest.mark.parametrize("dtype", [jnp.int4, jnp.uint2, jnp.float4_e2m1fn])
def test_arguments_on_the_mesh_may_be_narrower_than_a_byte(dtype):
    weights = jax.device_put((np.arange(64).reshape(8, 8) % 3).astype(dtype), NamedSharding(MESH, P("data")))
    ours, theirs = (jit(lambda w, x: x @ w.astype(jnp.float32)) for jit in (meshcut.jit, jax.jit))
    for x in (X, X + 1):
        np.testing.assert_array_equal(ours(weights, x), theirs(weights, x))
        np.testing.assert_array_equal(ours.lower(weights, x).compile()(weights, x), theirs(weights, x))


def test_jet_passes_through_a_function_with_shardings():
    split = NamedSharding(MESH, P("data"))
    x, counts = jax.device_put((X, np.arange(8, dtype=np.int32)), split)

    def series_under(jit):
        function = jit(lambda x, counts: (jnp.sin(x) * x, counts), in_shardings=split, out_shardings=split)
        return jet(lambda x: function(x, counts)[0], (x,), ((x, x),))[1]

    np.testing.assert_allclose(series_under(meshcut.jit), series_under(jax.jit), rtol=1e-5, atol=1e-5)
