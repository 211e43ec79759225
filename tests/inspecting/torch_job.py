"""A small PyTorch job to look into. `--set plant=NAME` makes a NaN at step 4, on the line with that comment."""

import jax
import torch
from torch import nn

import meshcut
import meshcut.torch

BAD_STEP = 4


def examples(rows, seed):
    x = torch.randn(rows, 8, generator=torch.Generator().manual_seed(seed))
    return x, x[:, :3].argmax(1)


def make():
    model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Dropout(0.1), nn.Linear(16, 3))
    return model, torch.optim.AdamW(model.parameters(), 0.01)


def evaluate(model, batch):
    x, labels = batch
    logits = model(x)
    return {
        "loss": nn.functional.cross_entropy(logits, labels),
        "hits": meshcut.Sum((logits.argmax(1) == labels).sum()),
    }


def build(mesh, plant=""):
    def batch(number):
        ok = torch.ones(6, 1)
        ok[-1] = number + 1 != BAD_STEP
        return *examples(6, number), ok

    def step(model, optimizer, batch):
        x, labels, ok = batch
        logits = model(x)
        loss = nn.functional.cross_entropy(logits, labels)
        if plant == "loss":
            loss = loss + (logits * ok / ok).mean()  # loss
        if plant == "backward":
            loss = loss + (logits * logits * ok).sqrt().mean()  # backward
        if plant == "index":
            loss = loss + logits[(9 - 9 * ok).long()].mean()  # index
        jax.debug.print("loss {:.4f} on {labels}", loss, labels=labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        return {"loss": loss}

    valid = torch.utils.data.TensorDataset(*examples(23, seed=100))
    evaluations = {
        "dataset": meshcut.Evaluation(evaluate, valid, batch_size=4),
        "loader": meshcut.Evaluation(evaluate, torch.utils.data.DataLoader(valid, 5, shuffle=True)),
        "tensors": meshcut.Evaluation(evaluate, valid.tensors, batch_size=23),
    }
    return meshcut.torch.job(mesh, make, step, batch, evaluations={} if plant else evaluations)
