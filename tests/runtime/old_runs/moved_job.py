"""The job of the runs in the archives named *-moved. Its metric is the first number of each row of its batch."""

import functools
from pathlib import Path

import jax.numpy as jnp
import numpy as np

import meshcut
from meshcut import data

NUMBERS = np.arange(1000, dtype=np.int32)
TOKENS = Path(__file__).with_name("tokens.npy")


def batches(kind: str, size: int):
    def turns():
        corpora = [data.Examples(NUMBERS + 1000 * at, size) for at in range(2)]
        return lambda n: corpora[n % 2](n // 2)

    def stages():
        small, large = data.Examples(NUMBERS, 2), data.Examples(NUMBERS, size)
        return data.Schedule({0: lambda n: small(n), 3: lambda n: large(n)})

    def wrapped():
        schedule = data.Schedule({0: data.Examples(NUMBERS, size), 7: data.Examples(NUMBERS, 5)})
        return functools.update_wrapper(lambda n: schedule(n), schedule, assigned=["shape_changes"], updated=[])

    def tokens(size, length):
        return data.TokenFiles(TOKENS, size, length, seed=None)

    return {
        "examples": lambda: data.Examples(NUMBERS, size),
        "stream": lambda: data.Stream([NUMBERS[first : first + size] for first in range(0, 900, size)]),
        "tokens": lambda: tokens(size, 1),
        "schedule": lambda: data.Schedule({0: data.Examples(NUMBERS, 2), 3: data.Examples(NUMBERS, size)}),
        "lengths": lambda: data.Schedule({0: tokens(2, 1), 2: tokens(1, 2)}),
        "turns": turns,
        "stages": stages,
        "wrapped": wrapped,
    }[kind]()


def build(mesh, kind, size):
    def step(total, batch):
        rows = batch["inputs"][:, 0] if isinstance(batch, dict) else batch
        return total + rows.sum(), {"rows": rows}

    if kind == "shuffled":
        return _shuffled_in_pytorch(mesh, int(size))
    return meshcut.Job(mesh, lambda key: jnp.int32(0), batches(kind, int(size)), step)


def _shuffled_in_pytorch(mesh, size):
    import torch

    import meshcut.torch

    def make():
        model = torch.nn.Linear(1, 1)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    rows = torch.utils.data.TensorDataset(torch.arange(100))
    return meshcut.torch.job(
        mesh, make, lambda model, optimizer, x: {"rows": x[0]}, rows, batch_size=size, shuffle=True
    )
