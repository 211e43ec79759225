"""Every rewrite gives one device's answer through branches, `while` loops, nested scans and dropout."""

import dataclasses
import functools
import random

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler.proposals.loops import propose_loops
from meshcut.compiler.proposals.microbatches import with_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.proposals.stages import with_stages
from meshcut.errors import BadInput
from meshcut.ir import Scan
from meshcut.passes import Microbatch, RematerializeBranches, RematerializeGroups, RematerializeScans, Rewrite
from meshcut.passes.remat.branches import find_branch_pairs
from meshcut.passes.tiling.microbatches import microbatch_choices
from tests.fuzz.rewrites import rewrite_at_random
from tests.passes.support import as_written, assert_unchanged, draw

ROWS = 14
ARGUMENTS = draw(6, 4, 4), draw(ROWS, 4)


def layer(x, w):
    return x + jnp.tanh(x @ w)


def scanned(body, w, x, **options):
    return lax.scan(lambda x, own: (body(x, *own), None), x, (w, jnp.arange(len(w))), **options)[0]


def stochastic_depth(w, x):
    def body(x, w, index):
        return lax.cond(jax.random.bernoulli(jax.random.key(index), 0.6), layer, lambda x, w: x, x, w)

    return scanned(body, w, x)


def three_kinds_of_layer(w, x):
    def dropped_out(x, w):
        return layer(x, w.T) * jax.random.bernoulli(jax.random.key(0), 0.7, x.shape)

    return scanned(lambda x, w, index: lax.switch(index % 3, [layer, dropped_out, lambda x, w: x * w[0]], x, w), w, x)


def shared_in_a_branch(w, x):
    return scanned(lambda x, _, index: lax.cond(index % 2, layer, lambda x, w: layer(-x, w * w), x, w[0]), w, x)


def branch_on_the_batch(w, x):
    x = layer(x, w[0])
    return lax.cond(x.mean() > -9, lambda: layer(x - x.mean(0), w[1]), lambda: jnp.ones_like(x))


def scan_in_a_branch_in_a_branch(w, x):
    def inner():
        return lax.cond(w.sum() < 99, lambda: scanned(lambda x, w, _: layer(x, w), w, x), lambda: x)

    return lax.cond(w.sum() > 99, lambda: jnp.sin(x), inner)


def _halve(x, times):
    return lax.while_loop(lambda state: state[0] < times, lambda state: (state[0] + 1, state[1] / 2), (0, x))[1]


halved = jax.custom_vjp(_halve)
halved.defvjp(lambda x, times: (_halve(x, times), times), lambda times, g: (_halve(g, times), None))


def while_in_each_layer(w, x):
    return scanned(lambda x, w, index: x + halved(layer(x, w), index), w, x)


def while_that_adds_up(w, x):
    def body(state):
        return state[0] + 1, jnp.sin(state[1]), state[2] + state[1].sum(0)

    _, y, total = lax.while_loop(lambda state: state[0] < w.argmax() % 3 + 2, body, (0, x, jnp.ones(4)))
    return layer(y, w[0]) + total / ROWS


def while_until_converged(w, x):
    return layer(lax.while_loop(lambda x: jnp.abs(x).max() > 0.1, lambda x: x / 2, x), w[0])


def while_that_normalizes(w, x):
    return layer(
        lax.while_loop(lambda s: s[0] < 3, lambda s: (s[0] + 1, jnp.sin(s[1] - s[1].mean(0))), (0, x))[1], w[0]
    )


def penalised(carry, w):
    return (layer(carry[0], w), carry[1] + (carry[0] ** 2).mean()), None


def penalty_in_blocks(w, x):
    x, penalty = lax.scan(lambda carry, block: lax.scan(penalised, carry, block), (x, 1.0), w.reshape(2, 3, 4, 4))[0]
    return x + penalty


