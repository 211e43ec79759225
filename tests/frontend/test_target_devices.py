"""Code that asks JAX about the platform sees the target's, whenever it asks."""

import jax
import jax.extend.backend
import jax.numpy as jnp
import numpy as np
import pytest
from jax import default_backend

import meshcut
from meshcut.hardware.catalogue import TARGETS
from meshcut.job import as_target

H100, V6E = TARGETS["h100"].accelerator, TARGETS["tpu-v6e"].accelerator
JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax import lax

AT_IMPORT = jax.default_backend()

def build(mesh):
    in_build = jax.devices()[0].platform

    def step(state, batch):
        assert AT_IMPORT == in_build == jax.default_backend() == "{platform}"
        return lax.platform_dependent(state + batch, cpu=jnp.tanh, default=jnp.cos), {{}}

    return meshcut.Job(mesh, lambda key: jnp.ones(4), lambda n: np.ones(4, np.float32), step)
"""


def answers():
    device = jax.devices()[0]
    return {default_backend(), device.platform, device.client.platform, jax.extend.backend.get_backend().platform}


def test_every_way_of_asking_gets_the_same_answer():
    with as_target(H100):
        (device, *_) = jax.devices("gpu")
        assert answers() == {"gpu"} and "H100" in device.device_kind and device.compute_capability == "9.0"
    with as_target(V6E):
        assert answers() == {"tpu"} and jax.local_devices()[0].device_kind == "TPU v6 lite"
        with pytest.raises(RuntimeError):
            jax.devices("gpu")
    assert answers() == {"cpu"} and not hasattr(jax.devices()[0], "compute_capability")


def test_the_devices_still_compute():
    with as_target(H100):
        sharding = jax.NamedSharding(jax.sharding.Mesh(jax.devices()[:2], "x"), jax.P("x"))
        assert jnp.linalg.norm(jax.device_put(np.float32([3, 4]), sharding)) == 5


def test_a_trace_for_one_platform_is_not_reused_for_another():
    letters = jax.jit(lambda: jnp.int32(ord(jax.default_backend()[0])))
    seen = []
    for accelerator in (None, H100, V6E, None):
        with as_target(accelerator):
            seen.append(chr(letters()))
    assert seen == [*"cgtc"]


WITHOUT_A_COMPILER = """
from meshcut.backends.accelerator import compiler
compiler.compiler_version = lambda target: "none 0"
compiler.compile_module = lambda *_, **__: compiler.Report(device_bytes=1 << 20)
"""


@pytest.mark.parametrize(("target", "platform"), [("h100", "gpu"), ("tpu-v4", "tpu")])
def test_a_job_is_imported_built_traced_and_checked_as_the_target(tmp_path, target, platform):
    (job := tmp_path / "job.py").write_text(JOB.format(platform=platform) + WITHOUT_A_COMPILER)
    with pytest.raises(meshcut.BadInput, match="AssertionError"):
        meshcut.plan(job, {"x": 2})
    assert meshcut.check(job, {"x": 2}, target=target, virtual=True)
