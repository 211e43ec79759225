"""Plain attention is fused whatever its spelling and surroundings, and near misses are left alone."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut.compiler.forced import KINDS
from meshcut.compiler.options import Options
from meshcut.compiler.proposals import starting_point
from meshcut.ir.evaluate import evaluate
from meshcut.passes import FuseAttention
from meshcut.passes.attention import left_alone, masks, ranges
from meshcut.passes.attention.algebra import Formula
from meshcut.rules.attention.operation import Band
from tests.fuzz.attention import run_seed
from tests.passes.attentions import FUSED, LEFT_ALONE, LENGTH, SURROUNDINGS, behind, causal, scanned, textbook
from tests.passes.support import as_written, assert_unchanged
from tests.support.partitioned import assert_all_close, run_on_one_device

BATCH, HEADS, FEATURES = 6, 4, 5
TOKENS = (
    np.random.default_rng(0).integers(0, 4, (BATCH, LENGTH), np.int32) * (np.arange(BATCH, dtype=np.int32) > 0)[:, None]
)


def step_of(attention, surroundings=scanned, dtype=np.float32, layers=2):
    def loss(weights, x, tokens):
        def layer(x, weights):
            q, k, v = (x @ each for each in weights.astype(dtype))
            return x + jnp.tanh(attention(q, k, v, tokens).astype(dtype))

        return jnp.square(surroundings(layer, x.astype(dtype), weights).astype(np.float32)).mean()

    draw = partial(np.random.default_rng(1).standard_normal, dtype=np.float32)
    arguments = draw((layers, 3, FEATURES, FEATURES)) / 2, draw((BATCH, LENGTH, HEADS, FEATURES)), TOKENS
    return jax.value_and_grad(loss), arguments


def assert_fused(name, surroundings=scanned, dtype=np.float32):
    attention, band, pairs = FUSED[name]
    step, arguments = step_of(attention, surroundings, dtype)
    written = as_written(step, *arguments)
    assert left_alone(written.graph) == []
    graph = written.then(FuseAttention()).graph
    assert (
        max(each.type.size for op in graph.walk() if not op.regions for each in op.results) < BATCH * HEADS * LENGTH**2
    )
    for op in (op for op in graph.walk() if op.name.startswith("attention")):
        assert op.params["form"].band == band and op.operands[0].dtype == dtype
        assert sum(each.shape[-2:] == (LENGTH, LENGTH) for each in op.operands) == pairs
    got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, graph), step))
    assert_all_close(got, wanted, 1e-4 if dtype == np.float32 else 0.05, name)
    return graph


@pytest.mark.parametrize("name", FUSED)
def test_each_spelling_is_fused(name):
    assert_fused(name)


@pytest.mark.parametrize("surroundings", list(SURROUNDINGS)[1:])
def test_in_any_surroundings(surroundings):
    assert_fused("packed", SURROUNDINGS[surroundings])


@pytest.mark.parametrize("surroundings", ["unrolled", "checkpoints", "saved matmuls", "an ensemble"])
@pytest.mark.parametrize("name", ["a sink under a cap", "latent"])
def test_todays_attention_in_other_surroundings(name, surroundings):
    assert_fused(name, SURROUNDINGS[surroundings])


WINDOWS = {  # Each takes the number of the layer, of which the odd ones have a window.
    "a width": lambda number: behind() < jnp.where(number % 2, 4, LENGTH),
    "a flag": lambda number: (number % 2 == 0) | (behind() < 4),
    "two masks": lambda number: jnp.where(number % 2, behind() < 4, True),
}


@pytest.mark.parametrize("name", WINDOWS)
def test_a_window_that_changes_by_layer_needs_no_array_and_is_priced_by_its_visible_keys(name):
    def loss(x):
        def layer(x, number):
            mask = (behind() >= 0) & WINDOWS[name](number)
            return textbook(lambda scores, _: jnp.where(mask, scores, -1e9))(x, 2 * x, jnp.sin(x), None), None

        return jnp.square(jax.lax.scan(layer, x, jnp.arange(4))[0]).sum()

    step, x = jax.value_and_grad(loss), np.random.default_rng(0).standard_normal((2, LENGTH, 2, 3), np.float32)
    graph = as_written(step, x).then(FuseAttention()).graph
    forms = [op.params["form"] for op in graph.walk() if op.name.startswith("attention")]
    assert [(form.has_mask, form.density) for form in forms] == [(False, pytest.approx((136 + 58) / 512))] * 2
    assert_all_close(*(run_on_one_device(each, [x]) for each in (partial(evaluate, graph), step)), 1e-4, name)


@pytest.mark.parametrize("shift", [0, 40])
def test_positions_of_64_bits_become_a_range_only_if_they_are_known_to_fit_in_32(shift):
    def attention(q, k, v, tokens):
        places = (tokens - 1).astype(np.int64) * 2**shift
        allowed = places[:, None, None] > places[:, None, :, None] - (2**31 - 1)
        return textbook(lambda scores, _: jnp.where(allowed, scores, -1e9))(q, k, v, None)

    arguments = *np.random.default_rng(0).standard_normal((3, BATCH, LENGTH, HEADS, FEATURES), np.float32), TOKENS
    with jax.enable_x64():
        graph = as_written(attention, *arguments).then(FuseAttention()).graph
        assert [op.params["form"].has_mask for op in graph.ops if op.name == "attention"] == [shift > 0]
        assert_all_close(*(run_on_one_device(x, arguments) for x in (partial(evaluate, graph), attention)), 1e-4, "")


@pytest.mark.parametrize(
    "name", ["float32 softmax", "divided last", "widened and scaled", "jax.nn", "a sink under a cap", "latent"]
)
def test_in_bfloat16_under_checkpoints(name):
    assert_fused(name, SURROUNDINGS["checkpoints in a scan"], jnp.bfloat16)


def test_a_sinks_gradient_is_exact_although_the_result_is_rounded_far_from_zero():
    """The values share an offset, which the loss takes out again. The result's gradient is exact in bfloat16."""

    def gradient(narrow, wide, q, k, v, target, sinks):
        def loss(q, k, v, sinks):
            scores = jnp.einsum("bshd,bthd->bhst", q, k, preferred_element_type=wide) / 8
            column = jnp.broadcast_to(sinks.astype(wide)[:, None, None], (*scores.shape[:-1], 1))
            weights = jax.nn.softmax(jnp.concatenate([scores, column], -1))[..., :-1]
            mixed = jnp.einsum("bhst,bthd->bshd", weights.astype(narrow), v).astype(wide)
            return (mixed * target.astype(wide)).sum()

        return jax.grad(loss, range(4))(*(each.astype(narrow) for each in (q, k, v)), sinks)

    arrays = np.random.default_rng(0).normal(size=(4, 1, 128, 8, 64))
    arrays[2] += 10
    arrays[3, ..., 32:] = -arrays[3, ..., :32]
    arguments = *arrays.astype(jnp.bfloat16), np.linspace(2, 4, 8, dtype=np.float32)
    graph = as_written(partial(gradient, jnp.bfloat16, np.float32), *arguments).then(FuseAttention()).graph
    assert "attention_backward" in [op.name for op in graph.ops]
    got = run_on_one_device(partial(evaluate, graph), arguments)[-1]
    wanted = run_on_one_device(partial(gradient, np.float32, np.float32), arguments)[-1]
    assert np.linalg.norm(got - wanted) < 0.01 * np.linalg.norm(wanted)


