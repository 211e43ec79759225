"""Tiles pass through a flattened batch that their number does not divide, and through lookups that count the rows."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.passes import DelaySlices, LookUpByRow, Microbatch
from tests.passes.support import as_written, assert_unchanged, draw

ON_ROWS = {
    "statistics": lambda h: (h - h.mean(0)) * h.max(0) * (1 + h / 8).prod(0),
    "positions": lambda h: h * jnp.cos(jnp.arange(len(h)))[:, None],
    "dropout": lambda h: h * jax.random.bernoulli(jax.random.key(0), 0.5, h.shape),
    "segments": lambda h: h + jax.ops.segment_sum(h, h.argmax(1), 4)[h.argmin(1)],
    "convolution": lambda h: jax.lax.conv(h[:, None], h.mean(0)[None, None, :3], (1,), "SAME")[:, 0],
}


@pytest.mark.parametrize("length", [6, 7], ids=["the trips divide the rows", "they do not"])
@pytest.mark.parametrize("name", ON_ROWS)
def test_the_examples_that_pad_a_microbatch_count_for_nothing_once_flattened(name, length):
    def loss(w, x):
        return jnp.sin(ON_ROWS[name](x.reshape(-1, 4) @ w).reshape(x.shape) + x).sum()

    function, arguments = jax.value_and_grad(loss, (0, 1)), (draw(4, 4), draw(7, length, 4))
    looped = as_written(function, *arguments).then(Microbatch(3, ((1, 0),)))
    assert (3 * length, 4) in [op.results[0].shape for op in looped.graph.walk() if op.name == "dot_general"]
    assert_unchanged(looped, function, arguments)


ROWS = np.arange(6)
COUNTING = {
    "first": lambda x, i: x[ROWS, i],
    "last": lambda x, i: x[i, :, jnp.arange(6)],
    "twice": lambda x, i: x[ROWS, ROWS, i],
    "crosswise": lambda x, i: x[ROWS, ROWS[:, None], i],
    "mapped": lambda x, i: jax.vmap(lambda x, j: x[ROWS, j], (1, 0))(x, (i + i[:, None]) % 6),
    "filled": lambda x, i: x.at[ROWS, 2 * i].get(mode="fill", fill_value=1.0),
    "added": lambda x, i: x.at[ROWS, 2 * i].add(x[0]),
}
NOT_COUNTING = {
    "too few": lambda x, i: x[ROWS[:5], i[:5]],
    "backwards": lambda x, i: x[jnp.arange(6)[::-1], i],
    "halved": lambda x, i: x[:3][jnp.arange(6) // 2, i],
}


@pytest.mark.parametrize("name", COUNTING | NOT_COUNTING)
def test_only_indices_that_count_all_the_rows_are_dropped(name):
    function = jax.value_and_grad(lambda x, i: jnp.sin((COUNTING | NOT_COUNTING)[name](x, i).cumsum()).sum())
    arguments = draw(6, 6, 6), np.int32([4, 0, -1, 2, 2, 1])
    plain = as_written(function, *arguments)
    assert LookUpByRow.applies_to(plain.graph) == (name in COUNTING)
    if name in COUNTING:
        assert_unchanged(plain.then(LookUpByRow()), function, arguments)


def test_a_delayed_slice_does_not_shift_the_rows_that_a_scatter_names():
    def function(x, w):
        return (x @ w)[1:].at[np.array([0, 5])].add(1.0).max(1)

    arguments = draw(16, 2), draw(2, 12)
    assert_unchanged(as_written(function, *arguments).then(DelaySlices()), function, arguments)
