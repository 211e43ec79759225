"""Translates the negative log-likelihood, which ends every cross-entropy, other losses, and distances."""

from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import optax
import torch

from meshcut.frontend.torch.operators.helpers import Array, iota, positions, require_probabilities
from meshcut.frontend.torch.operators.reductions import vector_norm
from meshcut.frontend.torch.symbolic.dtypes import widened, working
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, decomposed, entry, translation

_NONE, _MEAN = 0, 1
"""PyTorch's numbers for the ways to reduce a loss. The third is a sum."""
_NEVER = -1e30
"""Stands for the logarithm of 0 in Optax's CTC loss, which would make a NaN of an infinity."""


def _labels(x: Array, target: Array, weight: Array | None, ignore_index: int) -> tuple[int, Array, Array]:
    """Returns the dimension of the classes, a one-hot mask of the labels, and their weights."""
    dim = min(x.ndim - 1, 1)
    target = target.reshape(x.shape[:dim] + x.shape[dim + 1 :])
    counts = (target if target.dtype == np.int64 else target.astype(np.int32)) != ignore_index
    labels = positions(jnp.where(counts, target, 0), x.shape[dim])
    weights = counts.astype(working(x.dtype)) if weight is None else jnp.where(counts, widened(weight)[labels], 0)
    return dim, iota(x.shape, dim) == jnp.expand_dims(jnp.where(counts, labels, -1), dim), weights


@translation("nll_loss_forward nll_loss2d_forward")
def nll_loss(x: Array, target: Array, weight: Array | None, reduction: int, ignore_index: int) -> tuple[Any, Any]:
    """Picks each label's term with a mask, which fuses with the softmax and splits along the classes like any sum."""
    dim, is_label, weights = _labels(x, target, weight, ignore_index)
    losses = -jnp.where(is_label, widened(x), 0).sum(dim) * weights
    if reduction == _NONE:
        return losses, weights if x.ndim == 1 else 0
    return losses.sum() / (weights.sum() if reduction == _MEAN else 1), weights.sum()


@translation("nll_loss_backward nll_loss2d_backward")
def nll_loss_backward(
    gradient: Array, x: Array, target: Array, weight: Array | None, reduction: int, ignore_index: int, total: Array
) -> Array:
    dim, is_label, weights = _labels(x, target, weight, ignore_index)
    gradient = widened(gradient) / widened(total) if reduction == _MEAN else widened(gradient)
    return jnp.where(is_label, jnp.expand_dims(-gradient * weights, dim), 0)


@translation("binary_cross_entropy")
def binary_cross_entropy(x: Array, target: Array, *rest: Any) -> Any:
    """Adds the checks that PyTorch's decomposition leaves out."""
    require_probabilities(x)
    require_probabilities(target)
    return decomposed(torch.ops.aten.binary_cross_entropy.default, jnp.clip(x, 0, 1), target, *rest)


@translation("_ctc_loss")
def ctc_loss(
    x: Array, labels: Array, lengths: Any, counts: Any, blank: int = 0, zero_infinity: bool = False
) -> tuple[Array, Array]:
    """Returns each example's loss, and its gradient where PyTorch returns what it would compute that from."""
    lengths, counts = (jnp.asarray(each).astype(np.int32).reshape(-1, 1) for each in (lengths, counts))
    if labels.ndim == 1:  # The examples' labels are concatenated.
        labels = jnp.take(labels, counts.cumsum(0) - counts + iota([1, len(labels)], 1), mode="clip")
    has_gradient = x.swapaxes(0, 1) != -np.inf
    x, is_label = jnp.maximum(widened(x), _NEVER).swapaxes(0, 1), iota(labels.shape, 1) < counts
    is_frame = iota(x.shape[:2], 1) < lengths
    labels = positions(jnp.where(is_label, labels, blank), x.shape[2])
    repeats = (is_label[:, 1:] & (labels[:, 1:] == labels[:, :-1])).sum(1, keepdims=True)
    is_possible = (counts + repeats <= lengths)[:, 0]

    def normalized(x: Array) -> Any:
        no_frame, no_label = (~is_frame).astype(x.dtype), (~is_label).astype(x.dtype)
        return optax.ctc_loss(x, no_frame, labels, no_label, blank_id=blank, log_epsilon=_NEVER)

    losses, pull_back = jax.vjp(normalized, x)
    is_possible &= ~(losses > -_NEVER / 2)
    totals = jnp.where(is_frame, jax.nn.logsumexp(x, 2), 0)  # They are 0, if `x` is a log-softmax as it should be.
    gradient = jnp.where(has_gradient, pull_back(jnp.ones_like(losses))[0] + jnp.exp(x) - jax.nn.softmax(x), jnp.nan)
    gradient = jnp.where(is_possible[:, None, None], gradient, 0 if zero_infinity else jnp.nan)
    gradient = jnp.where(is_frame[..., None], gradient, 0).swapaxes(0, 1)
    return jnp.where(is_possible, losses - totals.sum(1), jnp.inf), gradient