@pytest.mark.parametrize("as_floats", [False, True])
def test_a_mask_that_is_added_in_bfloat16_still_rounds_away_the_scores_of_an_empty_row(as_floats):
    attention = textbook(lambda scores, real: scores + ((1 - real[:, None, None]) * -1e4).astype(scores.dtype))
    arrays = np.random.default_rng(0).standard_normal((3, BATCH, LENGTH, HEADS, FEATURES)).astype(jnp.bfloat16)
    arguments = *arrays, (TOKENS > 0).astype(np.float32 if as_floats else bool)
    graph = as_written(attention, *arguments).then(FuseAttention()).graph
    got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, graph), attention))
    assert_all_close(got, wanted, 0.02, "")


def test_added_padding_in_float16_stays_above_a_causal_fill():
    def mask(scores, real):
        return causal(scores, fill=np.finfo(np.float16).min) + (1 - real[:, None, None]) * -1e4

    arrays = (np.random.default_rng(0).standard_normal((3, BATCH, LENGTH, HEADS, FEATURES)) / 2).astype(np.float16)
    attention, arguments = textbook(mask), (*arrays, (TOKENS > 0).astype(np.float16))
    graph = as_written(attention, *arguments).then(FuseAttention()).graph
    got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, graph), attention))
    assert_all_close(got, wanted, 0.02, "")


