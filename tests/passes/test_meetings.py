"""Checks that an element still meets itself exactly after a rewrite, however the program spells that."""

from functools import reduce
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.extend.core import Primitive
from jax.interpreters import mlir
from jax.lax import optimization_barrier as barrier

import meshcut
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.passes import AddReshardPoints, Microbatch, RematerializeScans, TileTemporaries, run_passes
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.tiling.temporaries import Temporary
from meshcut.rules import rounding
from meshcut.rules.registry import RULES
from tests.fuzz.models.model import recomputed_by_hand
from tests.passes.support import as_written, assert_unchanged, draw
from tests.passes.test_decisions import (
    BATCH,
    EXAMPLES,
    GROUPS,
    REWRITES,
    WEIGHTS,
    WIDTH,
    assert_as_unfused,
    in_microbatches,
    rewritten,
    scanned,
    unrolled,
)


@pytest.fixture(autouse=True)
def disturbed(monkeypatch):
    monkeypatch.setenv("MESHCUT_DISTURB", "1")


def is_near(difference):
    """Returns 1 for an exact zero and nearly 0 for a last bit, without a comparison or a singular function."""
    for _ in range(9):
        difference = jnp.tanh(difference * 12)
    return (1 - difference**2) ** 2


def first_only(e):
    return jnp.where((jnp.arange(len(e)) == 1).reshape(-1, *[1] * (e.ndim - 1)), e, 0)


def by_group(e):
    return jax.ops.segment_max(e, GROUPS, 3)[GROUPS]


def largest_in_a_loop(e):
    return lax.scan(lambda most, row: (jnp.maximum(most, row), None), e[0] * 0, e)[0]


DIFFERENCES = {
    "maximum": lambda e: e - e.max(0),
    "negated": lambda e: e + (-e).max(0),
    "ratio": lambda e: e / e.max(0) - 1,
    "one term": lambda e: first_only(e).sum(0) - e,
    "running maximum": lambda e: lax.cummax(e, 0) - e,
    "group": lambda e: by_group(e) - e,
    "sorted": lambda e: jnp.sort(e, 0)[1] - e,
    "rolled": lambda e: jnp.roll(jnp.roll(e, 1, 0) + 0 * e.max(), -1, 0) - e,
    "clipped": lambda e: jnp.clip(e, None, e.min(0)) - e,
    "window": lambda e: lax.reduce_window(e, -jnp.inf, lax.max, (3, *[1] * (e.ndim - 1)), (1,) * e.ndim, "SAME") - e,
    "loop": lambda e: largest_in_a_loop(e) - e,
    "branch": lambda e: lax.cond(WEIGHTS.sum() * e.sum() < 1e30, lambda: e.max(0), lambda: e.min(0)) - e,
}
"""Each is exactly zero for some elements of a positive array."""


def weighted(difference, errors_of):
    def loss(weights, x):
        errors = errors_of(scanned(lambda x, w: x + jnp.tanh(x @ w), x, weights))
        return (errors * lax.stop_gradient(is_near(difference(errors)))).sum()

    return jax.value_and_grad(loss)


SIZES = {"small": lambda h: (h**2).mean((1, 2)) + 0.1, "large": lambda h: h**2 * 1.3 + 0.1}


@pytest.mark.parametrize(
    ("name", "size"), [(name, ("small", "large")[number % 2]) for number, name in enumerate(DIFFERENCES)]
)
def test_an_example_meets_itself_across_microbatches(name, size):
    assert_as_unfused(weighted(DIFFERENCES[name], SIZES[size]), [in_microbatches])


PAIRWISE_MAXIMA = {
    "loop": largest_in_a_loop,
    "unrolled": lambda e: reduce(jnp.maximum, e),
    "associative scan": lambda e: lax.associative_scan(jnp.maximum, e),
}


@pytest.mark.parametrize("name", PAIRWISE_MAXIMA)
def test_a_large_array_meets_a_maximum_that_is_taken_row_by_row(name):
    def function(weights, x):
        errors = SIZES["large"](x @ weights[0])
        return is_near(PAIRWISE_MAXIMA[name](errors) - errors)

    assert_as_unfused(function, [])


def test_a_softmax_over_the_batch_may_be_made_steep_before_its_matmul():
    def loss(weights, x):
        h = scanned(lambda x, w: x + jnp.tanh(x @ w), x, weights)
        return (h * lax.stop_gradient(jax.nn.softmax(h * 1e10 @ weights[0], 0))).sum()

    assert_as_unfused(jax.value_and_grad(loss), [in_microbatches])


