"""Sharding annotations in code that was published for other meshes bind the plan only where they mean something."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import AxisType, Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.plan_options import compiler_options
from meshcut.compiler import compile_job
from meshcut.frontend.trace import trace_job
from meshcut.ir import Constrain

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