def hiding(allowed, fill=-1e9):
    return jnp.where(allowed, 0, fill)


FUTURE, SLOPE = np.triu(np.ones((LENGTH, LENGTH), np.float32), 1), 3 * np.arange(LENGTH, dtype=np.float32)
LARGE_NUMBERS = {  # Each takes the scores, and ones for the real keys. It has the reason if it must be left alone.
    "a difference of large times": (lambda x, real: x + ((real / 4 + 4e6) - (real.mT + 4e6) + SLOPE / 7), None),
    "padding as a difference": (lambda x, real: x + (hiding(FUTURE < 1, -np.inf) + SLOPE + (real * 1e9 - 1e9)), None),
    "masks that cancel": (lambda x, real: x + (hiding(real > 0) - hiding(FUTURE < 1)), None),
    "a mask and then a slope": (lambda x, real: x + hiding(real > 0) + SLOPE, None),
    "a slope and then a mask": (lambda x, real: x + SLOPE + hiding(real > 0), None),
    "the sum of a mask and a slope": (lambda x, real: x + (hiding(real > 0) + SLOPE), None),
    "two masks": (lambda x, real: x + FUTURE * -1e9 + hiding(real > 0), None),
    "a mask and a power of two": (lambda x, real: (x * 32 + hiding(real > 0)) / 32, None),
    "a causal mask and a scale": (lambda x, real: (x * 32 + FUTURE * -1e9) / 24, None),
    "a mask and a scale": (lambda x, real: (x * 32 + hiding(real > 0)) / 24, "scales its scores after"),
    "masks that overflow": (lambda x, real: (x + FUTURE * -3e38 + hiding(real > 0, -3e38)) / 4, "scales its scores"),
    "two biases": (lambda x, real: x + real * 1e9 - real.mT * 1e9, "several biases"),
}


@pytest.mark.parametrize("name", LARGE_NUMBERS)
def test_large_numbers_round_the_scores_as_written_or_nothing_is_fused(name):
    mask, reason = LARGE_NUMBERS[name]
    arrays = np.random.default_rng(0).standard_normal((3, BATCH, LENGTH, HEADS, FEATURES), np.float32)
    attention, arguments = textbook(mask), (*arrays, np.float32(TOKENS > 0)[:, None, None])
    written = as_written(attention, *arguments)
    if reason:
        assert reason in left_alone(written.graph)[0].reason
    else:
        got = run_on_one_device(partial(evaluate, written.then(FuseAttention()).graph), arguments)
        assert_all_close(got, run_on_one_device(attention, arguments), 1e-4, name)


def test_gradients_in_bfloat16_survive_an_offset_in_the_keys_and_the_values():
    def gradient(q, k, v, dout):
        return jax.vjp(lambda q: jax.nn.dot_product_attention(q, k, v, is_causal=True), q)[1](dout)

    drawn = np.random.default_rng(0).standard_normal((4, BATCH, LENGTH, HEADS, FEATURES))
    arrays = [(each + offset).astype(jnp.bfloat16) for each, offset in zip(drawn, (0, 16, 8, 0), strict=True)]
    graph = as_written(gradient, *arrays).then(FuseAttention()).graph
    got, wanted = (run_on_one_device(each, arrays) for each in (partial(evaluate, graph), gradient))
    assert_all_close(got, wanted, 0.05, "")


