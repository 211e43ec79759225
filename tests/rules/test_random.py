"""Random numbers must have the same bits as on one device."""

import inspect

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax, random
from jax.sharding import PartitionSpec as P

from meshcut.ir import ArrayType, Op, Value
from meshcut.rules import ShardContext, rule_for
from meshcut.sharding import Mesh
from tests.support.partitioned import QUICK, assert_matches_one_device, assert_planned_matches

GENERATORS = ["threefry2x32", "threefry4x32", "philox2x32", "philox4x32", "rbg", "unsafe_rbg"]


def draws(key):
    children = random.split(random.fold_in(key, 3), (5, 7))
    widths = [np.uint8, np.uint16, np.uint32, jax.dtypes.canonicalize_dtype(np.uint64)]
    batched = jax.vmap(lambda child: random.bits(child, (7,)))(children[:, 0])
    return (
        jax.vmap(random.fold_in)(children[0], jnp.arange(7)),
        children,
        batched,
        [random.bits(key, (7, 1, 9), dtype) for dtype in widths],
    )


def assert_same_draws(generator):
    shardings = [P(("y", "x")), P("x", "y"), P("y", "x"), *[P("y", None, "x")] * 4]
    assert_planned_matches(draws, random.key(5, impl=generator), mesh={"x": 3, "y": 2}, out_shardings=shardings)


@pytest.mark.parametrize(("generator", "x64"), [("threefry2x32", False), *((name, True) for name in GENERATORS)])
def test_every_generator_and_width(generator, x64):
    if generator == "threefry4x32" and jax.__version__ == "0.11.0":
        pytest.skip("on this release, `jax.jit` itself never finishes these draws on one CPU")
    with jax.enable_x64(x64):
        assert_same_draws(generator)


def test_the_older_threefry():
    with jax.threefry_partitionable(False):
        assert_same_draws("threefry2x32")


def test_raw_keys():
    assert_matches_one_device(lambda key: random.bits(key, (301, 299)), random.PRNGKey(1), **QUICK)


SAMPLERS = {
    "normal": lambda key: random.normal(key, (7, 9)),
    "dropout": lambda key: random.bernoulli(key, 0.9, (7, 9)),
    "randint": lambda key: random.randint(key, (7, 9), 0, 1000),
    "categorical": lambda key: random.categorical(key, jnp.zeros((7, 11))),
    "permutation": lambda key: random.permutation(key, 29),
}


@pytest.mark.parametrize("name", SAMPLERS)
def test_samplers(name):
    assert_matches_one_device(SAMPLERS[name], random.key(2), **QUICK)


@pytest.mark.parametrize("sampler", [random.gamma, random.poisson], ids=["gamma", "poisson"])
def test_samplers_with_rejection_loops(sampler):
    rates = np.linspace(0.5, 12, 35, dtype=np.float32).reshape(5, 7)
    assert_planned_matches(sampler, random.key(2), rates, mesh={"x": 3, "y": 2}, out_shardings=[P("x", "y")])


@pytest.mark.parametrize("low_word", [0, 0xFFFFFFFE])
def test_bit_generator_advances_and_carries(low_word):
    def twice(state):
        return lax.rng_bit_generator(lax.rng_bit_generator(state, (5, 3))[0], (7, 3))

    assert_matches_one_device(twice, np.array([1, 2, low_word, 0xFFFFFFFF], np.uint32), **QUICK)


@pytest.mark.parametrize("device", [0, 123_456_789, 3**19 - 1])
def test_positions_beyond_32_bits(device):
    """Too large to generate, so we look at one device's block."""
    shape, mesh = (3**7 * 2, 3**12 * 5), Mesh((("rows", 3**7), ("columns", 3**12)))
    op = Op("iota_2x32_shape", [], [Value(ArrayType(shape, np.dtype(np.uint32))) for _ in range(2)])
    strategy = mesh.sub_axes_of("rows"), mesh.sub_axes_of("columns")
    context = ShardContext(op, rule_for(op), strategy, jnp.int32(device), transfer=None, kernel={}.get)
    high, low = (np.asarray(word, np.int64) for word in context.run([]))
    rows, columns = (np.arange(*span) for span in context.result().sharding.box(shape, device))
    np.testing.assert_array_equal(high << 32 | low, rows[:, None] * shape[1] + columns)


if "num_streams" in inspect.signature(random.bits).parameters:

    @pytest.mark.parametrize("generator", ["threefry2x32", "rbg"])
    def test_several_streams_of_bits(generator):
        keys = random.split(random.key(0, impl=generator), 3)
        assert_matches_one_device(jax.vmap(lambda key: random.bits(key, (7, 5), num_streams=2)), keys, **QUICK)
