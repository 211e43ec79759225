"""Fused attention agrees with the textbook's formula and its gradient, in each lowering and under each split."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.rules.attention import blockwise
from meshcut.rules.attention.operation import Band, Form, attention_backward_p, attention_p
from tests.support.partitioned import (
    assert_all_close,
    one_factor_program,
    outline,
    problem_of,
    run_on_one_device,
    run_poisoned,
)

LENGTH = 22
ROWS, COLUMNS = (np.arange(LENGTH, dtype=np.int32).reshape(1, 1, 1, *shape) for shape in [(-1, 1), (1, -1)])
DOCUMENTS = np.int32([[0] * 9 + [1] * 13, [3] * 17 + [4] * 5])
IS_REAL = np.int32([[1] * LENGTH, [0] * 10 + [1] * 12])[:, None, None, None]
ONE = np.ones((1,) * 5, np.int32)
CAUSAL = [ROWS - LENGTH, ROWS, COLUMNS]
LEFT_PADDED = [*CAUSAL, ONE, ONE, IS_REAL]
KNOWN = Form(0.4, ranges=1, band=Band(1 - LENGTH, 0), density=0.52, may_have_empty_rows=False)
PADDED = KNOWN._replace(ranges=2, may_have_empty_rows=True)

CASES = {
    "unmasked": (Form(0.4), []),
    "causal": (KNOWN._replace(fill=-1e4), CAUSAL),
    "window": (KNOWN._replace(band=Band(-3, 0), density=0.17), [ROWS - 3, ROWS, COLUMNS]),
    "packed": (
        KNOWN._replace(ranges=2, fill=-1e9, adds_fill=True),
        [*CAUSAL, *[DOCUMENTS[:, None, None, :, None]] * 2, DOCUMENTS[:, None, None, None]],
    ),
    "empty rows are means": (PADDED._replace(fill=-3e38), LEFT_PADDED),
    "empty rows have gradients": (PADDED._replace(fill=-3e38, adds_fill=True), LEFT_PADDED),
    "empty rows are zero": (PADDED._replace(zeroes_empty_rows=True), LEFT_PADDED),
    "any mask": (Form(0.4, has_mask=True, fill=-1e9), [(ROWS * 7 + COLUMNS) % 5 < ROWS % 4]),
    "only padding is empty": (Form(0.4, has_mask=True), [(ROWS * 7 + COLUMNS) % 5 < 2]),
    "a high fill": (KNOWN._replace(fill=-2.0), CAUSAL),
    "a small added fill": (PADDED._replace(fill=-3.0, adds_fill=True), LEFT_PADDED),
    "a cap and sinks": (
        PADDED._replace(cap=1.5, has_sink=True),
        [*LEFT_PADDED, np.arange(6, dtype=np.float32).reshape(1, 2, 3, 1, 1)],
    ),
    "a bias": (KNOWN._replace(has_bias=True), [np.float32(COLUMNS - ROWS) / 4, *CAUSAL]),
    "a bias after the mask": (
        KNOWN._replace(has_bias=True, biases_fill=True, fill=-2.0),
        [np.float32(COLUMNS) / 4, *CAUSAL],
    ),
}


def arrays():
    shapes = [(2, LENGTH, 2, 3, 8), (2, LENGTH, 2, 8), (2, LENGTH, 2, 8), (2, LENGTH, 2, 3, 8)]
    return [np.random.default_rng(seed).standard_normal(shape, np.float32) for seed, shape in enumerate(shapes)]


def textbook(form, extras, q, k, v, dout):
    bias, mask, ranges, sink = form.extras(extras)
    allowed = np.ones((1,) * 5, bool) if mask is None else mask
    for low, high, position in ranges:
        allowed = allowed & (low <= position) & (position <= high)

    def attention(q, k, v):
        x = jnp.einsum("bshgd,bthd->bhgst", q, k) * form.scale
        x = (form.cap * jnp.tanh(x / form.cap) if form.cap else x) + (0 if bias is None else bias)
        scores = jnp.where(
            allowed, x, x + form.fill if form.adds_fill else form.fill + (bias if form.biases_fill else 0)
        )
        sees = allowed.any(-1, keepdims=True) | (not form.zeroes_empty_rows)
        sinks = jnp.broadcast_to(-np.inf if sink is None else sink, (*x.shape[:-1], 1))
        weights = jax.nn.softmax(jnp.concatenate([jnp.where(sees, scores, 0), sinks], -1))[..., :-1]
        return jnp.einsum("bhgst,bthe->bshge", weights * sees, v)

    out, pull_back = jax.vjp(attention, q, k, v)
    return [out, *pull_back(dout), *[jnp.einsum("bshge,bshge->bhgs", out, dout)] * form.has_sink]


def wanted(case, given):
    return run_on_one_device(partial(textbook, *CASES[case]), given)


def fused(case, q, k, v, dout, forward=attention_p.bind, backward=attention_backward_p.bind):
    form, extras = CASES[case][0], list(map(jnp.asarray, CASES[case][1]))
    made = forward(q, k, v, *extras, form=form)
    return [made[0], *backward(q, k, v, *made, dout, *extras, form=form, out_dtype=q.dtype)]


def assert_right(case, given, **lowering):
    got = run_on_one_device(partial(fused, case, **lowering), given)
    assert_all_close(got, wanted(case, given), 2e-5, case)


@pytest.fixture
def small_blocks(monkeypatch):
    monkeypatch.setattr(blockwise, "SMALLEST_SIDE", 8)
    monkeypatch.setattr(blockwise, "LARGEST_SIDE", 8)


@pytest.mark.parametrize("case", CASES)
def test_the_loop_over_blocks(case, small_blocks):
    assert_right(case, arrays())


def test_a_nan_in_a_masked_block_spreads_as_it_does_in_plain_code(small_blocks):
    given = arrays()
    given[2][0, -1, 0, 3] = np.nan
    assert np.isnan(wanted("causal", given)[0][0, 0, 0, :, 3]).all()
    assert_right("causal", given)


@pytest.mark.parametrize("factor", range(4))
@pytest.mark.parametrize("case", ["window", "empty rows have gradients", "only padding is empty", "a cap and sinks"])
def test_each_factor_may_be_split_unevenly(case, factor):
    problem = problem_of(partial(fused, case), arrays(), {"x": 4})
    program = one_factor_program(problem, ["attention", "attention_backward"], factor)
    assert_all_close(run_poisoned(program, arrays()), wanted(case, arrays()), 2e-5, outline(program))


def test_devices_that_split_causal_queries_trade_half_of_them_and_those_of_a_window_need_not():
    for case, trades in [("causal", True), ("window", False)]:
        program = one_factor_program(problem_of(partial(fused, case), arrays(), {"x": 2}), ["attention"], 1)
        (made,) = (each for each in program.main.walk() if hasattr(each, "op") and each.op.name == "attention")
        assert bool(made.transfers) == trades
