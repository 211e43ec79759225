"""Defines the blocks from which the fuzzer builds layers. Each maps activations [batch, position, width] to the same.

Many compare a value with a statistic of itself, as in `x == x.max()` or `x >= kth_largest(x)`. Such a comparison sits
exactly on its boundary for every input, so it flips whenever its two sides come from copies with other last bits.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
from jax import lax
from jax.experimental import pallas as pl

EXPERTS = 4
VARIANTS = 12
"""A block's `variant` is a number below this, from which it takes its own choices."""
BIASED = VARIANTS - 1
"""The variant of sorted experts that have biases."""


class Block(NamedTuple):
    """A function of (x, variant, key, **weights). It returns new activations, or those and a term for the loss."""

    apply: Callable[..., Any]
    weights: dict[str, str]
    """The shape of each weight, in letters: d is the width, f the hidden width, e the experts and k a window."""
    is_smooth: bool
    """Whether it makes no choice that rounding to bfloat16 would change for a large part of the result."""
    is_late: bool
    """Whether it was added after seeds had been cited in tests and journals, so that those seeds must not draw it."""


BLOCKS: dict[str, Block] = {}


def block(is_smooth: bool = False, is_late: bool = False, **weights: str):
    def register(apply):
        BLOCKS[apply.__name__] = Block(apply, weights, is_smooth, is_late)
        return apply

    return register


def _pick(variant, *options):
    return options[variant % len(options)]


def _mixed(x, w):
    """Ends in a product and a sum, which XLA may or may not fuse into one instruction that rounds once."""
    return jax.nn.silu(x @ w) * x + 0.3 * x


def _straight_through(x, rounded):
    return lax.stop_gradient(rounded) + (x - lax.stop_gradient(x))


# Dense layers, norms and mixing along the sequence.


@block(is_smooth=True, up="df", down="fd")
def mlp(x, variant, key, up, down):
    return _pick(variant, jax.nn.gelu, jnp.tanh, jax.nn.silu)(x @ up) @ down


@block(up="df", down="fd")
def piecewise_linear_mlp(x, variant, key, up, down):
    activation = _pick(variant, jax.nn.relu, jax.nn.leaky_relu, jax.nn.hard_tanh, lambda h: jnp.clip(h, -0.5, 1))
    return activation(x @ up) @ down


@block(is_smooth=True, scale="d", w="dd")
def norm(x, variant, key, scale, w):
    axes = _pick(variant, 2, 2, (0, 1), 1)
    centred = x - x.mean(axes, keepdims=True) if variant % 3 else x
    return (centred * lax.rsqrt((centred**2).mean(axes, keepdims=True) + 0.1) * scale) @ w


def _attend(x, query, value, weigh):
    heads = (*x.shape[:2], 2, -1)
    scores = jnp.einsum("bshd,bthd->bhst", (x @ query).reshape(heads), x.reshape(heads)) / x.shape[-1]
    return jnp.einsum("bhst,bthd->bshd", weigh(scores), (x @ value).reshape(heads)).reshape(x.shape)


@block(is_smooth=True, query="dd", value="dd")
def attention(x, variant, key, query, value):
    def weigh(scores):
        weights = jax.nn.softmax(jnp.where(jnp.tri(x.shape[1], dtype=bool), scores, -1e4) if variant % 2 else scores)
        return weights if variant % 3 else weights * jax.random.bernoulli(key, 0.8, weights.shape)

    return _attend(x, query, value, weigh)


@block(query="dd", value="dd")
def sparse_attention(x, variant, key, query, value):
    def top_few(scores):
        return jax.nn.softmax(jnp.where(scores >= lax.top_k(scores, 3)[0][..., -1:], scores, -1e4))

    def relative_to_the_best(scores):
        return jnp.exp(scores - scores.max(-1, keepdims=True)) / x.shape[1]

    return _attend(x, query, value, _pick(variant, top_few, relative_to_the_best))


@block(is_smooth=True, kernel="kdd")
def convolution(x, variant, key, kernel):
    padding = _pick(variant, "SAME", [(len(kernel) - 1, 0)])
    return jnp.tanh(lax.conv_general_dilated(x, kernel, (1,), padding, dimension_numbers=("NWC", "WIO", "NWC")))


@block(is_smooth=True, w="dd")
def recurrence(x, variant, key, w):
    def cell(state, row):
        state = jnp.tanh(0.5 * state @ w + row)
        return state, state

    return lax.scan(cell, jnp.zeros_like(x[:, 0]), x.swapaxes(0, 1), reverse=bool(variant % 2))[1].swapaxes(0, 1)