def decaying_penalty_in_blocks(w, x):
    def block(carry, w):
        return lax.scan(lambda carry, w: penalised((carry[0], carry[1] / 2), w), carry, w)

    x, penalty = lax.scan(block, (x, 1.0), w.reshape(2, 3, 4, 4))[0]
    return x + penalty


def penalty_in_a_branch(w, x):
    def body(carry, w):
        return lax.cond(w[0, 0] > 0, penalised, lambda carry, w: (carry, None), carry, w)

    x, penalty = lax.scan(body, (x, 1.0), w)[0]
    return x + penalty


def reversed_with_outputs(w, x):
    x, means = lax.scan(lambda x, w: (y := layer(x, w), y.mean(1)), x, jnp.concatenate([w, -w[:1]]), reverse=True)
    return x + (means * jnp.arange(7)[:, None]).sum(0)[:, None]


def with_inner_loops(w, x):
    for row in w:
        x = x + jnp.tanh(lax.fori_loop(0, 3, lambda _, h: h - jax.nn.logsumexp(h, -1, keepdims=True) / 2, x @ row))
    return x


MODELS = [
    *(stochastic_depth, three_kinds_of_layer, shared_in_a_branch, while_in_each_layer, penalty_in_blocks),
    *(penalty_in_a_branch, decaying_penalty_in_blocks, scan_in_a_branch_in_a_branch, while_that_adds_up),
    *(branch_on_the_batch, while_until_converged, while_that_normalizes, reversed_with_outputs),
]


def training(model):
    return jax.value_and_grad(lambda w, x: (model(w, x) ** 2).mean())


def rows_held_by_layers(graph):
    return {size for op in graph.walk() if op.name == "tanh" for size in op.results[0].shape[:1]}


@pytest.mark.parametrize("model", MODELS)
def test_microbatches_pass_through_control_flow(model):
    split = with_microbatches(as_written(training(model), *ARGUMENTS), 3)
    assert rows_held_by_layers(split.graph) == {5}
    assert_unchanged(split, training(model), ARGUMENTS)


@pytest.mark.parametrize("model", [stochastic_depth, shared_in_a_branch, penalty_in_blocks, penalty_in_a_branch])
def test_stages_pass_through_control_flow(model):
    assert_unchanged(with_stages(as_written(training(model), *ARGUMENTS), 2, 3), training(model), ARGUMENTS)


@pytest.mark.parametrize("model", MODELS)
def test_rewrites_drawn_at_random_change_nothing(model):
    variant = as_written(training(model), *ARGUMENTS)
    graph, rewrites = rewrite_at_random(variant.graph, random.Random(model.__name__))
    assert_unchanged(dataclasses.replace(variant, graph=graph, rewrites=tuple(rewrites)), training(model), ARGUMENTS)


def skipping_at_a_carried_rate(w, x):
    def body(carry, w):
        (key, draw), rate = jax.random.split(carry[1]), carry[2] * 0.9
        return (carry[0] + jax.random.bernoulli(draw, rate) * jnp.tanh(carry[0] @ w) / rate, key, rate), None

    x, _, rate = lax.scan(body, (x, jax.random.key(1), 1.0), w, reverse=True)[0]
    return x * rate


def pruning_in_blocks(w, x):
    def pruned(x, w, _):
        return layer(x, jnp.where(jnp.sin(w) * 1.1 > 0.1, w, 0))

    return scanned(lambda x, block, _: scanned(pruned, block, x), w.reshape(2, 3, 4, 4), x)


def iterating_on_weights(w, x):
    def shrunk(w):
        return lax.while_loop(lambda scale: scale > 0.1, lambda scale: scale / 3, lax.stop_gradient(w).max()) * w

    return scanned(lambda x, w, _: layer(x, shrunk(w)), w, x)


@pytest.mark.parametrize("wrap", [lambda model: model, jax.checkpoint])
@pytest.mark.parametrize("model", [skipping_at_a_carried_rate, pruning_in_blocks, iterating_on_weights])
def test_decisions_that_all_examples_share_are_made_ahead_of_a_pipeline(model, wrap, monkeypatch):
    monkeypatch.setenv("MESHCUT_DISTURB", "1")
    function = training(wrap(model))
    assert_unchanged(with_stages(as_written(function, *ARGUMENTS), 2, 3), function, ARGUMENTS)


