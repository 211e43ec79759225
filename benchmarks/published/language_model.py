"""What the jobs in this folder share: next-token prediction with AdamW, where only the batch is annotated."""

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P

import meshcut

TINY_VOCABULARY = 259


class Tokens(NamedTuple):
    """The shape of a batch. At true size it has 4M tokens, however long the sequences are."""

    rows: int
    length: int

    @staticmethod
    def of(size: str, length: str = "") -> "Tokens":
        if size.startswith("tiny"):
            return Tokens(8, int(length or 32))
        return Tokens((1 << 22) // int(length or 4096), int(length or 4096))

    def positions(self) -> jax.Array:
        return jax.lax.broadcasted_iota(jnp.int32, self, 1)


def job(
    mesh: Mapping[str, int],
    tokens: Tokens,
    vocabulary: int,
    init_params: Callable[[jax.Array], Any],
    logits: Callable[[Any, jax.Array], jax.Array],
) -> meshcut.Job:
    """Returns the job that trains a model, given as `init_params(key)` and `logits(params, token_ids)`."""
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(1e-3))

    def init(key):
        params = init_params(key)
        return {"params": params, "opt": optimizer.init(params)}

    def batch(step):
        ids = np.random.default_rng(step).zipf(1.3, (tokens.rows, tokens.length + 1)) % vocabulary
        return {"inputs": ids[:, :-1].astype(np.int32), "targets": ids[:, 1:].astype(np.int32)}

    def loss(params, batch):
        predicted = logits(params, batch["inputs"]).astype(jnp.float32)
        return optax.softmax_cross_entropy_with_integer_labels(predicted, batch["targets"]).mean()

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    shapes = dict.fromkeys(("inputs", "targets"), jax.ShapeDtypeStruct(tokens, np.int32))
    return meshcut.Job(mesh, init, batch, step, batch_rules={"": P(next(iter(mesh)))}, batch_shapes=shapes)
