"""Whatever padding holds, the real elements keep their bits.

Other tests fill it with NaN and allow for rounding. But a NaN ends a convergence loop at once, and ordinary values do
not.
"""

import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends import blocks
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.compiler import Options, compile_job
from tests.harnesses import splitting
from tests.harnesses.test_harnesses import one_of_each_group
from tests.support import partitioned

SHARDS = 4


def with_each_padding(monkeypatch, run):
    """Returns what `run` gives when the padding of every array holds 0, 0.4 and 300."""
    results = []
    for fill in (0, 0.4, 300):
        monkeypatch.setattr(blocks, "poisonous", lambda shape, dtype, fill=fill: np.full(shape, fill).astype(dtype))
        results.append([np.asarray(each).tobytes() for each in run()])
    return results


def rotate(x):
    reflectors, scales = jnp.linalg.qr(jnp.sin(jnp.arange(400.0) ** 2).reshape(20, 20), mode="raw")
    return lax.linalg.ormqr(reflectors.T, scales, x.T)


ITERATIVE = {
    "betainc": lambda x: lax.betainc(x, x, x / (2 * x + 0.01)),
    "igamma": lambda x: (lax.igamma(x, x), lax.igammac(x, x), lax.igamma_grad_a(x, x)),
    "ormqr": rotate,
}


@pytest.mark.parametrize("name", ITERATIVE)
def test_a_function_that_looks_at_the_whole_block(name, monkeypatch):
    x = np.random.default_rng(0).uniform(0.01, 0.3, (7, 20)).astype(np.float32)
    program = partitioned.propagated_program(partitioned.problem_of(ITERATIVE[name], [x], {"d": 2}, [P("d")]))
    first, *others = with_each_padding(monkeypatch, lambda: partitioned.run_poisoned(program, [x]))
    assert others == [first] * 2


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("shard", range(SHARDS))
def test_a_share_of_jaxs_harnesses(shard, monkeypatch):
    """The operands' padding is an argument of the executable, so one compile serves all three values."""
    for name in one_of_each_group(seed=1)[shard::SHARDS]:
        program, arguments = splitting.unevenly_split(name)
        mesh = VirtualMesh(program, compiler_options=partitioned.QUICK_COMPILE)
        first, *others = with_each_padding(monkeypatch, lambda: mesh(*arguments))  # noqa: B023
        assert others == [first] * 2, name


@pytest.mark.parametrize("dtype", [np.float32, jnp.bfloat16, jnp.int4, np.bool_, np.complex64])
def test_the_padding_of_a_result_is_zero_as_after_a_restore(dtype, monkeypatch):
    def function(x):
        return (-x).astype(dtype), (-x).T.astype(dtype).T

    x, spec = np.ones((5, 7), np.float32), P("a", "b")
    problem = partitioned.problem_of(function, [x], {"a": 4, "b": 2}, [spec], [spec] * 2)
    monkeypatch.setattr(blocks, "join", lambda stack, *_: stack)
    stacks = partitioned.run_poisoned(partitioned.propagated_program(problem), [x])
    assert list(map(np.count_nonzero, stacks)) == [x.size] * 2


def test_zeroing_it_takes_no_copy_of_the_state():
    def step(state, ids):
        rows = state["frozen"][ids]
        return state | {"sparse": state["sparse"].at[ids].add(rows), "dense": state["dense"] * 0.9 + 1}, {}

    def peak_bytes(rows):
        def init(key):
            return {name: jnp.zeros((rows, 32)) for name in ("frozen", "sparse", "dense")}

        job = meshcut.Job({"d": 3}, init, lambda n: np.zeros(6, np.int32), step, state_rules={"": P("d")})
        return compile_job(job, Options(cache=False)).bundle.functions["step"].peak_bytes

    assert peak_bytes(3_000_001) < 1.01 * peak_bytes(3_000_000)
