"""A selective state-space model in Equinox: a depthwise causal convolution, then a gated linear recurrence
solved with `associative_scan`. AdamW, with a moving average of the weights and steps skipped when not finite."""

from dataclasses import dataclass

import equinox as eqx
import jax
import jax.numpy as jnp
import optax
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut

KERNEL = 4


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    inner: int
    vocab: int
    batch: int
    length: int


SIZES = {"tiny": Config(2, 20, 34, 83, 5, 11), "small": Config(3, 384, 768, 4096, 32, 256)}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (2, 3), (1, 7), (3, 2, 2)),
    "small": synthetic.meshes("data model", (4, 4)),
}

STATE_RULES = {
    r"^model/blocks/\d+/(value|gate|decay|conv)/weight$": P("model"),
    r"^model/blocks/\d+/out/weight$": P(None, "model"),
}


def compose(earlier, later):
    """Two steps of `h = decay * h + drive` as one."""
    return earlier[0] * later[0], later[0] * earlier[1] + later[1]


class Block(eqx.Module):
    norm: eqx.nn.LayerNorm
    value: eqx.nn.Linear
    gate: eqx.nn.Linear
    decay: eqx.nn.Linear
    conv: eqx.nn.Conv1d
    out: eqx.nn.Linear

    def __init__(self, c: Config, key):
        keys = jax.random.split(key, 5)
        self.norm = eqx.nn.LayerNorm(c.width, use_bias=False)
        self.value, self.gate, self.decay = (eqx.nn.Linear(c.width, c.inner, key=key) for key in keys[:3])
        self.conv = eqx.nn.Conv1d(c.inner, c.inner, KERNEL, padding=[(KERNEL - 1, 0)], groups=c.inner, key=keys[3])
        self.out = eqx.nn.Linear(c.inner, c.width, key=keys[4])

    def __call__(self, x):
        h = jax.vmap(self.norm)(x)
        drive = jax.nn.silu(self.conv(jax.vmap(self.value)(h).T).T)
        decay = jnp.exp(-jax.nn.softplus(jax.vmap(self.decay)(h) - 2))
        _, memory = jax.lax.associative_scan(compose, (decay, (1 - decay) * drive))
        return x + jax.vmap(self.out)(memory * jax.nn.silu(jax.vmap(self.gate)(h)))


class Model(eqx.Module):
    table: jax.Array
    blocks: list[Block]

    def __init__(self, c: Config, key):
        table_key, *keys = jax.random.split(key, 1 + c.layers)
        self.table = jax.random.normal(table_key, (c.vocab, c.width)) / c.width**0.5
        self.blocks = [Block(c, key) for key in keys]

    def __call__(self, tokens):
        x = self.table[tokens]
        for block in self.blocks:
            x = block(x)
        return x @ self.table.T


def loss(model, batch):
    return optax.softmax_cross_entropy_with_integer_labels(jax.vmap(model)(batch["inputs"]), batch["targets"]).mean()


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.apply_if_finite(optax.adamw(1e-3, eps=1e-6), max_consecutive_errors=5)

    def init(key):
        model = Model(c, key)
        return {"model": model, "average": model, "opt": optimizer.init(model)}

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["model"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["model"])
        model = eqx.apply_updates(state["model"], updates)
        average = optax.incremental_update(model, state["average"], 0.01)
        return {"model": model, "average": average, "opt": opt}, {"loss": value}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: synthetic.text(step, c.batch, c.length, c.vocab),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P("data")},
    )
