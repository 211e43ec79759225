"""`meshcut.jit` accepts what the installed `jax.jit` accepts, and offers what it offers."""

import inspect
import pickle

import jax
import jax.numpy as jnp
import numpy as np
import pytest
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