def test_a_single_product_is_stored_too_since_a_copy_may_be_fused_into_its_reader():
    graph = as_written(lambda x: (jnp.sin((r := x[:, 0] * x[:, 1]) - r.sum(0))).sum(), BATCH).graph
    assert sum(op.name == "mul" for op in run_passes(graph, [Microbatch(2, ((0, 0),))]).walk()) == 1


@pytest.mark.parametrize(
    "totals_of",
    [
        lambda h: jax.ops.segment_sum(h, GROUPS, 3)[GROUPS],
        lambda h: jnp.tensordot(draw(EXAMPLES, 3), jnp.tensordot(draw(EXAMPLES, 3), h, (0, 0)), 1),
    ],
)
def test_a_gradient_that_meets_its_own_sum_is_computed_once(totals_of):
    """In a group of one the two terms cancel, and they may be 1e8 times as large as the other examples' gradients."""

    def loss(w, x):
        h = x @ w
        return jnp.sin((h - totals_of(h)) / x).sum()

    graph = run_passes(as_written(jax.grad(loss), WEIGHTS[0], BATCH).graph, [Microbatch(2, ((1, 0),))])
    assert sum(op.name == "cos" for op in graph.walk()) == 1


def in_each_layer(difference, stack):
    def layer(x, w):
        e = jnp.exp(x @ w).reshape(EXAMPLES, -1).T
        return x + (e * is_near(lax.stop_gradient(difference(e)))).T.reshape(x.shape) @ w

    return jax.value_and_grad(lambda weights, x: (stack(layer, x, weights) ** 2).mean())


@pytest.mark.parametrize("rewrite", ["scans", "segments", "scans in stages"])
def test_a_recomputed_array_meets_the_sum_of_its_own_copy(rewrite):
    stack, rewrites = REWRITES[rewrite]
    assert_as_unfused(in_each_layer(DIFFERENCES["one term"], stack), rewrites)


def test_a_loops_carry_meets_its_own_maximum_across_microbatches():
    def loss(weights, x):
        inputs = lax.scan(lambda x, w: (x * 0.9 + jnp.tanh(x @ w), x), x, weights)[1]
        return (inputs * lax.stop_gradient(is_near(inputs - inputs.max(1, keepdims=True)))).sum()

    assert_as_unfused(jax.value_and_grad(loss), [in_microbatches])


def saved_by_recomputation(activation):
    function = jax.grad(lambda weights, x: scanned(lambda x, w: x + activation(x @ w), x, weights).sum())
    graph = run_passes(as_written(function, WEIGHTS, BATCH).graph, [RematerializeScans((0,))])
    return [row.type.size for row, _ in next(op for op in graph.ops if op.name == "scan").outputs]


@pytest.mark.parametrize(
    "pool", [lambda e: e.sum((1, 2)), lambda e: e.mean((1, 2)), lambda e: jnp.einsum("bsd,sd->b", e, BATCH[0])]
)
def test_a_statistic_is_recomputed_with_its_array(pool):
    assert saved_by_recomputation(lambda h: h * lax.rsqrt(pool(h**2))[:, None, None]) == [BATCH.size]


def matmuls_in_tiles(function):
    """Returns how often the matmul is computed when the rows are tiled, which is once if its result is stored."""
    graph = as_written(lambda w, x: function(x @ w).sum(), WEIGHTS[0], draw(64, WIDTH)).graph
    graph = run_passes(graph, [Microbatch(2, ((1, 0),))])
    return sum(op.name == "dot_general" and op.operands[1].shape == (WIDTH, WIDTH) for op in graph.walk())


@pytest.mark.parametrize(
    "function",
    [
        lambda h: (h - h.mean(0)) / jnp.sqrt(h.var(0) + 1e-8),
        lambda h: jax.nn.standardize(h, 0, epsilon=1e-5) * 1e6,
        lambda h: jax.nn.softmax(h, 0) ** 2,
        lambda h: jax.nn.log_softmax(h, 0) * np.eye(64, WIDTH),
        lambda h: (h.mean(0) - h / 64) ** 2,
        lambda h: (h + -draw(64, 4) @ (draw(64, 4).T @ h)) ** 2,
        lambda h: (h * (draw(64, 4) @ (draw(64, 4).T @ (1 / h)))) ** 2,
        lambda h: (1 - jax.nn.softmax(h, 0)) ** 1.5,
        lambda h: jnp.sqrt(jax.nn.logsumexp(h, 0) - h),
        lambda h: jax.nn.softmax(h * 1e8, 0) ** 2,
        lambda h: jax.nn.softmax(h / WEIGHTS[0, 0], 0) ** 2,
        lambda h: (h - h.sum(0)) ** 2,
        lambda h: (h - h.mean(0)) / (h.std(0) + 1e-8),
        lambda h: (h - h.mean(0)) * lax.rsqrt((h**2).mean(0) - h.mean(0) ** 2 + 1e-12),
    ],
)
def test_a_large_array_is_stored_if_it_meets_its_own_statistic_in_a_later_pass(function):
    assert matmuls_in_tiles(function) == 1


