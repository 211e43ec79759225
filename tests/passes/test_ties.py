"""Copies of a token tie exactly on one device. They must on a mesh too, or a ranking would choose other tokens."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.passes import Microbatch, run_passes
from tests.support import partitioned

TOKENS, EXPERTS = 48, 4
rng = np.random.default_rng(0)
REPEATED = rng.standard_normal((6, 8), np.float32)[rng.integers(6, size=(2, TOKENS))]
WEIGHTS = rng.standard_normal((3, EXPERTS, 8), np.float32)

RANKINGS = {
    "top_k": lambda scores: lax.top_k(scores, 40)[1],
    "argsort": lambda scores: jnp.argsort(-scores)[:, :40],
}


def experts_choose_tokens(rank, tokens, weights):
    """Uses elementwise arithmetic alone, so that only the scatter could treat two copies differently."""

    def layer(x, weight):
        chosen = rank(weight[:, :1] * x[:, 0])
        return x.at[chosen].add(jnp.sin(x[chosen] * weight[:, None])), chosen

    return jax.vmap(lambda x: lax.scan(layer, x, weights)[1])(tokens)


def ordered_scatters(graph):
    return sum(op.name.endswith("in-order") for op in graph.walk())


@pytest.mark.parametrize("rank", RANKINGS.values(), ids=RANKINGS)
def test_experts_choose_the_same_copies_of_a_token_as_on_one_device(rank):
    partitioned.assert_matches_one_device(
        lambda *arguments: experts_choose_tokens(rank, *arguments), REPEATED, WEIGHTS, mesh={"x": 3}, seeds=range(6)
    )


def test_a_scatter_stays_in_order_inside_microbatches():
    graph = partitioned.graph_of(lambda *each: experts_choose_tokens(RANKINGS["top_k"], *each), [REPEATED, WEIGHTS])
    problem = partitioned.problem_for(run_passes(graph, [Microbatch(2, ((0, 0),))]), {"x": 3}, None, None)
    assert sum(node.op.name.endswith("in-order") for node in problem.nodes if node.op) == 1


@pytest.mark.parametrize("differentiate", [jax.grad, jax.value_and_grad])
def test_a_scatter_that_a_checkpoint_repeats_stays_in_order(differentiate):
    """With `jax.grad`, the repetition is the only copy that is left."""

    @jax.checkpoint
    def loss(x, ids):
        z = jnp.zeros_like(x).at[ids].add(jnp.sin(x))
        return (jnp.sin(x) * (z[:, None] > z).sum(1)).sum()

    graph = partitioned.graph_of(differentiate(loss), [REPEATED[0], np.arange(TOKENS) // 2])
    assert {op.name for op in graph.walk() if op.name.startswith("scatter")} == {"scatter-add-in-order"}


def test_a_gradient_whose_rows_the_optimizer_ranks_keeps_its_split():
    def step(x, ids):
        return jax.grad(lambda x: jnp.sin(x[ids]).sum())(x).sum(1).argmax()

    assert ordered_scatters(partitioned.graph_of(step, [REPEATED[0], np.arange(TOKENS) // 2])) == 0


@pytest.mark.parametrize(
    ("function", "count"),
    [
        (lambda x, ids: x.at[ids].add(x).sum(1).argmax(), 1),
        (lambda x, ids: lax.top_k(x.at[ids].add(x)[ids].ravel(), 2), 1),
        (lambda x, ids: lax.top_k(x.at[ids].add(x), 2), 0),  # Each token chooses its experts.
        (lambda x, ids: x[:, 0].at[ids].add(1.0).argmax(), 0),  # Counts are exact in any order.
        (lambda x, ids: (z := x.at[ids].add(x)) >= jnp.sort(z, 0)[-3], 1),
        (lambda x, ids: (z := x.at[ids].add(x)) == z.max(), 1),
        (lambda x, ids: (z := x.at[ids].add(x))[:, None] > z, 1),
        (lambda x, ids: jnp.sign(jnp.diff(x.at[ids].add(x), axis=0)), 1),
        (lambda x, ids: (z := x.at[ids].add(x)) > z[::-1], 1),
        (lambda x, ids: (z := x.at[ids].add(x)) > z[ids], 1),
        (lambda x, ids: (z := x.at[ids].add(x)) == lax.cummax(z), 1),
        (lambda x, ids: (((z := x.at[ids].add(x))[:, None] - z) ** 2).sum(-1) > 0, 1),
        (lambda x, ids: jnp.searchsorted(jnp.sort(z := x.at[ids].add(x)[:, 0]), z), 1),
        (lambda x, ids: (z := x.at[ids].add(x)) >= jnp.sort(z)[:, -3:-2], 0),
        (lambda x, ids: jnp.tanh(z := x.at[ids].add(x)) * z > 0, 0),
    ],
)
def test_only_scatters_whose_rows_are_ranked_give_up_a_split(function, count):
    assert ordered_scatters(partitioned.graph_of(function, [REPEATED[0], np.arange(TOKENS) // 2])) == count
