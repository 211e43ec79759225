"""Checks that on 512 devices each holds about a 512th of a gather, sort or similar. These tests only compile."""

import jax
import jax.numpy as jnp
import pytest
from jax import ShapeDtypeStruct as Array
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.jax_compat import SORTS_IN_PLACE
from tests.support.at_scale import assert_holds_a_share, split_on

ROWS, WIDTH = 1 << 22, 1 << 10
TABLE, INDICES = Array((ROWS, WIDTH), "float32"), Array((ROWS,), "int32")
CUBE = Array((2048, 2048, 1024), "float32")
SIGNAL = Array((1 << 30,), "float32")

PERMUTATIONS = {
    "gather": lambda table, indices, _: table[indices],
    "add": lambda table, indices, rows: table.at[indices].add(rows),
    "max": lambda table, indices, rows: table.at[indices].max(rows),
    "overwrite": lambda table, indices, rows: table.at[indices].set(rows),
}


@pytest.mark.parametrize("dim", range(2))
@pytest.mark.parametrize("name", PERMUTATIONS)
def test_rows_of_a_large_table(name, dim):
    shardings = [split_on(dim), P("all"), split_on(dim)]
    assert_holds_a_share(PERMUTATIONS[name], TABLE, INDICES, TABLE, shardings=shardings, out_shardings=split_on(dim))


@pytest.mark.parametrize("name", PERMUTATIONS)
def test_elements_of_a_long_vector(name):
    """There is no other dimension to move the split to, so lookups go by all-to-all. Each needs a few indices."""
    indices = Array(SIGNAL.shape, "int32")
    assert_holds_a_share(
        PERMUTATIONS[name], SIGNAL, indices, SIGNAL, shardings=P("all"), out_shardings=P("all"), slack=5
    )


ALONG_THE_LAST_AXIS = {
    "take_along_axis": lambda x: jnp.take_along_axis(x, x.astype(int), -1),
    "argmax": lambda x: jnp.argmax(x, -1),
    "reduce": lambda x: lax.reduce((x, x), (0.0, 1.0), lambda a, b: (a[0] + b[0], a[1] * b[1]), [x.ndim - 1]),
    "top_k": lambda x: lax.top_k(x, 8),
    "argsort": jnp.argsort,
    "fft": lambda x: jnp.fft.rfftn(x),
    "dropout": lambda x: x * jax.random.bernoulli(jax.random.key(0), 0.9, x.shape),
}


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize("name", ALONG_THE_LAST_AXIS)
def test_a_cube(name, dim):
    assert_holds_a_share(ALONG_THE_LAST_AXIS[name], CUBE, shardings=[split_on(dim)], slack=4)


@pytest.mark.parametrize(("name", "slack"), {"argmax": 2, "reduce": 2, "top_k": 2, "fft": 7, "argsort": 5}.items())
def test_one_long_vector(name, slack):
    """The transform works on complex copies. The sort holds two blocks each of keys, positions and payload."""
    if name == "argsort" and not SORTS_IN_PLACE:
        slack += 2  # XLA's own copy of a block and its index take 17 bytes an element, and a share is 8.
    assert_holds_a_share(ALONG_THE_LAST_AXIS[name], SIGNAL, shardings=[P("all")], slack=slack)


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize("generator", ["threefry2x32", "rbg"])
def test_more_than_2_to_the_32_random_numbers(generator, dim):
    def draw(seed):
        return jax.random.normal(jax.random.key(seed, impl=generator), (4096, 4096, 1024))

    assert_holds_a_share(draw, Array((), "int32"), shardings=None, out_shardings=split_on(dim), slack=2)


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize("function", [jnp.linalg.cholesky, jnp.linalg.inv, jnp.linalg.eigh], ids=lambda f: f.__name__)
def test_batched_linear_algebra(function, dim):
    assert_holds_a_share(function, Array((8192, 512, 512), "float32"), shardings=[split_on(dim)])


@pytest.mark.parametrize(("left", "right"), [(0, 0), (1, 1), (0, 2)], ids=["rows and groups", "contraction", "columns"])
def test_ragged_dot_and_its_gradients(left, right):
    """A matmul needs each operand on several devices at once, as a dense one does."""

    def gradients(rows, weights, sizes):
        return jax.grad(lambda *both: (lax.ragged_dot(*both, sizes) ** 2).sum(), (0, 1))(rows, weights)

    arguments = Array((1 << 20, 4096), "float32"), Array((512, 4096, 2048), "float32"), Array((512,), "int32")
    shardings = [split_on(left), split_on(right)]
    assert_holds_a_share(gradients, *arguments, shardings=[*shardings, P()], out_shardings=shardings, slack=16)


def test_top_k_of_many_rows_sends_its_candidates_about_once():
    rows, k = 4096, 64
    scores = Array((rows, 1 << 22), "float32")
    compiled = assert_holds_a_share(lambda x: lax.top_k(x, k), scores, shardings=[split_on(1)])
    assert compiled.sent_bytes <= 1.5 * rows * k * 8, compiled.text()
