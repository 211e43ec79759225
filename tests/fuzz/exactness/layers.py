"""A stack of layers with a loss over a vocabulary, for the rewrites that save memory or code."""

from dataclasses import dataclass
from typing import ClassVar

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.compiler.forced import KINDS
from meshcut.errors import BadInput
from tests.fuzz.exactness.running import on_one_device
from tests.passes.support import as_written

ACTIVATIONS = {
    "tanh": jnp.tanh,
    "normalized": jax.nn.standardize,
    "normalized over the batch": lambda h: jax.nn.standardize(h, 0),
    "less the largest": lambda h: jnp.tanh(h - lax.stop_gradient(h.max()) / 4),
    "by position": lambda h: jnp.tanh(h) * (jnp.arange(len(h)) % 3)[:, None, None].astype(h.dtype),
    "with a neighbour": lambda h: jnp.tanh(h + jnp.roll(h, 1, 0)),
    "dropped": lambda h: jnp.tanh(h) * (jax.random.bits(jax.random.key(0), h.shape, np.uint32) % 4 > 0),
}
LOSSES = {  # Each takes the tokens' losses and their labels.
    "mean": lambda losses, labels: losses.mean(),
    "of real tokens": lambda losses, labels: losses.mean(where=labels > 9),
    "squared": lambda losses, labels: losses.mean() ** 2,
    "variance": lambda losses, labels: losses.var(),
    "softest": lambda losses, labels: jax.nn.logsumexp(losses),
}


@dataclass(frozen=True)
class Layers:
    seed: int = 0
    dtype: str = "float32"
    kind: str = "microbatches"
    examples: int = 8
    activation: str = "tanh"
    loss: str = "mean"
    offset: float = 0
    """It is added to all the logits."""
    is_exact: bool = False

    FREE: ClassVar = {"dtype": ["float32", "bfloat16"], "kind": KINDS, "examples": [7, 8, 30]}
    DETAILS: ClassVar = {"activation": ACTIVATIONS, "loss": LOSSES, "offset": [0, 30]}

    def arguments(self):
        rng, dtype = np.random.default_rng(self.seed), jnp.dtype(self.dtype)
        weights = [(rng.normal(size=shape) / 6).astype(dtype) for shape in [(4, 16, 32), (4, 32, 16), (16, 100)]]
        weights = [*map(list, weights[:2]), weights[2]] if self.kind == "rerolling" else weights
        labels = rng.integers(0, 100, (self.examples, 5), np.int32)
        return weights, (rng.normal(size=(*labels.shape, 16)).astype(dtype), labels)

    def rewritten(self, arguments):
        try:
            variant = KINDS[self.kind](as_written(self, *arguments))
        except BadInput:
            return "", None
        return on_one_device(variant.then(variant.pipeline) if variant.pipeline else variant, arguments)

    def __call__(self, weights, batch):
        gradients, out = jax.grad(self._loss, has_aux=True)(weights, *batch)
        return out, gradients

    def _loss(self, weights, x, labels):
        def layer(x, weights):
            return x + ACTIVATIONS[self.activation](x @ weights[0]) @ weights[1], None

        if self.kind == "rerolling":
            for number in range(len(weights[0])):
                x, _ = layer(x, [each[number] for each in weights[:2]])
        else:
            x, _ = lax.scan(jax.checkpoint(layer) if self.kind == "kept activations" else layer, x, weights[:2])
        scores = jax.nn.log_softmax((x @ weights[2]).astype(np.float64 if self.is_exact else np.float32) + self.offset)
        return LOSSES[self.loss](-jnp.take_along_axis(scores, labels[..., None], -1)[..., 0], labels), x