@block(is_smooth=True, w="dd")
def dropout(x, variant, key, w):
    shape = _pick(variant, x.shape, x.shape, (len(x), 1, 1))
    return jnp.where(jax.random.bernoulli(key, 0.75, shape), jnp.tanh(x @ w) / 0.75, 0)


# Maxima and minima, whose gradients test for equality.


@block(w="dd")
def scale_by_maximum(x, variant, key, w):
    return 2 * x / abs(_mixed(x, w)).max(_pick(variant, (1, 2), 2, (1, 2), (0, 1), 1, None), keepdims=True)


@block(w="dd")
def scale_to_range(x, variant, key, w):
    h, axes = _mixed(x, w), _pick(variant, 2, (1, 2), (0, 1))
    low, high = h.min(axes, keepdims=True), h.max(axes, keepdims=True)
    return (h - low) / (high - low) - 0.5


@block(up="df", down="fd")
def maxout(x, variant, key, up, down):
    h = _pick(variant, jnp.sin, jax.nn.relu)(x @ up)  # After a ReLU, many of the maxima are exact ties.
    pairs = h.reshape(*x.shape[:2], 2, -1)
    return jnp.concatenate([pairs.max(2), pairs.min(2)], -1) @ down


@block(w="dd")
def max_pool(x, variant, key, w):
    return lax.reduce_window(_mixed(x, w), -jnp.inf, lax.max, (1, 2 + variant % 2, 1), (1, 1, 1), "SAME") / 2


# Routing.


@block(router="de", experts="edd")
def top_k_experts(x, variant, key, router, experts):
    probabilities = jax.nn.softmax(x @ router)
    gates, chosen = lax.top_k(probabilities, 2)
    slots = jax.nn.one_hot(chosen, EXPERTS, dtype=x.dtype)
    if variant % 2:  # Each expert has a capacity, and drops the tokens that come after it is full.
        slots *= jnp.cumsum(slots, 1) <= x.shape[1] // 3
    outputs = jnp.tanh(jnp.einsum("bsd,edf->bsef", x, experts))
    balance = (slots.mean((0, 1, 2)) * probabilities.mean((0, 1))).sum()
    return jnp.einsum("bsk,bske,bsef->bsf", gates, slots, outputs), balance


@block(router="de", experts="edd")
def best_expert(x, variant, key, router, experts):
    scores = jnp.tanh(x @ router / 2) * 1.5 + x[..., :EXPERTS] * 0.3
    is_best = scores == scores.max(-1, keepdims=True) if variant % 2 else jax.nn.one_hot(scores.argmax(-1), EXPERTS)
    return jnp.einsum("bse,bsd,edf->bsf", is_best.astype(x.dtype) * jax.nn.sigmoid(scores), x, experts)


@block(router="de", experts="edd")
def experts_choose_tokens(x, variant, key, router, experts):
    def route(tokens):
        gates, chosen = lax.top_k(jax.nn.softmax(tokens @ router).T, len(tokens) // 3)
        outputs = jnp.tanh(tokens[chosen] @ experts) * gates[..., None]
        return jnp.zeros_like(tokens).at[chosen].add(outputs)

    return jax.vmap(route)(x) if variant % 3 else route(x.reshape(-1, x.shape[-1])).reshape(x.shape)


@block(router="de", experts="edd")
def sorted_experts(x, variant, key, router, experts):
    tokens = x.reshape(-1, x.shape[-1])
    probabilities = jax.nn.softmax(tokens @ router)
    chosen = probabilities.argmax(-1)
    order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=EXPERTS).astype(jnp.int32)
    outputs = lax.ragged_dot(tokens[order], experts, sizes)
    outputs = (outputs + experts[:, 0][chosen[order]] if variant == BIASED else outputs)[jnp.argsort(order)]
    return (jnp.tanh(outputs) * probabilities.max(-1, keepdims=True)).reshape(x.shape)


@block(codes="fd")
def nearest_code(x, variant, key, codes):
    distances = (codes**2).sum(-1) - 2 * x @ codes.T
    return _straight_through(x, codes[distances.argmin(-1)]), 0.1 * distances.min(-1).mean()


# Sorts, thresholds and rounding.


@block(w="dd")
def sort(x, variant, key, w):
    return jnp.tanh(jnp.sort(_mixed(x, w), _pick(variant, 2, 1)))


@block(w="dd")
def threshold(x, variant, key, w):
    h, middle = _mixed(x, w), x.shape[-1] // 2
    level = _pick(
        variant,
        lambda: lax.top_k(h, middle)[0][..., -1:],
        lambda: jnp.sort(h)[..., middle, None],
        lambda: h.mean(),
        lambda: 0.25,
    )()
    return jnp.tanh(jnp.where(h >= level if variant % 3 else h > level, h, 0))


