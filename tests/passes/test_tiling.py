"""Checks loop tiling and microbatches: that they save memory, and that the results stay those of one device."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import with_microbatches
from meshcut.errors import BadInput
from meshcut.ir import Constrain, Scan, constrain
from meshcut.passes import Microbatch, PassDoesNotApply, RematerializeScans, TileTemporaries
from meshcut.passes.tiling.temporaries import Temporary
from meshcut.sharding.mesh import MOST_DEVICES
from tests.passes.support import as_written, assert_unchanged, draw


def attention(x, w, key=None):
    scores = jnp.einsum("bsd,btd->bst", x @ w, x)
    probs = jax.nn.softmax(jnp.where(jnp.tril(jnp.ones(scores.shape[1:], bool)), scores, -1e4))
    if key is not None:
        probs *= jax.random.bernoulli(jax.random.key(key), 0.8, probs.shape)
    return x + probs @ x


def cross_entropy(x, table, labels):
    return -jnp.take_along_axis(jax.nn.log_softmax(x @ table), labels[..., None], -1)[..., 0]


def language_model(params, batch):
    x, _ = jax.lax.scan(lambda x, w: (attention(x, w), None), params["table"].T[batch["tokens"]], params["layers"])
    is_counted = batch["tokens"] > 20
    return (cross_entropy(x, params["table"], batch["tokens"]) * is_counted).sum() / is_counted.sum()


def language_inputs(rows, length):
    tokens = np.random.default_rng(0).integers(0, 64, (rows, length), np.int32)
    return {"table": draw(4, 64), "layers": draw(3, 4, 4)}, {"tokens": tokens}


def largest(graph):
    return max(value.type.size for op in graph.walk() for value in op.results)


def around_largest(variant, dim, trips):
    position = next(n for n, op in enumerate(variant.graph.ops) if op.results[0].type.size == largest(variant.graph))
    return variant.then(TileTemporaries((Temporary(0, position, dim, trips),)))


@pytest.mark.parametrize(("dim", "trips"), [(0, 2), (0, 3), (1, 4), (1, 5), (2, 4), (2, 7)])
def test_attention_with_dropout_is_computed_in_pieces_along_any_dimension(dim, trips):
    function = jax.value_and_grad(lambda x, w, key: (attention(x, w, key) ** 2).sum(), (0, 1))
    arguments = draw(4, 24, 2), draw(2, 2), np.uint32(3)
    looped = around_largest(as_written(function, *arguments), dim, trips)
    is_along_the_softmax = dim == 2  # The scores then meet their maximum in a later loop, so they are stored.
    assert (largest(looped.graph) <= 4 * 24 * 24 // 2) != is_along_the_softmax
    assert sum(result.type.size > 4 * 24 * 24 // 2 for op in looped.graph.ops for result in op.results) <= 3
    assert_unchanged(looped, function, arguments)


def test_a_loss_and_its_gradients_share_one_loop():
    function = jax.value_and_grad(lambda x, table, labels: cross_entropy(x, table, labels).mean(), (0, 1))
    arguments = draw(2, 32, 4), draw(4, 64), np.arange(64, dtype=np.int32).reshape(2, 32)
    plain = as_written(function, *arguments)
    looped = around_largest(plain, 1, 8)
    assert sum(isinstance(op, Scan) for op in looped.graph.ops) == 1
    assert largest(looped.graph) <= largest(plain.graph) / 8
    assert looped.work_s == pytest.approx(plain.work_s)
    assert_unchanged(looped, function, arguments)


def test_narrow_sums_are_accumulated_in_float32():
    def function(x):
        return (x[:, None] * jnp.ones((1, 4), x.dtype)).T @ x

    x = np.ones(1024, jnp.bfloat16)
    looped = with_microbatches(as_written(function, x), 512)  # In bfloat16, 512 + 2 is 512.
    assert_unchanged(looped, function, [x])


def test_lines_phases_and_constraints_survive():
    def loss(w, x):
        return jnp.tanh(constrain(x @ w, P("x"))).sum()

    plain = as_written(jax.grad(loss), draw(4, 16), draw(8, 4))
    (loop,) = (op for op in with_microbatches(plain, 2).graph.ops if isinstance(op, Scan))
    assert {op.source for op in loop.body.ops} >= {op.source for op in plain.graph.ops if op.name == "dot_general"}
    assert all(op.source.file == __file__ for op in loop.body.ops)
    assert [op.results[0].shape for op in loop.body.ops if isinstance(op, Constrain)] == [(4, 16)] * 2


def test_the_search_loops_inside_scanned_layers_and_around_the_loss():
    function, arguments = jax.value_and_grad(language_model), language_inputs(4, 64)
    plain = as_written(function, *arguments)
    budget_bytes = 53_000
    assert plain.least_bytes > 4 * budget_bytes
    best = best_candidate(with_microbatches(plain, 1), budget_bytes)
    assert best.estimated_bytes <= budget_bytes
    for rewrite in best.rewrites:
        plain = plain.then(rewrite)
    assert_unchanged(plain, function, arguments)


def test_loops_that_cannot_suffice_wait_for_recomputation():
    """While the saved activations leave no room, the loops would be given far too many trips."""
    plain = as_written(jax.value_and_grad(language_model), *language_inputs(4, 64))
    order = [each.name for each in best_candidate(with_microbatches(plain, 1), 35_000).rewrites]
    assert order.index("RematerializeScans") < order.index("TileTemporaries")


def test_a_mask_that_jax_hoists_out_of_the_layers_is_made_in_pieces():
    function, arguments = jax.value_and_grad(language_model), language_inputs(2, 512)
    recomputed = as_written(function, *arguments).then(RematerializeScans((0,)))
    (looped,) = propose_loops(recomputed, recomputed.least_bytes / 16)
    assert largest(looped.graph) < 512 * 512 / 2
    assert_unchanged(looped, function, arguments)


def test_more_room_means_fewer_trips():
    plain = as_written(lambda x, w: attention(x, w), draw(4, 256, 2), draw(2, 2))
    trips = [
        each.rewrites[0].temporaries[0].trips
        for fraction in (0.9, 0.2)
        for each in propose_loops(plain, fraction * plain.least_bytes)
    ]
    assert trips[0] == 2 < trips[1]


@pytest.mark.parametrize(("rows", "is_tiled"), [(16, False), (64, True)])
def test_no_loop_is_proposed_whose_own_buffers_would_outweigh_what_it_saves(rows, is_tiled):
    def long_chain(x):
        products = x[:, None] * x
        for _ in range(100):
            products = jnp.sin(products)
        return products @ x

    plain = as_written(long_chain, draw(rows))
    assert any(propose_loops(plain, plain.least_bytes / 2)) == is_tiled


def balanced_experts(params, x):
    def layer(x, w):
        gates = jax.nn.softmax(x @ w)
        load = jax.nn.one_hot(gates.argmax(-1), 4).mean(0)
        return x * gates, (load * gates.mean(0)).sum()

    x, balancing = jax.lax.scan(layer, x, params)
    return (x**2).mean() + balancing.sum()


def normalized(x, w):
    x = x @ w
    return jnp.tanh((x - x.mean(0)) / x.std(0)), None


def batch_norm(params, x):
    for w in params:
        x, _ = normalized(x, w)
    return (x**3).mean()


def contrastive(params, x):
    similarity = jnp.tanh(x @ params[0]) @ jnp.tanh(x @ params[1]).T
    return -jnp.diagonal(jax.nn.log_softmax(similarity)).mean()


@pytest.mark.parametrize("count", [2, 5])
@pytest.mark.parametrize("loss", [language_model, balanced_experts, batch_norm, contrastive])
def test_microbatches_are_exact_for_losses_that_are_not_means_over_examples(loss, count):
    function = jax.value_and_grad(loss)
    arguments = language_inputs(12, 8) if loss is language_model else (draw(2, 4, 4), draw(12, 4))
    assert_unchanged(with_microbatches(as_written(function, *arguments), count), function, arguments)


def test_a_token_count_costs_no_second_forward_pass():
    plain = as_written(jax.value_and_grad(language_model), *language_inputs(16, 32))
    split = with_microbatches(plain, 4)
    assert split.work_s == pytest.approx(plain.work_s)
    assert split.least_bytes < plain.least_bytes / 3


def test_the_gradient_of_weights_that_a_scan_shares_is_held_once():
    def loss(w, x):
        return jax.lax.scan(lambda h, _: (jnp.tanh(h @ w), None), x, length=50)[0].sum()

    function, arguments = jax.grad(loss), (draw(32, 32), draw(4, 32))
    split = with_microbatches(as_written(function, *arguments), 2)
    assert largest(split.graph) < 50 * 32 * 32 / 4
    assert_unchanged(split, function, arguments)


def test_a_barrier_that_no_cut_reaches_may_both_feed_a_loop_and_wait_for_it():
    def function(w, x):
        before, after = jax.lax.optimization_barrier((w, x.sum()))
        return (x @ before).max() + after

    arguments = draw(4, 4), draw(8, 4)
    assert_unchanged(with_microbatches(as_written(function, *arguments), 2), function, arguments)


def test_a_rule_that_finds_its_block_from_the_device_number_is_not_cut():
    def function(sizes, x, experts):
        return jax.lax.ragged_dot(x, experts, sizes) + experts.sum((0, 1))

    arguments = np.array([1, 3, 0, 4], np.int32), draw(8, 3), draw(4, 3, 5)
    assert_unchanged(with_microbatches(as_written(function, *arguments), 2), function, arguments)


def test_the_search_falls_back_on_microbatches():
    def loss(params, x):
        return jax.lax.scan(lambda x, w: (jnp.tanh(x @ w), None), x, params)[0].sum()

    plain = as_written(jax.grad(loss), draw(16, 4, 4), draw(512, 4))
    best = best_candidate(plain, plain.least_bytes / 6)
    assert best.estimated_bytes <= plain.least_bytes / 6
    assert any(isinstance(each, Microbatch) for each in best.rewrites)
    assert (
        not best_candidate(with_microbatches(plain, 1), plain.least_bytes / 6).estimated_bytes < plain.least_bytes / 6
    )


def test_microbatches_that_cannot_be_exact_are_refused_with_the_reason():
    scanned = jax.grad(lambda params, x: (jax.lax.scan(normalized, x, params)[0] ** 3).mean())
    plain = as_written(scanned, draw(2, 4, 4), draw(12, 4))
    with pytest.raises(BadInput, match=r"cannot run as 2 microbatches: .* test_tiling.py:\d+ is needed whole"):
        with_microbatches(plain, 2)
    with pytest.raises(BadInput, match="the batch has 12 examples"):
        with_microbatches(plain, 13)


@pytest.mark.parametrize(
    "rewrite",
    [
        *(TileTemporaries((Temporary(*each),)) for each in [(1, 0, 0, 2), (0, -1, 0, 2), (0, 0, 2, 2), (0, 0, 0, 0)]),
        *(Microbatch(2, batch) for batch in [(), ((9, 0),), ((0, -1),)]),
    ],
)
def test_choices_from_another_program_are_refused(rewrite):
    with pytest.raises(PassDoesNotApply):
        as_written(lambda x, w: (x @ w).sum(), draw(8, 4), draw(4, 8)).then(rewrite)


def test_attention_whose_query_is_also_its_value_is_tiled():
    def layer(x, w):
        y = jnp.tanh(x @ w)
        return x + jax.nn.softmax(jnp.einsum("btd,bsd->bts", y, x) / 8) @ y, None

    step = jax.value_and_grad(lambda w, x: (jax.lax.scan(layer, x, w)[0] ** 2).mean())
    shapes = jax.ShapeDtypeStruct((3, 64, 64), "f4"), jax.ShapeDtypeStruct((2, 16384, 64), "f4")
    assert meshcut.jit(step, {"data": 2}, (None, jax.P("data")), memory="200MB").plan(*shapes).peak_bytes <= 200e6


def with_shared_arrays(x, w, decay):
    """Attention with four heads, which share one dropout mask and one differentiable matrix of decays."""
    q = (x @ w).reshape(*x.shape[:2], 4, -1)
    probs = jax.nn.softmax(jnp.einsum("bshd,bthd->bhst", q, q)) * jnp.exp(-jnp.abs(decay[:, None] - decay))
    probs *= jax.random.bernoulli(jax.random.key(0), 0.9, (1, 1, *probs.shape[2:]))
    return (jnp.einsum("bhst,bthd->bshd", probs, q) ** 2).mean()


@pytest.mark.parametrize("dim", [2, 3])
def test_arrays_that_all_heads_share_are_tiled_with_the_scores(dim):
    function, arguments = jax.grad(with_shared_arrays, (1, 2)), (draw(2, 96, 4), draw(4, 4), draw(96))
    tiled = around_largest(as_written(function, *arguments), dim, trips=16)
    assert (largest(tiled.graph) < 96 * 96) == (dim == 2)  # Along the keys, the softmax's scores are stored.
    assert_unchanged(tiled, function, arguments)


def test_there_may_be_more_trips_than_a_mesh_may_have_devices():
    rows = jax.ShapeDtypeStruct((2 * MOST_DEVICES, 2), np.float32)
    variant = as_written(lambda x: jnp.sin(x + jnp.arange(len(x), dtype=x.dtype)[:, None]).sum(), rows)
    looped = around_largest(variant, 0, rows.shape[0])
    assert [op.length for op in looped.graph.ops if isinstance(op, Scan)] == [rows.shape[0]]


def test_a_loop_takes_in_a_softmax_that_is_wider_than_the_largest_temporary():
    """Attention with a sink has one more column than keys, so a loop along the keys would leave its softmax whole."""

    def attention_with_a_sink(q, k, v, sink):
        scores = jnp.einsum("htd,hsd->hts", q, k)
        scores = jnp.concatenate([scores, jnp.broadcast_to(sink, (*scores.shape[:2], 1))], -1)
        exps = jnp.exp(scores - scores.max(-1, keepdims=True))
        return exps[..., :-1].astype(v.dtype) @ v / exps.sum(-1, keepdims=True)

    q, k = (jax.ShapeDtypeStruct((2, length, 8), jnp.bfloat16) for length in (512, 1024))
    v, sink = jax.ShapeDtypeStruct(k.shape, np.float32), jax.ShapeDtypeStruct((), jnp.bfloat16)
    looped = next(propose_loops(as_written(attention_with_a_sink, q, k, v, sink), 1e6))
    assert largest(looped.graph) <= 2 * 512 * 1024 // 2
