"""Code that was published for other meshes: its constraints, its Flax metadata and its `shard_map`s."""

from dataclasses import replace

import flax.linen as nn
import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
from jax import lax
from jax.sharding import AxisType, Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.plan_options import compiler_options
from meshcut.compiler import compile_job
from meshcut.frontend.trace import trace_job
from meshcut.ir import Constrain
from tests.support.jax_versions import why_no_nnx

NEEDS_NNX = pytest.mark.skipif(bool(why_no_nnx()), reason=why_no_nnx() or "")
MESH = {"data": 4, "model": 2}
ONE_DEVICE = Mesh(np.reshape(jax.devices()[:1], (1, 1)), ("data", "tensor"))
EXPLICIT = Mesh(ONE_DEVICE.devices, ONE_DEVICE.axis_names, axis_types=(AxisType.Explicit,) * 2)


def job_with(function, mesh=MESH):
    def step(state, x):
        value, gradient = jax.value_and_grad(lambda w: jnp.sum(function(x @ w) ** 2))(state)
        return state - 0.01 * gradient, {"loss": value}

    def batch(step):
        return np.random.default_rng(step).normal(size=(16, 8)).astype(np.float32)

    return meshcut.Job(mesh, lambda key: jax.random.normal(key, (8, 8)), batch, step, {}, {"": P("data")})


def constraints_in(job, **options):
    return [str(op.spec) for op in trace_job(job, **options)["step"].graph.walk() if isinstance(op, Constrain)]


def under_auto_axes(x):
    with jax.sharding.use_abstract_mesh(EXPLICIT.abstract_mesh):
        return jax.sharding.auto_axes(jnp.tanh, out_sharding=P())(x)


ON_ONE_DEVICE = {
    "replicated": lambda x: lax.with_sharding_constraint(x, NamedSharding(ONE_DEVICE, P())),
    "split": lambda x: lax.with_sharding_constraint(x, NamedSharding(ONE_DEVICE, P("tensor", "data"))),
    "device_put": lambda x: jax.device_put(x, NamedSharding(ONE_DEVICE, P(None, "data"))),
    "inner jit": jax.jit(jnp.tanh, out_shardings=NamedSharding(ONE_DEVICE, P())),
    "auto_axes": under_auto_axes,
}


@pytest.mark.parametrize("name", ON_ONE_DEVICE)
def test_a_constraint_on_a_mesh_of_one_device_means_nothing(name):
    assert constraints_in(job_with(ON_ONE_DEVICE[name])) == []


def test_a_bare_spec_gives_the_same_program_on_one_device_as_on_many():
    def constrained(x):
        return lax.with_sharding_constraint(x, P(None, "model"))

    one, many = (trace_job(job_with(constrained, mesh))["step"] for mesh in ({"data": 1, "model": 1}, MESH))
    assert one.fingerprint == many.fingerprint


@pytest.mark.parametrize("constrain", [meshcut.constrain, lax.with_sharding_constraint])
def test_the_flag_ignores_every_constraint(constrain):
    job = job_with(lambda x: constrain(x, P()))
    binding, ignored = (compile_job(job, compiler_options({"ignore_constraints": each})) for each in (False, True))
    assert binding.bundle.program_hash != ignored.bundle.program_hash
    assert constraints_in(job) and not constraints_in(job, ignore_constraints=True)


class Linen(nn.Module):
    @nn.compact
    def __call__(self, x):
        for names in (("embed", "mlp"), ("model", None), ("vocabulary", None)):
            x = nn.Dense(8, use_bias=False, kernel_init=nn.with_partitioning(nn.initializers.ones, names))(x)
        return x


def linen_params(key):
    return Linen().init(key, jnp.ones(8))["params"]


def nnx_params(key):
    from flax import nnx

    def layer(names):
        init = nnx.with_partitioning(nnx.initializers.ones, names, eager_sharding=False)
        return nnx.Linear(8, 8, use_bias=False, kernel_init=init, rngs=nnx.Rngs(key))

    return nnx.state(nnx.List(map(layer, (("embed", "mlp"), ("model", None), ("vocabulary", None)))))


def state_specs(init_params, ignore_constraints=False, **fields):
    def init(key):
        return init_params(key), optax.sgd(0.1, momentum=0.9).init(init_params(key))

    job = meshcut.Job(MESH, init, lambda step: np.zeros(4), lambda state, batch: (state, {}), **fields)
    return [leaf.spec.dims for leaf in trace_job(job, ignore_constraints)["init"].outputs]


@pytest.mark.parametrize("init_params", [linen_params, pytest.param(nnx_params, marks=NEEDS_NNX)])
def test_flax_metadata_annotates_parameters_and_their_momentum(init_params):
    rules = [("mlp", ("model", "absent")), ("embed", "model"), ("embed", "data")]
    expected = [(("data",), ("model",)), (("model",), None), (None, None)]
    assert state_specs(init_params, logical_axis_rules=rules) == expected * 2
    assert state_specs(init_params) == [(None, None), *expected[1:]] * 2
    assert set(state_specs(init_params, ignore_constraints=True, logical_axis_rules=rules)) == {(None, None)}
    assert set(state_specs(init_params, state_rules={"": P()}, logical_axis_rules=rules)) == {((), ())}


def collectives(x):
    gathered = lax.all_gather(lax.ppermute(x, "data", [(0, 0)]), "data")
    exchanged = lax.all_to_all(gathered, "tensor", 0, 1, tiled=True) + lax.axis_index("data")
    scattered = lax.psum_scatter(exchanged, "data", scatter_dimension=0)
    counts = jnp.zeros(8).at[jnp.argmax(x, axis=1)].add(1.0)
    return lax.pmean(jnp.tanh(scattered) + counts, ("data", "tensor")) + lax.pmax(lax.stop_gradient(x), "data")


@pytest.mark.parametrize("check_vma", [True, False])
def test_a_shard_map_on_one_device_is_inlined(check_vma):
    mapped = jax.shard_map(collectives, mesh=ONE_DEVICE, in_specs=P("data"), out_specs=P(), check_vma=check_vma)
    assert meshcut.check(job_with(mapped), virtual=True).passed


def test_a_job_that_declares_its_batch_is_planned_without_making_one():
    def batch(step):
        raise AssertionError("planning made a batch")

    job = job_with(jnp.tanh)
    declared = replace(job, batch=batch, batch_shapes=jax.ShapeDtypeStruct((16, 8), np.float32))
    assert meshcut.plan(declared).plan_hash == meshcut.plan(job).plan_hash
