"""The C++ kernel for attention, against the textbook formulas in float64, on every instruction set."""

import time

import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.native import attention
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.operation import Form
from tests.support import one_device

LOWEST = float(np.finfo(np.float32).min)
TOLERANCES = {"float32": 2e-5, "bfloat16": 2e-2, "float16": 3e-3}


def operands(dtype="float32", batch=(2,), queries=150, keys=150, heads=2, groups=1, features=32, values=32):
    """Returns q, k, v and the gradient of the result."""
    of_queries, of_keys = (*batch, queries, heads, groups), (*batch, keys, heads)
    shapes = (*of_queries, features), (*of_keys, features), (*of_keys, values), (*of_queries, values)
    rng = np.random.default_rng(0)
    return [rng.normal(size=shape).astype(jnp.dtype(dtype)) for shape in shapes]


def band(queries, keys, lowest, highest):
    query = np.arange(queries, dtype=np.int32)[:, None]
    return [query + lowest, query + highest, np.arange(keys, dtype=np.int32)]


def textbook(form, q, k, v, dout, *extras):
    q, k, v, dout = (each.astype(np.float64) for each in (q, k, v, dout))
    bias, mask, ranges, sink = form.extras(extras)
    scores = np.einsum("...shgd,...thd->...hgst", q, k) * form.scale
    slopes = 1 - np.tanh(scores / form.cap) ** 2 if form.cap else 1
    scores = (form.cap * np.tanh(scores / form.cap) if form.cap else scores).astype(np.float32)
    scores = scores if bias is None or form.biases_fill else scores + bias
    allowed = np.True_ if mask is None else mask
    for low, high, position in ranges:
        allowed = allowed & (low <= position) & (position <= high)
    scores = np.where(allowed, scores, np.float32(form.fill) + (scores if form.adds_fill else 0))
    scores = (scores + bias if form.biases_fill else scores).astype(np.float64)
    sink = -np.inf if sink is None else sink
    top = np.maximum(scores.max(-1, keepdims=True), sink)
    weights = np.exp(scores - top)
    weights /= weights.sum(-1, keepdims=True) + np.exp(sink - top)
    if form.zeroes_empty_rows:
        weights = np.where((scores == -np.inf).all(-1, keepdims=True), 0, weights)
    of_weights = np.einsum("...shge,...the->...hgst", dout, v)
    of_scores = weights * (of_weights - (weights * of_weights).sum(-1, keepdims=True)) * form.scale
    of_scores = np.where(allowed | form.adds_fill, of_scores, 0) * slopes
    return [
        np.einsum("...hgst,...the->...shge", weights, v),
        np.einsum("...hgst,...thd->...shgd", of_scores, k),
        np.einsum("...hgst,...shgd->...thd", of_scores, q),
        np.einsum("...hgst,...shge->...the", weights, dout),
    ]


def both_ways(form, attention=attention):
    def function(q, k, v, dout, *extras):
        out, *statistics = attention.forward(q, k, v, *extras, form=form)
        gradients = attention.backward(q, k, v, out, *statistics, dout, *extras, form=form, out_dtype=np.float32)
        return [out, *gradients, *statistics]

    return function


def with_extras(arrays, extras):
    return [*arrays, *(each.reshape((1,) * (arrays[0].ndim - each.ndim) + each.shape) for each in extras)]


def assert_right(instruction_sets, arrays, extras=(), **options):
    form, arrays = Form(scale=arrays[0].shape[-1] ** -0.5, **options), with_extras(arrays, extras)
    executable = one_device.compile_local(both_ways(form), arrays)
    results = {name: one_device.run(executable, arrays) for name in instruction_sets()}
    for name, each in results.items():
        assert [a.tobytes() == b.tobytes() for a, b in zip(each, results["portable"], strict=True)] == [True] * (
            6 + form.has_sink
        ), name
    with np.errstate(all="ignore"):
        expected = textbook(form, *arrays)
    for got, want in zip(results["portable"], expected, strict=False):
        got, finite = got.astype(np.float64), np.isfinite(want)
        np.testing.assert_array_equal(np.isfinite(got), finite)
        tolerance = TOLERANCES[arrays[0].dtype.name] * np.abs(want[finite]).max(initial=1)
        np.testing.assert_allclose(got[finite], want[finite], rtol=0, atol=tolerance)


