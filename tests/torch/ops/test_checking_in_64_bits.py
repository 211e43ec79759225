"""Tests that `meshcut check` can run its reference for a step with operations in 64 bits."""

import torch

import meshcut
import meshcut.torch
from tests.torch.ops.support import draw


def test_a_step_that_ranks_and_draws_in_float64_passes_its_check():
    def make():
        model = torch.nn.Linear(8, 8)
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, x):
        y = model(x).double()
        loss = (y + torch.randn_like(y)).max(1).values.mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    job = meshcut.torch.job({"data": 3}, make, step, lambda n: draw(6, 8) + n)
    result = meshcut.check(job, steps=2, virtual=True, force_rewrites=False)
    assert result, result.failures