@pytest.mark.parametrize(
    "normalize",
    [lambda h: (h - h.mean(0)) / jnp.sqrt(h.var(0) + 1e-5), lambda h: jax.nn.standardize(h, 0, epsilon=1e-5)],
)
def test_a_large_array_is_not_stored_for_a_normalization_with_a_fair_epsilon(normalize):
    assert matmuls_in_tiles(lambda h: jax.nn.relu(normalize(h))) > 1


@pytest.mark.parametrize("scaled", [lambda y: y / 2, lambda y: y * 2.0**30 * 4])
def test_an_activation_that_a_custom_backward_pass_scales_again_is_no_gradient(scaled):
    least = jax.custom_vjp(lambda y: scaled(y).min(0))
    least.defvjp(  # The two signs change no bit, but hide the repeat, which would be merged before any rewrite.
        lambda y: (found := scaled(y).min(0), (y, found)), lambda kept, g: (g * jnp.sqrt(-scaled(-kept[0]) - kept[1]),)
    )
    function = jax.grad(lambda w, x: (least(jnp.tanh(x @ w)) ** 2).sum())
    graph = run_passes(as_written(function, WEIGHTS[0], draw(64, WIDTH)).graph, [Microbatch(2, ((1, 0),))])
    assert sum(op.name == "tanh" for op in graph.walk()) == 1


@pytest.mark.parametrize("scaled", [lambda y: y / 2, lambda y: y * 2.0**30 * 4])
def test_a_custom_backward_pass_that_plainly_scales_again_meets_the_saved_minimum(scaled):
    least = jax.custom_vjp(lambda y: scaled(y).min(0))
    least.defvjp(
        lambda y: (found := scaled(y).min(0), (y, found)), lambda kept, g: (g * jnp.sqrt(scaled(kept[0]) - kept[1]),)
    )
    function = jax.grad(lambda weights, x: (least(jnp.tanh(x @ weights[0])) ** 2).sum())
    assert_as_unfused(function, [in_microbatches])


@pytest.mark.parametrize(
    "logits_of",
    [lambda e: e * jnp.round(e[0, 0]), lambda e: ((e / 1e-4) ** 2).sum(0) + e, lambda e: -((e * 1.7 - 0.3) ** 2)],
)
def test_logits_that_may_be_huge_are_computed_once_for_their_maximum_and_the_difference(logits_of):
    graph = as_written(lambda e: jax.nn.softmax(logits_of(e)), draw(8, 32)).graph
    assert any(op.name == "materialize" for op in run_passes(graph, [AddReshardPoints()]).ops)


def test_tiles_meet_the_maximum_of_the_same_tiles():
    def function(w, x):
        h = jnp.tanh(x @ x.T @ w) * 1.7
        return jnp.sin(h + (-h).max(0)).sum()

    variant = as_written(function, draw(32, 48), draw(32, 4))
    position = next(n for n, op in enumerate(variant.graph.ops) if op.name == "tanh")
    graph = variant.then(TileTemporaries((Temporary(0, position, 0, 4),))).graph
    assert sum(op.name == "tanh" for op in graph.walk()) == 1


def test_a_value_that_meets_its_own_sum_is_computed_once_for_both():
    graph = as_written(lambda e: jnp.sin(jnp.cumsum(h := jnp.exp(e)) - h), draw(8)).graph
    assert any(op.name == "materialize" for op in run_passes(graph, [AddReshardPoints()]).ops)


def test_attention_is_finite_when_the_weights_alone_make_its_logits_huge():
    def attend(weights, x):
        scores = jnp.einsum("btd,bsd->bts", x @ (weights[0] * 2.0**20), x @ (weights[1] * 2.0**20)) / np.sqrt(24)
        return jax.nn.softmax(scores) @ x

    assert_as_unfused(attend, [])