@pytest.mark.parametrize(
    ("dtype", "rounds", "either_order"),
    [*((each, False, "grouped") for each in TOLERANCES), *(("bfloat16", True, order) for order in one_device.ORDERS)],
    indirect=["either_order"],
)
@pytest.mark.parametrize(
    "sizes",
    [
        ((), 1, 1, 1, 1, 1, 1),
        ((2, 3), 67, 131, 2, 3, 17, 5),
        ((3,), 1, 200, 2, 4, 80, 48),
        ((), 1100, 530, 1, 1, 16, 16),
        ((), 301, 1101, 2, 2, 8, 8),
        ((), 600, 65, 1, 1, 256, 255),
    ],
    ids=str,
)
def test_causal_attention_of_any_size(dtype, rounds, either_order, sizes, instruction_sets):
    queries, keys = sizes[1:3]
    extras = band(queries, keys, -queries, max(keys - queries, 0))
    assert_right(instruction_sets, operands(dtype, *sizes), extras, ranges=1, rounds_weights=rounds)


@pytest.mark.parametrize("code", [attention, blockwise], ids=["kernel", "loop"])
@pytest.mark.parametrize(("dtype", "length"), [("bfloat16", 48), ("bfloat16", 600), ("float16", 200)])
def test_16_bit_gradients_survive_a_sink_and_offsets(code, dtype, length):
    """Means that were taken from the rounded result left half of `dq` wrong in bfloat16."""
    q, k, v, dout = operands(batch=(1,), queries=length, keys=length, groups=2, features=64, values=64)
    sinking_q, sinking_k = q.copy(), k.copy()
    sinking_q[..., 0], sinking_k[:, 1:, :, 0], sinking_k[:, 0, :, 0] = 8, 0, 12
    form, executable = Form(scale=1 / 8, ranges=1, rounds_weights=True), None
    for inputs in (sinking_q, sinking_k, v), (q, k + 50 * (np.arange(64) < 4), v + 5):
        arrays = with_extras([x.astype(jnp.dtype(dtype)) for x in (*inputs, dout)], band(length, length, -length, 0))
        executable = executable or one_device.compile_local(both_ways(form, code), arrays)
        for got, want in zip(one_device.run(executable, arrays), textbook(form, *arrays), strict=False):
            assert np.linalg.norm(got - want) < 4 * float(jnp.finfo(dtype).eps) * np.linalg.norm(want)


@pytest.mark.parametrize("cap", [0.0, 0.7, 1e5])
@pytest.mark.parametrize(("dtype", "rounds"), [("float32", False), ("bfloat16", True)])
@pytest.mark.usefixtures("either_order")
def test_a_cap_and_sinks_beside_rows_that_see_no_key(cap, dtype, rounds, instruction_sets):
    sinks = np.float32([2, -1, 300, -300, 0, -np.inf]).reshape(2, 3, 1, 1)
    options = {"ranges": 1, "cap": cap, "has_sink": True, "rounds_weights": rounds, "fill": LOWEST}
    assert_right(instruction_sets, operands(dtype, groups=3), [*band(150, 150, -90, -5), sinks], **options)


def test_a_window_in_a_long_sequence(instruction_sets):
    assert_right(instruction_sets, operands("float32", (), 2100, 2600, 2, 1, 4, 4), band(2100, 2600, -99, 7), ranges=1)


def test_heads_too_wide_for_the_workspace(instruction_sets):
    assert_right(instruction_sets, operands(queries=9, keys=9, features=257))


@pytest.mark.parametrize("adds_fill", [False, True])
@pytest.mark.parametrize(
    ("fill", "zeroes"), [(-np.inf, False), (-np.inf, True), (LOWEST, False), (-3.0, False), (0.0, False)]
)
def test_rows_that_may_see_no_key(fill, zeroes, adds_fill, instruction_sets):
    options = {"fill": fill, "adds_fill": adds_fill, "zeroes_empty_rows": zeroes}
    assert_right(instruction_sets, operands(), band(150, 150, -20, -5), ranges=1, **options)