def test_stages_take_the_unrolled_layers_and_not_the_loop_inside_each():
    arguments = list(ARGUMENTS[0]), ARGUMENTS[1]
    staged = with_stages(as_written(training(with_inner_loops), *arguments), 2, 2)
    assert staged.candidate(None).rewrites[0].name == "Reroll"
    assert_unchanged(staged, training(with_inner_loops), arguments)


def test_stages_take_a_few_layers_that_are_sliced_from_one_stack():
    function, arguments = (
        training(lambda w, x: functools.reduce(layer, [w[0], w[1], w[2]], x)),
        (draw(3, 4, 4), draw(8, 4)),
    )
    assert_unchanged(with_stages(as_written(function, *arguments), 2, 2), function, arguments)


@pytest.mark.parametrize("flags", [{"microbatches": 7}, {"stages": 2, "microbatches": 7}])
def test_the_batch_of_a_forward_pass_is_its_last_argument_though_the_result_is_like_it(flags):
    forward = functools.partial(scanned, lambda x, w, _: layer(x, w))
    mesh = jax.sharding.Mesh(np.array(jax.devices()[:2]), ("data",))
    got = meshcut.jit(forward, mesh, (P(), P("data")), **flags)(*ARGUMENTS)
    np.testing.assert_allclose(got, jax.jit(forward)(*ARGUMENTS), atol=1e-5)


@pytest.mark.parametrize("in_a_branch", [False, True])
def test_two_passes_that_need_different_carries_of_one_while_loop_each_get_their_own(in_a_branch):
    def function(w, x):
        def body(carry):
            h = jnp.tanh(carry[1] @ w[0]) + 0.1
            return carry[0] + 1, h, carry[2] + jnp.where(h > 0, h, 0), carry[3] + jnp.where(h > 0, 0, h)

        def loop():
            return lax.while_loop(lambda carry: carry[0] < w.argmax() % 2 + 2, body, (0, x, x * 0, x * 0))[2:]

        above, below = lax.cond(w.max() > 0, loop, lambda: (x, x)) if in_a_branch else loop()
        return (below * above.mean(0)).sum(0)

    assert_unchanged(with_microbatches(as_written(function, *ARGUMENTS), 2), function, ARGUMENTS)


def test_a_refusal_names_the_value_on_the_cycle_and_its_loop():
    def loss(w, x):
        y = lax.scan(lambda x, w: (layer(x - x.mean(0), w), None), x, w)[0]
        return y.sum() / (x > 0).sum()

    line = loss.__code__.co_firstlineno + 1
    with pytest.raises(BadInput, match=rf"from test_control_flow.py:{line} .* loop at test_control_flow.py:{line},"):
        with_microbatches(as_written(jax.grad(loss), *ARGUMENTS), 2)


@pytest.mark.parametrize("model", [three_kinds_of_layer, branch_on_the_batch, scan_in_a_branch_in_a_branch])
def test_a_branch_recomputes_its_own_activations(model):
    variant = as_written(training(model), *ARGUMENTS)
    variant = variant if find_branch_pairs(variant.graph) else variant.then(RematerializeScans((0,)))
    assert_unchanged(variant.then(RematerializeBranches((0,))), training(model), ARGUMENTS)


def test_attention_inside_nested_branches_is_tiled_with_its_mask():
    def model(w, x):
        mask = jnp.tril(jnp.ones((256, 256), bool))

        def attention(x, w):
            return x + jax.nn.softmax(jnp.where(mask, x @ w @ x.T, -1e4)) @ x

        def body(x, w, index):
            return lax.cond(index != 1, lambda: lax.cond(index > 0, attention, layer, x, w), lambda: x)

        return scanned(body, w, x)

    arguments = draw(3, 4, 4), draw(256, 4)
    variant = as_written(training(model), *arguments).then(RematerializeScans((0,)))
    tiled = min(propose_loops(variant, variant.least_bytes / 16), key=lambda each: each.least_bytes)
    assert max(value.type.size for op in tiled.graph.walk() for value in op.results) < 256 * 256 / 2
    assert_unchanged(tiled, training(model), arguments)


