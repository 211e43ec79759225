"""Attention and its gradients, on a batch with left padding and repeated tokens."""

from dataclasses import dataclass
from functools import reduce
from typing import ClassVar

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.passes import FuseAttention
from tests.fuzz.exactness.running import with_rewrite

FEATURES = 16
MASKS = {  # Each takes the positions and the tokens of the queries and of the keys.
    "causal": lambda i, j, a, b: i >= j,
    "strict": lambda i, j, a, b: i > j,
    "window": lambda i, j, a, b: i - j < 7,
    "keys": lambda i, j, a, b: b,
    "queries": lambda i, j, a, b: a,
    "others": lambda i, j, a, b: ~b,
    "alike": lambda i, j, a, b: a == b,
}


def _top(scores):
    return lax.stop_gradient(scores.max(-1, keepdims=True))


def _divided(terms, least=None):
    total = terms.sum(-1, keepdims=True)
    return terms / (total if least is None else jnp.maximum(total, least))


SOFTMAXES = {  # Each takes the masked scores, the last mask, the scores before the masks, and the narrow type.
    "library": lambda x, mask, raw, narrow: jax.nn.softmax(x),
    "by hand": lambda x, mask, raw, narrow: _divided(jnp.exp(x - _top(x))),
    "logarithm": lambda x, mask, raw, narrow: jnp.exp(jax.nn.log_softmax(x)),
    "with where": lambda x, mask, raw, narrow: jax.nn.softmax(x, where=mask),
    "zeroed": lambda x, mask, raw, narrow: jnp.where(mask, jax.nn.softmax(x), 0),
    "sharpened": lambda x, mask, raw, narrow: jax.nn.softmax(x / 0.5),
    "sharpened late": lambda x, mask, raw, narrow: _divided(jnp.exp((x - _top(x)) / 0.5)),
    "narrowed": lambda x, mask, raw, narrow: jax.nn.softmax(x.astype(narrow)),
    "narrowed late": lambda x, mask, raw, narrow: jax.nn.softmax((x - _top(x)).astype(narrow)),
    "floored": lambda x, mask, raw, narrow: _divided(jnp.exp(x - jnp.maximum(_top(x), jnp.float32(-1e35))), 1e-4),
    "guarded": lambda x, mask, raw, narrow: _divided(jnp.exp(x - jnp.where(jnp.isfinite(_top(x)), _top(x), 0))),
    "unmasked maximum": lambda x, mask, raw, narrow: _divided(jnp.exp(x - _top(raw))),
}
INPUTS = {  # Each changes the embeddings of the queries, the keys and the values.
    "ordinary": lambda q, k, v: (q, k, v),
    "sharp": lambda q, k, v: (8 * q, 8 * q, v),
    "saturated": lambda q, k, v: (*[60 * q / np.linalg.norm(q, axis=-1, keepdims=True)] * 2, v),
    "offset": lambda q, k, v: (q, k + 200 * (np.arange(FEATURES) < 2), v + 3),
}


@dataclass(frozen=True)
class Attention:
    seed: int = 0
    dtype: str = "float32"
    wide: str = "softmax"
    """What is in float32: "nothing", the "softmax", the "scores" too, or "everything"."""
    inputs: str = "ordinary"
    length: int = 12
    devices: int = 1
    has_gradients: bool = True
    has_repeats: bool = True
    masks: str = "causal keys"
    fill: float | None = None
    """None is the lowest finite number."""
    masking: str = "where"
    softmax: str = "library"
    bias: str = ""
    factor: float = 1
    is_exact: bool = False

    FREE: ClassVar = {
        "dtype": ["float32", "bfloat16", "float16"],
        "wide": ["nothing", "softmax", "scores", "everything"],
        "inputs": INPUTS,
        "length": [12, 70, 150],
        "devices": [1, 3],
        "has_repeats": [False, True],
        "has_gradients": [False, True, True],
        "masks": [
            "",
            "causal",
            "strict",
            "causal keys",
            "keys causal window",
            "queries keys",
            "others queries",
            "alike",
        ],
        "fill": [None, -np.inf, -1e9, -1e4, -1e3],
    }
    DETAILS: ClassVar = {
        "masking": ["joined", "added", "added floats"],
        "softmax": SOFTMAXES,
        "bias": ["before", "after"],
        "factor": [1, 1, 1e4],
    }

    def arguments(self):
        rng = np.random.default_rng(self.seed)
        tokens = rng.integers(1, 2 * self.length, (3, self.length))
        tokens[0, : self.length * 2 // 3] = tokens[1, -3:] = 0
        rows = tokens if self.has_repeats else np.indices(tokens.shape)[1]
        q, k, v = (each[rows] for each in INPUTS[self.inputs](*rng.normal(size=(3, 2 * self.length, 2, FEATURES))))
        arrays = q, k, v / self.factor, rng.normal(size=v.shape) / self.factor
        return *(each.astype(jnp.dtype(self.dtype)) for each in arrays), tokens > 0

    def rewritten(self, arguments):
        return with_rewrite(self, arguments, FuseAttention())

    def __call__(self, q, k, v, dout, is_real):
        out, pull_back = jax.vjp(lambda *arrays: self._attend(*arrays, is_real), q, k, v)
        return [out, *pull_back(dout)] if self.has_gradients else [out]

    def _attend(self, q, k, v, is_real):
        narrow, wide = q.dtype, np.float64 if self.is_exact else np.float32
        q, k, v = (each.astype(wide if self.wide == "everything" else narrow) for each in (q, k, v))
        raw = jnp.einsum("bshf,bthf->bhst", q, k, preferred_element_type=wide if self.wide == "scores" else None) / 4
        scores, mask = self._masked(raw, is_real)
        weights = SOFTMAXES[self.softmax](scores if self.wide == "nothing" else scores.astype(wide), mask, raw, narrow)
        out = jnp.einsum("bhst,bthf->bshf", weights.astype(v.dtype), v)
        return (out if self.factor == 1 else out * self.factor).astype(narrow)

    def _masked(self, scores, is_real):
        i, j = jnp.arange(self.length)[:, None], jnp.arange(self.length)
        masks = [MASKS[name](i, j, is_real[:, None, :, None], is_real[:, None, None]) for name in self.masks.split()]
        masks = [reduce(jnp.logical_and, masks)] if masks and self.masking == "joined" else masks
        lowest = float(jnp.finfo(np.float32 if self.wide in ("scores", "everything") else jnp.dtype(self.dtype)).min)
        fill = lowest if self.fill is None or -np.inf < self.fill < lowest else self.fill
        bias = (-abs(i - j) / 8).astype(scores.dtype)
        scores = scores + bias if self.bias == "before" else scores
        for mask in masks:
            if self.masking == "added":
                scores += jnp.where(mask, 0, fill).astype(scores.dtype)
            elif self.masking == "added floats":  # Nothing is known of such an array, as of one from the batch.
                scores += lax.round(jnp.where(mask, 0, fill).astype(scores.dtype))
            else:
                scores = jnp.where(mask, scores, fill)
        return scores + bias if self.bias == "after" else scores, masks[-1] if masks else jnp.asarray(True)
