"""Generates layers that a Python loop repeats, for the pass that rolls them up into scans."""

from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np

from tests.fuzz.draws import ANY, KEY, Draws, generator
from tests.fuzz.generators.structure import Iteration


@generator(weight=1, nests=True)
def unrolled_loop(d: Draws) -> None:
    """Repeats any drawn body, on separate arrays or on the rows of one, and returns some results of each repeat."""
    state, trips, row = d.array(ANY + KEY), d.integer(4, 6), d.new(d.shape((0, 2), 48), d.choice(ANY + KEY))
    is_sliced, order = d.flag(), d.choice([range(trips), range(trips)[::-1]])
    rows = (
        [d.new((trips, *row.shape), row.dtype)]
        if is_sliced
        else [row, *(d.new(row.shape, row.dtype) for _ in order[1:])]
    )
    loop = Iteration(d, state, [replace(row)], trips)
    kept = [var for var in loop.body.results if var not in loop.summed][:1]

    def function(state, *rest):
        given, rest = rest[0] if is_sliced else rest[: len(rows)], rest[len(rows) :]
        carry, outputs = loop.start(state, rest[: len(loop.summed)]), []
        for index in order:
            carry, values = loop.advance(carry, given[index], *rest[len(loop.summed) :])
            outputs += [values[var] for var in kept]
        return carry, outputs

    results = [*loop.results, *(replace(var) for var in kept * trips)]
    d.record(function, [state, *rows, *loop.first_totals, *loop.body.captured], results)


@generator(weight=1, differentiable=False, finite_only=True)
def unrolled_training(d: Draws) -> None:
    """Differentiates layers whose arithmetic is exact, and updates their weights in another order.

    The layers may alternate, share a weight, have checkpoints and constants of their own, and differ at either end.
    """
    shape, count = d.shape((1, 2), 48), d.integer(5, 9)
    x, shared = d.new(shape, np.float32), d.new(shape[-1:], np.float32)
    is_stacked, has_checkpoints, odd_one = d.flag(), d.flag(), d.choice([None, 0, count - 1, count // 2])
    shapes = [(count, *shape[-1:])] if is_stacked else [shape[-1:]] * count
    weights = [d.new(each, np.float32, -1, 1) for each in shapes]
    kinds = d.choice([[jnp.abs], [jnp.abs, jnp.flip], [jnp.flip, jnp.flip, jax.nn.relu]])
    constants, order = [d.integer(0, 1) for _ in range(count)], d.numpy().permutation(count)
    wanted = d.choice([(0,), (0, 1), (0, 1, 2)])

    def loss(weights, shared, x):
        for index in range(count):

            def layer(x, w, shared, index=index):
                x = kinds[index % len(kinds)](x * w + shared) + constants[index]
                return -x if index == odd_one else x

            x = (jax.checkpoint(layer) if has_checkpoints else layer)(x, weights[index], shared)
        return x.sum()

    def function(x, shared, *weights):
        weights = weights[0] if is_stacked else weights
        value, (grads, *others) = jax.value_and_grad(loss, wanted)(weights, shared, x)
        total = sum(grads[index].sum() for index in order)
        return value, total, others, [jnp.maximum(weights[index] - grads[index], total) for index in order]

    d.apply(function, x, shared, *weights, bound=1 << 16)