@block(w="dd", out="dd")
def quantize(x, variant, key, w, out):
    h = _mixed(x, w)
    scale = lax.stop_gradient(abs(h).max(_pick(variant, 2, (1, 2), None), keepdims=True))
    rounding = _pick(variant, jnp.round, jnp.round, lambda y: y.astype(jnp.int8).astype(y.dtype), jnp.floor)
    if rounding is not jnp.round:
        scale *= 1.01  # Whether x / x is exactly 1 is up to the compiler.
    return _straight_through(h / scale * 3, rounding(h / scale * 3)) @ out / 2


@block(is_late=True, w="dd")
def float8_matmul(x, variant, key, w):
    """Rounds only the weights, since among so many activations one is always near a step."""
    scale = lax.stop_gradient(abs(w).max(_pick(variant, 0, None), keepdims=True))
    codes = lax.stop_gradient(w / scale).astype(_pick(variant // 2, jnp.float8_e4m3fn, jnp.float8_e5m2))
    return jnp.tanh(x @ codes.astype(x.dtype) * scale + x @ (w - lax.stop_gradient(w)))


@block(w="dd")
def rank_after_rounding(x, variant, key, w):
    """Ranks numbers of which many are exactly equal, so the order in which ties are broken shows."""
    h, axis = _mixed(x, w), _pick(variant, 2, 1)
    levels = jnp.moveaxis(lax.stop_gradient(jnp.round(h)), axis, -1) + 8
    chosen = lax.top_k(levels, 2)[1] if variant % 3 else levels.argmax(-1, keepdims=True)
    return jnp.tanh(x * jnp.take_along_axis(h, jnp.moveaxis(chosen, -1, axis), axis).mean(axis, keepdims=True))


def third_largest_by_bisection(h):
    """Finds the element to its last bit by counting, so no arithmetic leads from the one to the other."""

    def halve(_, bounds):
        low, high = bounds
        middle = (low + high) / 2
        is_low = (lax.stop_gradient(h) >= middle).sum(-1, keepdims=True) >= 3
        return jnp.where(is_low, middle, low), jnp.where(is_low, high, middle)

    limit = jnp.full_like(h[..., :1], 64)
    return lax.fori_loop(0, 10 * h.dtype.itemsize, halve, (-limit, limit))[0]


@block(w="dd")
def search_for_threshold(x, variant, key, w):
    h = _mixed(x, w)
    return jnp.tanh(jnp.where(h >= third_largest_by_bisection(h), h, 0))


@block(w="dd")
def distance_from_the_best(x, variant, key, w):
    """No comparison reads these ties. A function that is singular there magnifies them."""
    h, axes = lax.stop_gradient(_mixed(x, w)), _pick(variant, 2, 1, (1, 2), (0, 1))
    low, high = h.min(axes, keepdims=True), h.max(axes, keepdims=True)
    gap = _pick(variant // 4, h - low, 1 - jnp.exp(h - high), h + (-h).max(axes, keepdims=True))
    weight = _pick(variant, gap**0.1, 1e-20 / gap.clip(1e-20), jnp.exp(-gap * 1e20))
    return jnp.tanh(x @ w) * weight


@block(w="dd")
def steep_softmax(x, variant, key, w):
    """The logits are so large that a last bit between one of them and their maximum overflows the exponential."""
    h = lax.stop_gradient(_mixed(x, w))
    logits = _pick(variant, lambda: h * 1e10 @ w, lambda: -((h[..., None] * w / 1e-5) ** 2).sum(-1))()
    return (x * lax.stop_gradient(jax.nn.softmax(logits, _pick(variant // 2, 0, 1, 2)))) @ w


@block(w="dd")
def distances(x, variant, key, w):
    """The distance from a position to itself is exactly zero, whatever sums and products it then goes through."""
    h = _mixed(x, w)
    others = _pick(variant, lambda: h[:, None], lambda: h[:, None, ::2], lambda: h[:, None, [0, 3]])()
    differences = h[:, :, None] - others
    squares = ((differences @ w if variant % 2 else differences) ** 2).mean(-1)
    return h * jnp.where(squares > 0, 1 / (1 + squares), 0).mean(-1, keepdims=True)


@block(is_late=True, w="dd")
def guarded_singularity(x, variant, key, w):
    """The diagonal is rounding noise around zero. It is masked out in the end, so only a NaN there can show."""
    h = _mixed(x, w)
    squares = (h * h).sum(-1)
    sums = squares[:, :, None] + squares[:, None]
    d = (sums - 2 * h @ h.mT) / (sums + 1)
    guarded = _pick(
        variant,
        lambda: jnp.where(d > 0, jnp.sqrt(jnp.where(d > 0, d, 1)), 0),
        lambda: jnp.log(jnp.where(d > 0, d, 1)) / 4,
        lambda: jnp.sqrt((clipped := jnp.maximum(d, 0)) + (clipped == 0) * 1e-16) * (clipped != 0),
        lambda: jnp.arccos(jnp.where((1 - d) ** 2 < 1, 1 - d, 0)),
    )()
    return jnp.where(jnp.eye(x.shape[1], dtype=bool), 0, jnp.cos(guarded)) @ h / x.shape[1]


@block(w="dd")
def rank_equal_sums(x, variant, key, w):
    """Two rows of a scatter-add that get the same terms in the same order tie, however their ranking is written."""
    h = _mixed(x, w)
    rows = jnp.arange(len(x) * x.shape[1]).reshape(x.shape[:2]) % 3
    z = jnp.zeros_like(x, shape=(6, x.shape[-1])).at[jnp.concatenate([rows, rows + 3])].add(jnp.concatenate([h, h]))
    ranks = _pick(variant, lambda: (z[:, None] > z).sum(1), lambda: z >= jnp.sort(z, 0)[3], lambda: z == z.max(0))
    return jnp.tanh(h) * ranks().astype(x.dtype).mean(0) / 2


# Branches and loops.


@block(is_smooth=True, up="df", down="fd")
def skip_at_random(x, variant, key, up, down):
    return lax.cond(jax.random.bernoulli(key, 0.7), lambda: jnp.tanh(x @ up) @ down, lambda: x / 2)


@block(w="dd")
def branch_on_data(x, variant, key, w):
    branches = [lambda x: scale_by_maximum(x, 0, key, w), lambda x: jnp.sin(x @ w), lambda x: x / 2]
    if variant % 3 == 0:
        return jax.vmap(lambda row: lax.cond(row.mean() > 0, *branches[1:], row))(x)
    return lax.switch(x.mean((0, 1))[:3].argmax(), branches, x)


@block(w="dd")
def halve_until_small(x, variant, key, w):
    h = _mixed(x, w)
    watched = lax.stop_gradient(_pick(variant, h, w))
    scale = lax.while_loop(lambda scale: abs(watched * scale).max() > 1, lambda scale: scale / 2, jnp.ones((), x.dtype))
    return h * scale


@block(is_smooth=True, w="dd")
def fixed_point(x, variant, key, w):
    return lax.fori_loop(0, 2 + variant % 2, lambda _, z: jnp.tanh(z @ w / 2 + x), x)


# Pallas kernels.


def _by_example(kernel, result, *operands):
    def spec(array):
        return pl.BlockSpec((1, *array.shape[1:]), lambda example: (example, 0, 0))

    shape, in_specs = jax.ShapeDtypeStruct(result.shape, result.dtype), [spec(each) for each in operands]
    call = pl.pallas_call(kernel, shape, grid=(len(result),), in_specs=in_specs, out_specs=spec(result), interpret=True)
    return call(*operands)


def _row_maxima_forward(h):
    def kernel(h, maxima):
        maxima[...] = h[...].max(-1, keepdims=True)

    maxima = _by_example(kernel, h[..., :1], h)
    return maxima, (h, maxima)


def _row_maxima_backward(residuals, cotangent):
    def kernel(h, maxima, cotangent, gradient):
        gradient[...] = jnp.where(h[...] == maxima[...], cotangent[...], 0)

    return (_by_example(kernel, residuals[0], *residuals, cotangent),)


_row_maxima = jax.custom_vjp(lambda h: _row_maxima_forward(h)[0])
_row_maxima.defvjp(_row_maxima_forward, _row_maxima_backward)


@block(w="dd")
def maximum_in_a_kernel(x, variant, key, w):
    return jnp.tanh(x * _row_maxima(_mixed(x, w)))


def _gate_forward(h, x):
    def kernel(h, x, gated):
        gated[...] = jnp.sin(h[...]) * x[...]

    return _by_example(kernel, x, h, x), (h, x)


def _gate_backward(residuals, cotangent):
    h, x = residuals
    return _gate_forward(h + jnp.pi / 2, x * cotangent)[0], _gate_forward(h, cotangent)[0]


_gate = jax.custom_vjp(lambda h, x: _gate_forward(h, x)[0])
_gate.defvjp(_gate_forward, _gate_backward)


@block(is_smooth=True, w="dd")
def gate_in_a_kernel(x, variant, key, w):
    return _gate(x @ w, jnp.tanh(x))
