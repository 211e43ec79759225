"""The job of the runs in 0.3.0-loaders.tar.xz. Its metric is its batch."""

import jax.numpy as jnp
import numpy as np

import meshcut
from meshcut import data

NUMBERS = np.arange(30, dtype=np.int32)


def batches(kind: str):
    if kind == "mixture":
        stream = data.Stream(lambda lane, lanes: iter(200 + NUMBERS[lane::lanes]), lanes=2, shuffle=True, window=4)
        sources = {"a": data.Examples(NUMBERS, shuffle=True), "b": data.Examples(100 + NUMBERS, shuffle=True)}
        return data.Feed(sources | {"c": stream}, batch_size=6)
    if kind == "grain":
        import grain

        return grain.MapDataset.source(list(NUMBERS)).shuffle(seed=1).batch(4, drop_remainder=True)
    from torch.utils.data import DataLoader

    return DataLoader(NUMBERS, 4, shuffle=kind == "shuffled", drop_last=kind != "filled")


def build(mesh, kind):
    return meshcut.Job(mesh, lambda key: jnp.int32(0), batches(kind), lambda total, x: (total + x.sum(), {"rows": x}))
