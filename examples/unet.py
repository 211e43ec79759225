"""A residual U-Net for segmentation in Flax linen, trained with SGD and Nesterov momentum.

The images' rows are split across devices, so every convolution and pool needs a halo. It has batch norm,
max and average pooling, and strided, dilated, grouped and transposed convolutions.
"""

from dataclasses import dataclass
from functools import partial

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
    channels: int
    classes: int
    batch: int
    rows: int
    columns: int
    rtol: float = 1e-4


# Among the 786,432 max pools of "small", a few are so nearly tied that rounding picks the winner. On one device,
# changing the weights in their last bits moves some gradients by 1e-4.
SIZES = {"tiny": Config(8, 5, 5, 28, 12), "small": Config(32, 8, 16, 128, 96, rtol=1e-3)}

MESHES = {
    "tiny": synthetic.meshes("data rows spare", (2, 2), (2, 3), (1, 5), (3, 2, 2)),
    "small": synthetic.meshes("data rows", (4, 4)),
}

# Batch norm would cancel a convolution's bias, leaving it a gradient of pure rounding noise.
Conv = partial(nn.Conv, use_bias=False)


class Residual(nn.Module):
    train: bool
    groups: int = 1
    dilation: int = 1

    @nn.compact
    def __call__(self, x):
        norm = partial(nn.BatchNorm, use_running_average=not self.train, momentum=0.9)
        conv = partial(Conv, x.shape[-1], (3, 3))
        h = nn.silu(norm()(conv(feature_group_count=self.groups)(x)))
        return nn.silu(x + norm()(conv(kernel_dilation=self.dilation)(h)))


class UNet(nn.Module):
    c: Config

    @nn.compact
    def __call__(self, images, train: bool):
        channels = self.c.channels
        fine = Residual(train)(Conv(channels, (5, 5))(images))
        medium = Residual(train, groups=4)(Conv(2 * channels, (3, 3), strides=2)(fine))
        coarse = Conv(4 * channels, (1, 1))(nn.max_pool(medium, (3, 3), (2, 2), "SAME"))
        coarse = Residual(train, dilation=2, name="bottom")(coarse)
        coarse *= nn.sigmoid(nn.avg_pool(coarse, (3, 3), padding="SAME"))
        x = jnp.concatenate([medium, nn.ConvTranspose(2 * channels, (4, 4), (2, 2))(coarse)], -1)
        x = Residual(train)(Conv(2 * channels, (1, 1))(x))
        x = fine + nn.ConvTranspose(channels, (3, 3), (2, 2))(x)
        return nn.Conv(self.c.classes, (3, 3))(nn.silu(x))


def scans(seed, c: Config):
    """Noisy images of 4x4 tiles, most of them of the first few classes."""
    tiles = synthetic.zipf_ids(seed, (c.batch, c.rows // 4, c.columns // 4), c.classes)
    labels = tiles.repeat(4, axis=1).repeat(4, axis=2)
    noise = np.random.default_rng(seed).random((*labels.shape, 3), np.float32)
    colours = np.cos(np.outer(np.arange(c.classes), [1, 2, 3]), dtype=np.float32)
    return {"images": colours[labels] + noise, "labels": labels}


def build(mesh, size="tiny"):
    c = SIZES[size]
    model = UNet(c)
    optimizer = optax.chain(optax.add_decayed_weights(1e-4), optax.sgd(0.05, momentum=0.9, nesterov=True))

    def init(key):
        variables = model.init(key, jnp.zeros((1, c.rows, c.columns, 3)), train=False)
        return variables, optimizer.init(variables["params"])

    def loss(params, variables, batch):
        logits, changed = model.apply(variables | {"params": params}, batch["images"], True, mutable="batch_stats")
        return optax.softmax_cross_entropy_with_integer_labels(logits, batch["labels"]).mean(), changed

    def step(state, batch):
        variables, opt = state
        (value, changed), grads = jax.value_and_grad(loss, has_aux=True)(variables["params"], variables, batch)
        updates, opt = optimizer.update(grads, opt, variables["params"])
        return (changed | {"params": optax.apply_updates(variables["params"], updates)}, opt), {"loss": value}

    def evaluate(state, batch):
        predicted = model.apply(state[0], batch["images"], train=False).argmax(-1)
        return {"pixel_accuracy": jnp.mean(predicted == batch["labels"])}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: scans((0, step), c),
        step=step,
        state_rules={r"^0/params/bottom/Conv_\d/kernel$": P(None, None, None, "data")},
        batch_rules={"": P("data", "rows")},
        rtol=c.rtol,
        evaluate=evaluate,
        eval_batch=lambda number: scans((1, number), c),
    )