GUARDED = {
    "root": lambda d: jnp.sqrt(jnp.where(d > 0, d, 1)),
    "logarithm": lambda d: jnp.log(d * (d > 0) + 1e-20) / 50,
    "test of a square": lambda d: jnp.arccos(jnp.where(1 - (c := 1 + d) * c > 0, c, 0)),
    "root of a sum": lambda d: jnp.sqrt(1e-20 + jnp.where(d > 0, d, 0).reshape(*d.shape[:2], -1, 2).sum(3)).repeat(
        2, 2
    ),
    "root of a long sum": lambda d: jnp.sqrt(1e-6 + jnp.where(d > 0, d * 200, 0).sum(1, keepdims=True)),
    "branch": lambda d: sum(lax.cond((e := d[0, n, 0]) > 0, jnp.sqrt, jnp.sin, e) for n in range(8)) + d,
}


def noisy_layer(guarded):
    def layer(x, w):
        h = jnp.tanh(x @ w) + 1.5
        return x + h * lax.stop_gradient(GUARDED[guarded](lax.stop_gradient(h - jnp.exp(jnp.log(h)))))

    return layer


@pytest.mark.parametrize(
    ("guarded", "rewrite"),
    [(each, "scans") for each in GUARDED] + [("root", each) for each in ("checkpoint", "segments", "scans in stages")],
)
def test_a_guard_and_what_it_guards_read_the_same_copy_of_rounding_noise(guarded, rewrite):
    stack, rewrites = REWRITES[rewrite]
    function = jax.value_and_grad(lambda weights, x: (stack(noisy_layer(guarded), x, weights) ** 2).mean())
    results = VirtualMesh(rewritten(function, rewrites).candidate(None).lower().program)(WEIGHTS, BATCH)
    assert all(np.isfinite(each).all() for each in results)


@pytest.mark.parametrize("guarded", GUARDED)
@pytest.mark.parametrize("second_copy", ["in a custom_vjp", "side by side"])
def test_a_guard_reads_the_same_copy_when_the_user_wrote_both_outside_any_loop(guarded, second_copy):
    layer = noisy_layer(guarded)
    twice = (
        recomputed_by_hand(layer) if second_copy == "in a custom_vjp" else lambda x, w: layer(x, w) * layer(x, w) / 4
    )
    function = jax.value_and_grad(lambda weights, x: (unrolled(twice, x, weights) ** 2).mean())
    results = VirtualMesh(rewritten(function, []).candidate(None).lower().program)(WEIGHTS, BATCH)
    assert all(np.isfinite(each).all() for each in results)


def with_saved_maximum(slope, when_saved=tuple, when_read=tuple):
    """Returns a layer whose hand-written backward pass computes an activation again, but reads its saved maximum."""

    def activation(x, w):
        return jnp.tanh(x @ w) * 1.3

    def forward(x, w):
        h = activation(x, w)
        return x + h, when_saved((x, w, h.max(-1, keepdims=True)))

    def backward(saved, gradient):
        x, w, maximum, gradient = when_read((*saved, gradient))
        h, pull_back = jax.vjp(activation, x, w)
        to_x, to_w = pull_back(gradient * slope(h, maximum))
        return gradient + to_x, to_w

    layer = jax.custom_vjp(lambda x, w: forward(x, w)[0])
    layer.defvjp(forward, backward)
    return layer


@pytest.mark.parametrize("stack", [scanned, unrolled])
def test_the_users_own_copies_meet_exactly_in_a_step_that_makes_no_decision(stack):
    layer = with_saved_maximum(lambda h, maximum: is_near(h - maximum))
    assert_as_unfused(jax.value_and_grad(lambda weights, x: (stack(layer, x, weights) ** 2).mean()), [])


@pytest.mark.parametrize("stack", [scanned, unrolled])
@pytest.mark.parametrize("place", ["when_saved", "when_read"])
def test_what_a_backward_pass_computes_again_behind_the_users_barrier_is_a_copy(stack, place):
    layer = with_saved_maximum(lambda h, maximum: h == maximum, **{place: barrier})
    assert_as_unfused(jax.value_and_grad(lambda weights, x: (stack(layer, x, weights) ** 2).mean()), [])


MAGNIFIED = {
    "curved": lambda e: is_near(DIFFERENCES["negated"](e)),
    "clipped": lambda e: jnp.clip(DIFFERENCES["negated"](e) * 1e20, -1, 1),
    "after a matmul": lambda e: is_near(DIFFERENCES["one term"](e) @ jnp.eye(WIDTH)),
}


