"""The attention kernels for Hopper GPUs, run by an emulator, against the loop and the textbook in float64."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.accelerator.kernels import hopper_attention, hopper_sweep
from meshcut.backends.accelerator.kernels.hopper_blocks import Blocks, Masks
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.operation import Form
from tests.backends.test_cpu_attention import LOWEST, both_ways, operands, textbook
from tests.support import hopper

LENGTH = 300
ROWS, COLUMNS = (np.arange(LENGTH, dtype=np.int32).reshape(1, 1, 1, *shape) for shape in [(-1, 1), (1, -1)])
DOCUMENTS = np.int32([[7] * 40 + [2] * 230 + [7] * 30, [0] * 150 + [1] * 150])[:, None, None]
ONE = np.ones((1,) * 5, np.int32)
CAUSAL = [ROWS - LENGTH, ROWS, COLUMNS]
PACKED = [*[DOCUMENTS[..., None]] * 2, DOCUMENTS[..., None, :]]
LEFT_PADDED = [*CAUSAL, ONE, ONE, np.int32(np.int32([[0], [140]]) <= COLUMNS[0, 0, 0])[:, None, None, None]]
SINKS = np.float32([3, -np.inf]).reshape(1, 1, 2, 1, 1)
PLAIN = Form(0.2, rounds_weights=True, may_have_empty_rows=False)
MASKED = PLAIN._replace(ranges=1)
PADDED = PLAIN._replace(ranges=2, may_have_empty_rows=True)
DRAW = np.random.default_rng(0)
ALIBI = np.float32([0.5, 0.01]).reshape(1, 1, 2, 1, 1) * np.float32(COLUMNS - ROWS)
SCATTERED = (DRAW.random((2, 1, 1, LENGTH, LENGTH)) < 0.5) & (COLUMNS < 200) | (COLUMNS < 70)
BY_KEY, BY_QUERY = DRAW.normal(size=(2, 1, 2, 1, LENGTH)).astype(jnp.bfloat16), DRAW.random((2, 1, 1, LENGTH, 1)) < 0.8
BIASED, TABLED = MASKED._replace(has_bias=True), PLAIN._replace(has_mask=True, may_have_empty_rows=True)

CASES = {
    "a bias": (BIASED._replace(fill=LOWEST), [ALIBI, *CAUSAL]),
    "a bias that outweighs the fill": (BIASED._replace(fill=-1e4, biases_fill=True), [1e2 * ALIBI, *CAUSAL]),
    "a bias for each key, after a cap": (PLAIN._replace(has_bias=True, cap=2.0), [BY_KEY]),
    "a bias that hides keys": (PLAIN._replace(has_bias=True), [np.float32(np.where(SCATTERED & BY_QUERY, 0, LOWEST))]),
    "an array for a mask": (TABLED, [SCATTERED]),
    "an array that hides queries": (TABLED._replace(ranges=1, fill=-1e9), [BY_QUERY, *CAUSAL]),
    "unmasked": (PLAIN, []),
    "causal": (MASKED._replace(fill=-1e4), CAUSAL),
    "window": (MASKED._replace(fill=LOWEST), [ROWS - 20, ROWS, COLUMNS]),
    "documents": (MASKED._replace(ranges=2, fill=-1e9, adds_fill=True), [*CAUSAL, *PACKED]),
    "a high fill": (MASKED._replace(fill=-2.0), CAUSAL),
    "empty rows are means": (PADDED._replace(fill=LOWEST), LEFT_PADDED),
    "empty rows have gradients": (PADDED._replace(fill=LOWEST, adds_fill=True), LEFT_PADDED),
    "empty rows are zero": (PADDED._replace(zeroes_empty_rows=True), LEFT_PADDED),
    "empty rows are NaN": (PADDED, LEFT_PADDED),
    "a cap and sinks": (MASKED._replace(cap=2.0, has_sink=True), [*CAUSAL, SINKS]),
    "unrounded weights": (MASKED._replace(rounds_weights=False), CAUSAL),
}


def arrays(**sizes):
    return operands("bfloat16", **{"queries": LENGTH, "keys": LENGTH, "heads": 1, "groups": 2} | sizes)


def by_kernels(form, given):
    with hopper.emulated():
        return both_ways(form, hopper_attention)(*map(jnp.asarray, given))[:-2]


def by_loop(form, given):
    return jax.jit(both_ways(form, blockwise))(*given)[:-2]


def errors(got, wanted):
    pairs = [(np.float64(ours), np.float64(theirs)) for ours, theirs in zip(got, wanted, strict=True)]
    assert all(np.array_equal(np.isnan(ours), np.isnan(theirs)) for ours, theirs in pairs)
    size = lambda array: np.linalg.norm(np.nan_to_num(array))  # noqa: E731
    return np.array([size(ours - theirs) / max(size(theirs), 1e-30) for ours, theirs in pairs])


def assert_like_the_loop(form, given):
    assert (errors(by_kernels(form, given), by_loop(form, given)) < 5e-3).all()


@pytest.mark.parametrize("case", CASES)
def test_each_form_gives_what_the_loop_gives(case):
    form, extras = CASES[case]
    assert_like_the_loop(form, [*arrays(), *extras])


def test_padding_gets_no_weight_from_a_last_row_whose_scores_are_all_far_below_zero():
    q, k, *others = arrays(batch=(1,), groups=1)
    q[0, -1, ..., 0], k[..., 0] = -64, 8
    assert all(np.isfinite(each).all() for each in by_kernels(PLAIN, [q, k, *others]))


@pytest.mark.parametrize(("features", "values"), [(80, 80), (192, 128), (256, 256)])
def test_heads_of_any_width(features, values):
    assert_like_the_loop(MASKED, [*arrays(batch=(1,), groups=1, features=features, values=values), *CAUSAL])


def test_one_program_sums_over_the_heads_that_share_its_keys(monkeypatch):
    monkeypatch.setattr(hopper_attention, "_ENOUGH_PROGRAMS", 1)
    given, bias = arrays(batch=(), queries=70, keys=256, heads=2, groups=3), DRAW.normal(size=(2, 3, 1, 256))
    assert_like_the_loop(PLAIN, given)
    assert_like_the_loop(PLAIN._replace(has_bias=True), [*given, np.float32(bias)])


@pytest.mark.parametrize("operand", range(4))
def test_a_nan_passes_through_hidden_blocks_as_it_does_in_plain_code(operand):
    given, form = arrays(batch=(1,), groups=1), MASKED
    given[operand][0, 140, 0, ..., 3] = np.nan
    assert (errors(by_kernels(form, [*given, *CAUSAL]), textbook(form, *given, *CAUSAL)) < 5e-3).all()


def test_hidden_keys_get_weight_where_the_scores_come_near_the_fill():
    q, k, *others = arrays(batch=(1,), groups=1)
    q[..., 0], k[..., 0] = 224, -224
    assert_like_the_loop(MASKED._replace(fill=-1e4, rounds_weights=False), [q, k, *others, *CAUSAL])


def test_huge_scores_stay_finite():
    q, k, *others = arrays(batch=(1,), groups=1)
    assert all(np.isfinite(each).all() for each in by_kernels(MASKED, [q * 2**20, k * 2**20, *others, *CAUSAL]))


@pytest.mark.parametrize("rounds_weights", [True, False])
@pytest.mark.parametrize("inputs", ["saturated", "offset"])
def test_the_gradients_are_as_exact_as_the_loops(inputs, rounds_weights):
    q, k, v, dout = arrays(batch=(1,), groups=1)
    if inputs == "saturated":  # The first key takes 99.99% of each row's weight.
        q[..., 0], k[..., 0], k[:, 0, :, 0] = 8, 0, 9
    else:
        k[..., :8] += 16
        v[..., :8] += 16
    form, given = MASKED._replace(rounds_weights=rounds_weights), [q, k, v, dout, *CAUSAL]
    ours, loops = (errors(run(form, given), textbook(form, *given)) for run in (by_kernels, by_loop))
    assert (ours < 1.5 * loops + 2e-3).all()


def test_copies_of_a_query_get_the_same_bits_in_masked_blocks_and_in_clear_ones():
    q, k, v, dout = arrays(groups=1)
    q[:], dout[:] = q[:, :1], dout[:, :1]
    out, dq, *_ = by_kernels(MASKED._replace(fill=-1e9), [q, k, v, dout, *PACKED])
    assert all((each[1, :150] == each[1, 0]).all() and (each[0, 40:270] == each[0, 40]).all() for each in (out, dq))


def test_only_the_blocks_at_a_windows_edges_are_masked():
    index = jnp.arange(1024, dtype=np.int32).reshape(1, 1, -1)
    blocks = Blocks.of(Masks(index - 384, index, index), 1024, [jnp.ones((1, 1024, 1, 8))] * 3, MASKED)
    assert blocks.for_queries(128)[0, [0, 2, 7]].tolist() == [[0, 1, 1, 1], [0, 0, 2, 3], [4, 5, 7, 8]]
    assert blocks.for_keys(64)[0, 1].tolist() == [2, 4, 8, 10]


def test_the_emulator_notices_a_slot_that_is_released_before_its_matmul_has_ended(monkeypatch):
    monkeypatch.setitem(hopper.STAND_INS, "wgmma_wait", lambda _: None)
    monkeypatch.setattr(hopper_sweep, "_MOST_SLOTS", 1)
    with pytest.raises(AssertionError):
        assert_like_the_loop(PLAIN, arrays(batch=(1,), groups=1))
