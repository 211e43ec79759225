"""`meshcut.jit` on real workers."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import AbstractMesh
from jax.sharding import PartitionSpec as P

import meshcut


@pytest.mark.processes
def test_pytrees_keys_and_scalars_go_in_and_come_out_as_on_one_device():
    def function(inputs, key, scale):
        key, noise = jax.random.split(key)
        counts = jax.random.randint(noise, (inputs["x"].shape[0], 5), 0, 100)
        return {"y": inputs["x"] @ inputs["w"] * scale + counts, "key": key}

    rng = np.random.default_rng(0)
    shardings = ({"x": P("a"), "w": P("b")}, None, None)
    with meshcut.jit(function, AbstractMesh((3, 2), ("a", "b")), shardings) as partitioned:
        for rows in (7, 2, 7):
            arguments = (
                {"x": rng.integers(0, 9, (rows, 11)), "w": jnp.arange(55).reshape(11, 5)},
                jax.random.key(rows),
                3,
            )
            got, wanted = partitioned(*arguments), function(*arguments)
            np.testing.assert_array_equal(got["y"], wanted["y"])
            assert got["key"] == wanted["key"]


def test_constrain_does_nothing_on_one_device_under_any_transformation():
    def function(x):
        return jnp.sin(meshcut.constrain(x, P("anything"))).sum()

    x = jnp.arange(6.0).reshape(2, 3)
    np.testing.assert_allclose(jax.jit(jax.vmap(jax.grad(function)))(x), jnp.cos(x), rtol=1e-6)