@pytest.mark.parametrize("name", MAGNIFIED)
def test_what_a_custom_backward_pass_computes_again_meets_itself_exactly(name, monkeypatch):
    """The test mode would spare the backward pass, so here it gives every reader of every array other bits."""

    def layer(x, w):
        return x + jnp.tanh(x @ w) * MAGNIFIED[name](lax.stop_gradient(SIZES["large"](x @ w)))

    monkeypatch.setattr("meshcut.backends.disturb._shared_arrays", lambda ops: {a for op in ops for a in op.results})
    assert_as_unfused(jax.grad(lambda weights, x: (scanned(recomputed_by_hand(layer), x, weights) ** 2).mean()), [])


def table_like(h):
    return jnp.arange(h.size, dtype=h.dtype).reshape(h.shape)


def in_a_scan(function, h):
    return lax.scan(lambda carry, row: (jnp.sin(carry + row), function(carry * 1.3 + row)), h[0], h)[1]


TWICE = {
    "barrier": lambda h: (jnp.sin(h), jnp.sin(barrier(h))),
    "barriers at other places": lambda h: (jnp.sin(barrier(h * 1.3) + h), jnp.sin(barrier(barrier(h)) * 1.3 + h)),
    "barrier around a constant": lambda h: (h * 1.3, h * barrier(np.float32(1.3))),
    "barrier before a scan": lambda h: (in_a_scan(jnp.sin, h), in_a_scan(jnp.sin, barrier(h))),
    "barrier in a scan": lambda h: (in_a_scan(jnp.sin, h), in_a_scan(lambda row: jnp.sin(barrier(row)), h)),
    "table": lambda h: (jnp.sin(table_like(h)), jnp.sin(table_like(h))),
}


@pytest.mark.parametrize("case", TWICE)
def test_what_the_forward_pass_computes_twice_meets_itself_exactly(case):
    def function(weights, x):
        first, again = TWICE[case](x @ weights[0])
        return x * is_near(first - again.max(-1, keepdims=True))

    assert_as_unfused(function, [])


def test_work_beside_a_barrier_does_not_undo_the_rounding_that_it_forces(monkeypatch):
    def function(x):
        plain, rounded = (x + 1.5 * 2**23) - 1.5 * 2**23, barrier(x + 1.5 * 2**23) - 1.5 * 2**23
        return rounded, plain * rounded

    monkeypatch.delenv("MESHCUT_DISTURB")
    x = draw(8, 8) * 40
    rounded, _ = meshcut.jit(function, jax.sharding.Mesh(jax.devices()[:2], ("x",)), jax.P("x"))(x)
    np.testing.assert_array_equal(rounded, x.round())


def test_a_guard_reads_the_same_copy_of_a_table_that_each_layer_computes():
    def layer(x, w):
        h = jnp.sin(jnp.arange(x.size, dtype=x.dtype).reshape(x.shape) / 7) + 1.5
        return jnp.tanh(x @ w) + GUARDED["root"](h - jnp.exp(jnp.log(h)))

    variant = rewritten(lambda weights, x: unrolled(layer, x, weights), [])
    assert np.isfinite(VirtualMesh(variant.candidate(None).lower().program)(WEIGHTS, BATCH)).all()


@pytest.mark.parametrize(
    "activation",
    [lambda h: jax.nn.softmax(jnp.where(h > -1, h, -9)), lambda h: jax.nn.standardize(jax.nn.leaky_relu(h), (1, 2))],
)
def test_a_softmax_or_a_normalization_behind_a_saved_mask_is_still_recomputed(activation):
    assert sum(size == BATCH.size for size in saved_by_recomputation(activation)) == 1


@pytest.mark.parametrize("function", [jax.nn.gelu, lambda h: ((h * 0.3 + 0.7) * h + 1.1) * h * 1.7 + h])
@pytest.mark.parametrize("tie", [lambda a, b: a == b, lambda a, b: a - b == 0])
def test_a_tie_survives_the_same_function_on_both_sides(function, tie, monkeypatch):
    """The test mode would round the two sides differently, so this has XLA's own fusions."""

    def count_maxima(w, x):
        h = 1.3 * jnp.tanh(x @ w) + 0.7 * (x @ w)
        return tie(function(h), function(h.max(0, keepdims=True))).sum()

    monkeypatch.delenv("MESHCUT_DISTURB")
    mesh = jax.sharding.Mesh(jax.devices()[:2], ("x",))
    assert meshcut.jit(count_maxima, mesh, (jax.P(), jax.P("x")))(draw(24, 64), draw(64, 24) * 4) == 64


def test_a_product_is_rounded_alike_for_a_difference_and_for_a_matmul(monkeypatch):
    def distance(w, x, projection):
        h = x @ w * 1.7
        return jnp.sqrt(h - h @ projection)

    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(distance, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P(), jax.P("x"), jax.P()))
    assert not np.any(function(draw(32, 32), draw(64, 32), np.eye(32, dtype=np.float32)))