@pytest.mark.parametrize(("model", "group"), [(stochastic_depth, 3), *((reversed_with_outputs, n) for n in (2, 3))])
def test_groups_need_not_divide_the_layers(model, group):
    variant = as_written(training(model), *ARGUMENTS).then(RematerializeGroups(0, group))
    assert_unchanged(variant, training(model), ARGUMENTS)


@pytest.mark.parametrize("layers", [64, 67])
def test_a_deep_stack_holds_about_the_square_root_of_its_carries(layers):
    function = training(lambda w, x: scanned(jax.checkpoint(lambda x, w, _: layer(x, w / 8)), w, x))
    arguments = draw(layers, 4, 4), draw(1024, 4)
    plain = as_written(function, *arguments)
    grouped = min(propose_remat(plain, 0), key=lambda each: each.least_bytes)
    assert grouped.least_bytes < 0.4 * plain.least_bytes and grouped.work_s < 1.3 * plain.work_s
    assert_unchanged(grouped, function, arguments)


def test_layers_in_blocks_can_be_recomputed_once_and_not_twice():
    def model(w, x, body=lambda x, w, _: layer(jnp.sin(layer(x, w)), w)):
        return scanned(lambda x, block, _: scanned(body, block, x), w.reshape(2, 3, 4, 4), x)

    plain = as_written(training(model), *ARGUMENTS)
    inner = plain.then(RematerializeScans((1,)))
    assert inner.rewrites in [each.rewrites for each in propose_remat(plain, 0)]
    assert sum(isinstance(op, Scan) for op in inner.graph.walk()) == 4 and inner.least_bytes < plain.least_bytes * 0.7
    assert_unchanged(inner, training(model), ARGUMENTS)


@pytest.mark.parametrize("is_drawn", [False, True])
def test_a_loop_may_be_over_any_long_dimension(is_drawn):
    def function(w, probes, step):
        x = jax.random.normal(jax.random.key(step), probes.shape) if is_drawn else probes
        return training(lambda w, x: scanned(lambda x, w, _: layer(x, w), w, x))(w, x)

    arguments = ARGUMENTS[0], draw(512, 4), np.int32(3)
    plain = as_written(function, *arguments)
    (choice,) = microbatch_choices(plain.graph, ())
    looped = plain.then(Microbatch(7, choice.batch, choice.is_batch))
    assert looped.least_bytes < plain.least_bytes / 3
    assert "loop over dimension" in choice.describe(plain.graph)
    assert_unchanged(looped, function, arguments)


@pytest.mark.parametrize(
    ("stored", "name"),
    [
        ('{"pass": "LoopOverPieces", "temporaries": []}', "TileTemporaries"),
        ('{"pass": "RollUp", "region": 0, "loops": []}', "Reroll"),
        ('{"pass": "Microbatch", "count": 2, "batch": [[1, 0]]}', "Microbatch"),
    ],
)
def test_rewrites_that_older_plans_stored_still_load(stored, name):
    assert msgspec.json.decode(stored, type=Rewrite).name == name


def test_a_tile_of_a_huge_dropout_mask_takes_less_memory():
    shape = (3, 1 << 16, 1 << 16, 5)

    def function(x, key):
        return (x * jax.random.bernoulli(jax.random.key(key), 0.9, shape)).sum()

    plain = as_written(function, jax.ShapeDtypeStruct((1 << 16, 1, 1), np.float32), np.int32(0))
    assert plain.then(Microbatch(4, ((0, 0),))).least_bytes < 0.3 * plain.least_bytes
