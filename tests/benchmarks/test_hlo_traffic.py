"""The byte counter against programs whose traffic is known."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from benchmarks.peer import hlo_traffic
from jax import lax
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

MESH = Mesh(np.array(jax.devices()[:8]).reshape(4, 2), ("x", "y"))
F32 = 64 * 64 * 4  # bytes of a whole array


def measure(function, inputs, output, dtype=jnp.float32):
    arrays = [jax.ShapeDtypeStruct((64, 64), dtype, sharding=NamedSharding(MESH, spec)) for spec in inputs]
    lowered = jax.jit(function, out_shardings=NamedSharding(MESH, output)).lower(*arrays)
    cpu = hlo_traffic.traffic(lowered.compile().as_text(), 8)
    return cpu, hlo_traffic.traffic(hlo_traffic.partitioned_hlo(lowered), 8, fair=True)


@pytest.mark.parametrize(
    "collective, kind, sent",
    [
        (lambda a: lax.all_gather(a, "x", tiled=True), "all-gather", F32 * 3 / 4),
        (lambda a: lax.psum(a, "y"), "all-reduce", F32 / 4 * 2 * 1 / 2),
        (lambda a: lax.psum_scatter(a, "x", tiled=True), "reduce-scatter", F32 / 4 * 3 / 4),
        (lambda a: lax.all_to_all(a, "x", 1, 0, tiled=True), "all-to-all", F32 / 4 * 3 / 4),
        (lambda a: lax.ppermute(a, "y", [(0, 1), (1, 0)]), "collective-permute", F32 / 4),
    ],
)
def test_each_collective(collective, kind, sent):
    function = jax.shard_map(collective, mesh=MESH, in_specs=P("x"), out_specs=P("x"), check_vma=False)
    for result in measure(function, [P("x")], P("x")):
        assert (result["by_kind"], result["collectives"]) == ({kind: sent}, 1)


def test_nested_loops_multiply():
    def repeat(function, times):
        return lambda a: lax.scan(lambda b, _: (function(b), None), a, length=times)[0]

    body = repeat(repeat(lambda a: lax.psum(jnp.sin(a), "x"), 5), 3)
    function = jax.shard_map(body, mesh=MESH, in_specs=P(), out_specs=P(), check_vma=False)
    for result in measure(function, [P()], P()):
        assert (result["bytes_sent"], result["collectives"]) == (15 * 2 * F32 * 3 / 4, 15)


def test_fair_count_keeps_bf16_and_finds_the_reduce_scatter():
    cpu, fair = measure(jnp.matmul, [P(None, "x"), P("x")], P("x"), jnp.bfloat16)
    assert cpu["by_kind"] == {"all-reduce": 2 * F32 * 3 / 4}
    assert fair["by_kind"] == {"reduce-scatter": F32 / 2 * 3 / 4}


@pytest.mark.parametrize(
    "output, expected", [(P(), {"all-reduce": 2 * F32 * 3 / 4}), (P("x"), {"reduce-scatter": F32 * 3 / 4})]
)
def test_fair_count_merges_a_sum_of_reductions(output, expected):
    _, fair = measure(lambda a, b, c, d: a @ b + c @ d, [P(None, "x"), P("x")] * 2, output)
    assert (fair["by_kind"], fair["collectives"]) == (expected, 1)


def test_fair_count_merges_a_chain_of_reductions():
    _, fair = measure(jnp.matmul, [P(None, ("x", "y")), P(("x", "y"))], P("y", "x"))
    assert (fair["by_kind"], fair["collectives"]) == ({"reduce-scatter": F32 * 7 / 8}, 1)