SPARED = {
    "argument": lambda w, x: x,
    "gradient": lambda w, x: jax.grad(lambda x: jnp.sin(x @ w).sum())(x),
}


@pytest.mark.parametrize("kind", SPARED)
def test_the_square_of_an_argument_or_a_gradient_meets_that_of_its_maximum(kind, monkeypatch):
    """The test mode would round the two squares differently, so this has XLA's own fusions."""

    def count_maxima(w, x):
        e = SPARED[kind](w, x)
        return is_near(abs(e).max(0) ** 2 - e * e).sum()

    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(count_maxima, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P(), jax.P("x")))
    assert function(draw(24, 24), draw(64, 24) * 4) == pytest.approx(24, abs=1e-3)


def test_the_square_of_an_argument_meets_that_of_its_maximum_in_microbatches(monkeypatch):
    def count_maxima(x):
        return is_near(abs(x).max(0) ** 2 - x * x).sum()

    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(count_maxima, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),), microbatches=2)
    assert function(draw(64, 24) * 4) == pytest.approx(24, abs=1e-3)


def test_the_product_of_an_array_meets_that_of_its_first_row(monkeypatch):
    def count_first(x):
        return is_near(x * 1.3 - x[0] * 1.3).sum()

    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(count_first, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),))
    assert function(np.arange(1, 64 * 24 + 1, dtype=np.float32).reshape(64, 24) + 0.1) == pytest.approx(24, abs=1e-3)


TIED = np.repeat(np.repeat(draw(16, 6) * 100 + 500, 4, 0), 4, 1)
SCALES = draw(24) + 3
OF_PARTS = {
    "last row": lambda t: t * t - t[-1] ** 2,
    "column": lambda t: t * 1.3 + t[:, :1] * -1.3,
    "column of a product": lambda t: t * 1.3 - (t * 1.3)[:, :1],
    "split": lambda t: t * 1.3 + jnp.split(t, [1])[0] * -1.3,
    "unstack": lambda t: t * 1.3 + jnp.unstack(t)[0] * -1.3,
    "two rows": lambda t: t[1] * 1.3 - t[0] * 1.3,
    "neighbours": lambda t: t[1:] * 1.3 - t[:-1] * 1.3,
    "neighbours, with a shared factor": lambda t: t[1:] * SCALES - t[:-1] * SCALES,
    "neighbours in a product": lambda t: jnp.diff(t * 1.3),
    "rolled": lambda t: t * 1.3 - jnp.roll(t, 1, 0) * 1.3,
    "strides": lambda t: t[::2] ** 2 - t[1::2] ** 2,
    "all pairs": lambda t: t[:, None] / 1.3 - t / 1.3,
    "two sliced factors": lambda t: t[1:] * jnp.sqrt(t)[1:] - t[:-1] * jnp.sqrt(t)[:-1],
    "two strided factors": lambda t: t[::2] * jnp.sqrt(t)[::2] - jnp.sqrt(t)[1::2] * t[1::2],
    "a sum": lambda t: t[1:] * 1.3 + t[:-1] * -1.3,
    "a negated term": lambda t: t[1:] ** 2 + -(t[:-1] ** 2),
    "a sum of functions": lambda t: t[1:] * jnp.sqrt(t[1:]) + t[:-1] * -jnp.sqrt(t[:-1]),
    "equal constants": lambda t: t[1:] * (draw(24) + 3) - t[:-1] * (draw(24) + 3),
    "parts of a constant": lambda t: t[1:] * TIED[1:] - t[:-1] * TIED[:-1],
    "whole numbers": lambda t: jnp.floor(t)[1:] * 1.3 - jnp.floor(t)[:-1] * 1.3,
    "integers": lambda t: t[1:] * t.astype(int)[1:] - t[:-1] * t.astype(int)[:-1],
    "complex numbers": lambda t: jnp.abs(t[1:] * (1.3 + 0.7j) - t[:-1] * (1.3 + 0.7j)),
    "float powers": lambda t: t[1:] ** 2.0 - t[:-1] ** 2.0,
    "logarithms": lambda t: (jnp.log10(t[1:]) - jnp.log10(t[:-1])) * 1e6,
    "products along an axis": lambda t: jnp.stack([t[1:], t[1:]]).prod(0) - jnp.stack([t[:-1], t[:-1]]).prod(0),
    "einsums that sum nothing": lambda t: (
        jnp.einsum("ij,j->ij", t[1:], SCALES) - jnp.einsum("ij,j->ij", t[:-1], SCALES)
    ),
    "cubes": lambda t: t[1:] ** 3 - t[:-1] ** 3,
}