entry(SHAPE_RULES, "_ctc_loss")(lambda x, *_: (x.new_empty(x.shape[1]), x.new_empty(x.shape)))
entry(SHAPE_RULES, "_ctc_loss_backward")(lambda gradient, x, *_: x.new_empty(x.shape))
translation("_ctc_loss_backward")(lambda gradient, *rest: gradient[:, None] * rest[5])


@translation("_cdist_forward")
def distances(x: Array, y: Array, p: float, compute_mode: Any = None) -> Array:
    difference = widened(x)[..., :, None, :] - widened(y)[..., None, :, :]
    return vector_norm(difference, p, -1) if p else jnp.sign(jnp.abs(difference)).sum(-1)  # A norm would count a NaN.


@translation("_cdist_backward")
def distances_backward(gradient: Array, x: Array, y: Array, p: float, distance: Array) -> Any:
    difference, distance = widened(x)[..., :, None, :] - widened(y)[..., None, :, :], widened(distance)[..., None]
    size = jnp.abs(difference)
    slope = size == distance if p == np.inf else jnp.where(size == 0, 0, (size / distance) ** (p - 1))
    return (gradient[..., None] * jnp.sign(difference) * slope).sum(-2) if p and difference.size else 0


@translation("_pdist_forward")
def pairwise_distances(x: Array, p: float = 2) -> Array:
    return distances(x, x, p)[np.triu_indices(len(x), 1)]


@translation("_pdist_backward")
def pairwise_distances_backward(gradient: Array, x: Array, p: float, distance: Array) -> Any:
    def square(upper: Array) -> Array:
        half = jnp.zeros((len(x), len(x)), upper.dtype).at[np.triu_indices(len(x), 1)].set(upper)
        return half + half.T

    return distances_backward(square(gradient), x, x, p, square(distance))


def _hinge(x: Array, counts: Array) -> Array:
    """As in PyTorch's kernels, only a positive term counts. So a NaN is left out, and a zero has no gradient."""
    return jnp.where(counts & (x > 0), x, 0)


def _reduced(losses: Array, reduction: int) -> Array:
    return losses if reduction == _NONE else losses.mean() if reduction == _MEAN else losses.sum()


@translation("multi_margin_loss")
def multi_margin_loss(
    x: Array, target: Array, p: int = 1, margin: float = 1, weight: Array | None = None, reduction: int = _MEAN
) -> Array:
    x = jnp.atleast_2d(widened(x))
    labels = positions(target.reshape(-1, 1), x.shape[1])
    is_label = iota(x.shape, 1) == labels
    excess = _hinge(margin - jnp.where(is_label, x, 0).sum(1, keepdims=True) + x, ~is_label) ** int(p)
    return _reduced((excess if weight is None else excess * widened(weight).ravel()[labels]).mean(1), reduction)


@translation("multilabel_margin_loss_forward")
def multilabel_margin_loss(x: Array, target: Array, reduction: int) -> tuple[Array, Array]:
    """Returns the loss, and which classes are labels. A row's labels end at its first negative one, and may repeat."""
    x, target = jnp.atleast_2d(widened(x)), jnp.atleast_2d(target)
    is_listed = jnp.cumsum(target < 0, 1, np.int32) == 0
    labels = positions(jnp.where(is_listed, target, 0), x.shape[1])
    repeats = (is_listed[..., None] & (labels[..., None] == iota(x.shape[1:], 0))).sum(1, x.dtype)
    excess = _hinge(1 - x[..., None] + x[:, None], (repeats[..., None] > 0) & (repeats[:, None] == 0))
    return _reduced((excess.sum(2) * repeats).mean(1), reduction), repeats > 0


def _margin_loss_backward(loss: Callable[..., Array], gradient: Array, x: Array, *rest: Any) -> Any:
    losses, pull_back = jax.vjp(lambda x: loss(x, *rest), x)
    return pull_back(widened(gradient).reshape(losses.shape))[0]


_MARGIN_LOSSES: dict[str, Callable[..., Array]] = {
    "multi_margin_loss_backward": multi_margin_loss,
    "multilabel_margin_loss_backward": lambda *args: multilabel_margin_loss(*args[:3])[0],
}
for _name, _loss in _MARGIN_LOSSES.items():
    translation(_name)(partial(_margin_loss_backward, _loss))
    entry(SHAPE_RULES, _name)(lambda gradient, x, *_: x.new_empty(x.shape))
