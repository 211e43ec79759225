"""On CPUs, XLA must keep the data dependency that orders collectives. On accelerators, none is added."""

import jax
import jax.numpy as jnp
import pytest

from meshcut.backends.jax import axes
from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.backends.jax.virtual import virtual_devices
from meshcut.sharding import Mesh, Sharding, Transfer

MESH = Mesh.of({"x": 2})
GATHER = Transfer((16,), Sharding((MESH.sub_axes,)), Sharding.replicated(1))


def compiled_gathers(platform_name: str) -> list:
    """Compiles two gathers of unrelated arrays for CPUs, with a platform's ordering, and returns their instructions."""
    collectives, sharding = ShardMapCollectives(MESH, platform_name), axes.stacked(MESH, virtual_devices(2))

    def two_gathers(first, second):
        token, (first,) = collectives.transfer(collectives.start(), [(GATHER, first)])
        _, (second,) = collectives.transfer(token, [(GATHER, second)])
        return [first, second]

    stacks = [jax.ShapeDtypeStruct((2, 8), dtype, sharding=sharding) for dtype in (jnp.float32, jnp.int32)]
    (module,) = (
        jax.jit(axes.on_stacks(two_gathers, sharding)).lower(*stacks).compile().runtime_executable().hlo_modules()
    )
    instructions = (each for computation in module.computations() for each in computation.instructions())
    return [each for each in instructions if each.opcode.name == "kAllGather"]


def depends_on(instruction, other) -> bool:
    return any(each.name == other.name or depends_on(each, other) for each in instruction.operands())


@pytest.mark.parametrize(("platform_name", "is_chained"), [("cpu", True), ("cuda", False), ("tpu", False)])
def test_only_cpus_chain_their_collectives(platform_name, is_chained):
    one, other = compiled_gathers(platform_name)
    assert (depends_on(one, other) or depends_on(other, one)) == is_chained