@pytest.mark.parametrize("name", OF_PARTS)
@pytest.mark.parametrize("is_argument", [True, False])
def test_products_of_parts_of_an_array_keep_its_ties(name, is_argument, monkeypatch):
    def ties(x):
        return is_near(OF_PARTS[name](x if is_argument else x + 0.37))

    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(ties, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),))
    expected = ties(jnp.asarray(TIED))
    assert expected.max() == 1
    np.testing.assert_allclose(function(TIED), expected, atol=1e-3)


def dot(a, b):
    return a[:, 0] * b[:, 0] + a[:, 4] * b[:, 4]


def norm(a):
    return a[:, 0] ** 2 + a[:, 4] ** 2


BESIDE_SQUARES = {
    "neighbours": lambda t, _: norm(t[1:]) - dot(t[1:], t[:-1]),
    "a separate copy": lambda t, copy: norm(t) + norm(copy) - 2 * dot(t, copy),
}


@pytest.mark.parametrize("name", BESIDE_SQUARES)
def test_a_sum_of_squares_is_rounded_like_a_dot_product_of_the_same_array(name, monkeypatch):
    monkeypatch.delenv("MESHCUT_DISTURB")
    function = meshcut.jit(BESIDE_SQUARES[name], jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),) * 2)
    np.testing.assert_array_equal(function(TIED, TIED) == 0, BESIDE_SQUARES[name](TIED, TIED) == 0)


def blend(t, u):
    return t * TIED[0, 0] + u[:, ::-1] * -TIED[0, 0]


LONGER_SUMS = {
    "three terms": lambda t, _: t[2:] * 1.3 - 2 * (t[1:-1] * 1.3) + t[:-2] * 1.3,
    "a separate copy": lambda t, copy: blend(t, t) - blend(t, copy),
}


@pytest.mark.parametrize("name", LONGER_SUMS)
def test_longer_sums_of_products_keep_their_ties(name, monkeypatch):
    monkeypatch.delenv("MESHCUT_DISTURB")
    t = jnp.repeat(TIED, 2, axis=0)
    function = meshcut.jit(LONGER_SUMS[name], jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),) * 2)
    np.testing.assert_array_equal(function(t, t) == 0, LONGER_SUMS[name](t, t) == 0)


@pytest.mark.parametrize("halves", [lambda h: jnp.split(h, 2, -1), lambda h: jnp.unstack(h.reshape(8, -1, 2), axis=-1)])
@pytest.mark.parametrize("tables", [jnp, np])
def test_nothing_is_stored_for_a_rotation_or_for_queries_and_keys(halves, tables):
    def step(w, x):
        h, angle = (x @ w + 0.1).reshape(8, 2, -1), draw(8, 8)
        (first, second), (cos, sin), keys = halves(h[:, 0]), (tables.cos(angle), tables.sin(angle)), h[:, 1]
        return jnp.concatenate([first * cos - second * sin, second * cos + first * sin], -1) @ keys.T

    graph = run_passes(as_written(step, draw(16, 32), draw(8, 16)).graph, [AddReshardPoints()])
    assert not any(op.name == "materialize" for op in graph.ops)


def test_nothing_is_stored_for_a_blend_of_neighbours():
    def mixup(x):
        x = x / 127.5 - 1
        return 0.7 * x + 0.3 * jnp.roll(x, 1, 0)

    graph = run_passes(as_written(mixup, TIED).graph, [AddReshardPoints()])
    assert not any(op.name == "materialize" for op in graph.ops)


def test_nothing_is_stored_for_a_squared_distance():
    graph = run_passes(as_written(lambda x: x[::2] ** 2 + x[1::2] ** 2, TIED).graph, [AddReshardPoints()])
    assert not any(op.name == "materialize" for op in graph.ops)


def test_the_factors_of_two_products_may_compare_constant_keys():
    first, second, third = jax.random.split(jax.random.key(0), (3, 24))

    def masked(x):
        return x[1:] * (first == second) + x[:-1] * (third == third)

    function = meshcut.jit(masked, jax.sharding.Mesh(jax.devices()[:2], ("x",)), (jax.P("x"),))
    np.testing.assert_array_equal(function(TIED), masked(TIED))


