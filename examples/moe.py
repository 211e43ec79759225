"""A mixture-of-experts language model in Flax linen, trained with Adafactor.

Each token picks two experts. An expert takes a fixed number of tokens from each sequence and drops the rest,
so dispatch is an einsum with a one-hot tensor, and the natural plan is an all-to-all on either side of the experts.
"""

import math
from dataclasses import dataclass
from functools import partial

import flax.linen as nn
import jax
import jax.numpy as jnp
import optax
import synthetic
from flax.training.train_state import TrainState
from jax.sharding import PartitionSpec as P

import meshcut

CHOICES = 2


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    heads: int
    experts: int
    hidden: int
    vocab: int
    batch: int
    length: int
    dtype: type = jnp.float32
    memory: int | None = None

    @property
    def capacity(self) -> int:
        return math.ceil(1.25 * CHOICES * self.length / self.experts)


SIZES = {
    "tiny": Config(2, 32, 4, 6, 44, 131, 10, 21),
    "small": Config(4, 384, 8, 8, 1024, 4096, 64, 128),
    "full": Config(24, 2048, 16, 64, 2816, 32768, 1024, 2048, jnp.bfloat16, memory=32 * 10**9),
}

MESHES = {
    "tiny": synthetic.meshes("data expert model", (2, 2, 2), (1, 3, 2), (2, 5, 1), (3, 1, 3)),
    "small": synthetic.meshes("data expert model", (4, 4, 1)),
    "full": synthetic.meshes("data expert model", (4, 64, 2)),
}

STATE_RULES = {
    r"^params/.*/experts/up$": P(None, "expert", "data", "model"),
    r"^params/.*/experts/down$": P(None, "expert", "model", "data"),
    r"^params/.*/(query|key|value)/kernel$": P(None, ("data", "expert"), "model"),
    r"^params/.*/out/kernel$": P(None, "model", None, ("data", "expert")),
    r"^params/embed/embedding$": P("model", ("data", "expert")),
}


def route(probs, capacity: int):
    """[sequences, tokens, experts] -> the weight of each token in each slot of each expert, and the balancing loss."""
    sequences, tokens, experts = probs.shape
    gates, chosen = jax.lax.top_k(probs, CHOICES)
    wanted = jax.nn.one_hot(chosen, experts, dtype=jnp.int32)
    queue = jnp.cumsum(wanted.reshape(sequences, tokens * CHOICES, experts), axis=1).reshape(wanted.shape)
    slots = jax.nn.one_hot((queue * wanted).sum(-1) - 1, capacity)  # all zeros for a token that came too late
    combine = jnp.einsum("gske,gskc->gsec", gates[..., None] * wanted, slots)
    return combine, experts * jnp.sum(wanted.mean((0, 1, 2)) * probs.mean((0, 1)))


class Experts(nn.Module):
    c: Config

    @nn.compact
    def __call__(self, x):
        c = self.c
        init = nn.initializers.lecun_normal(batch_axis=(0,))
        up = self.param("up", init, (c.experts, c.width, c.hidden)).astype(c.dtype)
        down = self.param("down", init, (c.experts, c.hidden, c.width)).astype(c.dtype)
        combine, imbalance = route(nn.softmax(nn.Dense(c.experts, use_bias=False, name="router")(x)), c.capacity)
        dispatched = jnp.einsum("gsec,gsd->egcd", (combine > 0).astype(c.dtype), x)
        hidden = nn.gelu(jnp.einsum("egcd,edf->egcf", dispatched, up))
        results = jnp.einsum("egcf,efd->egcd", hidden, down)
        return jnp.einsum("gsec,egcd->gsd", combine.astype(c.dtype), results), imbalance


class Block(nn.Module):
    c: Config

    @nn.compact
    def __call__(self, x, mask):
        norm = partial(nn.LayerNorm, use_bias=False, dtype=self.c.dtype)
        x += nn.MultiHeadAttention(self.c.heads, use_bias=False, dtype=self.c.dtype)(norm()(x), mask=mask)
        mixed, imbalance = Experts(self.c, name="experts")(norm()(x))
        return x + mixed, imbalance


class Model(nn.Module):
    c: Config

    @nn.compact
    def __call__(self, tokens):
        c = self.c
        embed = nn.Embed(c.vocab, c.width, dtype=c.dtype, name="embed")
        x = embed(tokens) + self.param("positions", nn.initializers.normal(0.1), (c.length, c.width)).astype(c.dtype)
        blocks = nn.scan(
            nn.remat(Block),
            variable_axes={"params": 0},
            split_rngs={"params": True},
            in_axes=nn.broadcast,
            length=c.layers,
        )
        x, imbalances = blocks(c, name="blocks")(x, nn.make_causal_mask(tokens[:1], dtype=bool))
        return embed.attend(nn.LayerNorm(use_bias=False, dtype=c.dtype)(x)), imbalances.mean()


def build(mesh, size="tiny"):
    c = SIZES[size]
    model = Model(c)
    optimizer = optax.adafactor(1e-2, min_dim_size_to_factor=16, eps=1e-12)

    def init(key):
        params = model.init(key, jnp.zeros((1, c.length), jnp.int32))["params"]
        return TrainState(jnp.zeros((), jnp.int32), model.apply, params, optimizer, optimizer.init(params))

    def loss(params, batch):
        logits, imbalance = model.apply({"params": params}, batch["inputs"])
        value = optax.softmax_cross_entropy_with_integer_labels(logits.astype(jnp.float32), batch["targets"]).mean()
        return value + 0.01 * imbalance, {"loss": value, "imbalance": imbalance}

    def step(state, batch):
        grads, metrics = jax.grad(loss, has_aux=True)(state.params, batch)
        return state.apply_gradients(grads=grads), metrics

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: synthetic.text(step, c.batch, c.length, c.vocab),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P(("data", "expert"))},
        memory_per_device=c.memory,
    )
