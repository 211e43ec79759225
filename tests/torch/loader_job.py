"""A small PyTorch job on each kind of data that people have. Its metrics show which examples a step has had."""

import random

import torch
from torch.utils import data

import meshcut.torch

COUNT = 26


class Noisy(data.Dataset):
    def __len__(self):
        return COUNT

    def __getitem__(self, index):
        return {"x": torch.randn(3) + random.random(), "id": index}


def examples():
    return ({"x": [index / 7, 1.0, 2.0], "id": index, "text": f"number {index}"} for index in range(COUNT))


def dropping(examples):
    batch = data.default_collate(examples)
    return batch | {"x": torch.nn.functional.dropout(batch["x"])}


def stream():
    import datasets

    return datasets.IterableDataset.from_generator(examples).shuffle(seed=0, buffer_size=8)


DATA = {
    "workers": lambda: (data.DataLoader(Noisy(), 4, shuffle=True, num_workers=2), {}),
    "collator": lambda: (data.DataLoader(Noisy(), 4, shuffle=True, collate_fn=dropping), {}),
    "stream": lambda: (stream(), {"batch_size": 4}),
    "ragged": lambda: ([{"x": [1.0] * (3 + index // 9), "id": index} for index in range(COUNT)], {"batch_size": 4}),
}


def make():
    model = torch.nn.Linear(3, 1)
    return model, torch.optim.SGD(model.parameters(), 0.01)


def step(model, optimizer, batch):
    model(batch["x"]).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"ids": batch["id"]}


def build(mesh, kind):
    batch, options = DATA[kind]()
    return meshcut.torch.job(mesh, make, step, batch, **options)
