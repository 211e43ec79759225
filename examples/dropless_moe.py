"""A mixture of experts that drops nothing, in plain JAX, trained with Muon.

Tokens are sorted by expert and multiplied with `ragged_dot`. The data is skewed, so the groups differ greatly in size.
"""

from dataclasses import dataclass

import jax
import jax.numpy as jnp
import optax
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut

CHOICES = 2


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    experts: int
    hidden: int
    vocab: int
    batch: int
    length: int


SIZES = {
    "tiny": Config(2, 24, 5, 38, 101, 7, 18),
    "small": Config(2, 256, 8, 512, 4096, 64, 128),
}

MESHES = {
    "tiny": synthetic.meshes("data expert spare", (2, 2), (3, 2), (1, 7), (2, 3, 2)),
    "small": synthetic.meshes("data expert", (4, 4)),
}

STATE_RULES = {r"^params/layers/\d+/(up|down)$": P("expert"), r"^params/(embed|unembed)$": P("data")}


def init_params(key, c: Config):
    keys = iter(jax.random.split(key, 2 + 4 * c.layers))

    def normal(*shape):
        return jax.random.normal(next(keys), shape) / shape[-2] ** 0.5

    layers = [
        {
            "mix": normal(c.width, c.width),
            "router": normal(c.width, c.experts),
            "up": normal(c.experts, c.width, c.hidden),
            "down": normal(c.experts, c.hidden, c.width),
        }
        for _ in range(c.layers)
    ]
    return {"embed": normal(c.vocab, c.width) * c.vocab**0.5, "layers": layers, "unembed": normal(c.width, c.vocab)}


def experts(tokens, w):
    gates, chosen = jax.lax.top_k(jax.nn.sigmoid(tokens @ w["router"]), CHOICES)
    order = jnp.argsort(chosen.ravel())
    sizes = jnp.bincount(chosen.ravel(), length=len(w["up"]))
    hidden = jax.nn.silu(jax.lax.ragged_dot(tokens[order // CHOICES], w["up"], sizes))
    results = jax.lax.ragged_dot(hidden, w["down"], sizes)[jnp.argsort(order)]
    return jnp.einsum("tk,tkd->td", gates, results.reshape(len(tokens), CHOICES, -1)), sizes


def loss(params, batch):
    x = params["embed"][batch["inputs"]]
    busiest = jnp.int32(0)
    for w in params["layers"]:
        running_mean = jnp.cumsum(x, axis=1) / jnp.arange(1, x.shape[1] + 1)[:, None]
        x += running_mean @ w["mix"]
        mixed, sizes = experts(jax.nn.standardize(x).reshape(-1, x.shape[-1]), w)
        x += mixed.reshape(x.shape)
        busiest = jnp.maximum(busiest, sizes.max())
    value = optax.softmax_cross_entropy_with_integer_labels(x @ params["unembed"], batch["targets"]).mean()
    return value, {"loss": value, "busiest_expert": busiest}


def muon_dimensions(params):
    """Muon orthogonalises the last two dimensions of the layers' matrices. The tables are left to Adam."""
    layers = jax.tree.map(lambda w: optax.contrib.MuonDimensionNumbers(w.ndim - 2, w.ndim - 1), params["layers"])
    return {"embed": None, "layers": layers, "unembed": None}


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.contrib.muon(3e-3, eps=1e-6, muon_weight_dimension_numbers=muon_dimensions)

    def init(key):
        params = init_params(key, c)
        return {"params": params, "opt": optimizer.init(params)}

    def step(state, batch):
        grads, metrics = jax.grad(loss, has_aux=True)(state["params"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, metrics

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: synthetic.text(step, c.batch, c.length, c.vocab),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P("data")},
    )
