"""A small scanned transformer to look into. `--set plant=NAME` makes a NaN at step 4, on the line with that comment.

Its attention is masked with -inf, and in every step it makes NaNs that a `where` discards.
"""

import os

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.ad_checkpoint import checkpoint_name
from jax.experimental import checkify
from jax.sharding import PartitionSpec as P

import meshcut

LAYERS, WIDTH, BAD_STEP, BAD_LAYER = 4, 32, 4, 1


def examples(rows, length, seed):
    random = np.random.default_rng(seed)
    mask = np.arange(length) < random.integers(1, length + 1, (rows, 1))
    return {"x": random.normal(size=(rows, length, WIDTH)).astype(np.float32), "mask": mask, "ok": np.ones(rows, "f4")}


def build(mesh, plant="", rows="6", length="8", rate="0.01", prints="", marker=""):
    rows, length = int(rows), int(length)

    def batch(number):
        made = examples(rows, length, number)
        if number + 1 == BAD_STEP:
            made["ok"][-1] = 0
            if plant == "batch":
                made["x"][-1, 0, 0] = np.nan
        return made

    def init(key):
        weights = jax.random.normal(key, (LAYERS, 2, WIDTH, WIDTH)) / WIDTH
        return {"weights": weights, "squares": jnp.zeros_like(weights), "history": jnp.full(3, jnp.nan)}

    def errors(weights, batch):
        def ok(name):
            """It is 1, but 0 in the bad example if this is the plant."""
            return batch["ok"][:, None, None] if plant == name else jnp.ones((1, 1, 1))

        def layer(h, given):
            number, (mix, project) = given
            scores = jnp.einsum("bqd,bkd->bqk", h @ mix, h)
            is_seen = jnp.tril(jnp.ones((length, length), bool))
            h = h + jnp.einsum("bqk,bkd->bqd", jax.nn.softmax(jnp.where(is_seen, scores, -jnp.inf)), h)
            h = jnp.tanh(h @ project) + lax.stop_gradient(jnp.where(h > 0, jnp.sqrt(h), 0))
            offset = jnp.where(number == BAD_LAYER, ok("backward"), 1)
            norm = jnp.sqrt((offset * h * h).sum(-1, keepdims=True))  # backward
            if prints:
                jax.debug.print("layer {}: {:.3f}", number, norm.max())
            return checkpoint_name(h / (1 + norm), "hidden"), None

        h, _ = lax.scan(layer, batch["x"], (jnp.arange(LAYERS), weights))
        size = jnp.exp(1 + 999 * (1 - ok("overflow")))  # the infinity of overflow
        h = h + (size - 0.5 * size)  # overflow
        hidden = jnp.log(batch["x"])
        h = h + jnp.where(batch["x"] > 0, hidden * ok("loss") / ok("loss"), 0)  # loss
        return ((h - batch["x"]) ** 2).mean(-1) * batch["mask"]

    def step(state, batch):
        if plant == "check":
            checkify.check(batch["ok"].all(), "example {} is bad", batch["ok"].argmin())  # check
        loss, gradient = jax.value_and_grad(lambda weights: errors(weights, batch).mean())(state["weights"])
        squares = state["squares"] + gradient**2 - (1 - batch["ok"].min() if plant == "optimizer" else 0)
        scale = jnp.sqrt(squares + 1e-4)  # optimizer
        weights = state["weights"] - float(rate) * gradient / scale
        return state | {"weights": weights, "squares": squares}, {"loss": loss}

    def evaluate(state, batch):
        each, tokens = errors(state["weights"], batch), batch["mask"].sum()
        loss, worst = meshcut.Mean(each.sum() / tokens, tokens), meshcut.Max(each.max())
        return {"loss": loss, "tokens": meshcut.Sum(tokens), "worst": worst, "by_position": each.mean(0)}

    def other_batch(number):
        """With a `marker`, the first batch loader to come to batch 1 dies."""
        if marker and number == 1 and not os.path.exists(marker):
            os.mkdir(marker)
            os._exit(1)
        return examples(2, length, 200 + number)

    evaluations = {
        "valid": meshcut.Evaluation(evaluate, examples(43, length, seed=100), batch_size=6),
        "other": meshcut.Evaluation(evaluate, other_batch, count=3),
    }
    rules = {"batch_rules": {".*": P("data")}}
    return meshcut.Job(mesh, init, batch, step, **rules, evaluations={} if plant or prints else evaluations)
