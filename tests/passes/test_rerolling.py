"""Tests that unrolled layers become scans like those written by hand, and that every result stays the same."""

import dataclasses

import jax
import jax.numpy as jnp
import msgspec
import optax
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.compiler import Options, compile_function
from meshcut.compiler.plan_file import FunctionPlan
from meshcut.compiler.proposals import rerolling, starting_point
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_function
from meshcut.hardware.target import Target
from meshcut.ir import Scan
from meshcut.passes import MergeRowSlices, PassDoesNotApply, RematerializeScans, Reroll
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.passes.remat.scans import find_scan_pairs
from meshcut.passes.rerolling import RerolledLoop, find_tables
from meshcut.planner.memory_budget import QUICK
from meshcut.sharding import Mesh
from meshcut.spmd.traffic import traffic
from tests.passes.support import MESH, SLOW_DEVICES, as_written, assert_unchanged, draw

LAYERS, WIDTH = 12, 8
X = draw(4, WIDTH)


def weights(count=LAYERS):
    """Returns weights under keys that sort as 0, 1, 10, 11, 2, so the optimizer has another order than the layers."""
    up, down = draw(count, WIDTH, 2 * WIDTH), draw(count, 2 * WIDTH, WIDTH)
    return {str(index): {"up": up[index], "down": down[index]} for index in range(count)}


def layer(x, w):
    return x + jnp.tanh(x @ w["up"]) @ w["down"]


def plain(params, x, block=layer):
    for index in range(len(params)):
        x = block(x, params[str(index)])
    return x


def training(model):
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(1e-2, eps=1e-3))

    def step(params, x):
        loss, grads = jax.value_and_grad(lambda *both: jnp.mean(model(*both) ** 2), (0, 1))(params, x)
        updates, _ = optimizer.update(grads[0], optimizer.init(params), params)
        return optax.apply_updates(params, updates), grads, loss

    return step


def rolled(variant, region=0):
    variant = variant.then(MergeRowSlices())
    return variant.then(Reroll(region, next(find_tables(list(variant.graph.walk_regions())[region], {}))))


def scans(variant):
    return [op for op in variant.graph.walk() if isinstance(op, Scan)]


def count(variant, name):
    return sum(op.name == name for op in variant.graph.walk())


def test_the_forward_scan_feeds_the_backward_one_and_the_optimizer_follows_the_layers_order():
    step, arguments = training(plain), (weights(), X)
    variant = rolled(as_written(step, *arguments))
    forward, backward, _norm, _update = scans(variant)
    assert [(scan.length, scan.reverse, scan.num_carry) for scan in (forward, backward)] == [
        (LAYERS, False, 1),
        (LAYERS, True, 1),
    ]
    assert set(backward.operands[1:]) <= {*forward.operands, *forward.results}
    assert count(variant, "stack") == 2
    assert count(variant, "unstack") == 4, "the new weights and the gradients, but not the terms of the norm"
    assert_unchanged(variant, step, arguments)


def test_a_norm_that_visits_the_layers_in_order_is_not_carried_through_a_loop():
    """A carried total could need an all-reduce in every trip."""
    variant = rolled(as_written(training(plain), weights(9), X))
    assert [scan.num_carry for scan in scans(variant)] == [1, 1, 0, 0]


def test_only_the_activations_of_rolled_layers_are_recomputed():
    step, arguments = training(plain), (weights(), X)
    variant = rolled(as_written(step, *arguments))
    assert len(list(find_scan_pairs(variant.graph))) == 1
    variant = variant.then(RematerializeScans((0,)))
    assert [output.row.shape for output in scans(variant)[0].outputs] == [X.shape]
    assert_unchanged(variant, step, arguments)


def test_checkpointed_layers_save_only_their_inputs_and_can_keep_more():
    step, arguments = training(lambda params, x: plain(params, x, jax.checkpoint(layer))), (weights(), X)
    variant = rolled(as_written(step, *arguments))
    assert [output.row.shape for output in scans(variant)[0].outputs] == [X.shape]
    assert [each.copies for each in find_recomputations(variant.graph)] == [LAYERS]
    assert_unchanged(variant, step, arguments)


def test_layers_are_cut_where_the_fewest_bytes_cross_even_if_the_code_starts_elsewhere():
    def wide_between_layers(params, x):
        x = jnp.concatenate([x, x], axis=1)
        for index in range(len(params)):
            w = params[str(index)]
            x = jnp.tanh(jnp.tanh(x @ w["down"]) @ w["up"])
        return x

    step, arguments = training(wide_between_layers), (weights(), X)
    variant = rolled(as_written(step, *arguments))
    assert [[carry.param.shape for carry in scan.carries] for scan in scans(variant)[:2]] == [[X.shape], [X.shape]]
    assert_unchanged(variant, step, arguments)


