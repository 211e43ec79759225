"""Checks that no rewrite lets a last bit change an answer, in the mode that gives each copy of a float other bits."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.ir.verify import InvalidGraph
from meshcut.passes import (
    AddReshardPoints,
    KeepActivations,
    Microbatch,
    PassDoesNotApply,
    PipelineStages,
    RematerializeBranches,
    RematerializeGroups,
    RematerializeScans,
    RematerializeSegments,
    TileTemporaries,
    run_passes,
)
from meshcut.passes.floats.conflicts import conflicts_in, verifying_decisions
from meshcut.passes.floats.decisions import Conflict, Decisions
from meshcut.passes.remat.branches import find_branch_pairs
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.passes.remat.scans import find_scan_pairs
from meshcut.passes.tiling.temporaries import Temporary
from meshcut.rules.rounding import outcomes_of
from tests.fuzz.models.blocks import BLOCKS, third_largest_by_bisection
from tests.fuzz.models.model import recomputed_by_hand
from tests.fuzz.models.reference import UNFUSED
from tests.passes.support import as_written, assert_unchanged, draw
from tests.support.partitioned import assert_all_close

LAYERS, EXAMPLES, TOKENS, WIDTH = 4, 4, 64, 8
WEIGHTS, BATCH = draw(LAYERS, WIDTH, WIDTH), draw(EXAMPLES, TOKENS, WIDTH)
EXAMPLES_ARE_LAST = ((1, 0),)


@pytest.fixture(autouse=True)
def disturbed(monkeypatch):
    monkeypatch.setenv("MESHCUT_DISTURB", "1")


def scanned(layer, x, weights):
    return lax.scan(lambda x, w: (layer(x, w), None), x, weights)[0]


def unrolled(layer, x, weights):
    for position in range(LAYERS):
        x = layer(x, weights[position])
    return x


def checkpointed(layer, x, weights):
    return scanned(jax.checkpoint(layer), x, weights)


def with_one_left_over(layer, x, weights):
    return scanned(layer, x, jnp.concatenate([weights, -weights[:1]]))


def branching(layer, x, weights):
    return scanned(lambda x, w: lax.cond(w[0, 0] > -0.1, layer, lambda x, w: x, x, w), x, weights)


def recomputing_scans(variant):
    return variant.then(RematerializeScans(tuple(range(len(list(find_scan_pairs(variant.graph)))))))


def recomputing_segments(variant):
    stop = next(position for position, op in enumerate(variant.graph.ops) if op.source.is_backward)
    return variant.then(RematerializeSegments(0, ((0, stop // 3), (stop // 3, 2 * stop // 3))))


def recomputing_groups(variant):
    return variant.then(RematerializeGroups(0, 2))


def recomputing_branches(variant):
    return variant.then(RematerializeBranches(tuple(range(len(find_branch_pairs(variant.graph))))))


def keeping_the_first(variant):
    return variant.then(KeepActivations((0,)))


def in_microbatches(variant):
    return variant.then(Microbatch(2, EXAMPLES_ARE_LAST))


def in_stages(variant):
    return variant.then(PipelineStages(2, 1, 2, EXAMPLES_ARE_LAST))


REWRITES = {
    "as written": (scanned, []),
    "checkpoint": (checkpointed, []),
    "scans": (scanned, [recomputing_scans]),
    "groups": (with_one_left_over, [recomputing_scans, recomputing_groups]),
    "branches": (branching, [recomputing_scans, recomputing_branches]),
    "microbatches in branches": (branching, [in_microbatches]),
    "segments": (unrolled, [recomputing_segments]),
    "kept": (checkpointed, [keeping_the_first]),
    "microbatches": (scanned, [in_microbatches]),
    "scans in microbatches": (scanned, [recomputing_scans, in_microbatches]),
    "scans in stages": (scanned, [recomputing_scans, in_stages]),
}


def rewritten(function, rewrites):
    variant = as_written(function, WEIGHTS, BATCH)
    for rewrite in rewrites:
        variant = rewrite(variant)
    return variant


def top_three(h):
    flat = h.reshape(EXAMPLES, -1)
    return jnp.where(h >= lax.top_k(flat, 3)[0][:, -1, None, None], h, 0)


TIES = {
    "maximum": lambda h: h / abs(h).max((1, 2), keepdims=True),
    "threshold": top_three,
    "relu and cummax": lambda h: jnp.maximum(h, 0) + lax.cummax(h[:, :4], 1).sum(1, keepdims=True),
}


def tied_gradient(tie, stack):
    """The loss is that of the worst example, so microbatches need several passes."""

    def layer(x, w):
        return x + tie(jnp.tanh(x @ w) * 1.3 + x) @ w

    return jax.value_and_grad(lambda weights, x: (stack(layer, x, weights) ** 2).mean((1, 2)).max())


@pytest.mark.parametrize(
    ("tie", "rewrite"),
    [("maximum", each) for each in REWRITES] + [("threshold", "scans"), ("relu and cummax", "scans in microbatches")],
)
def test_a_value_is_compared_with_its_own_maximum(tie, rewrite):
    stack, rewrites = REWRITES[rewrite]
    function = tied_gradient(TIES[tie], stack)
    assert_unchanged(rewritten(function, rewrites), function, (WEIGHTS, BATCH))


LABELS = np.eye(WIDTH, dtype=np.float32)[np.arange(TOKENS) % WIDTH]


def above(level, h):
    return jnp.where(h >= level[..., None], h, 0)


def of_the_label(h):
    labels = jnp.where(h > -99, LABELS, 0.5)  # Nothing says that these are whole numbers.
    return jnp.einsum("bsv,bsv->bs", h, labels)


DISTANT_TIES = {
    "bisection": lambda h: above(third_largest_by_bisection(h)[..., 0], h),
    "inner product": lambda h: above(of_the_label(h), h),
    "two sums": lambda h: above((h * LABELS).reshape(EXAMPLES, TOKENS, 2, -1).sum(3).sum(2), h),
    "many roundings": lambda h: h * (jnp.tanh(jnp.sin(jnp.expm1((h - h.min(2)[..., None]) / 3) * 1.1) ** 2 * 0.7) > 0),
    "reciprocal": lambda h: h * lax.stop_gradient(1e-9 / (h - h.min(2)[..., None] + 1e-9)),
    "arccos": lambda h: h * lax.stop_gradient(jnp.arccos(h / abs(h).max(2)[..., None])),
    "power": lambda h: h * lax.stop_gradient((1 - jnp.exp(h - h.max(2)[..., None])) ** 0.1),
}


@pytest.mark.parametrize("tie", DISTANT_TIES)
def test_a_tie_is_followed_to_wherever_it_matters(tie):
    assert_as_unfused(tied_gradient(DISTANT_TIES[tie], scanned), [recomputing_scans])


@pytest.mark.parametrize(
    "weigh",
    [
        lambda e: 1e-9 / (e - e.min() + 1e-9),
        lambda e: jnp.tanh((e - e[e.argmin()]) * 1e9),
        lambda e: jax.nn.softmax(e / jnp.exp(e.mean() - 20)),
        lambda e: jax.nn.softmax(e[:, None] / 1e-9, 0)[:, 0],
        lambda e: jnp.exp((e.min() - e[:, None]) / 1e-9)[:, 0],
        lambda e: (e + (-e).max()) ** 0.1,
        lambda e: jnp.exp((e.min() - jnp.stack([e, e], 1)) * jnp.linspace(1e8, 1e9, 2))[:, 0],
    ],
)
def test_the_best_example_is_at_no_distance_from_itself_across_microbatches(weigh):
    def loss(weights, x):
        errors = (scanned(lambda x, w: x + jnp.tanh(x @ w), x, weights) ** 2).mean((1, 2))
        return (errors * lax.stop_gradient(weigh(errors))).sum()

    assert_as_unfused(jax.value_and_grad(loss), [in_microbatches])


GROUPS = np.array([0, 0, 1, 2])
SUMS_OF_GROUPS = {
    "segment sum": lambda e: jax.ops.segment_sum(e, GROUPS, 3)[GROUPS],
    "one-hot matmul": lambda e: (e @ jax.nn.one_hot(GROUPS, 3))[GROUPS],
    "masked sum": lambda e: (e[:, None] * jax.nn.one_hot(GROUPS, 3)).sum(0)[GROUPS],
}


def copies_of_the_errors(magnify):
    def loss(weights, x):
        return magnify(jnp.exp(x @ weights[0]).mean(1) * 0.3).sum()

    return sum(op.name == "exp" for op in rewritten(loss, [in_microbatches]).graph.walk())


@pytest.mark.parametrize("total", SUMS_OF_GROUPS.values(), ids=SUMS_OF_GROUPS)
def test_a_group_of_one_example_meets_its_own_sum_and_mean(total):
    assert copies_of_the_errors(lambda h: jnp.sqrt(total(e := h.mean(1)) - e)) == 1
    assert copies_of_the_errors(lambda h: jnp.sqrt(total(e := h.mean(1)) / total(jnp.ones_like(e)) - e)) == 1


def test_an_element_meets_the_median_that_it_is():
    """One pass looks for NaNs, and one sorts. No third one computes the errors again."""
    assert copies_of_the_errors(lambda h: 1e-8 / (abs(h - jnp.median(h, 0)) + 1e-8)) == 2
    assert copies_of_the_errors(lambda h: (h - jnp.median(h, 0)) ** 2) == 2


@pytest.mark.parametrize("function", [jnp.log, jnp.square, jnp.reciprocal, lambda e: jnp.tanh(e / 3 + 1)])
def test_a_function_of_an_array_meets_that_function_of_the_same_minimum(function):
    """The test mode would round the two functions differently, so this looks at the graph."""

    def loss(weights, x):
        errors = jnp.exp(x @ weights[0]).mean(2) * 0.3
        return jnp.sqrt(function(errors) - function(errors.min())).sum()

    graph = rewritten(loss, [in_microbatches]).graph
    assert sum(op.name == "exp" for op in graph.walk()) == 1


def test_both_sides_of_a_cancellation_are_rounded_before_they_meet():
    graph = as_written(lambda e: jnp.sqrt(e * e - e.min() ** 2), draw(8)).graph
    stored = (op for op in run_passes(graph, [AddReshardPoints()]).ops if op.name == "materialize")
    assert sorted(op.operands[0].shape for op in stored) == [(), (8,)]


@pytest.mark.parametrize(
    "normalize",
    [
        jax.nn.softmax,
        jax.nn.log_softmax,
        lambda h: jax.nn.softmax(h / 0.07 + jnp.tri(TOKENS, WIDTH) * -1e9),
        lambda h: jnp.log(jax.nn.softmax(h)),
        lambda h: (h - jax.nn.logsumexp(h, -1, keepdims=True)) * 1e6,
        lambda h: jnp.exp2((h - lax.stop_gradient(h.max(-1, keepdims=True))) * 1.44),
    ],
)
def test_subtracting_a_maximum_for_stability_is_no_decision(normalize):
    function = jax.grad(lambda weights, x: scanned(lambda x, w: normalize(x @ w) @ w, x, weights).sum())
    assert all(map(outcomes_of, Decisions(as_written(function, WEIGHTS, BATCH).graph).examined))


def assert_as_unfused(function, rewrites):
    """With fusion, plain `jax.jit` may round the two sides of a tie differently, and get the answer wrong itself."""
    got = VirtualMesh(rewritten(function, rewrites).candidate(None).lower().program)(WEIGHTS, BATCH)
    wanted = jax.tree.leaves(jax.jit(function, compiler_options=UNFUSED)(WEIGHTS, BATCH))
    assert_all_close(got, list(map(np.asarray, wanted)), 1e-3, "")


def repulsion(points):
    """Two points attract or repel each other by their distance, unless they are the same point."""
    squares = (((points[:, None] - points) @ WEIGHTS[0] * 1.7) ** 2).sum(-1) / 3
    return jnp.where(squares > 0, 1 / (squares + 0.1), 0).mean(1)


@pytest.mark.parametrize("rewrite", ["checkpoint", "scans", "scans in stages"])
def test_the_distance_from_a_token_to_itself_is_zero(rewrite):
    stack, rewrites = REWRITES[rewrite]
    function = tied_gradient(lambda h: h * jax.vmap(repulsion)(h)[..., None], stack)
    assert_unchanged(rewritten(function, rewrites), function, (WEIGHTS, BATCH))


def test_the_distance_from_an_example_to_itself_is_zero_across_microbatches():
    def loss(weights, x):
        return repulsion(scanned(lambda x, w: x + jnp.tanh(x @ w), x, weights).mean(1) * 9).sum()

    assert_as_unfused(jax.value_and_grad(loss), [in_microbatches])


def test_the_mode_shows_the_lost_gradient_when_no_decision_is_recognised(monkeypatch):
    monkeypatch.setattr("meshcut.passes.floats.decisions.examined_by", lambda op: [])
    monkeypatch.setattr("meshcut.passes.floats.conflicts.find_meetings", lambda flow: [])
    monkeypatch.setattr("meshcut.passes.remat.scans._statistics", lambda *_: set())
    monkeypatch.setattr("meshcut.passes.floats.materialize.find_forks", lambda flow: [])
    function = tied_gradient(TIES["maximum"], scanned)
    with pytest.raises(AssertionError):
        assert_unchanged(rewritten(function, [recomputing_scans]), function, (WEIGHTS, BATCH))


def test_a_pass_that_changes_its_graph_after_deciding_once_is_caught(monkeypatch):
    def changed_afterwards(graph):
        assert not conflicts_in(graph)[1]
        decision = next(op for op in graph.walk() if op.name == "eq")
        monkeypatch.setattr("meshcut.passes.floats.conflicts.find_meetings", lambda _: [(decision, *decision.operands)])
        decision.operands.reverse()

    graph = rewritten(tied_gradient(TIES["maximum"], scanned), [recomputing_scans]).graph.copy()
    with pytest.raises(InvalidGraph, match="rounding could flip"), verifying_decisions(graph, "a test"):
        changed_afterwards(graph)


def test_a_pass_that_repeats_a_decision_is_caught(monkeypatch):
    monkeypatch.setattr("meshcut.passes.tiling.microbatches.decide_once", lambda graph: None)
    with pytest.raises(InvalidGraph, match='After the pass Microbatch, rounding could flip the "eq"'):
        rewritten(tied_gradient(TIES["maximum"], scanned), [in_microbatches])


@pytest.mark.parametrize("dim", [0, 1])
def test_tiles_are_compared_with_the_maximum_of_the_same_tiles(dim):
    function = jax.value_and_grad(lambda w, x: (jnp.tanh(x @ x.T @ w) * 1.7).max(0).sum())
    arguments = draw(32, 48), draw(32, 4)
    variant = as_written(function, *arguments)
    position = next(n for n, op in enumerate(variant.graph.ops) if op.name == "tanh")
    assert_unchanged(variant.then(TileTemporaries((Temporary(0, position, dim, 4),))), function, arguments)


def until_past(limit, h):
    return lax.while_loop(lambda state: state[0] < limit, lambda state: (state[0] + 1, state[1] + 1), (h, 0))[1]


CLOSE_CALLS = {
    "mask": lambda a, b: a > b,
    "router": lambda a, b: jnp.argmax(jnp.stack([a, b]), 0),
    "top_k": lambda a, b: lax.top_k(jnp.stack([a, b], -1), 1)[1][..., 0],
    "sorted payload": lambda a, b: lax.sort((jnp.stack([a, b]), jnp.stack([a, a + 1])), 0, num_keys=1)[1][0],
    "sign": lambda a, b: jnp.sign(a - b),
    "floor": lambda a, b: jnp.floor(a - b),
    "integer": lambda a, b: (a / b).astype(int),
    "float8": lambda a, b: (a / b * 1.0625).astype(jnp.float8_e4m3fn),
    "branch": lambda a, b: sum(lax.cond(a[0, n, 0] > b[0, n, 0], jnp.sin, jnp.cos, a) for n in range(4)),
    "in a branch": lambda a, b: lax.cond(a.sum() < 1e9, lambda: jnp.exp(a) > jnp.exp(b), lambda: a < b),
    "while": lambda a, b: sum(until_past(a[0, n, 0], b[0, n, 0]) for n in range(4)) + a,
}


def chosen_by_last_bits(decide, stack, probes, x):
    """The loss is linear in `probes`, with coefficients that the last bits of two equal numbers decide."""

    def layer(carry, probe):
        x, total = carry
        a = jnp.tanh(x @ WEIGHTS[0]) / 3 + 0.7
        outcome = lax.stop_gradient(decide(*lax.stop_gradient((a, jnp.exp(jnp.log(a))))).astype(jnp.float32))
        return x + a / 5, total + (outcome @ WEIGHTS[1]) @ probe

    total = stack(layer, (x, jnp.zeros_like(x)), probes)[1]
    return jnp.sum(total * BATCH)


@pytest.mark.parametrize(
    ("decide", "rewrite"),
    [(each, "scans") for each in CLOSE_CALLS]
    + [("router", each) for each in ("checkpoint", "segments", "kept", "scans in microbatches", "scans in stages")]
    + [("mask", "segments"), ("in a branch", "checkpoint"), ("while", "checkpoint"), ("floor", "kept")],
)
def test_the_backward_pass_follows_the_decisions_of_the_forward_pass(decide, rewrite):
    stack, rewrites = REWRITES[rewrite]
    function = jax.value_and_grad(partial(chosen_by_last_bits, CLOSE_CALLS[decide], stack))
    loss, gradient = VirtualMesh(rewritten(function, rewrites).candidate(None).lower().program)(WEIGHTS, BATCH)
    np.testing.assert_allclose(np.sum(gradient * WEIGHTS), loss, atol=2e-5 * np.abs(gradient * WEIGHTS).sum())


def stacked_types(layer):
    function = jax.grad(lambda weights, x: scanned(layer, x, weights).sum())
    graph = as_written(function, WEIGHTS, BATCH).graph
    forward = next(op for op in run_passes(graph, [RematerializeScans((0,))]).ops if op.name == "scan")
    return sorted(str(row.type) for row, _ in forward.outputs if row.type.size > EXAMPLES)


def dropout(h):
    return jnp.where(jax.random.bernoulli(jax.random.key((h[0, 0, 0] > 9).astype(int)), 0.9, h.shape), h, 0)


@pytest.mark.parametrize(
    "activation", [jax.nn.relu, partial(jnp.maximum, 0), TIES["maximum"], jax.nn.softplus, dropout]
)
def test_only_the_carry_is_saved_for_decisions_that_cannot_disagree(activation):
    assert stacked_types(lambda x, w: x + activation(jnp.tanh(x @ w))) == ["f32[4, 64, 8]"]


def test_a_mask_that_both_passes_need_is_saved_as_bits():
    assert stacked_types(lambda x, w: x + jax.nn.leaky_relu(x @ w)) == ["f32[4, 64, 8]", "u8[4, 8, 8]"]


def test_work_behind_a_saved_mask_can_still_be_kept():
    def layer(x, w):
        return x + jnp.tanh(jax.nn.leaky_relu(x @ w) @ w)

    variant = as_written(jax.grad(lambda weights, x: checkpointed(layer, x, weights).sum()), WEIGHTS, BATCH)
    assert len(find_recomputations(variant.graph)) == 2


@pytest.mark.parametrize("rewrites", [[in_stages], [recomputing_scans, in_stages], [in_microbatches]])
def test_both_passes_use_the_same_quantised_weights(rewrites):
    """The loss is linear in the batch, and every weight lies on the edge between two steps."""

    def layer(x, w):
        edge = lax.stop_gradient(jnp.exp(jnp.log(w + 2)) - (w + 2))
        return x + x @ (jnp.floor(edge) / 8 + w)

    function = jax.value_and_grad(lambda weights, x: jnp.sum(scanned(layer, x, weights) * BATCH), (0, 1))
    loss, _, gradient = VirtualMesh(rewritten(function, rewrites).candidate(None).lower().program)(WEIGHTS, BATCH)
    np.testing.assert_allclose(np.sum(gradient * BATCH), loss, rtol=1e-4)


def test_a_loop_with_a_test_for_each_example_makes_each_test_once():
    function = jax.vmap(lambda x: lax.while_loop(lambda y: jnp.exp(y) < 3, lambda y: y + 0.25, x))
    variant = as_written(function, draw(8))
    (loop,) = (op for op in variant.graph.ops if op.name == "while")
    assert sum(op.name == "lt" for region in loop.regions for op in region.ops) == 1
    assert_unchanged(variant, function, [draw(8)])


def test_a_loop_may_make_the_same_comparison_in_its_test_and_its_body():
    def count(x):
        return lax.while_loop(lambda y: jnp.any(jnp.exp(y) < 3), lambda y: y + (jnp.exp(y) < 3) / 4, x)

    def function(x):
        return count(x), count(x) + 1

    assert_unchanged(as_written(function, draw(8)), function, [draw(8)])


def test_a_comparison_inside_a_kernel_counts():
    function = tied_gradient(lambda h: BLOCKS["maximum_in_a_kernel"].apply(h, 0, None, w=WEIGHTS[0]), scanned)
    assert_unchanged(rewritten(function, [recomputing_scans]), function, (WEIGHTS, BATCH))


def test_a_recomputed_gradient_penalty_keeps_its_own_values():
    def score(weights, x):
        return (scanned(lambda x, w: x + jax.nn.relu(x @ w) @ w.T, x, weights) ** 2).mean()

    def loss(weights, x):
        slopes = jnp.sqrt((jax.grad(score, 1)(weights, x) ** 2).sum((1, 2)) + 1e-12)
        return score(weights, x) + ((slopes - 1) ** 2).mean()

    assert_as_unfused(jax.grad(loss), [recomputing_scans])


def test_two_gradients_through_a_custom_vjp_that_recomputes_keep_their_own_values():
    layer = recomputed_by_hand(lambda x, w: (h := jnp.tanh(x @ w)) + jax.nn.relu(h @ w.T) @ w)
    gradient = jax.grad(lambda weights, x: -jax.nn.log_softmax(scanned(layer, x, weights))[..., 0].mean())
    assert_as_unfused(lambda weights, x: gradient(weights + gradient(weights, x) / 20, x), [])


@pytest.mark.timeout(120)
def test_two_scans_over_a_custom_vjp_that_recomputes_are_compiled():
    layer = recomputed_by_hand(lambda x, w: x + jax.nn.relu(x * lax.rsqrt((x * x).mean(-1)[..., None] + 1e-3) @ w))
    assert_as_unfused(jax.grad(lambda w, x: (scanned(layer, scanned(layer, x, w), -w) ** 2).mean()), [])


def test_a_custom_vjp_that_recomputes_may_have_an_integer_in_a_scans_carry():
    layer = recomputed_by_hand(lambda carry, w: (jnp.tanh(carry[0] @ w) * carry[1], carry[1] + 1))
    function = jax.grad(lambda weights, x: scanned(layer, (x, jnp.arange(WIDTH) % 2), weights)[0].sum())
    assert_as_unfused(function, [in_microbatches])


@pytest.mark.timeout(120)
@pytest.mark.parametrize("second", ["tanh", "sin"])
def test_a_value_is_replaced_only_by_another_copy_of_itself_whatever_the_analysis_says(second, monkeypatch):
    def conflicts(decisions):
        last = {op.name: op for op in decisions.nests}
        return iter([Conflict(last[second], *last["tanh"].results, *last[second].results)])

    function = jax.grad(lambda weights, x: scanned(lambda x, w: jnp.sin(jnp.tanh(x @ w)) ** 3, x, weights).sum())
    variant = as_written(function, WEIGHTS, BATCH)
    monkeypatch.setattr(Decisions, "conflicts", conflicts)
    with pytest.raises(PassDoesNotApply, match="not known to be equal"):
        recomputing_scans(variant).graph  # noqa: B018


def test_a_step_with_a_decision_may_close_over_a_key():
    key = jax.random.key(0)

    def loss(weights, x):
        own = jax.random.fold_in(key, x.argmax())
        return (jax.nn.relu(x @ weights[0]) * jax.random.uniform(own, x.shape) * (own != key)).sum()

    assert_as_unfused(jax.grad(loss), [in_microbatches])


@pytest.mark.timeout(120)
def test_a_value_is_followed_through_any_number_of_branches_that_hand_it_on():
    def function(x, index):
        x, y = jnp.exp(x), x
        for _ in range(600):
            x, y = lax.cond(index > 0, lambda x, y: (y, x), lambda x, y: (x, y), x, y)
        return x > (x - y).max() * 1.3

    graph = run_passes(as_written(function, draw(8), np.int32(1)).graph, [AddReshardPoints()])
    assert sum(op.name == "cond" for op in graph.ops) == 600
