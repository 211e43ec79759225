"""A job whose media are known in advance, for JAX or PyTorch. Its batches come slowly until the file `hurry` exists."""

import os
import time

import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

ROWS, LENGTH = 6, 5
PICTURE = np.linspace(0, 1, 3 * 80 * 90, dtype=np.float32).reshape(3, 80, 90)


def tokens_of(step):
    return ord("a") + (np.arange(ROWS * LENGTH, dtype=np.int32).reshape(ROWS, LENGTH) + step) % 26


def media(tokens, picture):
    return {"spread": meshcut.Histogram(tokens, 5), "seen": meshcut.Image(picture), "said": meshcut.Text(tokens[:2])}


def build(mesh, hurry="", library="jax"):
    def batch(step):
        if hurry and not os.path.exists(hurry):
            time.sleep(0.5)
        return {"input_ids": tokens_of(step), "picture": PICTURE}

    options = {"batch_rules": {"input_ids": P("data")}, "decode": lambda ids: bytes(ids).decode()}
    if library == "torch":
        return _for_torch(mesh, batch, options)

    def step(state, batch):
        loss = ((batch["input_ids"] @ state) ** 2).mean()
        return state * 0.99, {"loss": loss, **media(batch["input_ids"], batch["picture"])}

    whole = meshcut.Evaluation(lambda state, batch: media(batch["input_ids"], batch["picture"]), batch, count=2)
    init = lambda key: np.ones((LENGTH, 8), np.float32)  # noqa: E731
    return meshcut.Job(mesh, init, batch, step, evaluations={"set": whole}, **options)


def _for_torch(mesh, batch, options):
    import torch

    import meshcut.torch

    def make():
        return (model := torch.nn.Linear(LENGTH, 8)), torch.optim.SGD(model.parameters(), 1e-6)

    def step(model, optimizer, batch):
        optimizer.zero_grad()
        (loss := model(batch["input_ids"].float()).square().mean()).backward()
        optimizer.step()
        grads = meshcut.Histogram(model.weight.grad)
        return {"loss": loss, "grads": grads, **media(batch["input_ids"], batch["picture"])}

    return meshcut.torch.job(mesh, make, step, batch, **options)
