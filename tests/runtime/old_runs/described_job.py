"""A job with a description of its model, as PyTorch jobs have. Its config states the rate that it trains at."""

import os

import jax.numpy as jnp
import numpy as np

import meshcut
from meshcut.job.frontend import Frontend
from meshcut.job.model_folder import FolderArray, ModelFolder, WeightsFile


def build(mesh, rate):
    def batch(number):
        if number == int(os.environ.get("FAILING_BATCH", -1)):
            raise OSError("the data is not mounted")
        return np.float32(1)

    def step(state, x):
        return {"w": state["w"] + int(rate) * x}, {}

    weights = {"model.safetensors": WeightsFile({"w": FolderArray("w", (2,), ((0, 2),), (2,), "float32")}, False)}
    folder = ModelFolder(weights, {"config.json": f'{{"rate": {rate}}}'.encode()})
    return meshcut.Job(
        mesh, lambda key: {"w": jnp.zeros(2)}, batch, step, frontend=Frontend(model_folder=lambda: folder)
    )