def test_masked_keys_count_when_the_allowed_scores_are_lower_than_the_fill(instruction_sets):
    bias = np.where(np.arange(150)[:, None] == 3, np.float32(-2e4), np.float32(0))
    assert_right(instruction_sets, operands(), [bias, *band(150, 150, -150, 0)], has_bias=True, ranges=1, fill=-1e4)


@pytest.mark.parametrize(("fill", "adds_fill"), [(-1e4, False), (-1e9, True)])
def test_a_bias_that_is_added_after_the_mask_can_lift_a_masked_key(fill, adds_fill, instruction_sets):
    bias = np.where(np.arange(150) == 140, np.float32(-fill), np.float32(0))
    options = {"has_bias": True, "ranges": 1, "fill": fill, "adds_fill": adds_fill, "biases_fill": True}
    assert_right(instruction_sets, operands(), [bias, *band(150, 150, -150, 0)], **options)


@pytest.mark.parametrize("biases_fill", [False, True])
def test_a_bias_and_an_added_fill_round_an_empty_row_in_their_order(biases_fill, instruction_sets):
    options = {"has_bias": True, "ranges": 1, "fill": -1e9, "adds_fill": True, "biases_fill": biases_fill}
    assert_right(instruction_sets, operands(), [np.arange(150, dtype=np.float32), *band(150, 150, -150, -9)], **options)


@pytest.mark.parametrize("seed", range(8))
def test_biases_masks_and_documents_that_are_broadcast_in_any_way(seed, instruction_sets):
    rng, shape = np.random.default_rng(seed), (2, 3, 2, 2, 70, 140)

    def some(*dims):
        return [size if rng.random() < 0.6 else 1 for size in dims]

    bias = rng.normal(size=some(*shape)).astype(np.float32)
    bias[..., 64:128] = LOWEST
    mask = rng.random(some(*shape)) < 0.8
    mask[..., 128:] = seed % 2
    documents = np.sort(rng.integers(0, 3, some(*shape[:-1], 1), np.int32), -2)
    extras = [bias, mask, documents, documents, np.sort(rng.integers(0, 3, some(*shape[:-2], 1, 140), np.int32))]
    arrays = operands(list(TOLERANCES)[seed % 3], (2, 3), 70, 140, 2, 2, 16, 16)
    options = {"has_bias": True, "has_mask": True, "ranges": 2, "fill": -1e30}
    assert_right(instruction_sets, arrays, extras + band(70, 140, -30, 90), **options)


@pytest.mark.parametrize("spoiled", range(4), ids=["q", "k", "v", "dout"])
def test_a_nan_behind_the_mask_spreads_as_it_does_in_plain_code(spoiled, instruction_sets):
    arrays = operands("bfloat16", queries=200, keys=200)
    arrays[spoiled][1, 100, 1, ..., 7] = np.nan
    assert_right(instruction_sets, arrays, band(200, 200, -10, 0), ranges=1)


@pytest.mark.parametrize("kind", ["range", "mask", "bias", "added"])
def test_masked_blocks_take_little_time(kind):
    def extras(window):
        low, high, position = band(2048, 2048, -window, window)
        mask = (low <= position) & (position <= high)
        return {"mask": [mask], "bias": [np.where(mask, 0, np.float32(LOWEST))]}.get(kind, [low, high, position])

    def seconds(blocks):
        start = time.process_time()
        device.call("call", blocks)
        return time.process_time() - start

    # A bias is read whole in any case. With heads of 128 that alone took half as long as skipping nothing.
    arrays = operands("float32", (), 2048, 2048, 1, 1, 256, 256)
    form = Form(0.1, kind == "bias", kind == "mask", int(kind in ("range", "added")), -1e4, kind == "added")
    executable = one_device.compile_local(both_ways(form), with_extras(arrays, extras(0)))
    device = one_device.device_for(one_device.bundle_of(call=executable))
    cases = [[device.put(each) for each in with_extras(arrays, extras(window))] for window in (16, 2048)]
    # They take turns, because a busy neighbour can halve a core's speed for a while.
    narrow_s, wide_s = np.min([[seconds(blocks) for blocks in cases] for _ in range(8)], axis=0)
    assert narrow_s < 0.6 * wide_s