def test_a_sum_that_is_widened_for_the_scores_is_not_stored_narrow():
    def attention(q, k, v):
        return textbook()(*(each.astype(np.float32) for each in (q, k + 250, v)), None).astype(q.dtype)

    graph = as_written(attention, *np.ones((3, 2, LENGTH, 2, 8), jnp.bfloat16)).then(FuseAttention()).graph
    assert [op.operands[1].dtype for op in graph.walk() if op.name == "attention"] == [np.float32]


def test_a_gradient_that_needs_no_result_is_fused_too():
    gradient = jax.grad(lambda arrays: textbook()(*arrays, None).sum())
    arrays = np.random.default_rng(0).standard_normal((3, BATCH, LENGTH, HEADS, FEATURES), np.float32)
    variant = starting_point(as_written(gradient, arrays), Options())
    assert variant.rewrites == (FuseAttention(),)
    assert_unchanged(variant, gradient, [arrays])


@pytest.mark.parametrize("seed", [*range(6), 1007, 1030, 1058, 1124])
def test_drawn_spellings(seed):
    assert run_seed(seed) is None


@pytest.mark.parametrize("name", LEFT_ALONE)
def test_a_near_miss_is_left_alone_with_its_reason(name):
    attention, reason = LEFT_ALONE[name]
    step, arguments = step_of(attention)
    written = as_written(step, *arguments)
    assert written.attempt(FuseAttention()) is None
    (found,) = left_alone(written.graph)
    assert reason in found.reason


@pytest.mark.parametrize(
    ("surroundings", "kinds"),
    [
        ("scanned", ("microbatches", "recomputation", "kept activations")),
        ("checkpoints", ("stages",)),
        ("unrolled", ("rerolling", "recomputation")),
    ],
)
def test_it_passes_through_the_other_rewrites(surroundings, kinds):
    step, arguments = step_of(FUSED["packed"][0], SURROUNDINGS[surroundings], layers=4)
    variant = as_written(step, *arguments).then(FuseAttention())
    for kind in kinds:
        variant = KINDS[kind](variant)
    assert_unchanged(variant, step, arguments)
    if "kept activations" in kinds:
        assert sum(op.name == "attention" for op in variant.graph.walk()) == 1


@pytest.mark.parametrize(
    ("attention", "place", "name", "fault"),
    [
        (
            LEFT_ALONE["straight through"][0],
            Formula,
            "ratio_to",
            lambda self, other: len(self.atoms & other.atoms) == len(self.atoms),
        ),
        (FUSED["window"][0], ranges.RangeReader, "_band", lambda self, lowest, highest: Band(-4, 0)),
        (FUSED["padded"][0], masks.MaskReader, "_described", lambda self, tests: [Band(1 - LENGTH, 0)]),
    ],
)
def test_the_check_stops_what_a_faulty_proof_lets_through(attention, place, name, fault, monkeypatch):
    step, arguments = step_of(attention)
    monkeypatch.setattr(place, name, fault)
    (found,) = left_alone(as_written(step, *arguments).graph)
    assert "other results on random inputs" in found.reason


def test_the_report_names_what_is_fused_and_what_is_not():
    def both(q, k, v, tokens):
        return FUSED["linen"][0](q, k, v, tokens) + LEFT_ALONE["a cap after the mask"][0](k, q, v, tokens)

    step, (weights, x, tokens) = step_of(both)
    job = meshcut.Job({"x": 2}, lambda key: jnp.asarray(weights), lambda n: x, lambda w, x: step(w, x, tokens)[::-1])
    plan = meshcut.plan(job)
    assert "fuse the attention at attentions.py" in plan.compiled.bundle.rewrites[0]
    (warning,) = (each for each in plan.warnings if "not fused" in each)
    assert '"tanh" at attentions.py' in warning and "f32[6, 4, 16, 16]" in warning and "of the step's time" in warning
    assert not meshcut.plan(job, as_written=True).compiled.bundle.rewrites