def test_a_small_table_that_every_layer_computes_is_computed_once():
    def block(x, w):
        return layer(x, w) * jnp.cos(jnp.arange(WIDTH) / 8)

    step, arguments = training(lambda params, x: plain(params, x, block)), (weights(), draw(2048, WIDTH))
    variant = rolled(as_written(step, *arguments))
    assert [op.name for op in variant.graph.ops].count("cos") == count(variant, "cos") == 1
    assert_unchanged(variant, step, arguments)


def with_constants_and_keys(params, x):
    keys = jax.random.split(jax.random.key(0), len(params))
    for index in range(len(params)):
        kept = jax.random.bernoulli(jax.random.fold_in(keys[index], index), 0.9, x.shape)
        x = jnp.where(kept, layer(x, params[str(index)]), 0) / (1 + index / 10) + draw(index + 1, WIDTH)[0]
    return x


def with_two_kinds(params, x):
    for index in range(len(params)):
        x = (jnp.sin if index % 2 else jnp.tanh)(layer(x, params[str(index)]))
    return x


def with_two_masks(params, x):
    masks = jax.lax.stop_gradient((jnp.cos(x), jnp.sin(x)))
    for index in range(len(params)):
        x = layer(x, params[str(index)]) * masks[index % 2]
    return x


def with_other_ends(params, x):
    for index in range(len(params)):
        x = layer(x, params[str(index)])
        x = jnp.sin(x) if index in (0, len(params) - 1) else jnp.tanh(x)
    return x


def with_no_gradient_for_the_input(params, x):
    return plain(params, jax.lax.stop_gradient(x))


def with_a_shared_weight(params, x):
    for index in range(len(params)):
        x = layer(x, params[str(index)] | {"down": params["0"]["down"]})
    return x


def with_a_loop_and_a_side_loss(params, x):
    penalty = 0.0
    for index in range(len(params)):
        x, _ = jax.lax.scan(lambda x, _, w=params[str(index)]: (layer(x, w), None), x, length=2)
        penalty += jnp.mean(x**2)
    return x + penalty / 100