def test_the_search_for_stored_values_is_not_cubic_in_the_rows_that_a_loop_sets():
    def operations_visited(rows):
        def fill(x):
            total = 0
            for row in range(1, rows):
                x = x.at[row].set(x[row - 1] * 1.3)
                total += x[row] - x[0]
            return total

        graph = as_written(fill, draw(rows, 8)).graph
        with mock.patch.object(rounding, "name_of", wraps=rounding.name_of) as counted:
            run_passes(graph, [AddReshardPoints()])
        return counted.call_count

    assert operations_visited(48) < 4.5 * operations_visited(24)


def test_a_gradient_is_not_stored_for_clipping_by_its_norm():
    def step(w, x):
        gradient = jax.grad(lambda w: jnp.sin(x @ w).sum() + (w * w).sum())(w)
        return w - gradient / jnp.sqrt((gradient**2).sum())

    graph = run_passes(as_written(step, WEIGHTS[0], BATCH).graph, [AddReshardPoints()])
    assert not any(op.name == "materialize" for op in graph.ops)


def test_the_operand_of_a_users_primitive_is_computed_once(monkeypatch):
    primitive = Primitive("keep_the_largest")
    primitive.def_abstract_eval(lambda h: h)
    mlir.register_lowering(primitive, mlir.lower_fun(lambda h: h * (h == h.max(1, keepdims=True)), False))
    monkeypatch.setitem(RULES, primitive.name, lambda op: meshcut.Rule([["row", None]], [["row", None]]))
    graph = as_written(lambda e: primitive.bind(e * 1.3 + jnp.sin(e)), draw(8, 32)).graph
    names = [op.name for op in run_passes(graph, [AddReshardPoints()]).ops if op.primitive]
    assert names[-2:] == ["materialize", primitive.name]


def recurrent(step, trips=80):
    return lambda w, x: (reduce(lambda h, _: step(h, w, x), range(trips), x) ** 2).mean()


def with_input(h, w, x):
    return jnp.tanh(h @ w[0] + x @ w[1])


REPEATING = {
    "one value": recurrent(with_input),
    "dependent values": recurrent(lambda h, w, x: with_input(h, w, x) * jnp.tanh(x @ w[1]) + jnp.sin(x @ w[1])),
    "in scans": recurrent(lambda h, w, x: lax.scan(lambda h, row: (with_input(h, (row, row), x), None), h, w)[0]),
    "a whole loop": lambda w, x: sum(recurrent(lambda h, w, _: jnp.tanh(h @ w[0]))(w, x) for _ in range(2)),
    "one meeting": lambda w, x: lax.concatenate([jnp.sin(x @ w[0] + trip) for trip in range(80)], 0).max(),
}


@pytest.mark.parametrize("shape", REPEATING)
def test_a_value_that_every_trip_of_an_unrolled_loop_repeats_is_merged_in_a_few_rounds(shape, monkeypatch):
    monkeypatch.delenv("MESHCUT_DISTURB")
    function, arguments = jax.value_and_grad(REPEATING[shape]), (draw(2, 16, 16), draw(12, 16))
    with mock.patch.object(Decisions, "conflicts", autospec=True, side_effect=Decisions.conflicts) as rounds:
        variant = as_written(function, *arguments)
    assert rounds.call_count <= 10
    assert_unchanged(variant, function, arguments)


TRIPS = {
    "constraint": lambda h, w, _: lax.with_sharding_constraint(jnp.tanh(h @ w[0]), jax.P("x")),
    "checkpoint": jax.checkpoint(lambda h, w, _: jnp.tanh(h @ w[0])),
    "scan": lambda h, w, _: lax.scan(lambda h, row: (jnp.tanh(h @ row), None), h, w)[0],
    "barrier": lambda h, w, _: lax.optimization_barrier(jnp.tanh(h @ w[0])),
    "branch": lambda h, w, x: lax.cond(x[0, 0] < 9, lambda: jnp.tanh(h @ w[0]), lambda: h @ w[1]),
}


@pytest.mark.parametrize("trip", TRIPS)
def test_an_unrolled_loop_that_is_called_twice_is_merged_in_a_few_rounds_whatever_its_trips_hold(trip):
    loop, arguments = recurrent(TRIPS[trip], trips=16), (draw(2, 16, 16), draw(12, 16))
    function = jax.grad(lambda w, x: loop(w, x) + loop(w, x))
    with mock.patch.object(Decisions, "conflicts", autospec=True, side_effect=Decisions.conflicts) as rounds:
        variant = as_written(function, *arguments)
    plain = recurrent(lambda h, w, _: jnp.tanh(h @ w[0]), trips=16)
    assert_unchanged(variant, function if trip == "scan" else jax.grad(lambda w, x: 2 * plain(w, x)), arguments)
    assert rounds.call_count <= 10
