"""A bidirectional LSTM tagger in Flax linen over sequences of varied length. RMSProp, applied every second
step to gradients that `optax.MultiSteps` accumulates in the state."""

from dataclasses import dataclass

import flax.linen as nn
import jax
import jax.numpy as jnp
import numpy as np
import optax
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut


@dataclass(frozen=True)
class Config:
    width: int
    vocab: int
    tags: int
    batch: int
    length: int


SIZES = {"tiny": Config(20, 97, 7, 9, 13), "small": Config(512, 8192, 32, 512, 48)}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (2, 3), (5, 1), (2, 2, 2)),
    "small": synthetic.meshes("data model", (4, 4)),
}

STATE_RULES = {r"^params/.*/[ih][ifgo]/kernel$": P(None, "model"), r"^params/Embed_0/embedding$": P("model")}


class Tagger(nn.Module):
    c: Config

    @nn.compact
    def __call__(self, words, lengths):
        forward, backward = (nn.RNN(nn.OptimizedLSTMCell(self.c.width)) for _ in range(2))
        x = nn.Embed(self.c.vocab, self.c.width)(words)
        return nn.Dense(self.c.tags)(nn.Bidirectional(forward, backward)(x, seq_lengths=lengths))


def sentences(step: int, c: Config):
    """Most sentences are short. A word's tag depends on the word before it."""
    words = synthetic.zipf_ids(step, (c.batch, c.length), c.vocab)
    lengths = np.minimum(np.random.default_rng(step).geometric(2 / c.length, c.batch), c.length).astype(np.int32)
    return {"words": words, "tags": (words + np.roll(words, 1, axis=1)) % c.tags, "lengths": lengths}


def build(mesh, size="tiny"):
    c = SIZES[size]
    model = Tagger(c)
    optimizer = optax.MultiSteps(optax.rmsprop(1e-3), every_k_schedule=2)

    def init(key):
        params = model.init(key, jnp.zeros((1, c.length), jnp.int32), jnp.ones(1, jnp.int32))["params"]
        return {"params": params, "opt": optimizer.init(params)}

    def loss(params, batch):
        logits = model.apply({"params": params}, batch["words"], batch["lengths"])
        losses = optax.softmax_cross_entropy_with_integer_labels(logits, batch["tags"])
        return losses.mean(where=jnp.arange(c.length) < batch["lengths"][:, None])

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: sentences(step, c),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P("data")},
    )