@pytest.mark.parametrize(
    ("model", "least_trips"),
    [
        (with_constants_and_keys, LAYERS - 1),
        (with_two_kinds, LAYERS // 2 - 1),
        (with_two_masks, LAYERS // 2 - 1),
        (with_other_ends, LAYERS - 3),
        (with_no_gradient_for_the_input, LAYERS - 1),
        (with_a_shared_weight, LAYERS - 2),
        (with_a_loop_and_a_side_loss, LAYERS - 1),
    ],
)
def test_irregular_layers_reroll_in_both_passes(model, least_trips):
    step, arguments = training(model), (weights(), X)
    variant = rolled(as_written(step, *arguments))
    pair = next(pair for pair in find_scan_pairs(variant.graph) if pair.forward.length > 2)
    assert pair.forward.length >= least_trips
    assert (pair.forward.reverse, pair.backward.reverse) == (False, True)
    assert_unchanged(variant, step, arguments)


def sliced(params, x):
    return plain({str(index): jax.tree.map(lambda w, at=index: w[at], params) for index in range(LAYERS)}, x)


def test_a_python_loop_over_stacked_weights_becomes_a_scan_over_those_stacks():
    step, arguments = training(sliced), ({"up": draw(LAYERS, WIDTH, 16), "down": draw(LAYERS, 16, WIDTH)}, X)
    variant = rolled(as_written(step, *arguments))
    assert [count(variant, name) for name in ("stack", "unstack", "pad", "slice")] == [0, 0, 0, 0]
    assert_unchanged(variant, step, arguments)


def test_layers_inside_the_users_own_loop_reroll():
    def step(params, xs):
        return jax.lax.map(lambda x: jax.grad(lambda params: plain(params, x).sum())(params), xs)

    arguments = weights(), draw(2, 4, WIDTH)
    variant = rolled(as_written(step, *arguments), region=1)
    assert len(scans(variant)) == 3
    assert_unchanged(variant, step, arguments)


def test_a_step_traced_op_by_op_rerolls():
    """As from PyTorch: the backward pass is ordinary code, and the optimizer finishes one leaf before the next."""

    def step(params, x):
        saved = []
        for index in range(LAYERS):
            w = params[str(index)]
            hidden = jnp.tanh(x @ w["up"])
            saved.append((str(index), x, hidden))
            x = x + hidden @ w["down"]
        dx, grads = 2 * x, {}
        for name, x, hidden in reversed(saved):
            dhidden = (dx @ params[name]["down"].T) * (1 - hidden * hidden)
            grads[name] = {"down": hidden.T @ dx, "up": x.T @ dhidden}
            dx = dx + dhidden @ params[name]["up"].T
        return jax.tree.map(lambda w, grad: w - 0.1 * grad / (jnp.linalg.norm(grad) + 1), params, grads), dx

    arguments = weights(), X
    variant = rolled(as_written(step, *arguments))
    assert [(scan.length, scan.reverse) for scan in scans(variant)] == [
        (LAYERS, False),
        (LAYERS, True),
        (LAYERS, False),
    ]
    assert (count(variant, "stack"), count(variant, "unstack")) == (2, 2)
    assert_unchanged(variant.then(RematerializeScans((0,))), step, arguments)


def test_an_init_with_a_key_for_each_layer_gives_the_same_numbers():
    def init(seed):
        keys = [jax.random.fold_in(jax.random.key(seed), 7 * index) for index in range(LAYERS)]
        return [(jax.random.normal(key, (WIDTH, 4)), jax.random.uniform(key, (4,)), jnp.zeros(3)) for key in keys]

    arguments = [jnp.uint32(5)]
    variant = rolled(as_written(init, *arguments))
    assert [scan.length for scan in scans(variant)] == [LAYERS]
    assert_unchanged(variant, init, arguments)


@pytest.fixture
def any_size(monkeypatch):
    monkeypatch.setattr(rerolling, "LEAST_OPERATIONS", 0)
    monkeypatch.setattr(rerolling, "LEAST_REMOVED", 20)


def test_a_small_function_and_one_that_must_run_as_written_stay_unrolled(request):
    variant = as_written(training(plain), weights(), X)
    assert not starting_point(variant, Options()).rewrites
    request.getfixturevalue("any_size")
    assert starting_point(variant, Options()).rewrites
    assert not starting_point(variant, Options(as_written=True)).rewrites


@pytest.mark.usefixtures("any_size")
def test_the_less_memory_there_is_the_less_is_stacked():
    variant = as_written(training(plain), weights(), X)
    block_bytes = sum(leaf.nbytes for leaf in jax.tree.leaves(weights())) / 2
    caps = [int(copies * block_bytes / rerolling.MOST_MEMORY) for copies in (10, 2.5, 0.5)]
    everything, only_layers, nothing = (starting_point(variant, Options(), cap) for cap in caps)
    assert max(len(scan.body.ops) for scan in scans(only_layers)) < len(scans(everything)[-1].body.ops)
    assert [scan.num_carry for scan in scans(only_layers)[:2]] == [1, 1]
    assert not nothing.rewrites


@pytest.mark.usefixtures("any_size")
def test_a_large_function_is_rerolled_if_the_copies_are_slow_only_beside_its_arithmetic(monkeypatch):
    """The step spends its time on reading and writing large activations, beside which the copies are small."""
    monkeypatch.setattr(rerolling, "NEGLIGIBLE_S", 0)
    rows = jax.ShapeDtypeStruct((1 << 14, *X.shape[1:]), X.dtype)
    variant = dataclasses.replace(as_written(training(plain), weights(), rows), target=Target(flops_per_s=1e18))
    assert any(isinstance(each, Reroll) for each in starting_point(variant, Options()).rewrites)


@pytest.mark.usefixtures("any_size")
def test_a_function_still_counts_as_large_once_its_slices_are_merged(monkeypatch):
    variant = as_written(training(sliced), {"up": draw(LAYERS, WIDTH, 16), "down": draw(LAYERS, 16, WIDTH)}, X)
    monkeypatch.setattr(rerolling, "LEAST_OPERATIONS", len(list(variant.graph.walk())))
    monkeypatch.setattr(rerolling, "_added_s", lambda rolled, before: 0.08 * rolled.least_s)
    monkeypatch.setattr(rerolling, "NEGLIGIBLE_S", 0)
    assert [type(each) for each in starting_point(variant, Options()).rewrites] == [MergeRowSlices, Reroll]


@pytest.mark.usefixtures("any_size")
def test_a_function_that_fits_only_unrolled_is_not_refused(monkeypatch):
    for limit in ("MOST_MEMORY", "NEGLIGIBLE_S"):
        monkeypatch.setattr(rerolling, limit, 100)

    def compiled(**options):
        def decay(leaves):
            return [jnp.tanh(leaf) * 0.9 + jnp.sin(leaf) * leaf for leaf in leaves]

        leaves = [jax.ShapeDtypeStruct((1024, 1024), jnp.float32)] * 16
        return compile_function(decay, [leaves], {"x": 1}, options=Options(cache=False, **options)).bundle

    unrolled, rolled = compiled(as_written=True), compiled()
    assert rolled.peak_bytes > unrolled.peak_bytes + (1 << 20)
    assert not compiled(memory=unrolled.peak_bytes + (1 << 20)).rewrites


@pytest.mark.usefixtures("any_size")
def test_leaves_with_different_annotations_are_not_stacked_together():
    def decay(leaves):
        return [jnp.tanh(leaf) * 0.9 + jnp.sin(leaf) * leaf for leaf in leaves]

    leaves, specs = list(draw(16, 64, 64)), [P("x", None), P(None, "x")] * 8
    function = trace_function(decay, [leaves], MESH, [specs], specs)
    variant = starting_point(Variant.as_written(function, Mesh.of(MESH), SLOW_DEVICES, QUICK), Options())
    assert [scan.length for scan in scans(variant)] == [8]
    assert len(variant.solutions.solver.nodes) < len(variant.problem.nodes) - 16, "a stack's leaves are one choice"
    assert traffic(variant.candidate(None).lower().program, SLOW_DEVICES).sent_bytes == 0
    assert_unchanged(variant, decay, [leaves])


def test_a_stored_plan_rerolls_in_the_same_way():
    original = as_written(training(plain), weights(), X)
    candidate = rolled(original).candidate(None)
    stored = msgspec.json.decode(msgspec.json.encode(FunctionPlan.of(candidate)), type=FunctionPlan)
    assert stored.replay(dataclasses.replace(original, _children={})).lower().hash == candidate.lower().hash


@pytest.mark.parametrize(
    ("region", "loops"),
    [
        (1, [RerolledLoop(((0, 2, 4), (1, 3, 5)))]),
        (0, []),
        (0, [RerolledLoop(())]),
        (0, [RerolledLoop(((0,),))]),
        (0, [RerolledLoop(((0, 2, 4), (1, 3)))]),
        (0, [RerolledLoop(((0, 2, 6), (1, 3, 7)))]),
        (0, [RerolledLoop(((0, 2, -2), (1, 3, -1)))]),
        (0, [RerolledLoop(((0, 2, 2), (1, 3, 3)))]),
        pytest.param(0, [RerolledLoop(((0, 1, 2), (3, 4, 5)))], id="different operations"),
        pytest.param(0, [RerolledLoop(((1, 3, 5), (0, 2, 4)))], id="body out of order"),
        pytest.param(0, [RerolledLoop(((0, 2, 4), (1, 3, 5)), reverse=True)], id="wrong direction"),
        pytest.param(0, [RerolledLoop(((0, 2, 4),))], id="trips depend on what is outside"),
    ],
)
def test_a_damaged_table_is_refused(region, loops):
    variant = as_written(lambda x: jnp.cos(jnp.sin(jnp.cos(jnp.sin(jnp.cos(jnp.sin(x)))))), X)
    assert scans(variant.then(Reroll(0, (RerolledLoop(((0, 2, 4), (1, 3, 5))),))))
    with pytest.raises(PassDoesNotApply):
        variant.then(Reroll(region, tuple(loops)))


def test_a_table_that_turns_out_not_to_reroll_is_passed_over(monkeypatch):
    def apply(*_):
        raise PassDoesNotApply("The proposal was wrong.")

    monkeypatch.setattr(rerolling, "LEAST_OPERATIONS", 0)
    monkeypatch.setattr(Reroll, "apply", apply)
    variant = as_written(training(plain), weights(), X)
    assert not scans(starting_point(variant, Options()))
    assert not any(map(scans, rerolling.rerolled_at_any_cost(variant)))


def test_layers_reroll_although_only_some_of_them_share_a_small_table():
    def model(params, x):
        tables = [jnp.cos(jnp.arange(WIDTH) / 8 + x[0, 0]) for _ in range(2)]
        for index in range(len(params)):
            x = layer(x, params[str(index)]) * tables[index > 0]
        return x

    arguments = weights(), X
    variant = as_written(model, *arguments)
    positions = [position for position, op in enumerate(variant.graph.ops) if op.name == "dot_general"][::2]
    columns = tuple(tuple(first + offset for first in positions) for offset in range(positions[1] - positions[0]))
    assert_unchanged(variant.then(Reroll(0, (RerolledLoop(columns, False),))), model, arguments)
