"""A vision transformer in Flax NNX, trained with LAMB on byte images, with mixup and label smoothing."""

from dataclasses import dataclass

import jax
import jax.numpy as jnp
import numpy as np
import optax
import synthetic
from flax import nnx
from jax.sharding import PartitionSpec as P

import meshcut

TEXTURES = 32


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    heads: int
    classes: int
    batch: int
    image: int
    patch: int
    dtype: type = jnp.float32
    memory: int | None = None


SIZES = {
    "tiny": Config(2, 36, 3, 11, 10, 12, 4),
    "small": Config(6, 384, 8, 1000, 128, 32, 4),
    "full": Config(40, 6144, 48, 32768, 4096, 224, 14, jnp.bfloat16, memory=32 * 10**9),
}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (3, 2), (7, 1), (2, 2, 3)),
    "small": synthetic.meshes("data model", (4, 4)),
    "full": synthetic.meshes("data model", (128, 4)),
}

STATE_RULES = {
    r"^params/blocks/attention/(query|key|value)/kernel": P(None, "data", "model"),
    r"^params/blocks/attention/out/kernel": P(None, "model", None, "data"),
    r"^params/blocks/up/kernel": P(None, "data", "model"),
    r"^params/blocks/down/kernel": P(None, "model", "data"),
    r"^params/head/kernel": P("data", "model"),
}


class Block(nnx.Module):
    def __init__(self, c: Config, rngs: nnx.Rngs):
        common = {"dtype": c.dtype, "rngs": rngs}
        self.attention_norm = nnx.LayerNorm(c.width, **common)
        # A bias on the keys would have no gradient but rounding noise, which no two devices agree on.
        self.attention = nnx.MultiHeadAttention(c.heads, c.width, use_bias=False, decode=False, **common)
        self.mlp_norm = nnx.LayerNorm(c.width, **common)
        self.up = nnx.Linear(c.width, 4 * c.width, **common)
        self.down = nnx.Linear(4 * c.width, c.width, **common)

    def __call__(self, x):
        x += self.attention(self.attention_norm(x))
        return x + self.down(nnx.gelu(self.up(self.mlp_norm(x))))


class VisionTransformer(nnx.Module):
    def __init__(self, c: Config, rngs: nnx.Rngs):
        patch = (c.patch, c.patch)
        self.patches = nnx.Conv(3, c.width, patch, patch, padding="VALID", dtype=c.dtype, rngs=rngs)
        self.summary = nnx.Param(0.02 * rngs.normal((1, 1, c.width)))
        self.positions = nnx.Param(0.02 * rngs.normal(((c.image // c.patch) ** 2, c.width)))
        self.blocks = nnx.vmap(lambda key: Block(c, nnx.Rngs(key)))(jax.random.split(rngs(), c.layers))
        self.norm = nnx.LayerNorm(c.width, dtype=c.dtype, rngs=rngs)
        self.head = nnx.Linear(c.width, c.classes, dtype=c.dtype, rngs=rngs)

    def __call__(self, images):
        x = self.patches(images)
        x = x.reshape(len(x), -1, x.shape[-1]) + self.positions[...].astype(x.dtype)
        x = jnp.concatenate([jnp.tile(self.summary[...].astype(x.dtype), (len(x), 1, 1)), x], axis=1)
        apply_blocks = nnx.scan(nnx.remat(lambda x, block: block(x)), in_axes=(nnx.Carry, 0), out_axes=nnx.Carry)
        return self.head(self.norm(apply_blocks(x, self.blocks)[:, 0])).astype(jnp.float32)


def labelled_images(seed, c: Config):
    """Each image shows the texture of its class, at a random brightness. The classes have a long tail."""
    labels = synthetic.zipf_ids(seed, (c.batch,), c.classes)
    textures = np.random.default_rng(0).integers(0, 192, (TEXTURES, c.image, c.image, 3), np.uint8)
    images = textures[labels % TEXTURES]
    images += np.random.default_rng(seed).integers(0, 64, (c.batch, 1, 1, 1), np.uint8)
    return {"images": images, "labels": labels}


def mixup(x, share):
    return (1 - share) * x + share * jnp.roll(x, 1, axis=0)


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.lamb(1e-3, eps=1e-4, weight_decay=0.05)
    graph, _ = nnx.split(nnx.eval_shape(lambda: VisionTransformer(c, nnx.Rngs(0))))

    def init(key):
        params_key, rng = jax.random.split(key)
        params = nnx.state(VisionTransformer(c, nnx.Rngs(params_key)))
        return {"params": params, "opt": optimizer.init(params), "rng": rng}

    def loss(params, batch, share):
        logits = nnx.merge(graph, params)(mixup(batch["images"] / 127.5 - 1, share))
        targets = optax.smooth_labels(mixup(jax.nn.one_hot(batch["labels"], c.classes), share), 0.1)
        return optax.softmax_cross_entropy(logits, targets).mean()

    def step(state, batch):
        rng, key = jax.random.split(state["rng"])
        value, grads = jax.value_and_grad(loss)(state["params"], batch, jax.random.uniform(key, maxval=0.3))
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt, "rng": rng}, {"loss": value}

    def evaluate(state, batch):
        logits = nnx.merge(graph, state["params"])(batch["images"] / 127.5 - 1)
        return {"accuracy": jnp.mean(logits.argmax(-1) == batch["labels"])}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: labelled_images((0, step), c),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P("data")},
        memory_per_device=c.memory,
        evaluate=evaluate,
        eval_batch=lambda number: labelled_images((1, number), c),
    )
